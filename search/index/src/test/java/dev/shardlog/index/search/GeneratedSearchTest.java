package dev.shardlog.index.search;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.within;

import dev.shardlog.documents.mapping.Analysis;
import dev.shardlog.index.columns.View;
import dev.shardlog.index.matching.Budget;
import dev.shardlog.index.matching.SegmentWorkers;
import dev.shardlog.index.store.Schema;
import dev.shardlog.query.aggregations.BucketHits;
import dev.shardlog.query.aggregations.Buckets;
import dev.shardlog.query.aggregations.Buckets.Bucket;
import dev.shardlog.query.aggregations.Distinct;
import dev.shardlog.query.aggregations.Moments;
import dev.shardlog.query.aggregations.Partial;
import dev.shardlog.query.aggregations.Stats;
import dev.shardlog.query.hits.FetchOptions;
import dev.shardlog.query.hits.Paging;
import dev.shardlog.query.hits.SearchHit;
import dev.shardlog.query.messages.IndexerMessages;
import dev.shardlog.query.model.SearchMemory;
import dev.shardlog.query.model.Statistics;
import dev.shardlog.query.plan.Search;
import dev.shardlog.query.queries.DisMax;
import dev.shardlog.query.queries.Ids;
import dev.shardlog.query.queries.MatchNone;
import dev.shardlog.query.queries.MatchPhrase;
import dev.shardlog.query.queries.Query;
import dev.shardlog.query.queries.ScoredTerm;
import dev.shardlog.runtime.Failure;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;
import org.apache.lucene.index.Term;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Each view gives the answers that plain Lucene gives for its instant, while writes and merges go on behind it. */
@Tag("slow")
class GeneratedSearchTest {
    private static final int VIEWS = Integer.getInteger("views", 3);
    private static final int SEARCHES_PER_VIEW = 120;
    private static final int STEPS_PER_SEARCH = 2;

    /** The large catalog has several windows and indexes of values, and the small one exact statistics. */
    @ParameterizedTest(name = "{1} products, {2} threads, a cache of {3} bytes")
    @CsvSource({"1, 20000, 1, 1000000000", "2, 9000, 3, 200000", "3, 1500, 1, 1000000000"})
    void viewsAnswerAsPlainLuceneDoes(long seed, int products, int threads, long cacheBytes) throws Exception {
        RandomGenerator random = new SplittableRandom(seed + Long.getLong("seed", 0));
        RandomSearches searches = new RandomSearches(random);
        try (ChangingPartition partition = new ChangingPartition(random.nextLong(), products);
                ExecutorService others = Executors.newCachedThreadPool()) {
            Finder finder = new Finder(new SegmentWorkers(others, threads, 1), cacheBytes);
            for (int round = 0; round < VIEWS; round++) {
                ChangingPartition.Instant instant = partition.acquire();
                PlainSearcher plain = new PlainSearcher(instant.products());
                try (View view = instant.view()) {
                    for (int i = 0; i < SEARCHES_PER_VIEW; i++) {
                        Search search = searches.search();
                        Future<?> writes = others.submit(() -> write(partition));
                        IndexerMessages.Part first = check(finder, view, plain, search);
                        if (!first.best().isEmpty()
                                && !search.page().sort().isEmpty()
                                && !search.page().scored()) {
                            check(
                                    finder,
                                    view,
                                    plain,
                                    after(search, first.best().getLast()));
                        }
                        writes.get();
                    }
                    checkStatistics(finder, view, plain);
                }
            }
        }
    }

    @Test
    void theScoresOfManyCommonPhrasesCountAgainstTheMemory() throws IOException {
        Query phrase = new MatchPhrase("title", Analysis.STANDARD, "w0 w1", 0, new MatchNone(), null, false);
        Query any = new DisMax(Collections.nCopies(400, phrase), 0);
        Search search = Search.counting(List.of(new Search.Scope("shop", any, null, List.of())))
                .withTop(1, 0, 0);
        Finder finder = new Finder(new SegmentWorkers(task -> {}, 1, 1), 1 << 30);
        Budget budget = new Budget(new SearchMemory(1 << 20).reserve(), 1 << 30);
        try (ChangingPartition partition = new ChangingPartition(1, 3000);
                View view = partition.acquire().view()) {
            assertThatThrownBy(() -> finder.search(List.of(view), search, null, budget))
                    .isInstanceOfSatisfying(
                            Failure.class, failure -> assertThat(failure.kind()).isEqualTo(Failure.Kind.TOO_LARGE));
        }
    }

    @Test
    void theWindowsOfManyClausesOfIdsCountAgainstTheMemory() throws IOException {
        Query any = new DisMax(Collections.nCopies(1000, new Ids(List.of("1"))), 0);
        Search search = Search.counting(List.of(new Search.Scope("shop", any, null, List.of())));
        Finder finder = new Finder(new SegmentWorkers(task -> {}, 1, 1), 1 << 30);
        Budget budget = new Budget(new SearchMemory(1 << 16).reserve(), 1 << 30);
        try (ChangingPartition partition = new ChangingPartition(1, 3000);
                View view = partition.acquire().view()) {
            assertThatThrownBy(() -> finder.search(List.of(view), search, null, budget))
                    .isInstanceOfSatisfying(
                            Failure.class, failure -> assertThat(failure.kind()).isEqualTo(Failure.Kind.TOO_LARGE));
        }
    }

    private static boolean write(ChangingPartition partition) throws IOException {
        for (int step = 0; step < STEPS_PER_SEARCH; step++) {
            partition.step();
        }
        return true;
    }

    private static Search after(Search search, SearchHit last) {
        return new Search(
                search.scopes(),
                new Paging(search.page().sort(), last.sort(), 0, search.page().top(), 0, true, false),
                FetchOptions.IDS,
                List.of(),
                null);
    }

    private static Budget plenty() {
        return new Budget(new SearchMemory(1 << 30).reserve(), 1 << 30);
    }

    private static IndexerMessages.Part check(Finder finder, View view, PlainSearcher plain, Search search)
            throws IOException {
        Statistics statistics = finder.survey(List.of(view), search, plenty());
        IndexerMessages.Part found = finder.search(List.of(view), search, statistics, plenty())
                .parts()
                .getFirst();
        Search.Scope scope = search.scopes().getFirst();
        List<PlainSearcher.Scored> all = plain.matches(scope.query(), statistics);
        List<PlainSearcher.Scored> hits = scope.postFilter() == null ? all : plain.among(all, scope.postFilter());

        assertThat(found.total())
                .as("%s", search)
                .isBetween(found.exact() ? hits.size() : search.page().countUpTo() + 1L, (long) hits.size());
        checkHits(search, found.best(), hits);
        if (search.page().scored()
                && !hits.isEmpty()
                && (search.page().isBestFirst() || search.page().trackScores())) {
            float best = hits.getFirst().score();
            assertThat(found.bestScore()).as("%s", search).isCloseTo(best, within(best * 1e-5f));
        }
        assertThat(shown(found.aggregations()))
                .as("%s", search)
                .isEqualTo(shown(plain.aggregate(search.aggregations(), all, scope)));
        return found;
    }

    /** Lucene rewrites queries, and so rounds otherwise. A score that is ours but for that counts as ours. */
    private static void checkHits(Search search, List<SearchHit> found, List<PlainSearcher.Scored> hits) {
        Map<String, Float> ours = new HashMap<>();
        found.forEach(hit -> ours.put(hit.document().id(), hit.score()));
        Set<Float> scores = new HashSet<>(ours.values());
        List<PlainSearcher.Scored> rounded = new ArrayList<>();
        for (PlainSearcher.Scored hit : hits) {
            Predicate<Float> near = score -> Math.abs(score - hit.score()) <= hit.score() * 1e-6;
            float score = Stream.concat(Stream.ofNullable(ours.get(hit.product().id())), scores.stream())
                    .filter(near)
                    .findFirst()
                    .orElse(hit.score());
            boolean tiesUnclear = !ours.containsKey(hit.product().id())
                    && scores.stream().filter(near).count() + (score == hit.score() ? 0 : 1) > 1;
            if (!tiesUnclear) {
                rounded.add(
                        new PlainSearcher.Scored(hit.product(), search.page().scored() ? score : Float.NaN));
            }
        }
        Function<SearchHit, List<?>> shown = hit -> List.of(hit.document().id(), hit.score(), hit.sort());
        assertThat(found.stream().map(shown).toList())
                .as("%s", search)
                .isEqualTo(PlainSearcher.sorted(rounded, search).stream()
                        .limit(search.page().top())
                        .map(shown)
                        .toList());
    }

    /** Buckets come in no order, and sums are added in another. */
    private static List<?> shown(List<Partial> partials) {
        return partials.stream()
                .map(partial -> switch (partial) {
                    case BucketHits _, Distinct _, Moments _ ->
                        throw new IllegalArgumentException("no search is generated with it");
                    case Stats(long count, double min, double max, double sum) ->
                        List.of(count, min, max, Math.round(sum * 100));
                    case Buckets(List<Bucket> buckets, long others, long error) ->
                        List.of(
                                others,
                                error,
                                buckets.stream()
                                        .sorted(Comparator.comparing(Bucket::key))
                                        .map(bucket ->
                                                List.of(bucket.key(), bucket.documents(), shown(bucket.children())))
                                        .toList());
                })
                .toList();
    }

    private static void checkStatistics(Finder finder, View view, PlainSearcher plain) throws IOException {
        for (ScoredTerm term : List.of(
                new ScoredTerm("title", "w1"),
                new ScoredTerm("flag", "true"),
                new ScoredTerm("tags", "k0"),
                new ScoredTerm("fresh", "k1"))) {
            Search search = Search.counting(List.of(new Search.Scope("shop", term, null, List.of())))
                    .withTop(1, 0, 1);
            Statistics found = finder.survey(List.of(view), search, plenty());
            String field = Schema.scoped("shop", term.path());
            assertThat(found.frequency(field, term.term()))
                    .isEqualTo(plain.reader.docFreq(new Term(field, term.term())));
            assertThat(found.sizes().get(field))
                    .isEqualTo(new Statistics.Size(
                            plain.reader.getDocCount(field), plain.reader.getSumTotalTermFreq(field)));
        }
    }
}
