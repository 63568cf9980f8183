package dev.shardlog.simulator;

import dev.shardlog.cluster.ClusterState;
import dev.shardlog.cluster.ElapsedTime;
import dev.shardlog.cluster.LogArchive;
import dev.shardlog.cluster.TimelineJump;
import dev.shardlog.cluster.status.Losses;
import dev.shardlog.log.Chain;
import dev.shardlog.log.Gap;
import dev.shardlog.log.Segment;
import dev.shardlog.loglet.Placement;
import dev.shardlog.loglet.SegmentId;
import java.util.HashMap;
import java.util.Map;
import java.util.function.Consumer;

/** Checks every state that any node sees against every other. */
public final class ChainWatch implements Consumer<ClusterState> {
    /** A recovery may join the same writes from other segments. */
    private record Linked(int timeline, SegmentId id) {}

    private record Rebuilt(int timeline, int shard) {}

    private final Map<Rebuilt, Long> rebuiltHeads = new HashMap<>();
    private final Map<Long, ClusterState> byVersion = new HashMap<>();
    private final Map<SegmentId, String> backends = new HashMap<>();
    private final Map<SegmentId, SegmentId> originals = new HashMap<>();
    private final Map<Linked, Segment> segments = new HashMap<>();

    private boolean hasLostTwoBrokers;
    private boolean hasHoles;
    private boolean mayHaveAged;

    @Override
    public void accept(ClusterState state) {
        ClusterState other = byVersion.putIfAbsent(state.version(), state);
        if (other == null) {
            state.shards().forEach(shard -> check(state, shard.number(), shard.chain()));
        } else if (!other.shards().equals(state.shards()) || !other.members().equals(state.members())) {
            throw new AssertionError("two nodes differ on version " + state.version());
        }
    }

    private void check(ClusterState state, int shard, Chain chain) {
        hasLostTwoBrokers |= Losses.isTailInDoubt(state, shard);
        mayHaveAged |= LogArchive.isOn(state) && ElapsedTime.millis(state) >= LogArchive.brokerRetentionMillis(state);
        hasHoles |=
                chain.segments().stream().anyMatch(segment -> !segment.holes().isEmpty());
        if (chain.isRebuilding()) {
            return;
        }
        int timeline = TimelineJump.timelineOf(state.version());
        // A recovered indexer may have passed more than the metadata says. No other consumer has.
        long rebuiltHead =
                timeline == 0 ? 0 : rebuiltHeads.merge(new Rebuilt(timeline, shard), chain.head(), Math::min);
        History.check(
                chain.head() <= Math.min(state.consumed(shard), Math.max(rebuiltHead, state.needed(shard))),
                "cleanup waits for every consumer",
                shard,
                chain.head());
        long next = chain.head();
        for (Segment segment : chain.segments()) {
            if (segment.start() == next + Gap.AFTER_LOST_BROKERS && (hasLostTwoBrokers || hasHoles)) {
                next = segment.start();
            }
            History.check(
                    segment.start() == next || (timeline > 0 && next >= 0 && segment.start() > next),
                    "segments meet end to start",
                    shard,
                    next);
            next = segment.endPosition().orElse(-1);
            Segment first = segments.merge(
                    new Linked(timeline, segment.id()), segment, (known, seen) -> known.end() == null ? seen : known);
            History.check(
                    first.start() == segment.start()
                            && keepsBackend(backends, segment)
                            && (segment.end() == null || segment.end().equals(first.end())),
                    "a segment has one end and one backend",
                    shard,
                    segment.start());
            History.check(
                    !segment.placement().equals(Placement.SPARE)
                            || timeline > 0
                            || mayHaveAged
                            || (hasLostTwoBrokers && chain.gapAt(next) != null),
                    "only a recovery, its age or the loss of its end takes a segment from the brokers",
                    shard,
                    segment.start());
            History.check(
                    segment.copy() == null
                            || (segment.end() != null
                                    && originals
                                            .computeIfAbsent(segment.copy(), id -> segment.id())
                                            .equals(segment.id())),
                    "a copy stands for one ended segment",
                    shard,
                    segment.start());
        }
        History.check(chain.segments().isEmpty() || next == -1, "the last segment is open", shard, next);
    }

    /** It changes only from brokers to the spare packs. */
    static boolean keepsBackend(Map<SegmentId, String> backends, Segment segment) {
        boolean isSpare = segment.backend().equals(SimCluster.OBJECTS)
                && segment.placement().equals(Placement.SPARE);
        String written = isSpare && segment.end() != null ? SimCluster.BROKERS : segment.backend();
        return backends.computeIfAbsent(segment.storedAs(), id -> written).equals(written);
    }

    /** How many segments have been linked. */
    public int segments() {
        return segments.size();
    }
}
