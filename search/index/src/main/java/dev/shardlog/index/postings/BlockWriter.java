package dev.shardlog.index.postings;

import dev.shardlog.runtime.Invariants;
import java.io.IOException;
import org.apache.lucene.index.PostingsEnum;
import org.apache.lucene.search.DocIdSetIterator;
import org.apache.lucene.util.ArrayUtil;
import org.apache.lucene.util.BytesRef;
import org.apache.lucene.util.FixedBitSet;

/**
 * Writes the postings of one term after another, in blocks of up to 128 documents.
 *
 * <pre>
 * block:  | widths: 16 | skip, unless it is the term's last | gaps | repeats | positions | padding to a byte |
 * widths: | has a skip: 1 | of a position: 5 | of a repeat: 5 | of a gap: 5 |
 * skip:   | documents | sum of the repeats | its last document, less that of the block before |
 * </pre>
 *
 * A gap counts the documents that are passed over, a repeat is a frequency less one, and a position counts from the one before
 * it in its document. The last block holds what is left of the term's totals.
 */
final class BlockWriter {
    static final int MOST_DOCS = 128;
    static final int WIDTH_BITS = 5;
    static final int HAS_SKIP = 1 << (3 * WIDTH_BITS);
    static final int HEADER_BYTES = Short.BYTES + 3 * Output.NUMBER_BYTES;

    /** Only a block of one document has more occurrences, so that long texts do not multiply the heap that a block takes. */
    private static final int MOST_WORDS = 4096;

    private final Output out;
    private final int[] docs = new int[MOST_DOCS];
    private final int[] repeats = new int[MOST_DOCS];
    private int[] positions = new int[MOST_DOCS];

    /** While a block is copied, 1 at each position where live documents give way to dead ones, or dead to live. */
    private byte[] flips = new byte[MOST_DOCS];

    private int count;
    private int words;

    private final FixedBitSet docsOfField;
    private boolean hasPositions;

    private int lastDoc = -1;
    private int docFreq;
    private long totalTermFreq;

    BlockWriter(Output out, int maxDoc) {
        this.out = out;
        this.docsOfField = new FixedBitSet(maxDoc);
    }

    long position() {
        return out.position();
    }

    void startField(boolean withPositions) {
        hasPositions = withPositions;
        docsOfField.clear();
    }

    int docCountOfField() {
        return docsOfField.cardinality();
    }

    /** Adds the live documents of postings of any format. */
    void copy(PostingsEnum from, boolean hasFreqs, DocMap map) throws IOException {
        for (int doc = from.nextDoc(); doc != DocIdSetIterator.NO_MORE_DOCS; doc = from.nextDoc()) {
            if (map.liveBit(doc) == 0) {
                continue;
            }
            int freq = hasFreqs ? from.freq() : 1;
            makeRoom(1, freq);
            docs[count] = map.numberOf(doc);
            repeats[count++] = freq - 1;
            for (int i = 0, before = 0; hasPositions && i < freq; i++) {
                int position = from.nextPosition();
                positions[words + i] = position - before;
                before = position;
            }
            words += freq;
        }
    }

    /** Adds some {@linkplain PlacedTerms.Sorted places}. */
    void copy(long[] places, int from, int to) throws IOException {
        for (int at = from; at < to; ) {
            int doc = (int) (places[at] >>> Integer.SIZE);
            int end = at + 1;
            while (end < to && places[end] >>> Integer.SIZE == doc) {
                end++;
            }
            makeRoom(1, end - at);
            docs[count] = doc;
            repeats[count++] = end - at - 1;
            positions[words++] = (int) places[at];
            while (++at < end) {
                positions[words++] = (int) (places[at] - places[at - 1]);
            }
        }
    }

    /** Adds the live documents of a block. Which are dead cannot be predicted, so each is written, and a dead one overwritten. */
    void copy(BlockReader block, DocMap map) throws IOException {
        makeRoom(block.count(), block.words());
        block.load(true);
        if (block.words() == 1) {
            int doc = block.docBefore() + block.gap(0) + 1;
            docs[count] = map.numberOf(doc);
            repeats[count] = 0;
            positions[words] = block.position(0);
            count += map.liveBit(doc);
            words += map.liveBit(doc);
        } else if (block.words() == block.count()) {
            copyWithoutRepeats(block, map);
        } else {
            copyWithRepeats(block, map);
        }
    }

    private void copyWithoutRepeats(BlockReader block, DocMap map) {
        int kept = 0;
        for (int i = 0, doc = block.docBefore(); i < block.count(); i++) {
            doc += block.gap(i) + 1;
            docs[count + kept] = map.numberOf(doc);
            repeats[count + kept] = 0;
            positions[words + kept] = block.position(i);
            kept += map.liveBit(doc);
        }
        count += kept;
        words += kept;
    }

    private void copyWithRepeats(BlockReader block, DocMap map) {
        int kept = count;
        for (int i = 0, doc = block.docBefore(), word = 0, wasLive = 0; i < block.count(); i++) {
            doc += block.gap(i) + 1;
            int repeat = block.repeat(i);
            int live = map.liveBit(doc);
            docs[kept] = map.numberOf(doc);
            repeats[kept] = repeat;
            kept += live;
            flips[word] = (byte) (live ^ wasLive);
            wasLive = live;
            word += repeat + 1;
        }
        count = kept;
        kept = words;
        for (int word = 0, live = 0; word < block.words(); word++) {
            live ^= flips[word];
            flips[word] = 0;
            positions[kept] = block.position(word);
            kept += live;
        }
        words = kept;
    }

    private void makeRoom(int moreDocs, int moreWords) throws IOException {
        if (count + moreDocs > MOST_DOCS || (words + moreWords > MOST_WORDS && count > 0)) {
            writeBlock(HAS_SKIP);
        }
        if (words + moreWords > positions.length) {
            positions = ArrayUtil.grow(positions, words + moreWords);
            flips = new byte[positions.length];
        }
    }

    /** Enters the term with the documents that were added since the last, unless there were none. */
    void endTerm(BytesRef term, TermWriter terms) throws IOException {
        if (words == 1) {
            writeSingle();
        } else if (count > 0) {
            writeBlock(0);
        }
        if (docFreq > 0) {
            terms.add(term, docFreq, totalTermFreq, out.position());
        }
        lastDoc = -1;
        docFreq = 0;
        totalTermFreq = 0;
    }

    /** A last block of one occurrence, as most terms have. Entering the loops of a longer one would cost more than it does. */
    private void writeSingle() throws IOException {
        int gap = docs[0] - lastDoc - 1;
        int position = hasPositions ? positions[0] : 0;
        Invariants.require((gap | position) >= 0, "documents and positions come in order");
        docsOfField.set(docs[0]);
        out.reserve(HEADER_BYTES);
        out.int16((widthOf(position) << (2 * WIDTH_BITS)) | widthOf(gap));
        out.bits(gap | ((long) position << widthOf(gap)), widthOf(gap) + widthOf(position));
        docFreq++;
        totalTermFreq++;
        count = 0;
        words = 0;
    }

    private void writeBlock(int skip) throws IOException {
        int last = lastDoc;
        int anyGap = 0;
        int anyRepeat = 0;
        for (int i = 0; i < count; i++) {
            int doc = docs[i];
            docsOfField.set(doc);
            docs[i] = doc - last - 1;
            last = doc;
            anyGap |= docs[i];
            anyRepeat |= repeats[i];
        }
        int anyPosition = 0;
        for (int i = 0, end = hasPositions ? words : 0; i < end; i++) {
            anyPosition |= positions[i];
        }
        Invariants.require((anyGap | anyRepeat | anyPosition) >= 0, "documents and positions come in order");
        int gapBits = widthOf(anyGap);
        int repeatBits = widthOf(anyRepeat);
        int positionBits = widthOf(anyPosition);
        out.reserve(HEADER_BYTES + Integer.BYTES * (2 * count + words));
        out.int16(skip | (positionBits << (2 * WIDTH_BITS)) | (repeatBits << WIDTH_BITS) | gapBits);
        if (skip != 0) {
            out.number(count);
            out.number(words - count);
            out.number(last - lastDoc);
        }
        out.pack(docs, count, gapBits);
        out.pack(repeats, count, repeatBits);
        out.pack(positions, words, positionBits);
        out.align();
        lastDoc = last;
        docFreq += count;
        totalTermFreq += words;
        count = 0;
        words = 0;
    }

    private static int widthOf(int value) {
        return Integer.SIZE - Integer.numberOfLeadingZeros(value);
    }
}
