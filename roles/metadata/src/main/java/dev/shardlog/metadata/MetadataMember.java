package dev.shardlog.metadata;

import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.shardlog.cluster.CheckedState;
import dev.shardlog.cluster.ClusterState;
import dev.shardlog.cluster.Command;
import dev.shardlog.cluster.Eras;
import dev.shardlog.cluster.Member;
import dev.shardlog.cluster.Role;
import dev.shardlog.cluster.Testimony;
import dev.shardlog.cluster.client.DifferenceReport;
import dev.shardlog.cluster.feed.MetadataProtocol;
import dev.shardlog.cluster.feed.MetadataProtocol.AskWaitingFor;
import dev.shardlog.cluster.feed.MetadataProtocol.CommitCommand;
import dev.shardlog.cluster.feed.MetadataProtocol.Delta;
import dev.shardlog.cluster.feed.MetadataProtocol.FetchState;
import dev.shardlog.cluster.feed.MetadataProtocol.FollowCommands;
import dev.shardlog.cluster.feed.MetadataProtocol.ListConditions;
import dev.shardlog.cluster.feed.MetadataProtocol.ListLowDisks;
import dev.shardlog.cluster.feed.MetadataProtocol.LocateMember;
import dev.shardlog.cluster.feed.MetadataProtocol.NodeHeartbeat;
import dev.shardlog.cluster.feed.MetadataProtocol.Outcome;
import dev.shardlog.cluster.feed.MetadataProtocol.SyncState;
import dev.shardlog.cluster.feed.MetadataProtocol.Testify;
import dev.shardlog.cluster.feed.StatePieces;
import dev.shardlog.cluster.feed.Transfers;
import dev.shardlog.cluster.status.FreeSpace;
import dev.shardlog.metadata.Gate.HandOver;
import dev.shardlog.metadata.Gate.Standing;
import dev.shardlog.metadata.Gate.SurveyMember;
import dev.shardlog.runtime.Address;
import dev.shardlog.runtime.Condition;
import dev.shardlog.runtime.Disk;
import dev.shardlog.runtime.Done;
import dev.shardlog.runtime.Failure;
import dev.shardlog.runtime.Loop;
import dev.shardlog.runtime.Network;
import dev.shardlog.runtime.Request;
import dev.shardlog.runtime.SharedRead;
import dev.shardlog.runtime.Worker;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** One member of the metadata store. It waits at its {@link Gate}, stores what it learned there, and then runs Raft, until the {@link Seats} change. */
public final class MetadataMember {
    /** The parts that exist once the gate is passed. */
    private record Running(
            ScopedLoop loop,
            MemberStore store,
            Consensus consensus,
            CommandQueue commands,
            Disputes disputes,
            Heartbeats heartbeats,
            FailureDetector detector,
            Fitness fitness) {}

    private static final Duration SHORTEST_SCRUB_PAUSE = Duration.ofSeconds(5);
    private static final long SCRUB_BYTES_PER_SECOND = 1 << 20;

    private final Loop loop;
    private final Network network;
    private final Runs runs;
    private final Disk disk;
    private final TicketFiles tickets;
    private final Address self;
    private final Seats seats;
    private final MetadataTuning tuning;
    private final Feed feed;
    private final Transfers transfers;
    private final Worker diskWorker;
    private final DifferenceReport difference;

    private @Nullable Gate gate;
    private @Nullable Running running;
    private Supplier<Stream<Address>> contacts = Stream::empty;

    /** Counts the times that it has left Raft or its gate, so that what was begun before is dropped. */
    private int departures;

    /**
     * Reads the disk and starts. Call it on the loop.
     *
     * @param members one, three or five, which count until the members are first changed. Without {@code self}, it starts as a spare
     */
    public MetadataMember(
            Loop loop, Network network, Disk disk, Address self, List<Address> members, MetadataTuning tuning) {
        if (!List.of(1, 3, 5).contains(members.size()) || Set.copyOf(members).size() != members.size()) {
            throw Failure.invalid("the metadata store needs 1, 3 or 5 different members, not " + members);
        }
        this.loop = loop;
        this.network = network;
        this.runs = new Runs(loop, network);
        this.disk = disk;
        this.tickets = new TicketFiles(disk);
        this.self = self;
        this.tuning = tuning;
        this.feed = new Feed(loop, tuning.feedCommands());
        this.transfers = new Transfers(loop, network);
        this.diskWorker = loop.worker("metadata-disk");
        this.difference = new DifferenceReport(loop);
        this.seats = new Seats(
                loop,
                network,
                transfers,
                new Image.Seat(List.copyOf(members), self),
                tuning.release(),
                ticket -> diskWorker.run(() -> tickets.add(ticket)),
                this::takeSeat);
        openGate();
        loop.every(loop.timings().election(), () -> {
            if (running == null || !running.consensus().knowsLeader()) {
                seats.compareWith(Stream.concat(seats.members().stream(), contacts.get()));
            }
        });
        serveMembers();
        new GateServer(loop, network, seats, () -> Optional.ofNullable(gate)).serve();
        serveNodes();
        var _ = new TailWitness(
                loop,
                network,
                feed::state,
                () -> leads() ? Optional.of(command -> running().consensus().commit(command, null)) : Optional.empty());
    }

    /**
     * Creates a cluster, on the disk of one member that is not running; the others copy it. Giving several members the
     * same command comes to the same. It refuses a disk that has been used.
     */
    public static void create(Disk disk, Command.Create create) {
        try {
            if (disk.list().contains(MemberStore.FILE)) {
                throw Failure.conflict("this metadata member's folder holds a cluster already");
            }
            MemberStore.write(disk, Image.created(create));
        } catch (IOException fatal) {
            throw new UncheckedIOException(fatal);
        }
    }

    /** Also asks the members in this state who votes now, since those in its configuration may all have been replaced. */
    public void findMembersIn(Supplier<ClusterState> ofItsNode) {
        contacts = () -> ofItsNode.get().members(Role.METADATA).stream().map(Member::address);
    }

    /** What the node's heartbeats should say. */
    public Condition condition() {

        List<String> problems = new ArrayList<>(difference.problems());
        if (running != null && running.store().isDamaged()) {
            problems.add("its file " + MemberStore.FILE + " is damaged, and is being written again");
        }
        return new Condition(
                waitingFor(),
                Map.of(
                        "mended_files",
                        running == null ? 0 : running.store().mends(),
                        Condition.SPARE,
                        seats.isSpare() ? 1L : 0L,
                        Condition.DOWN_AFTER_MILLIS,
                        loop.timings().patientSilence().toMillis()),
                problems);
    }

    private String waitingFor() {
        if (gate != null) {
            return gate.waitingFor();
        }
        if (running == null) {
            return seats.isSpare() ? seats.complaint() : "its disk";
        }
        Testimony dispute = Eras.dispute(feed.state());
        if (dispute != null) {
            return Witnesses.newerDisk(dispute);
        }
        return running().consensus().knowsLeader() ? "" : "a leader, which needs a majority of " + seats.members();
    }

    /** The state that this member has applied. */
    public ClusterState state() {
        return feed.state();
    }

    /** Whether this member believes that it leads. */
    public boolean leads() {
        return running != null && running.consensus().leads();
    }

    /** For a member that is about to stop. Gives whether it leaves the others without an election to hold. */
    public CompletableFuture<Boolean> resign() {
        return !leads()
                ? completedFuture(true)
                : running()
                        .consensus()
                        .resign()
                        .thenCompose(asked -> loop.sleep(loop.timings().feedPoll()))
                        .thenApply(forwarded -> !leads());
    }

    private void openGate() {
        StoreFormat.Contents stored;
        ClusterState latest;
        boolean isNewcomer;
        try {
            stored = MemberStore.read(disk, tuning.release());
            latest = stored.image().latest();
            seats.load(stored.image(), latest);
            isNewcomer = tickets.hasOneOf(seats.seating());
        } catch (IOException fatal) {
            throw new UncheckedIOException(fatal);
        }
        if (!seats.isSpare()) {
            Gate opened = new Gate(loop, network, runs, seats, stored, latest, isNewcomer, tuning.release());
            gate = opened;
            storeAndRun(opened.passed(), opened::restarted);
        }
    }

    /** With a ticket, no earlier run has promised the new group anything, and that is all that the gate is for. */
    private void takeSeat(boolean hasTicket) {
        leave();
        if (hasTicket) {
            storeAndRun(completedFuture(seats.startingFrom(Image.EMPTY)), Set::of);
        } else {
            feed.install(ReplicatedState.EMPTY);
            openGate();
        }
    }

    private void storeAndRun(CompletableFuture<Image> taken, Supplier<Set<Address>> restarted) {
        int before = departures;
        loop.when(
                taken.thenCompose(image -> diskWorker.run(() -> {
                    MemberStore.write(disk, image);
                    tickets.clear();
                    return image;
                })),
                image -> {
                    if (departures == before) {
                        run(image, restarted.get());
                    }
                },
                failure -> {
                    if (departures == before) {
                        loop.fail(failure);
                    }
                });
    }

    private void run(Image image, Set<Address> restarted) {
        seats.load(image, image.latest());
        try {
            ScopedLoop scope = new ScopedLoop(loop);
            MemberStore store = new MemberStore(scope, disk, diskWorker, image, tuning);
            Consensus consensus = new Consensus(
                    scope, network, runs, seats, store, feed, transfers, tuning, restarted, this::startAgain);
            List<Address> others = seats.members().stream()
                    .filter(member -> !member.equals(self))
                    .toList();
            Heartbeats heartbeats = new Heartbeats(scope, network, feed, others);
            FailureDetector detector = new FailureDetector(
                    scope,
                    network,
                    consensus,
                    feed,
                    heartbeats,
                    down -> running().fitness().bequeath(down));
            running = new Running(
                    scope,
                    store,
                    consensus,
                    new CommandQueue(loop, consensus),
                    new Disputes(scope, consensus, feed),
                    heartbeats,
                    detector,
                    new Fitness(scope, network, consensus, feed, heartbeats));

            var _ = new Reseater(scope, network, consensus, feed, seats.members());
            new Herald(scope, network, consensus, feed, seats.members()).startAfter(image.snapshot());
            gate = null;
            scrubLater(running);
        } catch (IOException fatal) {
            throw new UncheckedIOException(fatal);
        }
    }

    /** Checks the file, and then the state in memory, which is what would mend it. */
    private void scrubLater(Running parts) {
        Duration pause = SHORTEST_SCRUB_PAUSE.plusSeconds(parts.store().size() / SCRUB_BYTES_PER_SECOND);
        parts.loop().schedule(pause, () -> {
            CheckedState held = feed.ledger().checked();
            loop.when(
                    parts.store()
                            .scrub()
                            .thenCompose(done -> diskWorker.run(
                                    () -> CheckedState.of(held.state()).checksum() == held.checksum())),
                    sound -> parts.loop().execute(sound ? () -> scrubLater(parts) : this::startAgain),
                    loop::fail);
        });
    }

    /** A member whose state has proved wrong does what a restart would: it goes back through the gate. */
    private void startAgain() {
        difference.found(feed.state().version());
        returnToGate();
    }

    private void returnToGate() {
        leave();
        feed.install(ReplicatedState.EMPTY);
        openGate();
    }

    private void leave() {
        departures++;
        Running parts = running;
        running = null;
        if (parts != null) {
            parts.loop().close();
            parts.consensus().close();
            parts.store().close();
        }
        if (gate != null) {
            gate.close();
            gate = null;
        }
    }

    private void serveMembers() {
        network.serve(SurveyMember.class, survey -> {
            RaftTransport.requireAddressee(self, survey.to());
            if (survey.seating() != seats.version() || !seats.seat().isAmong(survey.members())) {
                throw Failure.invalid("it lists other members: " + seats.members());
            }
            runs.met(survey.from(), survey.run());
            if (isDisputed()) {
                returnToGate(); // The caller may have the right disk, which this log could outvote.
            }
            if (gate != null) {
                return completedFuture(gate.standing());
            }
            running().consensus().noteRestart(survey.from(), survey.version());
            MemberStore store = running().store();
            return completedFuture(new Standing(
                    runs.own(),
                    store.term(),
                    store.tip(),
                    false,
                    null,
                    leads(),
                    running().consensus().isAtWork(),
                    seats.seat(),
                    0,
                    null));
        });
        network.serve(
                HandOver.class,
                request -> (request.barrier() ? leader().consensus().barrier() : Done.now())
                        .thenApply(committed -> transfers.offer(ImagePieces.of(image()))));
        network.serve(
                Heartbeats.AskHeard.class,
                question -> completedFuture(running().heartbeats().answer(question)));
        network.serve(LocateMember.class, request -> {
            Member member =
                    (gate != null ? gate.storedState() : feed.state()).members().get(request.name());
            if (member == null || member.role() != Role.METADATA) {
                throw new Failure(Failure.Kind.NOT_FOUND, "no metadata member '" + request.name() + "'");
            }
            return completedFuture(member.address());
        });
        network.serve(
                AskWaitingFor.class, request -> completedFuture(condition().waitingFor()));
    }

    private void serveNodes() {

        serveAsLeader(
                CommitCommand.class,
                (parts, request) -> parts.commands()
                        .commit(request.command(), request.stamp())
                        .thenApply(refusal -> new Outcome(answerSince(request.since()), refusal.orElse(null))));
        SharedRead<Done> own = new SharedRead<>(
                loop, MetadataProtocol.READ_GAP, () -> leader().consensus().read());
        SharedRead<Delta> leaders = new SharedRead<>(
                loop,
                MetadataProtocol.READ_GAP,
                () -> running().consensus().forward(new SyncState(MetadataProtocol.VERSION_ONLY)));
        network.serve(SyncState.class, request -> {
            if (self.equals(knownLeader())) {
                return own.join().thenApply(read -> answerSince(request.since()));
            }
            return request.since() == MetadataProtocol.VERSION_ONLY
                    ? leaders.join()
                    : running().consensus().forward(request);
        });
        serveAsLeader(Testify.class, (parts, request) -> parts.disputes().judge(request.testimony()));
        serveAsLeader(
                ListConditions.class,
                (parts, request) -> completedFuture(
                        parts.fitness().annotate(parts.detector().conditions())));
        serveAsLeader(
                ListLowDisks.class,
                (parts, request) -> completedFuture(
                        FreeSpace.lowDisks(feed.state(), parts.detector().conditions())));
        network.serve(NodeHeartbeat.class, beat -> {
            hear(new Testimony(beat.name(), beat.seen()));
            running().detector().heard(beat);
            return completedFuture(new Delta(feed.state().version(), List.of(), knownLeader(), 0));
        });
        network.serve(FollowCommands.class, request -> {
            Testimony testimony = request.testimony();
            hear(testimony);
            var _ = knownLeader();
            // The nodes of a disputed history still follow it, to learn that it has ended.
            if (isDisputed() && testimony != null && !Eras.includes(feed.state(), testimony.seen())) {
                throw waiting();
            }
            return feed.poll(request.since());
        });
        network.serve(FetchState.class, request -> {
            if (feed.state().version() < request.atLeast()) {
                throw Failure.retryable(self + " is behind");
            }
            return completedFuture(StatePieces.offer(transfers, feed.ledger().checked()));
        });
    }

    /** Takes a node's word. Give it that of the member's own node at once, so that no leader of an older history replaces its disk. */
    public void hear(@Nullable Testimony testimony) {
        if (testimony == null || isDisputed()) {
            return;
        }
        if (gate != null) {
            gate.hear(testimony);
        } else if (running != null) {
            running.disputes().hear(testimony);
        }
    }

    private boolean isDisputed() {
        return Eras.dispute(feed.state()) != null;
    }

    private Delta answerSince(long version) {
        return feed.since(version).ledBy(self, Eras.seen(feed.state()).era());
    }

    /** A follower passes such a request on. */
    private <Q extends Request<R>, R> void serveAsLeader(
            Class<Q> type, BiFunction<Running, Q, CompletableFuture<R>> handler) {
        network.serve(
                type,
                request -> self.equals(knownLeader())
                        ? handler.apply(leader(), request)
                        : running().consensus().forward(request));
    }

    private Address knownLeader() {
        Address leader = running().consensus().leader();
        if (leader == null) {
            throw waiting();
        }
        return leader;
    }

    private Image image() {
        return gate != null ? gate.stored() : running().store().image();
    }

    private Running running() {
        if (running == null) {
            throw waiting();
        }
        return running;
    }

    private Running leader() {
        Running parts = running();
        if (isDisputed()) {
            throw waiting();
        }
        if (!parts.consensus().leads()) {
            throw parts.consensus().knowsLeader() ? Failure.retryable(self + " is not the leader") : waiting();
        }
        return parts;
    }

    private Failure waiting() {
        return Failure.retryable(self
                + (seats.isSpare() ? " is a spare" : " waits for " + condition().waitingFor()));
    }
}
