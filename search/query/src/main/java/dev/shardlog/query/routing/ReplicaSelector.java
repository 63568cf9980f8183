package dev.shardlog.query.routing;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;

import dev.shardlog.cluster.ClusterState;
import dev.shardlog.cluster.Economy;
import dev.shardlog.cluster.Layout;
import dev.shardlog.cluster.Member;
import dev.shardlog.cluster.Partition;
import dev.shardlog.query.messages.Bugs;
import dev.shardlog.query.messages.IndexerMessages;
import dev.shardlog.query.messages.Load;
import dev.shardlog.query.messages.StandingQueue;
import dev.shardlog.runtime.Done;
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
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Chooses among a partition's replicas, for requests that take about equally long. Each has one score: how much longer than usual a
 * request would take there. Another zone has a price, which a replica with no queue and no delay never reaches. A {@link Hedge} asks the
 * next when the first is late or refuses, and the loser is cancelled. See journal/one-pool-one-score.md.
 */
public final class ReplicaSelector {
    public static final Duration PATIENCE = Duration.ofSeconds(10);

    /** The label of a transient failure that the same request can avoid by going by the newer layout. */
    public static final String MOVED = "replicas_moved";

    /** How long the answer of a replica that may be up to date is awaited, before one that lags will do. */
    static final Duration FRESH_PATIENCE = Duration.ofSeconds(2);

    private static final Duration SHUN = Duration.ofMillis(500);
    private static final int FAILURES_TO_SHUN = 2;
    private static final int REQUESTS_PER_HEDGE = 10;

    /** Another zone is worth a wait of this, and of {@link #OTHER_ZONE_SHARE} of the usual time. */
    private static final long OTHER_ZONE_NS = Duration.ofMillis(2).toNanos();

    private static final double OTHER_ZONE_SHARE = 0.5;

    /** The share of the usual time that a request of ours adds. It keeps them from all going to one. */
    private static final double SHARE_PER_REQUEST = 0.25;

    /** Answers are late beyond this many times the usual time. */
    private static final double LATE_TIMES = 2;

    /** A replica that answers nothing for this many times the usual time, and the least delay of a hedge, has stopped. */
    private static final double SILENT_TIMES = 4;

    /** A replica must be this much quicker than the wait so far if it had a queue, is silent, or if the one that was asked answers too. */
    private static final double FAR_QUICKER_TIMES = 8;

    /** About how many recent answers the usual time covers. */
    private static final int MEMORY = 128;

    /** Makes the request; {@code again} is true once this replica has refused it, and the others have too or are long silent. */
    public interface Question<R> {
        Request<R> ask(boolean again);

        /** See {@link Hedge.Attempt#whenOverdue}. */
        default void whenOverdue(Runnable hurry) {}

        /** The partitions that it searches, if no replica answers it during their {@linkplain Outages outage}. */
        default List<IndexerMessages.Target> searched() {
            return List.of();
        }

        /** What takes the request back from a replica that has not begun it, if it can wait in a queue. */
        default @Nullable Request<Done> cancellation() {
            return null;
        }
    }

    private record Candidate(String name, double scoreNs) {}

    private final Access access;
    private final Loop loop;
    private final Network network;
    private final PeerHealth<String> health;
    private final Hedge<String> hedge;
    private final Map<String, ReplicaLoad> loads = new HashMap<>();
    private double usualNs;

    public ReplicaSelector(Access access, Network network) {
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

    public <R> CompletableFuture<R> any(List<String> replicas, Question<R> question) {
        return inOrder(access.metadata.state().layout(), byLoad(replicas), question);
    }

    /** Never 0. Should two gateways draw the same, a request that is cancelled by mistake only goes to its next replica. */
    public long drawTicket() {
        return loop.random().nextLong() | 1;
    }

    /** The best first. */
    public List<String> byLoad(List<String> replicas) {
        return byLoad(replicas, ownZone(access.metadata.state()));
    }

    /** For a request that needs a shard's latest writes. Where other zones read those from the bucket, the writer's has them first. */
    public <R> CompletableFuture<R> anyOf(int shard, Question<R> question) {
        ClusterState state = access.metadata.state();
        Member writer = Economy.isReadFromBucket(state, shard) ? state.ownerOf(shard) : null;
        String zone = writer == null ? ownZone(state) : writer.zone();
        return inOrder(state.layout(), byLoad(state.layout().replicasOf(shard), zone), question);
    }

    private String ownZone(ClusterState state) {
        return loadOf(access.node).listing(state).zone();
    }

    private List<String> byLoad(List<String> replicas, String zone) {
        ClusterState state = access.metadata.state();
        long nowNs = loop.nowNs();
        List<Candidate> all = new ArrayList<>(replicas.size());
        for (String name : replicas) {
            ReplicaLoad load = loadOf(name);
            all.add(new Candidate(
                    name,
                    isUsable(state, load)
                            ? scoreNs(load, load.listing(state).zone().equals(zone), nowNs)
                            : Double.MAX_VALUE));
        }
        Collections.shuffle(all, loop.random());
        all.sort((one, other) -> Double.compare(one.scoreNs(), other.scoreNs()));
        List<String> order = new ArrayList<>(all.size());
        all.forEach(candidate -> order.add(candidate.name()));
        return order;
    }

    private double scoreNs(ReplicaLoad load, boolean near, long nowNs) {
        double tripNs = OTHER_ZONE_NS + OTHER_ZONE_SHARE * usualNs;
        double delayNs = load.backlog(nowNs) * (double) StandingQueue.HEALTHY_WAIT.toNanos()
                + Math.max(0, load.slownessNs(nowNs) - LATE_TIMES * usualNs - OTHER_ZONE_NS);
        // Where nothing waits, our open requests are being served, and only choose between equals.
        double openNs = delayNs > 0
                ? load.unanswered() * SHARE_PER_REQUEST * usualNs
                : tripNs * load.unanswered() / (load.unanswered() + 2.0) / 2;
        return delayNs + openNs + (near ? 0 : tripNs);
    }

    /** The same order on every node, but for the replicas that are in doubt. */
    public List<String> byTurn(List<String> replicas, int turn) {
        ClusterState state = access.metadata.state();
        List<String> order = new ArrayList<>(replicas);
        Collections.rotate(order, turn);
        order.sort(Comparator.comparing(name -> !isUsable(state, loadOf(name))));
        return order;
    }

    /** The backlog of the least loaded of these replicas, or 0 unless all that are in service have lately reported an overload. */
    public double standingBacklog(List<String> replicas) {
        ClusterState state = access.metadata.state();
        long nowNs = loop.nowNs();
        double least = Double.MAX_VALUE;
        for (int i = 0; i < replicas.size() && least > 0; i++) {
            // One that is shunned or has stopped has no room to offer, but its refusals count.
            ReplicaLoad load = loadOf(replicas.get(i));
            double backlog = load.standingBacklog(nowNs);
            if (backlog > 1
                    || load.backlog(nowNs) > 1
                    || (load.silenceNs(nowNs)
                                    < loop.timings().longestReplicaHedge().toNanos()
                            && isUsable(state, load))) {
                least = Math.min(least, backlog);
            }
        }
        return least == Double.MAX_VALUE ? 0 : least;
    }

    /** @param planned the layout that the replicas were chosen by, which for a later round may be outdated already */
    public <R> CompletableFuture<R> inOrder(Layout planned, List<String> order, Question<R> question) {
        Asking<R> asking = new Asking<>(planned, order, question);
        return hedge.within(PATIENCE, stoppedLast(order), asking).exceptionally(error -> {
            asking.failed = true;
            Failure failure = Failure.of(error);
            if (asking.ending != null) {
                throw asking.ending;
            }
            if (!failure.isTransient()) {
                throw failure;
            }
            asking.noteSilence();
            throw haveMoved(order, planned)
                    ? moved(order)
                    : Failure.retryable("none of " + order + " can answer: " + failure.getMessage());
        });
    }

    /** A search keeps its order for all its rounds, and each would else wait for the same stopped replica. */
    private List<String> stoppedLast(List<String> order) {
        if (order.size() < 2 || !hasStopped(order.getFirst())) {
            return order;
        }
        return order.stream().sorted(Comparator.comparing(this::hasStopped)).toList();
    }

    private boolean hasStopped(String name) {
        return loadOf(name).silenceNs(loop.nowNs())
                > SILENT_TIMES * usualNs + loop.timings().replicaHedge().toNanos();
    }

    /** The attempts of one request. */
    private final class Asking<R> implements Hedge.Attempt<String, R> {
        private final List<String> order;
        private final Question<R> question;
        private final Layout planned;
        private final long startNs = loop.nowNs();
        private final List<String> open = new ArrayList<>(2);
        private boolean answered;
        boolean failed;

        /** Why replicas have refused it even as the last resort. */
        private @Nullable Map<String, String> lastRefusals;

        /** A transient failure that asking these replicas again would not mend. */
        @Nullable
        Failure ending;

        Asking(Layout planned, List<String> order, Question<R> question) {
            this.planned = planned;
            this.order = order;
            this.question = question;
        }

        @Override
        public CompletableFuture<R> ask(String name, boolean again) {
            return !again || question.searched().isEmpty()
                    ? askNow(name, again)
                    : access.outages
                            .over()
                            .thenCompose(over -> answered || failed
                                    ? failedFuture(new Failure(Failure.Kind.GONE, "the request has ended"))
                                    : askNow(name, true));
        }

        private CompletableFuture<R> askNow(String name, boolean again) {
            if (again && haveMoved(order, planned)) {
                return failedFuture(end(moved(order)));
            }
            boolean lastResort = again
                    && (loop.hasElapsed(startNs, FRESH_PATIENCE)
                            || open.stream().noneMatch(this::isUp));
            open.add(name);
            return send(name, question, lastResort).handle((answer, error) -> {
                open.remove(name);
                if (error == null) {
                    cancelLosers();
                    return answer;
                }
                Failure failure = Failure.of(error);
                if (answered && Load.isCancelled(failure)) {
                    throw end(failure);
                }
                if (lastResort && failure.isTransient() && !Load.isRefusal(failure) && !Load.isColdDrop(failure)) {
                    noteLastRefusal(name, failure.getMessage());
                }
                throw Load.isRefusal(failure) && open.isEmpty() && (again || standingBacklog(order) > 1)
                        ? end(failure)
                        : failure;
            });
        }

        void noteSilence() {
            open.forEach(name -> noteLastRefusal(name, "no answer in time"));
        }

        private void noteLastRefusal(String name, String why) {
            Map<String, String> refusals = lastRefusals == null ? new TreeMap<>() : lastRefusals;
            lastRefusals = refusals;
            refusals.put(name, why);
            if (!answered && order.stream().allMatch(each -> refusals.containsKey(each) || open.contains(each))) {
                question.searched().forEach(target -> access.outages.suspect(target.partition(), refusals));
            }
        }

        private void cancelLosers() {
            Request<Done> cancellation = answered || open.isEmpty() ? null : question.cancellation();
            answered = true;
            if (cancellation != null) {
                open.forEach(loser -> loop.detach(call(loser, cancellation)));
            }
        }

        @Override
        public boolean failsByLosing() {
            return false;
        }

        @Override
        public boolean isBusy(String name) {
            // If all are slow, hedges would multiply the work just when there is no time for it.
            long nowNs = loop.nowNs();
            ReplicaLoad load = loadOf(name);
            double waitedNs = (double) (nowNs - startNs);
            boolean isNoBetter = load.lastBacklog() > 0
                    || (load.isBeingTried()
                            && load.silenceNs(nowNs)
                                    > loop.timings().replicaHedge().toNanos())
                    || (load.hasAnsweredSince(startNs)
                            && loadOf(order.getFirst()).hasAnsweredSince(startNs));
            return load.backlog(nowNs) > 1
                    || (load.isBeingTried() && 2 * load.slownessNs(nowNs) > waitedNs)
                    || (isNoBetter && load.unanswered() > 0 && FAR_QUICKER_TIMES * load.slownessNs(nowNs) > waitedNs);
        }

        @Override
        public boolean isBehind(String name) {
            ReplicaLoad load = loadOf(name);
            return load.lastBacklog() > (load.hasAnsweredSince(startNs) ? 0 : 1);
        }

        @Override
        public void whenOverdue(Runnable hurry) {
            question.whenOverdue(hurry);
        }

        private boolean isUp(String name) {
            return loadOf(name).listing(access.metadata.state()).isUp();
        }

        /** A hedge ends only on a failure that is not transient. */
        private Failure end(Failure failure) {
            ending = failure;
            return new Failure(Failure.Kind.GONE, failure.getMessage());
        }
    }

    public <R> CompletableFuture<R> call(String indexer, Request<R> request) {
        Member member = loadOf(indexer).listing(access.metadata.state()).member();
        return member == null
                ? failedFuture(Failure.retryable(indexer + " has not started"))
                : network.call(member.address(), request, PATIENCE);
    }

    /** It may run in a timer, where a bug would stop the node. That fails only this request. */
    private <R> CompletableFuture<R> send(String name, Question<R> question, boolean again) {
        ReplicaLoad load = loadOf(name);
        long askedNs = loop.nowNs();
        load.asked();
        return completedFuture(again)
                .thenCompose(repeated -> call(name, question.ask(repeated)))
                .handle((answer, error) -> {
                    if (error != null) {
                        Failure failure = Bugs.contain("asking " + name, error);
                        load.failed(askedNs, failure);
                        throw failure;
                    }
                    load.answered(askedNs);
                    usualNs += (loop.nowNs() - askedNs - usualNs) / MEMORY;
                    if (answer instanceof IndexerMessages.WithLoad loaded) {
                        load.report(loaded.load());
                    }
                    return answer;
                });
    }

    private static Failure moved(List<String> replicas) {
        return Failure.retryable("the replicas have moved from " + replicas).as(MOVED);
    }

    private boolean haveMoved(List<String> replicas, Layout planned) {
        List<Partition> now = access.metadata.state().layout().partitions();
        return planned.partitions().stream()
                .filter(partition -> partition.replicas().containsAll(replicas))
                .anyMatch(before -> now.stream()
                        .noneMatch(after ->
                                after.id() == before.id() && after.replicas().equals(before.replicas())));
    }

    private boolean isUsable(ClusterState state, ReplicaLoad load) {
        if (!health.trusts(load.name)) {
            return false;
        }
        ReplicaLoad.Listing listing = load.listing(state);
        if (!listing.isUp()) {
            health.suspect(load.name, "the metadata has it as down");
        }
        return listing.isUp() && !listing.stopping();
    }

    private ReplicaLoad loadOf(String name) {
        return loads.computeIfAbsent(name, unseen -> new ReplicaLoad(loop, unseen));
    }
}
