package dev.shardlog.query.queries;

import dev.shardlog.documents.values.Json;
import dev.shardlog.runtime.Failure;
import dev.shardlog.runtime.WireName;
import java.util.List;
import tools.jackson.databind.JsonNode;

/** Any of the queries, with the score of the best plus a share of the others'. */
@WireName("DisMax")
public record DisMax(List<Query> queries, float tieBreaker) implements Query {
    static Query parse(QueryParser parser, JsonNode options) {
        Json.allow("dis_max", options, "queries", "tie_breaker", "boost");
        return new DisMax(parser.parseAll(options.path("queries")), parseTieBreaker(options, 0));
    }

    public static float parseTieBreaker(JsonNode options, float otherwise) {
        double share = Json.number(options, "tie_breaker", otherwise);
        if (share < 0 || share > 1) {
            throw Failure.invalid("[tie_breaker] must be from 0 to 1");
        }
        return (float) share;
    }

    @Override
    public boolean needsStatistics(boolean scored) {
        return Bool.anyNeeds(queries, scored);
    }
}
