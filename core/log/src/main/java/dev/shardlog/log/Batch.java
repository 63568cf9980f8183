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
 * 0         1           9                   17                21
 * | version | timestamp | newest checkpoint | checkpoint size | checkpoint | entries
 * </pre>
 *
 * Now and then a batch carries a checkpoint of the producer table, and every batch names the position of the newest one
 * that does (or -1). A takeover therefore replays a short tail, however long the segment is.
 *
 * @param position that of its first write
 */
public record Batch(long position, Block block) {
    static final byte[] NO_CHECKPOINT = {};

    private static final byte VERSION = 1;
    private static final int TIMESTAMP_AT = 1;
    private static final int NEWEST_CHECKPOINT_AT = 9;
    private static final int CHECKPOINT_SIZE_AT = 17;
    private static final int HEADER_BYTES = 21;

    /** The array for {@link Block#frame}. */
    static byte[] encode(long timestamp, long newestCheckpoint, byte[] checkpoint, List<Entry> entries) {
        int size = Block.HEADER_BYTES + HEADER_BYTES + checkpoint.length;
        for (Entry entry : entries) {
            size += entry.size();
        }
        ByteBuffer out = ByteBuffer.allocate(size).position(Block.HEADER_BYTES);
        out.put(VERSION)
                .putLong(timestamp)
                .putLong(newestCheckpoint)
                .putInt(checkpoint.length)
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

    /** Adds the writes at or after {@code from}. */
    public void decode(long from, List<LogRecord> into) {
        long timestamp = timestamp();
        long at = position;
        for (Entry entry : entries()) {
            for (Write write : entry.writes()) {
                if (at >= from) {
                    into.add(new LogRecord(at, timestamp, write));
                }
                at++;
            }
        }
        require(at == next(), "a batch holds one write for each position");
    }

    long newestCheckpoint() {
        return payload().getLong(NEWEST_CHECKPOINT_AT);
    }

    ByteBuffer checkpoint() {
        ByteBuffer payload = payload();
        return payload.slice(HEADER_BYTES, payload.getInt(CHECKPOINT_SIZE_AT));
    }

    public List<Entry> entries() {
        ByteBuffer payload = payload();
        int from = payload.arrayOffset() + HEADER_BYTES + payload.getInt(CHECKPOINT_SIZE_AT);
        return Entry.split(payload.array(), from, payload.arrayOffset() + payload.limit());
    }

    private ByteBuffer payload() {
        ByteBuffer payload = block.payload().slice();
        require(payload.get(0) == VERSION, "a batch has a known version");
        return payload;
    }
}
