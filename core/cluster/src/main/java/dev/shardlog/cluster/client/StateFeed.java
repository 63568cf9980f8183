package dev.shardlog.cluster.client;

import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.shardlog.cluster.ClusterState;
import dev.shardlog.cluster.Eras;
import dev.shardlog.cluster.Member;
import dev.shardlog.cluster.Release;
import dev.shardlog.cluster.Role;
import dev.shardlog.cluster.Seen;
import dev.shardlog.cluster.client.MemberSeeker.Served;
import dev.shardlog.cluster.feed.MetadataProtocol;
import dev.shardlog.cluster.feed.MetadataProtocol.Delta;
import dev.shardlog.cluster.feed.MetadataProtocol.FollowCommands;
import dev.shardlog.cluster.feed.MetadataProtocol.NameMembers;
import dev.shardlog.cluster.feed.MetadataProtocol.NodeHeartbeat;
import dev.shardlog.cluster.feed.MetadataProtocol.RelayCommands;
import dev.shardlog.cluster.feed.MetadataProtocol.SyncState;
import dev.shardlog.cluster.feed.StatePieces;
import dev.shardlog.cluster.feed.Transfers;
import dev.shardlog.runtime.Address;
import dev.shardlog.runtime.Done;
import dev.shardlog.runtime.Failure;
import dev.shardlog.runtime.GrowingTimeout;
import dev.shardlog.runtime.Loop;
import dev.shardlog.runtime.Network;
import dev.shardlog.runtime.Timings;
import java.time.Duration;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a {@link StateCopy} current by applying the patches that the members ship, whether on the feed or with the answer to a
 * commit, a sync or a heartbeat.
 *
 * <p>In a large cluster most nodes get the patches from a relay instead ({@link FeedTree}), and only versions from the
 * leader. A node whose relay does not deliver such a version at once goes back to the members for a while.
 */
final class StateFeed {
    private static final Duration LONGEST_FETCH = Duration.ofSeconds(30);

    private final Loop loop;
    private final Network network;
    private final List<Address> configured;
    private final Timings timings;
    private final MemberSeeker seeker;
    private final GrowingTimeout fetchTimeout;
    private final Release release;
    private final StateCopy copy;
    private final Witness witness;
    private final @Nullable StateFeed sibling;
    private volatile @Nullable Address relay;
    private long avoidsRelayUntilNs;
    private String name = "";

    private Map<String, Member> listed = Map.of();
    private volatile boolean reachable;
    private long answeredNs;
    private long answeredAwakeNs;
    private List<Address> members;
    private @Nullable CompletableFuture<ClusterState> fetching;

    StateFeed(
            Loop loop,
            Network network,
            List<Address> configured,
            MemberSeeker seeker,
            Release release,
            StateCopy copy,
            Witness witness,
            @Nullable StateFeed sibling) {
        this.loop = loop;
        this.network = network;
        this.configured = configured;
        this.seeker = seeker;
        this.release = release;
        this.copy = copy;
        this.witness = witness;
        this.sibling = sibling;
        this.members = configured;
        this.timings = loop.timings();
        this.fetchTimeout = new GrowingTimeout(loop, timings.metadataCall().dividedBy(4), LONGEST_FETCH);
        this.avoidsRelayUntilNs = loop.nowNs();
        copy.onChange(this::noticeMembers);
        loop.every(
                timings.feedPoll(),
                () -> reachable = reachable && !loop.hasElapsed(answeredNs, timings.metadataSilence()));
    }

    private ClusterState state() {
        return copy.state();
    }

    boolean reachable() {
        return reachable || (sibling != null && sibling.reachable);
    }

    /** Whether several heartbeats in a row have had no answer from any member. */
    boolean isCutOff() {
        return loop.hasBeenAwake(answeredAwakeNs, timings.linkSilence());
    }

    void relayAs(String node) {
        name = node;
        network.serve(RelayCommands.class, request -> {
            if (!reachable) {
                throw Failure.retryable(name + " hears no metadata leader");
            }
            return copy.recent().poll(request.since());
        });
        network.serve(NameMembers.class, named -> {
            if (!reachable) {
                tryAlso(members, named.members());
            }
            return Done.now();
        });
    }

    List<Address> members() {
        return members;
    }

    /** If the answer shows a version that the feed does not bring at once, it is fetched from that member. */
    CompletableFuture<Done> heartbeat(Address member, NodeHeartbeat beat) {
        return seeker.ping(member, beat).thenApply(delta -> {
            noteAnswer(delta);
            if (delta.version() > state().version()) {
                loop.detach(awaitFeed(delta.version(), () -> catchUp(member, delta.version(), false)));
            }
            return Done.DONE;
        });
    }

    void follow() {
        Address from = trustedRelay();
        if (from == null) {
            loop.when(
                    seeker.poll(new FollowCommands(state().version(), witness.testimony()))
                            .thenCompose(this::absorb),
                    now -> follow(),
                    failure -> {
                        learnMembers();
                        loop.schedule(timings.metadataHedge(), this::follow);
                    });
            return;
        }
        loop.after(
                network.call(
                                from,
                                new RelayCommands(state().version()),
                                timings.feedPoll().plus(timings.metadataHedge()))
                        .whenComplete((delta, error) -> {
                            if (error != null || !copy.apply(delta)) {
                                avoidRelay();
                            }
                        }),
                this::follow);
    }

    /**
     * With no state yet, it may know only one member, while the others wait to hear from it before they elect a leader. And those that
     * it knows may all have been replaced while it was away.
     */
    private void learnMembers() {
        long version = state().version();
        loop.detach(new MemberQueries(network, timings, members).listed().thenAccept(named -> {
            boolean isStranded = named.stream().anyMatch(other -> !members.contains(other)) && !reachable;
            if (state().version() == version && (version == 0 || isStranded)) {
                tryAlso(addressesIn(state()), named);
            }
        }));
    }

    private void tryAlso(List<Address> known, List<Address> named) {
        members = Stream.concat(known.stream(), named.stream()).distinct().toList();
        seeker.setMembers(members);
    }

    private @Nullable Address trustedRelay() {
        if (loop.nowNs() - avoidsRelayUntilNs < 0) {
            return null;
        }
        return sibling == null ? relay : sibling.relay;
    }

    private void avoidRelay() {
        avoidsRelayUntilNs = loop.nowNs() + timings.metadataCall().toNanos();
    }

    /** The version after which the leader's answer should carry the patches. */
    long since() {
        return trustedRelay() == null ? state().version() : MetadataProtocol.VERSION_ONLY;
    }

    /** As {@link #reach}, but it fails if that leader is of another history, or behind what was {@code known} before it was asked. */
    CompletableFuture<ClusterState> confirm(Served<Delta> served, long since, long known) {
        Seen answered = new Seen(served.answer().version(), served.answer().era());
        return reach(served, since).thenApply(now -> {
            if (answered.version() < known || !Eras.includes(now, answered)) {
                throw witness.objectTo(served.member());
            }
            return now;
        });
    }

    /** Completes once {@link #state} has reached the version in the leader's answer to a request with {@code since}. */
    private CompletableFuture<ClusterState> reach(Served<Delta> served, long since) {
        Delta delta = served.answer();
        if (since != MetadataProtocol.VERSION_ONLY || delta.version() <= state().version()) {
            return absorb(served);
        }
        noteAnswer(delta);
        return awaitFeed(
                delta.version(),
                () -> seeker.call(new SyncState(state().version()), timings.metadataCall())
                        .thenCompose(this::absorb));
    }

    private CompletableFuture<ClusterState> awaitFeed(long version, Supplier<CompletableFuture<ClusterState>> ifLate) {
        return loop.within(timings.feedLag(), "the feed", copy.reaching(version))
                .exceptionallyCompose(late -> {
                    avoidRelay();
                    return ifLate.get();
                });
    }

    private void noteAnswer(Delta delta) {
        seeker.noteLeader(delta.leader());
        reachable = true;
        answeredNs = loop.nowNs();
        answeredAwakeNs = loop.awakeNs();
    }

    /** Completes once {@link #state} has reached the delta's version. */
    CompletableFuture<ClusterState> absorb(Served<Delta> served) {
        Delta delta = served.answer();
        noteAnswer(delta);
        return catchUp(served.member(), delta.version(), !copy.apply(delta));
    }

    /** What is lacking may be large, so one step runs at a time, whoever waits for it. */
    private CompletableFuture<ClusterState> catchUp(Address member, long version, boolean needsWhole) {
        if (state().version() >= version) {
            return completedFuture(state());
        }
        CompletableFuture<ClusterState> step = fetching;
        if (step == null) {
            step = needsWhole
                    ? fetch(member, version)
                    : fetchTimeout
                            .call(allowed -> network.call(member, new FollowCommands(state().version(), null), allowed))
                            .thenCompose(more -> copy.apply(more) ? completedFuture(state()) : fetch(member, version));
            step = step.whenComplete((reached, error) -> fetching = null);
            fetching = step;
            loop.detach(step);
        }
        return step.thenCompose(reached -> catchUp(member, version, false));
    }

    private CompletableFuture<ClusterState> fetch(Address member, long atLeast) {
        return StatePieces.fetch(Transfers.Source.at(network, member, fetchTimeout), atLeast, release)
                .thenApply(whole -> {
                    copy.install(whole);
                    if (state().version() < whole.version()) {
                        throw witness.objectTo(member);
                    }
                    return state();
                });
    }

    /** The configuration only has to name one member that is still there. The others are learned from the state. */
    private List<Address> addressesIn(ClusterState known) {
        Set<Address> addresses = new LinkedHashSet<>(configured);
        known.members().values().stream()
                .filter(member -> known.hasLeft(member.name()))
                .map(Member::address)
                .forEach(addresses::remove);
        known.members(Role.METADATA).forEach(member -> addresses.add(member.address()));
        return addresses.isEmpty() ? configured : List.copyOf(addresses);
    }

    private void noticeMembers() {
        ClusterState now = state();
        if (!now.members().equals(listed)) {
            listed = now.members();
            members = addressesIn(now);
            seeker.setMembers(members);
            relay = FeedTree.relayOf(name, now);
        }
    }
}
