package dev.shardlog.query.queries;

import dev.shardlog.documents.values.Json;
import dev.shardlog.runtime.WireName;
import tools.jackson.databind.JsonNode;

/** Documents with a value in a text field or a column. */
@WireName("Exists")
public record Exists(String path) implements Query {
    static Query parse(FieldQueries fields, JsonNode options) {
        Json.allow("exists", options, "field", "boost");
        return fields.exists(Json.scalar("field", options.path("field")));
    }
}
