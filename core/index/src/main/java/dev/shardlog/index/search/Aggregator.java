package dev.shardlog.index.search;

import static java.util.Objects.requireNonNull;

import dev.shardlog.query.model.Aggregation;
import dev.shardlog.query.model.Aggregation.Bucket;
import dev.shardlog.query.model.Aggregation.Partial;
import dev.shardlog.query.model.Column;
import dev.shardlog.query.model.Key;
import dev.shardlog.query.model.Search;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.DoubleSummaryStatistics;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.apache.lucene.index.LeafReaderContext;
import org.apache.lucene.search.DocIdSet;
import org.apache.lucene.search.DocIdSetIterator;
import org.apache.lucene.search.Query;
import org.apache.lucene.util.Bits;
import org.apache.lucene.util.DocIdSetBuilder;
import org.apache.lucene.util.FixedBitSet;
import org.jspecify.annotations.Nullable;

/**
 * Computes the aggregations of one search, a level at a time: it divides a set of documents into buckets, chooses
 * among them, and only then goes into those chosen. So nesting does not multiply the buckets that are held.
 */
final class Aggregator {
    private static final int STEPS_TO_OPEN_A_SEGMENT = 50;
    private static final int STEPS_PER_CHARGE = 1 << 16;
    private static final int BUCKET_BYTES = 128;
    private static final int DOCUMENT_SET_BYTES = 256;
    private static final int PARTIAL_BYTES = 128;

    /** Takes a column, and the chosen documents of its segment, starting with the one that they are at. */
    private interface SegmentReader {
        void read(Columns values, DocIdSetIterator docs, LeafReaderContext segment) throws IOException;
    }

    /** Takes the next of a document's values. */
    private interface ValueReader {
        void readOne(Columns values, int doc) throws IOException;
    }

    private final Scoring searcher;
    private final Search search;
    private final TermKeys termKeys;
    private final int maxDoc;
    private final Budget budget;
    private int buckets;

    Aggregator(Scoring searcher, Search search, TermKeys termKeys, Budget budget) {
        this.budget = budget;
        this.searcher = searcher;
        this.search = search;
        this.termKeys = termKeys;
        // Lucene's sets of documents need room for one at least.
        this.maxDoc = Math.max(1, searcher.getIndexReader().maxDoc());
    }

    List<Partial> run(Search.Scope scope, Translator translator, Query query) throws IOException {
        return search.aggregations().isEmpty()
                ? List.of()
                : new Pass(scope, translator).all(search.aggregations(), matches(query));
    }

    private DocIdSet matches(Query query) throws IOException {
        DocIdSet found = searcher.search(query, new Matches(maxDoc));
        budget.spend(found.iterator().cost());
        return found;
    }

    private void read(Columns values, DocIdSetIterator docs, LeafReaderContext segment, ValueReader reader)
            throws IOException {
        int end = segment.docBase + segment.reader().maxDoc();
        int steps = 0;
        for (int doc = docs.docID(); doc < end; doc = docs.nextDoc()) {
            int count = values.moveTo(doc - segment.docBase);
            steps += 1 + count;
            if (steps >= STEPS_PER_CHARGE) {
                budget.spend(steps);
                steps = 0;
            }
            for (int i = 0; i < count; i++) {
                reader.readOne(values, doc);
            }
        }
        budget.spend(steps);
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
            budget.hold(BUCKET_BYTES + key.termBytes() + (keepsDocuments ? DOCUMENT_SET_BYTES : 0));
        }

        void add(int doc) {
            if (doc == lastDoc) {
                return;
            }
            lastDoc = doc;
            documents++;
            if (docs != null) {
                // The set is a list of ints until it holds one document in 128, and then a bit for every document.
                budget.hold(
                        documents < maxDoc / 128
                                ? 2 * Integer.BYTES
                                : documents == maxDoc / 128 ? maxDoc / Byte.SIZE : 0);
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
                long heldBefore = budget.heldBytes() - filterBytes();
                budget.spend((long) STEPS_TO_OPEN_A_SEGMENT
                        * searcher.getLeafContexts().size());
                budget.keep(PARTIAL_BYTES);
                results.add(one(aggregation, docs));
                budget.hold(heldBefore + filterBytes() - budget.heldBytes());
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
                    if (aggregation.children().isEmpty() && terms.column().hasTerms()) {
                        count(terms, docs, tally);
                    } else {
                        forEachValue(
                                terms.column(),
                                terms.missing(),
                                docs,
                                (values, doc) -> tally.apply(values.nextKey()).add(doc));
                    }
                    if (terms.minDocuments() == 0) {
                        DocIdSet everything =
                                matches(translator.translate(new dev.shardlog.query.model.Query.All(), false));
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
                    Edges edges = new Edges(ranges.column(), scope.index());
                    forEachValue(ranges.column(), ranges.missing(), docs, (values, doc) -> {
                        long number = values.nextNumber();
                        budget.spend(ranges.spans().size() / 8);
                        for (int i = 0; i < ranges.spans().size(); i++) {
                            if (edges.isWithin(ranges.spans().get(i), number)) {
                                bySpan.get(i).add(doc);
                            }
                        }
                    });
                }
                case Aggregation.Histogram histogram -> {
                    Edges edges = new Edges(histogram.column(), scope.index());
                    forEachValue(
                            histogram.column(),
                            histogram.missing(),
                            docs,
                            (values, doc) -> tally.apply(Key.ofReal(edges.stepOf(histogram, values.nextNumber())))
                                    .add(doc));
                }
                case Aggregation.Filter filter -> {
                    Bits passes = filter(filter.slot());
                    Tally only = tally.apply(Key.of(0));
                    DocIdSetIterator each = docs.iterator();
                    budget.spend(each.cost());
                    for (int doc = each.nextDoc(); doc != DocIdSetIterator.NO_MORE_DOCS; doc = each.nextDoc()) {
                        if (passes.get(doc)) {
                            only.add(doc);
                        }
                    }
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
                budget.keep(BUCKET_BYTES + tally.key.termBytes());
                done.add(new Bucket(
                        tally.key,
                        tally.documents,
                        tally.docs == null ? List.of() : all(children, tally.docs.build())));
            }
            return done;
        }

        /** The usual facet. Each segment counts by its own numbers for the terms, and only the sums meet. */
        private void count(Aggregation.Terms terms, DocIdSet docs, Function<Key, Tally> tally) throws IOException {
            // A small bucket must not pay for a large table.
            long mostTerms = 8 * docs.iterator().cost();
            forEachSegment(terms.column(), terms.missing(), docs, true, (values, each, segment) -> {
                if (!values.remembersEveryTerm() || values.termCount() > mostTerms) {
                    synchronized (this) {
                        read(
                                values,
                                each,
                                segment,
                                (same, doc) -> tally.apply(values.nextKey()).add(doc));
                    }
                    return;
                }
                // The first is for the documents that have no term.
                int[] counts = new int[1 + values.termCount()];
                read(values, each, segment, (same, doc) -> counts[1 + values.nextTerm()]++);
                synchronized (this) {
                    for (int place = 0; place < counts.length; place++) {
                        if (counts[place] > 0) {
                            tally.apply(values.keyOf(place - 1)).documents += counts[place];
                        }
                    }
                }
            });
        }

        private Partial summarize(Aggregation.Metric metric, DocIdSet docs) throws IOException {
            boolean onlyCounts = metric.figure() == Aggregation.Figure.COUNT;
            // They are added in one order, so that rounding does not depend on the threads.
            Map<Integer, DoubleSummaryStatistics> bySegment = new ConcurrentSkipListMap<>();
            forEachSegment(metric.column(), metric.missing(), docs, true, (values, each, segment) -> {
                DoubleSummaryStatistics part = new DoubleSummaryStatistics();
                read(values, each, segment, (same, doc) -> part.accept(onlyCounts ? 0 : values.nextValue()));
                bySegment.put(segment.ord, part);
            });
            DoubleSummaryStatistics sum = new DoubleSummaryStatistics();
            bySegment.values().forEach(sum::combine);
            return new Partial(
                    List.of(), 0, 0, new Aggregation.Summary(sum.getCount(), sum.getMin(), sum.getMax(), sum.getSum()));
        }

        private void forEachValue(Column column, @Nullable Key missing, DocIdSet docs, ValueReader reader)
                throws IOException {
            forEachSegment(
                    column, missing, docs, false, (values, each, segment) -> read(values, each, segment, reader));
        }

        /** @param shared whether several threads may run the reader at once */
        private void forEachSegment(
                Column column, @Nullable Key missing, DocIdSet docs, boolean shared, SegmentReader reader)
                throws IOException {
            long count = docs.iterator().cost();
            searcher.workers().run(searcher.getLeafContexts(), shared ? count : 0, docs::iterator, (segment, each) -> {
                int first = each.docID() < segment.docBase ? each.advance(segment.docBase) : each.docID();
                if (first - segment.docBase < segment.reader().maxDoc()) {
                    Columns values = new Columns(segment.reader(), scope.index(), column, missing, count, termKeys);
                    reader.read(values, each, segment);
                }
            });
        }

        /** A filter is run once, however many buckets it is within. */
        private Bits filter(int slot) throws IOException {
            Bits known = filters.get(slot);
            if (known != null) {
                return known;
            }
            budget.hold(maxDoc / Byte.SIZE);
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
