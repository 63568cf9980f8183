package dev.shardlog.documents.mapping;

import dev.shardlog.documents.values.FieldType;
import dev.shardlog.documents.values.Json;
import dev.shardlog.runtime.Failure;
import java.util.Arrays;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.ObjectNode;

/** Mappings as OpenSearch's API spells them. */
public final class MappingJson {
    private static final String DYNAMIC_NUMBERS = "dynamic_numbers";

    private static final int MAX_MULTI_FIELDS = 8;

    private MappingJson() {}

    /** The fields in the body of a request to create an index, each object before its members. */
    public static Map<String, Field> parse(JsonNode request) {
        Json.allow("create index", request, "mappings", "settings");
        if (request.has("settings")) {
            Json.allow("settings", request.get("settings"));
        }
        Map<String, Field> fields = new LinkedHashMap<>();
        if (request.has("mappings")) {
            Json.allow("mappings", request.get("mappings"), "properties");
            parseProperties("", request.get("mappings"), fields);
        }
        if (fields.size() > Mapping.MAX_FIELDS) {
            throw Failure.invalid("the mapping has " + fields.size() + " fields; the limit is " + Mapping.MAX_FIELDS);
        }
        return fields;
    }

    private static void parseProperties(String prefix, JsonNode object, Map<String, Field> into) {
        if (!object.has("properties")) {
            return;
        }
        for (Map.Entry<String, JsonNode> property : Json.members("properties", object.get("properties"))) {
            String path = prefix + property.getKey();
            Mapping.checkPath(path);
            define(path, parseField(path, property.getValue()), into);
            parseProperties(path + ".", property.getValue(), into);
        }
    }

    private static void define(String path, Field field, Map<String, Field> into) {
        if (path.contains(".")) {
            define(Mapping.parentOf(path), Field.of(FieldType.OBJECT), into);
        }
        Field earlier = into.putIfAbsent(path, field);
        if (earlier != null && !earlier.equals(field)) {
            throw Failure.invalid("field [" + path + "] is defined in two ways");
        }
    }

    private static Field parseField(String path, JsonNode json) {
        String label = json.has("type") ? Json.scalar("type", json.get("type")) : "object";
        FieldType type = Arrays.stream(FieldType.values())
                .filter(candidate -> candidate.label().equals(label))
                .findFirst()
                .orElseThrow(() -> Failure.invalid("type [" + label + "] of field [" + path + "] is not supported"));
        switch (type) {
            case OBJECT -> Json.allow(path, json, "type", "properties");
            case TEXT -> Json.allow(path, json, "type", "index", "fields", "analyzer");
            case KEYWORD -> Json.allow(path, json, "type", "index", "fields", "doc_values", "ignore_above");
            default -> Json.allow(path, json, "type", "index", "fields", "doc_values");
        }
        NavigableMap<String, Field> others = new TreeMap<>();
        if (json.has("fields")) {
            for (Map.Entry<String, JsonNode> other : Json.members("fields", json.get("fields"))) {
                String otherPath = path + "." + other.getKey();
                Mapping.checkPath(otherPath);
                Field field = parseField(otherPath, other.getValue());
                if (other.getKey().contains(".")
                        || field.type() == FieldType.OBJECT
                        || !field.fields().isEmpty()) {
                    throw Failure.invalid("multi-field [" + otherPath + "] needs a plain name and a plain type");
                }
                others.put(other.getKey(), field);
            }
            if (others.size() > MAX_MULTI_FIELDS) {
                throw Failure.invalid("field [" + path + "] has more than " + MAX_MULTI_FIELDS + " multi-fields");
            }
        }
        Analysis analysis = Analysis.parse(json, Analysis.STANDARD);
        return new Field(
                type,
                Json.flag(json, "index", true),
                Json.flag(json, "doc_values", Field.of(type).docValues()),
                Json.count(json, "ignore_above", Field.NO_LIMIT),
                analysis == Analysis.STANDARD ? null : analysis,
                others);
    }

    public static ObjectNode render(Mapping mapping) {
        Map<String, ObjectNode> rendered = new HashMap<>();
        ObjectNode root = Json.object();
        new TreeMap<>(mapping.fields()).forEach((path, field) -> {
            ObjectNode parent = rendered.getOrDefault(Mapping.parentOf(path), root);
            // An object with members shows them in place of its type.
            parent.remove("type");
            rendered.put(path, render(field));
            parent.withObjectProperty("properties").set(path.substring(path.lastIndexOf('.') + 1), rendered.get(path));
        });
        return root;
    }

    /** With what OpenSearch's form has no word for: which numbers were not declared, and so take other values. */
    public static ObjectNode renderWhole(Mapping mapping) {
        ObjectNode json = Json.object().set("mappings", render(mapping));
        ArrayNode dynamic = json.putArray(DYNAMIC_NUMBERS);
        mapping.fields().entrySet().stream()
                .filter(field -> field.getValue().dynamicNumber())
                .map(Map.Entry::getKey)
                .sorted()
                .forEach(dynamic::add);
        return json;
    }

    /** Reads what {@link #renderWhole} gives. */
    public static Map<String, Field> parseWhole(JsonNode json) {
        Map<String, Field> fields = parse(Json.object().set("mappings", json.path("mappings")));
        for (JsonNode path : json.path(DYNAMIC_NUMBERS)) {
            fields.computeIfPresent(
                    path.asString(),
                    (same, field) -> field.type() == FieldType.LONG ? Field.DYNAMIC_LONG : Field.DYNAMIC_DOUBLE);
        }
        return fields;
    }

    private static ObjectNode render(Field field) {
        ObjectNode json = Json.object().put("type", field.type().label());
        if (!field.indexed()) {
            json.put("index", false);
        }
        if (field.docValues() != Field.of(field.type()).docValues()) {
            json.put("doc_values", field.docValues());
        }
        if (field.ignoreAbove() != Field.NO_LIMIT) {
            json.put("ignore_above", field.ignoreAbove());
        }
        if (field.analysis() != Analysis.STANDARD) {
            json.put("analyzer", Json.label(field.analysis()));
        }
        field.fields()
                .forEach((name, other) -> json.withObjectProperty("fields").set(name, render(other)));
        return json;
    }
}
