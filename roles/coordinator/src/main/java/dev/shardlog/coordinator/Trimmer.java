package dev.shardlog.coordinator;

import dev.shardlog.cluster.Bases;
import dev.shardlog.cluster.ChainCommand;
import dev.shardlog.cluster.ClusterState;
import dev.shardlog.cluster.Command;
import dev.shardlog.cluster.ElapsedTime;
import dev.shardlog.cluster.LogArchive;
import dev.shardlog.cluster.SegmentAges;
import dev.shardlog.cluster.SnapshotPointers;
import dev.shardlog.log.Chain;
import dev.shardlog.log.Segment;
import dev.shardlog.loglet.SegmentId;
import java.util.List;
import java.util.Optional;
import java.util.Set;

/** Counts the cluster's {@link ElapsedTime}, and drops the segments whose retention has passed by it and which no consumer or restore needs. */
final class Trimmer {
    private final ElapsedTime elapsed = new ElapsedTime();
    private final ArchivedConsumers consumers = new ArchivedConsumers();

    /** Commits the time: once a minute, or more often while segments wait for a short retention. */
    Optional<Command> count(ClusterState state, long nowNs) {
        long nowMillis = elapsed.count(state, nowNs);
        long stepMillis = nowMillis - ElapsedTime.millis(state);
        long onBrokersMillis = LogArchive.brokerRetentionMillis(state);
        boolean isDue = stepMillis >= ElapsedTime.PERIOD.toMillis()
                || (stepMillis > state.settings().retentionMillis() / SegmentAges.PRECISION
                        && SegmentAges.of(state).isAnyRetained())
                || (stepMillis > onBrokersMillis / SegmentAges.PRECISION
                        && SegmentAges.of(state).isAnyYoungerThan(onBrokersMillis));
        return isDue && state.isCreated() ? Optional.of(new SegmentAges(state, nowMillis).commit()) : Optional.empty();
    }

    /** Keeps a snapshot from time to time as a base for restores, and lets the old ones go. */
    Optional<Command> keepBases(ClusterState state, long nowNs, long nowMicros) {
        return new Bases(state, elapsed.count(state, nowNs)).upkeep(nowMicros).map(Command.class::cast);
    }

    /** Call with each new state, or the time until the next plan is not counted. */
    void observe(ClusterState state, long nowNs) {
        var _ = elapsed.count(state, nowNs);
        consumers.observe(state, nowNs);
    }

    private static SegmentId notPast(long position, SegmentId keep, ClusterState state) {
        Chain chain = state.shard(keep.shard()).chain();
        Segment needed = chain.covering(Math.max(position, chain.head()));
        return needed != null && needed.id().compareTo(keep) < 0 ? needed.id() : keep;
    }

    /** The state machine checks the grounds again when it applies the trim. */
    Optional<Command> trim(ClusterState state, long nowNs) {
        SegmentAges ages = new SegmentAges(state, elapsed.count(state, nowNs));
        consumers.observe(state, nowNs);
        Set<Integer> uncovered = SnapshotPointers.uncovered(state);
        Bases bases = Bases.of(state);
        List<SegmentId> keep = state.shardNumbers().stream()
                .filter(shard -> !uncovered.contains(shard))
                .map(ages::firstRetained)
                .map(id -> notPast(consumers.needed(id.shard(), nowNs), id, state))
                .filter(id -> {
                    Chain chain = state.shard(id.shard()).chain();
                    return chain.trim(id, Math.min(state.needed(id.shard()), bases.needed(id.shard())))
                                    .segments()
                                    .size()
                            < chain.segments().size();
                })
                .toList();
        return keep.isEmpty()
                ? Optional.empty()
                : Optional.of(new ChainCommand.Trim(keep, state.settings().retentionMillis()));
    }
}
