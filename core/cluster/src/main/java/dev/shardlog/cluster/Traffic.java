package dev.shardlog.cluster;

import dev.shardlog.runtime.Condition;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.function.Function;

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

    private static final String BLAMED = "blamed_";

    public void report(String backend, Map<String, Long> figures) {
        report("", backend, figures);
    }

    /** Reports this as the part of a writer's traffic that is the backend's doing, where that is not all of it. */
    public void reportBlamed(String backend, Map<String, Long> figures) {
        report(BLAMED, backend, figures);
    }

    private void report(String prefix, String backend, Map<String, Long> figures) {
        long[] values = {writes, bytes, refused, p50Micros, p99Micros, distrusted};
        for (int i = 0; i < values.length; i++) {
            figures.put(prefix + FIGURES.get(i) + ":" + backend, values[i]);
        }
    }

    /** Leaves out the waits, refusals and verdicts that the writer puts down to other causes than the backend. */
    public static Traffic blamedOn(Condition writer, String backend) {
        return read(
                writer.figures().containsKey(BLAMED + FIGURES.getFirst() + ":" + backend) ? BLAMED : "",
                writer,
                backend);
    }

    /** Of all the writers that are up. */
    public static Traffic blamedOn(ClusterState state, Map<String, Condition> conditions, String backend) {
        return sum(state, conditions, writer -> blamedOn(writer, backend));
    }

    private static Traffic read(String prefix, Condition writer, String backend) {
        long[] values = FIGURES.stream()
                .mapToLong(figure -> writer.figures().getOrDefault(prefix + figure + ":" + backend, 0L))
                .toArray();
        return new Traffic(values[0], values[1], values[2], values[3], values[4], values[5]);
    }

    public static Traffic of(Condition writer, String backend) {
        return read("", writer, backend);
    }

    /** Of all the writers that are up. */
    public static Traffic of(ClusterState state, Map<String, Condition> conditions, String backend) {
        return sum(state, conditions, writer -> of(writer, backend));
    }

    private static Traffic sum(
            ClusterState state, Map<String, Condition> conditions, Function<Condition, Traffic> part) {
        return state.members(Role.WRITER).stream()
                .filter(Member::up)
                .map(writer -> part.apply(conditions.getOrDefault(writer.name(), Condition.STARTING)))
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
