package dev.shardlog.indexer.upkeep;

import dev.shardlog.runtime.Loop;
import java.time.Duration;

/**
 * Spaces a replica's checkpoints by how long the last one took. A replica that is behind has the most pending text to write,
 * and the least time for it. Cleanup waits for checkpoints, so each rest has a limit.
 */
final class CheckpointPace {
    private static final int USUAL_REST = 4;
    private static final Duration LONGEST_USUAL = Duration.ofSeconds(15);
    private static final int REST_BEHIND = 15;
    private static final Duration LONGEST_BEHIND = Duration.ofMinutes(2);

    private final Loop loop;
    private long begunNs;
    private Duration took = Duration.ZERO;
    private boolean writing;

    CheckpointPace(Loop loop) {
        this.loop = loop;
        this.begunNs = loop.nowNs();
    }

    /** @param freesMuch whether it would free so much disk that the period does not count */
    boolean isDue(Duration period, boolean behind, boolean freesMuch) {
        if (writing || !hasRested(USUAL_REST, LONGEST_USUAL)) {
            return false;
        }
        return freesMuch || (loop.hasElapsed(begunNs, period) && (!behind || hasRested(REST_BEHIND, LONGEST_BEHIND)));
    }

    private boolean hasRested(int times, Duration longest) {
        return loop.hasElapsed(begunNs, took.multipliedBy(1 + times)) || loop.hasElapsed(begunNs, took.plus(longest));
    }

    void begin() {
        writing = true;
        begunNs = loop.nowNs();
    }

    void end() {
        writing = false;
        took = Duration.ofNanos(loop.nowNs() - begunNs);
    }
}
