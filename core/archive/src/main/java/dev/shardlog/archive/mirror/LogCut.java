package dev.shardlog.archive.mirror;

import dev.shardlog.cluster.ClusterState;
import dev.shardlog.cluster.Member;
import dev.shardlog.cluster.MirrorMark;
import dev.shardlog.cluster.backends.StoredTails;
import dev.shardlog.log.Chain;
import dev.shardlog.log.ChainReader;
import dev.shardlog.log.Segment;
import dev.shardlog.protocol.ShardSet;
import dev.shardlog.runtime.Done;
import dev.shardlog.runtime.Failure;
import dev.shardlog.runtime.Futures;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;

/**
 * A state, and after it an end for each shard, as its owner and the metadata agree on it. So the log has all that the state refers to,
 * and every write that was acknowledged before the state was asked for.
 */
final class LogCut {
    private static final Duration PATIENCE = Duration.ofSeconds(1);
    private static final Duration PAUSE = Duration.ofMillis(50);
    private static final int ATTEMPTS = 40;

    private final MirrorContext context;
    private final ClusterState state;
    private final Map<Integer, MirrorMark.Log> logs = new TreeMap<>();

    private LogCut(MirrorContext context, ClusterState state) {
        this.context = context;
        this.state = state;
    }

    /** By shard. It fails if some shard has no owner that answers. */
    static CompletableFuture<List<MirrorMark.Log>> after(MirrorContext context, ClusterState state) {
        int[] left = {ATTEMPTS};
        return context.loop().retry(PAUSE, () -> --left[0] > 0, new LogCut(context, state)::ask);
    }

    private CompletableFuture<List<MirrorMark.Log>> ask() {
        Map<Integer, StoredTails.Released> told = new TreeMap<>();
        return Futures.all(
                        missing().stream().map(shard -> askOwner(shard, told)).toList())
                .thenCompose(asked -> context.metadata().sync())
                .thenApply(fresh -> {
                    told.forEach((shard, released) ->
                            take(shard, released, fresh.shard(shard).chain()));
                    if (!missing().isEmpty()) {
                        throw Failure.retryable("no writer confirms the end of shards " + ShardSet.format(missing()));
                    }
                    return List.copyOf(logs.values());
                });
    }

    private List<Integer> missing() {
        return state.shardNumbers().stream()
                .filter(shard -> !logs.containsKey(shard))
                .toList();
    }

    private CompletableFuture<Done> askOwner(int shard, Map<Integer, StoredTails.Released> told) {
        Member owner = context.metadata().state().ownerOf(shard);
        return owner == null
                ? Done.now()
                : context.network()
                        .call(owner.address(), new StoredTails.AskMark(shard), PATIENCE)
                        .handle((released, error) -> {
                            if (error == null) {
                                told.put(shard, released);
                            } else {
                                var _ = Failure.of(error);
                            }
                            return Done.DONE;
                        });
    }

    private void take(int shard, StoredTails.Released released, Chain fresh) {
        Segment open = fresh.open();
        if (open == null || fresh.isRebuilding() || !released.isIn(fresh)) {
            return;
        }
        // The state's consumers and jobs may still need what has been trimmed since.
        List<Segment> trimmed = state.shard(shard).chain().segments().stream()
                .takeWhile(segment ->
                        segment.id().compareTo(fresh.segments().getFirst().id()) < 0)
                .toList();
        if (state.shard(shard).chain().isRebuilding() || trimmed.stream().anyMatch(segment -> segment.end() == null)) {
            throw Failure.conflict("the chain of shard " + shard + " has just been replaced");
        }
        logs.put(
                shard,
                new MirrorMark.Log(
                        new Chain(
                                fresh.epoch(),
                                fresh.copies(),
                                Stream.concat(trimmed.stream(), fresh.segments().stream())
                                        .toList()),
                        open.checkpointed() ? open.offsetOf(ChainReader.readableUntil(open, released.mark())) : 0));
    }
}
