package dev.shardlog.indexer.segments;

import dev.shardlog.runtime.Loop;
import java.time.Duration;
import java.util.Arrays;

/** Tells a leader that is working through a backlog from one that is stuck on some shard. */
final class LeaderProgress {
    /** In a backlog the shards take turns, and one turn can last several seconds. */
    private static final Duration STUCK_AFTER = Duration.ofSeconds(30);

    private final Loop loop;
    private final long[] seen;
    private final long[] movedAwakeNs;

    LeaderProgress(Loop loop, int shards) {
        this.loop = loop;
        this.seen = new long[shards];
        this.movedAwakeNs = new long[shards];
        startOver();
    }

    void startOver() {
        Arrays.fill(seen, 0);
        Arrays.fill(movedAwakeNs, loop.awakeNs());
    }

    /** Takes what both have applied. Returns whether the leader lately moved on in each shard in which it is behind. */
    boolean isSteady(long[] leaders, long[] own) {
        if (leaders.length != seen.length) {
            return false;
        }
        long now = loop.awakeNs();
        long oldest = now;
        for (int slot = 0; slot < seen.length; slot++) {
            if (leaders[slot] > seen[slot] || leaders[slot] >= own[slot]) {
                seen[slot] = leaders[slot];
                movedAwakeNs[slot] = now;
            }
            oldest = Math.min(oldest, movedAwakeNs[slot]);
        }
        return !loop.hasBeenAwake(oldest, STUCK_AFTER);
    }
}
