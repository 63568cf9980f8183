package dev.shardlog.query.queries;

import dev.shardlog.documents.values.Json;
import dev.shardlog.documents.values.Values;
import dev.shardlog.runtime.Failure;
import dev.shardlog.runtime.WireName;
import tools.jackson.databind.JsonNode;

@WireName("Boost")
public record Boost(Query query, float factor) implements Query {
    /** The query with the {@code boost} of its options, if they have one. */
    static Query around(Query query, JsonNode options) {
        return options.has("boost") && !options.get("boost").isArray()
                ? new Boost(query, parseFactor(Json.scalar("boost", options.get("boost"))))
                : query;
    }

    public static float parseFactor(String text) {
        float factor = Values.decimal("boost", text).floatValue();
        if (factor < 0 || !Float.isFinite(factor)) {
            throw Failure.invalid("[boost] must be a finite number from 0 up");
        }
        return factor;
    }

    @Override
    public boolean needsStatistics(boolean scored) {
        return query.needsStatistics(scored);
    }
}
