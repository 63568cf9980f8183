package dev.shardlog.documents.writes;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import dev.shardlog.runtime.Bytes;
import java.util.LinkedHashMap;
import java.util.Map;
import tools.jackson.core.JsonParser;
import tools.jackson.core.JsonToken;

/** Finds the members of an object that a parser has already accepted. It checks nothing, and decodes only names. */
final class JsonSpans {
    private static final long ONES = 0x0101010101010101L;
    private static final long HIGH_BITS = ONES << 7;

    /** The name's opening quote is at {@code start}. */
    record Span(JsonToken kind, int start, int valueStart, int end) {}

    private final byte[] bytes;
    private int at;

    private JsonSpans(byte[] bytes) {
        this.bytes = bytes;
    }

    /** By name, in order. */
    static Map<String, Span> of(byte[] object) {
        return new JsonSpans(object).members();
    }

    private Map<String, Span> members() {
        Map<String, Span> members = new LinkedHashMap<>();
        skipPast('{');
        for (skipSpace(); bytes[at] != '}'; skipSpace()) {
            skipPast('"');
            int start = at - 1;
            skipRestOfString();
            String name = name(start, at);
            skipPast(':');
            skipSpace();
            int valueStart = at;
            JsonToken kind = skipValue();
            members.put(name, new Span(kind, start, valueStart, at));
        }
        return members;
    }

    /** Any but a plain name is left to the parser, which is also the judge of whether two are the same. */
    private String name(int start, int end) {
        for (int i = start; i < end; i++) {
            if (bytes[i] < 0 || bytes[i] == '\\') {
                byte[] alone = new byte[end - start + 4];
                alone[0] = '{';
                System.arraycopy(bytes, start, alone, 1, end - start);
                System.arraycopy(new byte[] {':', '0', '}'}, 0, alone, alone.length - 3, 3);
                try (JsonParser parser = JsonObject.enter(alone)) {
                    return parser.nextName();
                }
            }
        }
        return new String(bytes, start + 1, end - start - 2, ISO_8859_1);
    }

    private JsonToken skipValue() {
        byte first = bytes[at++];
        if (first == '"') {
            skipRestOfString();
            return JsonToken.VALUE_STRING;
        }
        if (first == '{' || first == '[') {
            skipRestOfContainer();
            return first == '{' ? JsonToken.START_OBJECT : JsonToken.START_ARRAY;
        }
        boolean whole = true;
        for (; bytes[at] > ' ' && bytes[at] != ',' && bytes[at] != '}'; at++) {
            whole &= bytes[at] >= '0' && bytes[at] <= '9';
        }
        return switch (first) {
            case 't' -> JsonToken.VALUE_TRUE;
            case 'f' -> JsonToken.VALUE_FALSE;
            case 'n' -> JsonToken.VALUE_NULL;
            default -> whole ? JsonToken.VALUE_NUMBER_INT : JsonToken.VALUE_NUMBER_FLOAT;
        };
    }

    private void skipRestOfContainer() {
        for (int depth = 1; depth > 0; ) {
            switch (bytes[at++]) {
                case '"' -> skipRestOfString();
                case '{', '[' -> depth++;
                case '}', ']' -> depth--;
                default -> {}
            }
        }
    }

    private void skipRestOfString() {
        int next = at;
        while (true) {
            while (next + Long.BYTES <= bytes.length && isPlain(Bytes.getLong(bytes, next))) {
                next += Long.BYTES;
            }
            while (bytes[next] != '"' && bytes[next] != '\\') {
                next++;
            }
            if (bytes[next] == '"') {
                at = next + 1;
                return;
            }
            next += 2;
        }
    }

    /** Whether any byte is 0xFF. */
    static boolean hasFullByte(byte[] bytes) {
        int at = 0;
        while (at + Long.BYTES <= bytes.length && !hasZeroByte(~Bytes.getLong(bytes, at))) {
            at += Long.BYTES;
        }
        while (at < bytes.length && bytes[at] != (byte) 0xFF) {
            at++;
        }
        return at < bytes.length;
    }

    /** Whether none of eight bytes is a quote or a backslash. */
    private static boolean isPlain(long eight) {
        return !hasZeroByte(eight ^ (ONES * '"')) && !hasZeroByte(eight ^ (ONES * '\\'));
    }

    private static boolean hasZeroByte(long eight) {
        return ((eight - ONES) & ~eight & HIGH_BITS) != 0;
    }

    private void skipPast(char mark) {
        while (bytes[at] != mark) {
            at++;
        }
        at++;
    }

    private void skipSpace() {
        while (bytes[at] <= ' ') {
            at++;
        }
    }
}
