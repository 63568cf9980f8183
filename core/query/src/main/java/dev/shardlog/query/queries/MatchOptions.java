package dev.shardlog.query.queries;

import dev.shardlog.documents.mapping.Analysis;
import dev.shardlog.documents.mapping.Field;
import dev.shardlog.documents.values.FieldType;
import dev.shardlog.documents.values.Json;
import dev.shardlog.documents.values.Unsupported;
import dev.shardlog.runtime.Failure;
import java.util.List;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;

/** The options of the queries that take what a shopper typed, all read at once so that a bad one is refused whatever the field. */
record MatchOptions(
        JsonNode query,
        String text,
        @Nullable String analyzer,
        Query wordless,
        boolean all,
        MinimumMatch minimum,
        @Nullable Fuzziness fuzziness,
        int slop,
        boolean synonymPhrases,
        boolean lenient) {
    static final List<String> FOR_WORDS = List.of(
            "operator",
            "minimum_should_match",
            "fuzziness",
            "prefix_length",
            "max_expansions",
            "fuzzy_transpositions",
            "fuzzy_rewrite",
            "auto_generate_synonyms_phrase_query",
            "lenient");

    private static final int MAX_TEXT_CHARS = 32_766;

    private static final List<String> COMMON = List.of("query", "analyzer", "zero_terms_query", "boost");

    private enum Operator {
        OR,
        AND
    }

    private enum Wordless {
        NONE,
        ALL
    }

    static void allow(String kind, JsonNode options, List<String> group, String... more) {
        Json.allow(
                kind,
                options,
                Stream.of(COMMON, group, List.of(more)).flatMap(List::stream).toArray(String[]::new));
    }

    static MatchOptions parse(JsonNode options, boolean lenient) {
        String text = Json.term("query", options.path("query"));
        if (text.length() > MAX_TEXT_CHARS) {
            throw Failure.invalid("the text of a query is longer than " + MAX_TEXT_CHARS + " characters");
        }
        Fuzziness fuzziness = Fuzziness.parse(options, "fuzzy_transpositions");
        Unsupported.unlessDefault(options, "fuzzy_rewrite", "top_terms_blended_" + fuzziness.maxExpansions());
        return new MatchOptions(
                options.path("query"),
                text,
                options.has("analyzer") ? Json.scalar("analyzer", options.get("analyzer")) : null,
                Json.choice(options, "zero_terms_query", Wordless.NONE) == Wordless.ALL
                        ? new MatchAll()
                        : new MatchNone(),
                Json.choice(options, "operator", Operator.OR) == Operator.AND,
                MinimumMatch.parse(options),
                options.has("fuzziness") ? fuzziness : null,
                Json.count(options, "slop", 0),
                Json.flag(options, "auto_generate_synonyms_phrase_query", true),
                Json.flag(options, "lenient", lenient));
    }

    Analysis analysisOf(FieldQueries fields, Field field) {
        return fields.analysis()
                .light(
                        analyzer == null
                                ? fields.mapping().searchAnalysisOf(field)
                                : fields.mapping().analyses().named(analyzer));
    }

    /** Only text is cut into words. Any other field is searched for the whole text. */
    Query onField(FieldQueries fields, String path, Function<Analysis, Query> onText) {
        Field field = path.equals("_id") ? null : fields.leaf(path);
        if (field != null && field.type() == FieldType.TEXT) {
            return onText.apply(analysisOf(fields, field));
        }

        if (analyzer != null) {
            var _ = fields.mapping().analyses().named(analyzer);
        }
        if (field != null && analyzer != null) {
            throw Failure.invalid("[analyzer] is not supported on field [" + path + "], which is not text");
        }
        try {
            return fuzziness == null
                    ? fields.equalTo(path, fields.textOf(path, "query", query))
                    : fields.fuzzy(path, text, fuzziness);
        } catch (Failure misfit) {
            if (lenient) {
                return new MatchNone();
            }
            throw misfit;
        }
    }
}
