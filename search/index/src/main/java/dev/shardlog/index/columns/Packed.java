package dev.shardlog.index.columns;

/** Unsigned numbers of 1, 2, 4 or 8 bytes. Searches are bound by memory, so a narrower column is a faster one. */
final class Packed {
    private final int width;
    private final int size;
    private final byte[] bytes;
    private final char[] chars;
    private final int[] ints;
    private final long[] longs;

    /** @param most unsigned */
    Packed(int size, long most) {
        this.size = size;
        this.width = widthOf(most);
        this.bytes = new byte[width == 1 ? size : 0];
        this.chars = new char[width == 2 ? size : 0];
        this.ints = new int[width == 4 ? size : 0];
        this.longs = new long[width == 8 ? size : 0];
    }

    /** In bytes. */
    static int widthOf(long most) {
        int bits = Long.SIZE - Long.numberOfLeadingZeros(most);
        return bits <= 8 ? 1 : bits <= 16 ? 2 : bits <= 32 ? 4 : 8;
    }

    int size() {
        return size;
    }

    long bytes() {
        return (long) size * width;
    }

    /** The greatest number that fits, unsigned. */
    long most() {
        return -1L >>> (Long.SIZE - Byte.SIZE * width);
    }

    boolean fits(long number) {
        return (number & ~most()) == 0;
    }

    long get(int place) {
        return switch (width) {
            case 1 -> Byte.toUnsignedLong(bytes[place]);
            case 2 -> chars[place];
            case 4 -> Integer.toUnsignedLong(ints[place]);
            default -> longs[place];
        };
    }

    void set(int place, long number) {
        switch (width) {
            case 1 -> bytes[place] = (byte) number;
            case 2 -> chars[place] = (char) number;
            case 4 -> ints[place] = (int) number;
            default -> longs[place] = number;
        }
    }

    /** Copies some that follow each other, and adds to them. */
    void copy(int from, int count, long plus, long[] into, int at) {
        for (int i = 0; i < count; i++) {
            into[at + i] = get(from + i) + plus;
        }
    }

    /** Which of the 64 numbers from a place lie within two others, unsigned, as bits. */
    long within(int from, long least, long most) {
        long outside = 0;
        switch (width) {
            case 1 -> {
                for (int i = 0; i < Long.SIZE; i++) {
                    outside |= beyond(Byte.toUnsignedLong(bytes[from + i]), least, most) << i;
                }
            }
            case 2 -> {
                for (int i = 0; i < Long.SIZE; i++) {
                    outside |= beyond(chars[from + i], least, most) << i;
                }
            }
            case 4 -> {
                for (int i = 0; i < Long.SIZE; i++) {
                    outside |= beyond(Integer.toUnsignedLong(ints[from + i]), least, most) << i;
                }
            }
            default -> {
                for (int i = 0; i < Long.SIZE; i++) {
                    outside |= Ranges.beyond(longs[from + i], least, most) << i;
                }
            }
        }
        return ~outside;
    }

    /** Like {@link Ranges#beyond}, for numbers that leave the sign free. */
    private static long beyond(long number, long least, long most) {
        return ((number - least) | (most - number)) >>> 63;
    }

    /** These loops do nothing else, so that the processor waits for many cache misses at once. */
    void gather(int[] places, int from, int count, long[] into) {
        switch (width) {
            case 1 -> {
                for (int i = 0; i < count; i++) {
                    into[i] = Byte.toUnsignedLong(bytes[places[from + i]]);
                }
            }
            case 2 -> {
                for (int i = 0; i < count; i++) {
                    into[i] = chars[places[from + i]];
                }
            }
            case 4 -> {
                for (int i = 0; i < count; i++) {
                    into[i] = Integer.toUnsignedLong(ints[places[from + i]]);
                }
            }
            default -> {
                for (int i = 0; i < count; i++) {
                    into[i] = longs[places[from + i]];
                }
            }
        }
    }
}
