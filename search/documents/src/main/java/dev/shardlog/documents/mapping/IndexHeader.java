package dev.shardlog.documents.mapping;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.shardlog.cluster.ClusterState;
import dev.shardlog.cluster.Stored;
import dev.shardlog.runtime.Bytes;
import java.nio.ByteBuffer;

/**
 * What the metadata says of an index as a whole.
 *
 * <pre>
 * | created at: 8 | weight: 8 | 0: 1 |      empty if 0.2.0 wrote it, and without the last byte if the index predates 0.6.0
 * </pre>
 *
 * @param createdAt a version of the metadata from which on it exists. It is stored as 0 by the command that creates it
 * @param weight how much its fields count toward {@link Capacity#MAX_FIELDS}
 * @param earlierValues see {@link IndexDefinition#hasEarlierValues}
 */
record IndexHeader(long createdAt, long weight, boolean earlierValues) {
    static final IndexHeader NEW = new IndexHeader(0, 0, false);
    static final int BYTES_PER_WEIGHT = 256;

    static IndexHeader of(ClusterState state, String scope, Stored stored) {
        long weight = stored.bytes().length > 0
                ? Bytes.getLong(stored.bytes(), Long.BYTES)
                : Mappings.storedFields(state, scope).entrySet().stream()
                        .mapToLong(field ->
                                weightOf(field.getKey(), field.getValue().bytes()))
                        .sum();
        return new IndexHeader(createdAt(stored), weight, hasEarlierValues(stored));
    }

    static boolean hasEarlierValues(Stored stored) {
        return stored.bytes().length <= 2 * Long.BYTES;
    }

    IndexHeader heavierBy(long more) {
        return new IndexHeader(createdAt, weight + more, earlierValues);
    }

    static long createdAt(Stored stored) {
        long version = stored.bytes().length == 0 ? 0 : Bytes.getLong(stored.bytes(), 0);
        return version == 0 ? stored.version() : version;
    }

    /** A field counts once, unless its name or its definition is unusually long. */
    static long weightOf(String key, byte[] field) {
        return Math.ceilDiv(key.getBytes(UTF_8).length + field.length / 2, BYTES_PER_WEIGHT);
    }

    byte[] encode() {
        return ByteBuffer.allocate(2 * Long.BYTES + (earlierValues ? 0 : 1))
                .putLong(createdAt)
                .putLong(weight)
                .array();
    }
}
