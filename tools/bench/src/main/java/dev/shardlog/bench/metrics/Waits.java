package dev.shardlog.bench.metrics;

import java.util.Arrays;
import java.util.function.DoubleConsumer;
import java.util.stream.DoubleStream;

/**
 * Every wait of one shard, or of one kind of request, filed under the second in which it fell due. Four bytes each
 * keep any period's percentiles exact to a part in 16,000. Any thread may call.
 *
 * <pre>
 * sample: | millisecond of the second: 10 bits | the wait in ms, as the top of a float without its sign: 22 bits |
 * </pre>
 */
public final class Waits {
    private static final int WAIT_BITS = 22;
    private static final int WAIT_MASK = (1 << WAIT_BITS) - 1;
    private static final int DROPPED_BITS = 31 - WAIT_BITS;

    private int[][] seconds = new int[0][];
    private int[] counts = new int[0];

    /** Records {@code times} equal waits. Those due before time 0 are part of the preload, and do not count. */
    public synchronized void record(double dueS, double waitS, int times) {
        if (dueS < 0) {
            return;
        }
        int second = (int) dueS;
        if (second >= seconds.length) {
            seconds = Arrays.copyOf(seconds, 2 * second + 16);
            counts = Arrays.copyOf(counts, seconds.length);
        }
        int count = counts[second];
        if (seconds[second] == null) {
            seconds[second] = new int[times + (second == 0 ? 0 : counts[second - 1] * 9 / 8)];
        } else if (count + times > seconds[second].length) {
            seconds[second] = Arrays.copyOf(seconds[second], (count + times) * 5 / 4 + 8);
        }
        int wait = Float.floatToIntBits((float) Math.max(0, waitS * 1e3)) >>> DROPPED_BITS;
        Arrays.fill(seconds[second], count, count + times, (int) ((dueS - second) * 1e3) << WAIT_BITS | wait);
        counts[second] = count + times;
    }

    /** Gives each wait, in ms, that fell due in a period. */
    public synchronized void forEach(double fromS, double toS, DoubleConsumer action) {
        for (int second = (int) Math.max(0, fromS); second < Math.min(toS, seconds.length); second++) {
            double fromMs = (fromS - second) * 1e3;
            double toMs = (toS - second) * 1e3;
            for (int i = 0; i < counts[second]; i++) {
                int sample = seconds[second][i];
                double dueMs = (sample >>> WAIT_BITS) + 0.5;
                if (dueMs >= fromMs && dueMs < toMs) {
                    action.accept(Float.intBitsToFloat((sample & WAIT_MASK) << DROPPED_BITS));
                }
            }
        }
    }

    /** The p99 in ms of a short period, or NaN if nothing fell due in it. */
    public double p99(double fromS, double toS) {
        DoubleStream.Builder waits = DoubleStream.builder();
        forEach(fromS, toS, waits);
        double[] sorted = waits.build().sorted().toArray();
        return sorted.length == 0 ? Double.NaN : sorted[(int) Spread.rank(0.99, sorted.length) - 1];
    }
}
