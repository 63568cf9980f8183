package dev.shardlog.query.queries;

import dev.shardlog.documents.values.Json;
import dev.shardlog.runtime.WireName;
import java.util.List;
import tools.jackson.databind.JsonNode;

@WireName("Ids")
public record Ids(List<String> ids) implements Query {
    static Query parse(FieldQueries fields, JsonNode options) {
        Json.allow("ids", options, "values", "boost");
        return fields.anyOf("_id", Json.scalars("values", options.path("values")));
    }
}
