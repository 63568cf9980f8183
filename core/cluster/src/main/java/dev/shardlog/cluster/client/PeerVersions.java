package dev.shardlog.cluster.client;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;

import dev.shardlog.cluster.ArchiveState;
import dev.shardlog.cluster.ClusterState;
import dev.shardlog.cluster.Eras;
import dev.shardlog.cluster.Member;
import dev.shardlog.cluster.Release;
import dev.shardlog.cluster.RestartNotice;
import dev.shardlog.cluster.Role;
import dev.shardlog.cluster.Seen;
import dev.shardlog.cluster.ServingNodes;
import dev.shardlog.cluster.feed.MetadataProtocol.AskArchive;
import dev.shardlog.cluster.feed.MetadataProtocol.AskNotices;
import dev.shardlog.cluster.feed.MetadataProtocol.AskSeen;
import dev.shardlog.cluster.feed.MetadataProtocol.Notices;
import dev.shardlog.cluster.feed.MetadataProtocol.RelayCommands;
import dev.shardlog.cluster.feed.MetadataProtocol.SeenBy;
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
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Asks the {@link ServingNodes} how far their states have come. They may all have been replaced, so it also asks half of the brokers
 * and the archive. A {@link RestartNotice} reaches a serving node, most brokers or the archive before its run joins.
 */
final class PeerVersions {
    /** Rounds are this far apart for each node that is asked, so a node answers about 2,000 questions a second at most. */
    private static final Duration GAP_PER_NODE = Duration.ofNanos(500_000);

    private static final Duration LONGEST_FETCH = Duration.ofSeconds(30);
    private static final int MOST_SPONSORS = 8;
    private static final int MOST_ARCHIVE_READERS = 3;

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
        return atLeast(
                1,
                sponsors.stream()
                        .limit(MOST_SPONSORS)
                        .map(sponsor -> tell(sponsor, state.version()))
                        .toList(),
                Failure.unknown(
                        "this node has not joined the cluster, and no writer or indexer that has joined answers it"));
    }

    /** Completes once no read without the metadata can miss this version of the state. It may fail transiently. */
    CompletableFuture<Done> findWitnesses(ClusterState state, long version) {
        List<CompletableFuture<Done>> brokers =
                brokersIn(state).map(broker -> tell(broker, version)).toList();
        Failure unseen = Failure.retryable("too few nodes have heard of this node's restart");
        CompletableFuture<Done> archived =
                ArchiveState.of(state).archivedVersion() >= version ? Done.now() : failedFuture(unseen);
        return atLeast(
                1, List.of(archived, findSponsor(state), atLeast(brokerCount(state) / 2 + 1, brokers, unseen)), unseen);
    }

    private CompletableFuture<Done> tell(Member node, long version) {
        return ask(node, version).thenApply(answer -> {
            if (answer.incarnation() != node.incarnation() || answer.seen().version() < version) {
                throw Failure.retryable(node.name() + " is another run, or lacks that version");
            }
            return Done.DONE;
        });
    }

    private CompletableFuture<Done> atLeast(int needed, List<CompletableFuture<Done>> calls, Failure otherwise) {
        CompletableFuture<Done> enough = needed == 0 ? Done.now() : new CompletableFuture<>();
        AtomicInteger lacking = new AtomicInteger(needed);
        loop.after(
                Futures.all(calls.stream()
                        .map(call -> call.thenApply(done -> lacking.decrementAndGet() == 0 && enough.complete(done)))
                        .toList()),
                () -> enough.completeExceptionally(otherwise));
        return enough;
    }

    private static int brokerCount(ClusterState state) {
        return state.settings().expected(Role.BROKER).size();
    }

    private static Stream<Member> brokersIn(ClusterState state) {
        return state.members().values().stream()
                .filter(node -> state.settings().expected().get(node.name()) == Role.BROKER);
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
        List<Member> nodes = runsIn(before);
        round.restFor(GAP_PER_NODE.multipliedBy(nodes.size()));
        return Futures.all(Stream.concat(
                                nodes.stream().map(this::askPeer), Stream.of(askBrokers(before), askArchive(before)))
                        .toList())
                .thenApply(all -> {
                    ClusterState after = copy.state();
                    if (after.version() != before.version()
                            && !(ServingNodes.standIn(after)
                                    && incarnations(runsIn(after)).equals(incarnations(nodes))
                                    && after.settings()
                                            .expected()
                                            .equals(before.settings().expected()))) {
                        throw Failure.retryable("the list of nodes has changed");
                    }
                    return after;
                });
    }

    private CompletableFuture<Done> askPeer(Member node) {
        return ask(node, 0)
                .thenCompose(answer -> reach(node.address(), answer.seen()).thenApply(done -> {
                    if (answer.incarnation() != node.incarnation()) {
                        throw Failure.retryable("another run of it has answered");
                    }
                    return done;
                }))
                .exceptionally(error -> {
                    throw Failure.retryable(node.name() + " may have seen a later change: "
                            + Failure.of(error).getMessage());
                });
    }

    private CompletableFuture<Done> askBrokers(ClusterState state) {
        return atLeast(
                Math.ceilDiv(brokerCount(state), 2),
                brokersIn(state)
                        .map(broker -> network.call(
                                        broker.address(),
                                        new AskNotices(broker.name()),
                                        loop.timings().linkSilence())
                                .thenApply(this::requireKnown))
                        .toList(),
                Failure.retryable("too few brokers rule out that the writers and indexers have been replaced"));
    }

    /** The node that archives comes first, since it has the archived state at hand. */
    private CompletableFuture<Done> askArchive(ClusterState state) {
        List<Member> readers = new ArrayList<>(state.members().values().stream()
                .filter(node -> ArchiveState.isKeptBy(node) && !state.hasLeft(node.name()))
                .toList());
        Collections.shuffle(readers, loop.random());
        String archiving = ArchiveState.of(state).claim().node();
        return atLeast(
                1,
                readers.stream()
                        .sorted(Comparator.comparing(node -> !node.name().equals(archiving)))
                        .limit(MOST_ARCHIVE_READERS)
                        .map(node -> network.call(
                                        node.address(),
                                        new AskArchive(),
                                        loop.timings().metadataCall())
                                .thenApply(this::requireKnown))
                        .toList(),
                Failure.retryable(
                        "the archive in the bucket does not rule out that the writers and indexers have been replaced"));
    }

    private Done requireKnown(Notices notices) {
        if (notices.upTo() > copy.state().version()) {
            throw Failure.retryable("this node may lack a notice");
        }
        return Done.DONE;
    }

    private static List<Member> runsIn(ClusterState state) {
        List<Member> runs = new ArrayList<>();
        for (String name : ServingNodes.names(state)) {
            Member member = state.members().get(name);
            if (member == null || RestartNotice.since(state, member) > 0) {
                throw Failure.retryable(name + " may have joined, and seen a later change");
            }
            runs.add(member);
        }
        return runs;
    }

    private static List<Long> incarnations(List<Member> runs) {
        return runs.stream().map(Member::incarnation).toList();
    }

    CompletableFuture<SeenBy> ask(Member node, long awaited) {
        return network.call(
                node.address(),
                new AskSeen(node.name(), awaited),
                loop.timings().linkSilence());
    }

    /** What is lacking may be large, so one fetch runs at a time. */
    CompletableFuture<Done> reach(Address peer, Seen seen) {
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
