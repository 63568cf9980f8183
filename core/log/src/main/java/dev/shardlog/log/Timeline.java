package dev.shardlog.log;

import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;

/**
 * Tells how old a shard's timestamps are. Only its {@linkplain Now#runningMicros running time} counts, so this keeps the
 * points at which the timestamps skipped ahead. It may take one for younger than it is, and never for older.
 *
 * <pre>
 * | skips:4 | skip...
 * skip: | running time:8 | skipped in all:8
 * </pre>
 */
final class Timeline {
    private static final int MOST_SKIPS = 16;
    private static final int SKIP_BYTES = 16;

    /** From this running time on, timestamps lie at least so far ahead of it. */
    private record Skip(long runningMicros, long skippedMicros) {}

    private final List<Skip> skips = new ArrayList<>();

    /** Releases up to 0.4.0 recorded no skips, so all that they logged ages from their last timestamp. */
    void beginIfEmpty(long lastTimestamp) {
        if (skips.isEmpty()) {
            skips.add(new Skip(lastTimestamp, 0));
        }
    }

    /** Whether the shard's producers have been kept by release 0.5.0 or a later one from its first write on. */
    boolean reachesBackToStart() {
        return !skips.isEmpty() && skips.getFirst().runningMicros() == 0;
    }

    /** That of the last batch. */
    long skippedMicros() {
        return skips.isEmpty() ? 0 : skips.getLast().skippedMicros();
    }

    /** Call for each batch, in order. */
    void observe(long timestamp, long skippedMicros) {
        if (skippedMicros > skippedMicros()) {
            skips.add(new Skip(timestamp - skippedMicros, skippedMicros));
            if (skips.size() > MOST_SKIPS) {
                int leastNeeded = IntStream.range(1, skips.size() - 1)
                        .boxed()
                        .min(Comparator.comparingDouble(this::errorWithout))
                        .orElseThrow();
                skips.remove(leastNeeded);
            }
        }
    }

    /** By what part of their age timestamps could seem younger. */
    private double errorWithout(int skip) {
        long from = skips.get(skip - 1).runningMicros();
        long to = skips.get(skip + 1).runningMicros();
        return (to - from) / (skips.getLast().runningMicros() - to + 1.0);
    }

    /** Whatever has a timestamp below the result is older than {@code age}. */
    long olderThan(Duration age, Now now) {
        long runningMicros = now.runningMicros() - TimeUnit.MICROSECONDS.convert(age);
        for (int skip = skips.size() - 1; skip >= 0; skip--) {
            if (skips.get(skip).runningMicros() < runningMicros) {
                return runningMicros + skips.get(skip).skippedMicros();
            }
        }
        return 0;
    }

    int encodedBytes() {
        return Integer.BYTES + SKIP_BYTES * skips.size();
    }

    void encode(ByteBuffer out) {
        out.putInt(skips.size());
        skips.forEach(skip -> out.putLong(skip.runningMicros()).putLong(skip.skippedMicros()));
    }

    void decode(ByteBuffer in) {
        for (int left = in.getInt(); left > 0; left--) {
            skips.add(new Skip(in.getLong(), in.getLong()));
        }
    }
}
