package dev.shardlog.cluster.backends;

import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.shardlog.cluster.ClusterState;
import dev.shardlog.cluster.CopyCommand;
import dev.shardlog.cluster.ElapsedTime;
import dev.shardlog.cluster.LogArchive;
import dev.shardlog.cluster.Member;
import dev.shardlog.cluster.Metadata;
import dev.shardlog.cluster.Role;
import dev.shardlog.cluster.backends.StoredTails.Released;
import dev.shardlog.log.Chain;
import dev.shardlog.log.ChainReader;
import dev.shardlog.log.Mark;
import dev.shardlog.log.Segment;
import dev.shardlog.loglet.Backend;
import dev.shardlog.loglet.Fitness;
import dev.shardlog.loglet.Placement;
import dev.shardlog.loglet.ReleasedLog;
import dev.shardlog.loglet.SegmentId;
import dev.shardlog.loglet.Survey;
import dev.shardlog.runtime.Done;
import dev.shardlog.runtime.Failure;
import dev.shardlog.runtime.Loop;
import dev.shardlog.runtime.Network;
import dev.shardlog.runtime.Presence;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** What is released on brokers, by recorded ends, and for an open segment by its writer's mark or its {@link StoredTails}, so that either may be away. */
public final class BrokersLog implements ReleasedLog {
    private static final Duration PATIENCE = Duration.ofSeconds(1);

    private final Loop loop;
    private final Network network;
    private final Metadata metadata;
    private final Function<String, Backend> backends;
    private final SpareRoom room;
    private final SpareRuns runs;
    private final ArchivedChains archived = new ArchivedChains();
    private Map<SegmentId, Long> tails = Map.of();
    private long tailsVersion;

    public BrokersLog(
            Loop loop, Network network, Metadata metadata, Presence presence, Function<String, Backend> backends) {
        this.loop = loop;
        this.network = network;
        this.metadata = metadata;
        this.backends = backends;
        this.room = new SpareRoom(loop, metadata, LogArchive::isKept);
        this.runs = new SpareRuns(loop, metadata, presence);
        metadata.onChange(() -> archived.observe(metadata.state()));
    }

    @Override
    public long run() {
        return runs.own();
    }

    @Override
    public List<Long> runs() {
        return runs.all();
    }

    @Override
    public boolean isOnRecord(SegmentId id) {
        return archived.chainOf(id.shard(), metadata.state()).segments().reversed().stream()
                .anyMatch(segment -> segment.storedAs().equals(id));
    }

    @Override
    public Duration elapsed() {
        return Duration.ofMillis(ElapsedTime.millis(metadata.state()));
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
    public CompletableFuture<Parts> partsOf(int shard) {
        Member owner = ifCopying(shard).ownerOf(shard);
        CompletableFuture<Optional<Released>> mark = owner == null
                ? completedFuture(Optional.empty())
                : ifAnswered(network.call(owner.address(), new StoredTails.AskMark(shard), PATIENCE));
        CompletableFuture<Optional<ClusterState>> synced = metadata.reachable()
                ? ifAnswered(loop.within(PATIENCE, "reading the metadata", metadata.sync()))
                : completedFuture(Optional.empty());
        return mark.thenCombine(synced, (told, fresh) -> {
            ClusterState state = ifCopying(shard);
            Chain chain = state.shard(shard).chain();
            return new Parts(
                    chain.segments().stream()
                            .filter(segment -> LogArchive.isCopied(state, segment))
                            .map(segment ->
                                    partOf(segment, told.map(Released::mark).orElse(null)))
                            .toList(),
                    fresh.isPresent()
                            && (chain.unended().stream()
                                            .noneMatch(segment -> state.backend(segment.backend())
                                                            .servedBy()
                                                    == Role.BROKER)
                                    || told.filter(latest -> latest.isIn(chain)).isPresent()));
        });
    }

    private static <T> CompletableFuture<Optional<T>> ifAnswered(CompletableFuture<T> call) {
        return call.thenApply(Optional::of).exceptionally(error -> {
            var _ = Failure.of(error);
            return Optional.empty();
        });
    }

    @Override
    public CompletableFuture<Fitness> fitness() {
        return backends.apply(LogArchive.BACKEND).fitness();
    }

    @Override
    public List<Part> agedOf(int shard) {
        return isLatest(shard) && obstacle().isEmpty()
                ? LogArchive.aged(metadata.state(), shard).stream()
                        .map(segment -> partOf(segment, null))
                        .toList()
                : List.of();
    }

    @Override
    public Part remainsOf(Survey.Left left) {
        return new Part(
                left.id(),
                left.length(),
                backends.apply(metadata.state().backend(left.backend()).name()).loglet(left.id(), left.placement()));
    }

    @Override
    public Part copyOn(String backend, SegmentId id, Placement placement, long length) {
        ClusterState state = ifCopying(id.shard(), room.lackingForDrain(metadata.state(), backend));
        return new Part(
                id, length, backends.apply(state.backend(backend).name()).loglet(id, placement));
    }

    @Override
    public CompletableFuture<Done> replaceBySpare(SegmentId id, long asOf) {
        return metadata.commit(new CopyCommand.AdoptSpare(id, asOf)).thenApply(state -> Done.DONE);
    }

    private Part partOf(Segment segment, @Nullable Mark mark) {
        ClusterState state = metadata.state();
        if (tailsVersion != state.version()) {
            tailsVersion = state.version();
            tails = StoredTails.recordedIn(state);
        }
        Segment.End end = segment.end();
        return new Part(
                segment.storedAs(),
                end != null
                        ? end.length()
                        : Math.max(
                                tails.getOrDefault(segment.id(), 0L),
                                segment.offsetOf(ChainReader.readableUntil(segment, mark))),
                backends.apply(segment.backend()).loglet(segment.storedAs(), segment.placement()));
    }

    private ClusterState ifCopying(int shard) {
        return ifCopying(shard, obstacle());
    }

    private ClusterState ifCopying(int shard, Optional<String> obstacle) {
        if (!isLatest(shard)) {
            throw Failure.retryable("the metadata may not be the latest");
        }
        obstacle.ifPresent(why -> {
            throw Failure.retryable(why);
        });
        return metadata.state();
    }

    /** Old metadata would use segment ids again. The archive takes this run's record only if the metadata is not old. */
    private boolean isLatest(int shard) {
        return runs.isOwnArchived() && !metadata.state().shard(shard).chain().isRebuilding();
    }
}
