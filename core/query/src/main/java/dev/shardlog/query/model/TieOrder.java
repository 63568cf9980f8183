package dev.shardlog.query.model;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.shardlog.runtime.Bytes;
import dev.shardlog.runtime.Utf8Order;

/**
 * The order of hits that a search's sort or scores do not tell apart: by a hash of the id, and then by the id. It depends
 * on nothing else, so it is the same on every page and replica, after any merge or update, and in any layout.
 */
public final class TieOrder {
    private TieOrder() {}

    /** Takes an id in UTF-8. */
    public static int hash(byte[] bytes, int offset, int length) {
        // A CRC is linear, so it needs mixing. The factor is not the one that picks shards, so the first ties lie on
        // all.
        return (int) ((Integer.toUnsignedLong(Bytes.crc32c(bytes, offset, length)) * 0xC2B2AE3D27D4EB4FL) >>> 32);
    }

    public static int hash(String id) {
        byte[] bytes = id.getBytes(UTF_8);
        return hash(bytes, 0, bytes.length);
    }

    public static int compare(String oneId, String otherId) {
        int order = Integer.compare(hash(oneId), hash(otherId));
        return order != 0 ? order : Utf8Order.compare(oneId, otherId);
    }
}
