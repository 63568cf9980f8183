package dev.shardlog.documents.writes;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.shardlog.documents.values.Values;
import dev.shardlog.protocol.Limits;
import dev.shardlog.runtime.Codecs;
import dev.shardlog.runtime.Failure;
import java.io.ByteArrayOutputStream;
import java.math.BigDecimal;
import java.nio.ByteBuffer;
import java.util.Arrays;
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
    private final Members members;

    /** @param bytes one object that a {@link DocumentWalker} has accepted, or that was made here from such objects */
    public JsonObject(byte[] bytes) {
        this(JsonSpans.of(bytes));
    }

    JsonObject(Members members) {
        this.bytes = members.bytes();
        this.members = members;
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
        for (int member = 0; member < members.size(); member++) {
            byte[] key = Arrays.copyOfRange(bytes, members.start(member), members.valueStart(member));
            reader.read(members.name(member), key, members.value(member));
        }
    }

    /** Whether a dotted name, here or in the patch, could make {@link #merge} give one value two keys. */
    boolean needsPaths(JsonObject patch) {
        if (patch.members.hasDottedName()) {
            return true;
        }
        boolean firstObject = true;
        for (int change = 0; change < patch.members.size(); change++) {
            if (patch.members.isObject(change)) {
                int old = members.find(patch.members, change);
                if ((firstObject && members.hasDottedName())
                        || (old >= 0 && members.isObject(old) && inner(old).needsPaths(patch.inner(change)))) {
                    return true;
                }
                firstObject = false;
            }
        }
        return false;
    }

    /** Whether the patch has a dotted name at any depth, or replaces an object whose members are spelled with dots here. */
    boolean hasOtherSpellings(JsonObject patch) {
        if (patch.members.hasDottedName()) {
            return true;
        }
        int dotted = members.hasDottedName() ? members.size() : 0;
        for (int old = 0; old < dotted; old++) {
            String name = members.name(old);
            if (name.contains(".") && patch.members.has(name.substring(0, name.indexOf('.')))) {
                return true;
            }
        }
        for (int change = 0; change < patch.members.size(); change++) {
            if (patch.members.isObject(change)) {
                int old = members.find(patch.members, change);
                JsonObject inner =
                        old >= 0 && members.isObject(old) ? inner(old) : new JsonObject(new byte[] {'{', '}'});
                if (inner.hasOtherSpellings(patch.inner(change))) {
                    return true;
                }
            }
        }
        return false;
    }

    /** This object with the patch's members in it. Where both have an object, those are merged in turn. */
    public byte[] merge(JsonObject patch) {
        Members changes = patch.members;
        ByteBuffer out = ByteBuffer.allocate(bytes.length + patch.bytes.length).put((byte) '{');
        int merged = 0;
        for (int old = 0; old < members.size(); old++) {
            int change = merged == changes.size() ? -1 : changes.find(members, old);
            put(separate(out), members.start(old), change < 0 ? members.end(old) : members.valueStart(old));
            if (change >= 0 && members.isObject(old) && changes.isObject(change)) {
                out.put(inner(old).merge(patch.inner(change)));
            } else if (change >= 0) {
                patch.put(out, changes.valueStart(change), changes.end(change));
            }
            merged += change < 0 ? 0 : 1;
        }
        for (int change = 0; merged < changes.size() && change < changes.size(); change++) {
            if (members.find(changes, change) < 0) {
                patch.put(separate(out), changes.start(change), changes.end(change));
            }
        }
        return Arrays.copyOf(out.put((byte) '}').array(), out.position());
    }

    /** Whether {@link #merge} would change no value, however the two spell it. */
    public boolean holds(JsonObject patch) {
        for (int change = 0; change < patch.members.size(); change++) {
            int old = members.find(patch.members, change);
            if (old < 0 || !holds(old, patch, change)) {
                return false;
            }
        }
        return true;
    }

    private boolean holds(int old, JsonObject patch, int change) {
        if (members.hasValueOf(old, patch.members, change)) {
            return true;
        }
        if (members.isObject(old) && patch.members.isObject(change)) {
            return inner(old).holds(patch.inner(change));
        }
        return areEqual(members.value(old), patch.members.value(change));
    }

    /** Whether two values whose bytes differ are the same all the same. */
    static boolean areEqual(byte[] before, byte[] after) {
        JsonToken kind = kindOf(before);
        return kind == kindOf(after) && kind != JsonToken.VALUE_NUMBER_INT && JsonValues.areEqual(before, after);
    }

    private static JsonToken kindOf(byte[] value) {
        return switch (value[0]) {
            case '"' -> JsonToken.VALUE_STRING;
            case '{' -> JsonToken.START_OBJECT;
            case '[' -> JsonToken.START_ARRAY;
            case 't' -> JsonToken.VALUE_TRUE;
            case 'f' -> JsonToken.VALUE_FALSE;
            case 'n' -> JsonToken.VALUE_NULL;
            default -> isInteger(new String(value, UTF_8)) ? JsonToken.VALUE_NUMBER_INT : JsonToken.VALUE_NUMBER_FLOAT;
        };
    }

    /** The patch that adds these amounts to this object's numbers, exactly. Absent and null count as 0. */
    public byte[] sums(JsonObject patch) {
        Members amounts = patch.members;
        ByteArrayOutputStream out = new ByteArrayOutputStream();
        out.write('{');
        for (int amount = 0; amount < amounts.size(); amount++) {
            int old = members.find(amounts, amount);
            byte[] sum = sum(amounts.name(amount), old < 0 ? null : members.value(old), amounts.value(amount));
            if (amount > 0) {
                out.write(',');
            }
            out.write(patch.bytes, amounts.start(amount), amounts.valueStart(amount) - amounts.start(amount));
            out.writeBytes(sum);
        }
        out.write('}');
        return out.toByteArray();
    }

    /** The exact sum of two values, as JSON. */
    static byte[] sum(String name, byte @Nullable [] old, byte[] amount) {
        String before = old == null || old[0] == 'n' ? "0" : numberIn(name, old);
        String change = numberIn(name, amount);
        if (Values.isShortInteger(before) && Values.isShortInteger(change)) {
            return Long.toString(Long.parseLong(before) + Long.parseLong(change))
                    .getBytes(UTF_8);
        }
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

    private JsonObject inner(int member) {
        return new JsonObject(members.value(member));
    }

    private void put(ByteBuffer out, int start, int end) {
        out.put(bytes, start, end - start);
    }

    private static ByteBuffer separate(ByteBuffer out) {
        return out.position() > 1 ? out.put((byte) ',') : out;
    }
}
