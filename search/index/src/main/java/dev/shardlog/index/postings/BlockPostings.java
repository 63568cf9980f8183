package dev.shardlog.index.postings;

import java.io.IOException;
import org.apache.lucene.util.FixedBitSet;

/** A term's blocks as Lucene's postings. Frequencies and positions are unpacked only where they are asked for. */
final class BlockPostings extends PlainPostings {
    private final FieldTerms field;
    private final BlockReader block;
    private boolean withPositions;
    private int docFreq;

    /** How many documents the present block has, and which of them it is at. */
    private int count;

    private int index;
    private int doc;

    /** The block's first {@code summedDocs} documents have {@code summedWords} positions. */
    private int summedDocs;

    private int summedWords;
    private int nextWord;
    private int position;

    BlockPostings(FieldTerms field, BlockReader block) {
        this.field = field;
        this.block = block;
    }

    boolean isOf(FieldTerms other) {
        return field == other;
    }

    BlockPostings start(TermReader term, boolean positions) {
        block.start(term);
        withPositions = positions;
        docFreq = term.docFreq();
        count = 0;
        index = -1;
        doc = -1;
        return this;
    }

    @Override
    public int nextDoc() throws IOException {
        if (index + 1 < count || nextBlock(0)) {
            doc += block.gap(++index) + 1;
        }
        return doc;
    }

    @Override
    public int advance(int target) throws IOException {
        while (doc < target && ((index + 1 < count && target <= block.lastDoc()) || nextBlock(target))) {
            int found = doc;
            int next = index + 1;
            for (; next < count && found < target; next++) {
                found += block.gap(next) + 1;
            }
            index = next - 1;
            doc = found;
        }
        return doc;
    }

    /** Goes before the first document of the next block that may reach the target, or else to the end. */
    private boolean nextBlock(int target) throws IOException {
        count = 0;
        index = -1;
        do {
            if (!block.next()) {
                doc = NO_MORE_DOCS;
                return false;
            }
        } while (block.lastDoc() < target);
        block.load(false);
        count = block.count();
        doc = block.docBefore();
        summedDocs = 0;
        summedWords = 0;
        return true;
    }

    @Override
    public void intoBitSet(int upTo, FixedBitSet bits, int offset) throws IOException {
        for (int next = doc; next < upTo; next = nextDoc()) {
            bits.set(next - offset);
        }
    }

    @Override
    public int freq() {
        return block.repeat(index) + 1;
    }

    @Override
    public int nextPosition() throws IOException {
        if (!withPositions) {
            return -1;
        }
        if (summedDocs == 0) {
            block.load(true);
        }
        for (; summedDocs <= index; summedDocs++) {
            nextWord = summedWords;
            summedWords += block.repeat(summedDocs) + 1;
            position = 0;
        }
        position += block.position(nextWord++);
        return position;
    }

    @Override
    public int docID() {
        return doc;
    }

    @Override
    public long cost() {
        return docFreq;
    }
}
