package dev.shardlog.indexer.query;

import dev.shardlog.indexer.store.Schema;
import dev.shardlog.search.query.Statistics;
import java.io.IOException;
import java.util.Collections;
import java.util.Map;
import java.util.WeakHashMap;
import java.util.concurrent.ConcurrentHashMap;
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

    /** Scales Lucene's totals by the live share of an even sample, which is every document of a small segment. */
    private static Statistics.Size measure(LeafReader segment, String field, Terms terms) throws IOException {
        NumericDocValues norms = segment.getNormValues(field);
        SortedSetDocValues column = segment.getSortedSetDocValues(field);
        PostingsEnum ofIndex = segment.postings(new Term(Schema.INDEX, Schema.indexOf(field)), PostingsEnum.NONE);
        Bits live = segment.getLiveDocs();
        Statistics.Size all = new Statistics.Size(0, 0);
        Statistics.Size alive = all;
        for (int doc = 0; doc < segment.maxDoc(); doc += Math.ceilDiv(segment.maxDoc(), EXACT_UP_TO)) {
            int words = 1;
            if (norms != null) {
                // A norm holds the length of a text, exactly up to 40 words and rounded past that.
                words = norms.advanceExact(doc) ? SmallFloat.byte4ToInt((byte) norms.longValue()) : 0;
            } else if (column != null) {
                words = column.advanceExact(doc) ? column.docValueCount() : 0;
            } else if (ofIndex != null) {
                words = (ofIndex.docID() < doc ? ofIndex.advance(doc) : ofIndex.docID()) == doc ? 1 : 0;
            }
            Statistics.Size one = new Statistics.Size(Math.min(words, 1), words);
            all = all.plus(one);
            alive = live.get(doc) ? alive.plus(one) : alive;
        }
        return new Statistics.Size(
                scale(terms.getDocCount(), alive.documents(), all.documents()),
                scale(terms.getSumTotalTermFreq(), alive.words(), all.words()));
    }

    private static long scale(long total, long alive, long all) {
        return all == 0 ? total : Math.round(total * ((double) alive / all));
    }
}
