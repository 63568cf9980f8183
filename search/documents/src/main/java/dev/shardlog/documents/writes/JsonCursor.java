package dev.shardlog.documents.writes;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Arrays;
import java.util.HexFormat;

/**
 * Reads <b>usual</b> JSON in place, eight bytes at a time: strict UTF-8 with no half of a surrogate pair, short numbers with no
 * exponent, and names with no dot or escape. A parser accepts all that this does, and is the judge of the rest. So a step that
 * returns false says nothing about the JSON, and leaves the cursor anywhere.
 */
final class JsonCursor {
    static final int MOST_NUMBER_BYTES = 32;

    private static final VarHandle WORDS = MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);
    private static final long ONES = 0x0101010101010101L;
    private static final long HIGH_BITS = ONES << 7;
    private static final int ESCAPE_BYTES = 6;
    private static final String ESCAPE_LETTERS = "\"\\/bfnrt";
    private static final String ESCAPED = "\"\\/\b\f\n\r\t";

    final byte[] bytes;
    int at;

    /** Where the last name lies, with its quotes. */
    int nameStart;

    int nameEnd;

    /** Of the last string, by how many bytes its escapes are longer than what they stand for. 0 if it has none. */
    private int escapeBytes;

    private boolean ascii;

    JsonCursor(byte[] bytes, int at) {
        this.bytes = bytes;
        this.at = at;
    }

    /** The next byte; 0 at the end. */
    int peek() {
        return byteAt(at);
    }

    private int byteAt(int place) {
        return place < bytes.length ? bytes[place] : 0;
    }

    private boolean take(int wanted) {
        if (peek() != wanted) {
            return false;
        }
        at++;
        return true;
    }

    /** With the space before it, and after it. */
    boolean takeMark(char mark) {
        if (at + 1 < bytes.length && bytes[at] == mark && bytes[at + 1] > ' ') {
            at++;
            return true;
        }
        return takeSpacedMark(mark);
    }

    private boolean takeSpacedMark(char mark) {
        skipSpace();
        boolean taken = take(mark);
        skipSpace();
        return taken;
    }

    /** Takes a closing bracket, but no space after it. */
    boolean takeEnd(char mark) {
        return take(mark);
    }

    private void skipSpace() {
        for (int next = peek(); next == ' ' || next == '\n' || next == '\r' || next == '\t'; next = peek()) {
            at++;
        }
    }

    /** Whether only space is left. */
    boolean isAtEnd() {
        skipSpace();
        return at == bytes.length;
    }

    /** Takes a name and its colon, and stops at its value. */
    boolean takeName() {
        nameStart = at;
        if (takeShortName()) {
            return true;
        }
        if (peek() != '"' || !takeString('.') || escapeBytes > 0) {
            return false;
        }
        nameEnd = at;
        return takeMark(':');
    }

    /** Most names are short, and have no space around their colon. */
    private boolean takeShortName() {
        int end = endOfShortString('.');
        if (end < 0 || bytes[end] != ':' || bytes[end + 1] <= ' ') {
            return false;
        }
        nameEnd = end;
        at = end + 1;
        return true;
    }

    /** Negative unless a string of plain ASCII follows that two words hold, and two more bytes. It takes no loop. */
    private int endOfShortString(char refused) {
        int start = at;
        if (start + 2 * Long.BYTES + 3 > bytes.length || bytes[start] != '"') {
            return -1;
        }
        long first = stopsIn((long) WORDS.get(bytes, start + 1), refused);
        long second = stopsIn((long) WORDS.get(bytes, start + 1 + Long.BYTES), refused);
        int bits = Long.numberOfTrailingZeros(first);
        int quote = start + 1 + ((bits + (bits >>> 6) * Long.numberOfTrailingZeros(second)) >>> 3);
        return (first | second) != 0 && bytes[quote] == '"' ? quote + 1 : -1;
    }

    /** Its lowest bit is in the first byte that is not printable ASCII, or is a quote, a backslash or the refused one. */
    private static long stopsIn(long word, char refused) {
        return HIGH_BITS
                & (word
                        | (word - ONES * ' ')
                        | ((word ^ (ONES * '"')) - ONES)
                        | ((word ^ (ONES * '\\')) - ONES)
                        | ((word ^ (ONES * refused)) - ONES));
    }

    /** Takes and decodes a name that {@link #takeName} has refused, and a parser has accepted. */
    String retakeAnyName() {
        nameEnd = JsonSpans.endOfValue(bytes, nameStart);
        at = nameEnd;
        takeMark(':');
        return JsonSpans.nameOf(bytes, nameStart, nameEnd);
    }

    /** The first eight bytes of the last name, or as many as it has. */
    long nameHead() {
        int length = nameEnd - nameStart - 2;
        long word = wordAt(nameStart + 1);
        return length < Long.BYTES ? word & ((1L << (Byte.SIZE * length)) - 1) : word;
    }

    /** The last eight bytes of the last name, if it has more. Otherwise 0. */
    long nameTail() {
        return nameEnd - nameStart - 2 > Long.BYTES ? wordAt(nameEnd - 1 - Long.BYTES) : 0;
    }

    /** Zeros follow the end. */
    private long wordAt(int place) {
        return place <= bytes.length - Long.BYTES ? (long) WORDS.get(bytes, place) : lastWordAt(place);
    }

    private long lastWordAt(int place) {
        long word = 0;
        for (int i = bytes.length - 1; i >= place; i--) {
            word = (word << Byte.SIZE) | (bytes[i] & 0xFF);
        }
        return word;
    }

    /** Takes a string, a number or a boolean. */
    boolean takeScalar() {
        int lead = peek();
        if (lead == '"') {
            return takeString('"');
        }
        escapeBytes = 0;
        ascii = true;
        return lead == 't' ? takeWord("true") : lead == 'f' ? takeWord("false") : takeNumber();
    }

    boolean takeNull() {
        return takeWord("null");
    }

    private boolean takeWord(String word) {
        for (int i = 0; i < word.length(); i++) {
            if (!take(word.charAt(i))) {
                return false;
            }
        }
        return true;
    }

    private boolean takeNumber() {
        int start = at;
        take('-');
        return (take('0') || takeDigits()) && (!take('.') || takeDigits()) && at - start <= MOST_NUMBER_BYTES;
    }

    private boolean takeDigits() {
        int start = at;
        int next = start;
        while (next < bytes.length && bytes[next] >= '0' && bytes[next] <= '9') {
            next++;
        }
        at = next;
        return next > start;
    }

    /** @param refused a character that it must not have; a quote for none */
    private boolean takeString(char refused) {
        escapeBytes = 0;
        ascii = true;
        int next = at + 1;
        while (true) {
            long word = wordAt(next);
            long stops = stopsIn(word, refused);
            if (stops == 0) {
                next += Long.BYTES;
                continue;
            }
            int plain = Long.numberOfTrailingZeros(stops) >>> 3;
            next += plain;
            byte stop = (byte) (word >>> (Byte.SIZE * plain));
            if (stop == '"') {
                at = next + 1;
                return true;
            }
            next = stop == '\\' ? afterEscape(next) : stop < 0 ? afterWideCharacters(next) : -1;
            if (next < 0) {
                return false;
            }
        }
    }

    /** Negative unless it is usual. */
    private int afterEscape(int start) {
        int letter = byteAt(start + 1);
        if (letter != 'u') {
            escapeBytes++;
            return ESCAPE_LETTERS.indexOf(letter) >= 0 ? start + 2 : -1;
        }
        int unit = unitAt(start);
        if (unit < 0 || Character.isLowSurrogate((char) unit)) {
            return -1;
        }
        if (Character.isHighSurrogate((char) unit)) {
            escapeBytes += 2 * ESCAPE_BYTES - 4;
            return Character.isLowSurrogate((char) unitAt(start + ESCAPE_BYTES)) ? start + 2 * ESCAPE_BYTES : -1;
        }
        escapeBytes += ESCAPE_BYTES - (unit < 0x80 ? 1 : unit < 0x800 ? 2 : 3);
        return start + ESCAPE_BYTES;
    }

    /** What an escape with four digits stands for, or -1. */
    private int unitAt(int start) {
        if (byteAt(start) != '\\' || byteAt(start + 1) != 'u') {
            return -1;
        }
        int unit = 0;
        for (int place = start + 2; place < start + ESCAPE_BYTES; place++) {
            if (!HexFormat.isHexDigit(byteAt(place) & 0xFF)) {
                return -1;
            }
            unit = 16 * unit + HexFormat.fromHexDigit(byteAt(place));
        }
        return unit;
    }

    /** Negative unless each is in its shortest form, and is no surrogate. */
    private int afterWideCharacters(int start) {
        ascii = false;
        int next = start;
        for (int lead = byteAt(next); lead < 0; lead = byteAt(next)) {
            int length = Integer.numberOfLeadingZeros(~(lead << 24));
            if (length < 2 || length > 4) {
                return -1;
            }
            int point = lead & (0x7F >> length);
            for (int i = 1; i < length; i++) {
                int more = byteAt(next + i);
                if ((more & 0xC0) != 0x80) {
                    return -1;
                }
                point = (point << 6) | (more & 0x3F);
            }
            if (point < (length == 2 ? 0x80 : length == 3 ? 0x800 : 0x10000)
                    || point > Character.MAX_CODE_POINT
                    || (point >= Character.MIN_SURROGATE && point <= Character.MAX_SURROGATE)) {
                return -1;
            }
            next += length;
        }
        return next;
    }

    /** Whether the last scalar has an escape. */
    boolean isEscaped() {
        return escapeBytes > 0;
    }

    /** The text of the scalar that has just been taken from this place. */
    String textFrom(int start) {
        if (isEscaped()) {
            return new String(unescapedFrom(start), UTF_8);
        }
        int quote = quoteAt(start);
        return new String(bytes, start + quote, at - start - 2 * quote, ascii ? ISO_8859_1 : UTF_8);
    }

    private byte[] unescapedFrom(int start) {
        ByteBuffer out = ByteBuffer.allocate(textBytesFrom(start));
        int from = start + 1;
        for (int escape = nextEscape(from); escape >= 0; escape = nextEscape(from)) {
            out.put(bytes, from, escape - from);
            int unit = unitAt(escape);
            if (unit < 0) {
                out.put((byte) ESCAPED.charAt(ESCAPE_LETTERS.indexOf(bytes[escape + 1])));
                from = escape + 2;
                continue;
            }
            from = escape + ESCAPE_BYTES;
            if (Character.isHighSurrogate((char) unit)) {
                unit = Character.toCodePoint((char) unit, (char) unitAt(from));
                from += ESCAPE_BYTES;
            }
            out.put(Character.toString(unit).getBytes(UTF_8));
        }
        return out.put(bytes, from, at - 1 - from).array();
    }

    private int nextEscape(int from) {
        return JsonSpans.indexOf(bytes, from, at, (byte) '\\');
    }

    /** Its length in UTF-8. */
    int textBytesFrom(int start) {
        return at - start - 2 * quoteAt(start) - escapeBytes;
    }

    /** Whether it has the text of another scalar. Neither has an escape. */
    boolean hasTextFrom(int start, byte[] other, int valueStart, int end) {
        int quote = quoteAt(start);
        int its = other[valueStart] == '"' ? 1 : 0;
        return Arrays.equals(bytes, start + quote, at - quote, other, valueStart + its, end - its);
    }

    private int quoteAt(int start) {
        return bytes[start] == '"' ? 1 : 0;
    }

    /** Passes over any value that a parser has accepted. */
    void skipValue() {
        int end = endOfShortString('"');
        at = end >= 0 ? end : JsonSpans.endOfValue(bytes, at);
    }
}
