package dev.shardlog.indexer.log;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.CompletableFuture.failedFuture;

import dev.shardlog.cluster.ClusterState;
import dev.shardlog.cluster.Metadata;
import dev.shardlog.cluster.Partition;
import dev.shardlog.cluster.SnapshotPointers;
import dev.shardlog.documents.writes.AppliedEpochs;
import dev.shardlog.log.Chain;
import dev.shardlog.log.Gap;
import dev.shardlog.log.Segment;
import dev.shardlog.runtime.Failure;
import dev.shardlog.runtime.Loop;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The log as one replica reads it. If the log has lost writes that the replica has applied, their positions are given
 * again, and the replica would skip the new writes there. Its reads then fail with {@code GONE}, so that it is rebuilt.
 *
 * <p>Replicas may have applied different parts of what is now a {@link Gap}. So all cross it from one position: that of their
 * snapshot if it lies inside, since the log before it may be gone, and otherwise the gap's first. Any other replica is rebuilt.
 */
public final class UnbrokenLog implements LogSource {
    /** The link of a new epoch may be heard of after its first writes, so the one before is still checked. */
    private static final int EPOCHS_KEPT = 2;

    private final Loop loop;
    private final LogSource log;
    private final Metadata metadata;
    private final Partition partition;

    /** By shard and epoch, the position up to which this replica has read that epoch's writes. */
    private final Map<Integer, NavigableMap<Integer, Long>> reaches = new HashMap<>();

    /** By shard, where the replica's files ended, if they name no epoch. Each is compared with a tail instead. */
    private final Map<Integer, Long> unchecked = new TreeMap<>();

    private final Map<Integer, Failure> overruns = new HashMap<>();

    /** By shard, the ends of the gaps that this replica has crossed since it was opened. */
    private final Map<Integer, Set<Long>> crossed = new HashMap<>();

    private boolean asking;

    public UnbrokenLog(
            Loop loop,
            LogSource log,
            Metadata metadata,
            Partition partition,
            long[] opened,
            List<AppliedEpochs> epochs) {
        this.loop = loop;
        this.log = log;
        this.metadata = metadata;
        this.partition = partition;
        List<Integer> shards = partition.shards();
        for (int slot = 0; slot < opened.length; slot++) {
            reaches.put(shards.get(slot), epochs.get(slot).reaches(opened[slot]));
            if (opened[slot] > 0 && epochs.get(slot).last() == 0) {
                unchecked.put(shards.get(slot), opened[slot]);
            }
        }
    }

    /** Whether files that end at these positions have a write that the log has lost. */
    public static boolean hasLostAny(
            ClusterState state, List<Integer> shards, long[] positions, List<AppliedEpochs> epochs) {
        return IntStream.range(0, positions.length)
                .anyMatch(slot -> epochs.get(slot).reaches(positions[slot]).entrySet().stream()
                        .anyMatch(reach -> isGivenAgain(state, shards.get(slot), reach.getKey(), reach.getValue())));
    }

    private static boolean isGivenAgain(ClusterState state, int shard, int epoch, long next) {
        Chain chain = state.shard(shard).chain();
        Segment holder = chain.covering(next - 1);
        return holder != null && holder.id().epoch() > epoch && chain.gapAt(next - 1) == null;
    }

    @Override
    public CompletableFuture<Slice> read(int shard, long from, int maxBytes) {
        checkOpeningPositions();
        Failure known = overrunOf(shard);
        if (known != null) {
            // A read at the tail would wait, and gets would be answered meanwhile.
            return loop.sleep(Duration.ZERO).thenCompose(later -> failedFuture(known));
        }
        return log.read(shard, from, maxBytes).thenApply(slice -> {
            if (slice.isGap() && !mayCross(shard, from)) {
                throw new Gap(from, slice.next()).failure(shard);
            }
            if (slice.isGap()) {
                crossed.computeIfAbsent(shard, first -> new HashSet<>()).add(slice.next());
            }
            Failure overrun = overrunOf(shard);
            if (overrun != null) {
                throw overrun;
            }
            NavigableMap<Integer, Long> reach = reachOf(shard);
            if (slice.epoch() > 0) {
                reach.merge(slice.epoch(), slice.next(), Math::max);
            }
            if (reach.size() > EPOCHS_KEPT) {
                reach.pollFirstEntry();
            }
            return slice;
        });
    }

    /** Files that got beyond an earlier gap without crossing it may have its writes, so they count only if the snapshot is beyond it too. */
    private boolean mayCross(int shard, long from) {
        ClusterState state = metadata.state();
        long snapshot = SnapshotPointers.positionOf(state, partition.id(), shard);
        Set<Long> passed = crossed.getOrDefault(shard, Set.of());
        Chain chain = state.shard(shard).chain();
        Gap gap = chain.gapAt(from);
        return gap != null
                && from == Math.max(gap.from(), snapshot)
                && chain.gaps().stream()
                        .noneMatch(earlier ->
                                snapshot < earlier.to() && earlier.to() <= from && !passed.contains(earlier.to()));
    }

    private NavigableMap<Integer, Long> reachOf(int shard) {
        return requireNonNull(reaches.get(shard));
    }

    private @Nullable Failure overrunOf(int shard) {
        reachOf(shard).forEach((epoch, next) -> {
            if (isGivenAgain(metadata.state(), shard, epoch, next)) {
                noteOverrun(shard, next);
            }
        });
        return overruns.get(shard);
    }

    private void checkOpeningPositions() {
        if (!asking && !unchecked.isEmpty()) {
            asking = true;
            loop.after(
                    log.tails(List.copyOf(unchecked.keySet()))
                            .thenAccept(tails -> tails.forEach((shard, tail) -> {
                                Long opened = unchecked.remove(shard);
                                if (opened != null && opened > tail) {
                                    noteOverrun(shard, opened);
                                }
                            })),
                    () -> asking = false);
        }
    }

    private void noteOverrun(int shard, long next) {
        overruns.put(
                shard,
                new Failure(
                        Failure.Kind.GONE,
                        "the log of shard " + shard + " has lost the write at position " + (next - 1)
                                + ", which this replica has read"));
    }

    @Override
    public CompletableFuture<Map<Integer, Long>> tails(List<Integer> shards) {
        return log.tails(shards);
    }

    @Override
    public void hurry(int shard) {
        log.hurry(shard);
    }
}
