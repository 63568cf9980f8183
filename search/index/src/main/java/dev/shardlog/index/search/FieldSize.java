package dev.shardlog.index.search;

import static org.apache.lucene.search.DocIdSetIterator.NO_MORE_DOCS;

import dev.shardlog.index.store.Schema;
import dev.shardlog.query.model.Statistics;
import java.io.IOException;
import java.util.Arrays;
import org.apache.lucene.index.DocValues;
import org.apache.lucene.index.LeafReader;
import org.apache.lucene.index.NumericDocValues;
import org.apache.lucene.index.PostingsEnum;
import org.apache.lucene.index.SortedSetDocValues;
import org.apache.lucene.index.Terms;
import org.apache.lucene.index.TermsEnum;
import org.apache.lucene.util.FixedBitSet;
import org.apache.lucene.util.SmallFloat;
import org.apache.lucene.util.packed.PackedInts;
import org.apache.lucene.util.packed.PackedLongValues;
import org.jspecify.annotations.Nullable;

/**
 * How many of a segment's live documents were built with a field, and their words there. Each count starts from the one before,
 * and reads only the documents that have died or come alive since. Any thread may call.
 */
final class FieldSize {
    /** Gives the words of rising documents. */
    private interface Lengths {
        long of(int doc) throws IOException;
    }

    private record Count(FixedBitSet live, long documents, long words) {}

    private final int maxDoc;

    /** By document. */
    private final PackedLongValues lengths;

    private volatile Count last;

    FieldSize(LeafReader segment, String field) throws IOException {
        Terms terms = Terms.getTerms(segment, field);
        PackedLongValues stored = storedLengths(segment, field, terms);
        this.maxDoc = segment.maxDoc();
        this.lengths = stored != null ? stored : countWords(terms, maxDoc);
        long documents = 0;
        for (PackedLongValues.Iterator each = lengths.iterator(); each.hasNext(); ) {
            documents += Long.signum(each.next());
        }
        FixedBitSet all = new FixedBitSet(maxDoc);
        all.set(0, maxDoc);
        this.last = new Count(all, documents, terms.getSumTotalTermFreq());
    }

    /** Null where only the postings tell: for a keyword with no column, and the long texts that release 0.3.0 indexed. */
    private static @Nullable PackedLongValues storedLengths(LeafReader segment, String field, Terms terms)
            throws IOException {
        if (segment.getNormValues(field) == null && segment.getSortedSetDocValues(field) == null) {
            return null;
        }
        Lengths stored = lengthsIn(segment, field);
        PackedLongValues.Builder packed = PackedLongValues.packedBuilder(PackedInts.COMPACT);
        long words = 0;
        for (int doc = 0; doc < segment.maxDoc(); doc++) {
            long length = stored.of(doc);
            packed.add(length);
            words += length;
        }
        return words == terms.getSumTotalTermFreq() ? packed.build() : null;
    }

    private static PackedLongValues countWords(Terms terms, int maxDoc) throws IOException {
        int[] counts = new int[maxDoc];
        PostingsEnum docs = null;
        for (TermsEnum each = terms.iterator(); each.next() != null; ) {
            docs = each.postings(docs, PostingsEnum.FREQS);
            for (int doc = docs.nextDoc(); doc != NO_MORE_DOCS; doc = docs.nextDoc()) {
                counts[doc] += docs.freq();
            }
        }
        PackedLongValues.Builder packed = PackedLongValues.packedBuilder(PackedInts.COMPACT);
        Arrays.stream(counts).forEach(packed::add);
        return packed.build();
    }

    long bytes() {
        return maxDoc / Byte.SIZE + lengths.ramBytesUsed();
    }

    /** @param live is never changed */
    @SuppressWarnings("ReferenceEquality")
    Statistics.Size among(FixedBitSet live) {
        Count count = last;
        if (count.live() != live) {
            count = recount(count, live);
            last = count;
        }
        return new Statistics.Size(count.documents(), count.words());
    }

    private Count recount(Count before, FixedBitSet live) {
        long documents = before.documents();
        long words = before.words();
        long[] then = before.live().getBits();
        long[] now = live.getBits();
        int end = FixedBitSet.bits2words(maxDoc);
        for (int word = 0, same; (same = Arrays.mismatch(then, word, end, now, word, end)) >= 0; word++) {
            word += same;
            for (long changed = then[word] ^ now[word]; changed != 0; changed &= changed - 1) {
                int doc = word * Long.SIZE + Long.numberOfTrailingZeros(changed);
                long length = live.get(doc) ? lengths.get(doc) : -lengths.get(doc);
                documents += Long.signum(length);
                words += length;
            }
        }
        return new Count(live, documents, words);
    }

    private static Lengths lengthsIn(LeafReader segment, String field) throws IOException {
        NumericDocValues norms = segment.getNormValues(field);
        if (norms == null) {
            SortedSetDocValues column = DocValues.getSortedSet(segment, field);
            return doc -> column.advanceExact(doc) ? column.docValueCount() : 0;
        }
        NumericDocValues rest = DocValues.getNumeric(segment, Schema.wordsPastNormOf(field));
        return doc -> !norms.advanceExact(doc)
                ? 0
                : SmallFloat.byte4ToInt((byte) norms.longValue()) + (rest.advanceExact(doc) ? rest.longValue() : 0);
    }
}
