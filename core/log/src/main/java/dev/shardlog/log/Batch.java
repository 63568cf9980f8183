package dev.shardlog.log;

import static dev.shardlog.runtime.Invariants.require;

import dev.shardlog.loglet.Block;
import dev.shardlog.protocol.Entry;
import dev.shardlog.protocol.LogRecord;
import dev.shardlog.protocol.Write;
import java.nio.ByteBuffer;
import java.util.List;

/**
 * The entries that a shard logs together, as the payload of one block. Nothing in the payload depends on the segment,
 * so a cut can store it again unchanged.
 *
 * <pre>
 * 0        1           9                   17                21      22                24        32      40
 * | layout | timestamp | newest checkpoint | checkpoint size | rules | extensions size | skipped | order | extensions | checkpoint | entries
 * </pre>
 *
 * {@code rules} is {@link LogRecord#rules}, {@code skipped} is {@link LogRecord#skippedMicros}, and {@code order} is {@link LogRecord#orderMicros}.
 * The extensions are room for facts about a batch that a reader may skip, which
 * a first byte tells apart: an opening batch has its {@link Origin}, and one that is sent during a roll a {@link RollNote}. Layout 3 lacks bytes 32 to 39, and is ordered by its
 * timestamp. Layout 2 also lacks bytes 24 to 31, and has skipped nothing. Layout 1 also lacks bytes 21 to 23, and has the first rules.
 *
 * <p>Now and then a batch carries a checkpoint of the producer table, and every batch names the position of the newest one
 * that does (or -1). A takeover therefore replays a short tail, however long the segment is.
 *
 * @param position that of its first write
 */
public record Batch(long position, Block block) {
    static final byte[] NO_CHECKPOINT = {};

    static final byte[] NO_EXTENSION = {};

    private static final byte FIRST_LAYOUT = 1;
    private static final byte SKIPPING_LAYOUT = 3;
    private static final byte LAYOUT = 4;
    private static final int TIMESTAMP_AT = 1;
    private static final int NEWEST_CHECKPOINT_AT = 9;
    private static final int CHECKPOINT_SIZE_AT = 17;
    private static final int RULES_AT = 21;
    private static final int EXTENSIONS_SIZE_AT = 22;
    private static final int SKIPPED_AT = 24;
    private static final int ORDER_AT = 32;
    private static final int HEADER_BYTES = 40;

    /** The array for {@link Block#frame}. */
    static byte[] encode(
            int rules,
            Now time,
            long orderMicros,
            long newestCheckpoint,
            byte[] extension,
            byte[] checkpoint,
            List<Entry> entries) {
        int size = Block.HEADER_BYTES + HEADER_BYTES + extension.length + checkpoint.length;
        for (Entry entry : entries) {
            size += entry.size();
        }
        ByteBuffer out = ByteBuffer.allocate(size).position(Block.HEADER_BYTES);
        out.put(LAYOUT)
                .putLong(time.shardMicros())
                .putLong(newestCheckpoint)
                .putInt(checkpoint.length)
                .put((byte) rules)
                .putChar((char) extension.length)
                .putLong(time.skippedMicros())
                .putLong(orderMicros)
                .put(extension)
                .put(checkpoint);
        for (Entry entry : entries) {
            entry.copyTo(out);
        }
        return out.array();
    }

    /** The position that follows it. */
    public long next() {
        return position + block.span();
    }

    public long timestamp() {
        return payload().getLong(TIMESTAMP_AT);
    }

    long skippedMicros() {
        ByteBuffer payload = payload();
        return payload.get(0) >= SKIPPING_LAYOUT ? payload.getLong(SKIPPED_AT) : 0;
    }

    long orderMicros() {
        ByteBuffer payload = payload();
        return payload.getLong(payload.get(0) == LAYOUT ? ORDER_AT : TIMESTAMP_AT);
    }

    long runningMicros() {
        return timestamp() - skippedMicros();
    }

    /** See {@link LogRecord#rules}. */
    public int rules() {
        ByteBuffer payload = payload();
        return payload.get(0) == FIRST_LAYOUT ? LogRecord.FIRST_RULES : Byte.toUnsignedInt(payload.get(RULES_AT));
    }

    /** Adds the writes at or after {@code from}, and below {@code until}. */
    public void decode(long from, long until, List<LogRecord> into) {
        long timestamp = timestamp();
        long skippedMicros = skippedMicros();
        long orderMicros = orderMicros();
        int rules = rules();
        long at = position;
        for (Entry entry : entries()) {
            int skip = Math.clamp(from - at, 0, entry.count());
            long next = at + skip;
            for (Write write : entry.writes(skip, Math.clamp(until - next, 0, entry.count() - skip))) {
                into.add(new LogRecord(next++, timestamp, write, rules, skippedMicros, orderMicros));
            }
            at += entry.count();
        }
        require(at == next(), "a batch holds one write for each position");
    }

    long newestCheckpoint() {
        return payload().getLong(NEWEST_CHECKPOINT_AT);
    }

    byte[] extension() {
        ByteBuffer payload = payload();
        byte[] extension = new byte[payload.get(0) == FIRST_LAYOUT ? 0 : payload.getChar(EXTENSIONS_SIZE_AT)];
        payload.get(checkpointAt(payload) - extension.length, extension);
        return extension;
    }

    /** Whether it has a piece of a checkpoint, and no writes. The block need not be a batch at all. */
    boolean isOpening() {
        ByteBuffer payload = block.payload().slice();
        return payload.limit() > RULES_AT
                && hasKnownLayout(payload)
                && checkpointAt(payload) < payload.limit()
                && payload.getInt(CHECKPOINT_SIZE_AT) == payload.limit() - checkpointAt(payload);
    }

    private static boolean hasKnownLayout(ByteBuffer payload) {
        return payload.get(0) >= FIRST_LAYOUT && payload.get(0) <= LAYOUT;
    }

    ByteBuffer checkpoint() {
        ByteBuffer payload = payload();
        return payload.slice(checkpointAt(payload), payload.getInt(CHECKPOINT_SIZE_AT));
    }

    /** Joins the pieces of one checkpoint. */
    static ByteBuffer checkpointIn(List<Batch> pieces) {
        ByteBuffer whole = ByteBuffer.allocate(pieces.stream()
                .mapToInt(piece -> piece.checkpoint().remaining())
                .sum());
        pieces.forEach(piece -> whole.put(piece.checkpoint()));
        return whole.flip();
    }

    public List<Entry> entries() {
        ByteBuffer payload = payload();
        int from = payload.arrayOffset() + checkpointAt(payload) + payload.getInt(CHECKPOINT_SIZE_AT);
        return Entry.split(payload.array(), from, payload.arrayOffset() + payload.limit());
    }

    private static int checkpointAt(ByteBuffer payload) {
        return payload.get(0) == FIRST_LAYOUT ? RULES_AT : extensionsAt(payload) + payload.getChar(EXTENSIONS_SIZE_AT);
    }

    private static int extensionsAt(ByteBuffer payload) {
        return switch (payload.get(0)) {
            case LAYOUT -> HEADER_BYTES;
            case SKIPPING_LAYOUT -> ORDER_AT;
            default -> SKIPPED_AT;
        };
    }

    private ByteBuffer payload() {
        ByteBuffer payload = block.payload().slice();
        require(hasKnownLayout(payload), "a batch has a known layout");
        return payload;
    }
}
