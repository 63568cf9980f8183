package dev.shardlog.query.queries;

import dev.shardlog.documents.mapping.Analysis;
import dev.shardlog.runtime.WireName;
import java.util.List;
import tools.jackson.databind.JsonNode;

/** The words of the text in their order, give or take {@code slop} moves. */
@WireName("MatchPhrase")
public record MatchPhrase(String path, Analysis analysis, String text, int slop, Query wordless) implements Query {
    static Query parse(FieldQueries fields, String path, JsonNode json) {
        MatchOptions.allow("match_phrase", json, List.of(), "slop");
        return on(fields, path, MatchOptions.parse(json, false));
    }

    static Query on(FieldQueries fields, String path, MatchOptions options) {
        return options.onField(
                fields,
                path,
                analysis -> new MatchPhrase(path, analysis, options.text(), options.slop(), options.wordless()));
    }

    @Override
    public boolean needsStatistics(boolean scored) {
        return scored;
    }
}
