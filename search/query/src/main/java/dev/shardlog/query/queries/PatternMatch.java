package dev.shardlog.query.queries;

import dev.shardlog.documents.values.Json;
import dev.shardlog.documents.values.Unsupported;
import dev.shardlog.runtime.WireName;
import tools.jackson.databind.JsonNode;

/** The documents with a term that fits a pattern. */
@WireName("PatternMatch")
public record PatternMatch(String path, Query.Access access, TermPattern pattern) implements Query {
    static Query parseWildcard(FieldQueries fields, String path, JsonNode options) {
        Json.allow("wildcard", options, "value", "wildcard", "case_insensitive", "rewrite", "boost");
        Unsupported.unlessDefault(options, "rewrite", "constant_score");
        String text = Json.scalar("value", options.path(options.has("wildcard") ? "wildcard" : "value"));
        return fields.fitting(path, TermPattern.of(TermPattern.Kind.WILDCARD, text, options));
    }

    static Query parseRegexp(FieldQueries fields, String path, JsonNode options) {
        Json.allow(
                "regexp",
                options,
                "value",
                "flags",
                "flags_value",
                "case_insensitive",
                "max_determinized_states",
                "rewrite",
                "boost");
        Unsupported.unlessDefault(options, "rewrite", "constant_score");
        return fields.fitting(path, TermPattern.regexp(Json.scalar("value", options.path("value")), options));
    }
}
