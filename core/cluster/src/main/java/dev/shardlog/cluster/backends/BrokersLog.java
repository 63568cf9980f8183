package dev.shardlog.cluster.backends;

import dev.shardlog.cluster.ArchiveState;
import dev.shardlog.cluster.ClusterState;
import dev.shardlog.cluster.LogArchive;
import dev.shardlog.cluster.Member;
import dev.shardlog.cluster.Metadata;
import dev.shardlog.cluster.Role;
import dev.shardlog.log.Chain;
import dev.shardlog.log.Segment;
import dev.shardlog.loglet.Backend;
import dev.shardlog.loglet.ReleasedLog;
import dev.shardlog.loglet.SegmentId;
import dev.shardlog.runtime.Failure;
import dev.shardlog.runtime.Presence;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.Function;

/** What is released on brokers, by the metadata alone: recorded ends, and the {@link StoredTails} of open segments. It asks no writer. */
public final class BrokersLog implements ReleasedLog {
    private final Metadata metadata;
    private final Presence presence;
    private final Function<String, Backend> backends;
    private long joinedAt = Long.MAX_VALUE;
    private Map<SegmentId, Long> tails = Map.of();
    private long tailsVersion;

    public BrokersLog(Metadata metadata, Presence presence, Function<String, Backend> backends) {
        this.metadata = metadata;
        this.presence = presence;
        this.backends = backends;
        metadata.onChange(this::noticeJoin);
        noticeJoin();
    }

    private void noticeJoin() {
        Member self = metadata.state().members().get(presence.name());
        if (self != null && self.incarnation() == presence.incarnation()) {
            joinedAt = Math.min(joinedAt, metadata.state().version());
        }
    }

    @Override
    public boolean isWanted() {
        return LogArchive.isOn(metadata.state());
    }

    @Override
    public boolean hasBeenWanted() {
        return LogArchive.hasBeenOn(metadata.state());
    }

    @Override
    public int shards() {
        return metadata.state().shards().size();
    }

    /** Old metadata would use segment ids again. The archive takes this node's join only if the metadata is not old. */
    @Override
    public List<Part> partsOf(int shard) {
        ClusterState state = metadata.state();
        Chain chain = state.shard(shard).chain();
        if (chain.isRebuilding() || !ArchiveState.of(state).covers(joinedAt)) {
            throw Failure.retryable("the metadata may not be the latest");
        }
        if (tailsVersion != state.version()) {
            tailsVersion = state.version();
            tails = StoredTails.recordedIn(state);
        }
        List<Part> parts = new ArrayList<>();
        for (Segment segment : chain.segments()) {
            if (segment.checkpointed() && state.backend(segment.backend()).servedBy() == Role.BROKER) {
                Segment.End end = segment.end();
                parts.add(new Part(
                        segment.storedAs(),
                        end != null ? end.length() : tails.getOrDefault(segment.id(), (long) segment.openingLength()),
                        backends.apply(segment.backend()).loglet(segment.storedAs(), segment.placement())));
            }
        }
        return parts;
    }
}
