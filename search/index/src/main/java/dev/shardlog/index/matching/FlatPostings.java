package dev.shardlog.index.matching;

import dev.shardlog.index.columns.BuiltValues;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.apache.lucene.index.LeafReader;
import org.apache.lucene.index.PostingsEnum;
import org.apache.lucene.index.Terms;
import org.apache.lucene.index.TermsEnum;
import org.apache.lucene.util.BitUtil;
import org.apache.lucene.util.BytesRef;
import org.apache.lucene.util.BytesRefBuilder;
import org.jspecify.annotations.Nullable;

/**
 * All the postings of one field of a segment, in a hash table. Finding a term takes two reads of memory, whether or not it has been
 * asked for before, where seeking, decoding and caching it would cost more than all its matches. Any thread may call.
 *
 * <pre>
 * slot    | bits of the term's hash: 4 | where its entry starts, + 1: 28 |
 * entry   | the term's length: 1 | term | documents: 1 | for each: | number: 3 | kind: 2 |
 *    or   | the term's length: 1 | term | 0 | its place among those that are kept whole: 4 |
 * </pre>
 */
final class FlatPostings implements Derivation.Structure {
    private static final int MOST_TERM_BYTES = 255;
    private static final int MOST_LISTED = 255;
    private static final int DOC_BITS = 24;
    private static final int POSTING_BYTES = 5;
    private static final int LINE_BYTES = 64;
    private static final int START_MASK = (1 << 28) - 1;

    /** With terms of this many bytes on average, or fewer, it takes no more than it was thought to. */
    private static final int LIKELY_TERM_BYTES = 10;

    /** A long text has too many words that nobody seeks, unless its segment is small. */
    private static final int MOST_POSTINGS_PER_DOCUMENT = 48;

    private static final int FEW_POSTINGS = 1 << 21;

    /** So that building one takes a few milliseconds. */
    private static final int QUICK_POSTINGS = 1 << 17;

    /** What is saved and what is spent are counted in postings decoded. Seeking a term in the files takes as long as this many. */
    static final int COST_OF_SEEKING = 2048;

    private static final int COST_OF_TERM = 16;

    private final int[] slots;
    private final byte[] entries;
    private final Postings[] whole;
    private final boolean hasKinds;
    private final boolean complete;

    record Recipe(String field) implements Derivation<FlatPostings> {
        private Terms termsOf(SearchedSegment segment) throws IOException {
            return Terms.getTerms(segment.reader(), field);
        }

        @Override
        public long price(SearchedSegment segment) throws IOException {
            Terms terms = termsOf(segment);
            return terms.getSumDocFreq() + COST_OF_TERM * terms.size();
        }

        @Override
        public long likelyBytes(SearchedSegment segment) throws IOException {
            return likelyBytesOf(termsOf(segment));
        }

        @Override
        public boolean isQuick(SearchedSegment segment) throws IOException {
            return termsOf(segment).getSumDocFreq() <= QUICK_POSTINGS && Derivation.super.isQuick(segment);
        }

        @Override
        public FlatPostings build(SearchedSegment newest) throws IOException {
            return new FlatPostings(newest.reader(), field);
        }
    }

    private static long likelyBytesOf(Terms terms) throws IOException {
        return POSTING_BYTES * terms.getSumDocFreq() + (2 + LIKELY_TERM_BYTES + 3 * Integer.BYTES) * terms.size();
    }

    static boolean suits(LeafReader segment, String field) throws IOException {
        Terms terms = Terms.getTerms(segment, field);
        long postings = terms.getSumDocFreq();
        return terms.size() > 0
                && segment.maxDoc() <= 1 << DOC_BITS
                && postings <= Math.max(FEW_POSTINGS, (long) MOST_POSTINGS_PER_DOCUMENT * terms.getDocCount())
                && likelyBytesOf(terms) <= START_MASK / 2;
    }

    FlatPostings(LeafReader segment, String field) throws IOException {
        Terms terms = Terms.getTerms(segment, field);
        byte[] norms = normsOf(segment, field);
        Postings.Norms adder = norms == null ? null : (docs, kinds) -> addNorms(norms, docs, kinds);
        this.hasKinds = norms != null || terms.getSumTotalTermFreq() > terms.getSumDocFreq();
        this.slots = new int[2 * Integer.highestOneBit(Math.toIntExact(terms.size() + terms.size() / 2))];

        // Long terms, and all that come once it has twice its likely size, are left to the files.
        int mostBytes = Math.toIntExact(2 * likelyBytesOf(terms));
        List<Postings> kept = new ArrayList<>();
        BytesRefBuilder out = new BytesRefBuilder();
        out.grow(mostBytes / 3);
        PostingsEnum docs = null;
        TermsEnum each = terms.iterator();
        while (each.next() != null && out.length() < mostBytes) {
            BytesRef term = each.term();
            if (term.length > MOST_TERM_BYTES) {
                continue;
            }
            enter(term.hashCode(), out.length());
            int count = each.docFreq();
            boolean listed = count <= MOST_LISTED
                    && Postings.isListed(count, segment.maxDoc())
                    && each.totalTermFreq() - count < Postings.HIGH_FREQUENCY - 1;
            out.append((byte) term.length);
            out.append(term);
            out.append((byte) (listed ? count : 0));
            if (listed) {
                docs = each.postings(docs, PostingsEnum.FREQS);
                list(docs, count, norms, out);
            } else {
                append(kept.size(), Integer.BYTES, out);
                kept.add(Postings.load(each, segment.maxDoc(), adder));
            }
        }
        this.complete = out.length() < mostBytes;
        this.entries = Arrays.copyOf(out.bytes(), out.length() + Long.BYTES);
        this.whole = kept.toArray(Postings[]::new);
    }

    private static byte @Nullable [] normsOf(LeafReader segment, String field) throws IOException {
        if (!segment.getFieldInfos().fieldInfo(field).hasNorms()) {
            return null;
        }
        byte[] norms = new byte[segment.maxDoc()];
        new BuiltValues(segment, field, BuiltValues.Form.NORMS)
                .forEach((doc, values, count) -> norms[doc] = (byte) values[0]);
        return norms;
    }

    private static void addNorms(byte[] norms, int[] docs, char[] kinds) {
        for (int i = 0; i < docs.length; i++) {
            kinds[i] |= (char) Byte.toUnsignedInt(norms[docs[i]]);
        }
    }

    private void enter(int hash, int start) {
        int slot = hash & (slots.length - 1);
        while (slots[slot] != 0) {
            slot = (slot + 1) & (slots.length - 1);
        }
        slots[slot] = (hash & ~START_MASK) | (start + 1);
    }

    private static void list(PostingsEnum docs, int count, byte @Nullable [] norms, BytesRefBuilder out)
            throws IOException {
        for (int i = 0; i < count; i++) {
            int doc = docs.nextDoc();
            long kind = Postings.kindOf(docs.freq(), norms == null ? 0 : Byte.toUnsignedInt(norms[doc]));
            append((kind << DOC_BITS) | doc, POSTING_BYTES, out);
        }
    }

    private static void append(long number, int bytes, BytesRefBuilder out) {
        out.grow(out.length() + Long.BYTES);
        BitUtil.VH_LE_LONG.set(out.bytes(), out.length(), number);
        out.setLength(out.length() + bytes);
    }

    private long numberAt(int start) {
        return (long) BitUtil.VH_LE_LONG.get(entries, start);
    }

    @Override
    public long bytes() {
        return 4L * slots.length
                + entries.length
                + Arrays.stream(whole).mapToLong(Postings::bytes).sum();
    }

    /** Reads where each of some probably has a term, and returns a number of no meaning. */
    static int touch(@Nullable FlatPostings[] all, int hash) {
        int read = 0;
        for (FlatPostings flat : all) {
            read += flat == null ? 0 : flat.slots[hash & (flat.slots.length - 1)];
        }
        for (FlatPostings flat : all) {
            if (flat != null) {
                int start = flat.slots[flat.likelySlot(hash, hash)] & START_MASK;
                read += flat.entries[start] + flat.entries[Math.min(start + LINE_BYTES, flat.entries.length - 1)];
            }
        }
        return read;
    }

    /** The first from a slot on that is empty, or has these bits of a hash. */
    private int likelySlot(int from, int hash) {
        int slot = from & (slots.length - 1);
        while (slots[slot] != 0 && ((slots[slot] ^ hash) & ~START_MASK) != 0) {
            slot = (slot + 1) & (slots.length - 1);
        }
        return slot;
    }

    /** Null if the term has to be read from the files. */
    @Nullable
    Postings find(BytesRef term) {
        int hash = term.hashCode();
        for (int slot = likelySlot(hash, hash); slots[slot] != 0; slot = likelySlot(slot + 1, hash)) {
            int start = slots[slot] & START_MASK;
            if (Arrays.equals(
                    entries,
                    start,
                    start + Byte.toUnsignedInt(entries[start - 1]),
                    term.bytes,
                    term.offset,
                    term.offset + term.length)) {
                return postingsAt(start + term.length);
            }
        }
        return complete && term.length <= MOST_TERM_BYTES ? Postings.ABSENT : null;
    }

    private Postings postingsAt(int start) {
        int count = Byte.toUnsignedInt(entries[start]);
        if (count == 0) {
            return whole[(int) numberAt(start + 1)];
        }
        int[] docs = new int[count];
        char[] kinds = new char[hasKinds ? count : 0];
        for (int i = 0; i < count; i++) {
            long posting = numberAt(start + 1 + i * POSTING_BYTES);
            docs[i] = (int) posting & ((1 << DOC_BITS) - 1);
            if (hasKinds) {
                kinds[i] = (char) (posting >>> DOC_BITS);
            }
        }
        return Postings.listed(docs, kinds);
    }
}
