package dev.shardlog.query.queries;

import dev.shardlog.documents.values.Json;
import dev.shardlog.runtime.Failure;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;

/** Reads a {@code range}, which is a {@link NumberRange} or a {@link TermRange} by its field. */
final class RangeParser {
    private RangeParser() {}

    static Query parse(FieldQueries fields, String path, JsonNode options) {
        Json.allow("range", options, "gt", "gte", "lt", "lte", "boost");
        return fields.between(
                path,
                end(fields, path, options, "gt", "gte"),
                !options.hasNonNull("gt"),
                end(fields, path, options, "lt", "lte"),
                !options.hasNonNull("lt"));
    }

    private static @Nullable String end(
            FieldQueries fields, String path, JsonNode options, String open, String closed) {
        if (options.hasNonNull(open) && options.hasNonNull(closed)) {
            throw Failure.invalid("[range] takes [" + open + "] or [" + closed + "], not both");
        }
        String name = options.hasNonNull(open) ? open : closed;
        return options.hasNonNull(name) ? fields.textOf(path, name, options.get(name)) : null;
    }
}
