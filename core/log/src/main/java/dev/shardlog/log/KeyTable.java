package dev.shardlog.log;

import dev.shardlog.protocol.Limits;
import dev.shardlog.protocol.ProducerId;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * The receipts of one shard's entries with idempotency keys. Each such producer has one entry, and they expire in the
 * order of the log. So the released ones are rows of a ring, at 48 bytes each and with nothing for the collector to
 * trace. Rows are numbered for ever, and each links to the previous one with the same hash, so a search finds the newest
 * use of a key and an expired row needs no unlinking.
 *
 * <pre>
 * | keys:4 | key...
 * key: | issued:8 | nonce:8 | position:8 | timestamp:8 | checksum:4
 * </pre>
 */
final class KeyTable {
    /** A little longer than is promised, since nodes' views of the cluster's time differ. */
    static final Duration KEPT = Limits.KEY_LIFETIME.plusSeconds(10);

    static final long KEPT_MICROS = TimeUnit.MICROSECONDS.convert(KEPT);

    private static final int KEY_BYTES = 36;
    private static final int PENDING_HEAP_BYTES = 200;
    private static final int LEAST_ROWS = 16;

    private static final int ISSUED = 0;
    private static final int NONCE = 1;
    private static final int POSITION = 2;
    private static final int TIMESTAMP = 3;

    /** In the high half, how many rows back the previous one with this hash is, or 0. In the low half, the checksum. */
    private static final int LINK_AND_CHECKSUM = 4;

    private static final int FIELDS = 5;

    private final Map<ProducerId, Receipt> pending = new LinkedHashMap<>();
    private long[] rows = new long[LEAST_ROWS * FIELDS];

    /** For each hash, the number of its newest row. */
    private long[] newest = new long[LEAST_ROWS];

    private long first = 1;
    private long next = 1;

    private ProducerId lastOwnerlessClaim = ProducerId.ANY_OWNERLESS_CLAIM;

    int size() {
        return (int) (next - first) + pending.size();
    }

    /** The newest receipt of a key. That of a claim counts only if its timestamp is {@code keptSince} or later. */
    @Nullable
    Receipt find(ProducerId asked, long keptSince) {
        ProducerId key = asked.equals(ProducerId.ANY_OWNERLESS_CLAIM) ? lastOwnerlessClaim : asked;
        Receipt unreleased = pending.get(key);
        if (unreleased != null) {
            return unreleased;
        }
        long row = newest[hash(key.issuedMicros(), key.nonce(), newest.length)];
        while (row >= first) {
            int at = at(row);
            if (rows[at + ISSUED] == key.issuedMicros() && rows[at + NONCE] == key.nonce()) {
                return key.isClaim() && hasExpired(row, keptSince)
                        ? null
                        : new Receipt(
                                released -> {},
                                1,
                                rows[at + POSITION],
                                rows[at + TIMESTAMP],
                                (int) rows[at + LINK_AND_CHECKSUM],
                                0);
            }
            long back = rows[at + LINK_AND_CHECKSUM] >>> Integer.SIZE;
            row = back == 0 ? 0 : row - back;
        }
        return null;
    }

    Receipt add(ProducerId key, long position, long timestamp, int checksum) {
        Receipt receipt = new Receipt(
                released -> {
                    pending.remove(key);
                    append(key.issuedMicros(), key.nonce(), position, timestamp, checksum);
                },
                1,
                position,
                timestamp,
                checksum,
                0);
        pending.put(key, receipt);
        return receipt;
    }

    private void append(long issued, long nonce, long position, long timestamp, int checksum) {
        if (next - first == newest.length) {
            resize();
        }
        if (issued == lastOwnerlessClaim.issuedMicros()) {
            lastOwnerlessClaim = new ProducerId(issued, nonce);
        }
        int hash = hash(issued, nonce, newest.length);
        long back = newest[hash] >= first ? next - newest[hash] : 0;
        int at = at(next);
        rows[at + ISSUED] = issued;
        rows[at + NONCE] = nonce;
        rows[at + POSITION] = position;
        rows[at + TIMESTAMP] = timestamp;
        rows[at + LINK_AND_CHECKSUM] = (back << Integer.SIZE) | Integer.toUnsignedLong(checksum);
        newest[hash] = next++;
    }

    /** Costs only what it drops. A key is never dropped early: a full table refuses new ones instead. */
    void expire(long keptSince) {
        while (first < next && hasExpired(first, keptSince)) {
            first++;
        }
        if (newest.length > LEAST_ROWS && next - first < newest.length / 3) {
            resize();
        }
    }

    private boolean hasExpired(long row, long keptSince) {
        return rows[at(row) + TIMESTAMP] < keptSince;
    }

    /** Leaves room for half as many again. */
    private void resize() {
        long[] old = rows;
        int oldCapacity = newest.length;
        long end = next;
        int capacity = Math.max(LEAST_ROWS, (int) (next - first) * 3 / 2);
        rows = new long[capacity * FIELDS];
        newest = new long[capacity];
        next = first;
        while (next < end) {
            int at = (int) (next % oldCapacity) * FIELDS;
            append(old[at + ISSUED], old[at + NONCE], old[at + POSITION], old[at + TIMESTAMP], (int)
                    old[at + LINK_AND_CHECKSUM]);
        }
    }

    private int at(long row) {
        return (int) (row % newest.length) * FIELDS;
    }

    static int hash(long issued, long nonce, int slots) {
        long mixed = (issued ^ Long.rotateLeft(nonce * 0x9E3779B97F4A7C15L, 32)) * 0x9E3779B97F4A7C15L;
        return (int) ((mixed >>> 33) % slots);
    }

    /** It counts the room to grow before that is taken, since the tables of evenly loaded shards all grow at once. */
    long heapBytes() {
        long capacity = Math.max(newest.length - LEAST_ROWS, (next - first) * 3 / 2);
        return capacity * (FIELDS + 1) * Long.BYTES + (long) PENDING_HEAP_BYTES * pending.size();
    }

    int maxEncodedBytes() {
        return Integer.BYTES + KEY_BYTES * size();
    }

    /** Writes the keys below {@code asOf}, which must not lie below a released one. */
    void encode(ByteBuffer out, long asOf) {
        int start = out.position();
        out.putInt(0);
        for (long row = first; row < next; row++) {
            int at = at(row);
            out.putLong(rows[at + ISSUED]).putLong(rows[at + NONCE]);
            out.putLong(rows[at + POSITION]).putLong(rows[at + TIMESTAMP]).putInt((int) rows[at + LINK_AND_CHECKSUM]);
        }
        pending.forEach((key, receipt) -> {
            if (receipt.position < asOf) {
                out.putLong(key.issuedMicros()).putLong(key.nonce());
                out.putLong(receipt.position).putLong(receipt.timestamp).putInt(receipt.checksum);
            }
        });
        out.putInt(start, (out.position() - start - Integer.BYTES) / KEY_BYTES);
    }

    void decode(ByteBuffer in) {
        for (int left = in.getInt(); left > 0; left--) {
            append(in.getLong(), in.getLong(), in.getLong(), in.getLong(), in.getInt());
        }
    }
}
