package dev.shardlog.cluster.client;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;

import dev.shardlog.cluster.ClusterState;
import dev.shardlog.cluster.Command;
import dev.shardlog.cluster.Member;
import dev.shardlog.cluster.MemberCommand;
import dev.shardlog.cluster.Metadata;
import dev.shardlog.cluster.Release;
import dev.shardlog.cluster.Seen;
import dev.shardlog.cluster.ServingNodes;
import dev.shardlog.cluster.Testimony;
import dev.shardlog.cluster.client.MemberSeeker.Served;
import dev.shardlog.cluster.feed.MetadataProtocol;
import dev.shardlog.cluster.feed.MetadataProtocol.CommitCommand;
import dev.shardlog.cluster.feed.MetadataProtocol.Delta;
import dev.shardlog.cluster.feed.MetadataProtocol.ListConditions;
import dev.shardlog.cluster.feed.MetadataProtocol.ListLowDisks;
import dev.shardlog.cluster.feed.MetadataProtocol.NodeHeartbeat;
import dev.shardlog.cluster.feed.MetadataProtocol.Outcome;
import dev.shardlog.cluster.feed.MetadataProtocol.Refusal;
import dev.shardlog.cluster.feed.MetadataProtocol.SyncState;
import dev.shardlog.runtime.Address;
import dev.shardlog.runtime.Condition;
import dev.shardlog.runtime.Done;
import dev.shardlog.runtime.Failure;
import dev.shardlog.runtime.Loop;
import dev.shardlog.runtime.Network;
import dev.shardlog.runtime.Request;
import dev.shardlog.runtime.SharedRead;
import dev.shardlog.runtime.Timings;
import dev.shardlog.runtime.Trigger;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A node's side of the metadata: it commits commands and reads the latest state, while a {@link StateFeed} keeps its copy of the
 * {@link ClusterState} current. Construct it on its loop; it starts to follow at once.
 */
public final class MetadataClient implements Metadata {
    private static final int MAX_SYNC_ROUNDS = 4;

    /** However many ask this node for its health at once, the leader sends it all nodes' figures no more often than this. */
    private static final Duration CONDITIONS_GAP = Duration.ofMillis(200);

    private final Loop loop;
    private final Network network;
    private final List<Address> configured;
    private final Timings timings;
    private final MemberSeeker seeker;
    private final Trigger syncRound;
    private final SharedRead<Map<String, Condition>> conditions;
    private final Release release;
    private final ClientSession session;
    private final StateCopy copy;
    private final Witness witness;
    private final ClusterClock clock;
    private final SeenServer seenServer;
    private final PeerVersions peers;
    private final ConfirmedReads reads;
    private final TokenLease lease;
    private final StateFeed feed;
    private final RequestDates dates;
    private final @Nullable MetadataClient sibling;

    private long debtOnDisk = Long.MAX_VALUE;
    private int syncRounds;
    private @Nullable CompletableFuture<ClusterState> nextSync;

    public MetadataClient(Loop loop, Network network, List<Address> members) {
        this(loop, network, members, Release.CURRENT);
    }

    public MetadataClient(Loop loop, Network network, List<Address> members, Release release) {
        this(loop, network, members, release, null);
        loop.execute(feed::follow);
    }

    /** For another loop of the process that runs {@code sibling}, whose states it takes over instead of following. */
    public MetadataClient(Loop loop, Network network, MetadataClient sibling) {
        this(loop, network, sibling.configured, sibling.release, sibling);
        Optional.ofNullable(sibling.testimony()).ifPresent(witness::startFrom);
        seenServer.speakFor(copy);
        reads.keepRecent(this::confirmed);
        Runnable pass = () -> loop.execute(() -> copy.install(sibling.copy.checked()));
        sibling.loop.execute(() -> {
            sibling.onChange(pass);
            lease.keep();
            pass.run();
        });
    }

    private MetadataClient(
            Loop loop, Network network, List<Address> members, Release release, @Nullable MetadataClient sibling) {
        if (members.isEmpty()) {
            throw Failure.invalid("no metadata members are listed");
        }
        this.loop = loop;
        this.network = network;
        this.configured = List.copyOf(members);
        this.timings = loop.timings();
        this.seeker = new MemberSeeker(loop, network, configured);
        this.syncRound =
                new Trigger(loop, sibling == null ? Duration.ZERO : MetadataProtocol.READ_GAP, this::startSyncRound);
        this.conditions = new SharedRead<>(loop, CONDITIONS_GAP, () -> askLeader(new ListConditions()));
        this.sibling = sibling;
        this.release = release;
        this.session = new ClientSession(loop);
        this.copy = new StateCopy(loop, release);
        this.witness = new Witness(loop, seeker, copy);
        this.clock = sibling == null ? new ClusterClock(loop, network, this::state) : sibling.clock;
        this.seenServer = sibling == null ? new SeenServer(loop, network, copy) : sibling.seenServer;
        this.peers = new PeerVersions(loop, network, copy, release);
        this.reads = new ConfirmedReads(loop, copy, peers);
        this.lease = sibling == null ? new TokenLease(loop, network, copy, peers, this::askLeader) : sibling.lease;
        this.dates = new RequestDates(loop, network, sibling == null ? null : sibling.dates);
        this.feed = new StateFeed(
                loop, network, configured, seeker, release, copy, witness, sibling == null ? null : sibling.feed);
    }

    @Override
    public ClusterState state() {
        return copy.state();
    }

    @Override
    public void onChange(Runnable listener) {
        copy.onChange(listener);
    }

    /** After a refusal too, {@link #state} is at least the state that refused the command. */
    @Override
    public CompletableFuture<ClusterState> commit(Command command) {
        return commit(command, timings.metadataCall());
    }

    @Override
    public CompletableFuture<ClusterState> commit(Command command, Duration patience) {
        // A command says which version its sender knew, and one that knew none could be of any age.
        CompletableFuture<ClusterState> known = state().isCreated()
                ? completedFuture(state())
                : seeker.call(new SyncState(0), patience).thenCompose(feed::absorb);
        return known.thenCompose(seen -> {
            release.requireAllowed(command, seen);
            long since = feed.since();
            return session.issue(
                            (stamp, limit) -> seeker.call(new CommitCommand(command, stamp, since), limit),
                            seen.version(),
                            patience)
                    .thenCompose(served -> {
                        Outcome outcome = served.answer();
                        Refusal refusal = outcome.refusal();
                        return loop.within(
                                        patience,
                                        "fetching the metadata",
                                        feed.confirm(
                                                        new Served<>(served.member(), outcome.delta()),
                                                        since,
                                                        seen.version())
                                                .thenCompose(now ->
                                                        judgesNode(command) ? completedFuture(now) : handOver(now)))
                                .thenCompose(now ->
                                        refusal == null ? completedFuture(now) : failedFuture(refusal.failure()));
                    });
        });
    }

    @Override
    public CompletableFuture<ClusterState> sync() {
        return askLeader().thenCompose(this::handOver);
    }

    @Override
    public CompletableFuture<ClusterState> syncNodes() {
        return askLeader();
    }

    @Override
    public CompletableFuture<ClusterState> confirmed() {
        return reads.confirm(this::askLeader, syncRound::request).thenCompose(this::handOver);
    }

    @Override
    public long confirmedAgoMillis() {
        return reads.ageMillis();
    }

    /** A gateway that the other nodes would not ask must show its clients nothing that only it has seen. */
    private CompletableFuture<ClusterState> handOver(ClusterState state) {
        if (sibling == null || seenServer.isAskedIn(state) || !ServingNodes.standIn(state)) {
            return completedFuture(state);
        }
        long startNs = loop.nowNs();
        return loop.retry(
                        timings.feedLag(),
                        () -> !loop.hasElapsed(startNs, timings.metadataCall()),
                        () -> seenServer.isAskedIn(state()) ? Done.now() : peers.findSponsor(state))
                .thenApply(done -> state);
    }

    /** That changes no read, and is how an operator ends the wait for a sponsor. */
    private static boolean judgesNode(Command command) {
        return switch (command) {
            case Command.Ordered ordered -> judgesNode(ordered.command());
            case Command.Signed signed -> judgesNode(signed.command());
            default -> command instanceof MemberCommand.Judge;
        };
    }

    /** See {@link ServingNodes}. */
    CompletableFuture<Done> findSponsor(ClusterState announcing) {
        return peers.findSponsor(announcing);
    }

    /** See {@link dev.shardlog.cluster.RestartNotice}. */
    CompletableFuture<Done> findWitnesses(ClusterState state, long notice) {
        return peers.findWitnesses(state, notice);
    }

    @Override
    public void readsArchiveBy(Supplier<CompletableFuture<Long>> end) {
        network.serve(MetadataProtocol.AskArchive.class, asked -> end.get().thenApply(MetadataProtocol.Notices::new));
    }

    void noteJoined(Member run) {
        seenServer.noteJoined(run);
    }

    private CompletableFuture<ClusterState> askLeader() {
        CompletableFuture<ClusterState> round = nextSync;
        if (round == null) {
            round = new CompletableFuture<>();
            nextSync = round;
        }
        syncRound.request();
        return loop.within(timings.metadataCall(), "reading the metadata", round);
    }

    @Override
    public void datesRequestsBy(LongSupplier version) {
        dates.takeFrom(version);
    }

    @Override
    public CompletableFuture<Done> spread(long version) {
        return dates.spread(state(), version);
    }

    @Override
    public long debtOnDisk() {
        return debtOnDisk;
    }

    public void setDebtOnDisk(long debt) {
        debtOnDisk = debt;
    }

    @Override
    public boolean mayLackRevocations() {
        return lease.hasLapsed();
    }

    @Override
    public boolean reachable() {
        return feed.reachable();
    }

    @Override
    public long nowMicros() {
        return clock.nowMicros();
    }

    @Override
    public long orderMicros(long atLeastMicros) {
        return clock.orderMicros(atLeastMicros);
    }

    @Override
    public long heardOrderMicros() {
        return clock.heardOrderMicros();
    }

    @Override
    public void hearOrder(long orderMicros) {
        clock.hearOrder(orderMicros);
    }

    @Override
    public CompletableFuture<Done> shareOrder() {
        return clock.shareOrder();
    }

    @Override
    public boolean knowsTime() {
        return clock.isSet();
    }

    public ClusterClock clock() {
        return clock;
    }

    @Override
    public CompletableFuture<Map<String, Condition>> conditions() {
        return conditions.join();
    }

    @Override
    public CompletableFuture<Map<String, Condition>> lowDisks() {
        return state().format() < ListLowDisks.LEVEL ? conditions() : askLeader(new ListLowDisks());
    }

    private <R> CompletableFuture<R> askLeader(Request<R> request) {
        return seeker.call(request, timings.metadataCall()).thenApply(Served::answer);
    }

    @Override
    public <R> CompletableFuture<List<R>> askMembers(Request<R> request, Duration grace) {
        return seeker.callAll(request, grace);
    }

    @Override
    public <R> CompletableFuture<List<R>> askMembersAfter(
            CompletableFuture<?> event, Request<R> request, Duration grace) {
        return seeker.callAllAfter(event, request, grace);
    }

    /** What each member that is not at work waits for, in words for an operator. It needs no leader, and never fails. */
    public CompletableFuture<Map<Address, String>> waitingFor() {
        return queries().waitingFor();
    }

    /**
     * Lets the members that now wait for {@code member} go on without it, and returns the ones that were told. If a
     * second disk is old or empty as well, acknowledged commands can be lost, so only an operator may ask for this. It is
     * refused if any member finds that one running on a sound disk.
     */
    public CompletableFuture<List<Address>> declareLost(Address member) {
        if (!members().contains(member) && state().isCreated()) {
            return failedFuture(Failure.invalid(member + " is no metadata member; they are " + members()));
        }
        return queries().declareLost(member);
    }

    /** A node that has no copy asks the members, which answer from their disks. */
    @Override
    public CompletableFuture<Optional<Address>> locate(String member) {
        return state().isCreated() ? Metadata.super.locate(member) : queries().locate(member);
    }

    Network network() {
        return network;
    }

    Release release() {
        return release;
    }

    /** Adds what is wrong with this copy, and with this node's clock. */
    Condition withProblems(Condition condition) {
        return condition.with(
                Map.of(),
                Stream.concat(copy.problems().stream(), clock.problem().stream())
                        .toList());
    }

    /** Takes the place of this node in the {@link FeedTree}, and tells other nodes how far it has come. */
    void relayAs(String node) {
        feed.relayAs(node);
        dates.serve(feed::isCutOff);
    }

    List<Address> members() {
        return feed.members();
    }

    CompletableFuture<Done> heartbeat(Address member, NodeHeartbeat beat) {
        return feed.heartbeat(member, beat);
    }

    /**
     * Tells the members, from the first request on, what this node has seen, and takes no state that lacks it. Call it in the
     * task that constructs this client.
     */
    public void testifyAs(String node, Seen byEarlierRuns) {
        witness.startFrom(new Testimony(node, byEarlierRuns));
    }

    /** What the metadata must include for this node to work under it. */
    public Seen seen() {
        return witness.seen();
    }

    /** Null in a process that is no node. */
    public @Nullable Testimony testimony() {
        return witness.testimony();
    }

    @Override
    public CompletableFuture<Done> testify(Testimony testimony) {
        return witness.testify(testimony);
    }

    private MemberQueries queries() {
        return new MemberQueries(network, timings, members());
    }

    /** Takes only the calls made so far: a later one might have to see a commit that this round misses. */
    private void startSyncRound() {
        CompletableFuture<ClusterState> round = nextSync;
        if (round == null || syncRounds == MAX_SYNC_ROUNDS) {
            return;
        }
        nextSync = null;
        reads.close();
        syncRounds++;
        long known = state().version();
        long since = feed.since();
        // The gateways of a large cluster read more often than one member could answer, so they spread over all.
        CompletableFuture<Served<Delta>> read = sibling != null && since == MetadataProtocol.VERSION_ONLY
                ? seeker.callAny(new SyncState(since), timings.metadataCall())
                : seeker.call(new SyncState(since), timings.metadataCall());
        loop.when(
                read.whenComplete((delta, error) -> {
                            syncRounds--;
                            syncRound.hurryIfLone();
                            if (nextSync != null) {
                                syncRound.request();
                            }
                        })
                        .thenCompose(delta -> feed.confirm(delta, since, known)),
                round::complete,
                round::completeExceptionally);
    }
}
