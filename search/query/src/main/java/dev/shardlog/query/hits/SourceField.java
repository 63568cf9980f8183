package dev.shardlog.query.hits;

import dev.shardlog.documents.mapping.Analysis;
import dev.shardlog.documents.mapping.Field;
import dev.shardlog.documents.mapping.FieldOptions;
import dev.shardlog.documents.mapping.Mapping;
import dev.shardlog.documents.values.DateFormat;
import dev.shardlog.documents.values.DateReading;
import dev.shardlog.documents.values.DynamicNumber;
import dev.shardlog.documents.values.FieldType;
import dev.shardlog.documents.values.GeoPoint;
import dev.shardlog.documents.values.GeoSpellings;
import dev.shardlog.documents.values.Json;
import dev.shardlog.documents.values.Unsupported;
import dev.shardlog.documents.values.Values;
import dev.shardlog.query.queries.QueryParser;
import dev.shardlog.runtime.Failure;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.JsonNodeFactory;
import tools.jackson.databind.node.ObjectNode;

/**
 * One of a search's {@code fields}: values from the source, as their field has read them.
 *
 * @param sourcePaths where they lie
 * @param ignoreAbove longer keywords are left out
 * @param emptyValue what an empty string stands for
 * @param scale that of a {@code scaled_float}, or 0
 * @param stored how the source spells dates
 * @param shown how the reply does
 */
public record SourceField(
        String path,
        SourcePaths sourcePaths,
        FieldType type,
        boolean dynamicNumber,
        int ignoreAbove,
        @Nullable Analysis normalizer,
        @Nullable String nullValue,
        @Nullable String emptyValue,
        double scale,
        DateReading reading,
        DateFormat stored,
        DateFormat shown) {
    /** A member that a {@code top_hits} gets within a {@code nested} aggregation: its path. */
    public static final String LEVEL = "level.";

    private static final int MAX_FIELDS = 1000;

    /** Those of a search's {@code fields}, and of its {@code stored_fields} that have {@code store}. */
    static List<SourceField> parse(QueryParser parser, JsonNode search) {
        List<JsonNode> listed = new ArrayList<>(Json.elements(search.path("fields")));
        Set<String> stored = new LinkedHashSet<>();
        for (String pattern : Json.scalars("stored_fields", search.path("stored_fields"))) {
            parser.pathsOf(pattern).stream()
                    .filter(path -> {
                        Field field = parser.mapping().searchable(path);
                        return field != null
                                && field.options().values().stored()
                                && isStoredAt(
                                        parser.mapping(),
                                        path,
                                        search.path(LEVEL)
                                                .asString(parser.level().path()));
                    })
                    .forEach(stored::add);
        }
        stored.forEach(path -> listed.add(JsonNodeFactory.instance.stringNode(path)));
        Mapping mapping = parser.mapping();
        Map<String, SourceField> fields = new LinkedHashMap<>();
        for (JsonNode element : listed) {
            JsonNode options = Json.longForm(element, "field");
            Json.allow("fields", options, "field", "format");
            for (String path : parser.pathsOf(Json.scalar("field", options.path("field")))) {
                Field field = mapping.searchable(path);
                if (field == null || field.type() == FieldType.OBJECT || fields.containsKey(path)) {
                    continue;
                }
                if (options.hasNonNull("format") && field.type() != FieldType.DATE) {
                    Unsupported.refuse("[format] is not supported in [fields] for [" + path + "], which is no date");
                }
                fields.put(
                        path,
                        new SourceField(
                                path,
                                SourcePaths.of(mapping, path, stored.contains(path)),
                                field.type(),
                                field.dynamicNumber(),
                                field.ignoreAbove(),
                                mapping.normalizerOf(field),
                                field.options().values().nullValue(),
                                field.type().isNumeric() ? mapping.standInForEmpty(field) : "",
                                field.options().scale(),
                                mapping.dateReadingOf(field),
                                field.dateFormat(),
                                options.hasNonNull("format")
                                        ? DateFormat.parse(options)
                                        : mapping.dateFormatOf(field)));
                if (fields.size() > MAX_FIELDS) {
                    throw Failure.invalid("[fields] may stand for at most " + MAX_FIELDS + " fields");
                }
            }
        }
        return List.copyOf(fields.values());
    }

    /** Whether the objects of a nested field, or the root, have a path's values as their own. */
    private static boolean isStoredAt(Mapping mapping, String path, String level) {
        String own = levelOf(mapping, path);
        Field field = mapping.fields().get(own);
        FieldOptions.Nesting nesting = field == null ? null : field.options().nesting();
        return own.equals(level)
                || (nesting != null
                        && ((nesting.inRoot() && level.isEmpty())
                                || (nesting.inParent() && isStoredAt(mapping, own, level))));
    }

    /** The innermost nested field around a path, or an empty text. */
    private static String levelOf(Mapping mapping, String path) {
        String parent = path.substring(0, Math.max(0, path.lastIndexOf('.')));
        return parent.isEmpty() || mapping.isNested(parent) ? parent : levelOf(mapping, parent);
    }

    /** Null if a filter of the source has hidden a part of the point. */
    private @Nullable JsonNode geoJsonOf(JsonNode value) {
        try {
            GeoPoint point = new GeoSpellings(path).one(value);
            ObjectNode json = Json.object().put("type", "Point");
            json.putArray("coordinates").add(point.lon()).add(point.lat());
            return json;
        } catch (Failure partlyHidden) {
            return null;
        }
    }

    /** Words a value of the source. Null if the field has left it out. A keyword has yet to be normalised. */
    public @Nullable JsonNode render(JsonNode value) {
        JsonNodeFactory nodes = JsonNodeFactory.instance;
        if (type == FieldType.GEO_POINT && !value.isNull()) {
            return geoJsonOf(value);
        }
        if (value.isObject()) {
            return type == FieldType.COMPLETION ? value : null;
        }
        String text = value.isNull() ? nullValue : value.asString().isEmpty() ? emptyValue : value.asString();
        if (text == null || text.length() > ignoreAbove) {
            return null;
        }
        try {
            return switch (type) {
                case OBJECT, TEXT, KEYWORD, COMPLETION, GEO_POINT -> nodes.stringNode(text);
                case BOOLEAN -> nodes.booleanNode(Values.truth(path, text));
                case LONG, INTEGER, SHORT, BYTE -> nodes.numberNode(Values.number(path, type, text));
                case RANK_FEATURE -> nodes.numberNode(Values.decimal(path, text).floatValue());
                case FLOAT, HALF_FLOAT -> {
                    var _ = Values.number(path, type, text);
                    yield nodes.numberNode((float) Values.real(Values.number(path, FieldType.FLOAT, text)));
                }
                case DOUBLE -> {
                    DynamicNumber number =
                            dynamicNumber ? DynamicNumber.of(path, text).asReal() : null;
                    if (number != null && number.whole()) {
                        yield nodes.numberNode(number.indexed());
                    }
                    double real = Values.real(Values.number(path, type, text));
                    yield nodes.numberNode(scale == 0 ? real : Math.round(real * scale) / scale);
                }
                case DATE -> nodes.stringNode(shown.printer().apply(reading.millis(stored, path, text)));
            };
        } catch (Failure ignoredWhenIndexed) {
            return null;
        }
    }
}
