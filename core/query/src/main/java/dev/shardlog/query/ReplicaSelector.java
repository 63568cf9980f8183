package dev.shardlog.query;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;

import dev.shardlog.cluster.ClusterState;
import dev.shardlog.cluster.Layout;
import dev.shardlog.cluster.Member;
import dev.shardlog.cluster.Partition;
import dev.shardlog.runtime.Failure;
import dev.shardlog.runtime.Hedge;
import dev.shardlog.runtime.Loop;
import dev.shardlog.runtime.Network;
import dev.shardlog.runtime.PeerHealth;
import dev.shardlog.runtime.Request;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/**
 * Chooses among a partition's replicas, for requests that take about equally long. It prefers its own zone, leaves that
 * when the replicas there have a backlog, and avoids one that is much slower than another. A {@link Hedge} asks the next
 * when the first is silent or refuses.
 */
final class ReplicaSelector {
    static final Duration PATIENCE = Duration.ofSeconds(10);

    /** The label of a transient failure that the same request can avoid by going by the newer layout. */
    static final String MOVED = "replicas_moved";

    private static final Duration SHUN = Duration.ofMillis(500);
    private static final int FAILURES_TO_SHUN = 2;
    private static final int REQUESTS_PER_HEDGE = 10;

    /** The backlog that is worth the trip to another zone. */
    private static final double OTHER_ZONE = 0.5;

    /** What a request of ours adds to a backlog, until an answer tells better. It keeps them from all going to one. */
    private static final double BACKLOG_PER_REQUEST = 0.05;

    private static final long NOTICEABLE_NS = Duration.ofMillis(2).toNanos();

    /** Makes the request; {@code again} is true once this replica has refused it and the others have been asked. */
    interface Question<R> {
        Request<R> ask(boolean again);
    }

    /** @param cost in the units of a backlog */
    private record Candidate(String name, ReplicaLoad load, double cost) {}

    private final Access access;
    private final Loop loop;
    private final Network network;
    private final PeerHealth<String> health;
    private final Hedge<String> hedge;
    private final Map<String, ReplicaLoad> loads = new HashMap<>();

    ReplicaSelector(Access access, Network network) {
        this.access = access;
        this.loop = access.loop;
        this.network = network;
        // A replica that is shunned for long leaves its load to the others, so relapses add no time.
        this.health = new PeerHealth<>(loop, new PeerHealth.Policy(PATIENCE, FAILURES_TO_SHUN, SHUN, SHUN, SHUN));
        this.hedge = new Hedge<>(
                loop,
                new Hedge.Policy(
                        loop.timings().replicaHedge(),
                        loop.timings().longestReplicaHedge(),
                        REQUESTS_PER_HEDGE,
                        Duration.ofMillis(100),
                        Duration.ofMillis(1500)),
                health);
    }

    <R> CompletableFuture<R> any(List<String> replicas, Question<R> question) {
        return inOrder(byLoad(replicas), question);
    }

    /** The best first. */
    List<String> byLoad(List<String> replicas) {
        ClusterState state = access.metadata.state();
        String zone = state.zoneOf(access.node);
        long nowNs = loop.nowNs();
        List<Candidate> all = new ArrayList<>(replicas.size());
        for (String name : replicas) {
            ReplicaLoad load = loadOf(name);
            double backlog = load.load(nowNs).backlog();
            double cost = (backlog < OTHER_ZONE ? 0 : backlog + BACKLOG_PER_REQUEST * load.unanswered())
                    + (state.zoneOf(name).equals(zone) ? 0 : OTHER_ZONE);
            all.add(new Candidate(name, load, isUsable(state, name) ? cost : Double.MAX_VALUE));
        }
        Collections.shuffle(all, loop.random());
        all.sort(Comparator.comparingDouble(Candidate::cost));
        // Only a clear difference counts, or every gateway would send all to the one that was quickest a moment ago.
        if (all.size() > 1
                && all.get(0).cost() == all.get(1).cost()
                && all.get(0).load().expectedNs(nowNs) > 2 * all.get(1).load().expectedNs(nowNs) + NOTICEABLE_NS) {
            Collections.swap(all, 0, 1);
        }
        List<String> order = new ArrayList<>(all.size());
        all.forEach(candidate -> order.add(candidate.name()));
        return order;
    }

    /** The same order on every node, but for the replicas that are in doubt. */
    List<String> byTurn(List<String> replicas, int turn) {
        ClusterState state = access.metadata.state();
        List<String> order = new ArrayList<>(replicas);
        Collections.rotate(order, turn);
        order.sort(Comparator.comparing(name -> !isUsable(state, name)));
        return order;
    }

    /** The share of the requests that even the least loaded of these replicas cannot take. */
    double excess(List<String> replicas) {
        ClusterState state = access.metadata.state();
        long nowNs = loop.nowNs();
        double least = Double.MAX_VALUE;
        for (int i = 0; i < replicas.size() && least > 0; i++) {
            if (isUsable(state, replicas.get(i))) {
                least = Math.min(least, loadOf(replicas.get(i)).load(nowNs).excess());
            }
        }
        return least == Double.MAX_VALUE ? 0 : least;
    }

    <R> CompletableFuture<R> inOrder(List<String> order, Question<R> question) {
        Layout planned = access.metadata.state().layout();
        return hedge.within(PATIENCE, order, (name, again) -> {
                    if (again && haveMoved(order, planned)) {
                        return failedFuture(new Failure(Failure.Kind.GONE, "its replicas have moved").as(MOVED));
                    }
                    return ask(name, question, again);
                })
                .exceptionally(error -> {
                    Failure failure = Failure.of(error);
                    throw failure.isTransient() || failure.label().equals(MOVED)
                            ? Failure.retryable("none of " + order + " can answer: " + failure.getMessage())
                                    .as(failure.label())
                            : failure;
                });
    }

    <R> CompletableFuture<R> call(String indexer, Request<R> request) {
        Member member = access.metadata.state().members().get(indexer);
        return member == null
                ? failedFuture(Failure.retryable(indexer + " has not started"))
                : network.call(member.address(), request, PATIENCE);
    }

    /** It may run in a timer, where a bug would stop the node. That fails only this request. */
    private <R> CompletableFuture<R> ask(String name, Question<R> question, boolean again) {
        ReplicaLoad load = loadOf(name);
        long askedNs = loop.nowNs();
        load.asked();
        return completedFuture(again)
                .thenCompose(repeated -> call(name, question.ask(repeated)))
                .handle((answer, error) -> {
                    if (error != null) {
                        load.failed();
                        throw Bugs.contain("asking " + name, error);
                    }
                    load.answered(askedNs);
                    if (answer instanceof IndexerMessages.WithLoad loaded) {
                        load.report(loaded.load());
                    }
                    return answer;
                });
    }

    private boolean haveMoved(List<String> replicas, Layout planned) {
        List<Partition> now = access.metadata.state().layout().partitions();
        return planned.partitions().stream()
                .filter(partition -> partition.replicas().containsAll(replicas))
                .anyMatch(before -> now.stream()
                        .noneMatch(after ->
                                after.id() == before.id() && after.replicas().equals(before.replicas())));
    }

    private boolean isUsable(ClusterState state, String name) {
        Member member = state.members().get(name);
        if ((member == null || !member.up()) && health.trusts(name)) {
            health.suspect(name, "the metadata has it as down");
        }
        return health.trusts(name);
    }

    private ReplicaLoad loadOf(String name) {
        return loads.computeIfAbsent(name, unseen -> new ReplicaLoad(loop));
    }
}
