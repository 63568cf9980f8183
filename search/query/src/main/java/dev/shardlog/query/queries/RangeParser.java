package dev.shardlog.query.queries;

import dev.shardlog.documents.mapping.Field;
import dev.shardlog.documents.mapping.FieldOptions;
import dev.shardlog.documents.values.DateFormat;
import dev.shardlog.documents.values.FieldType;
import dev.shardlog.documents.values.Json;
import dev.shardlog.documents.values.Unsupported;
import dev.shardlog.runtime.Failure;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;

/** Reads a {@code range}, which is a {@link NumberRange} or a {@link TermRange} by its field. */
final class RangeParser {
    private RangeParser() {}

    static Query parse(FieldQueries fields, String path, JsonNode options) {
        Json.allow(
                "range",
                options,
                "gt",
                "gte",
                "lt",
                "lte",
                "from",
                "to",
                "include_lower",
                "include_upper",
                "format",
                "time_zone",
                "relation",
                "boost");
        Unsupported.unlessDefault(options, "relation", "intersects");
        String from = end(fields, path, options, "gt", "gte", "from");
        String to = end(fields, path, options, "lt", "lte", "to");
        boolean withFrom = includes(options, "gt", "gte", "include_lower");
        boolean withTo = includes(options, "lt", "lte", "include_upper");
        Field field = fields.leaf(path);
        if (options.hasNonNull("format") || options.hasNonNull("time_zone")) {
            DateFormat format = DateFormat.parse(
                    options, field == null ? DateFormat.USUAL : fields.mapping().dateFormatOf(field));
            if (field != null && field.type() == FieldType.DATE) {
                from = from == null ? null : fields.plainDate(path, from, format, !withFrom);
                to = to == null ? null : fields.plainDate(path, to, format, withTo);
                return fields.between(path, field.with(FieldOptions.NONE), from, withFrom, to, withTo);
            }
        }
        // As in OpenSearch, it finds texts with no words too, and marks nothing.
        return from == null && to == null && field != null
                ? fields.hasValue(path, field)
                : fields.between(path, field, from, withFrom, to, withTo);
    }

    private static @Nullable String end(FieldQueries fields, String path, JsonNode options, String... names) {
        List<String> given = Stream.of(names).filter(options::hasNonNull).toList();
        if (given.size() > 1) {
            throw Failure.invalid("[range] takes [" + given.get(0) + "] or [" + given.get(1) + "], not both");
        }
        // OpenSearch would drop the bound for a later null, and so match more than anyone meant.
        String last = options.propertyNames().stream()
                .filter(List.of(names)::contains)
                .reduce("", (earlier, later) -> later);
        if (!given.isEmpty() && !given.contains(last)) {
            throw Failure.invalid(
                    "[range] has [" + given.getFirst() + "] and then a null [" + last + "]; leave one out");
        }
        return given.isEmpty() ? null : fields.textOf(path, given.getFirst(), options.get(given.getFirst()));
    }

    /** As in OpenSearch, the last option that says so decides. */
    private static boolean includes(JsonNode options, String without, String with, String flag) {
        boolean included = true;
        for (String name : options.propertyNames()) {
            if (name.equals(flag)) {
                included = Json.flag(options, flag, true);
            } else if (name.equals(without) || name.equals(with)) {
                included = name.equals(with);
            }
        }
        return included;
    }
}
