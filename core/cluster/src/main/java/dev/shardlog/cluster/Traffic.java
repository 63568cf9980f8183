package dev.shardlog.cluster;

import dev.shardlog.runtime.Condition;
import java.time.Duration;
import java.util.List;
import java.util.Map;

/**
 * What writes to one backend met in the last whole {@link #PERIOD}. Writers send it in their heartbeats, as figures named
 * {@code FIGURE:BACKEND}. A wait runs from a write's arrival at its writer to its answer. Over several writers the counts
 * add up, and the waits are those of the worst.
 *
 * @param refused the writes that met a full queue or waited too long
 * @param distrusted how many writers have judged that the backend does not answer
 */
public record Traffic(long writes, long bytes, long refused, long p50Micros, long p99Micros, long distrusted) {
    public static final Duration PERIOD = Duration.ofSeconds(1);
    public static final Traffic NONE = new Traffic(0, 0, 0, 0, 0, 0);

    /** In the order of the components. */
    private static final List<String> FIGURES = List.of(
            "recent_writes", "recent_bytes", "recent_refused", "recent_p50_micros", "recent_p99_micros", "distrusted");

    public void report(String backend, Map<String, Long> figures) {
        long[] values = {writes, bytes, refused, p50Micros, p99Micros, distrusted};
        for (int i = 0; i < values.length; i++) {
            figures.put(FIGURES.get(i) + ":" + backend, values[i]);
        }
    }

    public static Traffic of(Condition writer, String backend) {
        long[] values = FIGURES.stream()
                .mapToLong(figure -> writer.figures().getOrDefault(figure + ":" + backend, 0L))
                .toArray();
        return new Traffic(values[0], values[1], values[2], values[3], values[4], values[5]);
    }

    /** Of all the writers that are up. */
    public static Traffic of(ClusterState state, Map<String, Condition> conditions, String backend) {
        return state.members(Role.WRITER).stream()
                .filter(Member::up)
                .map(writer -> of(conditions.getOrDefault(writer.name(), Condition.STARTING), backend))
                .reduce(NONE, Traffic::and);
    }

    public Traffic and(Traffic other) {
        return new Traffic(
                writes + other.writes,
                bytes + other.bytes,
                refused + other.refused,
                Math.max(p50Micros, other.p50Micros),
                Math.max(p99Micros, other.p99Micros),
                distrusted + other.distrusted);
    }
}
