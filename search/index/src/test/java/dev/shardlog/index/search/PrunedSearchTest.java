package dev.shardlog.index.search;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.shardlog.documents.mapping.PrimaryTerms;
import dev.shardlog.documents.values.FieldType;
import dev.shardlog.documents.values.Json;
import dev.shardlog.index.columns.View;
import dev.shardlog.index.matching.Budget;
import dev.shardlog.index.matching.SegmentWorkers;
import dev.shardlog.query.aggregations.Aggregation;
import dev.shardlog.query.aggregations.AggregationMerger;
import dev.shardlog.query.aggregations.CardinalityAggregation;
import dev.shardlog.query.hits.Collapse;
import dev.shardlog.query.hits.FetchOptions;
import dev.shardlog.query.hits.HitDetails;
import dev.shardlog.query.hits.HitWriter;
import dev.shardlog.query.hits.Paging;
import dev.shardlog.query.hits.SearchHit;
import dev.shardlog.query.messages.IndexerMessages;
import dev.shardlog.query.model.Key;
import dev.shardlog.query.model.SearchColumn;
import dev.shardlog.query.model.SearchMemory;
import dev.shardlog.query.model.SortOrder;
import dev.shardlog.query.model.SourceFilter;
import dev.shardlog.query.plan.Search;
import dev.shardlog.query.queries.Bool;
import dev.shardlog.query.queries.DisMax;
import dev.shardlog.query.queries.FunctionScore;
import dev.shardlog.query.queries.MatchAll;
import dev.shardlog.query.queries.Query;
import dev.shardlog.query.queries.ScoreFunction;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;
import java.util.stream.Collectors;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import tools.jackson.databind.node.ObjectNode;

/** On large segments that keep changing, searches that pass over most matches agree with a ranking of them all. */
@Tag("slow")
class PrunedSearchTest {
    private static final int PRODUCTS = 20_000;
    private static final int SEARCHES = 100;

    private final RandomGenerator random = new SplittableRandom(1);
    private final RandomSearches searches = new RandomSearches(random);
    private final Finder finder = new Finder(new SegmentWorkers(Runnable::run, 2, 1), 1 << 30);
    private ChangingPartition partition;
    private Map<String, Product> products;
    private View view;

    /** The view is detached, and the partition goes on without it. */
    @BeforeEach
    void change() throws IOException {
        partition = new ChangingPartition(1, PRODUCTS);
        step();
        ChangingPartition.Instant instant = partition.acquire();
        try (View attached = instant.view()) {
            view = attached.detach(field -> true, bytes -> {});
        }
        products = instant.products().stream()
                .filter(product -> product.index().equals("shop"))
                .collect(Collectors.toMap(Product::id, product -> product));
        step();
    }

    @AfterEach
    void close() throws IOException {
        view.close();
        partition.close();
    }

    @Test
    void aScrollsPagesComeFromAFewPassesAndAreThoseOfOneSearch() throws IOException {
        for (int i = 0; i < SEARCHES / 10; i++) {
            Search asked = searches.search();
            Search.Scope scope =
                    i % 2 == 0 ? asked.scopes().getFirst() : new Search.Scope("shop", new MatchAll(), null, List.of());
            Paging first = page(asked.page().sort(), 50, null).scrolled(List.of(), null);
            SearchMemory.Reservation kept = new SearchMemory(1 << 30).reserve();
            HitsAhead ahead = new HitsAhead(kept);
            Set<Long> runs = new HashSet<>();
            List<SearchHit> all = new ArrayList<>();
            for (List<SearchHit> hits = find(scope, first).best(); !hits.isEmpty(); runs.add(kept.bytes())) {
                all.addAll(hits);
                SearchHit last = hits.getLast();
                Paging next = first.scrolled(
                        last.sort().isEmpty() ? List.of(Key.ofReal(last.score())) : last.sort(),
                        new Paging.Resume("shop", last.document().id()));
                hits = finder.search(
                                List.of(view),
                                new Search(List.of(scope), next, FetchOptions.IDS, List.of(), null),
                                null,
                                new Budget(new SearchMemory(1 << 30).reserve(), 1 << 30),
                                ahead)
                        .parts()
                        .getFirst()
                        .best();
            }
            assertThat(idsOf(all))
                    .as("%s", asked)
                    .isEqualTo(idsOf(find(scope, first.withTop(2 * PRODUCTS)).best()));
            assertThat(runs).hasSizeLessThanOrEqualTo(3);
            assertThat(kept.bytes() > 0).isEqualTo(all.size() > 50);
        }
    }

    @Test
    void collapsingKeepsTheFirstHitOfEachGroup() throws IOException {
        for (int i = 0; i < SEARCHES; i++) {
            Search asked = searches.search();
            String path = List.of("brand", "tags", "fresh").get(i % 3);
            Set<Optional<String>> groups = new HashSet<>();
            List<SearchHit> expected =
                    find(asked.scopes().getFirst(), page(asked.page().sort(), PRODUCTS, null)).best().stream()
                            .filter(hit -> groups.add(
                                    products.get(hit.document().id()).keywords().getOrDefault(path, List.of()).stream()
                                            .min(Comparator.naturalOrder())))
                            .limit(20)
                            .toList();
            Collapse collapse = new Collapse(
                    new SortOrder(
                            SortOrder.By.COLUMN,
                            new SearchColumn(path, FieldType.KEYWORD),
                            false,
                            false,
                            Long.MIN_VALUE),
                    false);
            assertThat(idsOf(find(asked.scopes().getFirst(), page(asked.page().sort(), 20, collapse))
                            .best()))
                    .as("%s", asked)
                    .isEqualTo(idsOf(expected));
        }
    }

    @Test
    void functionsRankAsIfEveryMatchWereScoredAndExplainTheirScores() throws IOException {
        for (int i = 0; i < SEARCHES; i++) {
            Query functions = new FunctionScore(
                    query(),
                    List.of(function(), function()),
                    oneOf(FunctionScore.ScoreMode.values()),
                    oneOf(FunctionScore.BoostMode.values()),
                    oneOf(5f, Float.MAX_VALUE),
                    oneOf(0f, 0f, 2f));
            Query query = oneOf(
                    functions,
                    new DisMax(List.of(functions, query()), 0.3f),
                    new Bool(List.of(), List.of(), List.of(functions, query()), List.of(), 0));
            List<SearchHit> all = find(
                            new Search.Scope("shop", query, null, List.of()), page(List.of(), PRODUCTS, null))
                    .best();
            HitDetails explained = new HitDetails(
                    List.of(), List.of(), List.of(), List.of(), Map.of(), true, List.of(), List.of(), SourceFilter.ALL);
            List<SearchHit> first = find(
                            new Search.Scope("shop", query, null, List.of(), List.of(explained), Map.of()),
                            page(List.of(), 10, null))
                    .best();
            assertThat(idsOf(first))
                    .as("%s", query)
                    .isEqualTo(idsOf(all.stream().limit(10).toList()));
            first.forEach(hit -> assertThat(Json.read(hit.details().getBytes(UTF_8))
                            .at("/_explanation/value")
                            .floatValue())
                    .isEqualTo(hit.score()));
        }
    }

    @Test
    void cardinalityIsExactUpToItsThresholdAndCloseBeyond() throws IOException {
        long codes = products.values().stream()
                .flatMapToLong(product -> Arrays.stream(product.numbers().get("code")))
                .distinct()
                .count();
        assertThat(distinctCodes(40_000)).isEqualTo(codes).isGreaterThan(3000);
        assertThat(distinctCodes(3000)).isBetween(codes * 98 / 100, codes * 102 / 100);
    }

    private long distinctCodes(int exactUpTo) throws IOException {
        List<Aggregation> asked = List.of(new Aggregation(
                "codes",
                new CardinalityAggregation(new SearchColumn("code", FieldType.LONG), null, exactUpTo),
                List.of()));
        Search search = Search.counting(List.of(new Search.Scope("shop", new MatchAll(), null, List.of())))
                .withAggregations(asked);
        SearchMemory.Reservation memory = new SearchMemory(1 << 30).reserve();
        ObjectNode reply = Json.object();
        new AggregationMerger(false, new HitWriter(memory::add, PrimaryTerms::own, false), memory)
                .write(reply, asked, List.of(find(search).aggregations()));
        return reply.at("/codes/value").longValue();
    }

    private FunctionScore.Weighted function() {
        SearchColumn price = new SearchColumn("price", FieldType.DOUBLE);
        return new FunctionScore.Weighted(
                oneOf(null, query()),
                oneOf(
                        null,
                        new ScoreFunction.FieldValue(price, 0.1f, ScoreFunction.FieldValue.Modifier.SQUARE, 1),
                        new ScoreFunction.FieldValue(
                                new SearchColumn("code", FieldType.LONG),
                                1,
                                ScoreFunction.FieldValue.Modifier.LOG1P,
                                9e6),
                        new ScoreFunction.Decay(price, oneOf(ScoreFunction.Decay.Curve.values()), 50, 1, 30, 0.5),
                        new ScoreFunction.Shuffle(7)),
                oneOf(0.5f, 3f));
    }

    private Query query() {
        return searches.search().scopes().getFirst().query();
    }

    @SafeVarargs
    private <T> T oneOf(T... choices) {
        return choices[random.nextInt(choices.length)];
    }

    private void step() throws IOException {
        for (int step = 0; step < 100; step++) {
            partition.step();
        }
    }

    private static Paging page(List<SortOrder> sort, int top, Collapse collapse) {
        return new Paging(sort, List.of(), 0, top, 0, false, false, collapse, null);
    }

    private IndexerMessages.Part find(Search.Scope scope, Paging page) throws IOException {
        return find(new Search(List.of(scope), page, FetchOptions.IDS, List.of(), null));
    }

    private IndexerMessages.Part find(Search search) throws IOException {
        return finder.search(List.of(view), search, null, new Budget(new SearchMemory(1 << 30).reserve(), 1 << 30))
                .parts()
                .getFirst();
    }

    private static List<String> idsOf(List<SearchHit> hits) {
        return hits.stream().map(hit -> hit.document().id()).toList();
    }
}
