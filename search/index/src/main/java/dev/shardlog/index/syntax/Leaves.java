package dev.shardlog.index.syntax;

import dev.shardlog.documents.mapping.Analysis;
import dev.shardlog.documents.mapping.Field;
import dev.shardlog.documents.mapping.Mapping;
import dev.shardlog.documents.values.FieldType;
import dev.shardlog.documents.values.Json;
import dev.shardlog.index.store.Analyzers;
import dev.shardlog.query.queries.Bool;
import dev.shardlog.query.queries.BoolPrefix;
import dev.shardlog.query.queries.Boost;
import dev.shardlog.query.queries.ConstantScore;
import dev.shardlog.query.queries.DisMax;
import dev.shardlog.query.queries.Match;
import dev.shardlog.query.queries.MatchNone;
import dev.shardlog.query.queries.MatchPhrase;
import dev.shardlog.query.queries.PhrasePrefix;
import dev.shardlog.query.queries.Query;
import dev.shardlog.query.queries.QueryParser;
import dev.shardlog.query.queries.ScoredTerm;
import dev.shardlog.query.queries.SynonymTerms;
import dev.shardlog.runtime.Failure;
import java.util.ArrayList;
import java.util.Comparator;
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

    /** What {@link #withWords} leaves out. */
    private static final Query WORDLESS = new DisMax(List.of(), 0);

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
        // A field's last boost stands, even if the field is then listed again without one.
        this.usual = Json.scalars(listing, options.path(listing)).stream()
                .sorted(Comparator.comparing(listed -> listed.contains("^")))
                .toList();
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
            Field known = parser.mapping().searchable(path);
            if (simple
                    && analysed
                    && known != null
                    && (known.type().isNumeric() || known.type() == FieldType.BOOLEAN)) {
                return new MatchNone();
            }
            Analysis analysis = analysed ? analysisOf(path) : null;
            return analysis == null ? prefixIn(path, normalized(path, text)) : analysedPrefixIn(path, analysis, text);
        });
        Query left = inAll.queries().isEmpty() ? inAll : withWords(inAll);
        return left != null ? new Leaf(left) : simple ? new Leaf(new MatchNone()) : null;
    }

    /** A clause for each position, of which the last is a prefix. As in OpenSearch, the words of a synonym make no phrase. */
    private Query analysedPrefixIn(String path, Analysis analysis, String text) {
        List<List<String>> positions = syntax.positions(analysis, text).stream()
                .map(words -> words.stream()
                        .map(word -> simple ? normalized(path, word) : word)
                        .toList())
                .toList();
        if (positions.isEmpty()) {
            return WORDLESS;
        }
        List<String> last = positions.getLast();
        List<Query> each = new ArrayList<>();
        positions.subList(0, positions.size() - 1).forEach(words -> each.add(wholeIn(path, words)));
        if (last.size() > 1) {
            each.add(joined(
                    last.stream().map(word -> parser.ownPrefix(path, word)).toList(), false));
        } else {
            each.add(simple ? parser.ownPrefix(path, last.getFirst()) : prefixIn(path, last.getFirst()));
        }
        return each.size() == 1 && last.size() == 1 ? each.getFirst() : joined(each, all);
    }

    private static Query joined(List<Query> clauses, boolean required) {
        return new Bool(required ? clauses : List.of(), List.of(), required ? List.of() : clauses, List.of(), 0);
    }

    /** Any of the words that share a position. */
    private Query wholeIn(String path, List<String> words) {
        Query first = on("term", path, Json.object().put("value", words.getFirst()));
        if (words.size() > 1 && !(first instanceof ScoredTerm)) {
            throw Failure.invalid(
                    "synonyms before a prefix are not supported on field [" + path + "], which is not text");
        }
        return words.size() == 1 ? first : new SynonymTerms(path, words);
    }

    /** A {@code query_string} ranks by the term that a {@code search_as_you_type} has for the prefix. */
    private Query prefixIn(String path, String prefix) {
        Query query = on("prefix", path, Json.object().put("value", prefix));
        return !simple && query instanceof ConstantScore(Query term) ? term : query;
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
                                .put(
                                        withFrom || from == null ? "gte" : "gt",
                                        from != null ? normalized(path, from) : to == null ? leastTermOf(path) : null)
                                .put(withTo ? "lte" : "lt", to == null ? null : normalized(path, to))));
    }

    /** A range of all terms needs a start, or it would be taken for an {@code exists}. Null for other types. */
    private @Nullable String leastTermOf(String path) {
        Field field = parser.mapping().searchable(path);
        return field != null && (field.type() == FieldType.TEXT || field.type() == FieldType.KEYWORD) ? "" : null;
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
            case BoolPrefix typed -> withWords(typed.match()) == null ? null : query;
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

    /** Null unless the field is text, or a keyword for which a {@code simple_query_string} names an analyser. */
    private @Nullable Analysis analysisOf(String path) {
        Field field = parser.mapping().searchable(path);
        return field == null
                        || !(field.type() == FieldType.TEXT
                                || (field.type() == FieldType.KEYWORD && simple && options.has("analyzer")))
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
