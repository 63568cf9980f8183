package dev.shardlog.cluster;

import dev.shardlog.runtime.Condition;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;

/**
 * What one writer holds against the target of a guarded plan, from its last whole {@link Traffic#PERIOD}. It sends that in its
 * heartbeats for as long as the plan is unfinished, beside the time that trial appends take on the plan's sources.
 *
 * @param order the latest order that the writer had seen by the end of the period
 * @param period counts the writer's periods, so that none is judged twice
 */
public record Evidence(long order, long period, Writes writes, Doubt doubt) {
    /**
     * What the target's writes met, without what the writer's own queues or an earlier overload explain.
     *
     * @param refused met a full queue
     * @param late were not logged within the time that a writer holds a request. A client that waits longer sees no error
     * @param heldMicros the longest that the target has lately kept a shard waiting
     */
    public record Writes(long logged, long refused, long late, long p99Micros, long heldMicros) {
        public static final Writes NONE = new Writes(0, 0, 0, 0, 0);

        public Writes and(Writes other) {
            return new Writes(
                    logged + other.logged,
                    refused + other.refused,
                    late + other.late,
                    Math.max(p99Micros, other.p99Micros),
                    Math.max(heldMicros, other.heldMicros));
        }

        public long failed() {
            return refused + late;
        }

        public long offered() {
            return logged + failed();
        }
    }

    /**
     * Whether the writer keeps its shards off the target, and why.
     *
     * @param silentMicros for how long no probe has been answered, once that is longer than a probe may take
     * @param failedProbeMicros how long the latest probe took, if it did not pass
     * @param vainMicros the waits that ended its shards' latest stays, once the target has taken next to nothing in several
     */
    public record Doubt(boolean isDistrusted, long silentMicros, long failedProbeMicros, long vainMicros) {
        public static final Doubt NONE = new Doubt(false, 0, 0, 0);
    }

    /** In the order of the components. */
    private static final List<String> FIGURES = List.of(
            "order",
            "period",
            "logged",
            "refused",
            "late",
            "p99_micros",
            "held_micros",
            "distrusted",
            "silent_micros",
            "failed_probe_micros",
            "vain_micros");

    private static final String TRIAL = "trial_micros";

    public void report(String target, Map<String, Long> figures) {
        long[] values = {
            order,
            period,
            writes.logged,
            writes.refused,
            writes.late,
            writes.p99Micros,
            writes.heldMicros,
            doubt.isDistrusted ? 1 : 0,
            doubt.silentMicros,
            doubt.failedProbeMicros,
            doubt.vainMicros
        };
        for (int i = 0; i < values.length; i++) {
            figures.put(name(FIGURES.get(i), target), values[i]);
        }
    }

    /** Its order is 0 if the writer reports none. */
    public static Evidence of(Condition writer, String target) {
        long[] values = FIGURES.stream()
                .mapToLong(figure -> writer.figures().getOrDefault(name(figure, target), 0L))
                .toArray();
        return new Evidence(
                values[0],
                values[1],
                new Writes(values[2], values[3], values[4], values[5], values[6]),
                new Doubt(values[7] > 0, values[8], values[9], values[10]));
    }

    /** Reports how long a write might have waited on a source lately. */
    public static void reportTrial(String source, long micros, Map<String, Long> figures) {
        figures.put(name(TRIAL, source), micros);
    }

    /** Empty unless the writer has tried that source lately, which it does only while a target is in trouble. */
    public static OptionalLong trialMicros(Condition writer, String source) {
        Long micros = writer.figures().get(name(TRIAL, source));
        return micros == null ? OptionalLong.empty() : OptionalLong.of(micros);
    }

    private static String name(String figure, String backend) {
        return "guard_" + figure + ":" + backend;
    }
}
