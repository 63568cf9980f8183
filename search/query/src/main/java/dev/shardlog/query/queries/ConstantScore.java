package dev.shardlog.query.queries;

import dev.shardlog.documents.values.Json;
import dev.shardlog.runtime.WireName;
import tools.jackson.databind.JsonNode;

/** What the query finds, with a score of 1. */
@WireName("ConstantScore")
public record ConstantScore(Query query) implements Query {
    static Query parse(QueryParser parser, JsonNode options) {
        Json.allow("constant_score", options, "filter", "boost");
        return new ConstantScore(parser.parse(options.path("filter")));
    }

    @Override
    public boolean needsStatistics(boolean scored) {
        return query.needsStatistics(false);
    }
}
