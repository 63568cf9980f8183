package dev.shardlog.index.syntax;

import dev.shardlog.documents.mapping.Analysis;
import dev.shardlog.documents.mapping.Field;
import dev.shardlog.documents.mapping.Mapping;
import dev.shardlog.documents.mapping.Shingles;
import dev.shardlog.documents.values.FieldType;
import dev.shardlog.documents.values.Json;
import dev.shardlog.index.store.Analyzers;
import dev.shardlog.query.queries.BoolPrefix;
import dev.shardlog.query.queries.Boost;
import dev.shardlog.query.queries.DisMax;
import dev.shardlog.query.queries.Match;
import dev.shardlog.query.queries.MatchNone;
import dev.shardlog.query.queries.MatchPhrase;
import dev.shardlog.query.queries.PhrasePrefix;
import dev.shardlog.query.queries.Query;
import dev.shardlog.query.queries.QueryParser;
import dev.shardlog.runtime.Failure;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/** Makes the queries for the words, phrases, patterns and ranges of one query string. A null field stands for the default ones. */
final class Leaves {
    private static final String SYNONYM_PHRASES = "auto_generate_synonyms_phrase_query";

    private enum Operator {
        OR,
        AND
    }

    private final StringSyntax syntax;
    private final QueryParser parser;
    private final JsonNode options;
    private final boolean simple;
    private final String type;
    private final boolean all;
    private final boolean lenient;
    private final boolean everyField;
    private final List<String> usual;
    private final Map<List<String>, Map<String, Float>> resolved = new HashMap<>();
    private int clauses;

    Leaves(StringSyntax syntax, QueryParser parser, JsonNode options, boolean simple) {
        this.syntax = syntax;
        String listing = options.has("default_field") ? "default_field" : "fields";
        this.parser = parser;
        this.options = options;
        this.simple = simple;
        this.type =
                options.has("type") ? Json.scalar("type", options.get("type")) : simple ? "most_fields" : "best_fields";
        this.all = Json.choice(options, "default_operator", Operator.OR) == Operator.AND;
        this.usual = Json.scalars(listing, options.path(listing));
        this.everyField = usual.isEmpty() || usual.contains("*");
        this.lenient = Json.flag(options, "lenient", everyField);
    }

    /** Whether words that no operator joins must all match. */
    boolean needsAll() {
        return all;
    }

    boolean isEveryField(@Nullable String field) {
        return field == null ? everyField : field.equals("*");
    }

    /** Null if analysis leaves no word. */
    @Nullable
    Leaf words(@Nullable String field, String text) {
        Query query = multiMatch(
                fieldsOf(field), matching(text, "analyzer").put("type", type).put("operator", all ? "and" : "or"));
        return query == null ? null : new Leaf(query);
    }

    @Nullable
    Leaf phrase(@Nullable String field, String text, int slop) {
        String suffix = options.has("quote_field_suffix")
                ? Json.scalar("quote_field_suffix", options.get("quote_field_suffix"))
                : "";
        Map<String, Float> fields = new TreeMap<>();
        fieldsOf(field)
                .forEach((path, boost) ->
                        fields.put(parser.mapping().searchable(path + suffix) == null ? path : path + suffix, boost));
        Query query = multiMatch(
                fields,
                matching(text, options.has("quote_analyzer") ? "quote_analyzer" : "analyzer")
                        .put("type", "phrase")
                        .put("tie_breaker", simple ? 0 : tieBreaker())
                        .put("slop", slop));
        return query == null ? null : new Leaf(query);
    }

    Leaf fuzzy(@Nullable String field, String text, String fuzziness) {
        return inEach(field, path -> {
            ObjectNode fuzzy =
                    Json.object().put("value", normalized(path, text)).put("fuzziness", fuzziness);
            Stream.of("prefix_length", "max_expansions", "transpositions")
                    .forEach(name -> copy("fuzzy_" + name, fuzzy, name));
            return on("fuzzy", path, fuzzy);
        });
    }

    /** Null if analysis leaves no word. */
    @Nullable
    Leaf prefix(@Nullable String field, String text) {
        boolean analysed = Json.flag(options, "analyze_wildcard", false);
        DisMax inAll = anyOf(field, path -> {
            Analysis analysis = analysed ? analysisOf(path) : null;
            return analysis == null ? prefixIn(path, normalized(path, text)) : analysedPrefixIn(path, analysis, text);
        });
        return !simple && !inAll.queries().isEmpty() && withWords(inAll) == null ? null : new Leaf(inAll);
    }

    private Query analysedPrefixIn(String path, Analysis analysis, String text) {
        List<Analyzers.Word> words = syntax.wordsOf(analysis, text);
        if (words.size() == 1 && !simple) {
            return prefixIn(path, words.getFirst().text());
        }
        Query typed = on("match_bool_prefix", path, matching(text, "analyzer").put("operator", all ? "and" : "or"));
        return typed instanceof BoolPrefix(Match match, boolean _) ? new BoolPrefix(match, true) : typed;
    }

    /** A {@code query_string} ranks by the term that a {@code search_as_you_type} has for the prefix. */
    private Query prefixIn(String path, String prefix) {
        Field field = parser.mapping().searchable(path);
        Shingles shingles = field == null ? null : field.options().values().shingles();
        ObjectNode value = Json.object().put("value", prefix);
        if (simple || shingles == null || prefix.isEmpty() || prefix.length() > Shingles.PREFIX_CHARS) {
            return on("prefix", path, value);
        }
        String root = shingles.role() == Shingles.Role.WORDS ? path : path.substring(0, path.lastIndexOf('.'));
        return on("term", root + "." + Shingles.OF_PREFIXES, value);
    }

    /** @param kind {@code wildcard} or {@code regexp} */
    Leaf pattern(@Nullable String field, String kind, String text) {
        return inEach(field, path -> on(kind, path, Json.object().put("value", normalized(path, text))));
    }

    Leaf exists(@Nullable String field) {
        Function<String, Query> exists =
                path -> parser.parse(Json.object().set("exists", Json.object().put("field", path)));
        return field == null ? inEach(null, exists) : new Leaf(exists.apply(field));
    }

    Leaf range(@Nullable String field, @Nullable String from, boolean withFrom, @Nullable String to, boolean withTo) {
        return inEach(
                field,
                path -> on(
                        "range",
                        path,
                        copy("time_zone", Json.object(), "time_zone")
                                .put(withFrom ? "gte" : "gt", from == null ? null : normalized(path, from))
                                .put(withTo ? "lte" : "lt", to == null ? null : normalized(path, to))));
    }

    private Map<String, Float> fieldsOf(@Nullable String field) {
        // Clauses on fields that the mapping lacks count too, since each can nest Lucene's query deeper.
        if (++clauses > Query.MAX_CLAUSES) {
            throw Failure.invalid("a query string may have at most " + Query.MAX_CLAUSES + " clauses");
        }
        return resolved.computeIfAbsent(field == null ? usual : List.of(field), listed -> {
            Map<String, Float> fields = new TreeMap<>(parser.fieldsOf(listed));
            fields.keySet()
                    .removeIf(path ->
                            !Mapping.isReserved(path) && parser.mapping().searchable(path) == null);
            return fields;
        });
    }

    private ObjectNode matching(String text, String analyzerOption) {
        ObjectNode match = copy(analyzerOption, Json.object().put("query", text).put("lenient", lenient), "analyzer");
        return copy(SYNONYM_PHRASES, match, SYNONYM_PHRASES);
    }

    private ObjectNode copy(String option, ObjectNode into, String name) {
        return options.has(option) ? into.set(name, options.get(option)) : into;
    }

    private @Nullable Query multiMatch(Map<String, Float> fields, ObjectNode match) {
        if (fields.isEmpty()) {
            return new MatchNone();
        }
        fields.forEach((path, boost) -> match.withArrayProperty("fields").add(path + "^" + boost));
        return withWords(parser.parse(Json.object().set("multi_match", copy("tie_breaker", match, "tie_breaker"))));
    }

    /** Without the fields in which analysis leaves no word; null if that is all of them. */
    private @Nullable Query withWords(Query query) {
        return switch (query) {
            case DisMax(List<Query> any, float tieBreaker) -> {
                List<Query> left = any.stream()
                        .flatMap(each -> Stream.ofNullable(withWords(each)))
                        .toList();
                yield left.isEmpty() ? null : left.size() == 1 ? left.getFirst() : new DisMax(left, tieBreaker);
            }
            case Boost(Query inner, float factor) -> withWords(inner) == null ? null : factor == 1 ? inner : query;
            case Match match -> syntax.wordsOf(match.analysis(), match.text()).isEmpty() ? null : query;
            case BoolPrefix(Match match, boolean _) -> withWords(match) == null ? null : query;
            case PhrasePrefix(MatchPhrase phrase, int _) -> withWords(phrase) == null ? null : query;
            case MatchPhrase phrase ->
                syntax.wordsOf(phrase.analysis(), phrase.text()).isEmpty() ? null : query;
            default -> query;
        };
    }

    private Leaf inEach(@Nullable String field, Function<String, Query> query) {
        return new Leaf(anyOf(field, query));
    }

    private DisMax anyOf(@Nullable String field, Function<String, Query> query) {
        List<Query> any = new ArrayList<>();
        fieldsOf(field).forEach((path, boost) -> {
            try {
                any.add(new Boost(query.apply(path), boost));
            } catch (Failure misfit) {
                Field known = parser.mapping().searchable(path);
                // Any text fits a field of strings, so there the refusal is a limit's.
                if (!lenient
                        || parser.clauses() > Query.MAX_CLAUSES
                        || (known != null
                                && known.indexed()
                                && (known.type() == FieldType.TEXT || known.type() == FieldType.KEYWORD))) {
                    throw misfit;
                }
            }
        });
        return new DisMax(any, tieBreaker());
    }

    private float tieBreaker() {
        return DisMax.parseTieBreaker(options, type.equals("most_fields") || type.equals("bool_prefix") ? 1 : 0);
    }

    private Query on(String kind, String path, ObjectNode clause) {
        return parser.parse(Json.object().set(kind, Json.object().set(path, clause)));
    }

    /** Null unless the field is text. */
    private @Nullable Analysis analysisOf(String path) {
        Field field = parser.mapping().searchable(path);
        return field == null || field.type() != FieldType.TEXT
                ? null
                : parser.mapping().searchAnalysisOf(field, options);
    }

    private String normalized(String path, String text) {
        Analysis analysis = analysisOf(path);
        return analysis == null
                ? text
                : syntax.analysing(
                        text, () -> Analyzers.of(analysis).normalize("", text).utf8ToString());
    }
}
