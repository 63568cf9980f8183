package dev.shardlog.documents.writes;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import dev.shardlog.runtime.Bytes;
import tools.jackson.core.JsonParser;
import tools.jackson.core.ObjectReadContext;

/** Finds the members of an object that a parser has already accepted. It checks nothing, and decodes only names. */
final class JsonSpans {
    private static final long ONES = 0x0101010101010101L;
    private static final long HIGH_BITS = ONES << 7;

    private final byte[] bytes;
    private int at;

    private JsonSpans(byte[] bytes) {
        this.bytes = bytes;
    }

    static Members of(byte[] object) {
        return new JsonSpans(object).members();
    }

    private Members members() {
        Members members = new Members(bytes);
        skipPast('{');
        for (skipSpace(); bytes[at] != '}'; skipSpace()) {
            skipPast('"');
            int start = at - 1;
            skipRestOfString();
            int nameEnd = at;
            skipPast(':');
            skipSpace();
            int valueStart = at;
            skipValue();
            members.add(start, nameEnd, valueStart, at);
        }
        return members;
    }

    /** Takes a string, a number or a boolean, with the dotted path of its field. */
    interface ScalarReader {
        void read(String path, int start, int end);

        default void readNull(String path, int start, int end) {}

        /** Whether to {@link #read} an object or an array at this path as one value. An array with nothing but nulls never is. */
        default boolean readsWhole(String path) {
            return false;
        }

        /** Hears each name as it is decoded, even one that has no scalar. */
        default void name(String name) {}

        /** Hears of the opening brace of each object but the outermost. */
        default void enter(String path, int start) {}

        /** Hears where the latest of those ends that has not ended yet. */
        default void leave(int end) {}
    }

    /** In order, at any depth. */
    static void forEachScalar(byte[] object, ScalarReader reader) {
        JsonSpans spans = new JsonSpans(object);
        spans.skipPast('{');
        spans.scalarsOfMembers("", reader);
    }

    /** Those of one member. */
    static void forEachScalar(Members members, int member, ScalarReader reader) {
        JsonSpans spans = new JsonSpans(members.bytes());
        spans.at = members.valueStart(member);
        spans.scalarsOfValue(members.name(member), reader);
    }

    private void scalarsOfMembers(String prefix, ScalarReader reader) {
        for (skipSpace(); bytes[at] != '}'; skipSpace()) {
            skipPast('"');
            int start = at - 1;
            skipRestOfString();
            String name = nameOf(bytes, start, at);
            reader.name(name);
            skipPast(':');
            scalarsOfValue(prefix.isEmpty() ? name : prefix + name, reader);
        }
        at++;
    }

    private void scalarsOfValue(String path, ScalarReader reader) {
        skipSpace();
        int start = at;
        if ((bytes[start] == '{' || bytes[start] == '[') && reader.readsWhole(path) && hasValue(start)) {
            skipValue();
            reader.read(path, start, at);
        } else if (bytes[start] == '{') {
            reader.enter(path, at++);
            scalarsOfMembers(path + ".", reader);
            reader.leave(at);
        } else if (bytes[start] == '[') {
            at++;
            for (skipSpace(); bytes[at] != ']'; skipSpace()) {
                at += bytes[at] == ',' ? 1 : 0;
                scalarsOfValue(path, reader);
            }
            at++;
        } else {
            skipValue();
            if (bytes[start] != 'n') {
                reader.read(path, start, at);
            } else {
                reader.readNull(path, start, at);
            }
        }
    }

    private boolean hasValue(int start) {
        for (int next = start, end = endOfValue(bytes, start); next < end; next++) {
            if (bytes[next] > ' ' && "[],nul".indexOf(bytes[next]) < 0) {
                return true;
            }
        }
        return false;
    }

    /** Is shown objects until it accepts one. */
    interface ObjectTest {
        boolean accepts(Members object, int start, int end);
    }

    /** Tries the objects at a dotted path, in order, and returns whether one was accepted. */
    static boolean anyObject(byte[] json, String path, ObjectTest test) {
        return new JsonSpans(json).anyObjectInValue(path, test);
    }

    /** @param rest of the path, from this value on */
    private boolean anyObjectInValue(String rest, ObjectTest test) {
        skipSpace();
        int start = at;
        if (bytes[start] == '[') {
            at++;
            for (skipSpace(); bytes[at] != ']'; skipSpace()) {
                at += bytes[at] == ',' ? 1 : 0;
                if (anyObjectInValue(rest, test)) {
                    return true;
                }
            }
            at++;
            return false;
        }
        if (bytes[start] != '{') {
            skipValue();
            return false;
        }
        return rest.isEmpty() ? test.accepts(members(), start, ++at) : anyObjectInMembers(rest, test);
    }

    private boolean anyObjectInMembers(String rest, ObjectTest test) {
        at++;
        for (skipSpace(); bytes[at] != '}'; skipSpace()) {
            skipPast('"');
            int start = at - 1;
            skipRestOfString();
            String name = nameOf(bytes, start, at);
            skipPast(':');
            skipSpace();
            if (!rest.startsWith(name) || (rest.length() > name.length() && rest.charAt(name.length()) != '.')) {
                skipValue();
            } else if (anyObjectInValue(rest.substring(Math.min(rest.length(), name.length() + 1)), test)) {
                return true;
            }
        }
        at++;
        return false;
    }

    /** What a parser gives as the text of this scalar. */
    static String textOf(byte[] json, int start, int end) {
        if (json[start] != '"') {
            return new String(json, start, end - start, ISO_8859_1);
        }
        if (isPlain(json, start, end)) {
            return new String(json, start + 1, end - start - 2, ISO_8859_1);
        }
        try (JsonParser parser = JsonObject.JSON.createParser(ObjectReadContext.empty(), json, start, end - start)) {
            parser.nextToken();
            return parser.getString();
        }
    }

    /** Whether it is ASCII with no escape. */
    static boolean isPlain(byte[] json, int start, int end) {
        for (int i = start; i < end; i++) {
            if (json[i] < 0 || json[i] == '\\') {
                return false;
            }
        }
        return true;
    }

    /** Any but a plain name is left to the parser, which is also the judge of whether two are the same. */
    static String nameOf(byte[] bytes, int start, int end) {
        if (isPlain(bytes, start, end)) {
            return new String(bytes, start + 1, end - start - 2, ISO_8859_1);
        }
        byte[] alone = new byte[end - start + 4];
        alone[0] = '{';
        System.arraycopy(bytes, start, alone, 1, end - start);
        System.arraycopy(new byte[] {':', '0', '}'}, 0, alone, alone.length - 3, 3);
        try (JsonParser parser = JsonObject.enter(alone)) {
            return parser.nextName();
        }
    }

    /** Where the value ends that starts at some place. */
    static int endOfValue(byte[] bytes, int start) {
        JsonSpans spans = new JsonSpans(bytes);
        spans.at = start;
        spans.skipValue();
        return spans.at;
    }

    private void skipValue() {
        switch (bytes[at++]) {
            case '"' -> skipRestOfString();
            case '{', '[' -> skipRestOfContainer();
            default -> {
                while (bytes[at] > ' ' && bytes[at] != ',' && bytes[at] != '}' && bytes[at] != ']') {
                    at++;
                }
            }
        }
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
        return indexOf(bytes, 0, (byte) 0xFF) >= 0;
    }

    /** -1 if there is none. */
    static int indexOf(byte[] bytes, int from, byte wanted) {
        return indexOf(bytes, from, bytes.length, wanted);
    }

    static int indexOf(byte[] bytes, int from, int to, byte wanted) {
        long eight = ONES * (wanted & 0xFF);
        int at = from;
        while (at + Long.BYTES <= to && !hasZeroByte(eight ^ Bytes.getLong(bytes, at))) {
            at += Long.BYTES;
        }
        while (at < to && bytes[at] != wanted) {
            at++;
        }
        return at < to ? at : -1;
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
