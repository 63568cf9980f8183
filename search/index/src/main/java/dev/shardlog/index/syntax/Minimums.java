package dev.shardlog.index.syntax;

import dev.shardlog.index.analysis.WordGraph;
import dev.shardlog.index.store.Analyzers;
import dev.shardlog.query.queries.Bool;
import dev.shardlog.query.queries.BoolPrefix;
import dev.shardlog.query.queries.Boost;
import dev.shardlog.query.queries.Match;
import dev.shardlog.query.queries.MatchAll;
import dev.shardlog.query.queries.MinimumMatch;
import dev.shardlog.query.queries.Query;
import java.util.List;
import org.apache.lucene.search.BooleanQuery;

/** Applies a query string's {@code minimum_should_match} where OpenSearch does: to the outermost clauses, if the query has several. */
record Minimums(StringSyntax syntax, MinimumMatch minimum) {
    /** Makes each word of a run count by itself, unless the fields are matched one by one. */
    static Query spread(Query run) {
        return switch (run) {
            case Match match -> match.spreadOut();
            case BoolPrefix typed -> new BoolPrefix(typed.match().spreadOut(), typed.shingles());
            default -> run;
        };
    }

    /** @param underBoosts whether to look inside the boosts around the whole */
    Query apply(Query query, boolean underBoosts) {
        return switch (query) {
            case Boost(Query inner, float factor) when underBoosts -> new Boost(apply(inner, true), factor);
            case Match match -> match.with(minimum);
            case BoolPrefix typed -> new BoolPrefix(typed.match().with(minimum), typed.shingles());
            case Bool bool ->
                new Bool(
                        bool.must(),
                        // A bool that only excludes would ignore its minimum.
                        bool.must().isEmpty() && bool.should().isEmpty() ? List.of(new MatchAll()) : bool.filter(),
                        bool.should(),
                        bool.mustNot(),
                        minimum.of(
                                bool.should().stream().mapToInt(this::clausesOf).sum()));
            default -> query;
        };
    }

    private int clausesOf(Query query) {
        return switch (query) {
            case BoolPrefix typed -> clausesOf(typed.match());
            case Match match
            when match.spread() -> {
                List<Analyzers.Word> words = syntax.wordsOf(match.analysis(), match.text());
                if (words.size() > Query.MAX_CLAUSES || !Analyzers.haveAlternatives(words)) {
                    yield words.size();
                }
                yield syntax.analysing(
                                        match.text(),
                                        () -> new WordGraph(Analyzers.of(match.analysis()), "")
                                                .words(match.text(), false))
                                instanceof BooleanQuery stretches
                        ? stretches.clauses().size()
                        : 1;
            }
            default -> 1;
        };
    }
}
