package dev.shardlog.writer;

import dev.shardlog.log.Batch;
import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.Map;

/**
 * The newest released batches of a writer's shards, within one budget. The oldest go first, whatever their shard.
 *
 * <p>They are copied into one ring. As objects they would live just long enough for the collector to move each of them,
 * with the loop stopped meanwhile. An address counts all the bytes that have ever entered the ring.
 *
 * <pre>
 * 0                                  8          16     20     24      28   32
 * | address of the shard's previous  | position | span | size | shard |    | block, padded to 32 bytes
 * </pre>
 */
final class TailCache {
    private static final int POSITION_AT = 8;
    private static final int SPAN_AT = 16;
    private static final int SIZE_AT = 20;
    private static final int SHARD_AT = 24;
    private static final int HEADER_BYTES = 32;

    /** The shard of what fills the ring's end when the next block does not fit there. */
    private static final int FILLER = -1;

    /** Joined blocks, of which the first starts at {@code position}. */
    record Run(long position, byte[] blocks) {}

    /** A shard's batches cover the positions from {@code first} up to {@code next}. */
    private static final class Kept {
        final long sinceAddress;
        long newestAddress;
        long first;
        long next;

        Kept(long sinceAddress) {
            this.sinceAddress = sinceAddress;
        }
    }

    private final int capacity;
    private final Map<Integer, Kept> byShard = new HashMap<>();
    private ByteBuffer ring = ByteBuffer.allocate(0);
    private long oldestAddress;
    private long endAddress;

    TailCache(long limitBytes) {
        this.capacity = Math.toIntExact(limitBytes / HEADER_BYTES * HEADER_BYTES);
    }

    /** Starts keeping a shard's batches. A writer that nobody follows spends no memory. */
    void follow(int shard) {
        byShard.computeIfAbsent(shard, unfollowed -> new Kept(endAddress));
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
        if (footprint(size) > capacity) {
            byShard.put(shard, new Kept(endAddress));
            return;
        }
        int restBytes = capacity - indexOf(endAddress);
        if (footprint(size) > restBytes) {
            claim(FILLER, restBytes - HEADER_BYTES);
        }
        long address = claim(shard, size);
        int at = indexOf(address);
        ring.putLong(at, kept.newestAddress)
                .putLong(at + POSITION_AT, batch.position())
                .putInt(at + SPAN_AT, batch.block().span());
        batch.block().copyTo(ring.position(at + HEADER_BYTES));
        if (kept.first == kept.next) {
            kept.first = batch.position();
        }
        kept.newestAddress = address;
        kept.next = batch.next();
    }

    /** Batches from the one that covers {@code from}: at least one, or none if that one is not kept. */
    Run read(int shard, long from, int maxBytes) {
        Kept kept = byShard.get(shard);
        if (kept == null || from < kept.first || from >= kept.next) {
            return new Run(from, new byte[0]);
        }
        // Readers are nearly always near the end, so the search starts there.
        int last = indexOf(kept.newestAddress);
        int first = last;
        int bytes = sizeAt(first);
        while (ring.getLong(first + POSITION_AT) > from) {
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
        return new Run(ring.getLong(first + POSITION_AT), blocks);
    }

    private long claim(int shard, int size) {
        long address = endAddress;
        endAddress += footprint(size);
        while (endAddress - oldestAddress > capacity) {
            dropOldest();
        }
        ring.putInt(indexOf(address) + SIZE_AT, size).putInt(indexOf(address) + SHARD_AT, shard);
        return address;
    }

    private void dropOldest() {
        int at = indexOf(oldestAddress);
        Kept kept = byShard.get(ring.getInt(at + SHARD_AT));
        if (kept != null && oldestAddress >= kept.sinceAddress) {
            kept.first = ring.getLong(at + POSITION_AT) + ring.getInt(at + SPAN_AT);
        }
        oldestAddress += footprint(sizeAt(at));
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

    private static int footprint(int size) {
        return HEADER_BYTES + Math.ceilDiv(size, HEADER_BYTES) * HEADER_BYTES;
    }
}
