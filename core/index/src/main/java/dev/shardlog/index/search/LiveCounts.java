package dev.shardlog.index.search;

import dev.shardlog.index.store.Schema;
import dev.shardlog.query.model.Statistics;
import java.io.IOException;
import java.util.Collections;
import java.util.Map;
import java.util.WeakHashMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.IntStream;
import org.apache.lucene.index.IndexReader;
import org.apache.lucene.index.LeafReader;
import org.apache.lucene.index.LeafReaderContext;
import org.apache.lucene.index.NumericDocValues;
import org.apache.lucene.index.PostingsEnum;
import org.apache.lucene.index.SortedSetDocValues;
import org.apache.lucene.index.Term;
import org.apache.lucene.index.Terms;
import org.apache.lucene.index.TermsEnum;
import org.apache.lucene.search.DocIdSetIterator;
import org.apache.lucene.util.Bits;
import org.apache.lucene.util.SmallFloat;

/**
 * Counts terms and fields without the replaced and deleted documents that Lucene's own figures include. Those can be
 * nearly half of a segment, are mostly copies of the hottest documents, and differ between replicas. Any lane may call.
 */
final class LiveCounts {
    /** Up to this many documents of a segment are checked one by one. Past it, a count is an estimate. */
    static final int EXACT_UP_TO = 2048;

    /** By segment, as of some deletions, and field. */
    private final Map<IndexReader.CacheKey, Map<String, Statistics.Size>> sizes =
            Collections.synchronizedMap(new WeakHashMap<>());

    /** By segment and field. Deletions do not change a sample, so a refresh costs only a look at its documents. */
    private final Map<IndexReader.CacheKey, Map<String, Sample>> samples =
            Collections.synchronizedMap(new WeakHashMap<>());

    /** An even sample of the documents that have a field, or all of them if they are few, and their words there. */
    private record Sample(int[] docs, int[] words) {
        Statistics.Size among(Bits chosen) {
            long documents = 0;
            long allWords = 0;
            for (int i = 0; i < docs.length; i++) {
                if (words[i] > 0 && chosen.get(docs[i])) {
                    documents++;
                    allWords += words[i];
                }
            }
            return new Statistics.Size(documents, allWords);
        }
    }

    long frequency(IndexReader reader, Term term) throws IOException {
        double frequency = 0;
        for (LeafReaderContext leaf : reader.leaves()) {
            LeafReader segment = leaf.reader();
            Terms field = Terms.getTerms(segment, term.field());
            TermsEnum terms = field.iterator();
            if (!terms.seekExact(term.bytes())) {
                continue;
            }
            Bits live = segment.getLiveDocs();
            if (live == null || terms.docFreq() > EXACT_UP_TO) {
                // The share is the field's, since the segment also holds other indexes.
                frequency += terms.docFreq()
                        * ((double) size(segment, term.field(), field).documents() / field.getDocCount());
                continue;
            }
            PostingsEnum docs = terms.postings(null, PostingsEnum.NONE);
            for (int doc = docs.nextDoc(); doc != DocIdSetIterator.NO_MORE_DOCS; doc = docs.nextDoc()) {
                frequency += live.get(doc) ? 1 : 0;
            }
        }
        return Math.round(frequency);
    }

    Statistics.Size size(IndexReader reader, String field) throws IOException {
        Statistics.Size sum = new Statistics.Size(0, 0);
        for (LeafReaderContext leaf : reader.leaves()) {
            Terms terms = leaf.reader().terms(field);
            if (terms != null) {
                sum = sum.plus(size(leaf.reader(), field, terms));
            }
        }
        return sum;
    }

    private Statistics.Size size(LeafReader segment, String field, Terms terms) throws IOException {
        if (!segment.hasDeletions()) {
            return new Statistics.Size(terms.getDocCount(), terms.getSumTotalTermFreq());
        }
        Map<String, Statistics.Size> known =
                sizes.computeIfAbsent(segment.getReaderCacheHelper().getKey(), key -> new ConcurrentHashMap<>());
        Statistics.Size size = known.get(field);
        if (size == null) {
            size = measure(segment, field, terms);
            known.put(field, size);
        }
        return size;
    }

    /** Scales Lucene's totals by the live share of the sample. */
    private Statistics.Size measure(LeafReader segment, String field, Terms terms) throws IOException {
        Map<String, Sample> known =
                samples.computeIfAbsent(segment.getCoreCacheHelper().getKey(), key -> new ConcurrentHashMap<>());
        Sample sample = known.get(field);
        if (sample == null) {
            sample = sample(segment, field);
            known.put(field, sample);
        }
        Statistics.Size all = sample.among(new Bits.MatchAllBits(segment.maxDoc()));
        Statistics.Size alive = sample.among(segment.getLiveDocs());
        return new Statistics.Size(
                scale(terms.getDocCount(), alive.documents(), all.documents()),
                scale(terms.getSumTotalTermFreq(), alive.words(), all.words()));
    }

    private static Sample sample(LeafReader segment, String field) throws IOException {
        NumericDocValues norms = segment.getNormValues(field);
        SortedSetDocValues column = segment.getSortedSetDocValues(field);
        // A keyword with no column does not tell which documents have it, so those of its index stand in.
        DocIdSetIterator docs = norms != null
                ? norms
                : column != null
                        ? column
                        : segment.postings(new Term(Schema.INDEX, Schema.indexOf(field)), PostingsEnum.NONE);
        long stride = Math.max(1, Math.ceilDiv(docs.cost(), EXACT_UP_TO));
        IntStream.Builder sampled = IntStream.builder();
        IntStream.Builder words = IntStream.builder();
        for (long seen = 0; docs.nextDoc() != DocIdSetIterator.NO_MORE_DOCS; seen++) {
            if (seen % stride == 0) {
                sampled.add(docs.docID());
                // A norm holds the length of a text, exactly up to 40 words and rounded past that.
                words.add(
                        norms != null
                                ? SmallFloat.byte4ToInt((byte) norms.longValue())
                                : column != null ? column.docValueCount() : 1);
            }
        }
        return new Sample(sampled.build().toArray(), words.build().toArray());
    }

    private static long scale(long total, long alive, long all) {
        return all == 0 ? total : Math.round(total * ((double) alive / all));
    }
}
