package dev.shardlog.index.search;

import dev.shardlog.documents.mapping.Analysis;
import dev.shardlog.documents.values.FieldType;
import dev.shardlog.query.aggregations.Aggregation;
import dev.shardlog.query.aggregations.BucketOrder;
import dev.shardlog.query.aggregations.FilterAggregation;
import dev.shardlog.query.aggregations.HistogramAggregation;
import dev.shardlog.query.aggregations.MetricAggregation;
import dev.shardlog.query.aggregations.RangeAggregation;
import dev.shardlog.query.aggregations.Statistic;
import dev.shardlog.query.aggregations.TermsAggregation;
import dev.shardlog.query.hits.FetchOptions;
import dev.shardlog.query.hits.Paging;
import dev.shardlog.query.model.Key;
import dev.shardlog.query.model.SearchColumn;
import dev.shardlog.query.model.SortOrder;
import dev.shardlog.query.plan.Search;
import dev.shardlog.query.queries.Bool;
import dev.shardlog.query.queries.Boost;
import dev.shardlog.query.queries.ConstantScore;
import dev.shardlog.query.queries.DisMax;
import dev.shardlog.query.queries.Exists;
import dev.shardlog.query.queries.Ids;
import dev.shardlog.query.queries.Match;
import dev.shardlog.query.queries.MatchAll;
import dev.shardlog.query.queries.MatchNone;
import dev.shardlog.query.queries.MatchPhrase;
import dev.shardlog.query.queries.MinimumMatch;
import dev.shardlog.query.queries.NumberRange;
import dev.shardlog.query.queries.Numbers;
import dev.shardlog.query.queries.Query;
import dev.shardlog.query.queries.ScoredTerm;
import dev.shardlog.query.queries.TermPrefix;
import dev.shardlog.query.queries.TermRange;
import dev.shardlog.query.queries.Terms;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/** Draws searches of {@link Product}s. */
final class RandomSearches {
    private static final List<String> COLUMNS =
            List.of("brand", "tags", "flag", "hidden", "fresh", "price", "stock", "sizes", "code", "rare", "weight");

    private final RandomGenerator random;

    RandomSearches(RandomGenerator random) {
        this.random = random;
    }

    private <T> T oneOf(List<T> choices) {
        return choices.get(random.nextInt(choices.size()));
    }

    private <T> List<T> some(int most, Supplier<T> each) {
        return Stream.generate(each).limit(random.nextInt(most + 1)).toList();
    }

    Search search() {
        List<Query> filters = new ArrayList<>();
        List<Aggregation> aggregations = random.nextInt(3) == 0 ? some(3, () -> aggregation(2, filters)) : List.of();
        Query query = random.nextInt(6) == 0 ? new MatchAll() : query(random.nextInt(4));
        return new Search(
                List.of(new Search.Scope("shop", query, random.nextInt(6) == 0 ? query(1) : null, filters)),
                new Paging(
                        random.nextBoolean() ? List.of() : some(3, this::order),
                        List.of(),
                        0,
                        oneOf(List.of(0, 1, 5, 20, 20, 300)),
                        oneOf(List.of(0, 100, Integer.MAX_VALUE)),
                        true,
                        random.nextInt(8) == 0),
                FetchOptions.IDS,
                aggregations,
                null);
    }

    private Query query(int depth) {
        Supplier<Query> inner = () -> query(random.nextInt(depth));
        return switch (depth == 0 ? -1 : random.nextInt(8)) {
            case -1 -> random.nextBoolean() ? text() : random.nextBoolean() ? keyword() : number();
            case 0, 1 -> new DisMax(some(3, inner), oneOf(List.of(0f, 0.3f, 1f)));
            case 2 -> new ConstantScore(inner.get());
            case 3 -> new Boost(inner.get(), oneOf(List.of(0f, 0.5f, 7f)));
            default -> {
                List<Query> should = some(4, inner);
                yield new Bool(
                        some(random.nextInt(3), inner),
                        some(1, inner),
                        should,
                        some(random.nextInt(2), inner),
                        should.isEmpty() ? 0 : random.nextInt(1 + random.nextInt(3)));
            }
        };
    }

    private Query text() {
        String path = oneOf(Product.TEXTS);
        return switch (random.nextInt(12)) {
            case 0 -> new Exists(path);
            case 1 -> new TermPrefix(path, Query.Access.INDEX, Product.words(random, 1));
            case 2, 3 ->
                new MatchPhrase(
                        path,
                        Analysis.STANDARD,
                        "w" + random.nextInt(3) + " " + Product.words(random, 1),
                        random.nextInt(3),
                        new MatchNone(),
                        null,
                        false);
            case 4 -> new Ids(some(300, () -> "p" + random.nextInt(3000)));
            case 5 -> new ScoredTerm(path, Product.words(random, 1));
            default ->
                new Match(
                        List.of(new Match.Weighted(path, 1)),
                        0,
                        Analysis.STANDARD,
                        Product.words(random, 1 + random.nextInt(1 + random.nextInt(9))),
                        random.nextInt(8) == 0,
                        new MinimumMatch("0"),
                        null,
                        true,
                        new MatchNone(),
                        false);
        };
    }

    private Query keyword() {
        String path = oneOf(Product.KEYWORDS);
        Query.Access access = path.equals("hidden") ? Query.Access.COLUMN : Query.Access.BOTH;
        Supplier<String> term = () -> Product.keyword(path, true, random);
        return switch (random.nextInt(7)) {
            case 0 -> new Exists(path);
            case 1 -> new TermPrefix(path, access, term.get());
            case 2 ->
                new TermRange(
                        path,
                        access,
                        random.nextBoolean() ? null : term.get(),
                        random.nextBoolean(),
                        random.nextBoolean() ? null : term.get(),
                        random.nextBoolean());
            case 3 -> new ScoredTerm("flag", Product.keyword("flag", true, random));
            default -> new Terms(path, access, some(oneOf(List.of(2, 4, 40)), term));
        };
    }

    private Query number() {
        String path = oneOf(Product.NUMBERS);
        long[] values = LongStream.generate(() -> Product.number(path, random.nextInt(4) == 0, random))
                .limit(2 + random.nextInt(30))
                .sorted()
                .toArray();
        return switch (random.nextInt(5)) {
            case 0 -> new Exists(path);
            case 1 -> new Numbers(path, Query.Access.BOTH, values);
            case 2 -> new NumberRange(path, Query.Access.BOTH, values[1], Long.MAX_VALUE);
            default -> new NumberRange(path, Query.Access.BOTH, values[0], values[random.nextInt(values.length)]);
        };
    }

    private static SearchColumn columnOf(String path) {
        FieldType type = switch (path) {
            case "flag" -> FieldType.BOOLEAN;
            case "price", "weight" -> FieldType.DOUBLE;
            default -> Product.KEYWORDS.contains(path) ? FieldType.KEYWORD : FieldType.LONG;
        };
        return new SearchColumn(path, type, List.of(), path.equals("weight") ? List.of("shop") : List.of());
    }

    private SortOrder order() {
        SortOrder.By by = random.nextInt(5) > 0 ? SortOrder.By.COLUMN : oneOf(List.of(SortOrder.By.values()));
        SearchColumn column =
                columnOf(by == SortOrder.By.COLUMN ? oneOf(COLUMNS) : by == SortOrder.By.ID ? "brand" : "price");
        long missing = !column.hasTerms() && random.nextInt(4) == 0
                ? missingIn(column).number()
                : random.nextBoolean() ? Long.MIN_VALUE : Long.MAX_VALUE;
        return new SortOrder(by, column, random.nextBoolean(), random.nextBoolean(), missing);
    }

    private Key missingIn(SearchColumn column) {
        return column.hasTerms() ? Key.of("k1") : column.isReal() ? Key.ofReal(1) : Key.of(1);
    }

    private Aggregation aggregation(int depth, List<Query> filters) {
        SearchColumn any = columnOf(oneOf(COLUMNS));
        SearchColumn number = columnOf(oneOf(List.of("price", "stock", "sizes", "weight")));
        boolean fills = random.nextInt(4) == 0;
        Key missing = fills ? missingIn(number) : null;
        Aggregation.Shape shape = switch (random.nextInt(7)) {
            case 0 -> new MetricAggregation(number, missing, null);
            case 1 -> new HistogramAggregation(number, missing, oneOf(List.of(12.5, 40.0)), 1, 10, 1, 0, 0, false);
            case 2 -> new RangeAggregation(number, missing, some(4, this::span), false, null);
            case 3 -> {
                filters.add(query(1));
                yield new FilterAggregation(filters.size() - 1);
            }
            default ->
                new TermsAggregation(
                        any,
                        fills ? missingIn(any) : null,
                        3,
                        random.nextInt(6) == 0 ? 0 : 1,
                        List.of(new BucketOrder(
                                random.nextInt(4) == 0 ? BucketOrder.By.KEY : BucketOrder.By.COUNT,
                                random.nextInt(4) > 0,
                                0,
                                Statistic.COUNT)),
                        1 + random.nextInt(8),
                        // With no recount to follow, an indexer returns just so many.
                        0,
                        null,
                        List.of());
        };
        boolean nests = depth > 0 && !(shape instanceof MetricAggregation) && random.nextInt(3) == 0;
        return new Aggregation("a", shape, nests ? some(2, () -> aggregation(depth - 1, filters)) : List.of());
    }

    private RangeAggregation.Span span() {
        int from = random.nextInt(-5, 40);
        int to = from + random.nextInt(60);
        return new RangeAggregation.Span("", from, to, from, to - 1L);
    }
}
