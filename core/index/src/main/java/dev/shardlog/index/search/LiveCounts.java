package dev.shardlog.index.search;

import static org.apache.lucene.search.DocIdSetIterator.NO_MORE_DOCS;

import dev.shardlog.index.columns.ColumnReader;
import dev.shardlog.index.columns.DocSet;
import dev.shardlog.index.columns.Ranges;
import dev.shardlog.index.matching.SearchedSegment;
import dev.shardlog.index.matching.Wanted;
import dev.shardlog.index.store.Schema;
import dev.shardlog.query.model.Statistics;
import java.io.IOException;
import java.lang.ref.WeakReference;
import java.util.Arrays;
import java.util.List;
import java.util.function.IntUnaryOperator;
import java.util.stream.IntStream;
import org.apache.lucene.index.DocValues;
import org.apache.lucene.index.LeafReader;
import org.apache.lucene.index.NumericDocValues;
import org.apache.lucene.index.PostingsEnum;
import org.apache.lucene.index.SortedSetDocValues;
import org.apache.lucene.index.Term;
import org.apache.lucene.index.Terms;
import org.apache.lucene.search.DocIdSetIterator;
import org.apache.lucene.util.FixedBitSet;
import org.apache.lucene.util.SmallFloat;
import org.jspecify.annotations.Nullable;

/**
 * Counts the terms and fields of a segment without the replaced and deleted documents that Lucene's own figures include,
 * and with the values that have changed. Dead documents can be nearly half of a segment, are mostly copies of the hottest
 * ones, and differ between replicas.
 */
final class LiveCounts {
    /** Up to this many documents of a segment are checked one by one. Past it, a count is an estimate. */
    static final int EXACT_UP_TO = 2048;

    private record SampleKey(String field) {}

    private record Measure(WeakReference<FixedBitSet> live, Statistics.Size size) {}

    /** An even sample of the documents that were built with a field, or all of them if they are few, and their words there. */
    private static final class Sample {
        private final Statistics.Size built;
        private final int[] docs;
        private final int[] words;
        private volatile @Nullable Measure last;

        Sample(LeafReader segment, String field) throws IOException {
            Terms terms = Terms.getTerms(segment, field);
            NumericDocValues norms = segment.getNormValues(field);
            SortedSetDocValues column = segment.getSortedSetDocValues(field);
            // A keyword with no column does not tell which documents have it, so those of its index stand in.
            DocIdSetIterator all = terms.getDocCount() == 0
                    ? DocIdSetIterator.empty()
                    : norms != null
                            ? norms
                            : column != null
                                    ? column
                                    : segment.postings(
                                            new Term(Schema.INDEX, Schema.indexOf(field)), PostingsEnum.NONE);
            long count = norms != null || column != null ? terms.getDocCount() : all.cost();
            long stride = Math.max(1, Math.ceilDiv(count, EXACT_UP_TO));
            IntStream.Builder sampled = IntStream.builder();
            IntStream.Builder lengths = IntStream.builder();
            for (long seen = 0; all.nextDoc() != NO_MORE_DOCS; seen++) {
                if (seen % stride == 0) {
                    sampled.add(all.docID());
                    // A norm holds the length of a text, exactly up to 40 words and rounded past that.
                    lengths.add(
                            norms != null
                                    ? SmallFloat.byte4ToInt((byte) norms.longValue())
                                    : column != null ? column.docValueCount() : 1);
                }
            }
            this.built = new Statistics.Size(terms.getDocCount(), terms.getSumTotalTermFreq());
            this.docs = sampled.build().toArray();
            this.words = lengths.build().toArray();
        }

        /** Scales Lucene's totals by the live share of the sample. */
        @SuppressWarnings("ReferenceEquality")
        Statistics.Size among(FixedBitSet live) {
            Measure known = last;
            if (known != null && known.live().get() == live) {
                return known.size();
            }
            long allDocuments = 0;
            long allWords = 0;
            long liveDocuments = 0;
            long liveWords = 0;
            for (int i = 0; i < docs.length; i++) {
                int has = words[i] > 0 ? 1 : 0;
                int alive = live.get(docs[i]) ? has : 0;
                allDocuments += has;
                allWords += words[i];
                liveDocuments += alive;
                liveWords += (long) alive * words[i];
            }
            Statistics.Size size = new Statistics.Size(
                    scale(built.documents(), liveDocuments, allDocuments), scale(built.words(), liveWords, allWords));
            last = new Measure(new WeakReference<>(live), size);
            return size;
        }

        private static long scale(long total, long alive, long all) {
            return all == 0 ? total : Math.round(total * ((double) alive / all));
        }
    }

    /** Some live documents whose values of a field have changed. Each stands for {@code weight} of them. */
    private record Changed(int[] docs, int weight) {
        static Changed in(SearchedSegment segment, String field) {
            DocSet changed = segment.changed(field);
            int stride = Math.max(1, Math.ceilDiv(changed.count(), EXACT_UP_TO));
            IntStream docs = switch (changed) {
                case DocSet.Listed(int[] all) ->
                    IntStream.range(0, Math.ceilDiv(all.length, stride)).map(i -> all[i * stride]);
                case DocSet.Marked(FixedBitSet bits, int _) -> {
                    IntUnaryOperator from = doc -> doc < bits.length() ? bits.nextSetBit(doc) : NO_MORE_DOCS;
                    yield stride == 1
                            ? IntStream.iterate(
                                    from.applyAsInt(0), doc -> doc != NO_MORE_DOCS, doc -> from.applyAsInt(doc + 1))
                            : IntStream.range(0, Math.ceilDiv(bits.length(), stride))
                                    .map(i -> i * stride)
                                    .filter(bits::get);
                }
            };
            return new Changed(docs.filter(segment.leaf().live()::get).toArray(), stride);
        }
    }

    private LiveCounts() {}

    static double frequency(SearchedSegment segment, Term term) throws IOException {
        DocSet built = segment.postings(term).docs();
        double frequency = liveAmong(segment, term.field(), built);
        if (segment.changed(term.field()).count() == 0) {
            return frequency;
        }
        Changed changed = Changed.in(segment, term.field());
        ColumnReader column = segment.column(term.field(), true);
        Ranges wanted = Wanted.terms(List.of(term.bytes())).ranges().apply(column);
        int[] having = new int[changed.docs().length];
        int[] now = new int[1];
        column.read(changed.docs(), having.length, batch -> now[0] = wanted.select(batch, having, now[0]));
        long before = Arrays.stream(changed.docs()).filter(built::contains).count();
        return Math.max(0, frequency + (now[0] - before) * changed.weight());
    }

    private static double liveAmong(SearchedSegment segment, String field, DocSet docs) throws IOException {
        FixedBitSet live = segment.leaf().live();
        if (docs.count() == 0 || segment.leaf().liveCount() == segment.maxDoc()) {
            return docs.count();
        }
        if (docs.count() > EXACT_UP_TO) {
            // The share is the field's, since the segment also holds other indexes.
            Sample sample = sampleOf(segment, field);
            return docs.count() * ((double) sample.among(live).documents() / sample.built.documents());
        }
        return switch (docs) {
            case DocSet.Marked marked -> FixedBitSet.intersectionCount(marked.bits(), live);
            case DocSet.Listed(int[] listed) -> {
                int count = 0;
                for (int doc : listed) {
                    count += live.get(doc) ? 1 : 0;
                }
                yield count;
            }
        };
    }

    static Statistics.Size size(SearchedSegment segment, String field) throws IOException {
        Statistics.Size size = sampleOf(segment, field).among(segment.leaf().live());
        if (segment.changed(field).count() == 0) {
            return size;
        }
        Changed changed = Changed.in(segment, field);
        long[] more = new long[2];
        segment.column(field, true).read(changed.docs(), changed.docs().length, batch -> {
            more[0] += Arrays.stream(batch.docs, 0, batch.size).distinct().count();
            more[1] += batch.size;
        });
        SortedSetDocValues built = DocValues.getSortedSet(segment.reader(), field);
        for (int doc : changed.docs()) {
            if (built.advanceExact(doc)) {
                more[0]--;
                more[1] -= built.docValueCount();
            }
        }
        return new Statistics.Size(
                Math.max(0, size.documents() + more[0] * changed.weight()),
                Math.max(0, size.words() + more[1] * changed.weight()));
    }

    private static Sample sampleOf(SearchedSegment segment, String field) throws IOException {
        return segment.cached(
                new SampleKey(field), () -> new Sample(segment.reader(), field), sample -> 8L * sample.docs.length);
    }
}
