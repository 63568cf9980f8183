package dev.shardlog.bench.load;

import java.util.Arrays;
import java.util.random.RandomGenerator;

/**
 * Draws a rank from 0, with the weight 1 / (rank + offset). It uses Walker's alias method, so that a draw is one
 * look-up: a run draws millions of words a second.
 */
final class Zipf {
    /** For each rank, in the high half its chance in 2^31 of being kept, and in the low half the rank that replaces it. */
    private final long[] slots;

    Zipf(int ranks, int offset) {
        double[] mass = new double[ranks];
        Arrays.setAll(mass, rank -> 1.0 / (rank + offset));
        double mean = Arrays.stream(mass).sum() / ranks;
        Arrays.setAll(mass, rank -> mass[rank] / mean);
        slots = new long[ranks];
        Arrays.setAll(slots, rank -> rank);
        // The weights fall with the rank, so the lightest slots are topped up from the heaviest. A donor that has
        // become light is topped up from the next.
        for (int donor = 0, light = ranks - 1; donor < light; ) {
            int filled = mass[donor] < 1 ? donor++ : light--;
            slots[filled] = (long) (Math.clamp(mass[filled], 0, 1) * Integer.MAX_VALUE) << 32 | donor;
            mass[donor] -= 1 - mass[filled];
        }
    }

    int draw(RandomGenerator random) {
        long bits = random.nextLong();
        int rank = (int) Math.unsignedMultiplyHigh(bits, slots.length);
        long slot = slots[rank];
        // A branch here could not be predicted, and would keep the next draw's miss of the cache from starting.
        int kept = (int) (((bits & Integer.MAX_VALUE) - (slot >>> 32)) >> 63);
        return (rank & kept) | ((int) slot & ~kept);
    }
}
