package dev.shardlog.index.text;

import java.io.IOException;
import java.util.Arrays;
import org.apache.lucene.index.NumericDocValues;
import org.apache.lucene.util.ArrayUtil;
import org.apache.lucene.util.BytesRef;
import org.apache.lucene.util.SmallFloat;

/** One field's words, in the order that they come. Each value is {@link #begin}, its words, and {@link #skip}. */
final class FieldWords implements Words {
    /** The place of each is {@code | document: 32 | position: 32 |}. */
    final WordList words = new WordList();

    int wordCount;

    /** The documents that have the field, rising, and where the words of each end. */
    int[] docs = new int[0];

    int[] ends = new int[0];
    int docCount;

    /** Without the words that stand in another's place, as synonyms do. */
    private int[] lengths = new int[0];

    private int position;

    /** @param gap the positions to leave free, if the document has a value already */
    void begin(int doc, int gap) {
        if (endsWith(doc)) {
            position += gap;
            return;
        }
        docs = ArrayUtil.grow(docs, docCount + 1);
        ends = ArrayUtil.grow(ends, docCount + 1);
        lengths = ArrayUtil.grow(lengths, docCount + 1);
        docs[docCount] = doc;
        ends[docCount++] = wordCount;
        position = -1;
    }

    /** @param bounds the start and the end of each of some words that follow each other, up to {@code end} */
    void words(byte[] bytes, int[] bounds, int end) {
        long place = pair(docs[docCount - 1], 0) + position;
        for (int word = 0; word < end; word += 2) {
            words.add(bytes, bounds[word], bounds[word + 1] - bounds[word], ++place);
        }
        position += end / 2;
        count(end / 2, end / 2);
    }

    @Override
    public void word(BytesRef word, int step) {
        // A filter may drop a first word and keep one that stood in its place.
        position = Math.max(0, position + step);
        words.add(word.bytes, word.offset, word.length, pair(docs[docCount - 1], position));
        count(1, step > 0 ? 1 : 0);
    }

    private void count(int added, int inLength) {
        wordCount += added;
        ends[docCount - 1] = wordCount;
        lengths[docCount - 1] += inLength;
    }

    @Override
    public void skip(int positions) {
        position += positions;
    }

    void forgetLength() {
        lengths[docCount - 1] = Math.min(1, lengths[docCount - 1]);
    }

    /** Whether the latest value was this document's. */
    boolean endsWith(int doc) {
        return docCount > 0 && docs[docCount - 1] == doc;
    }

    /** How many of the latest document's words its norm leaves out. */
    int wordsPastNorm() {
        int before = docCount > 1 ? ends[docCount - 2] : 0;
        return wordCount - before - SmallFloat.byte4ToInt(SmallFloat.intToByte4(lengths[docCount - 1]));
    }

    static long pair(int high, int low) {
        return ((long) high << Integer.SIZE) | low;
    }

    static int high(long pair) {
        return (int) (pair >>> Integer.SIZE);
    }

    /** The lengths, as Lucene's similarities encode them. */
    NumericDocValues norms() {
        return new NumericDocValues() {
            private int doc = -1;
            private int place = -1;

            @Override
            public long longValue() {
                return SmallFloat.intToByte4(lengths[place]);
            }

            @Override
            public boolean advanceExact(int target) {
                int found = Arrays.binarySearch(docs, 0, docCount, target);
                place = found < 0 ? -found - 2 : found;
                doc = target;
                return found >= 0;
            }

            @Override
            public int docID() {
                return doc;
            }

            @Override
            public int nextDoc() {
                doc = ++place < docCount ? docs[place] : NO_MORE_DOCS;
                return doc;
            }

            @Override
            public int advance(int target) throws IOException {
                return slowAdvance(target);
            }

            @Override
            public long cost() {
                return docCount;
            }
        };
    }
}
