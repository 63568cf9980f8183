package dev.shardlog.query.queries;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.shardlog.documents.mapping.Field;
import dev.shardlog.documents.mapping.Mapping;
import dev.shardlog.documents.values.FieldType;
import dev.shardlog.documents.values.Json;
import dev.shardlog.documents.writes.NestedObjects;
import dev.shardlog.runtime.Failure;
import dev.shardlog.runtime.WireName;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import tools.jackson.databind.JsonNode;

/** What has a nested object at a path, at any depth within it, that a query finds. */
@WireName("Nested")
public record Nested(String path, Query query, Scoring scoring) implements Query {
    /** How the scores of those objects make its own. */
    public enum Scoring {
        AVG,
        MAX,
        MIN,
        SUM,
        NONE
    }

    /**
     * Its {@code inner_hits}, whose options are yet to be read.
     *
     * @param level has what was read in the query
     */
    public record Listing(String name, QueryParser.Level level, Query query, JsonNode options) {}

    static Query parse(QueryParser parser, JsonNode options) {
        Json.allow("nested", options, "path", "query", "score_mode", "ignore_unmapped", "inner_hits", "boost");
        String path = Json.scalar("path", options.path("path"));
        Scoring scoring = Json.choice(options, "score_mode", Scoring.AVG);
        if (!options.has("query")) {
            throw Failure.invalid("[nested] needs a [query]");
        }
        Field field = parser.mapping().fields().get(path);
        if ((field == null || field.type() != FieldType.OBJECT) && Json.flag(options, "ignore_unmapped", false)) {
            return new MatchNone();
        }
        checkPath(parser.mapping(), path, parser.level().path());
        QueryParser.Level inner = new QueryParser.Level(path);
        Query query = parser.within(inner, () -> parser.parse(options.get("query")));
        parser.named().putAll(inner.named());
        if (options.has("inner_hits")) {
            parser.level()
                    .add(new Listing(
                            Json.memberName(
                                    "name",
                                    options.get("inner_hits").has("name")
                                            ? options.at("/inner_hits/name")
                                            : options.get("path")),
                            inner,
                            query,
                            options.get("inner_hits")));
        }
        return new Nested(path, query, scoring);
    }

    /** For the JSON of each of some sorts' {@code nested}, what the objects at its last path must match, with the filters of all its levels. */
    public static Map<String, Query> sortFilters(QueryParser parser, List<String> options) {
        Map<String, Query> filters = new TreeMap<>();
        options.forEach(each ->
                filters.computeIfAbsent(each, first -> parseSort(parser, Json.read(each.getBytes(UTF_8))).query));
        return filters;
    }

    private static Nested parseSort(QueryParser parser, JsonNode options) {
        Nested outer = null;
        for (JsonNode level = options; ; level = level.get("nested")) {
            String path = level.get("path").asString();
            JsonNode filter = level.path("filter");
            List<Query> all = new ArrayList<>();
            if (outer != null) {
                all.add(new Enclosed(outer.path, outer.query));
            }
            all.add(
                    !parser.mapping().isNested(path)
                            ? new MatchNone()
                            : filter.isMissingNode()
                                    ? new MatchAll()
                                    : parser.within(new QueryParser.Level(path), () -> parser.parse(filter)));
            outer = new Nested(
                    path,
                    all.size() == 1 ? all.getFirst() : new Bool(List.of(), all, List.of(), List.of(), 0),
                    Scoring.NONE);
            if (!level.has("nested")) {
                return outer;
            }
        }
    }

    private static void checkPath(Mapping mapping, String path, String outer) {
        if (!mapping.isNested(path)) {
            throw Failure.invalid(
                    mapping.fields().containsKey(path)
                            ? "[" + path + "] is not of type [nested]"
                            : "there is no nested field [" + path + "]; see [ignore_unmapped]");
        }
        if (!NestedObjects.liesWithin(path, outer)) {
            throw Failure.invalid("[nested] for [" + path + "] cannot be within one for [" + outer + "]");
        }
    }

    @Override
    public boolean needsStatistics(boolean scored) {
        return query.needsStatistics(scored && scoring != Scoring.NONE);
    }
}
