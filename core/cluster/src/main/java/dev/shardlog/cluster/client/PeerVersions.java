package dev.shardlog.cluster.client;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;

import dev.shardlog.cluster.ClusterState;
import dev.shardlog.cluster.Eras;
import dev.shardlog.cluster.Member;
import dev.shardlog.cluster.Release;
import dev.shardlog.cluster.Seen;
import dev.shardlog.cluster.ServingNodes;
import dev.shardlog.cluster.feed.MetadataProtocol.AskSeen;
import dev.shardlog.cluster.feed.MetadataProtocol.RelayCommands;
import dev.shardlog.cluster.feed.StatePieces;
import dev.shardlog.cluster.feed.Transfers;
import dev.shardlog.runtime.Address;
import dev.shardlog.runtime.Done;
import dev.shardlog.runtime.Failure;
import dev.shardlog.runtime.Futures;
import dev.shardlog.runtime.GrowingTimeout;
import dev.shardlog.runtime.Loop;
import dev.shardlog.runtime.Network;
import dev.shardlog.runtime.Trigger;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Asks the {@link ServingNodes} how far their states have come. */
final class PeerVersions {
    /** Rounds are this far apart for each node that is asked, so a node answers about 2,000 questions a second at most. */
    private static final Duration GAP_PER_NODE = Duration.ofNanos(500_000);

    private static final Duration LONGEST_FETCH = Duration.ofSeconds(30);
    private static final int MOST_SPONSORS = 8;

    private final Loop loop;
    private final Network network;
    private final StateCopy copy;
    private final Release release;
    private final GrowingTimeout fetchTimeout;
    private final Trigger round;
    private @Nullable CompletableFuture<ClusterState> next;
    private CompletableFuture<Done> fetching = Done.now();

    PeerVersions(Loop loop, Network network, StateCopy copy, Release release) {
        this.loop = loop;
        this.network = network;
        this.copy = copy;
        this.release = release;
        this.fetchTimeout = new GrowingTimeout(loop, loop.timings().tailSilence(), LONGEST_FETCH);
        this.round = new Trigger(loop, Duration.ZERO, this::startRound);
    }

    /** A state as new as any that they had before this call. It fails transiently unless all of them answer. */
    CompletableFuture<ClusterState> newest() {
        if (next == null) {
            next = new CompletableFuture<>();
        }
        round.request();
        return next;
    }

    /** Completes once a node that has joined before has this state, so that nobody can overlook it. It may fail transiently. */
    CompletableFuture<Done> findSponsor(ClusterState state) {
        List<Member> sponsors = new ArrayList<>(ServingNodes.sponsors(state));
        if (sponsors.isEmpty()) {
            return Done.now();
        }
        Collections.shuffle(sponsors, loop.random());
        CompletableFuture<Done> found = new CompletableFuture<>();
        loop.after(
                Futures.all(sponsors.stream()
                        .limit(MOST_SPONSORS)
                        .map(sponsor -> ask(sponsor.name(), sponsor.address(), state.version())
                                .handle((seen, error) -> error == null
                                        && seen.version() >= state.version()
                                        && found.complete(Done.DONE)))
                        .toList()),
                () -> found.completeExceptionally(Failure.unknown(
                        "this node has not joined the cluster, and no writer or indexer that has joined answers it")));
        return found;
    }

    private void startRound() {
        CompletableFuture<ClusterState> result = requireNonNull(next);
        next = null;
        loop.when(
                completedFuture(copy.state()).thenCompose(this::askAll),
                result::complete,
                result::completeExceptionally);
    }

    private CompletableFuture<ClusterState> askAll(ClusterState before) {
        Map<String, Address> nodes = addressesIn(before);
        round.restFor(GAP_PER_NODE.multipliedBy(nodes.size()));
        return Futures.all(nodes.entrySet().stream()
                        .map(node -> ask(node.getKey(), node.getValue(), 0)
                                .thenCompose(seen -> reach(node.getValue(), seen))
                                .exceptionally(error -> {
                                    throw Failure.retryable(node.getKey() + " may have seen a later change: "
                                            + Failure.of(error).getMessage());
                                }))
                        .toList())
                .thenApply(all -> {
                    ClusterState after = copy.state();
                    if (after.version() != before.version()
                            && !(ServingNodes.standIn(after)
                                    && addressesIn(after).equals(nodes))) {
                        throw Failure.retryable("the list of nodes has changed");
                    }
                    return after;
                });
    }

    private static Map<String, Address> addressesIn(ClusterState state) {
        Map<String, Address> addresses = new TreeMap<>();
        for (String name : ServingNodes.names(state)) {
            Member member = state.members().get(name);
            if (member == null) {
                throw Failure.retryable(name + " may have joined, and seen a later change");
            }
            addresses.put(name, member.address());
        }
        return addresses;
    }

    private CompletableFuture<Seen> ask(String name, Address address, long awaited) {
        return network.call(address, new AskSeen(name, awaited), loop.timings().linkSilence());
    }

    /** What is lacking may be large, so one fetch runs at a time. */
    private CompletableFuture<Done> reach(Address peer, Seen seen) {
        if (copy.state().version() < seen.version() && fetching.isDone()) {
            fetching = fetch(peer, seen.version());
        }
        return (copy.state().version() < seen.version() ? fetching : Done.now())
                .thenCompose(fetched -> Eras.includes(copy.state(), seen)
                        ? Done.now()
                        : failedFuture(Failure.retryable("this node lacks its state")));
    }

    private CompletableFuture<Done> fetch(Address peer, long version) {
        return network.call(
                        peer,
                        new RelayCommands(copy.state().version()),
                        loop.timings().linkSilence())
                .handle((delta, error) -> error == null && copy.apply(delta))
                .thenCompose(patched -> copy.state().version() >= version
                        ? Done.now()
                        : StatePieces.fetch(Transfers.Source.at(network, peer, fetchTimeout), version, release)
                                .thenApply(whole -> {
                                    copy.install(whole);
                                    return Done.DONE;
                                }));
    }
}
