package dev.shardlog.query.queries;

import dev.shardlog.documents.mapping.Analysis;
import dev.shardlog.documents.mapping.Field;
import dev.shardlog.documents.mapping.Mapping;
import dev.shardlog.documents.values.FieldType;
import dev.shardlog.documents.values.Json;
import dev.shardlog.documents.values.Unsupported;
import dev.shardlog.runtime.Failure;
import java.util.ArrayList;
import java.util.Base64;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/**
 * Turns OpenSearch's query language into a {@link Query}, and refuses by name whatever it does not support. One parser
 * reads all the queries of a request, which share its limits.
 */
public final class QueryParser {
    private static final int MAX_DEPTH = 20;
    private static final int WRAPPING_CLAUSES = 16;
    private static final int MAX_WRAPPED_CHARS = 256 << 10;

    /** Reads a query of the form {@code {"KIND": {"PATH": OPTIONS}}}. */
    private interface OnField {
        Query parse(FieldQueries fields, String path, JsonNode options);
    }

    /** What has been read within one {@code nested} query, or outside all. */
    public record Level(String path, Map<String, Query> named, List<Nested.Listing> innerHits) {
        public Level(String path) {
            this(path, new LinkedHashMap<>(), new ArrayList<>());
        }

        /** As in OpenSearch, what a query excludes lists nothing. */
        public Level withoutInnerHits() {
            return new Level(path, named, new ArrayList<>());
        }

        /** As in OpenSearch, the names in a {@code post_filter} count for all inner hits too. */
        public void addPostFilter(Level filter) {
            filter.innerHits.forEach(this::add);
            addNames(filter.named);
        }

        private void addNames(Map<String, Query> more) {
            named.putAll(more);
            innerHits.forEach(list -> list.level().addNames(more));
        }

        void add(Nested.Listing list) {
            if (innerHits.stream().anyMatch(other -> other.name().equals(list.name()))) {
                throw Failure.invalid("two [inner_hits] have the name [" + list.name() + "]");
            }
            innerHits.add(list);
        }
    }

    private final FieldQueries fields;

    private final QueryString.@Nullable Syntax syntax;
    private Level level = new Level("");

    private int wrappedChars;
    private int depth;

    /**
     * @param nowMillis what date math starts from
     * @param syntax null to leave each {@link QueryString} unread
     */
    public QueryParser(Mapping mapping, long nowMillis, QueryString.@Nullable Syntax syntax) {
        this.fields = new FieldQueries(mapping, nowMillis, syntax);
        this.syntax = syntax;
    }

    /** What made a field's terms. Null if they are its values. */
    public @Nullable Analysis indexedBy(Field field) {
        return field.type() == FieldType.TEXT
                ? fields.analysis().light(mapping().analysisOf(field))
                : mapping().normalizerOf(field);
    }

    public Mapping mapping() {
        return fields.mapping();
    }

    /** Any of the field's own terms that start so, even in a {@code search_as_you_type}. */
    public Query ownPrefix(String path, String prefix) {
        fields.countClause();
        return fields.prefix(path, prefix);
    }

    /** The fields that names and patterns such as {@code title^3} and {@code attributes.*} stand for, with their boosts. */
    public Map<String, Float> fieldsOf(List<String> listed) {
        return new MultiMatchParser(fields).fieldsOf(listed);
    }

    /** The paths that fit a pattern, multi-fields included. */
    public List<String> pathsOf(String pattern) {
        return fields.pathsOf(pattern).toList();
    }

    /** The queries so far that have a {@code _name}. */
    public Map<String, Query> named() {
        return level.named();
    }

    /** The boolean fields that the queries so far have sought in. */
    public List<String> booleans() {
        return fields.booleans();
    }

    public Level level() {
        return level;
    }

    /** Reads queries for nested objects. */
    public <T> T within(Level inner, Supplier<T> reader) {
        Level outer = level;
        level = inner;
        try {
            return reader.get();
        } finally {
            level = outer;
        }
    }

    /** Whether it has given a {@link QueryString}. */
    public boolean hasLeftUnread() {
        return fields.analysis().hasLeftUnread();
    }

    /** Leaves room beyond the limits for what a second search puts around a request's queries. Call it before reading any. */
    public void allowWrapping() {
        depth--;
        fields.allowMoreClauses(WRAPPING_CLAUSES);
    }

    /** How many it has read so far. */
    public int clauses() {
        return fields.clauses();
    }

    public Query parse(JsonNode json) {
        fields.countClause();
        if (depth == MAX_DEPTH) {
            throw Failure.invalid("a query may be at most " + MAX_DEPTH + " levels deep");
        }
        Map.Entry<String, JsonNode> only = Json.onlyMember("query", json);
        String kind = only.getKey();
        depth++;
        try {
            // In the short form of a query on a field, a lone _name is that field.
            return only.getValue().size() == 1
                            && !kind.equals("bool")
                            && !kind.equals("match_all")
                            && !kind.equals("match_none")
                    ? parse(kind, only.getValue())
                    : naming(only.getValue(), body -> parse(kind, body));
        } finally {
            depth--;
        }
    }

    /** Reads a query from its options without their {@code _name}, and notes it under that. */
    private Query naming(JsonNode options, Function<JsonNode, Query> reader) {
        if (!options.path("_name").isValueNode()) {
            return reader.apply(options);
        }
        Query query = reader.apply(Json.object().setAll((ObjectNode) options).without("_name"));
        named().put(Json.scalar("_name", options.get("_name")), query);
        return query;
    }

    private Query parse(String kind, JsonNode body) {
        return switch (kind) {
            case "boosting" -> Boost.around(Boosting.parse(this, body), body);
            case "function_score" -> Boost.around(FunctionScore.parse(this, fields, body), body);
            case "match_bool_prefix" -> onField(kind, body, "query", BoolPrefix::parse);
            case "match_phrase_prefix" -> onField(kind, body, "query", PhrasePrefix::parse);
            case "query_string", "simple_query_string" -> Boost.around(parseString(kind, body), body);
            case "regexp" -> onField(kind, body, "value", PatternMatch::parseRegexp);
            case "wildcard" -> onField(kind, body, "value", PatternMatch::parseWildcard);
            case "wrapper" -> parse(unwrap(body));
            case "bool" -> Boost.around(Bool.parse(this, body), body);
            case "constant_score" -> Boost.around(ConstantScore.parse(this, body), body);
            case "dis_max" -> Boost.around(DisMax.parse(this, body), body);
            case "exists" -> Boost.around(Exists.parse(fields, body), body);
            case "fuzzy" -> onField(kind, body, "value", Fuzzy::parse);
            case "geo_bounding_box" -> Boost.around(GeoBox.parse(fields, body), body);
            case "geo_distance" -> Boost.around(GeoDistance.parse(fields, body), body);
            case "distance_feature" -> Boost.around(Features.parseDistance(fields, body), body);
            case "rank_feature" -> Boost.around(Features.parseRank(fields, body), body);
            case "ids" -> Boost.around(Ids.parse(fields, body), body);
            case "match" -> onField(kind, body, "query", Match::parse);
            case "match_all" -> Boost.around(MatchAll.parse(body), body);
            case "match_none" -> Boost.around(MatchNone.parse(body), body);
            case "match_phrase" -> onField(kind, body, "query", MatchPhrase::parse);
            case "multi_match" -> Boost.around(new MultiMatchParser(fields).parse(body), body);
            case "nested" -> Boost.around(Nested.parse(this, body), body);
            case "prefix" -> onField(kind, body, "value", TermPrefix::parse);
            case "range" -> onField(kind, body, "value", RangeParser::parse);
            case "term" -> onField(kind, body, "value", ScoredTerm::parse);
            case "terms" -> Boost.around(Terms.parse(fields, body), body);
            default -> {
                Unsupported.refuse("query [" + kind + "] is not supported");
                yield new MatchNone();
            }
        };
    }

    private Query parseString(String kind, JsonNode options) {
        boolean simple = kind.startsWith("simple");
        QueryString.check(kind, simple, options);
        fields.analysis().leaveToIndexers();
        return syntax == null ? new QueryString() : syntax.read(this, simple, options);
    }

    private JsonNode unwrap(JsonNode options) {
        Json.allow("wrapper", options, "query");
        String text = Json.scalar("query", options.path("query"));
        wrappedChars += text.length();
        if (wrappedChars > MAX_WRAPPED_CHARS) {
            throw Failure.invalid(
                    "the [wrapper] queries of a search may have at most " + MAX_WRAPPED_CHARS + " characters");
        }
        try {
            return Json.read(Base64.getDecoder().decode(text));
        } catch (IllegalArgumentException malformed) {
            throw Failure.invalid("[wrapper] needs a [query] in Base64");
        }
    }

    private Query onField(String kind, JsonNode body, String shortFor, OnField parser) {
        Map.Entry<String, JsonNode> clause = Json.onlyMember(kind, body);
        return naming(
                Json.longForm(clause.getValue(), shortFor),
                options -> Boost.around(parser.parse(fields, clause.getKey(), options), options));
    }

    /** A list of queries, or a lone one. */
    List<Query> parseAll(JsonNode json) {
        return Json.elements(json).stream().map(this::parse).toList();
    }
}
