package dev.shardlog.index.matching;

import java.util.Arrays;
import org.apache.lucene.util.ArrayUtil;
import org.apache.lucene.util.FixedBitSet;
import org.jspecify.annotations.Nullable;

/**
 * Some of the documents in a stretch of a segment, as a list or as bits: whichever the last step needed. One thread uses
 * it for stretch after stretch, so it stays in the processor's cache.
 */
public final class Window {
    public static final int MOST_DOCS = 1 << 16;

    private static final int WORD_SHIFT = 6;
    /** With more documents than this in a word, on average, they are listed eight at a time. */
    private static final int DENSE = 2;

    /** With more words than this for each document, each is sought. */
    private static final int SPARSE = 16;

    /** So many may lie early by chance. */
    private static final int EARLY = 2;

    private static final long[] EMPTY_WORDS = new long[MOST_DOCS / Long.SIZE];

    /** What a window and its spares keep between searches. A usual query needs less. */
    private static final long KEPT_BYTES = 8 << 20;

    private static final ThreadLocal<Window> OF_THREAD = ThreadLocal.withInitial(Window::new);

    private int base;
    private int end;
    private boolean marked;
    private long[] words = new long[0];
    private int[] docs = new int[0];
    private int size;
    /** While it is being listed, the places of its words that have documents. */
    private int[] filled = new int[0];

    private @Nullable Window spare;
    private @Nullable Scores scores;

    /** A thread keeps one for its outermost loops, since the arrays would cost a small search more to make than to use. */
    public static Window ofThread() {
        return OF_THREAD.get();
    }

    /** Empties it, and moves it. The base is a multiple of 64. */
    public Window reset(int newBase, int newEnd) {
        base = newBase;
        end = newEnd;
        marked = false;
        size = 0;
        return this;
    }

    /** Makes it hold just one document of a segment. */
    public Window only(int doc, int maxDoc) {
        int first = doc & -Long.SIZE;
        reset(first, Math.min(first + Long.SIZE, maxDoc)).add(doc);
        return this;
    }

    /** An empty window on the same stretch. Whatever is given this window may take the same one, and its spares. */
    public Window spare() {
        if (spare == null) {
            spare = new Window();
        }
        return spare.reset(base, end);
    }

    /** Lets go of the spares that only a deeply nested query needs. */
    public void shrink() {
        long bytes = 0;
        for (Window window = this; window != null; window = window.spare) {
            bytes += 8L * window.words.length
                    + 4L * (window.docs.length + window.filled.length)
                    + (window.scores == null ? 0 : window.scores.bytes());
            if (bytes > KEPT_BYTES) {
                window.spare = null;
            }
        }
    }

    /** A score of 0 for each of its documents, for one clause to add to. */
    Scores scores() {
        if (scores == null) {
            scores = new Scores(this);
        }
        return scores.begin();
    }

    public int base() {
        return base;
    }

    public int end() {
        return end;
    }

    public boolean isMarked() {
        return marked;
    }

    public int wordCount() {
        return (end - base + Long.SIZE - 1) >> WORD_SHIFT;
    }

    public int size() {
        if (!marked) {
            return size;
        }
        int count = 0;
        for (int i = 0, all = wordCount(); i < all; i++) {
            count += Long.bitCount(words[i]);
        }
        return count;
    }

    /** Counts no further than it must. */
    public boolean hasMoreThan(int few) {
        if (!marked) {
            return size > few;
        }
        int count = 0;
        for (int i = 0, all = wordCount(); i < all && count <= few; i++) {
            count += Long.bitCount(words[i]);
        }
        return count > few;
    }

    public boolean isEmpty() {
        if (!marked) {
            return size == 0;
        }
        for (int i = 0, all = wordCount(); i < all; i++) {
            if (words[i] != 0) {
                return false;
            }
        }
        return true;
    }

    /** Turns it into bits, which the caller may change. The first stands for the base. */
    public long[] words() {
        if (!marked) {
            Arrays.fill(overwrittenWords(), 0, wordCount(), 0);
            mark(docs, 0, size);
        }
        return words;
    }

    private long[] overwrittenWords() {
        if (words.length < wordCount()) {
            words = new long[wordCount()];
        }
        marked = true;
        return words;
    }

    private void mark(int[] some, int from, int to) {
        for (int i = from; i < to; i++) {
            words[(some[i] - base) >> WORD_SHIFT] |= 1L << some[i];
        }
    }

    /** Turns it into a rising list of {@link #size} documents. The caller may move some forward, and {@link #truncate}. */
    public int[] docs() {
        if (marked && !listIfFew()) {
            list();
        }
        return docs;
    }

    /** The JVM compares arrays many words at a time. It gives up as soon as they prove many, which is quicker than counting first. */
    private boolean listIfFew() {
        int all = wordCount();
        docs = ArrayUtil.growNoCopy(docs, all / SPARSE + 2 * Long.SIZE);
        int[] listed = docs;
        int next = 0;
        for (int place = 0; place < all; place++) {
            if (next > EARLY + place / SPARSE) {
                return false;
            }
            int span = Math.min(all - place, EMPTY_WORDS.length);
            int empty = Arrays.mismatch(words, place, place + span, EMPTY_WORDS, 0, span);
            place += empty < 0 ? span - 1 : empty;
            for (long word = words[place]; word != 0; word &= word - 1) {
                listed[next++] = base + (place << WORD_SHIFT) + Long.numberOfTrailingZeros(word);
            }
        }
        marked = false;
        size = next;
        return true;
    }

    /** A branch on what a word holds would be mispredicted. So empty words are left out first, and the others write more than they have. */
    private void list() {
        int all = wordCount();
        filled = ArrayUtil.growNoCopy(filled, all);
        int[] places = filled;
        long[] bits = words;
        int used = 0;
        int count = 0;
        for (int i = 0; i < all; i++) {
            places[used] = i;
            int its = Long.bitCount(bits[i]);
            used += -its >>> 31;
            count += its;
        }
        int[] listed = overwrittenDocs(count);
        boolean dense = count > DENSE * used;
        for (int i = 0, next = 0; i < used; i++) {
            int first = base + (places[i] << WORD_SHIFT);
            long word = bits[places[i]];
            int at = next;
            next += Long.bitCount(word);
            do {
                word = listFour(word, first, listed, at);
                at += 4;
                if (dense) {
                    word = listFour(word, first, listed, at);
                    at += 4;
                }
            } while (word != 0);
        }
    }

    /** Returns the word without its first four documents. */
    private static long listFour(long word, int first, int[] into, int at) {
        long second = word & (word - 1);
        long third = second & (second - 1);
        long fourth = third & (third - 1);
        into[at] = first + Long.numberOfTrailingZeros(word);
        into[at + 1] = first + Long.numberOfTrailingZeros(second);
        into[at + 2] = first + Long.numberOfTrailingZeros(third);
        into[at + 3] = first + Long.numberOfTrailingZeros(fourth);
        return fourth & (fourth - 1);
    }

    /** Makes it a list of so many documents, which the caller writes. There is room for a few more. */
    int[] overwrittenDocs(int count) {
        docs = ArrayUtil.growNoCopy(docs, count + 7);
        marked = false;
        size = count;
        return docs;
    }

    public void truncate(int count) {
        size = count;
    }

    /** Makes it hold a part of a rising list. */
    public Window set(int[] some, int from, int to) {
        System.arraycopy(some, from, overwrittenDocs(to - from), 0, to - from);
        return this;
    }

    /** Makes it hold some bits, of which the word at {@code from} stands for its base. */
    public Window set(long[] bits, int from) {
        System.arraycopy(bits, from, overwrittenWords(), 0, wordCount());
        return this;
    }

    /** Makes it hold some documents, which may come in any order, and twice. It may reorder them. */
    void setUnordered(int[] some, int count) {
        if (count > wordCount() / SPARSE) {
            reset(base, end).words();
            mark(some, 0, count);
            return;
        }
        Arrays.sort(some, 0, count);
        int[] listed = overwrittenDocs(count);
        size = 0;
        for (int i = 0; i < count; i++) {
            listed[size] = some[i];
            size += i == 0 || some[i] != some[i - 1] ? 1 : 0;
        }
    }

    public Window set(Window other) {
        return other.marked ? set(other.words, 0) : set(other.docs, 0, other.size);
    }

    /** Makes it hold the whole stretch. */
    public Window fill() {
        Arrays.fill(overwrittenWords(), 0, wordCount(), -1L);
        words[wordCount() - 1] = -1L >>> -end;
        return this;
    }

    public void add(int doc) {
        words()[(doc - base) >> WORD_SHIFT] |= 1L << doc;
    }

    /** Adds a part of a rising list. */
    void add(int[] some, int from, int to) {
        if (!marked && size == 0) {
            set(some, from, to);
        } else if (from < to) {
            words();
            mark(some, from, to);
        }
    }

    public void add(Window other) {
        if (!other.marked) {
            add(other.docs, 0, other.size);
        } else if (!marked && size == 0) {
            set(other);
        } else {
            long[] mine = words();
            long[] theirs = other.words;
            for (int i = 0, all = wordCount(); i < all; i++) {
                mine[i] |= theirs[i];
            }
        }
    }

    /** Adds the documents of the stretch that a bitset of the whole segment has. */
    void add(FixedBitSet segment) {
        add(segment.getBits());
    }

    private void add(long[] segment) {
        Window into = !marked && size == 0 ? this : spare();
        into.set(segment, base >> WORD_SHIFT);
        if (!into.equals(this)) {
            add(into);
        }
    }

    public void retain(FixedBitSet segment) {
        retain(segment.getBits());
    }

    /** The same for a bitset's words. */
    void retain(long[] segment) {
        if (marked) {
            Window theirs = spare();
            theirs.add(segment);
            retain(theirs);
        } else {
            sift(segment, 0, 0);
        }
    }

    /** The other may lose documents too, but only those that this lacks. */
    public void retain(Window other) {
        if (marked && !other.marked) {
            other.sift(words, base, 0);
            set(other);
        } else {
            join(other, 0);
        }
    }

    public void remove(Window other) {
        if (other.marked || other.size > 0) {
            join(other, -1L);
        }
    }

    private void join(Window other, long flip) {
        long[] theirs = other.words();
        if (marked) {
            long[] mine = words;
            for (int i = 0, all = wordCount(); i < all; i++) {
                mine[i] &= theirs[i] ^ flip;
            }
        } else {
            sift(theirs, base, flip);
        }
    }

    private void sift(long[] bits, int first, long flip) {
        int kept = 0;
        for (int i = 0; i < size; i++) {
            int doc = docs[i];
            docs[kept] = doc;
            kept += (int) ((bits[(doc - first) >> WORD_SHIFT] ^ flip) >>> doc) & 1;
        }
        size = kept;
    }
}
