package dev.shardlog.query.model;

import static java.util.Objects.requireNonNull;

import dev.shardlog.documents.mapping.Field;
import dev.shardlog.documents.mapping.Mapping;
import dev.shardlog.documents.values.FieldType;
import dev.shardlog.documents.values.Json;
import dev.shardlog.documents.values.Unsupported;
import dev.shardlog.documents.values.Values;
import dev.shardlog.runtime.Failure;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.JsonNodeFactory;

/**
 * One level of the order of hits.
 *
 * @param column for a score, a float; for an id, a keyword
 * @param greatest whether a document with several values is placed by its greatest
 * @param missing the number of a document that has none; for terms, only its sign counts
 */
public record SortOrder(
        By by,
        SearchColumn column,
        boolean descending,
        boolean greatest,
        long missing,
        @Nullable NestedSort nested) {
    private static final int MAX_LEVELS = 16;

    public SortOrder(By by, SearchColumn column, boolean descending, boolean greatest, long missing) {
        this(by, column, descending, greatest, missing, null);
    }

    public enum By {
        SCORE,
        ID,
        DOC,
        COLUMN
    }

    public enum Direction {
        ASC,
        DESC
    }

    private enum Mode {
        MIN,
        MAX
    }

    /** Empty if hits go by falling score alone. */
    public static List<SortOrder> parse(List<Mapping> mappings, JsonNode json) {
        List<SortOrder> levels = new ArrayList<>();
        for (JsonNode level : Json.elements(json)) {
            JsonNode fields = level.isString() ? Json.object().set(level.asString(), Json.object()) : level;
            for (Map.Entry<String, JsonNode> field : Json.members("sort", fields)) {
                if (levels.size() == MAX_LEVELS) {
                    throw Failure.invalid("[sort] may have at most " + MAX_LEVELS + " levels");
                }
                levels.add(parse(mappings, field.getKey(), Json.longForm(field.getValue(), "order")));
            }
        }
        return levels.size() == 1 && levels.getFirst().isBestFirst() ? List.of() : levels;
    }

    private static SortOrder parse(List<Mapping> mappings, String path, JsonNode options) {
        boolean score = path.equals("_score");
        boolean descending = Json.choice(options, "order", score ? Direction.DESC : Direction.ASC) == Direction.DESC;
        if (score || path.equals("_id")) {
            Json.allow(path, options, "order");
            SearchColumn column = new SearchColumn(path, score ? FieldType.FLOAT : FieldType.KEYWORD);
            return new SortOrder(score ? By.SCORE : By.ID, column, descending, false, 0);
        }
        if (List.of("_doc", "_shard_doc", "_script").contains(path)) {
            if (path.endsWith("_doc")) {
                Json.allow(path, options, "order");
            } else {
                Unsupported.refuse("sorting by [" + path + "] is not supported");
            }
            return new SortOrder(By.DOC, new SearchColumn(path, FieldType.LONG), descending, false, 0);
        }
        if (path.equals("_geo_distance")) {
            // As in OpenSearch, a hit with no point is infinitely far, and so comes first in falling order.
            return byColumn(
                    mappings,
                    Origins.parseSort(mappings, options, descending),
                    options,
                    descending,
                    descending ? "_first" : "_last");
        }
        Json.allow(
                "sort", options, "order", "mode", "missing", "unmapped_type", "nested", "nested_path", "nested_filter");
        SearchColumn column = SearchColumn.find(mappings, path);
        FieldType unmapped = SearchColumn.readAs(Json.choice(options, "unmapped_type", FieldType.OBJECT));
        if (column.type() == null) {
            if (!Field.of(unmapped).docValues() && !mappings.isEmpty()) {
                throw Failure.invalid("no mapping found for [" + path + "] to sort by; see [unmapped_type]");
            }
            if (unmapped.isSpecial()) {
                throw Failure.invalid("[unmapped_type] [" + unmapped.label() + "] is not supported");
            }
            column = new SearchColumn(path, Field.of(unmapped).docValues() ? unmapped : FieldType.KEYWORD);
        }
        String missing = options.has("missing") ? Json.scalar("missing", options.get("missing")) : "_last";
        return byColumn(mappings, column, options, descending, missing);
    }

    private static SortOrder byColumn(
            List<Mapping> mappings, SearchColumn column, JsonNode options, boolean descending, String missing) {
        NestedSort nested = NestedSort.parse(mappings, column, options, descending);
        boolean greatest = nested != null
                ? nested.mode() == NestedSort.Mode.MAX
                : Json.choice(options, "mode", descending ? Mode.MAX : Mode.MIN) == Mode.MAX;
        return new SortOrder(By.COLUMN, column, descending, greatest, missingOf(column, missing, descending), nested);
    }

    private static long missingOf(SearchColumn column, String missing, boolean descending) {
        if (!missing.equals("_last") && !missing.equals("_first")) {
            if (column.hasTerms() || column.type() == FieldType.BOOLEAN) {
                throw Failure.invalid("[missing] of [" + column.path() + "] must be _first or _last");
            }
            return column.parse(missing).number();
        }
        boolean high = missing.equals("_last") != descending;
        return switch (requireNonNull(column.type())) {
            case FLOAT, DOUBLE -> Values.ordered(high ? Double.POSITIVE_INFINITY : Double.NEGATIVE_INFINITY);
            case INTEGER, SHORT, BYTE, BOOLEAN -> high ? Integer.MAX_VALUE : Integer.MIN_VALUE;
            default -> high ? Long.MAX_VALUE : Long.MIN_VALUE;
        };
    }

    public boolean isBestFirst() {
        return by == By.SCORE && descending;
    }

    /** Reads back what {@link #render} wrote. */
    public Key parseAfter(JsonNode json) {
        if (json.isNull() && column.hasTerms() && by == By.COLUMN) {
            return Key.of(missing);
        }
        String text = Json.value("search_after", json, column.type());
        if (column.isReal() && text.matches("-?Infinity")) {
            return Key.ofReal(Double.parseDouble(text));
        }
        // JavaScript rounds the value of a hit that has none to a double, which is just past a long.
        if ((column.type() == FieldType.LONG || column.type() == FieldType.DATE)
                && json.isNumber()
                && !json.canConvertToLong()
                && Math.abs(Values.decimal("search_after", text).doubleValue()) == 0x1p63) {
            return Key.of(text.startsWith("-") ? Long.MIN_VALUE : Long.MAX_VALUE);
        }
        return (column.type() == FieldType.BOOLEAN || column.type() == FieldType.DATE) && json.isNumber()
                ? Key.of(Values.number("search_after", FieldType.LONG, text))
                : column.parse(text);
    }

    public JsonNode render(Key key) {
        if (column.hasTerms() && key.term() == null) {
            return JsonNodeFactory.instance.nullNode();
        }
        return column.type() == FieldType.FLOAT
                ? JsonNodeFactory.instance.numberNode((float) Values.real(key.number()))
                : column.render(key);
    }

    /** A missing term is the number {@link #missing}, which is beyond the 0 that goes with every term. */
    public int compare(Key one, Key other) {
        return descending ? other.compareTo(one) : one.compareTo(other);
    }
}
