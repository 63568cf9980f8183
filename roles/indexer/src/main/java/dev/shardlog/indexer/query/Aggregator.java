package dev.shardlog.indexer.query;

import static java.util.Objects.requireNonNull;

import dev.shardlog.runtime.Failure;
import dev.shardlog.search.query.Aggregation;
import dev.shardlog.search.query.Aggregation.Bucket;
import dev.shardlog.search.query.Aggregation.Partial;
import dev.shardlog.search.query.Column;
import dev.shardlog.search.query.Key;
import dev.shardlog.search.query.Search;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.DoubleSummaryStatistics;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.apache.lucene.index.LeafReaderContext;
import org.apache.lucene.search.DocIdSet;
import org.apache.lucene.search.DocIdSetIterator;
import org.apache.lucene.search.IndexSearcher;
import org.apache.lucene.search.Query;
import org.apache.lucene.search.ScoreMode;
import org.apache.lucene.search.Scorer;
import org.apache.lucene.search.Weight;
import org.apache.lucene.util.Bits;
import org.apache.lucene.util.DocIdSetBuilder;
import org.apache.lucene.util.FixedBitSet;
import org.jspecify.annotations.Nullable;

/**
 * Computes the aggregations of one search, a level at a time: it divides a set of documents into buckets, chooses
 * among them, and only then goes into those chosen. So nesting does not multiply the buckets that are held.
 */
public final class Aggregator {
    private static final long MAX_HELD_BYTES = 128 << 20;

    /** A step is visiting a document or reading a value. Counting them bounds the time without a clock. */
    private static final long MAX_STEPS = 200_000_000;

    private static final int STEPS_TO_OPEN_A_SEGMENT = 50;
    private static final int BUCKET_BYTES = 128;
    private static final int DOCUMENT_SET_BYTES = 256;

    private interface Visitor {
        void visit(int doc) throws IOException;
    }

    private final IndexSearcher searcher;
    private final Search search;
    private final int maxDoc;
    private long heldBytes;
    private long steps;
    private int buckets;

    public Aggregator(IndexSearcher searcher, Search search) {
        this.searcher = searcher;
        this.search = search;
        this.maxDoc = searcher.getIndexReader().maxDoc();
    }

    public List<Partial> run(Search.Scope scope, Translator translator, Query query) throws IOException {
        return search.aggregations().isEmpty()
                ? List.of()
                : new Pass(scope, translator).all(search.aggregations(), matches(query));
    }

    private DocIdSet matches(Query query) throws IOException {
        DocIdSetBuilder found = new DocIdSetBuilder(maxDoc);
        Weight weight = searcher.createWeight(searcher.rewrite(query), ScoreMode.COMPLETE_NO_SCORES, 1);
        for (LeafReaderContext leaf : searcher.getLeafContexts()) {
            Scorer scorer = weight.scorer(leaf);
            Bits live = leaf.reader().getLiveDocs();
            forEach(scorer == null ? DocIdSetIterator.empty() : scorer.iterator(), doc -> {
                if (live == null || live.get(doc)) {
                    found.grow(1).add(leaf.docBase + doc);
                }
            });
        }
        return found.build();
    }

    private void forEach(DocIdSetIterator docs, Visitor visitor) throws IOException {
        for (int doc = docs.nextDoc(); doc != DocIdSetIterator.NO_MORE_DOCS; doc = docs.nextDoc()) {
            spend(1);
            visitor.visit(doc);
        }
    }

    private void spend(long work) {
        steps += work;
        if (steps > MAX_STEPS) {
            throw Failure.invalid("the aggregations read over " + MAX_STEPS
                    + " documents and values on one indexer, which is the limit");
        }
    }

    private void hold(long bytes) {
        heldBytes += bytes;
        if (heldBytes > MAX_HELD_BYTES) {
            throw Failure.invalid(
                    "the aggregations need over " + (MAX_HELD_BYTES >> 20)
                            + " MiB on one indexer, which is the limit; narrow the query, or group by a field with fewer values");
        }
    }

    /** A bucket that is being filled. */
    private final class Tally {
        final Key key;
        final @Nullable DocIdSetBuilder docs;
        long documents;
        private int lastDoc = -1;

        Tally(Key key, boolean keepsDocuments) {
            this.key = key;
            this.docs = keepsDocuments ? new DocIdSetBuilder(maxDoc) : null;
            hold(BUCKET_BYTES
                    + (key.term() == null ? 0 : 2L * key.term().length())
                    + (keepsDocuments ? DOCUMENT_SET_BYTES : 0));
        }

        void add(int doc) {
            if (doc == lastDoc) {
                return;
            }
            lastDoc = doc;
            documents++;
            if (docs != null) {
                // The set is a list of ints until it holds one document in 128, and then a bit for every document.
                hold(documents < maxDoc / 128 ? 2 * Integer.BYTES : documents == maxDoc / 128 ? maxDoc / Byte.SIZE : 0);
                docs.grow(1).add(doc);
            }
        }

        Bucket counted() {
            return new Bucket(key, documents, List.of());
        }
    }

    /** The aggregations of one index. */
    private final class Pass {
        private final Search.Scope scope;
        private final Translator translator;
        private final Map<Integer, Bits> filters = new HashMap<>();

        Pass(Search.Scope scope, Translator translator) {
            this.scope = scope;
            this.translator = translator;
        }

        List<Partial> all(List<Aggregation> aggregations, DocIdSet docs) throws IOException {
            List<Partial> results = new ArrayList<>();
            for (Aggregation aggregation : aggregations) {
                long heldBefore = heldBytes - filterBytes();
                spend((long) STEPS_TO_OPEN_A_SEGMENT
                        * searcher.getLeafContexts().size());
                results.add(one(aggregation, docs));
                heldBytes = heldBefore + filterBytes();
            }
            return results;
        }

        private Partial one(Aggregation aggregation, DocIdSet docs) throws IOException {
            Map<Key, Tally> tallies = new HashMap<>();
            Function<Key, Tally> create =
                    key -> new Tally(key, !aggregation.children().isEmpty());
            Function<Key, Tally> tally = key -> tallies.computeIfAbsent(key, create);
            switch (aggregation.shape()) {
                case Aggregation.Metric metric -> {
                    return summarize(metric, docs);
                }
                case Aggregation.Terms terms -> {
                    forEachValue(
                            terms.column(),
                            terms.missing(),
                            docs,
                            (values, doc) -> tally.apply(values.nextKey()).add(doc));
                    if (terms.minDocuments() == 0) {
                        DocIdSet everything =
                                matches(translator.translate(new dev.shardlog.search.query.Query.All(), false));
                        forEachValue(terms.column(), terms.missing(), everything, (values, doc) -> {
                            var _ = tally.apply(values.nextKey());
                        });
                    }
                    return choose(terms, aggregation.children(), tallies);
                }
                case Aggregation.Ranges ranges -> {
                    List<Tally> bySpan = IntStream.range(0, ranges.spans().size())
                            .mapToObj(Key::of)
                            .map(tally)
                            .toList();
                    forEachValue(ranges.column(), ranges.missing(), docs, (values, doc) -> {
                        double value = values.nextValue();
                        spend(ranges.spans().size() / 8);
                        for (int i = 0; i < ranges.spans().size(); i++) {
                            if (ranges.spans().get(i).from() <= value
                                    && value < ranges.spans().get(i).to()) {
                                bySpan.get(i).add(doc);
                            }
                        }
                    });
                }
                case Aggregation.Histogram histogram ->
                    forEachValue(
                            histogram.column(),
                            histogram.missing(),
                            docs,
                            (values, doc) -> tally.apply(Key.ofReal(histogram.stepOf(values.nextValue())))
                                    .add(doc));
                case Aggregation.Filter filter -> {
                    Bits passes = filter(filter.slot());
                    Tally only = tally.apply(Key.of(0));
                    forEach(docs.iterator(), doc -> {
                        if (passes.get(doc)) {
                            only.add(doc);
                        }
                    });
                }
            }
            return Partial.of(descend(tallies.values(), aggregation.children()));
        }

        private Partial choose(Aggregation.Terms terms, List<Aggregation> children, Map<Key, Tally> tallies)
                throws IOException {
            List<Bucket> ranked = tallies.values().stream()
                    .map(Tally::counted)
                    .sorted(terms.roughOrder())
                    .toList();
            int kept = Math.min(ranked.size(), search.thorough() ? terms.thoroughCandidates() : terms.candidates());
            List<Bucket> rest = ranked.subList(kept, ranked.size());
            return new Partial(
                    descend(
                            ranked.subList(0, kept).stream()
                                    .map(bucket -> requireNonNull(tallies.get(bucket.key())))
                                    .toList(),
                            children),
                    rest.stream().mapToLong(Bucket::documents).sum(),
                    // A term with no documents may still be shown, so leaving one out is an error too.
                    rest.isEmpty() ? 0 : Math.max(1, rest.getFirst().documents()),
                    null);
        }

        private List<Bucket> descend(Collection<Tally> tallies, List<Aggregation> children) throws IOException {
            buckets += tallies.size();
            if (buckets > Aggregation.MAX_BUCKETS) {
                throw Aggregation.tooManyBuckets();
            }
            List<Bucket> done = new ArrayList<>();
            for (Tally tally : tallies) {
                done.add(new Bucket(
                        tally.key,
                        tally.documents,
                        tally.docs == null ? List.of() : all(children, tally.docs.build())));
            }
            return done;
        }

        private Partial summarize(Aggregation.Metric metric, DocIdSet docs) throws IOException {
            DoubleSummaryStatistics sum = new DoubleSummaryStatistics();
            boolean onlyCounts = metric.figure() == Aggregation.Figure.COUNT;
            forEachValue(
                    metric.column(),
                    metric.missing(),
                    docs,
                    (values, doc) -> sum.accept(onlyCounts ? 0 : values.nextValue()));
            return new Partial(
                    List.of(), 0, 0, new Aggregation.Summary(sum.getCount(), sum.getMin(), sum.getMax(), sum.getSum()));
        }

        private void forEachValue(Column column, @Nullable Key missing, DocIdSet docs, Columns.Reader reader)
                throws IOException {
            DocIdSetIterator each = docs.iterator();
            Columns values = new Columns(searcher.getLeafContexts(), scope.index(), column, missing, each.cost());
            forEach(each, doc -> {
                int count = values.moveTo(doc);
                spend(count);
                for (int i = 0; i < count; i++) {
                    reader.readOne(values, doc);
                }
            });
        }

        /** A filter is run once, however many buckets it is within. */
        private Bits filter(int slot) throws IOException {
            Bits known = filters.get(slot);
            if (known != null) {
                return known;
            }
            hold(maxDoc / Byte.SIZE);
            FixedBitSet passes = new FixedBitSet(maxDoc);
            passes.or(matches(translator.translate(scope.filters().get(slot), false))
                    .iterator());
            filters.put(slot, passes);
            return passes;
        }

        private long filterBytes() {
            return (long) filters.size() * (maxDoc / Byte.SIZE);
        }
    }
}
