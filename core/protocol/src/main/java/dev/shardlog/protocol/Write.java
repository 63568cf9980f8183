package dev.shardlog.protocol;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.shardlog.runtime.Bytes;
import java.util.Arrays;
import tools.jackson.core.io.JsonStringEncoder;

/**
 * One command on one document.
 *
 * @param doc a JSON object in UTF-8; empty for a delete
 * @param conditions when the write applies, in a form that only indexers read; empty if it always does
 */
public record Write(Op op, String index, String id, byte[] doc, byte[] conditions) {
    private static final byte[] NONE = {};
    private static final byte[] ORPHANED = {-1};

    public static Write of(Op op, String index, String id, byte[] doc) {
        return new Write(op, index, id, doc, NONE);
    }

    public static Write upsert(String index, String id, String json) {
        return of(Op.UPSERT, index, id, json.getBytes(UTF_8));
    }

    public static Write set(String index, String id, String json) {
        return of(Op.SET, index, id, json.getBytes(UTF_8));
    }

    public static Write add(String index, String id, String json) {
        return of(Op.ADD, index, id, json.getBytes(UTF_8));
    }

    /**
     * Sets values in one object of a {@code nested} field, such as a product's variant.
     *
     * @param key a JSON object such as <code>{"sku": "A-1"}</code>. The first object at the path that has these values is changed
     */
    public static Write setNested(String index, String id, String path, String key, String json) {
        return of(Op.SET_NESTED, index, id, nested(path, key, json));
    }

    /** Like {@link #setNested}, but adds to numbers. */
    public static Write addNested(String index, String id, String path, String key, String json) {
        return of(Op.ADD_NESTED, index, id, nested(path, key, json));
    }

    private static byte[] nested(String path, String key, String values) {
        StringBuilder doc = new StringBuilder("{\"path\":\"");
        JsonStringEncoder.getInstance().quoteAsString(path, doc);
        return (doc + "\",\"key\":" + key + ",\"values\":" + values + "}").getBytes(UTF_8);
    }

    public static Write delete(String index, String id) {
        return of(Op.DELETE, index, id, NONE);
    }

    /** The same command, on a document of this index. */
    public Write to(String target) {
        return target.equals(index) ? this : new Write(op, target, id, doc, conditions);
    }

    /**
     * The same write, for an index that was deleted while it was on its way. It keeps its place in its producer's order, and indexers
     * reject it, so it neither brings the index back nor reaches a later one of that name.
     */
    public Write orphaned() {
        return new Write(op, index, id, doc, ORPHANED.clone());
    }

    public boolean isOrphaned() {
        return Arrays.equals(conditions, ORPHANED);
    }

    /** The shard of a document. Stored data depends on this function, so it never changes. */
    public static int shardOf(String index, String id, int shards) {
        return shardOf((index + '/' + id).getBytes(UTF_8), shards);
    }

    /** @param key the index, a slash and the id */
    static int shardOf(byte[] key, int shards) {
        // A CRC is linear, so ids that count upward need mixing; the product's high half has it.
        long mixed = (Integer.toUnsignedLong(Bytes.crc32c(key, 0, key.length)) * 0x9E3779B97F4A7C15L) >>> 32;
        return (int) ((mixed * shards) >>> 32);
    }

    public int shard(int shards) {
        return shardOf(index, id, shards);
    }
}
