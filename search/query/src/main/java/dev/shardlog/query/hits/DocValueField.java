package dev.shardlog.query.hits;

import dev.shardlog.documents.values.DateFormat;
import dev.shardlog.documents.values.FieldType;
import dev.shardlog.documents.values.Json;
import dev.shardlog.documents.values.Unsupported;
import dev.shardlog.query.model.Key;
import dev.shardlog.query.model.SearchColumn;
import dev.shardlog.query.queries.QueryParser;
import dev.shardlog.runtime.Failure;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import java.util.function.LongFunction;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.JsonNodeFactory;

/** A column whose values are shown with each hit. */
public record DocValueField(SearchColumn column, DateFormat format) {
    private static final int MAX_FIELDS = 100;

    static List<DocValueField> parse(QueryParser parser, JsonNode json) {
        List<DocValueField> fields = new ArrayList<>();
        for (JsonNode element : Json.elements(json)) {
            JsonNode options = Json.longForm(element, "field");
            Json.allow("docvalue_fields", options, "field", "format");
            boolean formatted = options.hasNonNull("format")
                    && !Json.scalar("format", options.get("format")).equals("use_field_mapping");
            for (String path : parser.pathsOf(Json.scalar("field", options.path("field")))) {
                SearchColumn column = path.equals("_id")
                        ? new SearchColumn(path, FieldType.KEYWORD)
                        : SearchColumn.find(List.of(parser.mapping()), path);
                if (column.type() != null) {
                    if (formatted && column.type() != FieldType.DATE) {
                        Unsupported.refuse(
                                "[format] is not supported in [docvalue_fields] for [" + path + "], which is no date");
                    }
                    fields.add(new DocValueField(column, formatted ? DateFormat.parse(options) : column.dateFormat()));
                }
            }
            if (fields.size() > MAX_FIELDS) {
                throw Failure.invalid("[docvalue_fields] may stand for at most " + MAX_FIELDS + " fields");
            }
        }
        return fields;
    }

    /** Words the values of the column. */
    public Function<Key, JsonNode> renderer() {
        JsonNodeFactory nodes = JsonNodeFactory.instance;
        if (column.type() == FieldType.DATE) {
            LongFunction<String> printer = format.printer();
            return key -> nodes.stringNode(printer.apply(key.number()));
        }
        return column.type() == FieldType.BOOLEAN ? key -> nodes.booleanNode(key.number() != 0) : column::render;
    }
}
