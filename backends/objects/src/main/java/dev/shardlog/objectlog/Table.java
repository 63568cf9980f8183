package dev.shardlog.objectlog;

import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.shardlog.loglet.Block;
import dev.shardlog.loglet.SegmentId;
import dev.shardlog.runtime.Bytes;
import dev.shardlog.runtime.Failure;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/**
 * The start of a shared object or a pack. The runs' blocks follow it, in the table's order.
 *
 * <pre>
 * 0       4         8       12         20
 * | magic | version | count | sequence | count runs | crc of all before |
 *
 * 0       4       8        12       20     28          36      40
 * | shard | epoch | number | offset | next | confirmed | bytes |
 * </pre>
 *
 * A directory is a row of tables with no blocks between them.
 */
record Table(long sequence, List<Run> runs) {
    private static final int MAGIC = 0x534c4f42; // "SLOB"
    private static final int VERSION = 1;
    private static final int FIXED_BYTES = 24;
    private static final int RUN_BYTES = 40;
    private static final int MAX_RUNS = 1 << 24;

    /** Enough of an object for all but the largest tables. */
    private static final int FIRST_READ_BYTES = 32 << 10;

    /**
     * Consecutive blocks of one segment, from {@code offset} up to {@code next}.
     *
     * @param confirmed the segment's confirmed tail when the object was made, which shows if an earlier one is lost
     */
    record Run(SegmentId segment, long offset, long next, long confirmed, int bytes) {}

    /** The size of the table alone. */
    int bytes() {
        return FIXED_BYTES + RUN_BYTES * runs.size();
    }

    int objectBytes() {
        return runs.stream().mapToInt(Run::bytes).reduce(bytes(), Math::addExact);
    }

    /** An array for the whole object, with the table in place. */
    byte[] allocateObject() {
        return Arrays.copyOf(encode(), objectBytes());
    }

    private byte[] encode() {
        ByteBuffer out = ByteBuffer.allocate(bytes());
        out.putInt(MAGIC).putInt(VERSION).putInt(runs.size()).putLong(sequence);
        for (Run run : runs) {
            out.putInt(run.segment().shard())
                    .putInt(run.segment().epoch())
                    .putInt(run.segment().number());
            out.putLong(run.offset())
                    .putLong(run.next())
                    .putLong(run.confirmed())
                    .putInt(run.bytes());
        }
        out.putInt(Bytes.crc32c(out.array(), 0, out.position()));
        return out.array();
    }

    /** Throws a {@link Failure} of kind {@code UNKNOWN} unless a whole, undamaged table lies at {@code at}. */
    static Table parse(byte[] array, int at) {
        int checked = sizeAt(array, at) - Integer.BYTES;
        if (checked + Integer.BYTES > array.length - at
                || Bytes.getInt(array, at + checked) != Bytes.crc32c(array, at, checked)) {
            throw Failure.unknown("an object's table fails its checksum");
        }
        ByteBuffer in = ByteBuffer.wrap(array).position(at + 8);
        int count = in.getInt();
        long sequence = in.getLong();
        List<Run> runs = new ArrayList<>(count);
        long objectBytes = (long) checked + Integer.BYTES;
        for (int i = 0; i < count; i++) {
            SegmentId segment = new SegmentId(in.getInt(), in.getInt(), in.getInt());
            Run run = new Run(segment, in.getLong(), in.getLong(), in.getLong(), in.getInt());
            objectBytes += run.bytes();
            if (segment.shard() < 0
                    || run.offset() < 0
                    || run.next() <= run.offset()
                    || run.bytes() < Block.HEADER_BYTES
                    || objectBytes > Integer.MAX_VALUE) {
                throw Failure.unknown("an object's table holds an impossible run");
            }
            runs.add(run);
        }
        return new Table(sequence, runs);
    }

    static byte[] joinDirectory(List<Table> tables) {
        ByteBuffer out =
                ByteBuffer.allocate(tables.stream().mapToInt(Table::bytes).sum());
        tables.forEach(table -> out.put(table.encode()));
        return out.array();
    }

    static List<Table> splitDirectory(byte[] array) {
        List<Table> tables = new ArrayList<>();
        for (int at = 0; at < array.length; at += tables.getLast().bytes()) {
            tables.add(parse(array, at));
        }
        return tables;
    }

    /** The table of a stored object, or empty if the object is gone. */
    static CompletableFuture<Optional<Table>> fetch(BucketQueue store, String key) {
        return store.get(key, 0, FIRST_READ_BYTES)
                .thenCompose(start -> start.isPresent() && sizeAt(start.get(), 0) > FIRST_READ_BYTES
                        ? store.get(key, 0, sizeAt(start.get(), 0))
                        : completedFuture(start))
                .thenApply(start -> start.map(bytes -> parse(bytes, 0)));
    }

    private static int sizeAt(byte[] array, int at) {
        if (array.length - at < FIXED_BYTES || Bytes.getInt(array, at) != MAGIC) {
            throw Failure.unknown("an object does not start with a table");
        }
        int version = Bytes.getInt(array, at + 4);
        int count = Bytes.getInt(array, at + 8);
        if (version != VERSION || count < 0 || count > MAX_RUNS) {
            throw Failure.unknown("an object's table is damaged, or of the unknown version " + version);
        }
        return FIXED_BYTES + RUN_BYTES * count;
    }
}
