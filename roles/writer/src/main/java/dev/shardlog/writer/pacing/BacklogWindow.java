package dev.shardlog.writer.pacing;

import java.time.Duration;
import java.util.ArrayDeque;

/** Flow control for one stage of a shard's replicas, such as applying: how far the log may run ahead of that stage. */
final class BacklogWindow {
    /** About how far back the stage's speed is measured. */
    private static final double MEMORY_NS = 2e9;

    /** A stage that is mostly idle could go faster, but how much is a guess. */
    private static final double LEAST_BUSY_SHARE = 0.25;

    /** An idle shard is not updated, and that time says nothing of its speed. */
    private static final double LONGEST_STEP_NS = 3e8;

    private record Tail(long position, long atNs) {}

    private final long toleratedNs;
    private final Duration target;
    private final ArrayDeque<Tail> recentTails = new ArrayDeque<>();

    /** What the stage should have reached by now. */
    private long due;

    private long reached;
    private long limit;
    private long updatedNs;

    /** These three are sums that fade. */
    private double writes;

    private double busyNs;
    private double elapsedNs;

    /** The usual number of writes that are not durable yet. They are no backlog, and on objects they would fill the window. */
    private double unreleased;

    /**
     * @param tolerated the lag past which the stage is overdue
     * @param target the backlog that the window allows, as the time that the stage needs for it
     */
    BacklogWindow(Duration tolerated, Duration target, long reached, long nowNs) {
        this.toleratedNs = tolerated.toNanos();
        this.target = target;
        this.reached = reached;
        this.updatedNs = nowNs;
    }

    /**
     * @param tail the end of the released writes
     * @param next the end of all that have a position
     * @param gap the time between reports
     */
    void update(long position, boolean busy, long tail, long next, Duration gap, long nowNs) {
        recentTails.addLast(new Tail(tail, nowNs));
        while (nowNs - recentTails.getFirst().atNs() >= toleratedNs) {
            due = recentTails.removeFirst().position();
        }
        long progress = Math.max(0, position - reached);
        double stepNs = (double) Math.max(1, nowNs - updatedNs);
        double kept = StrictMath.exp(-stepNs / MEMORY_NS);
        writes = writes * kept + (double) progress;
        double countedNs = Math.min(stepNs, LONGEST_STEP_NS);
        busyNs = busyNs * kept + (busy ? countedNs : 0);
        elapsedNs = elapsedNs * kept + countedNs;
        reached = position;
        updatedNs = nowNs;

        unreleased = unreleased * kept + (double) (next - tail) * (1 - kept);
        long window = capacityIn(target.plus(gap)) + (long) unreleased;
        // While a larger backlog drains, feeds get half of the progress, so that none stands still for that long.
        limit = Math.max(position + window, Math.min(limit + progress / 2, next + window));
    }

    /** How many writes the stage could do in this time. */
    long capacityIn(Duration time) {
        return (long) ((double) time.toNanos() * writes / Math.max(busyNs, LEAST_BUSY_SHARE * elapsedNs));
    }

    boolean isOverdue() {
        return reached < due;
    }

    /** Counts the writes from this position on. */
    void startAt(long next) {
        limit = next;
    }

    long room(long next) {
        return limit - next + 1;
    }

    double writesPerSecond() {
        return elapsedNs == 0 ? 0 : 1e9 * writes / elapsedNs;
    }
}
