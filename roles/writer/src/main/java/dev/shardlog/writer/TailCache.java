package dev.shardlog.writer;

import dev.shardlog.log.Batch;
import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.Map;

/**
 * The newest released batches of a writer's shards, within one budget. The oldest go first, whatever their shard.
 *
 * <p>They are copied into one ring. As objects they would live just long enough for the collector to move each of them,
 * with the loop stopped meanwhile. An address counts all the bytes that have ever entered the ring, so it also tells
 * whether they have been overwritten, and adding a batch reads nothing from the ring.
 *
 * <pre>
 * 0                                  8          16     20
 * | address of the shard's previous  | position | size | block
 * </pre>
 */
final class TailCache {
    private static final int POSITION_AT = 8;
    private static final int SIZE_AT = 16;
    private static final int HEADER_BYTES = 20;
    private static final long NOWHERE = Long.MIN_VALUE;

    /** Joined blocks, of which the first starts at {@code position}. */
    record Run(long position, byte[] blocks) {}

    /** A shard's batches cover the positions up to {@code next}, and none below {@code first}. */
    private static final class Kept {
        long newestAddress = NOWHERE;
        long first;
        long next;
    }

    private final int capacity;
    private final Map<Integer, Kept> byShard = new HashMap<>();
    private ByteBuffer ring = ByteBuffer.allocate(0);
    private long endAddress;

    TailCache(long limitBytes) {
        this.capacity = Math.toIntExact(limitBytes);
    }

    /** Starts keeping a shard's batches. A writer that nobody follows spends no memory. */
    void follow(int shard) {
        byShard.computeIfAbsent(shard, unfollowed -> new Kept());
        if (ring.capacity() == 0) {
            ring = ByteBuffer.allocate(capacity);
        }
    }

    /** Stops serving a shard, whose next batches may not follow on from these. */
    void forget(int shard) {
        byShard.remove(shard);
    }

    void add(int shard, Batch batch) {
        Kept kept = byShard.get(shard);
        if (kept == null) {
            return;
        }
        int size = batch.block().size();
        if (HEADER_BYTES + size > capacity) {
            kept.newestAddress = NOWHERE;
            return;
        }
        int restBytes = capacity - indexOf(endAddress);
        if (HEADER_BYTES + size > restBytes) {
            endAddress += restBytes;
        }
        ring.position(indexOf(endAddress))
                .putLong(kept.newestAddress)
                .putLong(batch.position())
                .putInt(size);
        batch.block().copyTo(ring);
        kept.newestAddress = endAddress;
        kept.next = batch.next();
        endAddress += HEADER_BYTES + size;
    }

    /** Batches from the one that covers {@code from}: at least one, or none if that one is not kept. */
    Run read(int shard, long from, int maxBytes) {
        Kept kept = byShard.get(shard);
        if (kept == null || from < kept.first || from >= kept.next || !isIntact(kept.newestAddress)) {
            return new Run(from, new byte[0]);
        }
        // Readers are nearly always near the end, so the search starts there.
        int last = indexOf(kept.newestAddress);
        int first = last;
        int bytes = sizeAt(first);
        while (positionAt(first) > from) {
            if (!isIntact(ring.getLong(first))) {
                kept.first = positionAt(first);
                return new Run(from, new byte[0]);
            }
            first = previous(first);
            bytes += sizeAt(first);
        }
        for (; bytes > maxBytes && last != first; last = previous(last)) {
            bytes -= sizeAt(last);
        }
        byte[] blocks = new byte[bytes];
        for (int at = last; bytes > 0; at = previous(at)) {
            bytes -= sizeAt(at);
            ring.get(at + HEADER_BYTES, blocks, bytes, sizeAt(at));
        }
        return new Run(positionAt(first), blocks);
    }

    private boolean isIntact(long address) {
        return address >= endAddress - capacity;
    }

    private long positionAt(int at) {
        return ring.getLong(at + POSITION_AT);
    }

    private int previous(int at) {
        return indexOf(ring.getLong(at));
    }

    private int sizeAt(int at) {
        return ring.getInt(at + SIZE_AT);
    }

    private int indexOf(long address) {
        return (int) (address % capacity);
    }
}
