package dev.shardlog.index.text;

/** Sorts unsigned keys, and the values beside them. Equal keys keep their order. */
@SuppressWarnings("ReferenceEquality")
final class RadixSort {
    private static final int DIGITS = 1 << Byte.SIZE;
    private static final int FEW = 64;

    /** So many pairs and their copies fit a core's own cache. More are first divided by their highest byte. */
    private static final int CACHED = 16 << 10;

    private record Pairs(long[] keys, long[] values) {}

    private final Pairs pairs;
    private final Pairs spare;

    RadixSort(long[] keys, long[] values, int count) {
        this.pairs = new Pairs(keys, values);
        this.spare = new Pairs(new long[count], new long[count]);
    }

    void sort(int from, int to) {
        sort(pairs, from, to);
    }

    /** Leaves in {@link #pairs} what it takes from either. */
    private void sort(Pairs source, int from, int to) {
        long differing = to - from <= FEW ? 0 : differingBits(source.keys(), from, to);
        if (to - from > CACHED && differing != 0) {
            int highest = (Long.SIZE - 1 - Long.numberOfLeadingZeros(differing)) & -Byte.SIZE;
            int start = from;
            for (int end : deal(source, from, to, highest)) {
                sort(other(source), start, end);
                start = end;
            }
            return;
        }
        Pairs latest = source;
        for (int shift = 0; shift < Long.SIZE && differing >>> shift != 0; shift += Byte.SIZE) {
            if (digitOf(differing, shift) != 0) {
                deal(latest, from, to, shift);
                latest = other(latest);
            }
        }
        if (latest != pairs) {
            System.arraycopy(latest.keys(), from, pairs.keys(), from, to - from);
            System.arraycopy(latest.values(), from, pairs.values(), from, to - from);
        }
        if (to - from <= FEW) {
            insertEach(pairs.keys(), pairs.values(), from, to);
        }
    }

    private Pairs other(Pairs one) {
        return one == pairs ? spare : pairs;
    }

    private static long differingBits(long[] keys, int from, int to) {
        long bits = 0;
        for (int i = from; i < to; i++) {
            bits |= keys[i] ^ keys[from];
        }
        return bits;
    }

    /** Copies to the other pairs in the order of one byte. Returns where those with each of its values end. */
    private int[] deal(Pairs source, int from, int to, int shift) {
        long[] keys = source.keys();
        long[] values = source.values();
        long[] dealtKeys = other(source).keys();
        long[] dealtValues = other(source).values();
        int[] next = new int[DIGITS];
        for (int i = from; i < to; i++) {
            next[digitOf(keys[i], shift)]++;
        }
        for (int digit = 0, start = from; digit < DIGITS; digit++) {
            int count = next[digit];
            next[digit] = start;
            start += count;
        }
        for (int i = from; i < to; i++) {
            int place = next[digitOf(keys[i], shift)]++;
            dealtKeys[place] = keys[i];
            dealtValues[place] = values[i];
        }
        return next;
    }

    private static int digitOf(long key, int shift) {
        return (int) (key >>> shift) & (DIGITS - 1);
    }

    private static void insertEach(long[] keys, long[] values, int from, int to) {
        for (int i = from + 1; i < to; i++) {
            long key = keys[i];
            long value = values[i];
            int place = i;
            for (; place > from && Long.compareUnsigned(keys[place - 1], key) > 0; place--) {
                keys[place] = keys[place - 1];
                values[place] = values[place - 1];
            }
            keys[place] = key;
            values[place] = value;
        }
    }
}
