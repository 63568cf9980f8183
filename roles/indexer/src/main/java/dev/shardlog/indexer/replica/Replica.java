package dev.shardlog.indexer.replica;

import static dev.shardlog.indexer.replica.FileGuard.done;

import dev.shardlog.cluster.ClusterState;
import dev.shardlog.cluster.Partition;
import dev.shardlog.documents.mapping.Names;
import dev.shardlog.documents.writes.Outcome;
import dev.shardlog.documents.writes.Precedence;
import dev.shardlog.index.store.IndexStore;
import dev.shardlog.index.store.StoredSegment;
import dev.shardlog.indexer.apply.Applier;
import dev.shardlog.indexer.apply.DetailRoom;
import dev.shardlog.indexer.apply.Feeds;
import dev.shardlog.indexer.apply.RecentOutcomes;
import dev.shardlog.indexer.apply.Round;
import dev.shardlog.indexer.apply.Standing;
import dev.shardlog.indexer.apply.Waiters;
import dev.shardlog.indexer.apply.WaitingGets;
import dev.shardlog.indexer.apply.WantedOutcomes;
import dev.shardlog.indexer.log.Lag;
import dev.shardlog.indexer.log.UnbrokenLog;
import dev.shardlog.indexer.resources.IndexerContext;
import dev.shardlog.indexer.resources.IndexerMemory;
import dev.shardlog.indexer.segments.Duties;
import dev.shardlog.indexer.segments.Frontier;
import dev.shardlog.indexer.segments.Indexing;
import dev.shardlog.indexer.segments.LocalCopy;
import dev.shardlog.indexer.segments.Positions;
import dev.shardlog.query.messages.ChangeMessages;
import dev.shardlog.query.messages.IndexerMessages;
import dev.shardlog.query.model.SourceFilter;
import dev.shardlog.runtime.Done;
import dev.shardlog.runtime.Loop;
import dev.shardlog.runtime.Trigger;
import dev.shardlog.runtime.Worker;
import java.time.Duration;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Predicate;

/**
 * An open copy of one partition. Applying has a worker of its own, so a get never waits for a segment. For each shard, neither
 * {@code committed} nor {@code searchable} is past {@code applied}.
 */
public final class Replica implements LocalCopy {
    /** Each writer's answer comes alone, and a round costs as much as ten writes. So unless someone waits, they begin this far apart. */
    private static final Duration ROUND_GAP = Duration.ofMillis(4);

    /** While rounds follow each other, the first answer to a poll waits so long for those of the other writers. */
    private static final Duration GATHERING = Duration.ofMillis(2);

    private static final Duration BUSY_FOR = Duration.ofMillis(20);

    /** Hears, once, that the replica is of no more use, and whether its files are too old to open again. */
    public interface Ending {
        void ended(String reason, boolean tooOld);
    }

    private final IndexerContext around;
    private final Loop loop;
    private final Partition partition;
    private final ReplicaWorkers workers;
    private final IndexStore store;
    private final FileGuard guard;
    private final IndexerMemory.Part memory;
    private final SegmentJobs jobs;
    private final Applier applier;
    private final Ending ending;
    private final Feeds feeds;
    private final Waiters waiters;
    private final WaitingGets gets;
    private final Lag lag;
    private final RecentOutcomes outcomes;
    private final RejectionReader rejections;
    private final DigestReader digests;
    private final Trigger applySoon;
    private final FailedWrites failed;
    private final MappingProposals proposals;
    private final Passes passes;
    private final ApplyOrder order;
    private final Indexing indexing;
    private final long bufferBytes;
    private Duties duties;
    private long pendingBytes;
    private long roundNs;
    private long[] applied;
    private long[] searchable;
    private long[] committed;
    private Frontier frontier;
    private long[] passFrom;
    private boolean applying;
    private boolean full;

    /** Whether the last round found no room in the pool, where others may make some. */
    private boolean shortOfHeap;

    /** Whether the store has work for a round that has no writes. The first finds out. */
    private boolean installing = true;

    private boolean closed;

    public Replica(
            IndexerContext around,
            Partition partition,
            ReplicaWorkers workers,
            IndexStore store,
            Applier applier,
            long bufferBytes,
            Ending ending) {
        this.around = around;
        this.loop = around.loop();
        this.roundNs = loop.nowNs() - BUSY_FOR.toNanos();
        this.partition = partition;
        this.workers = workers;
        this.store = store;
        this.applier = applier;
        applier.limitMemory(bufferBytes / 2, bufferBytes / 2);
        this.ending = ending;
        this.guard = new FileGuard(store, trouble -> around.loop().execute(() -> end(trouble.toString(), false)));
        this.applied = store.positions();
        this.searchable = store.searchable();
        this.committed = applied;
        this.passFrom = applied;
        this.frontier = new Frontier(applied, Map.of(), store.unshown(), 0);
        this.bufferBytes = bufferBytes;
        this.duties = new Duties(false, false, false, false, 0, 1, applied);
        this.waiters = new Waiters(loop, around.name());
        this.outcomes = new RecentOutcomes(loop, applied.length, bufferBytes / 2, around.sources());
        this.lag = new Lag(loop, around.log(), partition.shards());
        this.rejections = new RejectionReader(around, partition, this, applier);
        this.applySoon = new Trigger(loop, Duration.ZERO, this::apply);
        this.failed = new FailedWrites(around.rejected());
        this.proposals = new MappingProposals(
                loop,
                around.metadata(),
                () -> new ClaimScan(around, this, workers.apply(), bufferBytes),
                applySoon::request);
        this.memory = around.memory().partOf(store, bufferBytes);
        this.jobs = new SegmentJobs(around, this, applier, workers.jobs(), memory, bufferBytes);
        this.feeds = new Feeds(
                loop,
                new UnbrokenLog(loop, around.log(), around.metadata(), partition, applied, applier.openedEpochs()),
                partition.shards(),
                bufferBytes / 2,
                this::applyWithOthers,
                gone -> end(gone.getMessage(), true));
        this.passes = new Passes(loop, around.log(), partition.shards(), applySoon::request);
        this.order = new ApplyOrder(feeds, proposals, passes);
        this.gets = new WaitingGets(
                loop, waiters, feeds, slot -> applied[slot], this::frontier, read -> run(workers.apply(), read));
        this.digests = new DigestReader(around, this, workers.apply(), applier, feeds, waiters);
        this.indexing = new Indexing(around.exchange(), this, around.tuning().refreshPeriod());
        for (int slot = 0; slot < applied.length; slot++) {
            feeds.read(slot, applied[slot]);
        }
        applySoon.request();
    }

    public void tick() {
        ClusterState state = around.metadata().state();
        lag.watch(unread(), feeds::awaitsLog, shard -> Lag.takesWrites(state, shard));
        lag.update(searchable);
        waiters.check(closed);
        jobs.planMerges();
        if (shortOfHeap || order.isOutdated()) {
            applySoon.request();
        }
        if (!closed && store.hasUnusedFiles()) {
            loop.detach(run(workers.index(), done(store::deleteUnusedFiles)));
        }
    }

    private void applyWithOthers() {
        applySoon.requestAfter(loop.hasElapsed(roundNs, BUSY_FOR) ? Duration.ZERO : GATHERING);
        applyInTime();
    }

    private void applyInTime() {
        applySoon.request();
        if (!waiters.isEmpty()) {
            applySoon.hurry();
        }
    }

    /** Where the next round goes on. */
    private long[] unread() {
        return order.unread(applied, passFrom, frontier.applied());
    }

    private void apply() {
        gets.update();
        if (closed || applying) {
            return;
        }
        order.choose(applied, passFrom, frontier.applied());
        shortOfHeap = memory.isFull() || around.sources().isOutrunning();
        List<Applier.Work> works =
                full || shortOfHeap ? List.of() : feeds.work(unread(), isFull() ? duties.reach() : null);
        if (works.isEmpty() && !installing) {
            return;
        }
        installing = false;
        applying = true;
        applySoon.restFor(ROUND_GAP);
        roundNs = loop.nowNs();
        ClusterState state = around.metadata().state();
        boolean outOfTurn = order.overtakes();
        boolean passing = order.isPassing();
        Precedence precedence = proposals.precedence();
        long mostPending = Math.min(isFull() ? Long.MAX_VALUE : mostPendingBytes(), memory.mostPendingBytes());
        Round round = gets.beginRound(works);
        step(
                workers.apply(),
                () -> applier.limitPending(mostPending)
                        .overtaking(outOfTurn)
                        .passing(passing)
                        .apply(state, round, precedence),
                progress -> {
                    gets.endRound();
                    applying = false;
                    long[] before = unread();
                    applied = progress.positions();
                    Standing standing = progress.standing();
                    searchable = standing.searchable();
                    frontier = standing.frontier();
                    passFrom = standing.passFrom();
                    boolean moved = !Arrays.equals(before, unread());
                    full = standing.full();
                    pendingBytes = standing.pendingBytes();
                    installing |= standing.installing();
                    passes.update(standing.congestion());
                    failed.add(progress);
                    outcomes.add(progress.outcomes());
                    memory.update(
                            standing,
                            feeds.bytesInHand() + outcomes.bytes() + applier.changeBytes() + frontier.bytes());
                    feeds.advance(works, unread(), progress.unreadable());
                    waiters.check(false);
                    if (standing.installed()) {
                        lag.update(searchable);
                    }
                    indexing.update();
                    jobs.update(standing);
                    if (proposals.follow(progress.proposal(), state.version())) {
                        feeds.giveWay(works, unread());
                    }
                    // Shards that wait for a mapping are tried again when it is settled, or when others have work.
                    if (moved || installing || !progress.waiting() || !proposals.isUnderWay()) {
                        applyInTime();
                    }
                    if (installing || works.stream().anyMatch(work -> work.isUnfinishedAt(unread()))) {
                        applySoon.hurry();
                    }
                });
    }

    /** Takes over the reference to a segment of this copy's own, and goes on once the store has it. */
    void built(StoredSegment segment, boolean inverted, Runnable then) {
        loop.when(
                indexing.install(segment, inverted), queued -> then.run(), failure -> end(failure.getMessage(), false));
    }

    @Override
    public CompletableFuture<Done> install(StoredSegment segment) {
        return run(workers.apply(), () -> applier.install(segment)).thenApply(queued -> {
            installing = true;
            applySoon.request();
            return queued;
        });
    }

    @Override
    public void assign(Duties next) {
        boolean wasFull = isFull();
        duties = next;
        jobs.assign(next);
        if (wasFull && (!isFull() || !Positions.reach(unread(), next.reach()))) {
            applySoon.request();
        }
    }

    @Override
    public boolean isFull() {
        return full || shortOfHeap || pendingBytes >= mostPendingBytes();
    }

    @Override
    public boolean isJammed() {
        return !applying && !installing && pendingBytes >= Math.min(2 * bufferBytes, memory.mostPendingBytes());
    }

    /** Whether pending text has taken three quarters of its room. */
    public boolean isShortOfRoom() {
        return pendingBytes > Math.min(mostPendingBytes(), memory.mostPendingBytes()) / 4 * 3;
    }

    private long mostPendingBytes() {
        return (long) (duties.buffers() * bufferBytes);
    }

    @Override
    public boolean isCramped() {
        return around.fields().isCramped();
    }

    @Override
    public boolean expectFields(int fields) {
        return around.fields().expect(fields);
    }

    @Override
    public void endExpecting(int fields) {
        around.fields().endExpecting(fields);
    }

    @Override
    public boolean hasCaughtUp() {
        return lag.hasCaughtUp();
    }

    @Override
    public boolean isBehind() {
        return lag.isSlow();
    }

    @Override
    public boolean isWithin(Duration staleness) {
        return lag.stalenessMillis() <= staleness.toMillis();
    }

    @Override
    public Partition partition() {
        return partition;
    }

    @Override
    public long[] applied() {
        return applied;
    }

    public String lackOfMemory() {
        return memory.lack();
    }

    public CompletableFuture<IndexerMessages.Found> get(IndexerMessages.GetDocument get) {
        int slot = slotOf(get.shard());
        if (applied[slot] < get.tail()) {
            around.log().hurry(get.shard());
            applySoon.hurry();
        }
        CompletableFuture<IndexerMessages.Found> answer = gets.add(slot, get.tail(), get.id(), () -> {
            IndexerMessages.Found found = applier.get(around.metadata().state(), slot, get.index(), get.id());
            guard.requireUndamaged();
            return found.within(get.mostBytes());
        });
        return rejections.hold().pass(get, answer);
    }

    /** The outcomes at these positions of this partition's shards, once they have been applied. */
    public CompletableFuture<List<Outcome>> outcomes(
            int[] shards, long[] positions, List<SourceFilter> filters, DetailRoom room) {
        int[] slots = Arrays.stream(shards).map(this::slotOf).toArray();
        WantedOutcomes wanted = new WantedOutcomes(slots, positions, filters, room, applied.length);
        feeds.hurry(applied, wanted.floors);
        applySoon.hurry();
        return new OutcomeReader(loop, this, workers.apply(), applier, outcomes, waiters).collect(wanted);
    }

    /** Runs a task on the apply worker, once every write below these positions to an index with such a name has been applied. */
    public <T> CompletableFuture<T> onceApplied(long[] floors, Predicate<String> names, Callable<T> task) {
        feeds.hurry(applied, floors);
        return waiters.until(() -> Positions.reach(frontier.appliedOf(names), floors))
                .thenCompose(reached -> run(workers.apply(), task));
    }

    /** What it has in memory of a shard's changes. */
    public CompletableFuture<ChangeMessages.Page> changes(ChangeMessages.Read asked) {
        long[] floors = new long[applied.length];
        floors[slotOf(asked.shard())] = asked.until();
        feeds.hurry(applied, floors);
        return waiters.until(() -> Positions.reach(applied, floors))
                .thenCompose(reached -> run(workers.apply(), () -> applier.changes(around.name(), asked)));
    }

    /** The caller closes it. */
    CompletableFuture<Applier.Scan> scan(long[] floors, String scope) {
        return onceApplied(floors, Names.nameOf(scope)::equals, () -> applier.scan(scope));
    }

    public MappingProposals proposals() {
        return proposals;
    }

    public RejectionReader rejections() {
        return rejections;
    }

    /** Completes once searches of the indexes with these names, or of all if there are none, reflect the target's floors. */
    public CompletableFuture<Done> awaitSearchable(IndexerMessages.Target target, List<String> names) {
        indexing.hurry(target.floors());
        return waiters.until(() -> frontier.shows(
                target, names, partition.shards(), around.metadata().state()));
    }

    @Override
    public Frontier frontier() {
        return frontier;
    }

    public DigestReader digests() {
        return digests;
    }

    /** Makes what has been applied the state that a restart begins from. */
    public CompletableFuture<long[]> commit() {
        return pin().thenApply(pin -> {
            unpin(pin);
            return pin.positions();
        });
    }

    @Override
    public CompletableFuture<IndexStore.Pin> pin() {
        return run(workers.apply(), () -> applier.capture())
                .thenCompose(captured -> run(workers.index(), captured))
                .thenApply(pin -> {
                    committed = pin.positions();
                    return pin;
                });
    }

    @Override
    public void unpin(IndexStore.Pin pin) {
        loop.detach(run(workers.index(), done(() -> store.unpin(pin))));
    }

    @Override
    public IndexStore store() {
        return store;
    }

    /** Whether it has writes in hand, and only its own speed keeps it from applying them. */
    public boolean isBusy() {
        return !proposals.isUnderWay() && (applying || isFull());
    }

    public long pendingBytes() {
        return pendingBytes;
    }

    public Lag lag() {
        return lag;
    }

    @Override
    public long[] searchable() {
        return searchable;
    }

    public long[] committed() {
        return committed;
    }

    public long failedWrites() {
        return failed.count();
    }

    /** Completes when nothing uses the folder any more. */
    public CompletableFuture<Done> close() {
        closed = true;
        indexing.close();
        jobs.close();
        memory.close();
        feeds.close();
        proposals.close();
        waiters.check(true);
        return workers.apply()
                .run(done(store::close))
                .thenCompose(down -> workers.drained())
                .thenCompose(idle -> around.exchange().drained())
                .thenApply(idle -> Done.DONE);
    }

    private void end(String reason, boolean tooOld) {
        if (!closed) {
            ending.ended(reason, tooOld);
        }
    }

    int slotOf(int shard) {
        return Collections.binarySearch(partition.shards(), shard);
    }

    <T> void onApplyWorker(Callable<T> task, Consumer<T> next) {
        step(workers.apply(), task, next);
    }

    /** A step of the pipeline, which cannot go on if it fails. */
    <T> void step(Worker worker, Callable<T> task, Consumer<T> next) {
        loop.when(
                run(worker, task),
                value -> {
                    if (!closed) {
                        next.accept(value);
                    }
                },
                failure -> end(failure.getMessage(), false));
    }

    @Override
    public <T> CompletableFuture<T> run(Worker worker, Callable<T> task) {
        return FileGuard.run(worker, List.of(guard), task);
    }

    public FileGuard guard() {
        return guard;
    }
}
