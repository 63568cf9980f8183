package dev.shardlog.query.queries;

import dev.shardlog.documents.values.Json;
import dev.shardlog.documents.values.Unsupported;
import dev.shardlog.runtime.WireName;
import tools.jackson.databind.JsonNode;

@WireName("TermPrefix")
public record TermPrefix(String path, Access access, String prefix) implements Query {
    static Query parse(FieldQueries fields, String path, JsonNode options) {
        Json.allow("prefix", options, "value", "case_insensitive", "rewrite", "boost");
        Unsupported.unlessDefault(options, "rewrite", "constant_score");
        String text = Json.scalar("value", options.path("value"));
        return TermPattern.ignoresCase(options)
                ? fields.fitting(path, TermPattern.of(TermPattern.Kind.PREFIX, text, options))
                : fields.prefix(path, text);
    }
}
