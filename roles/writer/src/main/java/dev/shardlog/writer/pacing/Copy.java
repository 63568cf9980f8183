package dev.shardlog.writer.pacing;

import dev.shardlog.reader.AskProgress.Progress;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** What one writer has heard from one copy of a partition, about its own shards. */
final class Copy {
    /** A copy that is silent, starved or stuck for this long has a fault, which slower feeds would not mend. */
    private static final long SILENT_NS = Duration.ofMillis(1200).toNanos();

    private static final long STARVED_NS = Duration.ofMillis(800).toNanos();
    private static final long STUCK_NS = Duration.ofSeconds(10).toNanos();

    final Stage applying = new Stage(Stage.APPLYING);
    final Stage indexing = new Stage(Stage.INDEXING);
    boolean hasTextBacklog;
    boolean isShortOfRoom;
    boolean recovering;

    /** Since it began to recover. */
    private long leastBacklog;

    private Map<Integer, Progress> last = Map.of();
    private boolean wasBusy;
    private long heardNs;
    private long fedNs;
    private long movedNs;

    Copy(long nowNs) {
        heardNs = nowNs;
        fedNs = nowNs;
        movedNs = nowNs;
    }

    /** @param tails by shard, the end of the released writes when it was asked */
    void hear(List<Progress> shards, Map<Integer, Long> tails, boolean limited, long nowNs) {
        long applied = 0;
        long indexed = 0;
        long unapplied = 0;
        long unindexed = 0;
        Map<Integer, Progress> now = new HashMap<>();
        for (Progress shard : shards) {
            Progress before = last.getOrDefault(shard.shard(), shard);
            long tail = tails.getOrDefault(shard.shard(), 0L);
            applied += Math.max(0, shard.applied() - before.applied());
            indexed += Math.max(0, shard.searchable() - before.searchable());
            unapplied += Math.max(0, tail - shard.applied());
            unindexed += Math.max(0, shard.applied() - shard.searchable());
            now.put(shard.shard(), shard);
        }
        boolean busy = shards.getFirst().busy();
        boolean rested = hasNoBacklog();
        hasTextBacklog = shards.getFirst().hasTextBacklog();
        isShortOfRoom = shards.getFirst().isShortOfRoom();
        // An idle partition is not asked, and that time says nothing of its speed.
        long stepNs = Math.min(nowNs - heardNs, (rested ? FeedPacer.PERIOD.toNanos() : Long.MAX_VALUE));
        double stepS = (double) Math.max(1, stepNs) / 1e9;
        applying.update(applied, unapplied, (busy ? 0.5 : 0) + (wasBusy ? 0.5 : 0), busy, limited, stepS);
        indexing.update(indexed, unindexed, 1, hasTextBacklog, limited, stepS);
        leastBacklog = recovering ? Math.min(leastBacklog, unapplied) : unapplied;
        recovering = shards.getFirst().recovering();
        fedNs = rested || busy || applied > 0 || unapplied == 0 ? nowNs : fedNs;
        movedNs = rested || applied + indexed > 0 ? nowNs : movedNs;
        heardNs = nowNs;
        wasBusy = busy;
        last = now;
    }

    /** How many more writes wait for it than at the best moment of its recovery. */
    long lostGround() {
        return applying.backlog() - leastBacklog;
    }

    /** In writes a second, by its slower stage. Until its first segment, that of text is not known. */
    double throughput() {
        double text = hasTextBacklog ? indexing.usualSpeed() : 0;
        return text > 0 ? Math.min(text, applying.usualSpeed()) : applying.usualSpeed();
    }

    boolean hasNoBacklog() {
        return applying.backlog() + indexing.backlog() == 0;
    }

    boolean isSound(long nowNs) {
        return nowNs - heardNs < SILENT_NS && heardNs - fedNs < STARVED_NS && heardNs - movedNs < STUCK_NS;
    }

    /** Whether all below these tails is searchable. */
    boolean hasReached(Map<Integer, Long> tails) {
        return tails.entrySet().stream().allMatch(tail -> {
            Progress shard = last.get(tail.getKey());
            return shard != null && shard.searchable() >= tail.getValue();
        });
    }
}
