package dev.shardlog.writer;

import dev.shardlog.log.ShardLog;
import java.time.Duration;
import java.util.Collection;
import java.util.Comparator;

/**
 * Lets a writer's planned cuts and rolls take turns when their checkpoints are large. A shard's writes wait for its new
 * segment's checkpoint, and for all others that were sent to the same servers before it.
 */
final class CheckpointPacer {
    /** One that takes longer is stuck, and holds up no other shard. */
    private static final Duration COUNTS_FOR = Duration.ofSeconds(1);

    private final long limitBytes;
    private long underWayBytes;
    private boolean heldBack;

    CheckpointPacer(long limitBytes) {
        this.limitBytes = limitBytes;
    }

    /** Returns the shards in the order to steer them. If any had to wait, the oldest segments go first. */
    Collection<OwnedShard> beginRound(Collection<OwnedShard> shards) {
        underWayBytes = 0;
        for (OwnedShard shard : shards) {
            ShardLog log = shard.log();
            if (log != null) {
                count(log);
            }
        }
        if (!heldBack) {
            return shards;
        }
        heldBack = false;
        return shards.stream()
                .sorted(Comparator.comparingLong(CheckpointPacer::segmentOpenedNs))
                .toList();
    }

    private static long segmentOpenedNs(OwnedShard shard) {
        ShardLog log = shard.writableLog();
        return log == null ? 0 : log.current().openedNs();
    }

    /** Whether a shard that wants a new segment may open it in this round. */
    boolean admits() {
        heldBack |= underWayBytes >= limitBytes;
        return !heldBack;
    }

    /** Call after the log has opened a segment. */
    void count(ShardLog log) {
        underWayBytes += log.checkpointBytesUnderWay(COUNTS_FOR);
    }
}
