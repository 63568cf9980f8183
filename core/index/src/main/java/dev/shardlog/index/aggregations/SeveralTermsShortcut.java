package dev.shardlog.index.aggregations;

import org.apache.lucene.internal.hppc.IntHashSet;
import org.apache.lucene.util.ArrayUtil;
import java.util.Arrays;
import java.util.concurrent.atomic.AtomicLongArray;
import dev.shardlog.index.columns.Column;
import dev.shardlog.index.columns.Entries;
import java.io.IOException;
import org.jspecify.annotations.Nullable;
import dev.shardlog.index.matching.SearchedSegment;
import java.lang.invoke.VarHandle;
/**
 * Like a {@link TermShortcut}, for a keyword with several terms in a document, such as its tags. Each document has room for the same
 * number of codes, four to a word, so finding them is one wait for memory and no branch. One with more stays unknown.
 */
final class SeveralTermsShortcut implements Shortcut {
    private static final int PER_WORD = Long.SIZE / Character.SIZE;
    private static final long ALL_NONE = 0x0001_0001_0001_0001L * NONE;

    private record CacheKey(Object numbering, int width) {}

    private final int width;
    private final int wordsEach;
    /** A document is known once none of its words is 0. */
    private final AtomicLongArray words;
    /** Those of the documents that it has just heard of whose codes do not fit. */
    private final IntHashSet unfit = new IntHashSet();

    private long[] gathered = new long[0];

    private SeveralTermsShortcut(SearchedSegment segment, Object numbering, int width) throws IOException {
        this.width = width;
        this.wordsEach = width / PER_WORD;
        this.words = segment.cached(new CacheKey(numbering, width), () -> new AtomicLongArray(wordsEach * segment.maxDoc()), all -> (long) Long.BYTES * all.length());
    }

    /** Null if the column has too many terms, or its documents do. */
    static @Nullable Shortcut of(SearchedSegment segment, TermDictionaries.TermDictionary dictionary, Column column) throws IOException {
        int usual = column.usualMostValues();
        return usual == 0 || usual > MOST_WIDTH || Math.max(dictionary.size(), column.builtTerms()) > TermShortcut.FEW_TERMS
                ? null
                : new SeveralTermsShortcut(segment, dictionary.numbering(), Math.ceilDiv(usual, PER_WORD) * PER_WORD);
    }

    @Override
    public int width() { return width; }

    @Override
    public void codesOf(int[] docs, int from, int count, int[] codes) {
        gathered = ArrayUtil.growNoCopy(gathered, count * wordsEach);
        long[] found = gathered;
        // Word after word, so that each loop is plain. The first waits for memory, and the others find it there.
        for (int word = 0; word < wordsEach; word++) {
            for (int i = 0; i < count; i++) {
                found[i * wordsEach + word] = words.getPlain(docs[from + i] * wordsEach + word);
            }
        }
        VarHandle.acquireFence();
        for (int at = 0, end = count * wordsEach; at < end; at++) {
            long four = found[at];
            codes[PER_WORD * at] = (char) four;
            codes[PER_WORD * at + 1] = (char) (four >>> Character.SIZE);
            codes[PER_WORD * at + 2] = (char) (four >>> (2 * Character.SIZE));
            codes[PER_WORD * at + 3] = (char) (four >>> (3 * Character.SIZE));
        }
        for (int at = 0, end = count * wordsEach; at < end; at++) {
            if (found[at] == 0) {
                int first = at / wordsEach * width;
                Arrays.fill(codes, first, first + width, NONE);
                codes[first] = UNKNOWN;
            }
        }
    }

    @Override
    public void learn(Entries grouped) {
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
                four = (four << Character.SIZE) | (at < to ? FIRST + buckets[at] : NONE);
            }
            words.setRelease(doc * wordsEach + word, four);
        }
    }

    @Override
    public void learnt(int[] docs, int count) {
        for (int i = 0; i < count; i++) {
            if (words.getPlain(docs[i] * wordsEach) == 0 && !unfit.contains(docs[i])) {
                for (int word = 0; word < wordsEach; word++) {
                    words.setRelease(docs[i] * wordsEach + word, ALL_NONE);
                }
            }
        }
        unfit.clear();
    }
}
