package dev.shardlog.log;

import dev.shardlog.protocol.Entry;
import dev.shardlog.protocol.ProducerId;
import java.nio.ByteBuffer;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.LongPredicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The receipts of one shard's producers. Those in use are objects, and the others are {@link PackedProducers packed}. */
final class KnownProducers {
    private static final int PRODUCER_HEAP_BYTES = 120;
    private static final int RECEIPT_HEAP_BYTES = 64;

    private Map<ProducerId, Receipts> active = new HashMap<>();
    private PackedProducers packed;

    /** At least what the objects take: a receipt that its producer no longer needs counts until the next count. */
    private long activeBytes;

    /** What the last packing had to leave, since entries below {@link #pendingUntil} were pending. */
    private long activeBytesWhenPacked;

    private long pendingUntil;

    KnownProducers(PackedProducers packed) {
        this.packed = packed;
    }

    @Nullable
    Receipts get(ProducerId producer) {
        Receipts history = active.get(producer);
        PackedProducers.Row row = history == null ? packed.find(producer) : null;
        return row == null ? history : activate(producer, row.unpack());
    }

    Receipt add(Entry entry, long position, long timestamp) {
        Receipts known = get(entry.producer());
        Receipts history = known == null ? activate(entry.producer(), new Receipts()) : known;
        activeBytes += RECEIPT_HEAP_BYTES;
        return history.add(entry.sequence(), position, timestamp, entry.fingerprint(), entry.window());
    }

    private Receipts activate(ProducerId producer, Receipts history) {
        active.put(producer, history);
        activeBytes += heapBytesOf(history);
        return history;
    }

    private static long heapBytesOf(Receipts history) {
        return PRODUCER_HEAP_BYTES + (long) RECEIPT_HEAP_BYTES * history.size();
    }

    int size() {
        return active.size() + packed.size();
    }

    /** How many have such a date. */
    int count(LongPredicate issued) {
        return (int) Stream.concat(
                        active.keySet().stream().map(ProducerId::issuedMicros),
                        packed().map(PackedProducers.Row::issuedMicros))
                .filter(issued::test)
                .count();
    }

    /** Just after {@link #pack}, these are the producers that have nothing pending. */
    Stream<PackedProducers.Row> packed() {
        return packed.rows();
    }

    /** And these are the others. */
    Collection<Map.Entry<ProducerId, Receipts>> active() {
        return active.entrySet();
    }

    /** Packs once the objects have grown by so much, and by an eighth of what is packed. Returns whether it has. */
    boolean packIfDue(long released, long leastBytes) {
        long allowance = Math.max(leastBytes, packed.heapBytes() / 8);
        boolean isDue = activeBytesWhenPacked > allowance && released >= pendingUntil;
        if (activeBytes - activeBytesWhenPacked > allowance) {
            countActive();
            isDue |= activeBytes - activeBytesWhenPacked > allowance / 2;
        }
        if (isDue) {
            pack(released);
        }
        return isDue;
    }

    /** Packs the producers that have nothing pending, and frees the room of removed ones. */
    void pack(long released) {
        List<Map.Entry<ProducerId, Receipts>> done = active.entrySet().stream()
                .filter(known -> known.getValue().last().position < released)
                .toList();
        if (!done.isEmpty() || packed.isWasteful()) {
            packed = packed.with(done);
            done.forEach(known -> active.remove(known.getKey()));
            // A map never gives back its buckets.
            active = new HashMap<>(active);
        }
        countActive();
        activeBytesWhenPacked = activeBytes;
        pendingUntil = active.values().stream()
                .mapToLong(history -> history.last().position + 1)
                .max()
                .orElse(0);
    }

    private void countActive() {
        activeBytes =
                active.values().stream().mapToLong(KnownProducers::heapBytesOf).sum();
    }

    long heapBytes() {
        return activeBytes + packed.heapBytes();
    }

    int maxEncodedBytes() {
        int bytes = Integer.BYTES + packed.encodedBytes();
        for (Receipts history : active.values()) {
            bytes += PackedProducers.bytesOf(history.size());
        }
        return bytes;
    }

    /** Writes their number and their rows, as they were before {@code asOf}, which must not lie below a released entry. */
    void encode(ByteBuffer out, long asOf) {
        int start = out.position();
        int producers = packed.size();
        packed.encode(out.putInt(0));
        for (Map.Entry<ProducerId, Receipts> known : active.entrySet()) {
            if (known.getValue().first().position < asOf) {
                producers++;
                PackedProducers.encode(out, known.getKey(), known.getValue(), asOf);
            }
        }
        out.putInt(start, producers);
    }
}
