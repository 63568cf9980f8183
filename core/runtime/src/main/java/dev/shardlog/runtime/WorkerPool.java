package dev.shardlog.runtime;

import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;

/** A few workers. Each task goes to the one with the fewest, so that one slow task holds up no other. */
public final class WorkerPool {
    private final List<Worker> workers;
    private final int[] tasks;

    public WorkerPool(Loop loop, String name, int count) {
        workers = IntStream.range(0, count)
                .mapToObj(worker -> loop.worker(name + "-" + worker))
                .toList();
        tasks = new int[count];
    }

    /** As {@link Worker#run}, but in no order. */
    public <T> CompletableFuture<T> run(Callable<T> task) {
        int worker =
                IntStream.range(0, tasks.length).reduce(0, (best, other) -> tasks[other] < tasks[best] ? other : best);
        tasks[worker]++;
        return workers.get(worker).run(task).whenComplete((result, failure) -> tasks[worker]--);
    }
}
