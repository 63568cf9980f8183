package dev.shardlog.query.routing;

import dev.shardlog.cluster.ClusterState;
import dev.shardlog.cluster.Command;
import dev.shardlog.cluster.Member;
import dev.shardlog.cluster.Partition;
import dev.shardlog.query.messages.IndexerMessages;
import dev.shardlog.runtime.Done;
import dev.shardlog.runtime.Failure;
import dev.shardlog.runtime.Futures;
import dev.shardlog.runtime.Loop;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Carries out refreshes, in two steps: replicas {@linkplain #reach reach} some positions, and only then do those
 * {@linkplain #bind bind} searches. So in a backlog the caller waits, and no search does. It lives on a loop.
 */
public final class Refresher {
    /** With two, searches outlive the loss of either. */
    private static final int REPLICAS = 2;

    /** The second replica gets as long again as the first took, and at least this. One that is stuck must hold up nobody. */
    private static final Duration LEAST_GRACE = Duration.ofMillis(100);

    private final Access access;
    private final Loop loop;
    private final ReplicaSelector indexers;
    /** By name. The tails that one index has reached may lie beyond the backlog of another. */
    private final Map<String, Map<Integer, Long>> nextTails = new TreeMap<>();

    private CompletableFuture<Done> committing = Done.now();
    private @Nullable CompletableFuture<Done> nextCommit;

    public Refresher(Access access) {
        this.access = access;
        this.loop = access.loop;
        this.indexers = new ReplicaSelector(access, access.network);
    }

    /** Completes once replicas of these shards can search every write to these names below these tails. No names stand for all. It changes nothing. */
    public CompletableFuture<Done> reach(Collection<String> names, Map<Integer, Long> tails, Duration patience) {
        return access.persist(patience, () -> {
            ClusterState state = access.metadata.state();
            List<String> indexes = Refreshes.boundBy(state, names);
            List<CompletableFuture<Done>> groups = new ArrayList<>();
            targetsByReplicas(state, tails)
                    .forEach((replicas, targets) -> groups.add(
                            new Quorum(state, replicas, new IndexerMessages.AwaitSearchable(targets, indexes)).ask()));
            return Futures.all(groups).thenApply(all -> Done.DONE);
        });
    }

    /** Makes every later search of these indexes reflect these tails. Calls that come during one commit share the next. */
    public CompletableFuture<Done> bind(Collection<String> indexes, Map<Integer, Long> tails) {
        for (String index : indexes) {
            Map<Integer, Long> own = nextTails.computeIfAbsent(index, first -> new TreeMap<>());
            tails.forEach((shard, tail) -> own.merge(shard, tail, Math::max));
        }
        if (nextCommit == null) {
            nextCommit =
                    committing.handleAsync((done, error) -> Done.DONE, loop).thenCompose(idle -> commit());
        }
        return nextCommit;
    }

    private CompletableFuture<Done> commit() {
        Map<String, Map<Integer, Long>> tails = new TreeMap<>(nextTails);
        nextTails.clear();
        nextCommit = null;
        committing = access.persist(
                () -> access.metadata.sync().thenCompose(state -> commit(Refreshes.raising(state, tails))));
        return committing;
    }

    /** Floors that come to bind every index must have been reached by every index. */
    private CompletableFuture<Done> commit(Command.Put raising) {
        Map<Integer, Long> common = Refreshes.commonIn(raising);
        return raising.writes().isEmpty()
                ? Done.now()
                : (common.isEmpty() ? Done.now() : reach(List.of(), common, Duration.ZERO))
                        .thenCompose(reached -> access.metadata.commit(raising).exceptionally(Access::retryConflict))
                        .thenApply(state -> Done.DONE);
    }

    private static Map<List<String>, List<IndexerMessages.Target>> targetsByReplicas(
            ClusterState state, Map<Integer, Long> tails) {
        Map<List<String>, List<IndexerMessages.Target>> targets = new LinkedHashMap<>();
        for (Partition partition : state.layout().partitions()) {
            if (partition.shards().stream().anyMatch(tails::containsKey)) {
                targets.computeIfAbsent(partition.replicas(), names -> new ArrayList<>())
                        .add(IndexerMessages.Target.of(partition, shard -> tails.getOrDefault(shard, 0L)));
            }
        }
        return targets;
    }

    /** Asks all replicas of some partitions at once, and counts their answers. */
    private final class Quorum {
        private final List<String> replicas;
        private final IndexerMessages.AwaitSearchable request;
        private final CompletableFuture<Done> result = new CompletableFuture<>();
        private final long startNs = loop.nowNs();

        /** Those that are up and have not answered. */
        private final List<String> expected = new ArrayList<>();

        private int reached;
        private int failed;

        Quorum(ClusterState state, List<String> replicas, IndexerMessages.AwaitSearchable request) {
            this.replicas = replicas;
            this.request = request;
            for (String name : replicas) {
                Member member = state.members().get(name);
                if (member != null && member.up()) {
                    expected.add(name);
                }
            }
        }

        CompletableFuture<Done> ask() {
            for (String name : replicas) {
                loop.when(indexers.call(name, request), done -> hear(name, null), failure -> hear(name, failure));
            }
            return result;
        }

        private void hear(String name, @Nullable Failure failure) {
            expected.remove(name);
            reached += failure == null ? 1 : 0;
            if (reached >= REPLICAS || (reached > 0 && expected.isEmpty())) {
                result.complete(Done.DONE);
            } else if (failure == null) {
                long graceNs = Math.max(LEAST_GRACE.toNanos(), loop.nowNs() - startNs);
                loop.schedule(Duration.ofNanos(graceNs), () -> result.complete(Done.DONE));
            } else if (++failed == replicas.size()) {
                result.completeExceptionally(Failure.retryable(
                        "none of " + replicas + " can search the latest writes yet: " + failure.getMessage()));
            }
        }
    }
}
