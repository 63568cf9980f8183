package dev.shardlog.index.search;

import static java.util.stream.Collectors.counting;
import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.toMap;
import static org.assertj.core.api.Assertions.assertThat;

import dev.shardlog.documents.values.DateFormat;
import dev.shardlog.documents.values.FieldType;
import dev.shardlog.index.columns.View;
import dev.shardlog.index.matching.Budget;
import dev.shardlog.index.matching.SegmentWorkers;
import dev.shardlog.index.search.FacetedPartition.Instant;
import dev.shardlog.index.search.FacetedPartition.Item;
import dev.shardlog.query.aggregations.Aggregation;
import dev.shardlog.query.aggregations.BucketOrder;
import dev.shardlog.query.aggregations.Buckets;
import dev.shardlog.query.aggregations.Buckets.Bucket;
import dev.shardlog.query.aggregations.DateHistogramAggregation;
import dev.shardlog.query.aggregations.DateRounding;
import dev.shardlog.query.aggregations.HistogramAggregation;
import dev.shardlog.query.aggregations.RangeAggregation;
import dev.shardlog.query.aggregations.Statistic;
import dev.shardlog.query.aggregations.TermsAggregation;
import dev.shardlog.query.model.Key;
import dev.shardlog.query.model.SearchColumn;
import dev.shardlog.query.model.SearchMemory;
import dev.shardlog.query.plan.Search;
import dev.shardlog.query.queries.Bool;
import dev.shardlog.query.queries.MatchAll;
import dev.shardlog.query.queries.NumberRange;
import dev.shardlog.query.queries.Query;
import dev.shardlog.query.queries.ScoredTerm;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.function.LongFunction;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * Facets that searches repeat get rows, codes and tallies. They answer as a plain list does, in several partitions, with several
 * threads on one search, while other searches move those structures on, values change and merges run.
 */
@Tag("slow")
class RepeatedFacetsTest {
    private static final int STEPS_PER_SEARCH = 3;
    private static final int TOP = 10;

    /** @param keys gives the buckets of a product */
    private record Facet(Aggregation.Shape shape, Function<Item, Stream<Key>> keys) {}

    private record Sought(Query query, Predicate<Item> matches) {}

    private static final List<Facet> FACETS = List.of(
            keyword("brand", null),
            keyword("category", null),
            keyword("tags", null),
            keyword("voltage", null),
            histogram("price", 1000, null),
            keyword("state", null),
            keyword("labels", "none"),
            keyword("brand", "none"),
            histogram("price", 30, 5L),
            histogram("sizes", 8, null),
            new Facet(
                    terms(new SearchColumn("sale", FieldType.BOOLEAN), null),
                    item -> item.keywords().get("sale").stream().map(term -> Key.of(term.equals("true") ? 1 : 0))),
            numbers("stock", null, terms(numbersOf("stock"), null), value -> Stream.of(Key.of(value))),
            numbers("price", null, terms(numbersOf("price"), null), value -> Stream.of(Key.of(value))),
            spans("price", new long[][] {{0, 1000}, {1000, 2300}, {2000, 9000}, {20_000, 1 << 30}}),
            spans("sizes", new long[][] {{-1, 5}, {4, 5}, {9, 12}}),
            numbers(
                    "price",
                    null,
                    new DateHistogramAggregation(
                            numbersOf("price"),
                            null,
                            new DateRounding(null, 500, 0, "UTC"),
                            DateFormat.USUAL,
                            1,
                            0,
                            0,
                            List.of(),
                            false),
                    value -> Stream.of(Key.of(value / 500 * 500))));

    private static SearchColumn numbersOf(String path) {
        return new SearchColumn(path, FieldType.LONG);
    }

    private static TermsAggregation terms(SearchColumn column, Key missing) {
        BucketOrder commonest = new BucketOrder(BucketOrder.By.COUNT, true, 0, Statistic.COUNT);
        return new TermsAggregation(column, missing, TOP, 1, List.of(commonest), 7 * TOP, 20_000, null, List.of());
    }

    private static <T> Stream<T> orElse(List<T> values, T missing) {
        return values.isEmpty() ? Stream.ofNullable(missing) : values.stream();
    }

    private static Facet keyword(String path, String missing) {
        return new Facet(
                terms(new SearchColumn(path, FieldType.KEYWORD), missing == null ? null : Key.of(missing)),
                item -> orElse(item.keywords().get(path), missing).map(Key::of));
    }

    private static Facet numbers(String path, Long missing, Aggregation.Shape shape, LongFunction<Stream<Key>> keys) {
        return new Facet(
                shape,
                item -> orElse(item.numbers().get(path), missing)
                        .flatMap(keys::apply)
                        .distinct());
    }

    private static Facet histogram(String path, long interval, Long missing) {
        Key otherwise = missing == null ? null : Key.of(missing);
        return numbers(
                path,
                missing,
                new HistogramAggregation(numbersOf(path), otherwise, (double) interval, 0, 1, 1, 0, 0, false),
                value -> Stream.of(Key.ofReal((double) Math.floorDiv(value, interval))));
    }

    private static Facet spans(String path, long[][] ends) {
        List<RangeAggregation.Span> spans = Stream.of(ends)
                .map(each -> new RangeAggregation.Span("s", (double) each[0], (double) each[1], each[0], each[1] - 1))
                .toList();
        return numbers(
                path,
                null,
                new RangeAggregation(numbersOf(path), null, spans, false, null),
                value -> IntStream.range(0, ends.length)
                        .filter(span -> value >= ends[span][0] && value < ends[span][1])
                        .mapToObj(Key::of));
    }

    /** A small cache evicts structures and gives up dictionaries all the time. The largest segment has several windows. */
    @ParameterizedTest(name = "a segment of {0}, {1} searches, {2} MiB of cache")
    @CsvSource({"6000, 400, 1024", "6000, 300, 5", "70000, 100, 1024"})
    void facetsAreExact(int largest, int searches, int cacheMib) throws Exception {
        Semaphore steps = new Semaphore(0);
        try (FacetedPartition changing = new FacetedPartition(largest, largest, 1500, 200);
                FacetedPartition other = new FacetedPartition(1, 4500, 700);
                FacetedPartition still = new FacetedPartition(2, 2000);
                ExecutorService threads = Executors.newCachedThreadPool()) {
            Finder finder = new Finder(new SegmentWorkers(threads, 3, 1), threads, (long) cacheMib << 20);
            List<Future<?>> searchers = new ArrayList<>();
            for (int seed = 0; seed < 2; seed++) {
                SplittableRandom random = new SplittableRandom(seed);
                searchers.add(threads.submit(() -> {
                    for (int i = 0; i < searches / 2; i++) {
                        search(finder, List.of(changing, other, still), steps, random);
                    }
                    return true;
                }));
            }
            while (!searchers.stream().allMatch(Future::isDone)) {
                if (steps.tryAcquire(10, TimeUnit.MILLISECONDS)) {
                    changing.step();
                    other.step();
                }
            }
            for (Future<?> searcher : searchers) {
                searcher.get();
            }
        }
    }

    private static void search(
            Finder finder, List<FacetedPartition> partitions, Semaphore steps, SplittableRandom random)
            throws IOException {
        List<Instant> instants =
                partitions.stream().map(FacetedPartition::acquire).toList();
        List<View> views = new ArrayList<>();
        boolean pinned = random.nextInt(20) == 0;
        for (Instant instant : instants) {
            views.add(
                    pinned
                            ? instant.view().detach(field -> true, bytes -> {})
                            : instant.view().retain());
            instant.view().close();
        }
        steps.release(STEPS_PER_SEARCH);
        Sought sought = sought(random);
        List<Item> matches = instants.stream()
                .flatMap(instant -> instant.items().stream())
                .filter(sought.matches())
                .toList();

        // Most searches ask for the same first few, and the others for a set that may never come again.
        boolean usual = random.nextInt(4) > 0;
        List<Facet> facets = IntStream.range(0, FACETS.size())
                .filter(place -> (usual && place < 8) ? place < 7 : random.nextInt(3) == 0)
                .mapToObj(FACETS::get)
                .toList();
        Search search = Search.counting(List.of(new Search.Scope("shop", sought.query(), null, List.of())))
                .withAggregations(facets.stream()
                        .map(facet -> new Aggregation("a", facet.shape(), List.of()))
                        .toList());
        var found = finder.search(views, search, null, new Budget(new SearchMemory(1 << 30).reserve(), 1 << 30))
                .parts()
                .getFirst()
                .aggregations();
        views.forEach(View::close);
        for (int place = 0; place < facets.size(); place++) {
            check((Buckets) found.get(place), facets.get(place), matches);
        }
    }

    private static Sought sought(SplittableRandom random) {
        int[] words = random.ints(1 + random.nextInt(3), 0, FacetedPartition.WORDS)
                .distinct()
                .toArray();
        int mask = IntStream.of(words).map(word -> 1 << word).sum();
        int least = random.nextInt(4) == 0 ? words.length : 1;
        List<Query> anywhere = IntStream.of(words)
                .mapToObj(word ->
                        atLeast(1, List.of(new ScoredTerm("title", "w" + word), new ScoredTerm("text", "w" + word))))
                .toList();
        boolean all = random.nextInt(10) == 0;
        Query text = all ? new MatchAll() : atLeast(least, anywhere);
        Predicate<Item> hasWords = item -> all || Integer.bitCount(item.words() & mask) >= least;
        if (random.nextBoolean()) {
            return new Sought(text, hasWords);
        }
        long stock = random.nextInt(5) == 0 ? 17 : 0;
        Query inStock = new NumberRange("stock", Query.Access.COLUMN, stock, Long.MAX_VALUE);
        return new Sought(
                new Bool(List.of(), List.of(text, inStock), List.of(), List.of(), 0),
                hasWords.and(item -> item.numbers().get("stock").stream().anyMatch(value -> value >= stock)));
    }

    private static Query atLeast(int least, List<Query> queries) {
        return new Bool(List.of(), List.of(), queries, List.of(), least);
    }

    private static void check(Buckets found, Facet facet, List<Item> matches) {
        Map<Key, Long> counts = matches.stream().flatMap(facet.keys()).collect(groupingBy(key -> key, counting()));
        if (!(facet.shape() instanceof TermsAggregation)) {
            assertThat(found.buckets().stream()
                            .filter(bucket -> bucket.documents() > 0)
                            .collect(toMap(Bucket::key, Bucket::documents)))
                    .as("%s", facet.shape())
                    .isEqualTo(counts);
            return;
        }
        List<Bucket> expected = counts.entrySet().stream()
                .map(term -> new Bucket(term.getKey(), term.getValue(), List.of()))
                .sorted(Comparator.comparingLong(Bucket::documents).reversed().thenComparing(Bucket::key))
                .toList();
        int given = found.buckets().size();
        assertThat(given).isBetween(Math.min(TOP, expected.size()), expected.size());
        assertThat(found)
                .as("%s", facet.shape())
                .isEqualTo(new Buckets(
                        expected.subList(0, given),
                        expected.stream()
                                .skip(given)
                                .mapToLong(Bucket::documents)
                                .sum(),
                        given < expected.size() ? expected.get(given).documents() : 0));
    }
}
