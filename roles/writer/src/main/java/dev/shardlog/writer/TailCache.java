package dev.shardlog.writer;

import dev.shardlog.log.Batch;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** The newest released batches of a writer's shards, within one budget. The oldest go first, whatever their shard. */
final class TailCache {
    private final long limitBytes;
    private final Map<Integer, ArrayDeque<Batch>> byShard = new HashMap<>();
    private final ArrayDeque<ArrayDeque<Batch>> arrivals = new ArrayDeque<>();
    private long bytes;

    TailCache(long limitBytes) {
        this.limitBytes = limitBytes;
    }

    /** Starts keeping a shard's batches. A log that nobody follows costs no memory. */
    void follow(int shard) {
        byShard.computeIfAbsent(shard, unfollowed -> new ArrayDeque<>());
    }

    /** Stops serving a shard, whose next batches may not follow on from these. */
    void forget(int shard) {
        byShard.remove(shard);
    }

    void add(int shard, Batch batch) {
        ArrayDeque<Batch> batches = byShard.get(shard);
        if (batches == null) {
            return;
        }
        batches.addLast(batch);
        arrivals.addLast(batches);
        bytes += batch.block().size();
        while (bytes > limitBytes) {
            bytes -= arrivals.removeFirst().removeFirst().block().size();
        }
    }

    /** Batches from the one that covers {@code from}, or none if that one is not kept. */
    List<Batch> read(int shard, long from, int maxBytes) {
        ArrayDeque<Batch> batches = byShard.get(shard);
        if (batches == null || batches.isEmpty() || from < batches.getFirst().position()) {
            return List.of();
        }
        // Readers are nearly always near the end, so the search starts there.
        ArrayDeque<Batch> found = new ArrayDeque<>();
        long foundBytes = 0;
        for (Batch batch : batches.reversed()) {
            if (batch.next() <= from) {
                break;
            }
            found.addFirst(batch);
            foundBytes += batch.block().size();
            while (foundBytes > maxBytes && found.size() > 1) {
                foundBytes -= found.removeLast().block().size();
            }
        }
        return List.copyOf(found);
    }
}
