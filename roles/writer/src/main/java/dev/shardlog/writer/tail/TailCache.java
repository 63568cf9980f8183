package dev.shardlog.writer.tail;

import dev.shardlog.log.Batch;
import dev.shardlog.loglet.Block;
import dev.shardlog.protocol.Entry;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;

/**
 * The newest released batches of a writer's shards, within one budget. The oldest go first, whatever their shard.
 *
 * <p>They are copied into one ring. As objects they would live just long enough for the collector to move each of them,
 * with the loop stopped meanwhile. An address counts all the bytes that have ever entered the ring, so it also tells
 * whether they have been overwritten, and adding a batch reads nothing from the ring.
 *
 * <p>Every so many batches of a shard get a signpost on the heap, so that a read costs what it returns, however far behind it is.
 *
 * <pre>
 * 0                                  8          16     20
 * | address of the shard's previous  | position | size | block
 * </pre>
 */
public final class TailCache {
    private static final int POSITION_AT = 8;
    private static final int SIZE_AT = 16;
    private static final int HEADER_BYTES = 20;
    private static final int BATCHES_PER_SIGNPOST = 64;
    private static final long NOWHERE = Long.MIN_VALUE;

    /** How far {@link #unchangedFrom} looks back: as far as a sound replica lags, if that costs only a few microseconds. */
    private static final long SEARCHED_MICROS = 30_000;

    private static final int SEARCHED_BYTES = 48 << 10;

    /** Joined blocks, of which the first starts at {@code position}. */
    record Run(long position, byte[] blocks) {}

    /** A shard's batches cover the positions up to {@code next}, and none below {@code first}. */
    private static final class Kept {
        long newestAddress = NOWHERE;
        long first;
        long next;
        long batches;
        long lastSignposted = -1;
        long bytes;
        final NavigableMap<Long, Signpost> signposts = new TreeMap<>();
    }

    /** @param bytes those of all the shard's batches up to this one */
    private record Signpost(Kept kept, long position, long address, long bytes) {}

    private final int capacity;
    private final Map<Integer, Kept> byShard = new HashMap<>();
    private final ArrayDeque<Signpost> signposts = new ArrayDeque<>();
    private ByteBuffer ring = ByteBuffer.allocate(0);
    private long endAddress;
    private long steps;

    public TailCache(long limitBytes) {
        this.capacity = Math.toIntExact(limitBytes);
    }

    /** Starts keeping a shard's batches. A writer that nobody follows spends no memory. */
    public void follow(int shard) {
        byShard.computeIfAbsent(shard, unfollowed -> new Kept());
        if (ring.capacity() == 0) {
            ring = ByteBuffer.allocate(capacity);
        }
    }

    /** Stops serving a shard, whose next batches may not follow on from these. */
    public void forget(int shard) {
        byShard.remove(shard);
    }

    public void add(int shard, Batch batch) {
        Kept kept = byShard.get(shard);
        if (kept == null) {
            return;
        }
        int size = batch.block().size();
        if (HEADER_BYTES + size > capacity) {
            kept.newestAddress = NOWHERE;
            kept.signposts.clear();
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
        kept.bytes += size;
        if (++kept.batches % BATCHES_PER_SIGNPOST == 0) {
            signposts.addLast(new Signpost(kept, batch.position(), endAddress, kept.bytes));
            kept.signposts.put(batch.position(), signposts.getLast());
            kept.lastSignposted = batch.position();
        }
        endAddress += HEADER_BYTES + size;
        while (!signposts.isEmpty() && !isIntact(signposts.getFirst().address())) {
            Signpost gone = signposts.removeFirst();
            gone.kept().signposts.remove(gone.position());
        }
    }

    /** Batches from the one that covers {@code from}: at least one, or none if that one is not kept. */
    Run read(int shard, long from, int maxBytes) {
        Kept kept = byShard.get(shard);
        if (kept == null || from < kept.first || from >= kept.next || !isIntact(kept.newestAddress)) {
            return new Run(from, new byte[0]);
        }
        int last = indexOf(addressBeyond(kept, from, maxBytes));
        int first = last;
        int bytes = sizeAt(first);
        while (positionAt(first) > from) {
            if (!isIntact(ring.getLong(first))) {
                kept.first = positionAt(first);
                return new Run(from, new byte[0]);
            }
            first = previous(first);
            steps++;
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

    /** A position from which no write below {@code tail} may change a document with one of these ids. It looks only at the latest. */
    long unchangedFrom(int shard, long tail, List<String> ids) {
        Kept kept = byShard.get(shard);
        long from = tail;
        long newestMicros = Long.MIN_VALUE;
        int room = SEARCHED_BYTES;
        for (long address = kept == null ? NOWHERE : kept.newestAddress;
                isIntact(address);
                address = ring.getLong(indexOf(address))) {
            int at = indexOf(address);
            room -= sizeAt(at);
            Block block = room < 0 ? null : Block.parse(ring.array(), at + HEADER_BYTES, capacity);
            if (block == null || positionAt(at) + block.span() != from) {
                break;
            }
            Batch batch = new Batch(positionAt(at), block);
            for (Entry entry : batch.entries()) {
                if (entry.mayChange(ids)) {
                    return from;
                }
            }
            from = batch.position();
            newestMicros = Math.max(newestMicros, batch.timestamp());
            if (newestMicros - batch.timestamp() >= SEARCHED_MICROS) {
                break;
            }
        }
        return from;
    }

    /** The address of a batch that lies no earlier than the last one of a read, and not far beyond it. */
    private static long addressBeyond(Kept kept, long from, int maxBytes) {
        if (from > kept.lastSignposted) {
            return kept.newestAddress;
        }
        Collection<Signpost> ahead = kept.signposts.tailMap(from, true).values();
        long startBytes = -1;
        for (Signpost signpost : ahead) {
            startBytes = startBytes < 0 ? signpost.bytes() : startBytes;
            if (signpost.bytes() - startBytes >= maxBytes) {
                return signpost.address();
            }
        }
        return kept.newestAddress;
    }

    /** How many batches all reads together have walked over. */
    long steps() {
        return steps;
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
