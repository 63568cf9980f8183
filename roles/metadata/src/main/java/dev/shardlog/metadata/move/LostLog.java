package dev.shardlog.metadata.move;

import dev.shardlog.cluster.ChainCommand;
import dev.shardlog.cluster.ClusterState;
import dev.shardlog.cluster.Command;
import dev.shardlog.cluster.Member;
import dev.shardlog.cluster.Metadata;
import dev.shardlog.cluster.Partition;
import dev.shardlog.cluster.SnapshotPointers;
import dev.shardlog.cluster.backends.AskFurthest;
import dev.shardlog.cluster.backends.CommitReplicas;
import dev.shardlog.log.Chain;
import dev.shardlog.log.Hole;
import dev.shardlog.log.Segment;
import dev.shardlog.loglet.Missing;
import dev.shardlog.loglet.Registry;
import dev.shardlog.loglet.SegmentId;
import dev.shardlog.runtime.Done;
import dev.shardlog.runtime.Failure;
import dev.shardlog.runtime.Futures;
import dev.shardlog.runtime.Loop;
import dev.shardlog.runtime.Network;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Lets the indexers go on without the part of the log that a move leaves behind. They save what they have applied of it. What none has
 * applied becomes a {@link Hole}.
 */
final class LostLog {
    private static final Duration COMMIT_PATIENCE = Duration.ofSeconds(30);
    private static final Duration PAUSE = Duration.ofMillis(500);

    private final Loop loop;
    private final Network network;
    private final Metadata metadata;
    private final Map<Integer, List<Missing>> byShard;

    LostLog(Loop loop, Network network, Metadata metadata, List<Missing> missing) {
        this.loop = loop;
        this.network = network;
        this.metadata = metadata;
        this.byShard = missing.stream()
                .collect(Collectors.groupingBy(each -> each.segment().shard()));
    }

    /** It may be repeated. */
    CompletableFuture<Done> accept(ClusterState state) {
        return commitReplicas(state)
                .thenCompose(saved -> Futures.all(byShard.keySet().stream()
                        .filter(shard ->
                                state.format() >= Hole.LEVEL && !state.layout().isEmpty())
                        .map(shard -> furthestApplied(state, shard).thenCompose(applied -> giveUpFrom(shard, applied)))
                        .toList()))
                .thenApply(all -> Done.DONE);
    }

    /** An indexer that crashed before its next snapshot could not replay the lost part. */
    private CompletableFuture<?> commitReplicas(ClusterState state) {
        return Futures.all(state.layout()
                .all()
                .filter(partition -> byShard.keySet().stream().anyMatch(partition::has))
                .flatMap(partition -> keepersOf(state, partition))
                .distinct()
                .map(this::commitOn)
                .toList());
    }

    /** One that is down may only be paused or cut off, so it counts unless another replica is up. */
    private static Stream<Member> keepersOf(ClusterState state, Partition partition) {
        List<Member> holders = partition.holders().stream()
                .flatMap(name -> Stream.ofNullable(state.members().get(name)))
                .filter(holder -> holder.liveness() != Registry.Liveness.LOST)
                .toList();
        boolean isServed = holders.stream()
                .anyMatch(holder -> holder.up() && partition.replicas().contains(holder.name()));
        return holders.stream().filter(holder -> holder.up() || !isServed);
    }

    private CompletableFuture<Done> commitOn(Member indexer) {
        return network.call(indexer.address(), new CommitReplicas(), COMMIT_PATIENCE)
                .exceptionally(error -> {
                    throw Failure.unknown(
                            indexer.name() + " may have the last copy of lost writes, and has not saved them: "
                                    + Failure.of(error).getMessage() + ". Start it if it is down, or declare it lost.");
                });
    }

    /** A copy that does not open may yet have everything, and so counts as beyond all. */
    private CompletableFuture<Long> furthestApplied(ClusterState state, int shard) {
        return Futures.all(keepersOf(state, state.layout().partitionOf(shard))
                        .map(indexer -> appliedOn(indexer, shard))
                        .toList())
                .thenApply(all -> all.stream().reduce(0L, Math::max));
    }

    private CompletableFuture<Long> appliedOn(Member indexer, int shard) {
        long beganNs = loop.nowNs();
        return loop.retry(
                        PAUSE,
                        () -> !loop.hasElapsed(beganNs, COMMIT_PATIENCE),
                        () -> network.call(indexer.address(), new AskFurthest(shard), COMMIT_PATIENCE))
                .exceptionally(error -> {
                    var _ = Failure.of(error);
                    return Long.MAX_VALUE;
                });
    }

    private CompletableFuture<?> giveUpFrom(int shard, long applied) {
        long beganNs = loop.nowNs();
        return loop.retry(
                PAUSE,
                () -> !loop.hasElapsed(beganNs, COMMIT_PATIENCE),
                () -> metadata.sync().thenCompose(state -> {
                    List<Hole> holes = holesFrom(
                            state.shard(shard).chain(),
                            byShard.getOrDefault(shard, List.of()),
                            Math.max(applied, SnapshotPointers.leastPositionOf(state, shard)));
                    return holes.isEmpty()
                            ? CompletableFuture.completedFuture(state)
                            : metadata.commit(new Command.Noted(
                                    "accepted the loss of writes of shard " + shard + " between positions "
                                            + holes.getFirst().from() + " and "
                                            + (holes.getLast().to() - 1),
                                    new ChainCommand.GiveUp(shard, holes)));
                }));
    }

    /** There are none if the takeover that they bring about would wait for a lost part itself. */
    private static List<Hole> holesFrom(Chain chain, List<Missing> missing, long position) {
        Map<SegmentId, List<Missing>> bySegment = missing.stream().collect(Collectors.groupingBy(Missing::segment));
        List<Segment> old = chain.beforeNewestCheckpoint();
        if (chain.kept().skip(old.size()).map(Segment::storedAs).anyMatch(bySegment::containsKey)) {
            return List.of();
        }
        return old.stream()
                .flatMap(segment -> bySegment.getOrDefault(segment.storedAs(), List.of()).stream()
                        .map(each -> Hole.of(segment, each, chain.epoch() + 1).within(position, Long.MAX_VALUE)))
                .filter(hole -> !hole.isEmpty())
                .toList();
    }
}
