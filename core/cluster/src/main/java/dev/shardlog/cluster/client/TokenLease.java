package dev.shardlog.cluster.client;

import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.shardlog.cluster.ClusterState;
import dev.shardlog.cluster.Member;
import dev.shardlog.cluster.Revocation;
import dev.shardlog.cluster.Role;
import dev.shardlog.cluster.Seen;
import dev.shardlog.cluster.ServingNodes;
import dev.shardlog.cluster.feed.MetadataProtocol.Knock;
import dev.shardlog.runtime.Done;
import dev.shardlog.runtime.Failure;
import dev.shardlog.runtime.Futures;
import dev.shardlog.runtime.Loop;
import dev.shardlog.runtime.Network;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Bounds how long a writer or an indexer can miss a revocation. It serves named tokens only for a term after it last made sure
 * that it lacks none: by the metadata's leader, or else by its peers, so that an outage of the metadata stops no write.
 *
 * <p>Peers count if most writers, indexers and brokers answer, leaving out those that are surely gone, and the cluster cannot be taking orders out of this node's reach.
 * An order needs a writer or an indexer and most members, so it is enough that either is not silent.
 */
final class TokenLease {
    /** In calls to the metadata, which may take two seconds. */
    private static final int TERM_CALLS = 15;

    /** A call may fail early once, with a dial that an earlier call began. */
    private static final int KNOCKS = 3;

    /**
     * @param seen null if it has not told its state
     * @param answered whether it has at least said that it has not joined, and so takes no orders
     * @param closed whether nothing listens at its address
     */
    private record Reply(Member node, @Nullable Seen seen, boolean answered, boolean closed) {
        boolean serves() {
            return ServingNodes.serves(node.role());
        }

        /** One that was down before is not waited for. */
        boolean mayTakeOrders() {
            return serves() && node.up() && !answered && !closed;
        }

        /** A split can give either sign alone. That does no harm while all who could take an order answer. */
        boolean isGone(boolean allServingAnswer) {
            return seen == null && (allServingAnswer ? closed || !node.up() : closed && !node.up());
        }
    }

    private final Loop loop;
    private final Network network;
    private final StateCopy copy;
    private final PeerVersions peers;
    private final Supplier<CompletableFuture<ClusterState>> leader;
    private volatile boolean started;
    private volatile long renewedNs;

    TokenLease(
            Loop loop,
            Network network,
            StateCopy copy,
            PeerVersions peers,
            Supplier<CompletableFuture<ClusterState>> leader) {
        this.loop = loop;
        this.network = network;
        this.copy = copy;
        this.peers = peers;
        this.leader = leader;
    }

    /** It asks nobody until the cluster has a named token. */
    void keep() {
        copy.onChange(this::startIfNeeded);
        startIfNeeded();
    }

    /** Any thread may call. */
    boolean hasLapsed() {
        return started && loop.hasElapsed(renewedNs, period().multipliedBy(TERM_CALLS));
    }

    private Duration period() {
        return loop.timings().metadataCall();
    }

    private void startIfNeeded() {
        if (!started && !copy.state().values(Revocation.PREFIX).isEmpty()) {
            renewedNs = loop.nowNs();
            started = true;
            loop.schedule(period(), this::renew);
        }
    }

    private void renew() {
        long startNs = loop.nowNs();
        loop.after(
                leader.get()
                        .thenApply(state -> Done.DONE)
                        .exceptionallyCompose(silent -> askPeers(copy.state()))
                        .thenAccept(done -> renewedNs = startNs),
                () -> loop.schedule(period(), this::renew));
    }

    private CompletableFuture<Done> askPeers(ClusterState state) {
        return Futures.all(state.members().values().stream()
                        .filter(node -> ServingNodes.serves(node.role()) || node.role() == Role.BROKER)
                        .filter(node -> !state.hasLeft(node.name()))
                        .map(this::ask)
                        .toList())
                // Catching up comes first, so that the next round knows who has been judged down.
                .thenCompose(replies -> catchUp(replies).thenCompose(caughtUp -> {
                    require(mostAnswer(replies));
                    return replies.stream().anyMatch(Reply::mayTakeOrders) ? requireNoMajority(state) : Done.now();
                }));
    }

    private static boolean mostAnswer(List<Reply> replies) {
        boolean allServingAnswer = replies.stream().filter(Reply::serves).allMatch(reply -> reply.seen() != null);
        return 2 * replies.stream().filter(reply -> reply.seen() != null).count()
                > replies.stream()
                        .filter(reply -> !reply.isGone(allServingAnswer))
                        .count();
    }

    private CompletableFuture<Reply> ask(Member node) {
        return peers.ask(node, 0)
                .thenApply(answer -> new Reply(node, answer.seen(), true, false))
                .exceptionallyCompose(error -> Failure.of(error).kind() == Failure.Kind.RETRYABLE
                        ? completedFuture(new Reply(node, null, true, false))
                        : isClosed(node, KNOCKS).thenApply(closed -> new Reply(node, null, false, closed)));
    }

    private CompletableFuture<Done> requireNoMajority(ClusterState state) {
        return Futures.all(state.members(Role.METADATA).stream()
                        .map(member -> isClosed(member, KNOCKS))
                        .toList())
                .thenApply(
                        closed -> require(2 * closed.stream().filter(is -> is).count() >= closed.size()));
    }

    /** A process that is slow, paused or cut off lets the call time out. If it fails sooner, nothing listens there. */
    private CompletableFuture<Boolean> isClosed(Member node, int knocks) {
        long startNs = loop.nowNs();
        Duration timeout = loop.timings().steadySilence();
        return network.call(node.address(), new Knock(), timeout)
                .handle((heard, error) -> error != null
                        && Failure.of(error).kind() == Failure.Kind.UNKNOWN
                        && !loop.hasElapsed(startNs, timeout))
                .thenCompose(refused -> refused && knocks > 1 ? isClosed(node, knocks - 1) : completedFuture(refused));
    }

    private CompletableFuture<Done> catchUp(List<Reply> replies) {
        Reply newest = replies.stream()
                .filter(Reply::serves)
                .max(Comparator.comparingLong(
                        reply -> reply.seen() == null ? 0 : reply.seen().version()))
                .orElse(null);
        return newest == null || newest.seen() == null
                ? Done.now()
                : peers.reach(newest.node().address(), newest.seen());
    }

    private static Done require(boolean holds) {
        if (!holds) {
            throw Failure.retryable("this node may be cut off");
        }
        return Done.DONE;
    }
}
