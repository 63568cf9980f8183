package dev.shardlog.documents.mapping;

import static java.util.Objects.requireNonNull;

import dev.shardlog.documents.values.FieldType;
import dev.shardlog.documents.values.Json;
import dev.shardlog.documents.values.Unsupported;
import dev.shardlog.runtime.Failure;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.ObjectNode;

/** Mappings as OpenSearch's API spells them. */
public final class MappingJson {
    /** Marks an index without {@linkplain IndexDefinition#hasEarlierValues earlier values}. The exports of earlier releases have no mark. */
    private static final String STRICT_VALUES = "strict_values";

    private static final String DYNAMIC_NUMBERS = "dynamic_numbers";

    private static final int MAX_PATTERNS = 256;

    private MappingJson() {}

    /** The fields in the body of a request to create an index, each object before its members. */
    public static Map<String, Field> parse(JsonNode request) {
        return request.has("mappings") ? parseMappings(request.get("mappings")) : new LinkedHashMap<>();
    }

    /** It checks the names of the options at the top too. */
    static Map<String, Field> parseMappings(JsonNode json) {
        Json.allow(
                "mappings",
                json,
                Stream.concat(IndexDefinition.OPTIONS.stream(), Stream.of("properties", "_routing", "enabled"))
                        .toArray(String[]::new));
        Unsupported.unlessDefault(json, "numeric_detection", "false");
        Unsupported.unlessDefault(json, "enabled", "true");
        if (json.has("_source")) {
            JsonNode source = json.get("_source");
            Json.allow("_source", source, "enabled", "includes", "excludes");
            Unsupported.unlessDefault(source, "enabled", "true");
            List<String> patterns = Stream.of("includes", "excludes")
                    .flatMap(name -> Json.scalars(name, source.path(name)).stream())
                    .toList();
            if (patterns.size() > MAX_PATTERNS
                    || patterns.stream().anyMatch(pattern -> pattern.length() > Mapping.MAX_PATH_CHARS)) {
                throw Failure.invalid("[_source] may have " + MAX_PATTERNS + " patterns of " + Mapping.MAX_PATH_CHARS
                        + " characters");
            }
        }
        allowOnlyDefault(json, "_routing", "required", "false");
        return parseProperties(json);
    }

    private static void allowOnlyDefault(JsonNode json, String group, String option, String usual) {
        if (json.has(group)) {
            Json.allow(group, json.get(group), option);
            Unsupported.unlessDefault(json.get(group), option, usual);
        }
    }

    static Map<String, Field> parseProperties(JsonNode object) {
        Map<String, Field> fields = new LinkedHashMap<>();
        forEachProperty(object, (path, json) -> {
            Mapping.checkPath(path);
            define(path, FieldJson.parse(path, json), fields);
        });
        if (fields.size() > Mapping.MAX_FIELDS) {
            throw Failure.invalid("the mapping has " + fields.size() + " fields; the limit is " + Mapping.MAX_FIELDS);
        }
        return fields;
    }

    /** Gives the path and the JSON of every field that is spelled out, each object before its members. */
    static void forEachProperty(JsonNode object, BiConsumer<String, JsonNode> taker) {
        forEachProperty("", object, taker);
    }

    private static void forEachProperty(String prefix, JsonNode object, BiConsumer<String, JsonNode> taker) {
        if (!object.has("properties")) {
            return;
        }
        for (Map.Entry<String, JsonNode> property : Json.members("properties", object.get("properties"))) {
            taker.accept(prefix + property.getKey(), property.getValue());
            forEachProperty(prefix + property.getKey() + ".", property.getValue(), taker);
        }
    }

    /** A copy in which a number stands for the {@code null_value} that release 0.5.0 made of it, such as "42.50", if the field has that. */
    static JsonNode withStoredNullValues(Mapping known, JsonNode mappings) {
        JsonNode copy = mappings.deepCopy();
        forEachProperty(copy, (path, spelled) -> keepNullValue(known.fields().get(path), spelled));
        return copy;
    }

    private static void keepNullValue(@Nullable Field old, JsonNode json) {
        if (old == null || !(json instanceof ObjectNode spelled)) {
            return;
        }
        String stored = old.options().values().nullValue();
        JsonNode asked = spelled.path("null_value");
        if (asked.isNumber()
                && (asked.asString().equals(stored)
                        || asked.decimalValue().toString().equals(stored))) {
            spelled.put("null_value", stored);
        }
    }

    private static void define(String path, Field field, Map<String, Field> into) {
        if (path.contains(".")) {
            define(Mapping.parentOf(path), Field.of(FieldType.OBJECT), into);
            if (requireNonNull(into.get(Mapping.parentOf(path))).options().disabled()) {
                throw Failure.invalid("field [" + path + "] lies in an object that is not enabled");
            }
        }
        Field earlier = into.putIfAbsent(path, field);
        if (earlier != null
                && !earlier.equals(field)
                && !(earlier.type() == FieldType.OBJECT && earlier.satisfies(field))) {
            throw Failure.invalid("field [" + path + "] is defined in two ways");
        }
    }

    public static ObjectNode render(Mapping mapping) {
        Map<String, ObjectNode> rendered = new HashMap<>();
        ObjectNode root = Json.object().setAll(mapping.definition().options());
        new TreeMap<>(mapping.fields()).forEach((path, field) -> {
            ObjectNode parent = rendered.getOrDefault(Mapping.parentOf(path), root);
            // An object with members shows them in place of its type.
            if (!parent.path("type").asString("").equals(FieldJson.NESTED)) {
                parent.remove("type");
            }
            rendered.put(path, FieldJson.render(field, mapping.analyses()));
            parent.withObjectProperty("properties").set(path.substring(path.lastIndexOf('.') + 1), rendered.get(path));
        });
        return root;
    }

    /** With the settings, and with what OpenSearch's form has no word for: which numbers were not declared, and so take other values. */
    public static ObjectNode renderWhole(Mapping mapping) {
        ObjectNode json = Json.object().set("mappings", render(mapping));
        json.set("settings", mapping.definition().settings().deepCopy());
        ArrayNode dynamic = json.putArray(DYNAMIC_NUMBERS);
        mapping.fields().entrySet().stream()
                .filter(field -> field.getValue().dynamicNumber())
                .map(Map.Entry::getKey)
                .sorted()
                .forEach(dynamic::add);
        return mapping.definition().hasEarlierValues() ? json : json.put(STRICT_VALUES, true);
    }

    /** Reads what {@link #renderWhole} gives. */
    public static Map<String, Field> parseWhole(JsonNode json) {
        return withDynamicNumbers(parse(Json.object().set("mappings", json.path("mappings"))), json);
    }

    /** Reads what {@link #renderWhole} gives as a new index that is equal to that one. */
    public static Declaration declareWhole(JsonNode json) {
        Json.allow("the index", json, "mappings", "settings", STRICT_VALUES, DYNAMIC_NUMBERS);
        Declaration declared = Declaration.ofNewIndex(
                Json.object().setAll((ObjectNode) json).retain("mappings", "settings"),
                Json.flag(json, STRICT_VALUES, false)
                        ? IndexDefinition.NONE
                        : IndexDefinition.NONE.withEarlierValues());
        Map<String, Field> fields = new LinkedHashMap<>(declared.fields());
        for (String path : Json.scalars(DYNAMIC_NUMBERS, json.path(DYNAMIC_NUMBERS))) {
            Field field = fields.get(path);
            if (!Field.of(FieldType.LONG).equals(field)
                    && !Field.of(FieldType.DOUBLE).equals(field)) {
                throw Failure.invalid("[" + path + "] in [" + DYNAMIC_NUMBERS + "] is no plain long or double");
            }
        }
        return new Declaration(declared.definition(), withDynamicNumbers(fields, json));
    }

    private static Map<String, Field> withDynamicNumbers(Map<String, Field> fields, JsonNode json) {
        for (JsonNode path : json.path(DYNAMIC_NUMBERS)) {
            fields.computeIfPresent(
                    path.asString(),
                    (same, field) -> field.type() == FieldType.LONG ? Field.DYNAMIC_LONG : Field.DYNAMIC_DOUBLE);
        }
        return fields;
    }
}
