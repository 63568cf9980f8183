package dev.shardlog.metadata;

import static java.util.Objects.requireNonNull;

import dev.shardlog.runtime.Loop;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * How many shards a writer may have that has lost its shards lately. One that is short of CPU or network looks well as soon as
 * it is idle, so a probation proves little, and only carrying shards does. After one fault it gets its whole share back. After
 * a relapse it gets it in steps, which are longer each time.
 *
 * <pre>
 * faults   1     2     3      4      5 or more
 * step     -     5 s   15 s   45 s   60 s
 * </pre>
 */
final class SlowStart {
    /** A step is this part of a writer's share, and at least one shard. */
    private static final int STEPS = 8;

    private static final Duration FIRST_STEP = Duration.ofSeconds(5);
    private static final int STEP_GROWTH = 3;
    private static final Duration LONGEST_STEP = Duration.ofSeconds(60);

    /** Faults are forgotten once a writer has had its whole share for this long. */
    private static final Duration MEMORY = Duration.ofMinutes(5);

    /** The other writers are not made to carry more than this many times their share. */
    static final int MOST_BURDEN = 2;

    private static final class Faults {
        Duration step = Duration.ZERO;
        boolean isTrusted;
        /** Whether it has lost shards since it was last trusted. However often, that is one fault. */
        boolean isCounted = true;

        long trustedNs;
    }

    private final Loop loop;
    private final Map<String, Faults> faults = new HashMap<>();

    SlowStart(Loop loop) {
        this.loop = loop;
    }

    void lostShards(String writer) {
        Faults known = faults.computeIfAbsent(writer, _ -> new Faults());
        if (!known.isCounted) {
            Duration longer = known.step.isZero() ? FIRST_STEP : known.step.multipliedBy(STEP_GROWTH);
            known.step = longer.compareTo(LONGEST_STEP) < 0 ? longer : LONGEST_STEP;
        }
        known.isCounted = true;
        known.isTrusted = false;
    }

    /** One that was too slow for its shards will be so again, so even its first fault has steps. */
    void lagged(String writer) {
        lostShards(writer);
        Faults known = requireNonNull(faults.get(writer));
        known.step = known.step.isZero() ? FIRST_STEP : known.step;
    }

    /** Call once a tick. The steps begin again whenever a probation ends. */
    void watch(String writer, boolean isTrusted) {
        Faults known = faults.get(writer);
        if (known == null) {
            return;
        }
        if (isTrusted && !known.isTrusted) {
            known.trustedNs = loop.nowNs();
            known.isCounted = false;
        }
        known.isTrusted = isTrusted;
        if (isTrusted
                && loop.hasElapsed(
                        known.trustedNs, known.step.multipliedBy(STEPS).plus(MEMORY))) {
            forget(writer);
        }
    }

    void forget(String writer) {
        faults.remove(writer);
    }

    /** The most shards for each of these writers that may not have its whole share now. */
    Map<String, Integer> limits(List<String> writers, int shards) {
        Map<String, Integer> limits = new HashMap<>();
        int share = Math.ceilDiv(shards, Math.max(1, writers.size()));
        for (String writer : writers) {
            Faults known = faults.get(writer);
            if (known != null && allowed(known, share) < share) {
                limits.put(writer, allowed(known, share));
            }
        }
        int rest = shards - MOST_BURDEN * share * (writers.size() - limits.size());
        limits.replaceAll((_, limit) -> Math.max(limit, Math.ceilDiv(rest, limits.size())));
        return limits;
    }

    private int allowed(Faults known, int share) {
        if (!known.isTrusted) {
            return 0;
        }
        if (known.step.isZero()) {
            return share;
        }
        long steps = 1 + (loop.nowNs() - known.trustedNs) / known.step.toNanos();
        return (int) Math.min(share, steps * Math.ceilDiv(share, STEPS));
    }
}
