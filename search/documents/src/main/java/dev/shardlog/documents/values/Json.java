package dev.shardlog.documents.values;

import dev.shardlog.runtime.Codecs;
import dev.shardlog.runtime.Failure;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JacksonException;
import tools.jackson.core.JsonParser;
import tools.jackson.databind.DeserializationFeature;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;
import tools.jackson.databind.node.ObjectNode;
import tools.jackson.databind.util.RawValue;

/** Reads requests strictly, and writes answers. */
public final class Json {
    private static final int MAX_DEPTH = 64;
    private static final byte[] BYTE_ORDER_MARK = {(byte) 0xEF, (byte) 0xBB, (byte) 0xBF};
    private static final JsonMapper MAPPER = Codecs.mapper(Codecs.strictJsonForTrees(MAX_DEPTH))
            .enable(DeserializationFeature.USE_BIG_DECIMAL_FOR_FLOATS)
            .build();

    private Json() {}

    /** An empty body counts as an empty object. */
    public static JsonNode read(byte[] body) {
        int start = Arrays.mismatch(body, BYTE_ORDER_MARK) == BYTE_ORDER_MARK.length ? BYTE_ORDER_MARK.length : 0;
        try (JsonParser parser = MAPPER.createParser(body, start, body.length - start)) {
            JsonNode json = MAPPER.reader(new SpellingNodes(parser)).readTree(parser);
            return json == null || json.isMissingNode() ? object() : json;
        } catch (JacksonException | NumberFormatException malformed) {
            throw Failure.invalid("malformed JSON: "
                    + (malformed instanceof JacksonException e ? e.getOriginalMessage() : malformed.getMessage()));
        }
    }

    public static ObjectNode object() {
        return MAPPER.createObjectNode();
    }

    public static Set<Map.Entry<String, JsonNode>> members(String what, JsonNode json) {
        if (!json.isObject()) {
            throw Failure.invalid("[" + what + "] must be an object");
        }
        return json.properties();
    }

    /** Refuses anything but an object with some of these members. */
    public static void allow(String what, JsonNode json, String... names) {
        for (Map.Entry<String, JsonNode> member : members(what, json)) {
            if (!Arrays.asList(names).contains(member.getKey())) {
                Unsupported.refuse("[" + member.getKey() + "] is not supported in [" + what + "]");
            }
        }
    }

    public static String scalar(String what, JsonNode json) {
        if (!json.isValueNode() || json.isNull()) {
            throw Failure.invalid("[" + what + "] must be a string, a number or a boolean");
        }
        return json.asString();
    }

    /** The term that a query means by a scalar. As in OpenSearch, a decimal is spelled as its double, so 42.50 is "42.5". */
    public static String term(String what, JsonNode json) {
        if (json.isInt()) {
            return Integer.toString(json.intValue());
        }
        return json.isFloatingPointNumber() ? Double.toString(Double.parseDouble(json.asString())) : scalar(what, json);
    }

    /** The text of a value for a field of this type. A number keeps all its digits, unless it is to be a term. */
    public static String value(String what, JsonNode json, @Nullable FieldType type) {
        if (type == null || !type.isNumeric()) {
            return term(what, json);
        }
        return json.isBigDecimal() ? json.decimalValue().toString() : scalar(what, json);
    }

    /** The elements of an array, or a lone value as the only one, or none if it is absent. */
    public static List<JsonNode> elements(JsonNode json) {
        return json.isMissingNode()
                ? List.of()
                : json.isArray() ? json.valueStream().toList() : List.of(json);
    }

    public static List<String> scalars(String what, JsonNode json) {
        return json.isMissingNode()
                ? List.of()
                : elements(json).stream().map(element -> scalar(what, element)).toList();
    }

    public static Map.Entry<String, JsonNode> onlyMember(String what, JsonNode json) {
        Set<Map.Entry<String, JsonNode>> members = members(what, json);
        if (members.size() != 1) {
            throw Failure.invalid("[" + what + "] needs exactly one member, not " + json.propertyNames());
        }
        return members.iterator().next();
    }

    /** The options of a clause, which may be given as just the value of the one called {@code name}. */
    public static JsonNode longForm(JsonNode json, String name) {
        return json.isObject() ? json : object().set(name, json);
    }

    public static double number(JsonNode parent, String name, double otherwise) {
        return parent.hasNonNull(name)
                ? Values.real(Values.number(name, FieldType.DOUBLE, scalar(name, parent.get(name))))
                : otherwise;
    }

    public static byte[] write(JsonNode json) {
        return MAPPER.writeValueAsBytes(json);
    }

    /** For a tree that is read again: its decimals keep their spelling, which a query may take as text. */
    public static byte[] writeAsSpelled(JsonNode json) {
        return write(hasSpelledDecimals(json) ? withRawDecimals(json) : json);
    }

    private static boolean hasSpelledDecimals(JsonNode json) {
        for (JsonNode inner : json) {
            if (hasSpelledDecimals(inner)) {
                return true;
            }
        }
        return SpellingNodes.hasOwnSpelling(json);
    }

    private static JsonNode withRawDecimals(JsonNode json) {
        if (json.isObject()) {
            ObjectNode copy = object();
            json.forEachEntry((name, value) -> copy.set(name, withRawDecimals(value)));
            return copy;
        }
        if (json.isArray()) {
            return MAPPER.createArrayNode()
                    .addAll(json.valueStream().map(Json::withRawDecimals).toList());
        }
        return SpellingNodes.hasOwnSpelling(json)
                ? MAPPER.getNodeFactory().rawValueNode(new RawValue(json.asString()))
                : json;
    }

    public static boolean flag(JsonNode parent, String name, boolean otherwise) {
        return parent.has(name) ? Values.truth(name, scalar(name, parent.get(name))) : otherwise;
    }

    /** One of an enum's constants, spelled in any case. */
    public static <E extends Enum<E>> E choice(JsonNode parent, String name, E otherwise) {
        if (!parent.has(name)) {
            return otherwise;
        }
        String text = scalar(name, parent.get(name));
        List<E> choices = List.of(otherwise.getDeclaringClass().getEnumConstants());
        return choices.stream()
                .filter(choice -> choice.name().equalsIgnoreCase(text))
                .findFirst()
                .orElseThrow(() -> Failure.invalid("[" + name + "] [" + text + "] is not supported; use one of "
                        + choices.stream().map(Json::label).toList()));
    }

    public static String label(Enum<?> choice) {
        return choice.name().toLowerCase(Locale.ROOT);
    }

    public static int count(JsonNode parent, String name, int otherwise) {
        if (!parent.has(name)) {
            return otherwise;
        }
        JsonNode json = parent.get(name);
        if (json.isInt() && json.intValue() >= 0) {
            return json.intValue();
        }
        String text = term(name, json);
        if (!text.matches("[0-9]{1,10}") || Long.parseLong(text) > Integer.MAX_VALUE) {
            throw Failure.invalid("[" + name + "] must be a whole number from 0 up, not [" + text + "]");
        }
        return Integer.parseInt(text);
    }

    /** A scalar that an answer uses as a member's name. Clients' parsers refuse half of a surrogate pair there. */
    public static String memberName(String option, JsonNode json) {
        String name = scalar(option, json);
        if (name.codePoints().anyMatch(point -> Character.getType(point) == Character.SURROGATE)) {
            throw Failure.invalid("[" + option + "] has half of a surrogate pair");
        }
        return name;
    }
}
