package dev.shardlog.gateway.jobs;

import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.shardlog.log.Chain;
import dev.shardlog.log.Gap;
import java.util.NavigableSet;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntToLongFunction;

/** Reads the timestamps that show a log to be ahead of the date. They never fall, so they stay ahead after a wrong date. */
record FutureWrites(JobContext around, long[] tails) {
    /** The latest of all timestamps before these positions, or 0. */
    CompletableFuture<Long> latestBefore(long[] ends) {
        return timestampsAt(shard -> {
                    Chain chain = around.state().shard(shard).chain();
                    long position = ends[shard] - 1;
                    for (Gap gap = chain.gapAt(position); gap != null; gap = chain.gapAt(position)) {
                        position = gap.from() - 1;
                    }
                    return position;
                })
                .thenApply(found -> found.isEmpty() ? 0 : found.last());
    }

    /** Those of each shard's first write from its stop on. */
    CompletableFuture<NavigableSet<Long>> nextAfter(long[] stops) {
        return timestampsAt(shard ->
                InstantFinder.firstWriteFrom(around.state().shard(shard).chain(), stops[shard]));
    }

    private CompletableFuture<NavigableSet<Long>> timestampsAt(IntToLongFunction positions) {
        NavigableSet<Long> found = new TreeSet<>();
        return around.forEach(
                        around.state().shardNumbers(),
                        around.memory().readsAtOnce,
                        shard -> around.documents()
                                .access
                                .persist(() -> timestampAt(shard, positions.applyAsLong(shard)))
                                .thenAccept(found::add))
                .thenApply(read -> found.tailSet(0L, false));
    }

    /** 0 if the log has no write there. */
    private CompletableFuture<Long> timestampAt(int shard, long position) {
        return position < around.state().shard(shard).chain().head() || position >= tails[shard]
                ? completedFuture(0L)
                : InstantFinder.probe(around, shard, position, 1)
                        .thenApply(records -> records.getFirst().timestamp());
    }
}
