package dev.shardlog.query.model;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.shardlog.documents.mapping.Mapping;
import dev.shardlog.documents.values.Json;
import dev.shardlog.documents.writes.NestedObjects;
import dev.shardlog.runtime.Failure;
import java.util.List;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/**
 * Places a hit by the values of its nested objects.
 *
 * @param options the JSON of its {@code nested}, whose filters each index reads in its own way
 * @param mostChildren only so many of a hit's objects count: the first that pass the filter and have a value
 */
public record NestedSort(String path, String options, Mode mode, int mostChildren) {
    /** What stands for all their values. */
    public enum Mode {
        MIN,
        MAX,
        SUM,
        AVG
    }

    private static final List<String> KEYS = List.of("nested", "nested_path", "nested_filter");

    /** Null if the options of a level of a sort ask for none. */
    static @Nullable NestedSort parse(List<Mapping> mappings, SearchColumn column, JsonNode sort, boolean descending) {
        if (KEYS.stream().noneMatch(sort::has)) {
            return null;
        }
        if (sort.has("nested") && (sort.has("nested_path") || sort.has("nested_filter"))) {
            throw Failure.invalid("use [nested], or [nested_path] and [nested_filter], not both");
        }
        JsonNode options = sort.has("nested") ? sort.get("nested") : olderForm(sort);
        String path = "";
        int mostChildren = Integer.MAX_VALUE;
        for (JsonNode level = options; level != null; level = level.get("nested")) {
            Json.allow("nested", level, "path", "filter", "nested", "max_children");
            String inner = Json.scalar("path", level.path("path"));
            if (!NestedObjects.liesWithin(inner, path) || (level.has("max_children") && options.has("nested"))) {
                throw Failure.invalid(
                        "in a [sort], each [path] must lie within the one before, and [max_children] needs a lone one");
            }
            // An index that lacks the field to sort by has no values for it, whatever the path.
            if (mappings.stream()
                    .anyMatch(mapping -> !mapping.isNested(inner) && mapping.searchable(column.path()) != null)) {
                throw Failure.invalid("there is no nested field [" + inner + "] to sort by");
            }
            path = inner;
            mostChildren = Json.count(level, "max_children", Integer.MAX_VALUE);
        }
        Mode mode = Json.choice(sort, "mode", descending ? Mode.MAX : Mode.MIN);
        if (mode != Mode.MIN && mode != Mode.MAX && column.hasTerms()) {
            throw Failure.invalid(
                    "the [mode] [" + Json.label(mode) + "] needs numbers, which [" + column.path() + "] does not have");
        }
        return new NestedSort(path, new String(Json.write(options), UTF_8), mode, mostChildren);
    }

    private static JsonNode olderForm(JsonNode sort) {
        ObjectNode options = Json.object().put("path", Json.scalar("nested_path", sort.path("nested_path")));
        return sort.has("nested_filter") ? options.set("filter", sort.get("nested_filter")) : options;
    }
}
