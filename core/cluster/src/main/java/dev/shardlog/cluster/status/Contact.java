package dev.shardlog.cluster.status;

import dev.shardlog.runtime.Condition;
import java.time.Duration;
import java.util.Map;

/**
 * How one writer's links to one backend's servers stand. Writers send it in their heartbeats, as figures named
 * {@code FIGURE:BACKEND}.
 *
 * @param silence since enough of the servers last answered; since the writer's start if they never have
 * @param unbroken for how long they had been answering by then
 */
public record Contact(Duration silence, Duration unbroken) {
    private static final String SILENCE = "silent_millis:";
    private static final String UNBROKEN = "reached_millis:";

    public void report(String backend, Map<String, Long> figures) {
        figures.put(SILENCE + backend, silence.toMillis());
        figures.put(UNBROKEN + backend, unbroken.toMillis());
    }

    public static Contact of(Condition writer, String backend) {
        return new Contact(
                Duration.ofMillis(writer.figures().getOrDefault(SILENCE + backend, 0L)),
                Duration.ofMillis(writer.figures().getOrDefault(UNBROKEN + backend, 0L)));
    }

    /** Whether the servers have answered within this time. */
    public boolean isWithin(Duration limit) {
        return unbroken.isPositive() && silence.compareTo(limit) < 0;
    }
}
