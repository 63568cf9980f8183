package dev.shardlog.query.queries;

import dev.shardlog.documents.values.Json;
import dev.shardlog.query.routing.Access;
import dev.shardlog.runtime.Failure;
import dev.shardlog.runtime.WireName;
import java.util.List;
import java.util.Map;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

@WireName("Terms")
public record Terms(String path, Access access, List<String> terms) implements Query {
    /** Stands for {@code _index} once its aliases are resolved. No field has this path, which ends in a blank part. */
    public static final String OF_INDEXES = "_index.";

    static Query parse(FieldQueries fields, JsonNode body) {
        Json.members("terms", body);
        ObjectNode rest = Json.object().setAll((ObjectNode) body);
        if (!rest.path("boost").isArray()) {
            rest.remove("boost");
        }
        Map.Entry<String, JsonNode> clause = Json.onlyMember("terms", rest);
        if (!clause.getValue().isArray()) {
            throw Failure.invalid(
                    "[terms] needs an array of values, or outside a [wrapper] the [index], [id] and [path] of a document that has them");
        }
        if (clause.getKey().equals(OF_INDEXES)) {
            return Json.scalars("_index", clause.getValue())
                            .contains(fields.mapping().name())
                    ? new MatchAll()
                    : new MatchNone();
        }
        return fields.anyOf(
                clause.getKey(),
                clause.getValue()
                        .valueStream()
                        .map(value -> fields.textOf(clause.getKey(), "terms", value))
                        .toList());
    }
}
