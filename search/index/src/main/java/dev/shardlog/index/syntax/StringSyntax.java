package dev.shardlog.index.syntax;

import dev.shardlog.documents.mapping.Analysis;
import dev.shardlog.documents.values.Json;
import dev.shardlog.index.matching.Budget;
import dev.shardlog.index.store.Analyzers;
import dev.shardlog.query.queries.MinimumMatch;
import dev.shardlog.query.queries.Query;
import dev.shardlog.query.queries.QueryParser;
import dev.shardlog.query.queries.QueryString;
import dev.shardlog.runtime.Failure;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.apache.lucene.queryparser.classic.QueryParserBase;
import org.apache.lucene.util.IOSupplier;
import tools.jackson.databind.JsonNode;

/** Reads the queries that are written as one string. */
public final class StringSyntax implements QueryString.Syntax {
    private static final int MAX_BRACKETS = 200;

    private final Budget budget;

    public StringSyntax(Budget budget) {
        this.budget = budget;
    }

    <T> T analysing(String text, IOSupplier<T> work) {
        try {
            return budget.analysing(text, work);
        } catch (IOException impossible) {
            throw new IllegalStateException("a string cannot fail to be read", impossible);
        }
    }

    List<Analyzers.Word> wordsOf(Analysis analysis, String text) {
        return analysing(text, () -> Analyzers.words(analysis, text, Query.MAX_CLAUSES + 1));
    }

    @Override
    public List<List<String>> positions(Analysis analysis, String text) {
        Map<Integer, List<String>> byPosition = new TreeMap<>();
        wordsOf(analysis, text)
                .forEach(word -> byPosition
                        .computeIfAbsent(word.position(), first -> new ArrayList<>())
                        .add(word.text()));
        return List.copyOf(byPosition.values());
    }

    @Override
    public String normalize(Analysis normalizer, String text) {
        return analysing(text, () -> Analyzers.normalize(normalizer, text));
    }

    @Override
    public Query read(QueryParser parser, boolean simple, JsonNode options) {
        String text = Json.scalar("query", options.get("query"));
        text = Json.flag(options, "escape", false) ? QueryParserBase.escape(text) : text;
        checkDepth(text);
        Leaves leaves = new Leaves(this, parser, options, simple);
        org.apache.lucene.search.Query parsed = simple
                ? new SimpleSyntax(leaves, options).parse(text)
                : new FullSyntax(leaves, parser.mapping(), options).read(text);
        Query query = Leaf.unwrap(parsed);
        return options.has("minimum_should_match")
                ? new Minimums(this, MinimumMatch.parse(options)).apply(query, !simple)
                : query;
    }

    /** Both parsers recurse for each bracket. */
    private static void checkDepth(String text) {
        if (text.chars().filter(letter -> letter == '(').count() > MAX_BRACKETS) {
            throw Failure.invalid("a query string may have at most " + MAX_BRACKETS + " opening brackets");
        }
    }
}
