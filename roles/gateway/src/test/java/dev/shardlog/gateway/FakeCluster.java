package dev.shardlog.gateway;

import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.shardlog.client.Appended;
import dev.shardlog.client.Numbered;
import dev.shardlog.client.ProducerProgress;
import dev.shardlog.client.api.LogPage;
import dev.shardlog.cluster.BackendSpec;
import dev.shardlog.cluster.ChainCommand;
import dev.shardlog.cluster.ClusterState;
import dev.shardlog.cluster.Command;
import dev.shardlog.cluster.Member;
import dev.shardlog.cluster.MemberCommand;
import dev.shardlog.cluster.Metadata;
import dev.shardlog.cluster.Mirror;
import dev.shardlog.cluster.Role;
import dev.shardlog.cluster.Settings;
import dev.shardlog.cluster.backends.BackendRegistry;
import dev.shardlog.cluster.status.Preflight;
import dev.shardlog.cluster.status.TryLinks;
import dev.shardlog.documents.mapping.AliasHistory;
import dev.shardlog.documents.mapping.Creations;
import dev.shardlog.documents.writes.Outcome;
import dev.shardlog.documents.writes.Rejection;
import dev.shardlog.gateway.calls.ClusterCalls;
import dev.shardlog.gateway.calls.Excerpt;
import dev.shardlog.log.Chain;
import dev.shardlog.log.Link;
import dev.shardlog.log.Segment;
import dev.shardlog.loglet.Placement;
import dev.shardlog.loglet.Registry;
import dev.shardlog.loglet.Registry.Liveness;
import dev.shardlog.loglet.SegmentId;
import dev.shardlog.protocol.Ack;
import dev.shardlog.protocol.HoldNames;
import dev.shardlog.protocol.LastEntries;
import dev.shardlog.protocol.LogRecord;
import dev.shardlog.protocol.ProducerEpoch;
import dev.shardlog.protocol.ProducerId;
import dev.shardlog.protocol.Write;
import dev.shardlog.query.messages.IndexerMessages;
import dev.shardlog.query.messages.RejectionMessages;
import dev.shardlog.runtime.Address;
import dev.shardlog.runtime.Condition;
import dev.shardlog.runtime.Done;
import dev.shardlog.runtime.Failure;
import dev.shardlog.runtime.Loop;
import dev.shardlog.runtime.Network;
import dev.shardlog.runtime.Request;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collections;
import java.util.Deque;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** The real state machine with no consensus, and logs in memory. Everything here runs on the gateway's loop. */
final class FakeCluster implements Metadata, ClusterCalls, Network {
    volatile boolean knowsTime = true;

    static final int SHARDS = 4;

    final Map<Integer, List<LogRecord>> logs = new TreeMap<>();
    final Map<String, Condition> conditions = new TreeMap<>();
    final Set<String> failingTrials = new TreeSet<>();

    /** Writers that reach no backend, and lose their shards to writer-1 while their trial waits. */
    final Set<String> stranded = new HashSet<>();

    final Set<String> silent = new TreeSet<>();
    final Map<Address, String> metadataWaits = new LinkedHashMap<>();
    final Deque<Runnable> beforeCommits = new ArrayDeque<>();
    final Deque<Runnable> beforeReads = new ArrayDeque<>();
    final List<Runnable> heldAppends = new ArrayList<>();
    ClusterState state = ClusterState.UNCREATED;
    boolean metadataDown;
    boolean holdAppends;

    /** Whether indexers tell at once that each write met a conflict. Otherwise they are silent. */
    boolean tellsOutcomes;

    /** Those of shard 0, by position. While there are none, indexers do not answer for them. */
    final List<Rejection> rejections = new ArrayList<>();

    long trialMicros = 1500;
    Failure appendFailure;
    boolean appendsMayLand = true;
    final List<String> numbersSent = new ArrayList<>();
    Duration syncDelay = Duration.ZERO;
    Duration lastPatience;
    Duration lastWait;
    Function<IndexerMessages.GetDocument, CompletableFuture<IndexerMessages.Found>> gets;

    private final Loop loop;

    FakeCluster(Loop loop) {
        this.loop = loop;
    }

    /** Shards 0 and 1 belong to writer-1, and 2 and 3 to writer-2. */
    void create(int indexers) {
        NavigableMap<String, Role> expected = new TreeMap<>();
        for (Role role : Role.values()) {
            int count = role == Role.INDEXER ? indexers : role == Role.WRITER ? 2 : 3;
            IntStream.rangeClosed(1, count).forEach(n -> expected.put(role.label() + "-" + n, role));
        }
        List<BackendSpec> backends =
                List.of(new BackendSpec("brokers", Role.BROKER), new BackendSpec("objects", Role.OBJECT_LOG));
        apply(new Command.Create(new Settings("test", SHARDS, 2, 1000, expected), backends, "brokers"));
        expected.forEach(this::join);
        apply(new MemberCommand.Assign(List.of(
                new MemberCommand.Assign.Move(2, 1, "writer-2"), new MemberCommand.Assign.Move(3, 1, "writer-2"))));
        for (int shard = 0; shard < SHARDS; shard++) {
            logs.put(shard, new ArrayList<>());
            cut(shard, "brokers");
            checkpoint(shard);
        }
    }

    void apply(Command command) {
        state = state.apply(command);
    }

    void join(String name, Role role) {
        join(name, role, "z");
    }

    void join(String name, Role role, String zone) {
        Member known = state.members().get(name);
        long replaces = known == null ? 0 : known.incarnation();
        String backend = role == Role.BROKER ? "brokers" : role == Role.OBJECT_LOG ? "objects" : "";
        Member member = new Member(name, role, zone, backend, new Address(name, 1), "", replaces + 1, Liveness.UP);
        apply(new MemberCommand.Join(member, replaces));
        conditions.put(name, Condition.READY);
    }

    void down(String... names) {
        for (String name : names) {
            apply(new MemberCommand.Judge(name, state.members().get(name).incarnation(), Liveness.DOWN));
        }
    }

    /** Ends the shard's open segment at its tail, and links one whose checkpoint is not durable yet. */
    void cut(int shard, String backend) {
        Chain chain = state.shard(shard).chain();
        Segment last = chain.open();
        long tail = logs.get(shard).size();
        List<Placement.Holder> holders = new BackendRegistry(this, backend)
                .servers().stream().map(Registry.Server::holder).toList();
        SegmentId id =
                new SegmentId(shard, chain.epoch(), last == null ? 0 : last.id().number() + 1);
        Segment.End end = new Segment.End(last == null ? 0 : last.offsetOf(tail), 77, 1000);
        Link link =
                new Link(last == null ? null : last.id(), end, Segment.open(id, backend, new Placement(holders), tail));
        apply(new ChainCommand.Extend(List.of(link), List.of()));
    }

    void checkpoint(int shard) {
        apply(new ChainCommand.Extend(
                List.of(), List.of(state.shard(shard).chain().open().id())));
    }

    Ack log(int shard, Write write) {
        List<LogRecord> log = logs.get(shard);
        log.add(new LogRecord(log.size(), 1000L + log.size(), write));
        return new Ack(shard, log.getLast().position(), log.getLast().timestamp());
    }

    void fill(int shard, int writes) {
        IntStream.range(0, writes).forEach(n -> log(shard, Write.upsert("things", "id-" + n, "{}")));
    }

    List<Write> logged() {
        return logs.values().stream()
                .flatMap(List::stream)
                .map(LogRecord::write)
                .toList();
    }

    private <T> CompletableFuture<T> later(boolean answers, Supplier<T> answer) {
        return answers ? CompletableFuture.supplyAsync(answer, loop) : new CompletableFuture<>();
    }

    private <T> CompletableFuture<T> fromLeader(Supplier<T> answer) {
        return loop.within(Duration.ofSeconds(metadataDown ? 1 : 60), "the metadata", later(!metadataDown, answer));
    }

    @Override
    public ClusterState state() {
        return state;
    }

    @Override
    public void onChange(Runnable listener) {}

    @Override
    public CompletableFuture<ClusterState> commit(Command command) {
        return fromLeader(() -> {
            if (!beforeCommits.isEmpty() && !isFromPatrol(command)) {
                beforeCommits.remove().run();
            }
            apply(command);
            return state;
        });
    }

    /** A gateway commits this by itself, a second after its start, so it must not use up a test's hook. */
    private boolean isFromPatrol(Command command) {
        return command instanceof Command.Put put
                && put.expected().equals(Creations.complete(state).expected());
    }

    @Override
    public CompletableFuture<ClusterState> sync() {
        return syncDelay.isZero()
                ? fromLeader(() -> state)
                : loop.sleep(syncDelay).thenApply(woken -> state);
    }

    @Override
    public long nowMicros() {
        return loop.wallMicros();
    }

    @Override
    public <R> CompletableFuture<List<R>> askMembers(Request<R> request, Duration grace) {
        return CompletableFuture.failedFuture(Failure.unknown("it has no members"));
    }

    @Override
    public boolean knowsTime() {
        return knowsTime;
    }

    @Override
    public boolean reachable() {
        return !metadataDown;
    }

    @Override
    public CompletableFuture<Map<String, Condition>> conditions() {
        return fromLeader(() -> new TreeMap<>(conditions));
    }

    @Override
    @SuppressWarnings("FutureReturnValueIgnored") // The last stage unwraps the inner future.
    public CompletableFuture<Appended> append(Numbered request) {
        Duration patience = Duration.ofNanos(request.deadlineNs() - loop.nowNs());
        List<Write> writes = request.writes();
        return later(true, () -> {
                    lastPatience = patience;
                    numbersSent.add(request.producer() + "/" + request.sequence());
                    Ack[] acks = new Ack[writes.size()];
                    BitSet inDoubt = new BitSet();
                    inDoubt.set(0, acks.length, appendFailure != null && appendsMayLand);
                    if (appendFailure == null) {
                        Arrays.setAll(acks, place -> log(writes.get(place).shard(SHARDS), writes.get(place)));
                    }
                    Appended appended = new Appended(writes, acks, new String[acks.length], inDoubt, appendFailure, 0);
                    CompletableFuture<Appended> answer = new CompletableFuture<>();
                    heldAppends.add(() -> answer.complete(appended));
                    return holdAppends ? answer : completedFuture(appended);
                })
                .thenCompose(Function.identity());
    }

    @Override
    public CompletableFuture<Long> release(long version, long deadlineNs) {
        return hearEveryWriter().thenApply(heard -> 0L);
    }

    @Override
    public CompletableFuture<Map<Integer, Long>> hold(HoldNames hold, int[] epochs, long deadlineNs) {
        return hearEveryWriter()
                .thenApply(heard -> IntStream.range(0, epochs.length)
                        .boxed()
                        .collect(Collectors.toMap(shard -> shard, shard -> 0L)));
    }

    @Override
    public CompletableFuture<LastEntries.Last> lastEntry(ProducerId producer, int shard, long deadlineNs) {
        return later(true, () -> new LastEntries.Last(shard, 0, 0, 0, false));
    }

    @Override
    public CompletableFuture<ProducerProgress> progress(ProducerEpoch holder, long deadlineNs) {
        return hearEveryWriter().thenApply(heard -> new ProducerProgress(0, null));
    }

    private CompletableFuture<?> hearEveryWriter() {
        return later(true, () -> {
            if (!silent.isEmpty()) {
                throw Failure.retryable(silent + " have not confirmed the aliases");
            }
            return Done.DONE;
        });
    }

    /** If set, what every read finds. */
    @Nullable
    Excerpt excerpt;

    @Override
    public CompletableFuture<Excerpt> read(int shard, long from, int maxBytes, Duration wait) {
        return later(true, () -> {
            lastWait = wait;
            if (!beforeReads.isEmpty()) {
                beforeReads.remove().run();
            }
            if (excerpt != null) {
                return excerpt;
            }
            Segment segment = state.shard(shard).chain().covering(from);
            if (segment == null) {
                throw new Failure(Failure.Kind.GONE, "cleaned up");
            }
            List<LogRecord> records = logs.get(shard).stream()
                    .filter(record -> record.position() >= from
                            && record.position() < segment.endPosition().orElse(Long.MAX_VALUE))
                    .toList();
            return limit -> {
                List<LogRecord> first = records.stream().limit(limit).toList();
                return new LogPage(first, from + first.size(), segment.id().toString(), segment.backend());
            };
        });
    }

    @Override
    public CompletableFuture<Map<Integer, Long>> tails(
            List<Integer> shards, List<String> ids, Consumer<Map<Integer, Long>> claimed) {
        boolean answers = shards.stream()
                .noneMatch(shard -> silent.contains(state.shard(shard).owner()));
        return later(
                answers,
                () -> shards.stream().collect(Collectors.toMap(shard -> shard, shard ->
                        (long) logs.get(shard).size())));
    }

    @Override
    public long aliasesVersion() {
        return AliasHistory.storedVersion(state());
    }

    @Override
    public boolean canPlace(String backend) {
        return state.members().values().stream()
                        .filter(member -> member.up() && member.backend().equals(backend))
                        .count()
                >= 2;
    }

    @Override
    public CompletableFuture<TryLinks.Missed> tryLinks(Address node, TryLinks links, Duration timeout) {
        return later(true, () -> new TryLinks.Missed(List.of()));
    }

    @Override
    public CompletableFuture<Condition> condition(Member run, Duration timeout) {
        return later(true, () -> Condition.READY);
    }

    @Override
    public CompletableFuture<List<Integer>> unwritable(Address writer, Duration timeout) {
        return later(true, () -> {
            if (silent.contains(writer.host())) {
                throw Failure.unknown("no answer in time");
            }
            return List.of();
        });
    }

    @Override
    public CompletableFuture<Preflight.Passed> tryBackend(Address writer, String backend, Duration limit) {
        return later(!silent.contains(writer.host()), () -> {
                    if (stranded.contains(writer.host())) {
                        apply(new MemberCommand.Assign(state.shards().stream()
                                .filter(shard -> shard.owner().equals(writer.host()))
                                .map(shard -> new MemberCommand.Assign.Move(
                                        shard.number(), shard.chain().epoch(), "writer-1"))
                                .toList()));
                    }
                    if (failingTrials.contains(writer.host())) {
                        throw Failure.unknown("the trial timed out");
                    }
                    return new Preflight.Passed(trialMicros);
                })
                .thenCompose(passed -> stranded.contains(writer.host())
                        ? new CompletableFuture<>()
                        : CompletableFuture.completedFuture(passed));
    }

    @Override
    public CompletableFuture<Mirror.Tried> tryMirror(Address service, byte[] description, Duration timeout) {
        return CompletableFuture.failedFuture(Failure.retryable("no service answers"));
    }

    @Override
    public CompletableFuture<Map<Address, String>> metadataWaits() {
        return later(true, () -> new LinkedHashMap<>(metadataWaits));
    }

    @Override
    public CompletableFuture<List<Address>> stopWaitingFor(Address member) {
        return later(true, () -> {
            List<Address> told = List.copyOf(metadataWaits.keySet());
            metadataWaits.clear();
            return told;
        });
    }

    /** The search client's network, on which indexers answer only by {@link #gets}, {@link #rejections} and {@link #tellsOutcomes}. */
    @Override
    @SuppressWarnings("unchecked")
    public <R> CompletableFuture<R> call(Address to, Request<R> request, Duration timeout, Consumer<R> earlyParts) {
        if (tellsOutcomes && request instanceof IndexerMessages.GetOutcomes asked) {
            int count = asked.partitions().stream()
                    .mapToInt(places -> places.shards().length)
                    .sum();
            return (CompletableFuture<R>) completedFuture(new IndexerMessages.Outcomes(
                    Outcome.encode(Collections.nCopies(count, Outcome.refused(Outcome.Kind.CONFLICT, "outdated")))));
        }
        if (!rejections.isEmpty() && request instanceof RejectionMessages.Count) {
            return (CompletableFuture<R>)
                    completedFuture(new RejectionMessages.Counts(new long[] {rejections.size(), 0, 0, 0}));
        }
        if (request instanceof RejectionMessages.ListFrom page) {
            return (CompletableFuture<R>) completedFuture(new RejectionMessages.Listed(rejections.stream()
                    .filter(each -> each.position() >= page.from())
                    .limit(page.limit())
                    .toList()));
        }
        if (gets != null && request instanceof IndexerMessages.GetDocument get) {
            return (CompletableFuture<R>) gets.apply(get);
        }
        return later(true, () -> {
            throw Failure.unknown(to + " does not answer");
        });
    }

    @Override
    public <Q extends Request<R>, R> void serveInParts(Class<Q> type, Handler<Q, R> handler) {
        throw new AssertionError("a gateway serves no messages");
    }
}
