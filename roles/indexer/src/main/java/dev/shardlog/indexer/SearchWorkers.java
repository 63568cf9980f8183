package dev.shardlog.indexer;

import dev.shardlog.runtime.Done;
import dev.shardlog.runtime.Failure;
import dev.shardlog.runtime.Loop;
import dev.shardlog.runtime.Worker;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;

/** The lanes that run searches, behind one queue. Lanes that are idle help with a large search. */
final class SearchWorkers implements Worker {
    private static final int MAX_QUEUED_PER_LANE = 256;

    /** By then its caller has asked another replica, so running it would only make later searches late too. */
    private static final Duration LONGEST_WAIT = Duration.ofSeconds(2);

    private record Queued(long sinceNs, CompletableFuture<Worker> lane) {}

    private final Loop loop;
    private final int count;
    private final BooleanSupplier indexingIsBehind;
    private final Deque<Queued> queue = new ArrayDeque<>();

    /** The last to finish comes first, since its caches are warm. */
    private final Deque<Worker> idle = new ArrayDeque<>();

    /** While {@code indexingIsBehind}, half of the lanes rest and leave it their cores. */
    SearchWorkers(Loop loop, int count, BooleanSupplier indexingIsBehind) {
        this.loop = loop;
        this.count = count;
        this.indexingIsBehind = indexingIsBehind;
        for (int lane = 0; lane < count; lane++) {
            idle.add(loop.worker("search-" + lane));
        }
    }

    /** Unlike one lane, it runs several tasks at a time. It fails as {@code OVERLOADED} rather than run one late. */
    @Override
    public <T> CompletableFuture<T> run(Callable<T> task) {
        if (queue.size() >= MAX_QUEUED_PER_LANE * count) {
            return CompletableFuture.failedFuture(overloaded());
        }
        Queued queued = new Queued(loop.nowNs(), new CompletableFuture<>());
        CompletableFuture<T> result = queued.lane()
                .thenCompose(lane -> lane.run(task).whenComplete((value, error) -> {
                    idle.addFirst(lane);
                    dispatch();
                }));
        queue.addLast(queued);
        dispatch();
        return result;
    }

    /** Runs the work on an idle lane, or not at all. One lane stays free for the next search. Any thread may call. */
    void offer(Runnable work) {
        loop.execute(() -> {
            if (available() > 1) {
                loop.detach(run(() -> {
                    work.run();
                    return Done.DONE;
                }));
            }
        });
    }

    int count() {
        return count;
    }

    private void dispatch() {
        while (!queue.isEmpty()) {
            if (loop.hasElapsed(queue.getFirst().sinceNs(), LONGEST_WAIT)) {
                queue.removeFirst().lane().completeExceptionally(overloaded());
            } else if (available() > 0) {
                queue.removeFirst().lane().complete(idle.removeFirst());
            } else {
                return;
            }
        }
    }

    private int available() {
        return idle.size() - (indexingIsBehind.getAsBoolean() ? count / 2 : 0);
    }

    private static Failure overloaded() {
        return new Failure(Failure.Kind.OVERLOADED, "too many searches are queued");
    }
}
