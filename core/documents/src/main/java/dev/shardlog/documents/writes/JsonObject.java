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
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JacksonException;
import tools.jackson.core.JsonParser;
import tools.jackson.core.JsonToken;
import tools.jackson.core.ObjectReadContext;
import tools.jackson.core.json.JsonFactory;

/**
 * A JSON object as spans of its bytes. Changing it copies the other members as they are, so numbers keep their digits
 * and long strings are never decoded.
 */
final class JsonObject {
    static final JsonFactory JSON = Codecs.strictJson(Limits.DOCUMENT_DEPTH);

    private final byte[] bytes;
    private final Map<String, Span> members;

    /** @param bytes one object that a {@link DocumentWalker} has accepted, or that was made here from such objects */
    public JsonObject(byte[] bytes) {
        this.bytes = bytes;
        this.members = JsonSpans.of(bytes);
    }

    /** Throws a {@link JacksonException} or a {@link Failure} unless the bytes are one object. */
    public static JsonObject checked(byte[] bytes) {
        checkBytes(bytes);
        try (JsonParser parser = enter(bytes)) {
            parser.skipChildren();
            leave(parser);
        }
        return new JsonObject(bytes);
    }

    /**
     * No UTF-8 has the byte 0xFF. The parser pads names with it, so it would take one that starts with it for a name that it
     * has read before, and refuse it otherwise.
     */
    static void checkBytes(byte[] bytes) {
        if (JsonSpans.hasFullByte(bytes)) {
            throw Failure.invalid("a document must be UTF-8");
        }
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

    /** Takes a member's name, and the bytes before its value and of its value. */
    interface MemberReader {
        void read(String name, byte[] key, byte[] value);
    }

    void forEach(MemberReader reader) {
        members.forEach((name, span) ->
                reader.read(name, Arrays.copyOfRange(bytes, span.start(), span.valueStart()), value(span)));
    }

    /** Whether a dotted name, here or in the patch, could make {@link #merge} give one value two keys. */
    boolean needsPaths(JsonObject patch) {
        boolean firstObject = true;
        for (Map.Entry<String, Span> member : patch.members.entrySet()) {
            if (member.getKey().contains(".")) {
                return true;
            }
            if (member.getValue().kind() == JsonToken.START_OBJECT) {
                Span old = members.get(member.getKey());
                if ((firstObject && members.keySet().stream().anyMatch(name -> name.contains(".")))
                        || (old != null
                                && old.kind() == JsonToken.START_OBJECT
                                && new JsonObject(value(old))
                                        .needsPaths(new JsonObject(patch.value(member.getValue()))))) {
                    return true;
                }
                firstObject = false;
            }
        }
        return false;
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
        if (old.kind() == JsonToken.START_OBJECT && change.kind() == JsonToken.START_OBJECT) {
            return new JsonObject(value(old)).holds(new JsonObject(patch.value(change)));
        }
        return old.kind() == change.kind()
                && old.kind() != JsonToken.VALUE_NUMBER_INT
                && JsonValues.areEqual(value(old), patch.value(change));
    }

    /** The patch that adds these amounts to this object's numbers, exactly. Absent and null count as 0. */
    public byte[] sums(JsonObject amounts) {
        ByteArrayOutputStream out = new ByteArrayOutputStream();
        out.write('{');
        amounts.members.forEach((name, amount) -> {
            Span old = members.get(name);
            byte[] sum = sum(name, old == null ? null : value(old), amounts.value(amount));
            if (out.size() > 1) {
                out.write(',');
            }
            out.write(amounts.bytes, amount.start(), amount.valueStart() - amount.start());
            out.writeBytes(sum);
        });
        out.write('}');
        return out.toByteArray();
    }

    /** The exact sum of two values, as JSON. */
    static byte[] sum(String name, byte @Nullable [] old, byte[] amount) {
        String before = old == null || old[0] == 'n' ? "0" : numberIn(name, old);
        String change = numberIn(name, amount);
        BigDecimal sum = Values.decimal(name, change).add(Values.decimal(name, before));
        if (sum.scale() == 0
                && sum.unscaledValue().bitLength() >= Long.SIZE
                && isInteger(before)
                && isInteger(change)) {
            throw Failure.invalid("adding to [" + name + "] overflows 64 bits");
        }
        return sum.toString().getBytes(UTF_8);
    }

    private static String numberIn(String name, byte[] value) {
        if (value[0] != '-' && (value[0] < '0' || value[0] > '9')) {
            throw Failure.invalid("[" + name + "] is not a number");
        }
        return new String(value, UTF_8);
    }

    private static boolean isInteger(String number) {
        return number.chars().allMatch(digit -> digit == '-' || Character.isDigit(digit));
    }

    private byte[] value(Span span) {
        return Arrays.copyOfRange(bytes, span.valueStart(), span.end());
    }

    private static ByteBuffer separate(ByteBuffer out) {
        return out.position() > 1 ? out.put((byte) ',') : out;
    }
}
