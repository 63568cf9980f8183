package dev.shardlog.query.model;

import dev.shardlog.runtime.Failure;
import dev.shardlog.runtime.HeapPlan;
import dev.shardlog.runtime.HeapPool;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Function;

/**
 * The heap that all the searches and gets of one gateway, or of one indexer, may fill together. Each counts what it builds
 * as it goes, and fails rather than waits, so none holds memory while it needs more. Any thread may call.
 */
public final class SearchMemory {
    private static final long MOST_FOR_ONE = 512 << 20;

    /** Larger requests leave an eighth free, so that they cannot shut out the usual ones. */
    private static final long USUAL_BYTES = 1 << 20;

    private static final int BYTES_PER_JSON_BYTE = 3;
    private static final int BYTES_PER_JSON_VALUE = 64;

    private final long totalBytes;
    private final HeapPool pool;
    private final HeapPool.Share inPool;
    private long grantedBytes;

    public SearchMemory(long totalBytes) {
        this(totalBytes, HeapPool.unlimited());
    }

    public SearchMemory(long totalBytes, HeapPool pool) {
        this.totalBytes = totalBytes;
        this.pool = pool;
        this.inPool = pool.shareOfRequests(totalBytes / 8);
    }

    public static SearchMemory ofThisHeap(HeapPool pool) {
        return new SearchMemory(HeapPlan.OF_THIS_PROCESS.searchBytes(), pool);
    }

    /** What it shares with the rest of its process. */
    public HeapPool pool() {
        return pool;
    }

    /** What one request may reserve. */
    public long mostForOne() {
        return Math.min(MOST_FOR_ONE, totalBytes / 4 * 3);
    }

    /** About what a body takes once it is parsed. */
    public static long parsedBytes(byte[] json) {
        long values = 0;
        for (byte each : json) {
            values += each == ',' || each == ':' || each == '[' || each == '{' ? 1 : 0;
        }
        return (long) BYTES_PER_JSON_BYTE * json.length + BYTES_PER_JSON_VALUE * values;
    }

    public Reservation reserve() {
        return new Reservation();
    }

    /** Runs a request with a reservation that ends when it does. */
    public <T> CompletableFuture<T> during(Function<Reservation, CompletableFuture<T>> request) {
        Reservation reserved = reserve();
        return CompletableFuture.completedFuture(reserved)
                .thenCompose(request)
                .whenComplete((value, error) -> reserved.close());
    }

    public synchronized long grantedBytes() {
        return grantedBytes;
    }

    /** One request's part. What it has once been granted stays with it until it is closed. */
    public final class Reservation implements AutoCloseable {
        private final AtomicLong used = new AtomicLong();
        private volatile long granted;
        private boolean closed;

        private Reservation() {}

        /**
         * Throws {@code TOO_LARGE} if the request would never fit, and {@code OVERLOADED} if it would once others have ended.
         * A negative number gives some back to the request itself.
         */
        public void add(long bytes) {
            long needed = used.addAndGet(bytes);
            if (bytes > 0 && needed > granted) {
                try {
                    grow(needed);
                } catch (Failure refused) {
                    used.addAndGet(-bytes);
                    throw refused;
                }
            }
        }

        public long bytes() {
            return used.get();
        }

        public long limit() {
            return mostForOne();
        }

        private void grow(long needed) {
            if (needed > limit()) {
                throw new Failure(
                        Failure.Kind.TOO_LARGE,
                        "the request needs over " + limit()
                                + " bytes of memory, which is the limit with this node's heap;"
                                + " ask for fewer hits, documents, buckets or clauses");
            }
            synchronized (SearchMemory.this) {
                long all = Math.min(totalBytes, inPool.limit());
                long room = (needed <= USUAL_BYTES ? all : all / 8 * 7) - (grantedBytes - granted);
                if (closed || needed > room) {
                    throw new Failure(
                            Failure.Kind.OVERLOADED,
                            all < totalBytes
                                    ? "indexing and other requests fill the memory of this node"
                                    : "other searches and gets fill the memory that this node has for them");
                }
                // A little more than is needed, so that few additions take the lock.
                long grant = Math.max(granted, Math.min(needed + needed / 16, Math.min(room, limit())));
                grantedBytes += grant - granted;
                inPool.hold(grantedBytes);
                granted = grant;
            }
        }

        /** Later additions fail, so an answer that arrives after its request has ended is dropped. */
        @Override
        public void close() {
            synchronized (SearchMemory.this) {
                closed = true;
                grantedBytes -= granted;
                inPool.hold(grantedBytes);
                granted = 0;
            }
        }
    }
}
