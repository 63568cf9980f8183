package dev.shardlog.query.queries;

import dev.shardlog.documents.values.Json;
import dev.shardlog.runtime.WireName;
import tools.jackson.databind.JsonNode;

@WireName("TermPrefix")
public record TermPrefix(String path, Access access, String prefix) implements Query {
    static Query parse(FieldQueries fields, String path, JsonNode options) {
        Json.allow("prefix", options, "value", "boost");
        return fields.prefix(path, Json.scalar("value", options.path("value")));
    }
}
