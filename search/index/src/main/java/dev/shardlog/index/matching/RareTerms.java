package dev.shardlog.index.matching;

import static java.util.Objects.requireNonNull;

import dev.shardlog.index.columns.BuiltValues;
import dev.shardlog.runtime.Bytes;
import java.io.IOException;
import java.util.Arrays;
import org.apache.lucene.index.LeafReader;
import org.apache.lucene.index.PostingsEnum;
import org.apache.lucene.index.Terms;
import org.apache.lucene.index.TermsEnum;
import org.apache.lucene.internal.hppc.IntArrayList;
import org.apache.lucene.util.BytesRef;
import org.apache.lucene.util.BytesRefBuilder;
import org.jspecify.annotations.Nullable;

/**
 * One field of a small segment, with each rare term's documents, frequencies and norms side by side. Such a segment lives for seconds, so
 * most terms are asked of it only once, and seeking, decoding and caching each would cost more than all its matches. Any thread may call.
 *
 * <pre>
 * slot    | bits of the term's hash: 8 | where its entry starts, + 1: 24 |
 * entry   | the term's length: 1 | term | documents: 1 | for each: | number: 2 | frequency: 1 | norm: 1 |
 * </pre>
 */
final class RareTerms {
    /** So that making one takes a few milliseconds. */
    private static final long MOST_POSTINGS = 1 << 18;

    private static final int MOST_TERM_BYTES = 32;
    private static final int MOST_DOCS = 32;
    private static final int MOST_FREQUENCY = 255;
    private static final int PLACE_MASK = (1 << 24) - 1;
    private static final int DOC_BYTES = 4;

    private final int[] slots;
    private final byte[] entries;

    /** Of a field that can have one, about how many terms could be sought in the files for the cost of making it. Otherwise 0. */
    static long priceOf(LeafReader segment, String field) throws IOException {
        long postings = segment.maxDoc() > Character.MAX_VALUE
                ? 0
                : Terms.getTerms(segment, field).getSumDocFreq();
        return postings > MOST_POSTINGS ? 0 : Math.ceilDiv(postings, 128);
    }

    RareTerms(LeafReader segment, String field) throws IOException {
        Terms terms = Terms.getTerms(segment, field);
        byte[] norms = new byte[segment.maxDoc()];
        new BuiltValues(segment, field, BuiltValues.Form.NORMS)
                .forEach((doc, values, count) -> norms[doc] = (byte) values[0]);
        IntArrayList found = new IntArrayList();
        BytesRefBuilder out = new BytesRefBuilder();
        PostingsEnum docs = null;
        for (TermsEnum each = terms.iterator(); each.next() != null; ) {
            BytesRef term = each.term();
            if (term.length <= MOST_TERM_BYTES) {
                found.add(term.hashCode(), out.length());
                out.append((byte) term.length);
                out.append(term);
                // An entry with no documents stands for a term that is left to the files.
                int count = each.docFreq() <= MOST_DOCS && each.totalTermFreq() <= MOST_FREQUENCY ? each.docFreq() : 0;
                out.append((byte) count);
                docs = count == 0 ? docs : each.postings(docs, PostingsEnum.FREQS);
                for (int i = 0; i < count; i++) {
                    int doc = requireNonNull(docs).nextDoc();
                    out.grow(out.length() + DOC_BYTES);
                    Bytes.putInt(
                            out.bytes(),
                            out.length(),
                            (doc << Character.SIZE) | (docs.freq() << Byte.SIZE) | Byte.toUnsignedInt(norms[doc]));
                    out.setLength(out.length() + DOC_BYTES);
                }
            }
        }
        this.entries = Arrays.copyOf(out.bytes(), out.length());
        this.slots = new int[2 * Integer.highestOneBit(found.size() + 1)];
        for (int i = 0; i < found.size(); i += 2) {
            int slot = found.get(i) & (slots.length - 1);
            while (slots[slot] != 0) {
                slot = (slot + 1) & (slots.length - 1);
            }
            slots[slot] = (found.get(i) & ~PLACE_MASK) | (found.get(i + 1) + 1);
        }
    }

    long bytes() {
        return 4L * slots.length + entries.length;
    }

    /** Null if the term is long or common, and so has to be read from the files. */
    @Nullable
    Postings find(BytesRef term) {
        if (term.length > MOST_TERM_BYTES) {
            return null;
        }
        int hash = term.hashCode();
        for (int slot = hash & (slots.length - 1); slots[slot] != 0; slot = (slot + 1) & (slots.length - 1)) {
            int start = slots[slot] & PLACE_MASK;
            if (((slots[slot] ^ hash) & ~PLACE_MASK) == 0
                    && Arrays.equals(
                            entries,
                            start,
                            start + entries[start - 1],
                            term.bytes,
                            term.offset,
                            term.offset + term.length)) {
                return entries[start + term.length] == 0 ? null : postingsAt(start + term.length);
            }
        }
        return Postings.ABSENT;
    }

    private Postings postingsAt(int start) {
        int[] docs = new int[entries[start]];
        int[] frequencies = new int[docs.length];
        byte[] norms = new byte[docs.length];
        for (int i = 0; i < docs.length; i++) {
            int packed = Bytes.getInt(entries, start + 1 + i * DOC_BYTES);
            docs[i] = packed >>> Character.SIZE;
            frequencies[i] = (packed >>> Byte.SIZE) & MOST_FREQUENCY;
            norms[i] = (byte) packed;
        }
        return Postings.ofFew(docs, frequencies, norms);
    }
}
