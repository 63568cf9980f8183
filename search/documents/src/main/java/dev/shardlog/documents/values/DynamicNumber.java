package dev.shardlog.documents.values;

import java.math.BigDecimal;
import java.math.BigInteger;

/**
 * A value of a number field that no mapping declared. Neither a long nor a double holds both a price and a code of 19
 * digits, so such a field takes both, and each value is kept as the one that holds it.
 *
 * @param indexed the number itself if it is whole, and otherwise its {@linkplain Values#ordered(double) double}
 */
public record DynamicNumber(boolean whole, long indexed) {
    private static final long EXACT_IN_DOUBLE = 1L << 53;

    /** Refuses a whole number that neither form holds. A fraction is taken to a double's 17 digits. */
    public static DynamicNumber of(String path, String text) {
        BigDecimal value = Values.decimal(path, text);
        if (!isWhole(value)) {
            return new DynamicNumber(false, Values.ordered(path, FieldType.DOUBLE, text, value.doubleValue()));
        }
        BigInteger integer = value.toBigInteger();
        if (integer.bitLength() < Long.SIZE) {
            return new DynamicNumber(true, integer.longValue());
        }
        double nearest = value.doubleValue();
        if (!Double.isFinite(nearest) || BigDecimal.valueOf(nearest).compareTo(value) != 0) {
            throw Values.misfit(path, "number that a long or a double holds", text);
        }
        return new DynamicNumber(false, Values.ordered(nearest));
    }

    /** Whether a double tells this number from its neighbours. */
    public static boolean fitsDouble(long whole) {
        return -EXACT_IN_DOUBLE <= whole && whole <= EXACT_IN_DOUBLE;
    }

    /** The same number as a double, unless that would change it. */
    public DynamicNumber asReal() {
        return whole && fitsDouble(indexed) ? new DynamicNumber(false, Values.ordered((double) indexed)) : this;
    }

    /** Like {@link Values#bound} for doubles, but a long code is not taken for the double next to it. */
    public static BigInteger realBound(String path, String text, boolean lower, boolean inclusive) {
        BigDecimal bound = Values.decimal(path, text);
        double nearest = bound.doubleValue();
        int side = Double.isFinite(nearest) && isWhole(bound)
                ? BigDecimal.valueOf(nearest).compareTo(bound)
                : 0;
        return Values.bound(path, FieldType.DOUBLE, text, lower, side == 0 ? inclusive : (side > 0) == lower);
    }

    private static boolean isWhole(BigDecimal value) {
        return value.scale() <= 0 || value.stripTrailingZeros().scale() <= 0;
    }
}
