package dev.shardlog.query.hits;

import dev.shardlog.documents.mapping.Mapping;
import dev.shardlog.documents.values.FieldType;
import dev.shardlog.documents.values.Json;
import dev.shardlog.query.model.Key;
import dev.shardlog.query.model.SearchColumn;
import dev.shardlog.query.model.SortOrder;
import dev.shardlog.runtime.Failure;
import java.util.List;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/**
 * Keeps only the first hit of each value of a field. A hit carries its value after those of its sort.
 *
 * @param group gives a document its least value
 * @param expands whether the request asks for {@code inner_hits}
 */
public record Collapse(SortOrder group, boolean expands) {
    private static final Key NONE = Key.of(Long.MIN_VALUE);

    /** The group of the least long, which its number alone would not tell from {@link #NONE}. */
    public static final Key LEAST = new Key(Long.toString(Long.MIN_VALUE), Long.MIN_VALUE);

    static Collapse parse(List<Mapping> mappings, JsonNode search, List<SortOrder> sort) {
        JsonNode options = search.get("collapse");
        Json.allow("collapse", options, "field", "inner_hits", "max_concurrent_group_searches");
        String path = Json.scalar("field", options.path("field"));
        SearchColumn column = SearchColumn.find(mappings, path);
        if ((column.type() == null && !mappings.isEmpty())
                || column.type() == FieldType.DATE
                || column.type() == FieldType.BOOLEAN) {
            throw Failure.invalid("[collapse] needs a keyword or a number, which [" + path + "] is not");
        }
        if (search.has("search_after")
                && (sort.size() != 1 || !sort.getFirst().column().path().equals(path))) {
            throw Failure.invalid("[collapse] takes [search_after] only if the [sort] is by its field alone");
        }
        return new Collapse(
                new SortOrder(SortOrder.By.COLUMN, column, false, false, NONE.number()), options.has("inner_hits"));
    }

    void write(ObjectNode json, SearchHit hit) {
        Key key = hit.sort().getLast();
        if (!key.equals(NONE)) {
            json.withObjectProperty("fields")
                    .putArray(group.column().path())
                    .add(group.column().render(key.equals(LEAST) ? Key.of(key.number()) : key));
        }
    }
}
