package dev.shardlog.documents.values;

import dev.shardlog.runtime.Failure;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.math.RoundingMode;
import java.util.regex.Pattern;

/**
 * Reads the text of a JSON scalar as a field's type. Every number and date becomes a long with the same order, so one
 * kind of range serves them all. Text that does not fit is a {@link Failure} of kind {@code INVALID}.
 */
public final class Values {
    private static final String SHOWN = ", not [";
    private static final int MAX_DIGITS = 1000;
    private static final int SHORT_DIGITS = 18;
    private static final Pattern LONGEST_COUNT = Pattern.compile("-?\\d{19}(\\.\\d+)?");

    private Values() {}

    /** The indexed form of a value. Whole-number types drop a fraction. */
    public static long number(String path, FieldType type, String text) {
        return switch (type) {
            case LONG -> whole(path, type, text, Long.MAX_VALUE);
            case INTEGER -> whole(path, type, text, Integer.MAX_VALUE);
            case SHORT -> whole(path, type, text, Short.MAX_VALUE);
            case BYTE -> whole(path, type, text, Byte.MAX_VALUE);
            case DOUBLE -> ordered(path, type, text, decimal(path, text).doubleValue());
            case FLOAT -> ordered(path, type, text, decimal(path, text).floatValue());
            case HALF_FLOAT ->
                ordered(path, type, text, halfFloat(decimal(path, text).floatValue()));
            case DATE -> millis(path, text, false);
            case RANK_FEATURE -> RankFeature.code(path, text, false);
            case OBJECT, TEXT, KEYWORD, BOOLEAN, COMPLETION, GEO_POINT ->
                throw new IllegalArgumentException(type + " is not numeric");
        };
    }

    /** The indexed form of the nearest value that a bound of a range admits. It may lie outside a long. */
    public static BigInteger bound(String path, FieldType type, String text, boolean lower, boolean inclusive) {
        boolean roundUp = lower != inclusive;
        BigInteger edge = switch (type) {
            // A field with a format takes longer counts than others.
            case DATE ->
                BigInteger.valueOf(
                        LONGEST_COUNT.matcher(text).matches()
                                ? whole(path, type, text, Long.MAX_VALUE)
                                : millis(path, text, roundUp));
            case DOUBLE, FLOAT -> BigInteger.valueOf(number(path, type, text));
            // As in OpenSearch, the bound is finer than the values.
            case HALF_FLOAT -> BigInteger.valueOf(number(path, FieldType.FLOAT, text));
            default ->
                decimal(path, text)
                        .setScale(0, roundUp ? RoundingMode.FLOOR : RoundingMode.CEILING)
                        .toBigInteger();
        };
        return inclusive ? edge : edge.add(BigInteger.valueOf(lower ? 1 : -1));
    }

    /** The nearest number of 16 bits. */
    private static float halfFloat(float value) {
        return Float.float16ToFloat(Float.floatToFloat16(value));
    }

    public static boolean truth(String path, String text) {
        return switch (text) {
            case "true" -> true;
            case "false", "" -> false;
            default -> throw misfit(path, "boolean", text);
        };
    }

    /** Whether dynamic mapping takes this string for a date. */
    public static boolean looksLikeDate(String text) {
        return IsoDate.millis(text, false) != null && text.indexOf('-', 1) > 0;
    }

    /** Whether it is a date in one of the forms that releases up to 0.4.0 refused, such as with a signed year. */
    public static boolean isRareDate(String text) {
        return IsoDate.isRare(text);
    }

    public static Failure noDate(String path, String text) {
        return misfit(path, "date (ISO 8601, or milliseconds since 1970; date math is not supported)", text);
    }

    /** An exact number, of a size that keeps arithmetic on it cheap. Space around it is ignored. */
    public static BigDecimal decimal(String path, String text) {
        try {
            if (text.length() <= MAX_DIGITS) {
                BigDecimal value = new BigDecimal(text.trim());
                if (value.scale() >= -MAX_DIGITS && value.scale() <= MAX_DIGITS) {
                    return value;
                }
            }
        } catch (NumberFormatException notANumber) {
            throw misfit(path, "number", text);
        }
        throw misfit(path, "number of at most " + MAX_DIGITS + " digits", text);
    }

    /** Whether it is at most 18 digits, with or without a minus. A long holds the sum of two such. */
    public static boolean isShortInteger(String text) {
        int first = text.startsWith("-") ? 1 : 0;
        if (text.length() == first || text.length() - first > SHORT_DIGITS) {
            return false;
        }
        for (int at = first; at < text.length(); at++) {
            if (text.charAt(at) < '0' || text.charAt(at) > '9') {
                return false;
            }
        }
        return true;
    }

    private static long whole(String path, FieldType type, String text, long max) {
        if (isShortInteger(text)) {
            long value = Long.parseLong(text);
            if (Math.abs(value) <= max) {
                return value;
            }
        }
        BigInteger value = decimal(path, text).toBigInteger();
        if (value.bitLength() > Long.SIZE - Long.numberOfLeadingZeros(max)) {
            throw misfit(path, type.label(), text);
        }
        return value.longValue();
    }

    static long ordered(String path, FieldType type, String text, double value) {
        if (!Double.isFinite(value)) {
            throw misfit(path, type.label(), text);
        }
        return ordered(value);
    }

    /** The indexed form of a {@code double} or a {@code float}. */
    public static long ordered(double value) {
        // Negative doubles sort backward by their bits. Adding zero turns -0.0 into 0.0.
        long bits = Double.doubleToLongBits(value + 0.0);
        return bits < 0 ? bits ^ Long.MAX_VALUE : bits;
    }

    /** The reverse of {@link #ordered(double)}. */
    public static double real(long ordered) {
        return Double.longBitsToDouble(ordered < 0 ? ordered ^ Long.MAX_VALUE : ordered);
    }

    private static long millis(String path, String text, boolean roundUp) {
        Long millis = IsoDate.millis(text, roundUp);
        if (millis != null) {
            return millis;
        }
        if (!text.matches("-?\\d{1,18}(\\.\\d+)?")) {
            throw noDate(path, text);
        }
        return whole(path, FieldType.DATE, text, Long.MAX_VALUE);
    }

    static Failure misfit(String path, String expected, String text) {
        String shown = text.length() > 60 ? text.substring(0, 60) + "..." : text;
        return Failure.invalid("[" + path + "] needs a " + expected + SHOWN + shown + "]");
    }

    /** The same failure without the text that did not fit, for one who may not read that. */
    public static Failure withoutText(Failure misfit) {
        String message = misfit.getMessage();
        return message.contains(SHOWN) ? Failure.invalid(message.substring(0, message.lastIndexOf(SHOWN))) : misfit;
    }
}
