package dev.shardlog.query.queries;

import dev.shardlog.documents.mapping.Mapping;
import dev.shardlog.documents.mapping.Shingles;
import dev.shardlog.documents.values.Json;
import dev.shardlog.documents.values.Unsupported;
import dev.shardlog.runtime.WireName;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;

@WireName("TermPrefix")
public record TermPrefix(String path, Access access, String prefix) implements Query {
    static Query parse(FieldQueries fields, String path, JsonNode options) {
        Json.allow("prefix", options, "value", "case_insensitive", "rewrite", "boost");
        Unsupported.unlessDefault(options, "rewrite", "constant_score");
        String text = Json.scalar("value", options.path("value"));
        Shingles shingles = fields.shinglesOf(path);
        if (!TermPattern.ignoresCase(options)) {
            Query plain = fields.prefix(path, text);
            return plain instanceof TermPrefix prefix ? prefix.among(shingles) : plain;
        }
        String starts = startsOf(path, shingles, text);
        TermPattern.Kind kind = starts == null || text.isEmpty() ? TermPattern.Kind.PREFIX : TermPattern.Kind.TERM;
        return fields.fitting(starts == null ? path : starts, TermPattern.of(kind, text, options));
    }

    /** As in OpenSearch, every part of a {@code search_as_you_type} looks a short prefix up among the starts of its shingles. */
    Query among(@Nullable Shingles shingles) {
        String starts = startsOf(path, shingles, prefix);
        if (starts == null) {
            return this;
        }
        if (prefix.isEmpty()) {
            return new TermPrefix(starts, access, prefix);
        }
        Query term = new ScoredTerm(starts, prefix);
        return starts.equals(path) ? term : new ConstantScore(term);
    }

    /** The multi-field in which such a prefix is a term, if there is one. */
    private static @Nullable String startsOf(String path, @Nullable Shingles shingles, String prefix) {
        if (shingles == null
                || (shingles.role() != Shingles.Role.PREFIXES && prefix.length() > Shingles.PREFIX_CHARS)) {
            return null;
        }
        return (shingles.role() == Shingles.Role.WORDS ? path : Mapping.parentOf(path)) + "." + Shingles.OF_PREFIXES;
    }
}
