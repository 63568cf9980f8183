package dev.shardlog.index.aggregations;

import java.util.Arrays;
import java.util.function.LongUnaryOperator;

/** Gives a code to each class of numbers that share a key, as it meets them. For one thread at a time, but see {@link #sampleOf}. */
final class NumberClasses {
    /** The code of a number whose class came too late to get its own. */
    static final int OTHER = 255;

    static final long BYTES = 12_000;

    private final LongUnaryOperator keyOfNumber;

    /** In the order of the keys. Finding a key may be slow, so it remembers the least and the greatest number of each class. */
    private final long[] keys = new long[OTHER];

    private final long[] least = new long[OTHER];
    private final long[] greatest = new long[OTHER];
    private final int[] codes = new int[OTHER];
    private int size;

    /** By code: its key, and then one of its numbers. */
    private final long[] samples = new long[2 * OTHER];

    /** That of a document with no value. The classes have the others from 0 up. */
    private int none;

    /** @param keyOfNumber never falls as the number rises */
    NumberClasses(LongUnaryOperator keyOfNumber) {
        this.keyOfNumber = keyOfNumber;
    }

    int none() {
        return none;
    }

    /** One number of a class. Any thread may call that has safely been given the code. */
    long sampleOf(int code) {
        return samples[2 * code + 1];
    }

    /** Likewise. It is the same in all segments. */
    long keyOf(int code) {
        return samples[2 * code];
    }

    int codeOf(long number) {
        int below = 0;
        for (int left = size; left > 1; left -= left / 2) {
            below += least[below + left / 2] <= number ? left / 2 : 0;
        }
        return size > 0 && least[below] <= number && number <= greatest[below] ? codes[below] : meet(number);
    }

    private int meet(long number) {
        long key = keyOfNumber.applyAsLong(number);
        int place = Arrays.binarySearch(keys, 0, size, key);
        if (place >= 0) {
            least[place] = Math.min(least[place], number);
            greatest[place] = Math.max(greatest[place], number);
            return codes[place];
        }
        if (size + 1 == OTHER) {
            return OTHER;
        }
        place = ~place;
        for (Object array : new Object[] {keys, least, greatest, codes}) {
            System.arraycopy(array, place, array, place + 1, size - place);
        }
        int code = ++size;
        keys[place] = key;
        least[place] = number;
        greatest[place] = number;
        codes[place] = code;
        samples[2 * code] = key;
        samples[2 * code + 1] = number;
        return code;
    }

    /** Gives the lowest codes to the classes with the highest counts, and returns the new code for each old one. */
    byte[] reorder(int[] counts) {
        long[] ranked = new long[size + 1];
        Arrays.setAll(ranked, code -> -((long) counts[code] << Byte.SIZE) | code);
        Arrays.sort(ranked);
        byte[] renamed = new byte[OTHER + 1];
        renamed[OTHER] = (byte) OTHER;
        long[] old = samples.clone();
        for (int code = 0; code < ranked.length; code++) {
            int was = (int) ranked[code] & OTHER;
            renamed[was] = (byte) code;
            System.arraycopy(old, 2 * was, samples, 2 * code, 2);
        }
        for (int place = 0; place < size; place++) {
            codes[place] = Byte.toUnsignedInt(renamed[codes[place]]);
        }
        none = Byte.toUnsignedInt(renamed[none]);
        return renamed;
    }
}
