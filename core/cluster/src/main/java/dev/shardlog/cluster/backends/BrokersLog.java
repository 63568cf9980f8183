package dev.shardlog.cluster.backends;

import dev.shardlog.cluster.ArchiveState;
import dev.shardlog.cluster.ClusterState;
import dev.shardlog.cluster.CopyCommand;
import dev.shardlog.cluster.LogArchive;
import dev.shardlog.cluster.Member;
import dev.shardlog.cluster.Metadata;
import dev.shardlog.log.Segment;
import dev.shardlog.loglet.Backend;
import dev.shardlog.loglet.Placement;
import dev.shardlog.loglet.ReleasedLog;
import dev.shardlog.loglet.SegmentId;
import dev.shardlog.runtime.Done;
import dev.shardlog.runtime.Failure;
import dev.shardlog.runtime.Loop;
import dev.shardlog.runtime.Presence;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/** What is released on brokers, by the metadata alone: recorded ends, and the {@link StoredTails} of open segments. It asks no writer. */
public final class BrokersLog implements ReleasedLog {
    private final Metadata metadata;
    private final Presence presence;
    private final Function<String, Backend> backends;
    private final SpareRoom room;
    private long joinedAt = Long.MAX_VALUE;
    private Map<SegmentId, Long> tails = Map.of();
    private long tailsVersion;

    public BrokersLog(Loop loop, Metadata metadata, Presence presence, Function<String, Backend> backends) {
        this.metadata = metadata;
        this.presence = presence;
        this.backends = backends;
        this.room = new SpareRoom(loop, metadata);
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
    public Optional<String> obstacle() {
        return room.lacking();
    }

    @Override
    public long nowMicros() {
        return metadata.nowMicros();
    }

    @Override
    public int shards() {
        return metadata.state().shards().size();
    }

    @Override
    public List<Part> partsOf(int shard) {
        ClusterState state = ifCopying(shard);
        return state.shard(shard).chain().segments().stream()
                .filter(segment -> LogArchive.isCopied(state, segment))
                .map(this::partOf)
                .toList();
    }

    @Override
    public List<Part> agedOf(int shard) {
        return isLatest(shard) && obstacle().isEmpty()
                ? LogArchive.aged(metadata.state(), shard).stream()
                        .map(this::partOf)
                        .toList()
                : List.of();
    }

    @Override
    public Part copyOn(String backend, SegmentId id, Placement placement, long length) {
        return new Part(
                id,
                length,
                backends.apply(ifCopying(id.shard()).backend(backend).name()).loglet(id, placement));
    }

    @Override
    public CompletableFuture<Done> replaceBySpare(SegmentId id, long asOf) {
        return metadata.commit(new CopyCommand.AdoptSpare(id, asOf)).thenApply(state -> Done.DONE);
    }

    private Part partOf(Segment segment) {
        ClusterState state = metadata.state();
        if (tailsVersion != state.version()) {
            tailsVersion = state.version();
            tails = StoredTails.recordedIn(state);
        }
        Segment.End end = segment.end();
        return new Part(
                segment.storedAs(),
                end != null ? end.length() : tails.getOrDefault(segment.id(), (long) segment.openingLength()),
                backends.apply(segment.backend()).loglet(segment.storedAs(), segment.placement()));
    }

    private ClusterState ifCopying(int shard) {
        if (!isLatest(shard)) {
            throw Failure.retryable("the metadata may not be the latest");
        }
        obstacle().ifPresent(why -> {
            throw Failure.retryable(why);
        });
        return metadata.state();
    }

    /** Old metadata would use segment ids again. The archive takes this node's join only if the metadata is not old. */
    private boolean isLatest(int shard) {
        return ArchiveState.of(metadata.state()).covers(joinedAt)
                && !metadata.state().shard(shard).chain().isRebuilding();
    }
}
