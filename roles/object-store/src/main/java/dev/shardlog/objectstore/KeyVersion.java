package dev.shardlog.objectstore;

import dev.shardlog.runtime.Utf8Order;
import java.util.Comparator;
import java.util.zip.CRC32;
import org.jspecify.annotations.Nullable;

/**
 * One state of a key: an object, or the tombstone that a delete leaves. Of two entries for a key, the newer counts.
 *
 * @param size in bytes; -1 for a tombstone
 * @param checksum the CRC32C of the whole object
 * @param crc32 its CRC-32, which tells puts apart whose CRC32C is equal, as that of all files that end in their own is.
 *     It is 0 in the entries of release 0.3.0 and before
 */
record KeyVersion(String key, long version, int size, int checksum, int crc32, long modifiedMillis) {
    /** Concurrent requests can draw one version. Any order among them will do, if all nodes agree on it. */
    private static final Comparator<KeyVersion> AGE = Comparator.comparingLong(KeyVersion::version)
            .thenComparingInt(KeyVersion::size)
            .thenComparingInt(KeyVersion::checksum)
            .thenComparingInt(KeyVersion::crc32)
            .thenComparingLong(KeyVersion::modifiedMillis);

    static final Comparator<String> KEY_ORDER = Utf8Order::compare;

    private static final int BULK_BYTES = 256 << 10;

    /** Whether an object must keep out of the way of the object log's uploads, for which writes are waiting. */
    static boolean isBulk(String key, int size) {
        return size > BULK_BYTES && !isUpload(key);
    }

    private static boolean isUpload(String key) {
        return key.contains("/log/shared/");
    }

    /** Whether the object log uploaded it, as opposed to a snapshot, a pack or a fence. */
    boolean isUpload() {
        return isUpload(key);
    }

    /** Whether another entry of this key seems to have the same contents, as when a put was sent twice. */
    boolean resembles(KeyVersion other) {
        return size == other.size
                && checksum == other.checksum
                && (crc32 == other.crc32 || crc32 == 0 || other.crc32 == 0);
    }

    static int crc32(byte[] contents) {
        CRC32 crc = new CRC32();
        crc.update(contents);
        return (int) crc.getValue();
    }

    boolean bulk() {
        return isBulk(key, size);
    }

    static KeyVersion tombstone(String key, long version) {
        return new KeyVersion(key, version, -1, 0, 0, 0);
    }

    boolean live() {
        return size >= 0;
    }

    boolean newerThan(@Nullable KeyVersion other) {
        return other == null || AGE.compare(this, other) > 0;
    }
}
