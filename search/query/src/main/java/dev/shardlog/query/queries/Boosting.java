package dev.shardlog.query.queries;

import dev.shardlog.documents.values.Json;
import dev.shardlog.query.queries.FunctionScore.BoostMode;
import dev.shardlog.query.queries.FunctionScore.ScoreMode;
import dev.shardlog.query.queries.FunctionScore.Weighted;
import dev.shardlog.runtime.WireName;
import java.util.List;
import tools.jackson.databind.JsonNode;

/** Demotes those matches of one query that another finds too. A boost around it multiplies the result, and enters neither query. */
@WireName("Boosting")
public record Boosting(Query positive, Query negative, float demotion) implements Query {
    static Query parse(QueryParser parser, JsonNode body) {
        Json.allow("boosting", body, "positive", "negative", "negative_boost", "boost");
        Query negative = parser.parse(body.path("negative"));
        return new Boosting(
                parser.parse(body.path("positive")), negative, FunctionScore.factorOf(body, "negative_boost", -1));
    }

    /** The same, with the boost around it in its weights. */
    public FunctionScore withBoost(float boost) {
        return new FunctionScore(
                positive,
                List.of(
                        new Weighted(negative, null, Math.min(demotion * boost, Float.MAX_VALUE)),
                        new Weighted(null, null, boost)),
                ScoreMode.FIRST,
                BoostMode.MULTIPLY,
                Float.MAX_VALUE,
                0);
    }

    @Override
    public boolean needsStatistics(boolean scored) {
        return positive.needsStatistics(scored) || negative.needsStatistics(false);
    }
}
