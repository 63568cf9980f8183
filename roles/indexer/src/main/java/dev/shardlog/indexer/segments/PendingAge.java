package dev.shardlog.indexer.segments;

import dev.shardlog.runtime.Loop;
import java.time.Duration;
import java.util.ArrayDeque;

/** Times how long the oldest applied write has waited to become searchable. A pause of this node does not count. */
final class PendingAge {
    private static final Duration GRAIN = Duration.ofMillis(20);

    /** Later writes are then timed from when there is room again, by which time they are long known to be late. */
    private static final int MOST_SAMPLES = 1024;

    private record Sample(long awakeNs, long[] applied) {}

    private final Loop loop;
    private final ArrayDeque<Sample> samples = new ArrayDeque<>();
    private long movedAwakeNs;

    PendingAge(Loop loop) {
        this.loop = loop;
        this.movedAwakeNs = loop.awakeNs();
    }

    /** Whether the oldest write that waits has been the same for so long. */
    boolean hasStalled(Duration period) {
        return loop.hasBeenAwake(movedAwakeNs, period);
    }

    Duration of(long[] applied, long[] searchable) {
        while (!samples.isEmpty()
                && Positions.reach(searchable, samples.getFirst().applied())) {
            samples.removeFirst();
            movedAwakeNs = loop.awakeNs();
        }
        if (!Positions.reach(searchable, applied)
                && samples.size() < MOST_SAMPLES
                && (samples.isEmpty() || loop.hasBeenAwake(samples.getLast().awakeNs(), GRAIN))) {
            samples.addLast(new Sample(loop.awakeNs(), applied));
        }
        return Duration.ofNanos(
                samples.isEmpty() ? 0 : loop.awakeNs() - samples.getFirst().awakeNs());
    }
}
