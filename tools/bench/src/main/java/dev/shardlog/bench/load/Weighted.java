package dev.shardlog.bench.load;

import java.util.Arrays;
import java.util.random.RandomGenerator;
import java.util.stream.DoubleStream;
import java.util.stream.IntStream;

/** Draws ranks, counted from 0, in proportion to their weights. */
final class Weighted {
    private final double[] cumulative;

    Weighted(DoubleStream weights) {
        cumulative = weights.toArray();
        Arrays.parallelPrefix(cumulative, Double::sum);
    }

    static Weighted zipf(int ranks, double exponent) {
        return new Weighted(IntStream.rangeClosed(1, ranks).mapToDouble(rank -> Math.pow(rank, -exponent)));
    }

    int draw(RandomGenerator random) {
        return draw(cumulative.length, random);
    }

    /** Draws among the first {@code ranks} only. */
    int draw(int ranks, RandomGenerator random) {
        double point = random.nextDouble() * cumulative[ranks - 1];
        int low = 0;
        int high = ranks - 1;
        while (low < high) {
            int middle = (low + high) >>> 1;
            if (cumulative[middle] <= point) {
                low = middle + 1;
            } else {
                high = middle;
            }
        }
        return low;
    }
}
