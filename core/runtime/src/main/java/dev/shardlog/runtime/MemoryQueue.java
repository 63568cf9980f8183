package dev.shardlog.runtime;

import static java.util.concurrent.CompletableFuture.completedFuture;

import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/**
 * Hands out a budget of bytes, in the order of asking. While nothing is out, any amount fits that its pool can bear, and
 * any other is refused as {@code OVERLOADED}, so nobody waits for ever. Its users bound how many of them wait. It lives on a loop.
 */
public final class MemoryQueue {
    /** Bytes that are out, until {@link #release}. */
    public final class Grant {
        private long bytes;

        private Grant(long bytes) {
            this.bytes = bytes;
            grantedBytes += bytes;
            inPool.hold(grantedBytes);
        }

        /** A second call changes nothing. */
        public void release() {
            keepAtMost(0);
        }

        /** Gives the rest back. */
        public void keepAtMost(long keptBytes) {
            long freed = Math.max(0, bytes - keptBytes);
            grantedBytes -= freed;
            inPool.hold(grantedBytes);
            bytes -= freed;
            admitWaiting();
        }

        /** Runs a step, and is released once that has ended. */
        public <T> CompletableFuture<T> during(Supplier<CompletableFuture<T>> step) {
            return completedFuture(step).thenCompose(Supplier::get).whenComplete((result, error) -> release());
        }

        public boolean isWaitedFor() {
            return bytes > 0 && !waiting.isEmpty();
        }
    }

    /** Something that was read, and the room for it, which its user must release. */
    public record Held<T>(T value, Grant grant) {}

    /** One part in this many of the limit is its floor in the pool. */
    private static final int PART_KEPT = 24;

    private record Waiter(long bytes, CompletableFuture<Grant> turn) {}

    private final Loop loop;
    private final long limitBytes;
    private final HeapPool pool;
    private final HeapPool.Share inPool;
    private final Queue<Waiter> waiting = new ArrayDeque<>();
    private long grantedBytes;

    public MemoryQueue(Loop loop, long limitBytes) {
        this(loop, limitBytes, HeapPool.unlimited());
    }

    /** One that hands out less while a pool is short. */
    public MemoryQueue(Loop loop, long limitBytes, HeapPool pool) {
        this(loop, limitBytes, pool, limitBytes / PART_KEPT);
    }

    private MemoryQueue(Loop loop, long limitBytes, HeapPool pool, long floorBytes) {
        this.loop = loop;
        this.limitBytes = limitBytes;
        this.pool = pool;
        this.inPool = pool.shareOfRequests(floorBytes);
    }

    /** The same with no floor, for work that seldom runs and that is tried again. */
    public static MemoryQueue withoutFloor(Loop loop, long limitBytes, HeapPool pool) {
        return new MemoryQueue(loop, limitBytes, pool, 0);
    }

    /** Null if it would have to wait. Asking for nothing, or for less, never does. */
    public @Nullable Grant tryTake(long bytes) {
        return bytes <= 0 || (waiting.isEmpty() && fits(bytes)) ? new Grant(Math.max(0, bytes)) : null;
    }

    public CompletableFuture<Grant> take(long bytes) {
        Grant grant = tryTake(bytes);
        if (grant != null) {
            return completedFuture(grant);
        }
        Waiter waiter = new Waiter(bytes, new CompletableFuture<>());
        waiting.add(waiter);
        admitWaiting();
        return waiter.turn();
    }

    private void admitWaiting() {
        while (!waiting.isEmpty()) {
            Waiter first = waiting.element();
            if (fits(first.bytes())) {
                Grant grant = new Grant(first.bytes());
                loop.execute(() -> first.turn().complete(grant));
            } else if (grantedBytes == 0) {
                Failure full = new Failure(
                        Failure.Kind.OVERLOADED,
                        "it waits for memory: the heap has no room for " + first.bytes() + " more bytes");
                loop.execute(() -> first.turn().completeExceptionally(full));
            } else {
                return;
            }
            waiting.remove();
        }
    }

    /** Runs a step once there is room for it, and keeps the room until it has ended. */
    public <T> CompletableFuture<T> inTurn(long bytes, Supplier<CompletableFuture<T>> step) {
        return take(bytes).thenCompose(grant -> grant.during(step));
    }

    /** For a read whose size shows only in its answer. An answer that does not fit is dropped, and read again in its turn. */
    public <T> CompletableFuture<Held<T>> read(Supplier<CompletableFuture<T>> read, ToLongFunction<T> size) {
        return read.get().thenCompose(value -> {
            long bytes = size.applyAsLong(value);
            Grant grant = tryTake(bytes);
            return grant != null
                    ? completedFuture(new Held<>(value, grant))
                    : take(bytes).thenCompose(turn -> readInto(turn, read));
        });
    }

    /** Reads as {@link #read} does, and keeps the room until {@code user} is done with the answer. */
    public <T, R> CompletableFuture<R> use(
            Supplier<CompletableFuture<T>> read, ToLongFunction<T> size, Function<T, CompletableFuture<R>> user) {
        return read(read, size).thenCompose(held -> {
            Grant grant = held.grant();
            return completedFuture(held.value()).thenCompose(user).whenComplete((result, error) -> grant.release());
        });
    }

    private static <T> CompletableFuture<Held<T>> readInto(Grant grant, Supplier<CompletableFuture<T>> read) {
        return completedFuture(read)
                .thenCompose(Supplier::get)
                .whenComplete((value, error) -> {
                    if (error != null) {
                        grant.release();
                    }
                })
                .thenApply(value -> new Held<>(value, grant));
    }

    private boolean fits(long bytes) {
        return grantedBytes == 0
                ? (inPool.hasRoomFor(bytes) || pool.mayOverdraw(bytes))
                : (grantedBytes + bytes <= limitBytes && inPool.hasRoomFor(bytes));
    }
}
