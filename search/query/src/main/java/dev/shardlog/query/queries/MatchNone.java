package dev.shardlog.query.queries;

import dev.shardlog.documents.values.Json;
import dev.shardlog.runtime.WireName;
import tools.jackson.databind.JsonNode;

@WireName("MatchNone")
public record MatchNone() implements Query {
    static Query parse(JsonNode options) {
        Json.allow("match_none", options, "boost");
        return new MatchNone();
    }
}
