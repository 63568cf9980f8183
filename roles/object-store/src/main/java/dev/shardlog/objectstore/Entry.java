package dev.shardlog.objectstore;

import java.util.Comparator;
import org.jspecify.annotations.Nullable;

/**
 * One state of a key: an object, or the tombstone that a delete leaves. Of two entries for a key, the newer counts.
 *
 * @param size in bytes; -1 for a tombstone
 * @param checksum the CRC32C of the whole object
 */
record Entry(String key, long version, int size, int checksum, long modifiedMillis) {
    /** Concurrent requests can draw one version. Any order among them will do, if all nodes agree on it. */
    private static final Comparator<Entry> AGE = Comparator.comparingLong(Entry::version)
            .thenComparingInt(Entry::size)
            .thenComparingInt(Entry::checksum)
            .thenComparingLong(Entry::modifiedMillis);

    /** S3 sorts keys by their UTF-8 bytes, which is the order of code points and not of Java's chars. */
    static final Comparator<String> KEY_ORDER = (left, right) -> {
        if (hasNoSurrogates(left) && hasNoSurrogates(right)) {
            return left.compareTo(right);
        }
        for (int at = 0; at < Math.min(left.length(), right.length()); at++) {
            if (left.charAt(at) != right.charAt(at)) {
                return Integer.compare(left.codePointAt(at), right.codePointAt(at));
            }
        }
        return Integer.compare(left.length(), right.length());
    };

    private static final int BULK_BYTES = 256 << 10;

    /** This takes constant time for Latin-1 text. */
    private static boolean hasNoSurrogates(String key) {
        return key.codePointCount(0, key.length()) == key.length();
    }

    /** Whether an object must keep out of the way of the object log's uploads, for which writes are waiting. */
    static boolean isBulk(String key, int size) {
        return size > BULK_BYTES && !key.contains("/log/shared/");
    }

    boolean bulk() {
        return isBulk(key, size);
    }

    static Entry tombstone(String key, long version) {
        return new Entry(key, version, -1, 0, 0);
    }

    boolean live() {
        return size >= 0;
    }

    boolean newerThan(@Nullable Entry other) {
        return other == null || AGE.compare(this, other) > 0;
    }
}
