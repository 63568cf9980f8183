package dev.shardlog.indexer.search;

import dev.shardlog.query.messages.Load;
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
import java.util.concurrent.Executors;
import org.jspecify.annotations.Nullable;

/**
 * The workers that run searches, one for each core. Each token has a queue, and the queues share the workers' time evenly. What
 * finds no worker waits here and not in the kernel, so the gateways hear of it at once. See journal/one-pool-one-score.md.
 *
 * <p>A worker takes its next search itself, since on full cores the loop may be milliseconds away. So the queues are under this object's
 * lock. See journal/full-copies.md.
 *
 * <p>They share the cores evenly with inverting and merging, and all three give way to the loops and to applying.
 *
 * <p>A search cannot be interrupted, so sharing is not enough to keep others quick. A token whose searches are far dearer than the
 * others' runs only on a few background workers, whose threads give way to all others.
 */
public final class SearchWorkers {
    /** The bounds on waits come first, unless searches take under half a millisecond. */
    private static final int MAX_QUEUED_PER_WORKER = 4096;

    /** By then its caller has asked another replica, so running it would only make later searches late too. */
    private static final Duration LONGEST_WAIT = Duration.ofSeconds(2);

    private static final int WORKERS_PER_COSTLY_SEARCH = 8;

    private static final Duration FADE_PERIOD = Duration.ofSeconds(1);

    /** See {@link #isCold}. */
    private static final int COLD_TASKS = 4000;

    private static final Duration COLD_TIME_PER_WORKER = Duration.ofSeconds(5);

    private final Loop loop;
    private final int count;
    private final int perCostlyToken;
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
        workers.coldNsLeft = COLD_TIME_PER_WORKER.toNanos() * count;
        return workers;
    }

    public SearchWorkers(Loop loop, int count) {
        this.loop = loop;
        this.count = count;
        this.perCostlyToken = Math.max(1, count / WORKERS_PER_COSTLY_SEARCH);
        for (int worker = 0; worker < count; worker++) {
            idle.add(loop.lesserWorker("search-" + worker));
        }
        for (int worker = 0; worker < 2 * perCostlyToken; worker++) {
            idleInBackground.add(loop.backgroundWorker("search-" + (count + worker)));
        }
        loop.every(FADE_PERIOD, () -> {
            fade();
            dispatch();
        });
    }

    private synchronized void fade() {
        queues.values().removeIf(SearchQueue::fade);
        queues.values().forEach(queue -> queue.compareWith(queues.values()));
    }

    /** Unlike one worker, it runs several tasks at a time. It fails as {@code OVERLOADED} rather than run one late. */
    public Worker of(String token) {
        return of(token, 0);
    }

    /** @param ticket names its tasks for {@link #cancel} */
    public Worker of(String token, long ticket) {
        return new Worker() {
            @Override
            public <T> CompletableFuture<T> run(Callable<T> task) {
                CompletableFuture<T> result = enqueue(token, ticket, task);
                dispatch();
                return result;
            }
        };
    }

    /** Fails the tasks with this ticket that have not begun. */
    public synchronized void cancel(String token, long ticket) {
        SearchQueue queue = queues.get(token);
        if (queue != null) {
            queue.waiting.stream().filter(each -> each.ticket == ticket).forEach(each -> drop(each, Load.cancelled()));
            queue.waiting.removeIf(each -> each.ticket == ticket);
        }
    }

    private void drop(SearchTask<?> search, Failure failure) {
        loop.execute(() -> search.result.completeExceptionally(failure));
    }

    public synchronized Load loadOf(String token) {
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

    /** Runs the work on an idle worker, or not at all. One worker stays free for the next search. Any thread may call. */
    void offer(Runnable work) {
        Worker worker = takeSpare();
        if (worker != null) {
            worker.start(Executors.callable(work), new CompletableFuture<>(), () -> {
                synchronized (this) {
                    idle.addFirst(worker);
                }
                dispatch();
            });
        }
    }

    private synchronized @Nullable Worker takeSpare() {
        return idle.size() > 1 ? idle.removeFirst() : null;
    }

    int count() {
        return count;
    }

    private synchronized <T> CompletableFuture<T> enqueue(String token, long ticket, Callable<T> task) {
        SearchQueue queue = queues.computeIfAbsent(token, unseen -> new SearchQueue(loop));
        if (queue.waiting.size() >= MAX_QUEUED_PER_WORKER * count
                || (!isCold() && queue.waitNs() > LONGEST_WAIT.toNanos() * 0.75 && !queue.mayPass())) {
            return CompletableFuture.failedFuture(Load.refusal());
        }
        if (queue.waiting.isEmpty()) {
            queue.servedNs = Math.max(queue.servedNs, turnNs);
        }
        SearchTask<T> search = new SearchTask<>(queue, ticket, task, loop.nowNs());
        queue.add(search);
        queue.compareWith(queues.values());
        long queuedAwakeNs = loop.awakeNs();
        return search.result.whenComplete((value, error) -> settle(search, loop.awakeNs() - queuedAwakeNs));
    }

    /** @param awakeNs for how long the node has run since the search came. A pause is no cost of the search's */
    private synchronized void settle(SearchTask<?> search, long awakeNs) {
        if (search.hasRun()) {
            long tookNs = Math.min(search.tookNs, awakeNs);
            search.queue.settle(search.chargedNs, tookNs);
            if (isCold()) {
                coldTasksLeft--;
                coldNsLeft -= tookNs;
            }
        }
    }

    /** Any thread may call, but not with the lock, since waking a worker may cost the caller its core. */
    private void dispatch() {
        for (Runnable start = next(); start != null; start = next()) {
            start.run();
        }
    }

    /** Pairs the search whose turn it is with an idle worker, and returns what starts it. */
    private synchronized @Nullable Runnable next() {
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
            return null;
        }
        turnNs = Math.max(turnNs, next.servedNs);
        return lend(workers, next.waiting.removeFirst());
    }

    /** The idle workers that the queue's first search may have now, if any. */
    private @Nullable Deque<Worker> workersFor(SearchQueue queue) {
        while (!queue.waiting.isEmpty() && loop.hasElapsed(queue.waiting.getFirst().sinceNs, LONGEST_WAIT)) {
            drop(queue.waiting.removeFirst(), isCold() ? Load.coldDrop() : Load.refusal());
        }
        Deque<Worker> workers = queue.costly ? idleInBackground : idle;
        boolean hasItsShare = queue.costly && queue.running >= perCostlyToken;
        return queue.waiting.isEmpty() || workers.isEmpty() || hasItsShare ? null : workers;
    }

    /** The worker comes back as the first of the idle ones, and so hands the next search to itself. */
    private <T> Runnable lend(Deque<Worker> workers, SearchTask<T> search) {
        Worker worker = workers.removeFirst();
        search.chargedNs = search.queue.begin();
        long startNs = loop.nowNs();
        return () -> worker.start(search.work, search.result, () -> {
            synchronized (this) {
                search.tookNs = loop.nowNs() - startNs;
                search.queue.running--;
                workers.addFirst(worker);
            }
            dispatch();
        });
    }
}
