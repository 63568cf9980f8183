package dev.shardlog.gateway.jobs;

import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.shardlog.protocol.LogRecord;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.ObjIntConsumer;
import java.util.stream.IntStream;

/** Brings a job's target up with what its source has taken, in rounds that each read a stretch of every shard's log. */
abstract sealed class Follower permits DocumentFollower, WriteFollower {
    private static final int SHARDS_AT_ONCE = 64;
    private static final int PAGE_BYTES = 256 << 10;
    private static final int MOST_RECORDS = 1 << 16;

    final JobRun run;
    final JobContext around;
    final TargetWriter writer;

    private CompletableFuture<Long> last = completedFuture(0L);

    Follower(JobRun run, TargetWriter writer) {
        this.run = run;
        this.around = run.around;
        this.writer = writer;
    }

    /** By shard, the first position whose write the target may lack. */
    abstract long[] positions();

    /** Moves the {@link #positions} towards these, and returns how many writes that took. */
    abstract CompletableFuture<Integer> round(long[] stops);

    /** Covers what was written below these positions, after any earlier call has, and returns how many writes that took. */
    final CompletableFuture<Long> reach(long[] stops) {
        long[] written = {0};
        last = last.thenCompose(before -> around.repeat(() -> round(stops).thenApply(writes -> {
                    written[0] += writes;
                    return !behind(positions(), stops).isEmpty();
                })))
                .thenApply(reached -> written[0]);
        return last;
    }

    static List<Integer> behind(long[] positions, long[] stops) {
        return IntStream.range(0, stops.length)
                .filter(shard -> positions[shard] < stops[shard])
                .boxed()
                .toList();
    }

    /** Gives each shard's records to {@code reader} in order, and moves {@code positions} past them, until the stops or {@code isFull}. */
    final CompletableFuture<?> read(
            long[] positions, long[] stops, BooleanSupplier isFull, ObjIntConsumer<LogRecord> reader) {
        return around.forEach(
                behind(positions, stops),
                SHARDS_AT_ONCE,
                shard -> around.repeat(() -> {
                    long from = positions[shard];
                    if (from >= stops[shard] || isFull.getAsBoolean()) {
                        return completedFuture(false);
                    }
                    int limit = (int) Math.min(stops[shard] - from, MOST_RECORDS);
                    return run.persist(() -> around.read(shard, from, PAGE_BYTES, limit))
                            .thenApply(records -> {
                                for (LogRecord record : records) {
                                    if (isFull.getAsBoolean()) {
                                        break;
                                    }
                                    positions[shard]++;
                                    reader.accept(record, shard);
                                }
                                return true;
                            });
                }));
    }
}
