package dev.shardlog.index.aggregations;

import dev.shardlog.index.columns.Column;
import dev.shardlog.index.columns.Entries;
import dev.shardlog.index.matching.SearchedSegment;
import java.io.IOException;
import java.lang.invoke.VarHandle;
import java.util.Arrays;
import org.apache.lucene.internal.hppc.IntHashSet;
import org.apache.lucene.util.ArrayUtil;
import org.jspecify.annotations.Nullable;

/**
 * Like a {@link TermShortcut}, for a keyword with several terms in a document, such as its tags. Each document has room for the same
 * number of codes, four to a word, so finding them is one wait for memory and no branch. One with more stays unknown.
 */
final class SeveralTermsShortcut implements Shortcut {
    private static final int PER_WORD = Long.SIZE / Character.SIZE;
    private static final int MOST_WIDTH = 16;
    private static final long EACH_CODE = 0x0001_0001_0001_0001L;
    private static final long ALL_NONE = EACH_CODE * NONE + 0x0003_0002_0001_0000L;

    private record CacheKey(Object numbering, int width) {}

    private final int width;
    private final int wordsEach;
    /** A document is known once all its codes are. Searches that race write the same ones. */
    private final long[] words;
    /** Those of the documents that it has just heard of whose codes do not fit. */
    private final IntHashSet unfit = new IntHashSet();

    private long[] gathered = new long[0];
    private int size;

    private SeveralTermsShortcut(SearchedSegment segment, Object numbering, int width) throws IOException {
        this.width = width;
        this.wordsEach = width / PER_WORD;
        this.words = segment.cached(
                new CacheKey(numbering, width),
                () -> new long[wordsEach * segment.maxDoc()],
                all -> (long) Long.BYTES * all.length);
    }

    /** Null if the column has too many terms, or its documents do. */
    static @Nullable Shortcut of(SearchedSegment segment, TermDictionaries.TermDictionary dictionary, Column column)
            throws IOException {
        int usual = column.usualMostValues();
        return usual == 0
                        || usual > MOST_WIDTH
                        || Math.max(dictionary.size(), column.builtTerms()) > TermShortcut.FEW_TERMS
                ? null
                : new SeveralTermsShortcut(segment, dictionary.numbering(), Math.ceilDiv(usual, PER_WORD) * PER_WORD);
    }

    /**
     * Reads the codes of some rising documents, for {@link #count}.
     *
     * @param unknown takes those that it does not know, from a place on
     * @return the place after those
     */
    int read(int[] docs, int from, int count, int[] unknown, int place) {
        size = count * wordsEach;
        gathered = ArrayUtil.growNoCopy(gathered, size);
        long lacking = 0;
        // Word after word, so that the loop is plain. The first waits for memory, and the others find it there.
        for (int word = 0; word < wordsEach; word++) {
            lacking |= gather(docs, from, count, word);
        }
        // Another thread may have learnt a code just now, and the dictionary must be seen to have its term.
        VarHandle.acquireFence();
        int end = place;
        for (int i = 0; lacking != 0 && i < count; i++) {
            long its = 0;
            for (int at = i; at < size; at += count) {
                its |= zerosIn(gathered[at]);
            }
            if (its != 0) {
                unknown[end++] = docs[from + i];
                for (int at = i; at < size; at += count) {
                    gathered[at] = ALL_NONE;
                }
            }
        }
        return end;
    }

    private long gather(int[] docs, int from, int count, int word) {
        long[] all = words;
        long[] found = gathered;
        int each = wordsEach;
        int start = word * count;
        long lacking = 0;
        for (int i = 0; i < count; i++) {
            long four = all[docs[from + i] * each + word];
            found[start + i] = four;
            lacking |= zerosIn(four);
        }
        return lacking;
    }

    /** Not 0 if any of four codes is unknown. */
    private static long zerosIn(long four) {
        return (four - EACH_CODE) & ~four & (EACH_CODE << (Character.SIZE - 1));
    }

    /** Adds what it has read last to counts by code. */
    void count(int[] tally) {
        long[] found = gathered;
        for (int at = 0, end = size; at < end; at++) {
            long four = found[at];
            tally[(char) four]++;
            tally[(char) (four >>> Character.SIZE)]++;
            tally[(char) (four >>> (2 * Character.SIZE))]++;
            tally[(char) (four >>> (3 * Character.SIZE))]++;
        }
    }

    @Override
    public void learn(Entries grouped) {
        VarHandle.releaseFence();
        for (int from = 0, to = 0; from < grouped.size; from = to) {
            int doc = grouped.docs[from];
            boolean fits = true;
            for (; to < grouped.size && grouped.docs[to] == doc; to++) {
                fits &= to - from < width && FIRST + grouped.values[to] <= Character.MAX_VALUE;
            }
            if (fits) {
                put(doc, grouped.values, from, to);
            } else {
                unfit.add(doc);
            }
        }
    }

    private void put(int doc, long[] buckets, int from, int to) {
        for (int word = 0; word < wordsEach; word++) {
            long four = 0;
            for (int at = from + (word + 1) * PER_WORD - 1; at >= from + word * PER_WORD; at--) {
                four = (four << Character.SIZE) | (at < to ? FIRST + buckets[at] : NONE + (at - from) % PER_WORD);
            }
            words[doc * wordsEach + word] = four;
        }
    }

    @Override
    public void learnt(int[] docs, int count) {
        for (int i = 0; i < count; i++) {
            if (words[docs[i] * wordsEach] == 0 && !unfit.contains(docs[i])) {
                Arrays.fill(words, docs[i] * wordsEach, (docs[i] + 1) * wordsEach, ALL_NONE);
            }
        }
        unfit.clear();
    }
}
