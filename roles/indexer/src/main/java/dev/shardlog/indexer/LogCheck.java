package dev.shardlog.indexer;

import dev.shardlog.runtime.Done;
import dev.shardlog.runtime.Failure;
import dev.shardlog.runtime.Loop;
import dev.shardlog.runtime.Worker;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** Finds out whether a partition's log can be replayed from its start. Its futures fail if not. */
record LogCheck(Loop loop, LogSource log, Worker lane, List<Integer> shards) {
    private static final int PAGE_BYTES = 1 << 20;
    private static final Duration RETRY_PAUSE = Duration.ofMillis(200);

    /** For one page. */
    private static final Duration PATIENCE = Duration.ofSeconds(20);

    /** Reads the first record of each shard that has reached a position. */
    CompletableFuture<Done> probe(long[] positions) {
        CompletableFuture<Done> all = Done.now();
        for (int slot = 0; slot < positions.length; slot++) {
            int shard = shards.get(slot);
            if (positions[slot] > 0) {
                all = all.thenCompose(before -> log.read(shard, 0, 1)).thenApply(first -> Done.DONE);
            }
        }
        return all;
    }

    /** Reads and decodes every record that the shards have now. */
    CompletableFuture<Done> readAll() {
        return log.tails(shards).thenCompose(tails -> {
            if (tails.size() < shards.size()) {
                throw Failure.retryable("a shard has no writer that can confirm its tail");
            }
            return readBelow(shards.stream().mapToLong(tails::get).toArray());
        });
    }

    /** Reads and decodes every record below these positions. */
    CompletableFuture<Done> readBelow(long[] ends) {
        CompletableFuture<Done> result = new CompletableFuture<>();
        readOn(ends, 0, 0, result);
        return result;
    }

    private void readOn(long[] ends, int fromSlot, long from, CompletableFuture<Done> result) {
        int slot = fromSlot;
        long position = from;
        for (; slot < ends.length && position >= ends[slot]; slot++) {
            position = 0;
        }
        if (slot == ends.length) {
            result.complete(Done.DONE);
            return;
        }
        int reading = slot;
        loop.when(
                readPage(shards.get(slot), position),
                next -> readOn(ends, reading, next, result),
                result::completeExceptionally);
    }

    private CompletableFuture<Long> readPage(int shard, long from) {
        long startNs = loop.nowNs();
        return loop.retry(
                RETRY_PAUSE,
                () -> !loop.hasElapsed(startNs, PATIENCE),
                () -> log.read(shard, from, PAGE_BYTES)
                        .thenCompose(slice -> lane.run(() -> {
                            if (slice.records().get().isEmpty()) {
                                throw Failure.retryable("shard " + shard + " has no record at position " + from);
                            }
                            return slice.next();
                        })));
    }
}
