package dev.shardlog.index.search;

import dev.shardlog.index.columns.ColumnReader;
import dev.shardlog.index.columns.DocSet;
import dev.shardlog.index.columns.Ranges;
import dev.shardlog.index.matching.Postings;
import dev.shardlog.index.matching.SearchedSegment;
import dev.shardlog.index.matching.TermLookup;
import dev.shardlog.index.matching.Wanted;
import dev.shardlog.query.model.Statistics;
import java.io.IOException;
import java.util.Arrays;
import java.util.List;
import org.apache.lucene.index.DocValues;
import org.apache.lucene.index.SortedSetDocValues;
import org.apache.lucene.index.Term;
import org.apache.lucene.index.Terms;
import org.apache.lucene.search.DocIdSetIterator;
import org.apache.lucene.util.BitSetIterator;
import org.apache.lucene.util.FixedBitSet;

/**
 * Counts the terms and fields of a segment without the replaced and deleted documents that Lucene's own figures include,
 * and with the values that have changed. The counts are exact, so no score depends on how documents lie in segments, which
 * differs between replicas, and changes with the writes to any index.
 */
final class LiveCounts {
    private static final int BATCH = 2048;

    private record SizeKey(String field) {}

    private record WholeSizeKey(String field) {}

    private interface Batches {
        void take(int[] docs, int count) throws IOException;
    }

    private LiveCounts() {}

    static long frequency(List<SearchedSegment> segments, Term term) throws IOException {
        Postings[] each = TermLookup.inEach(segments, term);
        long sum = 0;
        for (int i = 0; i < each.length; i++) {
            sum += frequency(segments.get(i), term, each[i].docs());
        }
        return sum;
    }

    static long frequency(SearchedSegment segment, Term term) throws IOException {
        return frequency(segment, term, segment.postings(term).docs());
    }

    private static long frequency(SearchedSegment segment, Term term, DocSet built) throws IOException {
        long[] frequency = {liveAmong(segment, built)};
        if (segment.changed(term.field()).count() == 0) {
            return frequency[0];
        }
        ColumnReader column = segment.column(term.field(), true);
        Ranges wanted = Wanted.terms(List.of(term.bytes())).ranges().apply(column);
        int[] having = new int[BATCH];
        forChanged(segment, term.field(), (docs, count) -> {
            column.read(docs, count, batch -> frequency[0] += wanted.select(batch, having, 0));
            for (int i = 0; i < count; i++) {
                frequency[0] -= built.contains(docs[i]) ? 1 : 0;
            }
        });
        return frequency[0];
    }

    /** How often live documents have a term after the first time. */
    static long repeats(SearchedSegment segment, Term term) throws IOException {
        return segment.postings(term).repeatsAmong(segment.leaf().live());
    }

    private static long liveAmong(SearchedSegment segment, DocSet docs) {
        FixedBitSet live = segment.leaf().live();
        if (segment.leaf().liveCount() == segment.maxDoc()) {
            return docs.count();
        }
        return switch (docs) {
            case DocSet.Marked marked -> FixedBitSet.intersectionCount(marked.bits(), live);
            case DocSet.Listed(int[] listed) -> markedAmong(live.getBits(), listed);
        };
    }

    private static long markedAmong(long[] words, int[] docs) {
        long count = 0;
        for (int doc : docs) {
            count += (words[doc >> 6] >>> doc) & 1;
        }
        return count;
    }

    static Statistics.Size size(SearchedSegment segment, String field) throws IOException {
        Statistics.Size size = builtSize(segment, field);
        if (segment.changed(field).count() == 0) {
            return size;
        }
        long[] more = new long[2];
        ColumnReader column = segment.column(field, true);
        SortedSetDocValues built = DocValues.getSortedSet(segment.reader(), field);
        forChanged(segment, field, (docs, count) -> {
            column.read(docs, count, batch -> {
                for (int i = 0; i < batch.size; i++) {
                    more[0] += i == 0 || batch.docs[i] != batch.docs[i - 1] ? 1 : 0;
                }
                more[1] += batch.size;
            });
            for (int i = 0; i < count; i++) {
                if (built.advanceExact(docs[i])) {
                    more[0]--;
                    more[1] -= built.docValueCount();
                }
            }
        });
        return size.plus(new Statistics.Size(more[0], more[1]));
    }

    private static Statistics.Size builtSize(SearchedSegment segment, String field) throws IOException {
        Statistics.Size whole = segment.cached(
                new WholeSizeKey(field),
                () -> {
                    Terms terms = Terms.getTerms(segment.reader(), field);
                    return new Statistics.Size(terms.getDocCount(), terms.getSumTotalTermFreq());
                },
                any -> 0);
        if (whole.documents() == 0 || segment.leaf().liveCount() == segment.maxDoc()) {
            return whole;
        }
        return segment.cached(new SizeKey(field), () -> new FieldSize(segment.reader(), field), FieldSize::bytes)
                .among(segment.leaf().live());
    }

    /** The live documents whose values of a field may have changed, rising. */
    private static void forChanged(SearchedSegment segment, String field, Batches batches) throws IOException {
        FixedBitSet live = segment.leaf().live();
        switch (segment.changed(field)) {
            case DocSet.Listed(int[] all) -> {
                int[] docs = Arrays.stream(all).filter(live::get).toArray();
                for (int from = 0; from < docs.length; from += BATCH) {
                    int to = Math.min(docs.length, from + BATCH);
                    batches.take(Arrays.copyOfRange(docs, from, to), to - from);
                }
            }
            case DocSet.Marked(FixedBitSet bits, int _) -> {
                int[] docs = new int[BATCH];
                int count = 0;
                DocIdSetIterator all = new BitSetIterator(bits, 0);
                for (int doc = all.nextDoc(); doc != DocIdSetIterator.NO_MORE_DOCS; doc = all.nextDoc()) {
                    docs[count] = doc;
                    count += live.get(doc) ? 1 : 0;
                    if (count == BATCH) {
                        batches.take(docs, count);
                        count = 0;
                    }
                }
                batches.take(docs, count);
            }
        }
    }
}
