package dev.shardlog.indexer.replica;

import dev.shardlog.cluster.ClusterState;
import dev.shardlog.cluster.IdleTimes;
import dev.shardlog.cluster.Metadata;
import dev.shardlog.index.store.IndexStore;
import dev.shardlog.indexer.apply.Applier;
import dev.shardlog.log.IdleTime;
import dev.shardlog.protocol.Limits;
import dev.shardlog.runtime.Loop;
import java.io.IOException;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.function.LongConsumer;

/**
 * Notes can quote documents, and are swept as writes are applied. This lets them go where few writes come, or none. It
 * lives on the loop.
 */
final class NoteEraser {
    private static final Duration LOOK_PERIOD = Duration.ofSeconds(5);
    private static final Duration OUTCOME_LIFE = Limits.KEY_LIFETIME.multipliedBy(2);

    private final Loop loop;
    private final Metadata metadata;
    private final Replica replica;
    private final Applier applier;
    private long lookedNs;
    private long markedNs;

    /** How far it had applied then. */
    private long[] marked;

    /** By shard, the last idle time that it has swept by. Only the apply worker uses it. */
    private final Map<Integer, IdleTime> swept = new HashMap<>();

    NoteEraser(Loop loop, Metadata metadata, Replica replica, Applier applier) {
        this.loop = loop;
        this.metadata = metadata;
        this.replica = replica;
        this.applier = applier;
        this.marked = replica.store().positions();
        this.markedNs = loop.nowNs();
        this.lookedNs = markedNs;
    }

    /** @param onUnfrozen hears how much pending text no job has, since no round may follow to tell it */
    void tick(LongConsumer onUnfrozen) {
        if (!loop.hasElapsed(lookedNs, LOOK_PERIOD)) {
            return;
        }
        lookedNs = loop.nowNs();
        long[] below = loop.hasElapsed(markedNs, OUTCOME_LIFE) ? mark() : new long[0];
        ClusterState state = metadata.state();
        replica.onApplyWorker(() -> applier.whole(() -> erase(state, below)), onUnfrozen::accept);
    }

    /** Returns the mark before. */
    private long[] mark() {
        long[] before = marked;
        marked = replica.applied();
        markedNs = loop.nowNs();
        return before;
    }

    /** On the apply worker. It also shows what counting the rejections has forgotten. */
    private long erase(ClusterState state, long[] below) throws IOException {
        IndexStore store = replica.store();
        for (int slot = 0; slot < below.length; slot++) {
            store.jobs().forgetOutcomes(replica.partition().shards().get(slot), below[slot]);
        }
        long[] applied = store.tally().positions();
        for (int slot = 0; slot < applied.length; slot++) {
            sweepIfIdle(state, replica.partition().shards().get(slot), applied[slot]);
        }
        store.publish(applied);
        return store.unfrozenBytes();
    }

    /** Verdicts depend on a deletion's note, so it goes only by a time that no later write of its shard can precede. */
    private void sweepIfIdle(ClusterState state, int shard, long applied) throws IOException {
        IdleTime idle = IdleTimes.lasting(state, shard).orElse(null);
        if (idle != null
                && idle.forgottenMicros() != 0
                && idle.position() == applied
                && !idle.equals(swept.get(shard))) {
            replica.store().jobs().forgetExpired(shard, idle.forgottenMicros());
            swept.put(shard, idle);
        }
    }
}
