package dev.shardlog.index.search;

import static java.util.Objects.requireNonNull;

import dev.shardlog.documents.values.Values;
import dev.shardlog.index.columns.Entries;
import dev.shardlog.index.matching.Clause;
import dev.shardlog.index.matching.Matcher;
import dev.shardlog.index.matching.SearchedSegment;
import dev.shardlog.index.matching.Window;
import dev.shardlog.index.store.Schema;
import dev.shardlog.query.model.Aggregation;
import dev.shardlog.query.model.Aggregation.Bucket;
import dev.shardlog.query.model.Aggregation.Partial;
import dev.shardlog.query.model.Column;
import dev.shardlog.query.model.Key;
import dev.shardlog.query.model.Search;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.DoubleSummaryStatistics;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.stream.IntStream;
import org.apache.lucene.internal.hppc.IntArrayList;
import org.apache.lucene.internal.hppc.IntIntHashMap;
import org.apache.lucene.util.FixedBitSet;
import org.apache.lucene.util.IOConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Computes the aggregations of one search, a level at a time: it counts a set of documents into buckets, chooses among
 * them, and only then divides the documents among those chosen. So nesting does not multiply the buckets that are held.
 */
final class Aggregator {
    private static final int STEPS_TO_OPEN_A_SEGMENT = 50;
    private static final int BUCKET_BYTES = 128;
    private static final int PARTIAL_BYTES = 128;

    /** A bucket, by its number in a {@link Grouping}. */
    private record Chosen(int number, Bucket counted) {}

    /** What an aggregation groups by. */
    private record Source(Column column, @Nullable Key missing, Grouping grouping) {}

    private final List<SearchedSegment> segments;
    private final Search search;
    private final SegmentWorkers workers;
    private final TermDictionaries dictionaries;
    private final Budget budget;
    private int buckets;

    Aggregator(
            List<SearchedSegment> segments,
            Search search,
            SegmentWorkers workers,
            TermDictionaries dictionaries,
            Budget budget) {
        this.segments = segments;
        this.search = search;
        this.workers = workers;
        this.dictionaries = dictionaries;
        this.budget = budget;
    }

    List<Partial> run(Search.Scope scope, Translator translator, Matches matches) throws IOException {
        if (search.aggregations().isEmpty()) {
            return List.of();
        }
        budget.spend(matches.count());
        return new Pass(scope, translator, matches).all(search.aggregations(), matches);
    }

    /** The aggregations of one index. */
    private final class Pass {
        private final Search.Scope scope;
        private final Translator translator;
        private final Matches root;

        /** By slot, and by the place of the segment. */
        private final Map<Integer, FixedBitSet[]> filters = new HashMap<>();

        private final Window window = new Window();

        Pass(Search.Scope scope, Translator translator, Matches root) {
            this.scope = scope;
            this.translator = translator;
            this.root = root;
        }

        List<Partial> all(List<Aggregation> aggregations, Matches docs) throws IOException {
            List<Partial> results = new ArrayList<>();
            for (Aggregation aggregation : aggregations) {
                long heldBefore = budget.heldBytes();
                budget.spend((long) STEPS_TO_OPEN_A_SEGMENT * segments.size());
                budget.keep(PARTIAL_BYTES);
                results.add(one(aggregation.shape(), aggregation.children(), docs));
                budget.hold(heldBefore - budget.heldBytes());
            }
            return results;
        }

        private Partial one(Aggregation.Shape shape, List<Aggregation> children, Matches docs) throws IOException {
            return switch (shape) {
                case Aggregation.Metric metric -> summarize(metric, docs);
                case Aggregation.Terms terms -> terms(terms, children, docs);
                case Aggregation.Ranges ranges -> {
                    Grouping spans = new SpanGrouping(ranges.spans(), edgesOf(ranges.column()), budget);
                    yield everyBucket(new Source(ranges.column(), ranges.missing(), spans), children, docs);
                }
                case Aggregation.Histogram histogram -> {
                    Edges edges = edgesOf(histogram.column());
                    Grouping steps = new NumberGrouping(
                            number -> Values.ordered(edges.stepOf(histogram, number)),
                            histogram.column().isReal(),
                            histogram.offset(),
                            histogram.interval(),
                            budget);
                    yield everyBucket(new Source(histogram.column(), histogram.missing(), steps), children, docs);
                }
                case Aggregation.Filter filter -> {
                    Matches passed = filter(filter.slot(), docs);
                    admit(1);
                    yield Partial.of(List.of(finish(Key.of(0), passed.count(), children, passed)));
                }
            };
        }

        private Edges edgesOf(Column column) {
            return new Edges(column, scope.index());
        }

        private Partial everyBucket(Source source, List<Aggregation> children, Matches docs) throws IOException {
            Counts counts = count(source, docs);
            admit(source.grouping().size());
            List<Chosen> all = IntStream.range(0, source.grouping().size())
                    .mapToObj(number -> choose(source, number, counts.of(number)))
                    .toList();
            return Partial.of(descend(source, all, children, docs));
        }

        private Partial terms(Aggregation.Terms terms, List<Aggregation> children, Matches docs) throws IOException {
            Column column = terms.column();
            Source source = new Source(
                    column,
                    terms.missing(),
                    column.hasTerms()
                            ? new TermGrouping(
                                    dictionaries.of(Schema.scoped(scope.index(), column.path())),
                                    terms.missing(),
                                    budget)
                            : new NumberGrouping(number -> number, column.isReal(), 0, 1, budget));
            Counts counts = count(source, docs);
            Counts shown = terms.minDocuments() == 0 ? count(source, everything()) : counts;
            int wanted = search.thorough() ? terms.thoroughCandidates() : terms.candidates();
            Comparator<Chosen> order = Comparator.comparing(Chosen::counted, terms.roughOrder());
            // One more than is wanted tells how many documents those left out can have.
            PriorityQueue<Chosen> worstFirst = new PriorityQueue<>(order.reversed());
            boolean commonestFirst = terms.keepsCommonest();
            shown.forEach((number, anywhere) -> {
                Chosen bucket = choose(source, number, counts.of(number));
                if (worstFirst.size() <= wanted) {
                    worstFirst.add(bucket);
                    return 1;
                }
                if (order.compare(bucket, worstFirst.element()) < 0) {
                    worstFirst.remove();
                    worstFirst.add(bucket);
                }
                return commonestFirst ? (int) worstFirst.element().counted().documents() : 1;
            });
            // A term with no documents may still be shown, so leaving one out is an error too.
            long error = worstFirst.size() > wanted
                    ? Math.max(1, worstFirst.remove().counted().documents())
                    : 0;
            List<Chosen> kept = worstFirst.stream().sorted(order).toList();
            admit(kept.size());
            long others = counts.sum()
                    - kept.stream()
                            .mapToLong(bucket -> bucket.counted().documents())
                            .sum();
            return new Partial(descend(source, kept, children, docs), others, error, null);
        }

        private static Chosen choose(Source source, int number, int count) {
            return new Chosen(number, new Bucket(source.grouping().keyOf(number), count, List.of()));
        }

        private Counts count(Source source, Matches docs) throws IOException {
            Grouping grouping = source.grouping();
            List<Counts> shares = workers.run(
                    docs.parts(),
                    grouping.isShared() ? docs.count() : 0,
                    () -> new Counts(grouping, docs.count(), budget),
                    (part, counts) -> {
                        FieldReader values = open(part, source.column(), source.missing());
                        Grouping.Grouper grouper = grouping.open(part.segment(), values);
                        Window scratch = new Window();
                        for (Matches.Run run : part.runs()) {
                            read(values, run, scratch, batch -> counts.add(grouper.group(batch)));
                        }
                    });
            shares.subList(1, shares.size()).forEach(shares.getFirst()::absorb);
            return shares.getFirst();
        }

        private FieldReader open(Matches.Part part, Column column, @Nullable Key missing) throws IOException {
            return FieldReader.of(part.segment(), scope.index(), column, missing);
        }

        private void read(FieldReader values, Matches.Run run, Window scratch, IOConsumer<Entries> batches)
                throws IOException {
            boolean listed = run.words().length == 0;
            int[] docs = listed ? run.docs() : run.into(scratch).docs();
            int count = listed ? docs.length : scratch.size();
            budget.spend(count);
            values.read(docs, count, batch -> {
                budget.spend(batch.size);
                batches.accept(batch);
            });
        }

        private void admit(int more) {
            buckets += more;
            if (buckets > Aggregation.MAX_BUCKETS) {
                throw Aggregation.tooManyBuckets();
            }
        }

        private List<Bucket> descend(Source source, List<Chosen> chosen, List<Aggregation> children, Matches docs)
                throws IOException {
            List<Matches> within = children.isEmpty() ? null : divide(source, chosen, docs);
            List<Bucket> done = new ArrayList<>();
            for (Chosen bucket : chosen) {
                done.add(finish(
                        bucket.counted().key(),
                        bucket.counted().documents(),
                        children,
                        within == null ? docs : within.get(done.size())));
            }
            return done;
        }

        private Bucket finish(Key key, long documents, List<Aggregation> children, Matches within) throws IOException {
            budget.keep(BUCKET_BYTES + key.termBytes());
            return new Bucket(key, documents, all(children, within));
        }

        /** The documents of each chosen bucket. */
        private List<Matches> divide(Source source, List<Chosen> chosen, Matches docs) throws IOException {
            budget.hold(2L * BUCKET_BYTES * chosen.size());
            IntIntHashMap places = new IntIntHashMap(chosen.size());
            List<Matches> within = new ArrayList<>();
            List<IntArrayList> pending = new ArrayList<>();
            for (Chosen bucket : chosen) {
                places.put(bucket.number(), within.size());
                within.add(new Matches(budget::hold));
                pending.add(new IntArrayList());
            }
            for (Matches.Part part : docs.parts()) {
                FieldReader values = open(part, source.column(), source.missing());
                Grouping.Grouper grouper = source.grouping().open(part.segment(), values);
                for (Matches.Run run : part.runs()) {
                    long heldBefore = budget.heldBytes();
                    read(values, run, window, batch -> {
                        Entries grouped = grouper.group(batch);
                        long added = 0;
                        for (int i = 0; i < grouped.size; i++) {
                            int place = places.getOrDefault((int) grouped.values[i], -1);
                            if (place >= 0) {
                                pending.get(place).add(grouped.docs[i]);
                                added++;
                            }
                        }
                        budget.hold(Integer.BYTES * added);
                    });
                    budget.hold(heldBefore - budget.heldBytes());
                    for (int place = 0; place < within.size(); place++) {
                        IntArrayList found = pending.get(place);
                        if (!found.isEmpty()) {
                            window.reset(run.base(), run.end()).set(found.buffer, 0, found.size());
                            within.get(place).add(part.segment(), window);
                            pending.set(place, new IntArrayList());
                        }
                    }
                }
            }
            return within;
        }

        private Partial summarize(Aggregation.Metric metric, Matches docs) throws IOException {
            boolean onlyCounts = metric.figure() == Aggregation.Figure.COUNT;
            // They are added in one order, so that rounding does not depend on the threads.
            Map<Integer, DoubleSummaryStatistics> bySegment = new ConcurrentSkipListMap<>();
            workers.run(docs.parts(), docs.count(), Window::new, (part, scratch) -> {
                FieldReader values = open(part, metric.column(), metric.missing());
                DoubleSummaryStatistics summary = new DoubleSummaryStatistics();
                for (Matches.Run run : part.runs()) {
                    read(values, run, scratch, batch -> {
                        for (int i = 0; i < batch.size; i++) {
                            summary.accept(onlyCounts ? 0 : metric.column().valueOf(batch.values[i]));
                        }
                    });
                }
                bySegment.put(part.segment().place(), summary);
            });
            DoubleSummaryStatistics sum = new DoubleSummaryStatistics();
            bySegment.values().forEach(sum::combine);
            return new Partial(
                    List.of(), 0, 0, new Aggregation.Summary(sum.getCount(), sum.getMin(), sum.getMax(), sum.getSum()));
        }

        private Matches everything() throws IOException {
            Clause all = translator.everything();
            Matches found = new Matches(budget::hold);
            for (SearchedSegment segment : segments) {
                Matcher matcher = all.open(segment);
                for (int base = 0; matcher != null && base < segment.maxDoc(); base = window.end()) {
                    matcher.addTo(window.reset(base, (int) Math.min(segment.maxDoc(), (long) base + Window.MOST_DOCS)));
                    window.retain(segment.leaf().live());
                    found.add(segment, window);
                }
            }
            budget.spend(found.count());
            return found;
        }

        private Matches filter(int slot, Matches docs) throws IOException {
            FixedBitSet[] passing = filters.get(slot);
            if (passing == null) {
                passing = passing(translator.translate(scope.filters().get(slot), false));
                filters.put(slot, passing);
            }
            budget.spend(docs.count());
            Matches passed = new Matches(budget::hold);
            for (Matches.Part part : docs.parts()) {
                for (Matches.Run run : part.runs()) {
                    run.into(window).retain(passing[part.segment().place()]);
                    passed.add(part.segment(), window);
                }
            }
            return passed;
        }

        /** A filter is run once, on all the matches, however many buckets it is within. */
        private FixedBitSet[] passing(Clause filter) throws IOException {
            FixedBitSet[] passing = new FixedBitSet[segments.size()];
            budget.spend(root.count());
            for (Matches.Part part : root.parts()) {
                budget.borrow(part.segment().maxDoc() / Byte.SIZE);
                FixedBitSet passes = new FixedBitSet(part.segment().maxDoc());
                passing[part.segment().place()] = passes;
                Matcher matcher = filter.open(part.segment());
                for (Matches.Run run : matcher == null ? List.<Matches.Run>of() : part.runs()) {
                    requireNonNull(matcher).retain(run.into(window));
                    System.arraycopy(window.words(), 0, passes.getBits(), run.base() / Long.SIZE, window.wordCount());
                }
            }
            return passing;
        }
    }
}
