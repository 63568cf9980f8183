package dev.shardlog.index.text;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.US_ASCII;

import java.util.Arrays;
import org.apache.lucene.analysis.standard.StandardAnalyzer;
import org.apache.lucene.util.ArrayUtil;
import org.apache.lucene.util.BitUtil;

/**
 * The standard analyser for plain ASCII, for one thread. Of Unicode's rules for words only these are left: letters and
 * digits join, and so does one mark between two letters ({@code .':}) or between two digits ({@code .',;}).
 */
public final class AsciiWords {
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

    /** Times a byte, it gives eight of them. */
    private static final long EACH = 0x0101010101010101L;

    private static final long TOP_BITS = EACH << 7;

    /** The text in lower case, and then zeros. */
    private byte[] bytes = new byte[0];

    /** Each word's start and end. */
    private int[] bounds = new int[0];

    /** Whether all its characters are ASCII. The library's own loops are many times as quick as one over the characters. */
    public static boolean isAscii(String text) {
        return new String(text.getBytes(US_ASCII), ISO_8859_1).equals(text);
    }

    static boolean isPlain(String text) {
        return text.indexOf('_') < 0 && isAscii(text);
    }

    /** Adds the words of a {@linkplain #endOfPlain plain} text, or returns false and adds none if one is too long. */
    boolean add(String text, FieldWords field) {
        int length = text.length();
        bytes = ArrayUtil.growNoCopy(bytes, length + 2 * Long.SIZE);
        System.arraycopy(text.getBytes(ISO_8859_1), 0, bytes, 0, length);
        Arrays.fill(bytes, length, length + Long.SIZE + 1, (byte) 0);
        int count = 0;
        long carry = 0;
        for (int from = 0; from <= length; from += Long.SIZE) {
            long inWords = lowerStretch(from, carry);
            bounds = ArrayUtil.grow(bounds, count + Long.SIZE);
            for (long edges = inWords ^ ((inWords << 1) | carry); edges != 0; edges &= edges - 1) {
                bounds[count++] = from + Long.numberOfTrailingZeros(edges);
            }
            carry = inWords >>> (Long.SIZE - 1);
        }
        for (int word = 0; word < count; word += 2) {
            if (bounds[word + 1] - bounds[word] > LONGEST) {
                return false;
            }
        }
        field.words(bytes, bounds, count);
        return true;
    }

    /**
     * Puts 64 characters in lower case, and returns a bit for each that is part of a word. It takes eight at a time, since a
     * branch at the end of each word is always mispredicted.
     *
     * @param carry 1 if the character before is part of a word
     */
    private long lowerStretch(int from, long carry) {
        long inWords = 0;
        long spaces = 0;
        for (int at = 0; at < Long.SIZE; at += Long.BYTES) {
            long eight = (long) BitUtil.VH_LE_LONG.get(bytes, from + at);
            long letters = within(eight | (0x20 * EACH), 'a', 'z');
            BitUtil.VH_LE_LONG.set(bytes, from + at, eight | (letters >>> 2));
            inWords |= gathered(letters | within(eight, '0', '9')) << at;
            spaces |= gathered(within(eight, 0, ' ')) << at;
        }
        for (long marks = ((inWords << 1) | carry) & ~(inWords | spaces); marks != 0; marks &= marks - 1) {
            int at = from + Long.numberOfTrailingZeros(marks);
            if ((KINDS[bytes[at]] / BETWEEN & KINDS[bytes[at - 1]] & KINDS[bytes[at + 1]]) != 0) {
                inWords |= Long.lowestOneBit(marks);
            }
        }
        return inWords;
    }

    /** The top bit of each of eight ASCII characters that lies in a range. */
    private static long within(long eight, int first, int last) {
        return (eight + (0x80 - first) * EACH) & ~(eight + (0x7f - last) * EACH) & TOP_BITS;
    }

    /** Those eight bits, side by side. */
    private static long gathered(long topBits) {
        return ((topBits >>> 7) * 0x0102040810204080L) >>> (Long.SIZE - Byte.SIZE);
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
}
