package dev.shardlog.log;

import static dev.shardlog.runtime.Invariants.require;

import dev.shardlog.protocol.ProducerId;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The producers of one shard that have nothing pending, in the bytes that a checkpoint has for them. One with a single receipt
 * takes 54 bytes, a quarter of what its objects do. Rows are removed in place, and added only by building the table anew.
 *
 * <pre>
 * producer: | issued:8 | nonce:8 | receipts:4 | receipt...
 * receipt:  | sequence:8 | position:8 | timestamp:8 | checksum:4
 * </pre>
 */
final class PackedProducers {
    private static final int NONCE_AT = 8;
    private static final int RECEIPTS_AT = 16;
    private static final int PRODUCER_BYTES = 20;
    private static final int POSITION_AT = 8;
    private static final int TIMESTAMP_AT = 16;
    private static final int CHECKSUM_AT = 24;
    private static final int RECEIPT_BYTES = 28;

    private final ByteBuffer rows;

    /** A hash table of the rows' places, each plus one. A removed row keeps its slot, and has no receipts. */
    private final int[] slots;

    private int size;
    private int encodedBytes;

    PackedProducers() {
        this(new byte[0], 0);
    }

    private PackedProducers(byte[] encoded, int producers) {
        rows = ByteBuffer.wrap(encoded);
        slots = new int[producers + producers / 2 + 1];
        for (int at = 0; at < encoded.length; at += bytesOf(receiptsAt(at))) {
            slots[slotOf(rows.getLong(at), rows.getLong(at + NONCE_AT))] = at + 1;
            size++;
        }
        encodedBytes = encoded.length;
    }

    static PackedProducers decode(ByteBuffer in, int producers) {
        int end = in.position();
        for (int left = producers; left > 0; left--) {
            int receipts = in.getInt(end + RECEIPTS_AT);
            require(receipts > 0 && receipts <= (in.limit() - end) / RECEIPT_BYTES, "a producer has its receipts");
            end += bytesOf(receipts);
        }
        byte[] encoded = new byte[end - in.position()];
        in.get(encoded);
        return new PackedProducers(encoded, producers);
    }

    /** A table of these producers and some more, with no room left by removed ones. */
    PackedProducers with(List<Map.Entry<ProducerId, Receipts>> more) {
        ByteBuffer out = ByteBuffer.allocate(encodedBytes
                + more.stream()
                        .mapToInt(known -> bytesOf(known.getValue().size()))
                        .sum());
        encode(out);
        more.forEach(known -> encode(out, known.getKey(), known.getValue(), Long.MAX_VALUE));
        return new PackedProducers(out.array(), size + more.size());
    }

    void encode(ByteBuffer out) {
        rows().forEach(row -> out.put(rows.array(), row.at(), bytesOf(row.receipts())));
    }

    /** Writes a producer's row, with its receipts below {@code asOf}. */
    static void encode(ByteBuffer out, ProducerId producer, Receipts history, long asOf) {
        out.putLong(producer.issuedMicros()).putLong(producer.nonce()).putInt(history.countBelow(asOf));
        for (Receipt receipt = history.first(); receipt != null && receipt.position < asOf; receipt = receipt.next) {
            out.putLong(receipt.sequence).putLong(receipt.position).putLong(receipt.timestamp);
            out.putInt(receipt.checksum);
        }
    }

    static int bytesOf(int receipts) {
        return PRODUCER_BYTES + RECEIPT_BYTES * receipts;
    }

    @Nullable
    Row find(ProducerId producer) {
        int slot = slotOf(producer.issuedMicros(), producer.nonce());
        return isLive(slot) ? new Row(slot) : null;
    }

    Stream<Row> rows() {
        return IntStream.range(0, slots.length).filter(this::isLive).mapToObj(Row::new);
    }

    int size() {
        return size;
    }

    int encodedBytes() {
        return encodedBytes;
    }

    int heapBytes() {
        return rows.capacity() + Integer.BYTES * slots.length;
    }

    boolean isWasteful() {
        return rows.capacity() - encodedBytes > encodedBytes / 16;
    }

    /** The producer's slot, or the free one that it would get. */
    private int slotOf(long issued, long nonce) {
        int slot = KeyTable.hash(issued, nonce, slots.length);
        while (slots[slot] != 0
                && (rows.getLong(slots[slot] - 1) != issued || rows.getLong(slots[slot] - 1 + NONCE_AT) != nonce)) {
            slot = (slot + 1) % slots.length;
        }
        return slot;
    }

    private boolean isLive(int slot) {
        return slots[slot] != 0 && receiptsAt(slots[slot] - 1) > 0;
    }

    private int receiptsAt(int at) {
        return rows.getInt(at + RECEIPTS_AT);
    }

    /** One producer, until it is removed. */
    final class Row {
        private final int slot;

        private Row(int slot) {
            this.slot = slot;
        }

        private int at() {
            return slots[slot] - 1;
        }

        private int lastAt() {
            return at() + bytesOf(receipts() - 1);
        }

        ProducerId producer() {
            return new ProducerId(issuedMicros(), rows.getLong(at() + NONCE_AT));
        }

        long issuedMicros() {
            return rows.getLong(at());
        }

        int receipts() {
            return receiptsAt(at());
        }

        long lastSequence() {
            return rows.getLong(lastAt());
        }

        long lastPosition() {
            return rows.getLong(lastAt() + POSITION_AT);
        }

        long lastTimestamp() {
            return rows.getLong(lastAt() + TIMESTAMP_AT);
        }

        /** Drops all receipts but the last, and returns how many that was. */
        int keepLast() {
            int dropped = receipts() - 1;
            rows.put(at() + PRODUCER_BYTES, rows, lastAt(), RECEIPT_BYTES).putInt(at() + RECEIPTS_AT, 1);
            encodedBytes -= dropped * RECEIPT_BYTES;
            return dropped;
        }

        /** Removes it, and gives its receipts as objects. */
        Receipts unpack() {
            Receipts history = new Receipts();
            for (int at = at() + PRODUCER_BYTES; at <= lastAt(); at += RECEIPT_BYTES) {
                history.add(
                        rows.getLong(at),
                        rows.getLong(at + POSITION_AT),
                        rows.getLong(at + TIMESTAMP_AT),
                        rows.getInt(at + CHECKSUM_AT),
                        0);
            }
            remove();
            return history;
        }

        void remove() {
            size--;
            encodedBytes -= bytesOf(receipts());
            rows.putInt(at() + RECEIPTS_AT, 0);
        }
    }
}
