package dev.shardlog.gateway.http;

import dev.shardlog.runtime.Failure;
import java.util.Collection;
import java.util.List;
import tools.jackson.databind.JsonNode;

/** A body that holds no documents. It is small, so it is parsed on the loop. */
public final class JsonBody {
    public static final int MAX_BYTES = 256 << 10;

    private final JsonNode object;

    private JsonBody(JsonNode object) {
        this.object = object;
    }

    /** Refuses anything but an object with some of these fields. */
    public static JsonBody parse(byte[] json, String... fields) {
        if (json.length > MAX_BYTES) {
            throw new Failure(
                    Failure.Kind.TOO_LARGE, "the body has " + json.length + " bytes; the limit here is " + MAX_BYTES);
        }
        JsonNode object = StrictJson.readTree(json);
        JsonBody body = new JsonBody(object);
        body.allowOnly(fields);
        return body;
    }

    public void allowOnly(String... fields) {
        allowOnly(object, fields);
    }

    /** Refuses an object that has any field but these. */
    public static void allowOnly(JsonNode object, String... fields) {
        for (String name : object.propertyNames()) {
            if (!List.of(fields).contains(name)) {
                throw unknownField(name, fields);
            }
        }
    }

    public static Failure unknownField(String name, String... fields) {
        return Failure.invalid("unknown field '" + name + "'; "
                + (fields.length == 0 ? "this request takes none" : "the fields are " + String.join(", ", fields)));
    }

    public boolean has(String field) {
        return object.hasNonNull(field);
    }

    public String text(String field) {
        if (!object.path(field).isString()) {
            throw Failure.invalid("'" + field + "' must be given, as a string");
        }
        return object.path(field).stringValue();
    }

    public List<String> texts(String field) {
        JsonNode list = object.path(field);
        if (!list.isArray() || !list.valueStream().allMatch(JsonNode::isString)) {
            throw Failure.invalid("'" + field + "' must be given, as an array of strings");
        }
        return list.valueStream().map(JsonNode::stringValue).toList();
    }

    public long number(String field) {
        JsonNode value = object.path(field);
        if (!value.isIntegralNumber() || !value.canConvertToLong() || value.longValue() < 0) {
            throw Failure.invalid("'" + field + "' must be a whole number from 0 up");
        }
        return value.longValue();
    }

    public boolean flag(String field) {
        if (!object.path(field).isBoolean()) {
            throw Failure.invalid("'" + field + "' must be given, as true or false");
        }
        return object.path(field).booleanValue();
    }

    public double percent(String field) {
        JsonNode value = object.path(field);
        double percent = value.isNumber() ? value.numberValue().doubleValue() : -1;
        if (!(percent >= 0 && percent <= 100)) {
            throw Failure.invalid("'" + field + "' must be a number from 0 to 100");
        }
        return percent;
    }

    public JsonBody object(String field) {
        if (!object.path(field).isObject()) {
            throw Failure.invalid("'" + field + "' must be given, as an object");
        }
        return new JsonBody(object.path(field));
    }

    public Collection<String> fields() {
        return object.propertyNames();
    }
}
