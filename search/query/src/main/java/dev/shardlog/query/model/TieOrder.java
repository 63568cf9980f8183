package dev.shardlog.query.model;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.shardlog.runtime.Bytes;
import dev.shardlog.runtime.Utf8Order;

/**
 * The order of hits that a search's sort or scores do not tell apart: by a hash of the id, and then by the id. It depends
 * on nothing else, so it is the same on every page and replica, after any merge or update, and in any layout.
 */
public final class TieOrder {
    /** With the hash they make 53, all that JavaScript keeps. */
    private static final int LOW_BITS = 21;

    private TieOrder() {}

    /** A document's sort value for {@code _doc}. It rises with the hash, and its low bits tell apart those that share one. */
    public static long placeOf(String index, String id) {
        long low = ((31L * index.hashCode() + id.hashCode()) * 0x9E3779B97F4A7C15L) >>> (Long.SIZE - LOW_BITS);
        return (((long) hash(id) - Integer.MIN_VALUE) << LOW_BITS) | low;
    }

    /** The hash within a {@linkplain #placeOf place}. */
    public static long hashAt(long place) {
        return (place >> LOW_BITS) + Integer.MIN_VALUE;
    }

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
