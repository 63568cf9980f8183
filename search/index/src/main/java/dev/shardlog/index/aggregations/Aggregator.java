package dev.shardlog.index.aggregations;

import dev.shardlog.index.columns.Entries;
import dev.shardlog.index.details.HitDetailer;
import dev.shardlog.index.hits.FieldReader;
import dev.shardlog.index.matching.Budget;
import dev.shardlog.index.matching.Clause;
import dev.shardlog.index.matching.Matcher;
import dev.shardlog.index.matching.SearchedSegment;
import dev.shardlog.index.matching.SegmentWorkers;
import dev.shardlog.index.matching.Window;
import dev.shardlog.index.queries.Translator;
import dev.shardlog.index.store.Schema;
import dev.shardlog.query.aggregations.Aggregation;
import dev.shardlog.query.aggregations.Buckets;
import dev.shardlog.query.aggregations.Buckets.Bucket;
import dev.shardlog.query.aggregations.CardinalityAggregation;
import dev.shardlog.query.aggregations.DateHistogramAggregation;
import dev.shardlog.query.aggregations.ExtendedStatsAggregation;
import dev.shardlog.query.aggregations.FilterAggregation;
import dev.shardlog.query.aggregations.FiltersAggregation;
import dev.shardlog.query.aggregations.GlobalAggregation;
import dev.shardlog.query.aggregations.HistogramAggregation;
import dev.shardlog.query.aggregations.MetricAggregation;
import dev.shardlog.query.aggregations.NestedAggregation;
import dev.shardlog.query.aggregations.Partial;
import dev.shardlog.query.aggregations.RangeAggregation;
import dev.shardlog.query.aggregations.TermsAggregation;
import dev.shardlog.query.aggregations.TopHitsAggregation;
import dev.shardlog.query.model.Key;
import dev.shardlog.query.model.SearchColumn;
import dev.shardlog.query.plan.Search;
import dev.shardlog.query.queries.Enclosed;
import dev.shardlog.query.queries.MatchAll;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Stream;
import org.apache.lucene.index.Term;
import org.apache.lucene.util.IOConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Computes the aggregations of one search in one index, a level at a time: it counts a set of documents into buckets, chooses among
 * them, and only then divides the documents among those chosen. So nesting does not multiply the buckets that are held.
 */
public final class Aggregator {
    private static final int STEPS_TO_OPEN_A_SEGMENT = 50;
    private static final int PARTIAL_BYTES = 128;
    private static final int SMALL_ANSWER_BYTES = 256 << 10;

    final List<SearchedSegment> segments;
    final SegmentWorkers workers;
    final TermDictionaries dictionaries;
    final Budget budget;
    final Search.Scope scope;
    final Translator translator;
    final HitDetailer detailer;
    final TermFilters termFilters = new TermFilters();
    private final Matches root;
    private final TopHitsAggregator topHits;
    private final FilterAggregator filters;
    private final NestedAggregator nested;
    /** That of the nested objects that it aggregates; empty for documents. */
    private final String path;

    /** How many aggregations with many buckets lie around the one in hand, at most. */
    int enclosing;

    /** Whether no {@code terms} of the search lies within another aggregation, or has any within it. */
    private boolean flat;

    /** @param root the matches of the search's query */
    public Aggregator(
            List<SearchedSegment> segments,
            SegmentWorkers workers,
            TermDictionaries dictionaries,
            Budget budget,
            Search.Scope scope,
            Translator translator,
            Matches root) {
        this(segments, workers, dictionaries, budget, scope, translator, root, "");
    }

    private Aggregator(
            List<SearchedSegment> segments,
            SegmentWorkers workers,
            TermDictionaries dictionaries,
            Budget budget,
            Search.Scope scope,
            Translator translator,
            Matches root,
            String path) {
        this.path = path;
        this.nested = new NestedAggregator(root);
        this.segments = segments;
        this.workers = workers;
        this.dictionaries = dictionaries;
        this.budget = budget;
        this.scope = scope;
        this.translator = translator;
        this.root = root;
        this.filters = new FilterAggregator(root);
        this.topHits = new TopHitsAggregator(root, new Enclosed("", scope.query()));
        this.detailer = new HitDetailer(scope, translator, budget);
    }

    public List<Partial> run(List<Aggregation> aggregations) throws IOException {
        budget.spend(root.count());
        flat = aggregations.stream().allMatch(each -> each.children().isEmpty() || !hasTerms(each));
        return all(aggregations, root);
    }

    private static boolean hasTerms(Aggregation aggregation) {
        return aggregation.shape() instanceof TermsAggregation
                || aggregation.children().stream().anyMatch(Aggregator::hasTerms);
    }

    private List<Partial> all(List<Aggregation> aggregations, Matches docs) throws IOException {
        Partial[] results = new Partial[aggregations.size()];
        List<Integer> places = new ArrayList<>(0);
        List<Bucketing> together = new ArrayList<>(0);
        for (int place = 0; place < results.length; place++) {
            Aggregation aggregation = aggregations.get(place);
            long heldBefore = budget.heldBytes();
            budget.spend((long) STEPS_TO_OPEN_A_SEGMENT * segments.size());
            budget.keep(PARTIAL_BYTES);
            Bucketing keyword = aggregation.shape() instanceof TermsAggregation terms
                            && terms.column().hasTerms()
                    ? TermsAggregator.sourceOf(this, terms)
                    : null;
            if (keyword == null || KeywordFacets.isRestless(keyword)) {
                results[place] = one(aggregation.shape(), aggregation.children(), docs);
                budget.hold(heldBefore - budget.heldBytes());
            } else {
                places.add(place);
                together.add(keyword);
            }
        }

        for (int from = 0; from < together.size(); from += KeywordFacets.MOST) {
            long heldBefore = budget.heldBytes();
            List<Bucketing> some = together.subList(from, Math.min(together.size(), from + KeywordFacets.MOST));
            Counts[] counts = new KeywordFacets(some, false).count(docs);
            for (int facet = 0; facet < counts.length; facet++) {
                int place = places.get(from + facet);
                long heldWithCounts = budget.heldBytes();
                Aggregation aggregation = aggregations.get(place);
                results[place] = TermsAggregator.choose(
                        some.get(facet),
                        counts[facet],
                        (TermsAggregation) aggregation.shape(),
                        aggregation.children(),
                        docs);
                budget.hold(heldWithCounts - budget.heldBytes());
                counts[facet].release();
            }
            budget.hold(heldBefore - budget.heldBytes());
        }
        return Arrays.asList(results);
    }

    /** Terms that many of these documents may have: the query's if they are most of its matches, or the index's own. */
    List<Term> termsLike(Matches docs) {
        long all = 0;
        for (SearchedSegment segment : segments) {
            all += segment.leaf().liveCount();
        }
        if (!path.isEmpty() || 2 * docs.count() <= root.count()) {
            return List.of();
        }
        return 4 * docs.count() > 3 * all ? List.of(new Term(Schema.INDEX, scope.index())) : translator.firstTerms();
    }

    /** Whether a {@code terms} may return other than its usual number of buckets. Many such, or their recount, could pass a limit. */
    boolean mayChooseCandidates() {
        return enclosing == 0 && budget.answerBytes() < SMALL_ANSWER_BYTES;
    }

    /** Whether it may return fewer. Otherwise the recount that mends a wrong guess is of all buckets, and may be refused. */
    boolean mayReturnFewer() {
        return flat;
    }

    List<SearchedSegment> segmentsAtPath() {
        return path.isEmpty()
                ? segments
                : segments.stream()
                        .flatMap(whole -> Stream.ofNullable(whole.at(scope.index(), path)))
                        .toList();
    }

    private Partial one(Aggregation.Shape shape, List<Aggregation> children, Matches docs) throws IOException {
        return switch (shape) {
            case FilterAggregation filter -> filters.run(this, filter, children, docs);
            case FiltersAggregation several -> filters.run(this, several, children, docs);
            case CardinalityAggregation distinct -> CardinalityAggregator.run(this, distinct, docs);
            case DateHistogramAggregation dates -> HistogramAggregator.run(this, dates, children, docs);
            case ExtendedStatsAggregation extended -> MetricAggregator.run(this, extended, docs);
            case GlobalAggregation() -> global(children);
            case TopHitsAggregation hits -> topHits.run(this, hits, docs);
            case HistogramAggregation histogram -> HistogramAggregator.run(this, histogram, children, docs);
            case MetricAggregation metric -> MetricAggregator.run(this, metric, docs);
            case NestedAggregation other -> nested.run(this, other, children, docs);
            case RangeAggregation ranges -> RangeAggregator.run(this, ranges, children, docs);
            case TermsAggregation terms -> TermsAggregator.run(this, terms, children, docs);
        };
    }

    /** One for these objects at another path. */
    Aggregator at(String other, Matches all) {
        Aggregator across = new Aggregator(segments, workers, dictionaries, budget, scope, translator, all, other);
        across.enclosing = 1;
        return across;
    }

    private Buckets global(List<Aggregation> children) throws IOException {
        Matches all = everything();
        budget.countBuckets(1);
        Aggregator unbounded = new Aggregator(
                segments, workers, dictionaries, budget, scope.withQuery(new MatchAll()), translator, all);
        return Buckets.of(List.of(unbounded.finish(Key.of(0), all.count(), children, all)));
    }

    FieldReader open(Matches.Part part, SearchColumn column, @Nullable Key missing) throws IOException {
        return FieldReader.of(part.segment(), scope.index(), column, missing);
    }

    void read(FieldReader values, Matches.Run run, Window scratch, IOConsumer<Entries> batches) throws IOException {
        run.list(scratch, (docs, count) -> read(values, docs, count, batches));
    }

    void read(FieldReader values, int[] docs, int count, IOConsumer<Entries> batches) throws IOException {
        budget.spend(count);
        values.read(docs, count, batch -> {
            budget.spend(batch.size);
            batches.accept(batch);
        });
    }

    /** A bucket of the answer, with the aggregations within it. */
    Bucket finish(Key key, long documents, List<Aggregation> children, Matches within) throws IOException {
        budget.keep(Bucketing.BUCKET_BYTES + key.termBytes());
        return new Bucket(key, documents, all(children, within));
    }

    /** All the documents of the index, or at least all its objects at the path. */
    Matches everything() throws IOException {
        Window window = new Window();
        Clause all = translator.everything();
        Matches found = new Matches(budget::hold);
        for (SearchedSegment whole : segments) {
            SearchedSegment segment = whole.at(scope.index(), path);
            if (segment == null) {
                continue;
            }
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
}
