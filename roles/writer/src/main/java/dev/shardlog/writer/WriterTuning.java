package dev.shardlog.writer;

import dev.shardlog.log.LogTuning;
import dev.shardlog.runtime.HeapPlan;
import dev.shardlog.writer.intake.TableBudget;
import java.time.Duration;

/**
 * The sizes and periods of a writer.
 *
 * @param flushGap the least time between two rounds of batches
 * @param unreleasedBytes the most that may be waiting to become durable
 * @param cacheBytes how much of what was released is kept for readers
 * @param keys how many entries with idempotency keys all its shards together remember at most
 * @param tableBytes the {@link TableBudget}
 * @param segmentBytes the size at which a segment rolls
 * @param minSegmentAge segments also roll at half the retention, so that cleanup can follow, but no sooner than this,
 *     or half of it if they are large
 */
public record WriterTuning(
        LogTuning log,
        Duration flushGap,
        long unreleasedBytes,
        long cacheBytes,
        long keys,
        long tableBytes,
        long segmentBytes,
        Duration minSegmentAge) {
    private static final long LARGE_SEGMENT_BYTES = 4 << 20;

    /** With the room that a table leaves to grow. */
    private static final long KEY_HEAP_BYTES = 72;

    public static final WriterTuning DEFAULT = of(new HeapPlan.Writer(HeapPlan.OF_THIS_PROCESS));

    public static WriterTuning of(HeapPlan.Writer plan) {
        return new WriterTuning(
                LogTuning.DEFAULT,
                Duration.ofNanos(500_000),
                plan.unreleasedBytes(),
                plan.cacheBytes(),
                plan.keyBytes() / KEY_HEAP_BYTES,
                plan.tableBytes(),
                512 << 20,
                Duration.ofSeconds(4));
    }

    public WriterTuning withCacheBytes(long bytes) {
        return new WriterTuning(log, flushGap, unreleasedBytes, bytes, keys, tableBytes, segmentBytes, minSegmentAge);
    }

    /** Under a heavy load and a short retention, most of what brokers hold is what waits for its segment to end. */
    public Duration minSegmentAge(long bytes) {
        return bytes < LARGE_SEGMENT_BYTES ? minSegmentAge : minSegmentAge.dividedBy(2);
    }
}
