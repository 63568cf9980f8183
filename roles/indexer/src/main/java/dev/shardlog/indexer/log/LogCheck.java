package dev.shardlog.indexer.log;

import static java.util.concurrent.CompletableFuture.failedFuture;

import dev.shardlog.protocol.LogRecord;
import dev.shardlog.runtime.Done;
import dev.shardlog.runtime.Failure;
import dev.shardlog.runtime.Loop;
import dev.shardlog.runtime.Worker;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import java.util.function.Supplier;

/** Finds out whether a partition's log can be replayed from its start. Its futures fail if not. */
public record LogCheck(Loop loop, LogSource log, Worker worker, List<Integer> shards) {
    private static final int PAGE_BYTES = 1 << 20;
    private static final Duration RETRY_PAUSE = Duration.ofMillis(200);

    /** For one page. */
    private static final Duration PATIENCE = Duration.ofSeconds(20);

    /** Reads the first record of each shard that has reached a position. */
    public CompletableFuture<Done> probe(long[] positions) {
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
    public CompletableFuture<Done> readAll() {
        return tails().thenCompose(tails -> readBelow(tails, record -> true));
    }

    /** As {@link #readAll}, if there are at most so many and each is {@code wanted}. It waits a while for the writers. */
    public CompletableFuture<Done> readAll(long mostRecords, Predicate<LogRecord> wanted) {
        return patiently(this::tails)
                .thenCompose(tails -> Arrays.stream(tails).sum() > mostRecords
                        ? failedFuture(Failure.conflict("the log is too long"))
                        : readBelow(tails, wanted));
    }

    private CompletableFuture<long[]> tails() {
        return log.tails(shards).thenApply(tails -> {
            if (tails.size() < shards.size()) {
                throw Failure.retryable("a shard has no writer that can confirm its tail");
            }
            return shards.stream().mapToLong(tails::get).toArray();
        });
    }

    private CompletableFuture<Done> readBelow(long[] ends, Predicate<LogRecord> wanted) {
        CompletableFuture<Done> result = new CompletableFuture<>();
        readOn(ends, wanted, 0, 0, result);
        return result;
    }

    private void readOn(
            long[] ends, Predicate<LogRecord> wanted, int fromSlot, long from, CompletableFuture<Done> result) {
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
                readPage(shards.get(slot), position, wanted),
                next -> readOn(ends, wanted, reading, next, result),
                result::completeExceptionally);
    }

    private CompletableFuture<Long> readPage(int shard, long from, Predicate<LogRecord> wanted) {
        return patiently(() -> log.read(shard, from, PAGE_BYTES)
                .thenCompose(slice -> worker.run(() -> {
                    List<LogRecord> records = slice.records().get();
                    if (records.isEmpty() && !slice.isGap()) {
                        throw Failure.retryable("shard " + shard + " has no record at position " + from);
                    }
                    if (!records.stream().allMatch(wanted)) {
                        throw Failure.conflict("shard " + shard + " has a record that must not be replayed");
                    }
                    return slice.next();
                })));
    }

    private <T> CompletableFuture<T> patiently(Supplier<CompletableFuture<T>> attempt) {
        long startNs = loop.nowNs();
        return loop.retry(RETRY_PAUSE, () -> !loop.hasElapsed(startNs, PATIENCE), attempt);
    }
}
