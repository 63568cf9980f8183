package dev.shardlog.index.text;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import org.apache.lucene.analysis.standard.StandardAnalyzer;
import org.apache.lucene.util.ArrayUtil;

/**
 * The standard analyser for plain ASCII, for one thread. Of Unicode's rules for words only these are left: letters and
 * digits join, and so does one mark between two letters ({@code .':}) or between two digits ({@code .',;}).
 */
final class AsciiWords {
    /** Near its limit on a word's length, the tokeniser cannot look ahead. */
    private static final int LONGEST = StandardAnalyzer.DEFAULT_MAX_TOKEN_LENGTH - 3;

    /** After so many plain characters, more are likely. */
    private static final int LEAST_PLAIN = 12;

    private static final int LETTER = 1;
    private static final int DIGIT = 2;

    /** Times {@link #LETTER} or {@link #DIGIT}, it marks what may stand between two of those. */
    private static final int BETWEEN = 4;

    private static final byte[] KINDS = new byte[128];

    static {
        for (int c = 0; c < KINDS.length; c++) {
            KINDS[c] = (byte) ((Character.isLetter(c) ? LETTER : 0)
                    | (Character.isDigit(c) ? DIGIT : 0)
                    | (".':".indexOf(c) >= 0 ? BETWEEN * LETTER : 0)
                    | (".',;".indexOf(c) >= 0 ? BETWEEN * DIGIT : 0));
        }
    }

    /** Each word's start and end. */
    private int[] bounds = new int[0];

    /** Adds the words of a {@linkplain #endOfPlain plain} text, or returns false and adds none if one is too long. */
    boolean add(String text, FieldWords field) {
        byte[] bytes = text.getBytes(ISO_8859_1);
        int count = 0;
        for (int at = 0; at < bytes.length; at++) {
            if ((KINDS[bytes[at]] & (LETTER | DIGIT)) != 0) {
                bounds = ArrayUtil.grow(bounds, count + 2);
                int start = at;
                at = lowerWord(bytes, at);
                if (at - start > LONGEST) {
                    return false;
                }
                bounds[count++] = start;
                bounds[count++] = at;
            }
        }
        for (int word = 0; word < count; word += 2) {
            field.word(bytes, bounds[word], bounds[word + 1] - bounds[word], 1);
        }
        return true;
    }

    /** How far these rules suffice. No word spans a space, so a text may be divided after any. */
    static int endOfPlain(String text, int from) {
        for (int at = from; at < text.length(); at++) {
            if (!isPlain(text.charAt(at))) {
                return text.lastIndexOf(' ', at) + 1;
            }
        }
        return text.length();
    }

    /** Where it is worth coming back from the full rules. */
    static int endOfOther(String text, int from) {
        for (int at = from, lastOther = from; at < text.length(); at++) {
            if (!isPlain(text.charAt(at))) {
                lastOther = at;
            } else if (at - lastOther > LEAST_PLAIN && text.charAt(at) == ' ') {
                return at + 1;
            }
        }
        return text.length();
    }

    private static boolean isPlain(char c) {
        return c < KINDS.length && c != '_';
    }

    /** Puts the word that starts here in lower case, and returns its end. */
    private static int lowerWord(byte[] bytes, int start) {
        int at = start;
        for (; at < bytes.length; at++) {
            int kind = KINDS[bytes[at]];
            if ((kind & (LETTER | DIGIT)) != 0) {
                // Digits have this bit already.
                bytes[at] |= 0x20;
            } else if (kind == 0
                    || at + 1 == bytes.length
                    || (kind / BETWEEN & KINDS[bytes[at - 1]] & KINDS[bytes[at + 1]]) == 0) {
                break;
            }
        }
        return at;
    }
}
