package dev.shardlog.writer.cuts;

import dev.shardlog.log.OpenSegment;
import dev.shardlog.log.ShardLog;
import dev.shardlog.runtime.Loop;
import dev.shardlog.writer.shard.OwnedShard;
import java.time.Duration;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.Map;

/**
 * Lets a writer's planned cuts and rolls take turns when their checkpoints are large. A shard's writes wait for its new
 * segment's checkpoint, and for all others that were sent to the same servers before it. Takeovers and urgent cuts take
 * turns only when their checkpoints would fill the heap, and only with those for the same backend.
 */
public final class CheckpointPacer {
    /** One that takes longer is stuck, and holds up no other shard. */
    private static final Duration COUNTS_FOR = Duration.ofSeconds(1);

    private final Loop loop;
    private final long limitBytes;
    private final long backendLimitBytes;
    private final Map<String, Long> unconfirmedBytes = new HashMap<>();
    private long underWayBytes;
    private boolean heldBack;

    CheckpointPacer(Loop loop, long limitBytes, long backendLimitBytes) {
        this.loop = loop;
        this.backendLimitBytes = backendLimitBytes;
        this.limitBytes = limitBytes;
    }

    /** Returns the shards in the order to steer them. If any had to wait, the oldest segments go first. */
    Collection<OwnedShard> beginRound(Collection<OwnedShard> shards) {
        underWayBytes = 0;
        unconfirmedBytes.clear();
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

    /** Whether there is memory for the checkpoint of one more segment on this backend. */
    public boolean hasRoomOn(String backend) {
        return unconfirmedBytes.getOrDefault(backend, 0L) < backendLimitBytes;
    }

    /** Call after the log has opened a segment. */
    public void count(ShardLog log) {
        OpenSegment opening = log.unconfirmedOpening();
        if (opening != null) {
            long bytes = log.openingBytes();
            underWayBytes += loop.hasElapsed(opening.openedNs(), COUNTS_FOR) ? 0 : bytes;
            unconfirmedBytes.merge(opening.backend(), opening.isBroken() ? 0 : bytes, Long::sum);
        }
    }
}
