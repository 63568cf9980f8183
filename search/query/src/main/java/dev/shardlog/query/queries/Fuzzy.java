package dev.shardlog.query.queries;

import dev.shardlog.documents.values.Json;
import dev.shardlog.runtime.WireName;
import tools.jackson.databind.JsonNode;

/** The terms that are spelled nearly like this one. */
@WireName("Fuzzy")
public record Fuzzy(String path, String term, Fuzziness fuzziness) implements Query {
    static Query parse(FieldQueries fields, String path, JsonNode options) {
        Json.allow(
                "fuzzy", options, "value", "fuzziness", "prefix_length", "max_expansions", "transpositions", "boost");
        return fields.fuzzy(
                path, Json.term("value", options.path("value")), Fuzziness.parse(options, "transpositions"));
    }

    @Override
    public boolean needsStatistics(boolean scored) {
        return true;
    }
}
