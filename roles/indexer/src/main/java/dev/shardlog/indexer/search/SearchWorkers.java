package dev.shardlog.indexer.search;

import dev.shardlog.query.messages.Load;
import dev.shardlog.runtime.Done;
import dev.shardlog.runtime.Failure;
import dev.shardlog.runtime.Loop;
import dev.shardlog.runtime.Worker;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * The workers that run searches. Each token has a queue, and the queues share the workers' time evenly.
 *
 * <p>A search cannot be interrupted, so sharing is not enough to keep others quick. There are also background workers, whose
 * threads give way to all others. Only those run a token that is overloaded or costly. But on full cores they hardly run, which would
 * keep it overloaded. So one that is served less than usual may have half of the ordinary workers. Indexing that is behind slows the feeds, not the searches.
 */
public final class SearchWorkers {
    private static final int MAX_QUEUED_PER_WORKER = 256;

    /** By then its caller has asked another replica, so running it would only make later searches late too. */
    private static final Duration LONGEST_WAIT = Duration.ofSeconds(2);

    /** A background worker is slow on a busy machine, so a search first waits this long for an ordinary one. */
    private static final Duration OVERFLOW_WAIT = Duration.ofMillis(10);

    private static final Duration FADE_PERIOD = Duration.ofSeconds(1);

    /** See {@link #isCold}. */
    private static final int COLD_TASKS = 4000;

    private static final Duration COLD_TIME_PER_WORKER = Duration.ofSeconds(4);

    private final Loop loop;
    private final int count;
    private final Map<String, SearchQueue> queues = new LinkedHashMap<>();

    /** The last to finish comes first, since its caches are warm. */
    private final Deque<Worker> idle = new ArrayDeque<>();

    private final Deque<Worker> idleInBackground = new ArrayDeque<>();

    /** How much the queue that went last had been served. One that was idle starts there, with no credit. */
    private double turnNs;

    private int coldTasksLeft;
    private long coldNsLeft;

    /** For an indexer that has yet to load what searches keep of its segments, and to compile their code for its data. */
    public static SearchWorkers cold(Loop loop, int count) {
        SearchWorkers workers = new SearchWorkers(loop, count);
        workers.coldTasksLeft = COLD_TASKS;
        workers.coldNsLeft = COLD_TIME_PER_WORKER.toNanos() * 3 * count;
        return workers;
    }

    /** There are {@code count} ordinary workers, and twice as many in the background. */
    public SearchWorkers(Loop loop, int count) {
        this.loop = loop;
        this.count = count;
        for (int worker = 0; worker < count; worker++) {
            idle.add(loop.worker("search-" + worker));
        }
        for (int worker = count; worker < 3 * count; worker++) {
            idleInBackground.add(loop.backgroundWorker("search-" + worker));
        }
        loop.every(FADE_PERIOD, () -> {
            queues.values()
                    .forEach(queue -> queue.countServed(queue.load(isCold()).standing()));
            queues.values().removeIf(SearchQueue::fade);
            queues.values().forEach(queue -> queue.compareWith(queues.values()));
            dispatch();
        });
    }

    /** Unlike one worker, it runs several tasks at a time. It fails as {@code OVERLOADED} rather than run one late. */
    public Worker of(String token) {
        return new Worker() {
            @Override
            public <T> CompletableFuture<T> run(Callable<T> task) {
                return enqueue(queues.computeIfAbsent(token, unseen -> new SearchQueue(loop)), task);
            }
        };
    }

    public Load loadOf(String token) {
        SearchQueue queue = queues.get(token);
        return queue == null ? Load.IDLE : queue.load(isCold());
    }

    /**
     * The first searches cost several times what the next will, so their pace foretells no wait, and their backlog is a burst. The
     * bounds on a queue and on a real wait hold all the same. See journal/cold-indexers.md.
     */
    private boolean isCold() {
        return coldTasksLeft > 0 && coldNsLeft > 0;
    }

    /**
     * Runs the work on an idle worker, or not at all. One worker stays free for the next search, and none helps while searches
     * run in the background. Any thread may call.
     */
    void offer(Runnable work) {
        loop.execute(() -> {
            if (idle.size() > 1 && idleInBackground.size() == 2 * count) {
                Worker worker = idle.removeFirst();
                loop.after(
                        worker.run(() -> {
                            work.run();
                            return Done.DONE;
                        }),
                        () -> {
                            idle.addFirst(worker);
                            dispatch();
                        });
            }
        });
    }

    int count() {
        return count;
    }

    private <T> CompletableFuture<T> enqueue(SearchQueue queue, Callable<T> task) {
        if (queue.waiting.size() >= MAX_QUEUED_PER_WORKER * count
                || (!isCold() && queue.waitNs() > LONGEST_WAIT.toNanos() * 0.75)) {
            return CompletableFuture.failedFuture(Load.refusal());
        }
        if (queue.waiting.isEmpty()) {
            queue.servedNs = Math.max(queue.servedNs, turnNs);
        }
        SearchQueue.Waiting waiting = new SearchQueue.Waiting(loop.nowNs(), new CompletableFuture<>());
        CompletableFuture<T> result = waiting.worker().thenCompose(worker -> worker.run(task));
        queue.waiting.addLast(waiting);
        queue.compareWith(queues.values());
        dispatch();
        return result;
    }

    private void dispatch() {
        while (true) {
            SearchQueue next = null;
            Deque<Worker> workers = null;
            for (SearchQueue queue : queues.values()) {
                Deque<Worker> usable = workersFor(queue);
                if (usable != null && (next == null || queue.servedNs < next.servedNs)) {
                    next = queue;
                    workers = usable;
                }
            }
            if (next == null || workers == null) {
                return;
            }
            turnNs = Math.max(turnNs, next.servedNs);
            next.waiting.removeFirst().worker().complete(lend(workers, next));
        }
    }

    /** The idle workers that the queue's first search may have now, if any. */
    private @Nullable Deque<Worker> workersFor(SearchQueue queue) {
        while (!queue.waiting.isEmpty() && hasWaited(queue, LONGEST_WAIT)) {
            CompletableFuture<Worker> late = queue.waiting.removeFirst().worker();
            Failure failure = isCold() ? Load.coldDrop() : Load.refusal();
            loop.execute(() -> late.completeExceptionally(failure));
        }
        boolean yields = queue.load(isCold()).standing() || queue.costly;
        if (queue.waiting.isEmpty() || (queue.costly && queue.running >= Math.max(1, count / 8))) {
            return null;
        }
        if (yields ? !queue.costly && queue.isStarved() && idle.size() > count / 2 : !idle.isEmpty()) {
            return idle;
        }
        return !idleInBackground.isEmpty() && (yields || hasWaited(queue, OVERFLOW_WAIT)) ? idleInBackground : null;
    }

    private boolean hasWaited(SearchQueue queue, Duration wait) {
        return loop.hasElapsed(queue.waiting.getFirst().sinceNs(), wait);
    }

    /** A worker for one task, which pays for its time and gives the worker back. */
    private Worker lend(Deque<Worker> workers, SearchQueue queue) {
        Worker worker = workers.removeFirst();
        double chargedNs = queue.begin();
        long startNs = loop.awakeNs();
        return new Worker() {
            @Override
            public <T> CompletableFuture<T> run(Callable<T> task) {
                return worker.run(task).whenComplete((value, error) -> {
                    long tookNs = loop.awakeNs() - startNs;
                    queue.end(chargedNs, tookNs);
                    if (isCold()) {
                        coldTasksLeft--;
                        coldNsLeft -= tookNs;
                    }
                    workers.addFirst(worker);
                    dispatch();
                });
            }
        };
    }
}
