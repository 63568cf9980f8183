package dev.shardlog.indexer.recovery;

import dev.shardlog.index.store.IndexStore;
import dev.shardlog.indexer.segments.Positions;
import dev.shardlog.indexer.snapshot.Snapshot;
import dev.shardlog.runtime.Loop;
import java.time.Duration;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** Watches a replica until it has first caught up, in case it replays the log where a snapshot would serve better. */
public final class ReplayWatch {
    private static final Duration LONGEST_STALL = Duration.ofMinutes(1);

    private final Loop loop;
    private final @Nullable String passedOver;
    private final boolean fromStart;
    private final boolean fromLog;
    private final long[] positions;
    private final long[] movedNs;

    public ReplayWatch(Loop loop, Recovery.Opened opened) {
        this.loop = loop;
        this.passedOver = opened.passedOver();
        this.positions = opened.store().positions().clone();
        this.fromStart = Arrays.stream(positions).allMatch(position -> position == 0);
        this.fromLog = opened.store().lineage().equals(IndexStore.FROM_LOG);
        this.movedNs = new long[positions.length];
        Arrays.fill(movedNs, loop.nowNs());
    }

    /** Whether the replica was opened without this snapshot, because it could not be had. */
    public boolean hasPassedOver(Snapshot snapshot) {
        return snapshot.manifest().equals(passedOver);
    }

    /** Why the replica should be rebuilt from this snapshot, or null if it should go on. */
    public @Nullable String whyGiveWay(@Nullable Snapshot snapshot, long[] reached) {
        if (snapshot == null || snapshot.damaged() || hasPassedOver(snapshot)) {
            return null;
        }
        if (passedOver != null) {
            return Positions.reach(reached, snapshot.positions())
                    ? null
                    : "a new snapshot is ahead of its replay of the log";
        }
        // After an upgrade it has given up sound files, and has found no more than the log's first records readable.
        boolean replaysByChoice = fromStart || (fromLog && !IndexStore.FROM_LOG.equals(snapshot.lineage()));
        boolean stalled = false;
        for (int slot = 0; slot < reached.length; slot++) {
            if (reached[slot] > positions[slot]) {
                positions[slot] = reached[slot];
                movedNs[slot] = loop.nowNs();
            }
            stalled |= reached[slot] < snapshot.positions()[slot] && loop.hasElapsed(movedNs[slot], LONGEST_STALL);
        }
        return replaysByChoice && stalled ? "its replay of the log has stalled behind the snapshot" : null;
    }
}
