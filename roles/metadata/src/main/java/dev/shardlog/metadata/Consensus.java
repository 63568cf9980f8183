package dev.shardlog.metadata;

import static java.util.concurrent.CompletableFuture.failedFuture;

import dev.shardlog.cluster.ArchiveCommand;
import dev.shardlog.cluster.ArchiveDoubt;
import dev.shardlog.cluster.ClusterState;
import dev.shardlog.cluster.Command;
import dev.shardlog.cluster.Eras;
import dev.shardlog.cluster.Seating;
import dev.shardlog.cluster.Testimony;
import dev.shardlog.cluster.feed.MetadataProtocol.Refusal;
import dev.shardlog.cluster.feed.MetadataProtocol.Stamp;
import dev.shardlog.cluster.feed.Transfers;
import dev.shardlog.runtime.Address;
import dev.shardlog.runtime.Done;
import dev.shardlog.runtime.Failure;
import dev.shardlog.runtime.Invariants;
import dev.shardlog.runtime.Loop;
import dev.shardlog.runtime.Network;
import dev.shardlog.runtime.Request;
import io.microraft.Ordered;
import io.microraft.QueryPolicy;
import io.microraft.RaftConfig;
import io.microraft.RaftEndpoint;
import io.microraft.RaftNode;
import io.microraft.RaftNodeStatus;
import io.microraft.exception.CannotReplicateException;
import io.microraft.exception.IndeterminateStateException;
import io.microraft.exception.NotLeaderException;
import io.microraft.impl.RaftNodeImpl;
import io.microraft.statemachine.StateMachine;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A member's part in Raft: MicroRaft, assembled on this node's loop, network and store, and applying to a feed. */
@SuppressWarnings("UndefinedEquals") // Futures are kept by identity.
final class Consensus {
    private static final Duration RESTART_PAUSE = Duration.ofSeconds(1);

    private static final Logger LOG = LoggerFactory.getLogger(Consensus.class);
    private static final int MAX_UNCOMMITTED = 4096;

    /** A follower gets one append at a time, so this bounds the commands of a round trip. {@link RaftCodec} bounds their bytes. */
    private static final int MAX_APPEND_ENTRIES = 512;

    private final Loop loop;
    private final Address self;
    private final long run;
    private final long seating;
    private final MemberStore store;
    private final Feed feed;
    private final Decider decider;
    private final RaftScheduler scheduler;
    private final RaftTransport transport;
    private final Successors successors;
    private final Forwarder forwarder;
    private final Machine machine;
    private final RaftNodeImpl node;
    private final long versionAtGate;
    private final Restarts restarts;
    private boolean isPassingRestarts;

    /** The ledger after the whole log, committed or not, while this member leads in {@link #aheadTerm}. */
    private ReplicatedState ahead = ReplicatedState.EMPTY;

    private int aheadTerm;
    private int doubtedTerm;
    private @Nullable Address leader;
    private boolean closed;

    private final Set<CompletableFuture<Done>> unanswered = new LinkedHashSet<>();

    /** {@code differs} runs if a patch shows that this member's state is not the leader's. */
    Consensus(
            Loop loop,
            Network network,
            Runs runs,
            Seats seats,
            MemberStore store,
            Feed feed,
            Transfers transfers,
            MetadataTuning tuning,
            Set<Address> restarted,
            Runnable differs) {
        Image.Seat seat = seats.seat();
        this.seating = seats.version();
        this.versionAtGate = store.image().latestVersion();
        this.restarts = new Restarts(seat.members().size(), restarted, versionAtGate);
        this.self = seat.self();
        this.run = runs.own();
        this.store = store;
        this.feed = feed;
        this.decider = new Decider(tuning.release(), tuning.sessionCapacity());
        RaftCodec codec = new RaftCodec(seat.members());
        RoundTrips trips = new RoundTrips(loop, seat.members().size());
        this.scheduler = new RaftScheduler(loop, store.flushTimes(), trips);
        this.successors = new Successors(loop, store.flushTimes());
        this.forwarder = new Forwarder(loop, network);
        this.loop = loop;
        this.transport =
                new RaftTransport(loop, network, runs, seats, codec, transfers, successors, trips, tuning.release());
        this.machine = new Machine(loop, feed, store.tip().index(), differs);
        RaftNodeImpl built = (RaftNodeImpl) RaftNode.newBuilder()
                .setGroupId(RaftCodec.GROUP)
                .setRestoredState(codec.restore(self, store.image()))
                .setConfig(config(tuning))
                .setExecutor(scheduler)
                .setClock(scheduler.clock())
                .setRandom(new Random(loop.random().nextLong()))
                .setTransport(transport)
                .setStore(new RaftStorage(loop, store))
                .setStateMachine(machine)
                .setRaftNodeReportListener(report -> {
                    if (report.getStatus() == RaftNodeStatus.TERMINATED) {
                        loop.fail(new IllegalStateException("Raft has stopped: " + report));
                    }
                })
                .build();
        this.node = built;
        scheduler.afterEachTask(() -> {
            noticeLeader();
            if (hasEnded(feed.state())) {
                loop.execute(() -> seats.reach(feed.ledger()));
            }
        });
        loop.execute(this::watchDisk);
        loop.when(
                built.start(),
                started -> transport.deliverTo(message -> scheduler.now(() -> built.handle(message)), built.state()),
                loop::fail);
    }

    private RaftConfig config(MetadataTuning tuning) {
        return RaftConfig.newBuilder()
                .setLeaderHeartbeatPeriodSecs(1)
                .setLeaderHeartbeatTimeoutSecs(scheduler.millisOf(loop.timings().election()) / 1000)
                .setLeaderElectionTimeoutMillis(
                        scheduler.millisOf(loop.timings().candidacy()))
                .setRaftNodeReportPublishPeriodSecs(3600)
                .setCommitCountToTakeSnapshot(tuning.snapshotEvery())
                .setMaxPendingLogEntryCount(MAX_UNCOMMITTED)
                .setAppendEntriesRequestBatchSize(MAX_APPEND_ENTRIES)
                .setTransferSnapshotsFromFollowersEnabled(false)
                .build();
    }

    /** Whether the next seating takes over from this state. */
    private boolean hasEnded(ClusterState state) {
        return state.isCreated() && Seating.versionIn(state) > seating;
    }

    private void noticeLeader() {
        RaftEndpoint named = node.getTerm().getLeaderEndpoint();
        Address now = named == null ? null : (Address) named.getId();
        if (!Objects.equals(now, leader)) {
            leader = now;
            if (self.equals(now)) {
                LOG.info("{} leads the metadata store in term {}", self, term());
            }
            forwarder.leaderChanged();
        }
    }

    /** Hands over if this member leads with a limping disk. Commits are refused meanwhile, so it does not try often. */
    private void watchDisk() {
        Optional<Address> successor = leads() ? successors.better() : Optional.empty();
        successor.ifPresent(member -> {
            LOG.warn("The metadata leader {} has a slow disk, and hands over to {}", self, member);
            loop.detach(transferTo(member));
        });
        loop.schedule(
                successor.isPresent()
                        ? loop.timings().settling()
                        : loop.timings().raftHeartbeat(),
                this::watchDisk);
    }

    /** Gives the lead to a follower, if this member has it. It never fails. */
    CompletableFuture<Done> resign() {
        return successors
                .quickest(flushNs -> true)
                .filter(member -> leads())
                .map(this::transferTo)
                .orElseGet(Done::now);
    }

    private CompletableFuture<Done> transferTo(Address member) {
        return node.transferLeadership(new RaftCodec.Peer(member)).handle((done, refusal) -> Done.DONE);
    }

    /** The member that this one takes for the leader, which may be itself. */
    @Nullable
    Address leader() {
        return leader;
    }

    /** Passes a request on to the {@link #leader}, if that is another member. */
    <R> CompletableFuture<R> forward(Request<R> request) {
        return leader == null || leader.equals(self)
                ? failedFuture(Failure.retryable("the leader changed meanwhile"))
                : forwarder.forward(leader, request);
    }

    int term() {
        return node.getTerm().getTerm();
    }

    boolean knowsLeader() {
        return leader != null;
    }

    /** Whether this member believes that it leads. It may have been deposed. */
    boolean leads() {
        return !closed && new RaftCodec.Peer(self).equals(node.getTerm().getLeaderEndpoint());
    }

    /**
     * Decides a command on the state that the log so far leads to, and completes once that decision is committed. If it
     * is, so is every entry before it, so a deposed leader's decisions never meet a state that they were not made for.
     */
    CompletableFuture<Optional<Refusal>> commit(Command command, @Nullable Stamp stamp) {
        if (!leads()) {
            return failedFuture(Failure.retryable(self + " is not the leader"));
        }
        if (aheadTerm != term()) {
            aheadTerm = term();
            ahead = feed.ledger();
            store.entriesAfter(machine.applied).forEach(entry -> ahead = ahead.after(entry.decision()));
        }
        if (hasEnded(ahead.state())) {
            return failedFuture(membersChange());
        }
        Testimony dispute = Eras.dispute(ahead.state());
        if (dispute != null) {
            return failedFuture(Failure.retryable(self + " waits for " + Witnesses.newerDisk(dispute)));
        }
        if (restarts.putInDoubt(ahead.state().version())
                && doubtedTerm != aheadTerm
                && ArchiveDoubt.canBeSettled(ahead.state())) {
            CompletableFuture<Optional<Refusal>> doubted = append(new ArchiveCommand.Doubt(true), null);
            if (doubted.isCompletedExceptionally()) {
                return doubted;
            }
            doubtedTerm = aheadTerm;
            loop.detach(doubted);
        }
        return append(command, stamp);
    }

    /** Another member is at its gate, with this version on its disk. */
    void noteRestart(Address member, long stored) {
        long applied = feed.state().version();
        long toCome = store.entriesAfter(machine.applied).stream()
                .filter(entry -> entry.decision().patch() != null)
                .count();
        restarts.note(member, stored, applied, applied + toCome);
        if (!isPassingRestarts) {
            isPassingRestarts = true;
            loop.schedule(RESTART_PAUSE, this::passRestarts);
        }
    }

    /** An idle store makes no change by itself, so members that restart in turn would seem to have restarted together. */
    private void passRestarts() {
        isPassingRestarts = !knowsLeader();
        if (isPassingRestarts) {
            loop.schedule(RESTART_PAUSE, this::passRestarts);
        } else if (leads()
                && ArchiveDoubt.canBeSettled(feed.state())
                && restarts.needChangeAfter(feed.state().version())) {
            loop.detach(commit(Command.Put.NOTHING, null));
        }
    }

    /** Whether the store has made a change since this member's gate. After most {@link Restarts}, the first is the doubt. */
    boolean isAtWork() {
        return feed.state().version() > versionAtGate;
    }

    private CompletableFuture<Optional<Refusal>> append(Command command, @Nullable Stamp stamp) {
        if (!node.canReplicateNewOperation(Decision.NOTHING)) {
            // Deciding is the dear part, and senders repeat what is refused.
            return failedFuture(busy());
        }
        // A run's number is random, and a run leads each term only once.
        long era = run + aheadTerm;
        Decider.Ruling ruling = decider.decide(ahead, era, command, stamp);
        long last = store.tip().index();
        List<CompletableFuture<Ordered<Done>>> replicated = new ArrayList<>(1);
        // Nothing may come between deciding and appending.
        scheduler.now(() -> replicated.add(node.replicate(ruling.decision())));
        if (store.tip().index() > last) {
            ahead = ruling.after();
        } else {
            Invariants.require(replicated.getFirst().isDone(), "Raft appends or refuses a decision at once");
        }
        return result(replicated.getFirst()).thenApply(committed -> Optional.ofNullable(ruling.refusal()));
    }

    /** Commits an entry that changes nothing. It completes while this member is still the leader. */
    CompletableFuture<Done> barrier() {
        return result(node.replicate(Decision.NOTHING)).thenApply(this::requireInCharge);
    }

    /** Completes once the feed holds every command committed before this call. */
    CompletableFuture<Done> read() {
        return result(node.query(Decision.NOTHING, QueryPolicy.LINEARIZABLE, Optional.empty(), Optional.empty()))
                .thenApply(this::requireInCharge);
    }

    /** A majority of this group says nothing of what the next has committed. */
    private Done requireInCharge(Done confirmed) {
        if (hasEnded(feed.state())) {
            throw membersChange();
        }
        return confirmed;
    }

    private Failure busy() {
        return Failure.retryable(self + " has too much uncommitted");
    }

    private static Failure membersChange() {
        return Failure.retryable("the members are changing");
    }

    /** Leaves Raft as a crash would, once its loop is closed too. */
    void close() {
        closed = true;
        transport.close();
        forwarder.leaderChanged();
        List.copyOf(unanswered).forEach(call -> call.completeExceptionally(Failure.unknown(self + " has left Raft")));
    }

    private CompletableFuture<Done> result(CompletableFuture<Ordered<Done>> ordered) {
        CompletableFuture<Done> result = translated(ordered);
        unanswered.add(result);
        return result.whenComplete((done, error) -> unanswered.remove(result));
    }

    private CompletableFuture<Done> translated(CompletableFuture<Ordered<Done>> ordered) {
        return ordered.handle((value, error) -> switch (error) {
            case null -> Done.DONE;
            case NotLeaderException notLeader -> throw Failure.retryable(self + " is not the leader");
            case CannotReplicateException full -> throw busy();
            case IndeterminateStateException deposed -> throw Failure.unknown(self + " was deposed meanwhile");
            default -> throw new CompletionException(error);
        });
    }

    /** A snapshot is a reference to the immutable state, so taking one costs nothing. */
    private static final class Machine implements StateMachine {
        private final Loop loop;
        private final Feed feed;
        private final long checkedAfter;
        private final Runnable differs;
        private long applied;

        /** Entries up to {@code checkedAfter} came through the gate, and taking them again would mend nothing. */
        Machine(Loop loop, Feed feed, long checkedAfter, Runnable differs) {
            this.loop = loop;
            this.feed = feed;
            this.checkedAfter = checkedAfter;
            this.differs = differs;
        }

        @Override
        public Object runOperation(long index, Object operation) {
            try {
                Decision decision = (Decision) operation;
                applied = decision.equals(Decision.NOTHING) ? applied : index; // A read has no index of its own.
                if (!feed.apply(decision) && index > checkedAfter) {
                    loop.execute(differs);
                }
                return Done.DONE;
            } catch (RuntimeException | Error fatal) {
                loop.fail(fatal); // The library would skip the command on this member alone.
                throw fatal;
            }
        }

        @Override
        public void takeSnapshot(long index, Consumer<Object> chunks) {
            chunks.accept(feed.ledger());
        }

        @Override
        public void installSnapshot(long index, List<Object> chunks) {
            applied = index;
            feed.install((ReplicatedState) chunks.getFirst());
        }

        @Override
        public Object getNewTermOperation() {
            return Decision.NOTHING;
        }
    }
}
