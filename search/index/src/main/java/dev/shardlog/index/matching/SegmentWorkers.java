package dev.shardlog.index.matching;

import java.io.IOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicInteger;
import org.apache.lucene.search.TaskExecutor;
import org.apache.lucene.util.IOSupplier;

/**
 * Shares the segments of a large search among its own thread and any that come to help. It waits only for those that
 * have begun a segment, so a search on a busy node is no slower for having asked.
 */
public final class SegmentWorkers {
    /** Adds what a segment has to one thread's result. Each thread gets its segments in their order. */
    public interface Job<S, R> {
        void run(S segment, R result) throws IOException;
    }

    private final TaskExecutor helpers;
    private final int mostThreads;
    private final int documentsPerThread;

    /** @param helpers may drop a task, or run it late */
    public SegmentWorkers(Executor helpers, int mostThreads, int documentsPerThread) {
        this.helpers = new TaskExecutor(helpers);
        this.mostThreads = mostThreads;
        this.documentsPerThread = documentsPerThread;
    }

    public int documentsPerThread() {
        return documentsPerThread;
    }

    /** Returns a result for each thread that took part, and at least one. The job visits about {@code documents}. */
    public <S, R> List<R> run(List<S> segments, long documents, IOSupplier<R> empty, Job<S, R> job) throws IOException {
        int threads = Math.clamp(documents / documentsPerThread, 1, mostThreads);
        if (threads == 1) {
            R only = empty.get();
            for (S segment : segments) {
                job.run(segment, only);
            }
            return List.of(only);
        }
        AtomicInteger next = new AtomicInteger();
        List<R> results = new ArrayList<>();
        Callable<Boolean> share = () -> {
            R result;
            synchronized (results) {
                if (next.get() >= segments.size() && !results.isEmpty()) {
                    return false;
                }
                result = empty.get();
                results.add(result);
            }
            for (int taken = next.getAndIncrement(); taken < segments.size(); taken = next.getAndIncrement()) {
                job.run(segments.get(taken), result);
            }
            return true;
        };
        helpers.invokeAll(Collections.nCopies(threads, share));
        return results;
    }
}
