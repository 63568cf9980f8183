package dev.shardlog.query;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.util.Objects.requireNonNullElse;

import dev.shardlog.cluster.ClusterState;
import dev.shardlog.documents.mapping.Mapping;
import dev.shardlog.documents.mapping.Names;
import dev.shardlog.documents.values.Json;
import dev.shardlog.query.plan.SearchPlan;
import dev.shardlog.query.queries.Terms;
import dev.shardlog.runtime.Failure;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.ObjectNode;

/**
 * Replaces the aliases and patterns within a search by the indexes that they stand for, since a parser knows only one index's mapping.
 * They are in {@code indices_boost}, and in a {@code term} or {@code terms} on {@code _index}.
 */
final class NamedIndexes {
    private static final int MOST_NAMES = 64;
    private static final String INDEX = "_index";
    private static final String BOOSTS = "indices_boost";

    private final ClusterState state;
    private final Set<String> searched;
    private int names;

    NamedIndexes(ClusterState state, List<Mapping> indexes) {
        this.state = state;
        this.searched = indexes.stream().map(Mapping::name).collect(Collectors.toSet());
    }

    static boolean mayBeIn(byte[] body) {
        String text = new String(body, ISO_8859_1);
        return text.contains('"' + INDEX + '"') || text.contains(BOOSTS);
    }

    void resolve(ObjectNode search) {
        if (search.has(BOOSTS)) {
            ObjectNode boosts = Json.object();
            for (JsonNode some : Json.elements(search.remove(BOOSTS))) {
                Json.members(BOOSTS, some)
                        .forEach(boost -> indexesOf(boost.getKey())
                                .forEach(index -> boosts.putIfAbsent(index, boost.getValue())));
            }
            search.set(SearchPlan.BOOSTS, boosts);
        }
        for (JsonNode parent : queriesOnIndex(search)) {
            ObjectNode query = (ObjectNode) parent;
            boolean several = query.has("terms");
            ObjectNode body = (ObjectNode) query.remove(several ? "terms" : "term");
            JsonNode values = body.remove(INDEX);
            if (!several && values.isObject()) {
                Json.allow("term", values, "value", "boost", "_name");
                values = body.setAll((ObjectNode) values).remove("value");
            }
            ArrayNode resolved = body.putArray(Terms.OF_INDEXES);
            Json.scalars(INDEX, requireNonNullElse(values, body.nullNode()))
                    .forEach(name -> indexesOf(name).forEach(resolved::add));
            query.set("terms", body);
        }
    }

    private static List<JsonNode> queriesOnIndex(JsonNode json) {
        return json.path("term").has(INDEX) != json.path("terms").has(INDEX) && json.size() == 1
                ? List.of(json)
                : json.valueStream()
                        .flatMap(inner -> queriesOnIndex(inner).stream())
                        .toList();
    }

    private Stream<String> indexesOf(String name) {
        names += Names.parts(name).size();
        if (names > MOST_NAMES) {
            throw Failure.invalid(
                    "[" + BOOSTS + "] and queries on [" + INDEX + "] may name at most " + MOST_NAMES + " indexes");
        }
        return Names.indexes(state, name).stream().filter(searched::contains);
    }
}
