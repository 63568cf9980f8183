package dev.shardlog.query.queries;

import dev.shardlog.documents.mapping.Analysis;
import dev.shardlog.documents.values.Json;
import dev.shardlog.documents.values.Unsupported;
import dev.shardlog.runtime.Failure;
import dev.shardlog.runtime.WireName;
import java.util.List;
import java.util.stream.Stream;
import tools.jackson.databind.JsonNode;

/**
 * A {@code query_string} or a {@code simple_query_string} that has not been read yet. Lucene's parsers read it, and need the
 * analysers, so each indexer parses the search again with a {@link Syntax}.
 */
@WireName("QueryString")
public record QueryString() implements Query {
    private static final List<String> COMMON = List.of(
            "query",
            "fields",
            "default_operator",
            "analyzer",
            "analyze_wildcard",
            "lenient",
            "minimum_should_match",
            "quote_field_suffix",
            "fuzzy_prefix_length",
            "fuzzy_max_expansions",
            "fuzzy_transpositions",
            "auto_generate_synonyms_phrase_query",
            "boost");
    private static final List<String> FULL = List.of(
            "default_field",
            "type",
            "tie_breaker",
            "fuzziness",
            "phrase_slop",
            "quote_analyzer",
            "allow_leading_wildcard",
            "escape",
            "time_zone",
            "max_determinized_states",
            "enable_position_increments",
            "rewrite");

    /** Turns such a query into others, and does whatever else in parsing takes an analyser. */
    public interface Syntax {
        Query read(QueryParser parser, boolean simple, JsonNode options);

        /** The term that a normaliser makes of a text. */
        String normalize(Analysis normalizer, String text);

        /** The words of a text, by position, without its gaps. */
        List<List<String>> positions(Analysis analysis, String text);
    }

    /** Checks all that can be without the syntax. */
    static void check(String kind, boolean simple, JsonNode options) {
        Json.allow(
                kind,
                options,
                Stream.concat(COMMON.stream(), simple ? Stream.of("flags") : FULL.stream())
                        .toArray(String[]::new));
        Unsupported.unlessDefault(options, "enable_position_increments", "true");
        Unsupported.unlessDefault(options, "rewrite", "constant_score");
        MatchOptions.parse(options, false);
        if (options.has("default_field") && !options.path("fields").isEmpty()) {
            throw Failure.invalid("[" + kind + "] takes [fields] or [default_field], not both");
        }
    }

    @Override
    public boolean needsStatistics(boolean scored) {
        return true;
    }
}
