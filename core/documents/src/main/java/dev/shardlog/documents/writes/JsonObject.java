package dev.shardlog.documents.writes;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.shardlog.documents.values.Values;
import dev.shardlog.documents.writes.JsonSpans.Span;
import dev.shardlog.protocol.Limits;
import dev.shardlog.runtime.Codecs;
import dev.shardlog.runtime.Failure;
import java.io.ByteArrayOutputStream;
import java.math.BigDecimal;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.Map;
import tools.jackson.core.JacksonException;
import tools.jackson.core.JsonParser;
import tools.jackson.core.JsonToken;
import tools.jackson.core.ObjectReadContext;
import tools.jackson.core.io.NumberInput;
import tools.jackson.core.json.JsonFactory;
import tools.jackson.databind.DeserializationFeature;
import tools.jackson.databind.cfg.JsonNodeFeature;
import tools.jackson.databind.json.JsonMapper;

/**
 * A JSON object as spans of its bytes. Changing it copies the other members as they are, so numbers keep their digits
 * and long strings are never decoded.
 */
public final class JsonObject {
    static final JsonFactory JSON = Codecs.strictJson(Limits.DOCUMENT_DEPTH);

    private static final JsonMapper EXACT = Codecs.mapper()
            .enable(DeserializationFeature.USE_BIG_DECIMAL_FOR_FLOATS)
            .enable(JsonNodeFeature.STRIP_TRAILING_BIGDECIMAL_ZEROES)
            .build();

    private final byte[] bytes;
    private final Map<String, Span> members;

    /** @param bytes one object that a {@link DocumentWalker} has accepted, or that was made here from such objects */
    public JsonObject(byte[] bytes) {
        this.bytes = bytes;
        this.members = JsonSpans.of(bytes);
    }

    /** Throws a {@link JacksonException} or a {@link Failure} unless the bytes are one object. */
    public static JsonObject checked(byte[] bytes) {
        try (JsonParser parser = enter(bytes)) {
            parser.skipChildren();
            leave(parser);
        }
        return new JsonObject(bytes);
    }

    /** A parser that stands on the opening brace. */
    static JsonParser enter(byte[] bytes) {
        JsonParser parser = JSON.createParser(ObjectReadContext.empty(), bytes);
        if (parser.nextToken() != JsonToken.START_OBJECT) {
            throw Failure.invalid("a document must be a JSON object");
        }
        return parser;
    }

    static void leave(JsonParser parser) {
        if (parser.nextToken() != null) {
            throw Failure.invalid("text follows the end of the document");
        }
    }

    /** This object with the patch's members in it. Where both have an object, those are merged in turn. */
    public byte[] merge(JsonObject patch) {
        ByteBuffer out = ByteBuffer.allocate(bytes.length + patch.bytes.length).put((byte) '{');
        members.forEach((name, old) -> {
            Span change = patch.members.get(name);
            separate(out).put(bytes, old.start(), (change == null ? old.end() : old.valueStart()) - old.start());
            if (change != null) {
                boolean nested = old.kind() == JsonToken.START_OBJECT && change.kind() == JsonToken.START_OBJECT;
                out.put(
                        nested
                                ? new JsonObject(value(old)).merge(new JsonObject(patch.value(change)))
                                : patch.value(change));
            }
        });
        patch.members.forEach((name, added) -> {
            if (!members.containsKey(name)) {
                separate(out).put(patch.bytes, added.start(), added.end() - added.start());
            }
        });
        return Arrays.copyOf(out.put((byte) '}').array(), out.position());
    }

    /** Whether {@link #merge} would change no value, however the two spell it. */
    public boolean holds(JsonObject patch) {
        for (Map.Entry<String, Span> member : patch.members.entrySet()) {
            Span old = members.get(member.getKey());
            if (old == null || !holds(old, patch, member.getValue())) {
                return false;
            }
        }
        return true;
    }

    private boolean holds(Span old, JsonObject patch, Span change) {
        if (Arrays.equals(bytes, old.valueStart(), old.end(), patch.bytes, change.valueStart(), change.end())) {
            return true;
        }
        return old.kind() == change.kind()
                && switch (old.kind()) {
                    case START_OBJECT -> new JsonObject(value(old)).holds(new JsonObject(patch.value(change)));
                    // Two decimals whose nearest doubles differ are not equal, and need no exact reading.
                    case VALUE_NUMBER_FLOAT ->
                        nearestDouble(old) == patch.nearestDouble(change) && isEqual(old, patch, change);
                    case START_ARRAY, VALUE_STRING -> isEqual(old, patch, change);
                    default -> false;
                };
    }

    private boolean isEqual(Span old, JsonObject patch, Span change) {
        return EXACT.readTree(value(old)).equals(EXACT.readTree(patch.value(change)));
    }

    private double nearestDouble(Span number) {
        return NumberInput.parseDouble(new String(value(number), UTF_8), true);
    }

    /** The patch that adds these amounts to this object's numbers, exactly. Absent and null count as 0. */
    public byte[] sums(JsonObject amounts) {
        ByteArrayOutputStream out = new ByteArrayOutputStream();
        out.write('{');
        amounts.members.forEach((name, amount) -> {
            Span old = members.get(name);
            if (old != null && old.kind() == JsonToken.VALUE_NULL) {
                old = null;
            }
            BigDecimal sum = amounts.number(name, amount).add(old == null ? BigDecimal.ZERO : number(name, old));
            boolean whole = amount.kind() == JsonToken.VALUE_NUMBER_INT
                    && (old == null || old.kind() == JsonToken.VALUE_NUMBER_INT);
            if (whole && sum.toBigInteger().bitLength() >= Long.SIZE) {
                throw Failure.invalid("adding to [" + name + "] overflows 64 bits");
            }
            if (out.size() > 1) {
                out.write(',');
            }
            out.write(amounts.bytes, amount.start(), amount.valueStart() - amount.start());
            out.writeBytes(sum.toString().getBytes(UTF_8));
        });
        out.write('}');
        return out.toByteArray();
    }

    private BigDecimal number(String name, Span span) {
        if (!span.kind().isNumeric()) {
            throw Failure.invalid("[" + name + "] is not a number");
        }
        return Values.decimal(name, new String(value(span), UTF_8));
    }

    private byte[] value(Span span) {
        return Arrays.copyOfRange(bytes, span.valueStart(), span.end());
    }

    private static ByteBuffer separate(ByteBuffer out) {
        return out.position() > 1 ? out.put((byte) ',') : out;
    }
}
