package dev.shardlog.objectstore;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What one node has of the keys that it shares with another, in a stretch of the keys. If the other has the same, it
 * need not send its entries.
 *
 * @param node whose entries these are
 * @param through the stretch's last key, or null if it has no end
 */
record Summary(int node, @Nullable String through, long digest) {
    /** Differing lists get the same digest with a chance of about 2^-64. */
    static long digest(List<KeyVersion> entries) {
        long digest = 0;
        for (KeyVersion entry : entries) {
            String key = entry.key();
            long word = key.length();
            for (int at = 0; at < key.length(); at++) {
                word = word << Character.SIZE | key.charAt(at);
                if (at % 4 == 2) {
                    digest = mix(digest, word);
                }
            }
            digest = mix(mix(mix(digest, word), entry.version()), entry.crc32());
            digest = mix(mix(mix(digest, entry.size()), entry.checksum()), entry.modifiedMillis());
        }
        return digest;
    }

    private static long mix(long digest, long word) {
        long product = (digest ^ word) * 0x9E3779B97F4A7C15L + 1;
        return product ^ product >>> 29;
    }
}
