package dev.shardlog.cli.load;

import java.nio.ByteBuffer;
import java.util.BitSet;
import java.util.HashMap;
import java.util.Map;

/**
 * Numbers the rows of a file that have the same content, in a fixed amount of memory. A Bloom filter tells the first of
 * each, so only the others are counted. Equal rows never get the same number, and no heap size changes one.
 */
final class EqualRows {
    private static final int BITS = 1 << 27;
    private static final int PROBES = 7;
    private static final int MOST_COUNTED = 200_000;

    private final BitSet seen = new BitSet(BITS);
    private final Map<Long, Long> repeats = new HashMap<>();

    /** 0 for the first row with this SHA-256 digest. Once too many have repeats, a further one goes by its place. */
    long number(byte[] digest, long place) {
        ByteBuffer words = ByteBuffer.wrap(digest);
        boolean first = false;
        for (int probe = 0; probe < PROBES; probe++) {
            int bit = words.getInt() & (BITS - 1);
            first |= !seen.get(bit);
            seen.set(bit);
        }
        if (first) {
            return 0;
        }
        long key = words.getLong(0);
        return repeats.size() < MOST_COUNTED || repeats.containsKey(key) ? repeats.merge(key, 1L, Long::sum) : -place;
    }
}
