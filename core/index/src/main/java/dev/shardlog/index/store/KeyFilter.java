package dev.shardlog.index.store;

import java.io.IOException;
import org.apache.lucene.index.Terms;
import org.apache.lucene.index.TermsEnum;
import org.apache.lucene.util.BytesRef;
import org.apache.lucene.util.StringHelper;

/**
 * A Bloom filter of one segment's keys, which spares a lookup most of the segments that lack its key. A key's four bits
 * lie in one word, so a probe touches one cache line.
 */
final class KeyFilter {
    /** Passes every key. */
    static final KeyFilter OPEN = new KeyFilter(new long[] {-1});

    /** Two bytes for each key, and one wrong answer in 200. */
    private static final int KEYS_PER_WORD = 4;

    /** A larger segment has many of the keys that are looked up, and would take long to read on each start. */
    private static final long MOST_KEYS = 2_000_000;

    private final long[] words;

    private KeyFilter(long[] words) {
        this.words = words;
    }

    static KeyFilter of(Terms keys) throws IOException {
        if (keys.size() > MOST_KEYS) {
            return OPEN;
        }
        KeyFilter filter = new KeyFilter(new long[(int) keys.size() / KEYS_PER_WORD + 1]);
        TermsEnum each = keys.iterator();
        for (BytesRef key = each.next(); key != null; key = each.next()) {
            long hash = hash(key);
            filter.words[filter.wordOf(hash)] |= bitsOf(hash);
        }
        return filter;
    }

    static long hash(BytesRef key) {
        return StringHelper.murmurhash3_x64_128(key)[0];
    }

    boolean mayHold(long hash) {
        return (~words[wordOf(hash)] & bitsOf(hash)) == 0;
    }

    private int wordOf(long hash) {
        return (int) Math.unsignedMultiplyHigh(hash, words.length);
    }

    /** Each shift takes the next six bits of the hash. */
    private static long bitsOf(long hash) {
        return (1L << hash) | (1L << (hash >>> 6)) | (1L << (hash >>> 12)) | (1L << (hash >>> 18));
    }
}
