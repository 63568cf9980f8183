package dev.shardlog.index.postings;

import java.io.IOException;
import org.apache.lucene.search.DocIdSetIterator;

/** Steps through the blocks that a {@link BlockWriter} wrote for a term. One that is not {@linkplain #load loaded} costs only its header. */
final class BlockReader {
    private static final int WIDTH_MASK = (1 << BlockWriter.WIDTH_BITS) - 1;

    private final Input in;
    private long nextAt;
    private int docsLeft;
    private long wordsLeft;

    private int count;
    private int words;
    private int docBefore;
    private int lastDoc;
    private int gapBits;
    private int repeatBits;
    private int positionBits;
    private long firstRepeatBit;
    private long firstPositionBit;

    BlockReader(Input in) {
        this.in = in;
    }

    /** Goes before the first block of the reader's present term. */
    void start(TermReader term) {
        nextAt = term.postingsAt();
        docsLeft = term.docFreq();
        wordsLeft = term.totalTermFreq();
        lastDoc = -1;
    }

    boolean next() throws IOException {
        if (docsLeft == 0) {
            return false;
        }
        in.seek(nextAt);
        in.load(BlockWriter.HEADER_BYTES);
        int widths = in.int16();
        gapBits = widths & WIDTH_MASK;
        repeatBits = (widths >>> BlockWriter.WIDTH_BITS) & WIDTH_MASK;
        positionBits = (widths >>> (2 * BlockWriter.WIDTH_BITS)) & WIDTH_MASK;
        docBefore = lastDoc;
        if ((widths & BlockWriter.HAS_SKIP) != 0) {
            count = (int) in.number();
            words = count + (int) in.number();
            lastDoc += (int) in.number();
        } else {
            count = docsLeft;
            words = (int) wordsLeft;
            lastDoc = DocIdSetIterator.NO_MORE_DOCS;
        }
        docsLeft -= count;
        wordsLeft -= words;
        firstRepeatBit = (long) count * gapBits;
        firstPositionBit = firstRepeatBit + (long) count * repeatBits;
        nextAt = in.position() + bytes(true);
        return true;
    }

    private int bytes(boolean withPositions) {
        return (int) ((firstPositionBit + (withPositions ? (long) words * positionBits : 0) + 7) >>> 3);
    }

    void load(boolean withPositions) throws IOException {
        in.load(bytes(withPositions));
    }

    int count() {
        return count;
    }

    /** The sum of its documents' frequencies. */
    int words() {
        return words;
    }

    /** The document from which its first gap counts. */
    int docBefore() {
        return docBefore;
    }

    /** None of its documents is above this. */
    int lastDoc() {
        return lastDoc;
    }

    int gap(int index) {
        return in.packed((long) index * gapBits, gapBits);
    }

    int repeat(int index) {
        return in.packed(firstRepeatBit + (long) index * repeatBits, repeatBits);
    }

    int position(int word) {
        return in.packed(firstPositionBit + (long) word * positionBits, positionBits);
    }
}
