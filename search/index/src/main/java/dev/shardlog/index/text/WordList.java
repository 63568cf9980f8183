package dev.shardlog.index.text;

import dev.shardlog.index.postings.PlacedTerms.Sorted;
import dev.shardlog.runtime.Bytes;
import java.util.Arrays;
import org.apache.lucene.util.ArrayUtil;
import org.jspecify.annotations.Nullable;

/**
 * Every occurrence of one field's words, which one sort turns into postings. Nothing is looked up as it comes: a table of a
 * batch's terms outgrows the processor's cache, while a radix sort reads and writes in order.
 *
 * <pre>
 * key: | seven bytes of the word, padded with zeros: 56 | how many it has, or 8 if more follow: 8 |
 * </pre>
 *
 * The value beside a word's last key is its place. That beside any other says where in {@code tails} its next key lies.
 */
final class WordList {
    private static final int KEY_BYTES = 7;
    private static final int GOES_ON = KEY_BYTES + 1;
    private static final long[] NONE = new long[0];

    private long[] keys = NONE;
    private long[] values = NONE;
    private int count;

    /** For each long word, its further keys and then its place. */
    private long[] tails = NONE;

    private int tailCount;
    private @Nullable Sorted sorted;

    void add(byte[] bytes, int offset, int length, long place) {
        if (count == keys.length) {
            keys = grown(keys, 1);
            values = grown(values, 1);
        }
        keys[count] = keyOf(bytes, offset, length);
        if (length > 2 * KEY_BYTES || offset + 2 * Long.BYTES > bytes.length) {
            values[count++] = length <= KEY_BYTES ? place : addTail(bytes, offset, length, place);
            return;
        }
        // Whether a word is long cannot be predicted. So each gets a tail, and that of a short one is overwritten.
        if (tailCount + 2 > tails.length) {
            tails = grown(tails, 2);
        }
        int isLong = (KEY_BYTES - length) >> (Integer.SIZE - 1);
        tails[tailCount] = keyOf(bytes, offset + KEY_BYTES, (length - KEY_BYTES) & isLong);
        tails[tailCount + 1] = place;
        values[count++] = (place & ~isLong) | (tailCount & isLong);
        tailCount += 2 & isLong;
    }

    private int addTail(byte[] bytes, int offset, int length, long place) {
        int first = tailCount;
        int more = Math.ceilDiv(length, KEY_BYTES);
        if (tailCount + more > tails.length) {
            tails = grown(tails, more);
        }
        for (int done = KEY_BYTES; done < length; done += KEY_BYTES) {
            tails[tailCount++] = keyOf(bytes, offset + done, length - done);
        }
        tails[tailCount++] = place;
        return first;
    }

    private static long[] grown(long[] full, int more) {
        return Arrays.copyOf(full, full.length + full.length / 2 + more + 1);
    }

    private static long keyOf(byte[] bytes, int offset, int length) {
        int taken = Math.min(length, KEY_BYTES);
        long key = Math.min(length, GOES_ON);
        if (offset + Long.BYTES <= bytes.length) {
            return key | (Bytes.getLong(bytes, offset) & ~(-1L >>> (Byte.SIZE * taken)));
        }
        for (int i = 0; i < taken; i++) {
            key |= (bytes[offset + i] & 0xffL) << (Byte.SIZE * (KEY_BYTES - i));
        }
        return key;
    }

    /** No word may be added afterwards. */
    Sorted sorted() {
        if (sorted == null) {
            sorted = new Sorting().run();
            keys = NONE;
            tails = NONE;
        }
        return sorted;
    }

    /** Sorts by the first keys, and then each run of long words that share one by their next keys. */
    private final class Sorting {
        private final RadixSort sort = new RadixSort(keys, values, count);

        /** Lucene's builders grow by an eighth, which left a quarter of all the garbage of inverting. */
        private byte[] text = new byte[Long.BYTES];

        private int[] textStarts = new int[2];
        private int[] placeStarts = new int[2];
        private int terms;
        private byte[] term = new byte[Long.BYTES];

        /** Where the run ends whose words share so many keys. */
        private int[] runEnds = {count};

        private int depth;

        Sorted run() {
            sort.sort(0, count);
            for (int from = 0; from < count; ) {
                from = takeRun(from);
            }
            return new Sorted(terms, text, textStarts, values, placeStarts);
        }

        /** Returns where to go on. */
        private int takeRun(int from) {
            while (from == runEnds[depth]) {
                depth--;
            }
            long key = keys[from];
            int to = from + 1;
            while (to < runEnds[depth] && keys[to] == key) {
                to++;
            }
            Bytes.putLong(term, depth * KEY_BYTES, key);
            if ((byte) key == GOES_ON) {
                descend(from, to);
                return from;
            }
            addTerm(depth * KEY_BYTES + (byte) key, to);
            return to;
        }

        private void addTerm(int length, int placesEnd) {
            int start = textStarts[terms++];
            if (start + length > text.length) {
                text = Arrays.copyOf(text, start + start / 2 + length);
            }
            if (terms == textStarts.length) {
                textStarts = Arrays.copyOf(textStarts, terms + terms / 2);
                placeStarts = Arrays.copyOf(placeStarts, textStarts.length);
            }
            System.arraycopy(term, 0, text, start, length);
            textStarts[terms] = start + length;
            placeStarts[terms] = placesEnd;
        }

        private void descend(int from, int to) {
            for (int word = from; word < to; word++) {
                int tail = (int) values[word];
                keys[word] = tails[tail];
                values[word] = (byte) keys[word] == GOES_ON ? tail + 1L : tails[tail + 1];
            }
            sort.sort(from, to);
            depth++;
            runEnds = ArrayUtil.grow(runEnds, depth + 1);
            runEnds[depth] = to;
            term = ArrayUtil.grow(term, depth * KEY_BYTES + Long.BYTES);
        }
    }
}
