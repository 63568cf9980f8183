package dev.shardlog.query.queries;

import dev.shardlog.documents.mapping.Analysis;
import dev.shardlog.documents.mapping.Field;
import dev.shardlog.documents.values.FieldType;
import dev.shardlog.documents.values.Json;
import dev.shardlog.documents.values.Unsupported;
import dev.shardlog.runtime.Failure;
import java.util.List;
import java.util.function.Function;
import java.util.function.Supplier;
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

    /** Null for {@code _id}, for a field that no document has, and for one that a lenient query passes over. */
    @Nullable
    Field fieldAt(FieldQueries fields, String path) {
        return path.equals("_id") || (lenient && fields.takesNoText(path)) ? null : fields.leaf(path);
    }

    Analysis analysisOf(FieldQueries fields, Field field) {
        return fields.analysis()
                .light(
                        analyzer == null
                                ? fields.mapping().searchAnalysisOf(field)
                                : fields.mapping().analyses().named(analyzer));
    }

    /** Whether the text is cut into words although the field is not text. */
    boolean cutsValuesOf(Field field) {
        return analyzer != null && field.type() != FieldType.TEXT;
    }

    /** By position. */
    List<List<String>> wordsIn(FieldQueries fields, Field field) {
        return fields.analysis().positions(analysisOf(fields, field), text);
    }

    /** Unless an analyser is named, a field that is not text is searched for the whole text. */
    Query onField(FieldQueries fields, String path, Function<Analysis, Query> onText) {
        Field field = fieldAt(fields, path);
        if (field != null && field.type() == FieldType.TEXT) {
            return onText.apply(analysisOf(fields, field));
        }
        if (field != null && cutsValuesOf(field)) {
            return Match.ofValues(fields, path, field, this, false);
        }
        if (analyzer != null) {
            var _ = fields.mapping().analyses().named(analyzer);
        }
        // A text that a lenient query passes over is still analysed, as in OpenSearch.
        Field passed = field == null && lenient && wordless instanceof MatchAll
                ? fields.mapping().searchable(path)
                : null;
        if (passed != null
                && passed.type() == FieldType.TEXT
                && wordsIn(fields, passed).isEmpty()) {
            return wordless;
        }
        return valueIn(fields, path, text, () -> fields.textOf(path, "query", query));
    }

    /** @param exact the value as it is sought without fuzziness */
    Query valueIn(FieldQueries fields, String path, String value, Supplier<String> exact) {
        return ifItFits(
                () -> fuzziness == null ? fields.equalTo(path, exact.get()) : fields.fuzzy(path, value, fuzziness));
    }

    Query ifItFits(Supplier<Query> made) {
        try {
            return made.get();
        } catch (Failure misfit) {
            if (lenient) {
                return new MatchNone();
            }
            throw misfit;
        }
    }
}
