package dev.shardlog.query.queries;

import dev.shardlog.documents.values.Json;
import dev.shardlog.runtime.WireName;
import tools.jackson.databind.JsonNode;

/** One term, as it is, scored by its rarity. */
@WireName("ScoredTerm")
public record ScoredTerm(String path, String term) implements Query {
    /** Reads a {@code term}, which is scored only on some types of field. */
    static Query parse(FieldQueries fields, String path, JsonNode options) {
        Json.allow("term", options, "value", "case_insensitive", "boost");
        String text = fields.textOf(path, "value", options.path("value"));
        return TermPattern.ignoresCase(options)
                ? fields.fitting(path, TermPattern.of(TermPattern.Kind.TERM, text, options))
                : fields.equalTo(path, text);
    }

    @Override
    public boolean needsStatistics(boolean scored) {
        return scored;
    }
}
