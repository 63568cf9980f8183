package dev.shardlog.client.api;

import dev.shardlog.protocol.Entry;
import dev.shardlog.protocol.LogRecord;
import dev.shardlog.protocol.Write;
import dev.shardlog.runtime.Wire;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;

/**
 * Consecutive records of one shard, all from one segment.
 *
 * @param next the position to read from next
 * @param segment empty, like {@code backend}, if there are no records
 */
public record LogPage(List<LogRecord> records, long next, String segment, String backend) {
    /** Asking for this type gets the page as {@link #pack} encodes it, instead of JSON. */
    public static final String MEDIA_TYPE = "application/vnd.shardlog.page+cbor";

    /** The writes travel as one {@link Entry}, which is compact and cheap to decode. */
    record Packed(long next, String segment, String backend, long[] timestamps, byte[] rules, byte[] writes) {}

    public byte[] pack() {
        long[] timestamps = records.stream().mapToLong(LogRecord::timestamp).toArray();
        byte[] rules = new byte[records.size()];
        for (int i = 0; i < rules.length; i++) {
            rules[i] = (byte) records.get(i).rules();
        }
        Entry entry = Entry.of(0, records.stream().map(LogRecord::write).toList());
        ByteBuffer writes = ByteBuffer.allocate(entry.size());
        entry.copyTo(writes);
        return pack(next, segment, backend, timestamps, rules, writes.array());
    }

    /** The same, for a server that has the writes as the bytes of an entry already. */
    public static byte[] pack(
            long next, String segment, String backend, long[] timestamps, byte[] rules, byte[] writes) {
        return Wire.encode(new Packed(next, segment, backend, timestamps, rules, writes));
    }

    public static LogPage unpack(byte[] bytes) {
        Packed packed = Wire.decode(bytes, Packed.class);
        List<Write> writes = Entry.split(packed.writes(), 0, packed.writes().length)
                .getFirst()
                .writes();
        List<LogRecord> records = new ArrayList<>(writes.size());
        for (int i = 0; i < writes.size(); i++) {
            records.add(new LogRecord(
                    packed.next() - writes.size() + i,
                    packed.timestamps()[i],
                    writes.get(i),
                    Byte.toUnsignedInt(packed.rules()[i])));
        }
        return new LogPage(records, packed.next(), packed.segment(), packed.backend());
    }
}
