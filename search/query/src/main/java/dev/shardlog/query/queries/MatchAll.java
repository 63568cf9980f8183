package dev.shardlog.query.queries;

import dev.shardlog.documents.values.Json;
import dev.shardlog.runtime.WireName;
import tools.jackson.databind.JsonNode;

/** Every document of the index. */
@WireName("MatchAll")
public record MatchAll() implements Query {
    static Query parse(JsonNode options) {
        Json.allow("match_all", options, "boost");
        return new MatchAll();
    }
}
