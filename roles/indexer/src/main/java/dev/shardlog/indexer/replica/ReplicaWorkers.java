package dev.shardlog.indexer.replica;

import dev.shardlog.runtime.Done;
import dev.shardlog.runtime.Futures;
import dev.shardlog.runtime.Worker;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;

/** The workers of a partition, which outlive its replicas. */
public record ReplicaWorkers(Worker apply, Worker index, SegmentJobs.Workers jobs) {
    /** Completes once all but the apply worker have done what they have been given so far. */
    CompletableFuture<List<Done>> drained() {
        return Futures.all(Stream.of(List.of(index), jobs.refresh(), jobs.merge())
                .flatMap(List::stream)
                .map(worker -> worker.run(() -> Done.DONE))
                .toList());
    }
}
