package dev.shardlog.indexer.apply;

import dev.shardlog.cluster.ChangeFeed;
import dev.shardlog.cluster.ClusterState;
import dev.shardlog.cluster.Command;
import dev.shardlog.cluster.Partition;
import dev.shardlog.documents.mapping.Mappings;
import dev.shardlog.documents.mapping.Names;
import dev.shardlog.documents.writes.AppliedEpochs;
import dev.shardlog.documents.writes.Document;
import dev.shardlog.documents.writes.DoubtLog;
import dev.shardlog.documents.writes.Effects;
import dev.shardlog.documents.writes.Notes;
import dev.shardlog.documents.writes.Outcome;
import dev.shardlog.documents.writes.Precedence;
import dev.shardlog.documents.writes.Rejection;
import dev.shardlog.documents.writes.RejectionLog;
import dev.shardlog.index.store.IndexScan;
import dev.shardlog.index.store.IndexStore;
import dev.shardlog.index.store.ShardDigest;
import dev.shardlog.index.store.StoredSegment;
import dev.shardlog.indexer.log.LogSource;
import dev.shardlog.indexer.segments.Frontier;
import dev.shardlog.protocol.LogRecord;
import dev.shardlog.query.messages.ChangeMessages;
import dev.shardlog.query.messages.IndexerMessages;
import dev.shardlog.runtime.Done;
import dev.shardlog.runtime.Failure;
import dev.shardlog.runtime.Invariants;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.apache.lucene.util.IOSupplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Applies one partition's writes to its store, on one worker, and shows them after each round. */
public final class Applier {
    private static final Logger LOG = LoggerFactory.getLogger(Applier.class);

    /** For so many writes, a round installs another slice of a segment, so that merges keep up with any load. */
    private static final int WRITES_PER_SLICE = 256;

    /**
     * A round ends once the documents that it has read and the outcomes that it holds are this large. Its own records are no
     * measure of either.
     */
    static final long ROUND_BYTES = 4 << 20;

    /** Records for the shard at {@code slot} of the partition, to apply below {@code stopAt}. */
    public record Work(int slot, LogSource.Slice slice, long stopAt) {
        public boolean isUnfinishedAt(long[] positions) {
            return positions[slot] < slice.next();
        }
    }

    /**
     * @param waiting whether some shard waits for the metadata
     * @param proposal what to commit for those shards, if there is anything and the caller asked
     * @param unreadable the slots whose slices could not be decoded
     * @param lastFailure where the latest failed write lies; empty if none did
     */
    public record Progress(
            long[] positions,
            Standing standing,
            boolean waiting,
            Command.@Nullable Put proposal,
            List<Integer> unreadable,
            List<RecentOutcomes.Run> outcomes,
            int failed,
            String lastFailure) {}

    private final Partition partition;
    private final IndexStore store;
    private final Mappings mappings;
    private final long[] positions;
    private final List<Notes> notes;
    private final Prefetcher prefetcher;
    private final List<AppliedEpochs> openedEpochs = new ArrayList<>();
    private final Overtaking overtaking = new Overtaking();
    private final Congestion congestion;
    private final UnfinishedSlices unfinished = new UnfinishedSlices();

    /** By slot, the count of {@link #turns} when it last had one. So a shard that ends a round goes last in the next. */
    private final long[] lastTurns;

    private long turns;
    private long readBeforeRound;
    private RoundOutcomes outcomes = new RoundOutcomes();
    private boolean overtakes;

    /** Null while the {@link ChangeFeed} is off. */
    private volatile @Nullable RecentChanges changes;

    private long mostChangeBytes;
    private boolean waiting;
    private long mostPendingBytes = Long.MAX_VALUE;

    /** Whether a change of the store has failed half way. A checkpoint of that would apply some writes twice. */
    private boolean torn;

    public Applier(Partition partition, IndexStore store, Mappings mappings) throws IOException {
        this.partition = partition;
        this.store = store;
        this.mappings = mappings;
        this.positions = store.positions().clone();
        this.lastTurns = new long[positions.length];
        this.notes = IntStream.range(0, positions.length)
                .mapToObj(
                        slot -> new Notes(store.documents(), partition.shards().get(slot), positions[slot]))
                .toList();
        this.congestion = new Congestion(store.jobs().workload());
        this.prefetcher = new Prefetcher(store, notes);
        for (Notes each : notes) {
            openedEpochs.add(each.epochs());
        }
    }

    /** By slot, those of the writes that the store was opened with. Any thread may call. */
    public List<AppliedEpochs> openedEpochs() {
        return openedEpochs;
    }

    /** Runs a step that changes the store. If it fails, so does every later one. */
    public <T> T whole(IOSupplier<T> step) throws IOException {
        requireWhole();
        torn = true;
        T result = step.get();
        torn = false;
        return result;
    }

    private void requireWhole() throws IOException {
        if (torn || store.isDown()) {
            throw new IOException("the partition is closed, or a change of it has failed");
        }
    }

    private void requireInOrder(boolean hasSkipped) throws IOException {
        requireWhole();
        if (hasSkipped) {
            throw Failure.retryable("some writes of partition " + partition.id() + " wait for their turn");
        }
    }

    /** Applies as much as the mappings in {@code state} and the store's memory allow, and installs some documents. */
    public Progress apply(ClusterState state, List<Work> works, boolean proposes) throws IOException {
        return apply(state, new Round(works), proposes ? Precedence.NONE : null);
    }

    /** The same, and answers the round's gets on the way. Without an order of writes it proposes nothing. */
    public Progress apply(ClusterState state, Round round, @Nullable Precedence order) throws IOException {
        return whole(() -> applyAndShow(state, round, order));
    }

    private Progress applyAndShow(ClusterState state, Round round, @Nullable Precedence order) throws IOException {
        Effects effects = new Effects(store.documents(), mappings, state);
        if (ChangeFeed.isOn(state) != (changes != null)) {
            changes = changes == null ? new RecentChanges(store.documents(), mostChangeBytes) : null;
        }
        waiting = false;
        outcomes = new RoundOutcomes();
        List<Integer> unreadable = new ArrayList<>();
        readBeforeRound = store.readBytes();
        round.begin(positions, lastTurns);
        congestion.beginRound();
        List<Work> works = List.copyOf(round.works());
        Map<Integer, List<LogRecord>> small = prefetcher.ofSmall(round.works(), positions, unfinished.slots());
        for (Work work = round.next(); work != null && !isOver(); work = round.next()) {
            lastTurns[work.slot()] = ++turns;
            if (work.slice().isGap() && work.slice().next() <= work.stopAt()) {
                if (frontierOf(work.slot()) > positions[work.slot()]) {
                    if (overtakes) {
                        // This gap begins beyond the position. Going back shows whether one takes in earlier writes
                        // too.
                        waiting = true;
                        continue;
                    }
                    throw new IOException("the log may have lost writes that were applied before their turn");
                }
                effects.of(notes.get(work.slot())).crossGap(work.slice().next());
                positions[work.slot()] = work.slice().next();
                store.restsOn(state.version());
            }
            List<LogRecord> known = unfinished.take(work);
            List<LogRecord> records = small.get(work.slot());
            boolean prefetched = records != null;
            try {
                if (records == null) {
                    records = known != null ? known : work.slice().records().get();
                }
            } catch (Failure damaged) {
                LOG.warn("reading shard {} again: {}", partition.shards().get(work.slot()), damaged.getMessage());
                unreadable.add(work.slot());
                continue;
            }
            long before = positions[work.slot()];
            long next = apply(effects.of(notes.get(work.slot())), round, work, records, prefetched, order);
            if ((isSpent() || round.hasUsedQuota()) && next < work.slice().next()) {
                unfinished.keep(work, records);
            }
            if (positions[work.slot()] > before) {
                notes.get(work.slot()).noteEpoch(work.slice().epoch(), before);
            }
        }
        if (outcomes.writes > 0) {
            store.restsOn(state.version());
        }
        Standing standing = show(round, works, 1 + outcomes.writes / WRITES_PER_SLICE);
        return new Progress(
                positions.clone(),
                standing,
                waiting,
                effects.proposal(),
                unreadable,
                outcomes.runs,
                outcomes.failed,
                outcomes.lastFailure);
    }

    /** How many it holds between rounds. */
    public int keptRecords() {
        return unfinished.records();
    }

    /** Has the next rounds stop at so much pending text, though the store has room for more. */
    public Applier limitPending(long bytes) {
        mostPendingBytes = bytes;
        return this;
    }

    /** Sets whether the next rounds {@linkplain Overtaking overtake}. Their slices then go on from the frontier. */
    public Applier overtaking(boolean allowed) {
        overtakes = allowed;
        return this;
    }

    /** Sets whether those that overtake belong to a {@linkplain Congestion pass}. */
    public Applier passing(boolean on) {
        congestion.setPassing(on);
        return this;
    }

    private long frontierOf(int slot) {
        return overtaking.frontier(slot, positions[slot]);
    }

    /** Where this round goes on. */
    private long unreadOf(int slot) {
        return !overtakes ? positions[slot] : congestion.isPassing() ? passFrom(slot) : frontierOf(slot);
    }

    private long passFrom(int slot) {
        return overtaking.passFrom(slot, positions[slot]);
    }

    private Frontier frontier() {
        long[] reached = new long[positions.length];
        Arrays.setAll(reached, this::frontierOf);
        return new Frontier(reached, overtaking.skippedFrom(positions), store.unshown(), overtaking.bytes());
    }

    private boolean isSpent() {
        return store.readBytes() - readBeforeRound + outcomes.detailBytes >= ROUND_BYTES
                || congestion.endsRound(!overtakes);
    }

    private boolean isOver() {
        return isSpent() || store.isFull() || store.pendingBytes() >= mostPendingBytes;
    }

    /** The store is whole between two writes. What a get reads is not the round's cost. */
    private void answerGet(Round round) throws IOException {
        long before = store.readBytes();
        torn = false;
        try {
            round.answerOne();
        } finally {
            torn = true;
        }
        readBeforeRound += store.readBytes() - before;
    }

    private Standing show(Round round, List<Work> works, int slices) throws IOException {
        answerGet(round);
        int before = store.installing();
        for (int slice = 0; slice < slices && store.installSome(); slice++) {
            answerGet(round);
        }
        store.publish(positions);
        int left = store.installing();
        return new Standing(
                store.searchable(),
                frontier(),
                IntStream.range(0, positions.length).mapToLong(this::passFrom).toArray(),
                store.pendingBytes(),
                store.unfrozenBytes(),
                store.changedBytes(),
                store.changedRowBytes(),
                store.isFull(),
                left > 0,
                left < before,
                congestion.endRound(works, positions));
    }

    /** Takes over the reference to a segment, which the next rounds install. */
    public Done install(StoredSegment segment) throws IOException {
        return whole(() -> {
            store.install(segment);
            store.publish(positions);
            return Done.DONE;
        });
    }

    /** Returns the position of the first record that it has not dealt with. */
    private long apply(
            Effects.ShardEffects effects,
            Round round,
            Work work,
            List<LogRecord> records,
            boolean prefetched,
            @Nullable Precedence order)
            throws IOException {
        int slot = work.slot();
        long from = unreadOf(slot);
        long next = from;
        for (int i = 0; i < records.size(); i++) {
            LogRecord record = records.get(i);
            if (record.position() < next) {
                continue;
            }
            if (record.position() >= work.stopAt() || isOver() || round.hasUsedQuota()) {
                break;
            }
            Invariants.require(record.position() == next, "a shard is applied without gaps");
            if (!prefetched && (next - from) % Prefetcher.IN_SLICE == 0) {
                prefetcher.ofNext(slot, records, i);
            }
            boolean inTurn = next == positions[slot] && !congestion.yields(record);
            if (!(inTurn && applyInTurn(effects, slot, record)) && !overtake(effects, slot, record)) {
                waiting = true;
                if (order != null && (!congestion.isPassing() || mayOvertake(slot))) {
                    plan(effects, slot, records.subList(i, records.size()), order);
                }
                break;
            }
            next++;
            congestion.noteDealtWith(record);
            if (round.noteWrite(slot)) {
                answerGet(round);
            }
        }
        return next;
    }

    /** Asks for what the first record waits for. In a pass, other indexes may have skipped writes, which come first in choosing types. */
    private void plan(Effects.ShardEffects effects, int slot, List<LogRecord> records, Precedence order)
            throws IOException {
        String index = records.getFirst().write().index();
        Predicate<LogRecord> wanted = later -> !overtaking.wasEarly(slot, later)
                && (!congestion.isPassing() || later.write().index().equals(index));
        effects.plan(records.stream().filter(wanted).toList(), order);
    }

    private boolean mayOvertake(int slot) {
        return overtakes
                && overtaking.mayAdvance(slot, store.roomIn(partition.shards().get(slot)));
    }

    /** False if the write has to wait for the metadata. */
    private boolean applyInTurn(Effects.ShardEffects effects, int slot, LogRecord record) throws IOException {
        if (overtaking.wasEarly(slot, record)) {
            overtaking.finish(slot, effects, record);
        } else {
            int shard = partition.shards().get(slot);
            RecentChanges recent = changes;
            Outcome outcome =
                    recent == null ? effects.apply(record) : recent.apply(effects, notes.get(slot), shard, record);
            if (outcome == null) {
                return false;
            }
            outcomes.add(slot, shard, record, outcome);
        }
        overtaking.notePosition(slot, ++positions[slot]);
        return true;
    }

    /** False if the round cannot pass the write. */
    private boolean overtake(Effects.ShardEffects effects, int slot, LogRecord record) throws IOException {
        if (!mayOvertake(slot)) {
            return false;
        }
        Outcome outcome = null;
        if (record.position() < frontierOf(slot)) {
            outcome = overtaking.retry(slot, effects, record, congestion.yields(record));
        } else if (congestion.yields(record)) {
            overtaking.skipIndex(slot, record);
        } else {
            outcome = overtaking.advance(slot, effects, record, congestion.isPassing());
        }
        if (outcome != null) {
            outcomes.add(slot, partition.shards().get(slot), record, outcome);
        }
        return unreadOf(slot) > record.position();
    }

    /** Reads a document of a scope, if that is what its name stands for at the shard's present position. */
    public IndexerMessages.Found get(ClusterState state, int slot, String scope, String id) throws IOException {
        requireWhole();
        String name = Names.nameOf(scope);
        if (!scope.equals(notes.get(slot).scopeOf(name))) {
            return new IndexerMessages.Found(false, null, -1, positions[slot]);
        }
        boolean exists = mappings.find(state, scope) != null;
        boolean isHeld = exists ? overtaking.holdsBack(slot, name, id) : overtaking.hasSkipped(name);
        Document document = store.documents().find(scope, id);
        long deleted = document == null ? notes.get(slot).notedDeletion(scope, id) : -1;
        return new IndexerMessages.Found(exists, document, deleted, isHeld ? positions[slot] : frontierOf(slot));
    }

    /** Sets how much it keeps for the feed of changes, and of skipped writes. Call before the first round. */
    public void limitMemory(long changeBytes, long skippedBytes) {
        mostChangeBytes = changeBytes;
        overtaking.limit(skippedBytes);
    }

    /** Any thread may call. */
    public long changeBytes() {
        RecentChanges recent = changes;
        return recent == null ? 0 : recent.bytes();
    }

    public ChangeMessages.Page changes(String indexer, ChangeMessages.Read asked) throws IOException {
        requireWhole();
        RecentChanges recent = changes;
        return recent == null ? ChangeMessages.Page.none(indexer, asked) : recent.page(indexer, asked);
    }

    /** @param heapBytes about how much it may keep alive */
    public record Scan(IndexScan documents, long[] positions, long heapBytes) {}

    /** Captures an index as it is now, for reading on another worker. */
    public Scan scan(String scope) throws IOException {
        requireInOrder(overtaking.hasSkipped(Names.nameOf(scope)));
        for (Notes each : notes) {
            if (!scope.equals(each.scopeOf(Names.nameOf(scope)))) {
                throw Failure.retryable("[" + Names.nameOf(scope) + "] is being deleted");
            }
        }
        return new Scan(
                new IndexScan(store, partition.shards(), scope),
                frontier().applied(),
                store.pendingBytes() + store.changedRowBytes());
    }

    Outcome notedOutcome(int slot, long position) throws IOException {
        requireWhole();
        return notes.get(slot).outcomeAt(position);
    }

    /** A shard's rejections, without those that the log has left behind. */
    public RejectionLog rejections(int slot, long head) throws IOException {
        return whole(() -> {
            RejectionLog log = notes.get(slot).rejections();
            log.trim(head);
            return log;
        });
    }

    /** In order, the rejections of such indexes that are not on record yet. They lie beyond those that are. */
    public List<Rejection> earlyRejections(int slot, Predicate<String> names) {
        return overtaking.rejections(slot, names);
    }

    /** The names whose rejections on record are those of a deleted index, and are forgotten only in its drop's turn. */
    public Set<String> earlyDrops(int slot) {
        return overtaking.drops(slot);
    }

    public DoubtLog doubts(int slot) throws IOException {
        requireWhole();
        return notes.get(slot).doubts();
    }

    public long position(int slot) {
        return positions[slot];
    }

    /** Captures all that has been applied. The result writes it as a checkpoint, on another worker. */
    public Callable<IndexStore.Pin> capture() throws IOException {
        requireInOrder(overtaking.hasSkipped());
        return whole(() -> {
            for (Notes each : notes) {
                each.save();
            }
            return store.capture();
        });
    }

    /** Captures a shard as it is now, for hashing on another worker. */
    public ShardDigest capture(int slot) throws IOException {
        requireInOrder(overtaking.hasSkipped());
        return store.digest(partition.shards().get(slot));
    }
}
