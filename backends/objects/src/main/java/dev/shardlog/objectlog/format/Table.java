package dev.shardlog.objectlog.format;

import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.shardlog.loglet.Block;
import dev.shardlog.loglet.SegmentId;
import dev.shardlog.objectlog.service.BucketQueue;
import dev.shardlog.runtime.Bytes;
import dev.shardlog.runtime.Failure;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/**
 * The start of a shared object, a window or a pack. The runs' blocks follow it, in the table's order.
 *
 * <pre>
 * 0       4         8       12         20
 * | magic | version | count | sequence | count runs | crc of all before |
 *
 * 0       4       8        12       20     28          36      40
 * | shard | epoch | number | offset | next | confirmed | bytes |
 * </pre>
 *
 * Since version 2, the top bit of {@code bytes} says that the run is sent for the first time. A directory is a row of tables with no blocks between them.
 */
public record Table(long sequence, List<Run> runs) {
    /** A pack's runs are joined up to this size, which is the least that a read of it fetches. */
    public static final int PACK_RUN_BYTES = 64 << 10;

    private static final int MAGIC = 0x534c4f42; // "SLOB"
    private static final int VERSION = 2;
    private static final int COUNT_AT = 8;
    private static final int RUNS_AT = 20;
    private static final int FIRST_SEND = 1 << 31;
    private static final int FIXED_BYTES = 24;
    private static final int RUN_BYTES = 40;
    private static final int MAX_RUNS = 1 << 24;

    /** Enough of an object for all but the largest tables. */
    private static final int FIRST_READ_BYTES = 32 << 10;

    /**
     * Consecutive blocks of one segment, from {@code offset} up to {@code next}.
     *
     * @param confirmed the segment's confirmed tail when the object was made, which shows if an earlier one is lost
     * @param firstSend whether it is known that no earlier object holds this run, or any later one of the segment
     */
    public record Run(SegmentId segment, long offset, long next, long confirmed, int bytes, boolean firstSend) {
        public Run(SegmentId segment, long offset, long next, long confirmed, int bytes) {
            this(segment, offset, next, confirmed, bytes, false);
        }
    }

    /** Adds a run to a table in the making. It lengthens the last if it follows that, and that has under {@code joinBytes}. */
    public static void append(List<Run> runs, Run run, int joinBytes) {
        Run last = runs.isEmpty() ? null : runs.getLast();
        if (last != null
                && last.segment().equals(run.segment())
                && last.next() == run.offset()
                && last.bytes() < joinBytes) {
            runs.set(runs.size() - 1, new Run(run.segment(), last.offset(), run.next(), 0, last.bytes() + run.bytes()));
        } else {
            runs.add(run);
        }
    }

    public static int bytesFor(int runs) {
        return FIXED_BYTES + RUN_BYTES * runs;
    }

    /** The size of the table alone. */
    public int bytes() {
        return bytesFor(runs.size());
    }

    public int objectBytes() {
        return runs.stream().mapToInt(Run::bytes).reduce(bytes(), Math::addExact);
    }

    /** An array for the whole object, with the table in place. */
    public byte[] allocateObject() {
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
                    .putInt(run.bytes() | (run.firstSend() ? FIRST_SEND : 0));
        }
        out.putInt(Bytes.crc32c(out.array(), 0, out.position()));
        return out.array();
    }

    /** Throws a {@link Failure} of kind {@code UNKNOWN} unless a whole, undamaged table lies at {@code at}. */
    public static Table parse(byte[] array, int at) {
        int checked = sizeAt(array, at) - Integer.BYTES;
        if (checked + Integer.BYTES > array.length - at
                || Bytes.getInt(array, at + checked) != Bytes.crc32c(array, at, checked)) {
            throw Failure.unknown("an object's table fails its checksum");
        }
        ByteBuffer in = ByteBuffer.wrap(array).position(at + COUNT_AT);
        int count = in.getInt();
        long sequence = in.getLong();
        List<Run> runs = uncheckedRuns(array, at, count);
        long objectBytes = (long) checked + Integer.BYTES;
        for (Run run : runs) {
            objectBytes += run.bytes();
            if (run.segment().shard() < 0
                    || run.offset() < 0
                    || run.next() <= run.offset()
                    || run.bytes() < Block.HEADER_BYTES
                    || objectBytes > Integer.MAX_VALUE) {
                throw Failure.unknown("an object's table holds an impossible run");
            }
        }
        return new Table(sequence, runs);
    }

    /** Reads so many entries of the table at {@code at}, whatever they say. */
    static List<Run> uncheckedRuns(byte[] array, int at, int count) {
        ByteBuffer in = ByteBuffer.wrap(array).position(at + RUNS_AT);
        List<Run> runs = new ArrayList<>(count);
        for (int i = 0; i < count; i++) {
            SegmentId segment = new SegmentId(in.getInt(), in.getInt(), in.getInt());
            long offset = in.getLong();
            long next = in.getLong();
            long confirmed = in.getLong();
            int bytes = in.getInt();
            runs.add(new Run(segment, offset, next, confirmed, bytes & ~FIRST_SEND, (bytes & FIRST_SEND) != 0));
        }
        return runs;
    }

    /** Whether a damaged table claims at least so many runs, or would be sound if it claimed that many. */
    static boolean mayHaveRuns(byte[] object, int count) {
        byte[] table = Arrays.copyOf(object, bytesFor(count));
        Bytes.putInt(table, COUNT_AT, count);
        int checked = table.length - Integer.BYTES;
        return Integer.compareUnsigned(count, Bytes.getInt(object, COUNT_AT)) <= 0
                || Bytes.getInt(table, checked) == Bytes.crc32c(table, 0, checked);
    }

    public static byte[] joinDirectory(List<Table> tables) {
        ByteBuffer out =
                ByteBuffer.allocate(tables.stream().mapToInt(Table::bytes).sum());
        tables.forEach(table -> out.put(table.encode()));
        return out.array();
    }

    public static List<Table> splitDirectory(byte[] array) {
        List<Table> tables = new ArrayList<>();
        for (int at = 0; at < array.length; at += tables.getLast().bytes()) {
            tables.add(parse(array, at));
        }
        return tables;
    }

    /** The table of a stored object, or empty if it is gone. */
    public static CompletableFuture<Optional<Table>> fetch(BucketQueue store, String key, long sequence) {
        return fetchStart(store, key)
                .thenCompose(start -> start.isEmpty()
                        ? completedFuture(Optional.empty())
                        : fetchRest(store, key, sequence, start.get()));
    }

    /** The first bytes of a stored object, or empty if it is gone. */
    public static CompletableFuture<Optional<byte[]>> fetchStart(BucketQueue store, String key) {
        return store.get(key, 0, FIRST_READ_BYTES);
    }

    /**
     * The table of an object that starts so, or empty if the object has gone since.
     *
     * @param sequence what the table gets if it is damaged, and has to be rebuilt
     */
    public static CompletableFuture<Optional<Table>> fetchRest(
            BucketQueue store, String key, long sequence, byte[] start) {
        return completedFuture(start)
                .thenCompose(bytes -> sizeAt(bytes, 0) > FIRST_READ_BYTES
                        ? store.get(key, 0, sizeAt(bytes, 0))
                        : completedFuture(Optional.of(bytes)))
                .thenApply(found -> found.map(bytes -> parse(bytes, 0)))
                .exceptionallyCompose(error -> {
                    Failure damage = Failure.of(error);
                    return store.get(key)
                            .thenApply(found -> found.map(
                                    whole -> TableRepair.of(sequence, whole).orElseThrow(() -> damage)));
                });
    }

    private static int sizeAt(byte[] array, int at) {
        if (array.length - at < FIXED_BYTES || Bytes.getInt(array, at) != MAGIC) {
            throw Failure.unknown("an object does not start with a table");
        }
        int version = Bytes.getInt(array, at + 4);
        int count = Bytes.getInt(array, at + COUNT_AT);
        if (version < 1 || version > VERSION || count < 0 || count > MAX_RUNS) {
            throw Failure.unknown("an object's table is damaged, or of the unknown version " + version);
        }
        return bytesFor(count);
    }
}
