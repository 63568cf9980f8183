package dev.shardlog.indexer.resources;

import dev.shardlog.runtime.HeapPlan;
import java.time.Duration;
import java.util.Map;

/**
 * An indexer's sizes and periods. Each budget is the most that one use may take, and all share the {@link IndexerMemory}.
 *
 * @param refreshPeriod the least time between a partition's refreshes, unless a search is waiting for one
 * @param bufferBytes the budget for each of: pages not yet applied, pending documents, those being indexed, and packs being downloaded
 * @param cacheBytes the budget for checked pages of files, and for what searches keep of segments
 * @param packBytes the size of a snapshot's objects
 * @param searchBytes the budget for all the searches that are queued or running
 * @param fieldBytes the {@link FieldMemory}. It is the most that the heap could bear, and ordinary indexes use little of it
 * @param changedBytes the budget for the rows of documents that have changed since they were indexed
 * @param poolBytes the budget for all these together, and for the requests of the gateway beside it
 */
public record IndexerTuning(
        Duration refreshPeriod,
        long bufferBytes,
        long cacheBytes,
        int searchWorkers,
        int packBytes,
        long searchBytes,
        long fieldBytes,
        long changedBytes,
        long poolBytes) {
    private static final long USUAL_WRITE_BYTES = 1024;

    /** For an indexer that holds little. */
    public IndexerTuning(Duration refreshPeriod, long bufferBytes, long cacheBytes, int searchWorkers, int packBytes) {
        this(
                refreshPeriod,
                bufferBytes,
                cacheBytes,
                searchWorkers,
                packBytes,
                256 << 20,
                1 << 30,
                4 * bufferBytes,
                Long.MAX_VALUE);
    }

    /** The budget for changed rows, of a partition that has so much of {@link #bufferBytes}. */
    public long changedBytes(long share) {
        return (long) ((double) changedBytes * share / bufferBytes);
    }

    /** The most that copies of unchanged rows may take, of what no other use wants. */
    public long keptRowBytes() {
        return changedBytes / 2;
    }

    /** The size of the pieces in which files go from one copy to another. */
    public int pieceBytes() {
        return Math.max(4 << 10, packBytes / 16);
    }

    /** @param aimBytes the size that the collector tries to keep the heap under */
    public static IndexerTuning forMachine(long heapBytes, long aimBytes, int cores) {
        HeapPlan.Indexer plan = new HeapPlan.Indexer(new HeapPlan(heapBytes), aimBytes);
        return new IndexerTuning(
                Duration.ofMillis(250),
                plan.bufferBytes(),
                plan.cacheBytes(),
                Math.max(2, cores),
                8 << 20,
                plan.common().searchBytes(),
                plan.fieldBytes(),
                plan.changedBytes(),
                plan.common().poolBytes());
    }

    /** Whether replaying from some positions to these tails takes longer than copying what the writes have changed. */
    public boolean isFarBehind(Map<Integer, Long> positions, Map<Integer, Long> tails) {
        long writes = tails.entrySet().stream()
                .mapToLong(tail -> tail.getValue() - positions.getOrDefault(tail.getKey(), 0L))
                .sum();
        return isFarBehind(writes);
    }

    public boolean isFarBehind(long writes) {
        return writes > bufferBytes / USUAL_WRITE_BYTES;
    }
}
