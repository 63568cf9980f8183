package dev.shardlog.index.search;

import dev.shardlog.documents.writes.Document;
import dev.shardlog.index.store.Schema;
import dev.shardlog.query.aggregations.Aggregation;
import dev.shardlog.query.aggregations.Buckets;
import dev.shardlog.query.aggregations.Buckets.Bucket;
import dev.shardlog.query.aggregations.FilterAggregation;
import dev.shardlog.query.aggregations.HistogramAggregation;
import dev.shardlog.query.aggregations.MetricAggregation;
import dev.shardlog.query.aggregations.Partial;
import dev.shardlog.query.aggregations.RangeAggregation;
import dev.shardlog.query.aggregations.Stats;
import dev.shardlog.query.aggregations.TermsAggregation;
import dev.shardlog.query.hits.SearchHit;
import dev.shardlog.query.model.Key;
import dev.shardlog.query.model.SearchColumn;
import dev.shardlog.query.model.SortOrder;
import dev.shardlog.query.model.Statistics;
import dev.shardlog.query.model.TieOrder;
import dev.shardlog.query.plan.Search;
import dev.shardlog.query.queries.Bool;
import dev.shardlog.query.queries.BoolPrefix;
import dev.shardlog.query.queries.Boost;
import dev.shardlog.query.queries.Boosting;
import dev.shardlog.query.queries.ConstantScore;
import dev.shardlog.query.queries.DisMax;
import dev.shardlog.query.queries.Enclosed;
import dev.shardlog.query.queries.Exists;
import dev.shardlog.query.queries.FunctionScore;
import dev.shardlog.query.queries.Fuzzy;
import dev.shardlog.query.queries.GeoBox;
import dev.shardlog.query.queries.GeoDistance;
import dev.shardlog.query.queries.Ids;
import dev.shardlog.query.queries.Match;
import dev.shardlog.query.queries.MatchAll;
import dev.shardlog.query.queries.MatchNone;
import dev.shardlog.query.queries.MatchPhrase;
import dev.shardlog.query.queries.Nested;
import dev.shardlog.query.queries.NumberRange;
import dev.shardlog.query.queries.Numbers;
import dev.shardlog.query.queries.PatternMatch;
import dev.shardlog.query.queries.PhrasePrefix;
import dev.shardlog.query.queries.Query;
import dev.shardlog.query.queries.QueryString;
import dev.shardlog.query.queries.ScoredTerm;
import dev.shardlog.query.queries.Slice;
import dev.shardlog.query.queries.SynonymTerms;
import dev.shardlog.query.queries.TermPrefix;
import dev.shardlog.query.queries.TermRange;
import dev.shardlog.query.queries.Terms;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.DoubleSummaryStatistics;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.apache.lucene.document.LongPoint;
import org.apache.lucene.index.DirectoryReader;
import org.apache.lucene.index.IndexWriter;
import org.apache.lucene.index.Term;
import org.apache.lucene.search.BooleanClause.Occur;
import org.apache.lucene.search.BooleanQuery;
import org.apache.lucene.search.BoostQuery;
import org.apache.lucene.search.ConstantScoreQuery;
import org.apache.lucene.search.DisjunctionMaxQuery;
import org.apache.lucene.search.FieldExistsQuery;
import org.apache.lucene.search.IndexSearcher;
import org.apache.lucene.search.PhraseQuery;
import org.apache.lucene.search.PrefixQuery;
import org.apache.lucene.search.TermInSetQuery;
import org.apache.lucene.search.TermQuery;
import org.apache.lucene.search.TermRangeQuery;
import org.apache.lucene.store.ByteBuffersDirectory;
import org.apache.lucene.store.Directory;
import org.apache.lucene.util.BytesRef;

/** Answers the slow way: stock Lucene matches and scores on a fresh index, and lists are sorted and grouped. */
final class PlainSearcher {
    record Scored(Product product, float score) {}

    private final List<Product> products;
    final DirectoryReader reader;

    PlainSearcher(List<Product> products) throws IOException {
        Directory folder = new ByteBuffersDirectory();
        try (IndexWriter writer = ChangingPartition.writerOf(folder)) {
            for (Product product : products) {
                writer.addDocument(product.fields(true));
            }
        }
        this.products = products;
        this.reader = DirectoryReader.open(folder);
    }

    /** @param statistics the search's own, since those of large segments are estimates */
    List<Scored> matches(Query query, Statistics statistics) {
        IndexSearcher searcher = new Scoring(statistics, null)
                .searcherOf(reader.leaves().getFirst().reader());
        try {
            return Arrays.stream(searcher.search(plain(query), products.size()).scoreDocs)
                    .map(hit -> new Scored(products.get(hit.doc), hit.score))
                    .toList();
        } catch (IOException impossible) {
            throw new UncheckedIOException(impossible);
        }
    }

    List<Scored> among(List<Scored> matches, Query filter) {
        Set<String> passing = matches(filter, Statistics.empty()).stream()
                .map(match -> match.product().id())
                .collect(Collectors.toSet());
        return matches.stream()
                .filter(match -> passing.contains(match.product().id()))
                .toList();
    }

    private static String scoped(String path) {
        return Schema.scoped("shop", path);
    }

    private static org.apache.lucene.search.Query plain(Query query) {
        BooleanQuery.Builder bool = new BooleanQuery.Builder();
        return switch (query) {
            case MatchAll() -> new ConstantScoreQuery(new TermQuery(new Term(Schema.INDEX, "shop")));
            case MatchNone(), Fuzzy _ -> bool.build();
            case ScoredTerm(String path, String term) -> new TermQuery(new Term(scoped(path), term));
            case Match words -> {
                for (String word : words.text().split(" ", -1)) {
                    bool.add(
                            plain(new ScoredTerm(words.fields().getFirst().path(), word)),
                            words.all() ? Occur.MUST : Occur.SHOULD);
                }
                yield bool.build();
            }
            case MatchPhrase phrase ->
                new PhraseQuery(
                        phrase.slop(), scoped(phrase.path()), phrase.text().split(" ", -1));
            case Ids(List<String> ids) ->
                new TermInSetQuery(
                        Schema.KEY,
                        ids.stream().map(id -> new BytesRef(scoped(id))).toList());
            case Terms terms ->
                new TermInSetQuery(
                        scoped(terms.path()),
                        terms.terms().stream().map(BytesRef::new).toList());
            case TermPrefix prefix -> new PrefixQuery(new Term(scoped(prefix.path()), prefix.prefix()));
            case BoolPrefix _,
                    FunctionScore _,
                    Boosting _,
                    PatternMatch _,
                    PhrasePrefix _,
                    GeoBox _,
                    GeoDistance _,
                    QueryString _,
                    Slice _,
                    SynonymTerms _,
                    Nested _,
                    Enclosed _ -> throw new IllegalArgumentException("no search is generated with " + query);
            case TermRange range ->
                TermRangeQuery.newStringRange(
                        scoped(range.path()),
                        range.from(),
                        range.to(),
                        range.from() == null || range.includeFrom(),
                        range.to() == null || range.includeTo());
            case Numbers numbers -> LongPoint.newSetQuery(scoped(numbers.path()), numbers.values());
            case NumberRange range -> LongPoint.newRangeQuery(scoped(range.path()), range.from(), range.to());
            case Exists(String path) -> new FieldExistsQuery(scoped(path));
            case ConstantScore constant -> new ConstantScoreQuery(plain(constant.query()));
            case Boost boost -> new BoostQuery(plain(boost.query()), boost.factor());
            case DisMax best ->
                new DisjunctionMaxQuery(
                        best.queries().stream().map(PlainSearcher::plain).toList(), best.tieBreaker());
            case Bool(var must, var filter, var should, var mustNot, int least) -> {
                boolean onlyExcludes = must.isEmpty() && filter.isEmpty() && should.isEmpty();
                if (onlyExcludes) {
                    bool.add(plain(new MatchAll()), mustNot.isEmpty() ? Occur.MUST : Occur.FILTER);
                }
                must.forEach(clause -> bool.add(plain(clause), Occur.MUST));
                filter.forEach(clause -> bool.add(plain(clause), Occur.FILTER));
                should.forEach(clause -> bool.add(plain(clause), Occur.SHOULD));
                mustNot.forEach(clause -> bool.add(plain(clause), Occur.MUST_NOT));
                yield bool.setMinimumNumberShouldMatch(least).build();
            }
        };
    }

    private static List<Key> valuesOf(Product product, SearchColumn column, Key missing) {
        String path = column.path();
        Stream<String> terms = product.keywords().getOrDefault(path, List.of()).stream();
        Function<String, LongStream> numbers =
                field -> Arrays.stream(product.numbers().get(field));
        Stream<Key> values = switch (column.type()) {
            case KEYWORD -> terms.distinct().map(Key::of);
            case BOOLEAN -> terms.map(term -> Key.of(term.equals("true") ? 1 : 0));
            default ->
                column.mixedIn().isEmpty()
                        ? numbers.apply(path).mapToObj(Key::of)
                        : Stream.concat(
                                numbers.apply(path).mapToObj(whole -> Key.ofReal((double) whole)),
                                numbers.apply(path + ".").mapToObj(Key::of));
        };
        List<Key> all = values.toList();
        return all.isEmpty() && missing != null ? List.of(missing) : all;
    }

    /** The matches that follow {@code search_after}, in order. */
    static List<SearchHit> sorted(List<Scored> matches, Search search) {
        Comparator<List<Key>> byKeys = (one, other) -> IntStream.range(0, one.size())
                .map(level -> search.page().sort().get(level).compare(one.get(level), other.get(level)))
                .filter(order -> order != 0)
                .findFirst()
                .orElse(0);
        Comparator<SearchHit> order = search.page().sort().isEmpty()
                ? Comparator.comparingDouble(hit -> -hit.score())
                : Comparator.comparing(SearchHit::sort, byKeys);
        return matches.stream()
                .map(match -> new SearchHit(
                        match.score(),
                        search.page().sort().stream()
                                .map(level -> keyOf(match, level))
                                .toList(),
                        new Document(match.product().id(), 1, 1, new byte[0])))
                .filter(hit -> search.page().after().isEmpty()
                        || byKeys.compare(hit.sort(), search.page().after()) > 0)
                .sorted(order.thenComparing(hit -> hit.document().id(), TieOrder::compare))
                .toList();
    }

    private static Key keyOf(Scored match, SortOrder level) {
        return switch (level.by()) {
            case SCORE -> Key.ofReal(match.score());
            case ID -> Key.of(match.product().id());
            case DOC -> Key.of(TieOrder.placeOf("shop", match.product().id()));
            case COLUMN -> {
                List<Key> values = valuesOf(match.product(), level.column(), Key.of(level.missing()));
                yield level.greatest() ? Collections.max(values) : Collections.min(values);
            }
        };
    }

    List<Partial> aggregate(List<Aggregation> aggregations, List<Scored> matches, Search.Scope scope) {
        return aggregations.stream().map(one -> aggregate(one, matches, scope)).toList();
    }

    private Partial aggregate(Aggregation aggregation, List<Scored> matches, Search.Scope scope) {
        Map<Key, List<Scored>> groups = new TreeMap<>();
        Function<Key, List<Scored>> group = key -> groups.computeIfAbsent(key, first -> new ArrayList<>());
        Function<Key, Bucket> whole = key ->
                new Bucket(key, groups.get(key).size(), aggregate(aggregation.children(), groups.get(key), scope));
        switch (aggregation.shape()) {
            case MetricAggregation(SearchColumn column, Key missing, var _) -> {
                DoubleSummaryStatistics all = matches.stream()
                        .flatMap(match -> valuesOf(match.product(), column, missing).stream())
                        .collect(Collectors.summarizingDouble(key -> column.valueOf(key.number())));
                return new Stats(all.getCount(), all.getMin(), all.getMax(), all.getSum());
            }
            case FilterAggregation(int slot, String _) ->
                groups.put(Key.of(0), among(matches, scope.filters().get(slot)));
            case HistogramAggregation steps ->
                matches.forEach(match -> valuesOf(match.product(), steps.column(), steps.missing()).stream()
                        .map(key -> Key.ofReal(steps.stepOf(steps.column().valueOf(key.number()), same -> same)))
                        .distinct()
                        .forEach(step -> group.apply(step).add(match)));
            case RangeAggregation(
                    SearchColumn column,
                    Key missing,
                    List<RangeAggregation.Span> spans,
                    boolean _,
                    var _) ->
                spans.forEach(span -> groups.put(
                        Key.of(groups.size()),
                        matches.stream()
                                .filter(match -> valuesOf(match.product(), column, missing).stream()
                                        .mapToDouble(key -> column.valueOf(key.number()))
                                        .anyMatch(value -> span.from() <= value && value < span.to()))
                                .toList()));
            case TermsAggregation terms -> {
                matches.forEach(match -> valuesOf(match.product(), terms.column(), terms.missing()).stream()
                        .distinct()
                        .forEach(key -> group.apply(key).add(match)));
                products.stream()
                        .filter(product ->
                                terms.minDocuments() == 0 && product.index().equals("shop"))
                        .flatMap(product -> valuesOf(product, terms.column(), terms.missing()).stream())
                        .forEach(key -> groups.putIfAbsent(key, List.of()));
                List<Bucket> ranked = groups.keySet().stream()
                        .map(key -> new Bucket(key, groups.get(key).size(), List.of()))
                        .sorted(terms.roughOrder())
                        .toList();
                List<Bucket> rest = ranked.stream().skip(terms.candidates()).toList();
                return new Buckets(
                        ranked.stream()
                                .limit(terms.candidates())
                                .map(Bucket::key)
                                .map(whole)
                                .toList(),
                        rest.stream().mapToLong(Bucket::documents).sum(),
                        rest.isEmpty() ? 0 : Math.max(1, rest.getFirst().documents()));
            }
            default -> throw new IllegalArgumentException("no search is generated with " + aggregation);
        }
        return Buckets.of(groups.keySet().stream().map(whole).toList());
    }
}
