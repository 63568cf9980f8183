package dev.shardlog.indexer.replica;

import dev.shardlog.index.store.IndexStore;
import dev.shardlog.index.store.SegmentJob;
import dev.shardlog.index.store.Width;
import dev.shardlog.indexer.apply.Applier;
import dev.shardlog.indexer.apply.Standing;
import dev.shardlog.indexer.resources.FieldMemory;
import dev.shardlog.indexer.resources.IndexerContext;
import dev.shardlog.indexer.resources.IndexerMemory;
import dev.shardlog.indexer.resources.Refresh;
import dev.shardlog.indexer.segments.Duties;
import dev.shardlog.runtime.Loop;
import dev.shardlog.runtime.Trigger;
import dev.shardlog.runtime.Worker;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Builds a replica's segments, and has the apply worker install them. A <b>refresh</b> indexes the pending documents, on as many
 * workers as they need. Merges run beside it. It lives on the loop.
 */
public final class SegmentJobs {
    private static final Duration ROOM_RETRY = Duration.ofMillis(200);

    /** For so many tries, merges may make room for a refresh, which keeps all the partition's indexes waiting. */
    private static final int PATIENT_REFUSALS = 15;

    /** How often to look for room for the documents that are set aside. */
    private static final Duration ASIDE_RETRY = Duration.ofSeconds(1);

    private static final Duration COMPACTION_PERIOD = Duration.ofSeconds(3);

    /** About a quarter of a second's work. */
    private static final long BYTES_PER_WORKER = 4 << 20;

    /** What so much usual text counts as. With less room, fewer workers work, and segments stay large. */
    private static final long HEAP_PER_WORKER = 24 * BYTES_PER_WORKER;

    /** A job with more fields has the node to itself. */
    private static final long WIDE_FIELDS = 8_000;

    /** The workers of a partition's jobs, which outlive its replicas. A thread starts only when its worker is first used. */
    public record Workers(List<Worker> refresh, List<Worker> merge) {
        private static final int REFRESH = 6;
        private static final int MERGE = 4;

        public static Workers of(Loop loop, int partition) {
            // The first does a whole refresh unless there is a backlog, and a flood of searches must not make new text
            // late.
            List<Worker> refresh = new ArrayList<>(List.of(loop.worker("invert-" + partition + "-0")));
            refresh.addAll(lesser(loop, "invert-" + partition, 1, REFRESH));
            return new Workers(List.copyOf(refresh), lesser(loop, "merge-" + partition, 0, MERGE));
        }

        private static List<Worker> lesser(Loop loop, String name, int from, int to) {
            return IntStream.range(from, to)
                    .mapToObj(n -> loop.lesserWorker(name + "-" + n))
                    .toList();
        }
    }

    private enum Compacting {
        NONE,
        WORTHWHILE,
        ANY
    }

    private record Due(SegmentJob job, boolean inverts, Map<String, IndexStore.Size> viewed) {}

    private final IndexerContext around;
    private final Replica replica;
    private final IndexStore store;
    private final Applier applier;
    private final Workers workers;
    private final Deque<Worker> idleMergeWorkers;
    private final FieldMemory.Share fields;
    private final IndexerMemory.Part memory;
    private final Trigger refreshSoon;
    private final NoteEraser notes;
    private final long bufferBytes;
    private long unfrozenBytes;
    private long triedAsideNs;
    private long triedErasingNs;
    private long compactedNs;
    private int building;
    private boolean refreshing;
    private boolean bringingBack;
    private boolean erased;
    private boolean inverts;
    private boolean tidies;
    private boolean relieves;
    private long mergeBytes;
    private boolean due;
    private boolean awaited;
    private boolean planning;

    /** Those of a merge that was withdrawn for what it held. The one that takes its place goes on from them. */
    private int withdrawnRefusals;

    private boolean closed;

    SegmentJobs(
            IndexerContext around,
            Replica replica,
            Applier applier,
            Workers workers,
            IndexerMemory.Part memory,
            long bufferBytes) {
        this.around = around;
        this.replica = replica;
        this.store = replica.store();
        this.applier = applier;
        this.workers = workers;
        this.idleMergeWorkers = new ArrayDeque<>(workers.merge());
        this.fields = around.fields().shareOf(store);
        this.memory = memory;
        this.triedAsideNs = around.loop().nowNs() - ASIDE_RETRY.toNanos();
        this.triedErasingNs = triedAsideNs;
        this.compactedNs = triedAsideNs;
        this.bufferBytes = bufferBytes;
        this.notes = new NoteEraser(around.loop(), around.metadata(), replica, applier);
        store.jobs().setClock(around.erasureClock(store));
        this.refreshSoon = new Trigger(around.loop(), around.tuning().refreshPeriod(), () -> {
            due = true;
            refresh();
        });
    }

    /** Hears how the store stands after a round of applying. */
    void update(Standing standing) {
        noteUnfrozen(standing.unfrozenBytes());
        if (standing.installed()) {
            planMerges();
        }
    }

    private void noteUnfrozen(long bytes) {
        unfrozenBytes = bytes;
        if (unfrozenBytes > 0) {
            refreshSoon.request();
        }
        refresh();
    }

    void assign(Duties duties) {
        inverts = duties.inverts();
        tidies = duties.tidies();
        mergeBytes = duties.mergeBytes();
        relieves = duties.relieves();
        awaited = duties.hurries();
        refresh();
    }

    private void refresh() {
        if (closed
                || !(inverts || (tidies && due))
                || refreshing
                || unfrozenBytes == 0
                || !(due || awaited || unfrozenBytes >= Math.min(bufferBytes, memory.mostPendingBytes()) / 2)) {
            return;
        }
        refreshing = true;
        boolean all = inverts;
        replica.onApplyWorker(() -> applier.whole(all ? this::freeze : this::freezeOldest), frozen -> {
            due = frozen.more();
            unfrozenBytes = due || !all ? unfrozenBytes : 0;
            if (frozen.jobs().isEmpty()) {
                around.loop().schedule(due ? ROOM_RETRY : Duration.ZERO, this::endRefresh);
            } else {
                start(frozen);
            }
        });
    }

    /** On the apply worker. */
    private Refresh freeze() {
        long bytes = store.unfrozenBytes();
        int count = Math.clamp(
                Math.ceilDiv(bytes, BYTES_PER_WORKER), 1, workers.refresh().size());
        List<SegmentJob> jobs = new ArrayList<>();
        long width = 0;
        long room = store.jobs().batchBytes();
        long share = Math.max(room / count, Math.min(room, HEAP_PER_WORKER));
        while (jobs.size() < count && width < WIDE_FIELDS && room > 0) {
            SegmentJob job = store.jobs().freeze(Math.ceilDiv(bytes, count), Math.min(room, share));
            if (job == null) {
                break;
            }
            jobs.add(job);
            width += job.fields();
            room -= job.heapBytes();
        }
        return new Refresh(jobs, store.unfrozenBytes() > 0);
    }

    /** On the apply worker. */
    private Refresh freezeOldest() {
        return new Refresh(Stream.ofNullable(store.jobs().freeze(0)).toList(), false);
    }

    /** Indexes documents that are set aside, if some fit now. It takes turns with refreshes. */
    private void bringBack() {
        if (closed
                || refreshing
                || store.setAside().isEmpty()
                || !(bringingBack || around.loop().hasElapsed(triedAsideNs, ASIDE_RETRY))) {
            return;
        }
        refreshing = true;
        triedAsideNs = around.loop().nowNs();
        boolean going = bringingBack;
        Width room = around.fields().room(false);
        replica.onApplyWorker(() -> applier.whole(() -> dueBack(room, going)), found -> {
            bringingBack = found.more();
            if (found.jobs().isEmpty()) {
                refreshing = false;
                refresh();
            } else {
                start(found);
            }
        });
    }

    /** On the apply worker. There is no job while the last one's segment is being installed. */
    private Refresh dueBack(Width room, boolean going) throws IOException {
        SegmentJob job = store.jobs().bringBack(room);
        return new Refresh(Stream.ofNullable(job).toList(), job != null || (going && store.installing() > 0));
    }

    /** Empties a segment that has deleted data and is too wide to merge. That needs the room of a refresh, so it takes the turn of one. */
    private void eraseWide() {
        if (closed
                || refreshing
                || !store.jobs().hasWideErasure()
                || !around.loop().hasElapsed(triedErasingNs, ASIDE_RETRY)) {
            return;
        }
        refreshing = true;
        Width room = around.fields().room(true);
        boolean patient = !relieves;
        replica.onApplyWorker(
                () -> applier.whole(() -> Stream.ofNullable(store.jobs().nextWideErasure(room, patient))
                        .toList()),
                jobs -> {
                    erased = true;
                    if (jobs.isEmpty()) {
                        triedErasingNs = around.loop().nowNs();
                        endRefresh();
                    } else {
                        start(new Refresh(jobs, false));
                    }
                });
    }

    private void start(Refresh refresh) {
        if (closed) {
            return;
        }
        boolean patient =
                fields.refusals() < PATIENT_REFUSALS && !around.fields().isSettled();
        Refresh narrowed = refresh.narrowed(around.fields(), store.setAside(), patient);
        if (fields.reserve(narrowed)) {
            memory.awaitTurn(narrowed.jobs(), () -> build(narrowed));
        } else {
            around.loop().schedule(ROOM_RETRY, () -> start(refresh));
        }
    }

    private void build(Refresh refresh) {
        building = refresh.jobs().size();
        for (int i = 0; i < refresh.jobs().size(); i++) {
            invert(refresh.jobs().get(i), workers.refresh().get(i), () -> {
                if (--building == 0) {
                    fields.release();
                    memory.endBatch();
                    endRefresh();
                }
            });
        }
    }

    private void endRefresh() {
        refreshing = false;
        bringBack();
        // While there is work for both, they take turns.
        if (!erased) {
            eraseWide();
        }
        erased = false;
        refresh();
        eraseWide();
    }

    /** Starts what is due. Call after a segment has been installed, and now and then. */
    void planMerges() {
        bringBack();
        eraseWide();
        if (closed || planning || idleMergeWorkers.isEmpty()) {
            return;
        }
        notes.tick(this::noteUnfrozen);
        store.jobs().setClock(around.erasureClock(store));
        planning = true;
        store.jobs().limitMerges(around.fields().mostFieldsInMergeNow());
        int most = idleMergeWorkers.size();
        Compacting compacting = compacting();
        long largest = mergeBytes;
        boolean early = relieves;
        // A merge that waits for room holds all the present segments, so it would keep another's inputs from going.
        int merges = fields.hasWaitingMerge() ? 0 : around.fields().isCramped() ? 1 : most;
        replica.onApplyWorker(() -> applier.whole(() -> dueMerges(most, merges, compacting, largest, early)), jobs -> {
            planning = false;
            int refusals = withdrawnRefusals;
            withdrawnRefusals = 0;
            for (Due next : jobs) {
                merge(next, idleMergeWorkers.pop(), refusals);
            }
        });
    }

    /** @param refusals how often in a row it has found no room while no other merge was making any */
    private void merge(Due due, Worker worker, int refusals) {
        if (closed) {
            return;
        }
        SegmentJob job = due.job();
        if (!due.inverts() && fields.dropIfTooWide(job)) {
            withdraw(job, worker);
            return;
        }
        boolean patient = refusals < PATIENT_REFUSALS / 3;
        if (!fields.beginMerge(job, due.viewed(), patient)) {
            if (!patient && fields.dropIfStale(job)) {
                withdrawnRefusals = refusals;
                withdraw(job, worker);
                return;
            }
            int inARow = around.fields().isMerging() ? 0 : refusals + 1;
            around.loop().schedule(ROOM_RETRY, () -> merge(due, worker, inARow));
            return;
        }
        memory.awaitMerge(job, () -> runMerge(due, worker));
    }

    private void withdraw(SegmentJob merge, Worker worker) {
        replica.onApplyWorker(
                () -> {
                    store.jobs().withdraw(merge);
                    return worker;
                },
                idle -> {
                    idleMergeWorkers.push(idle);
                    planMerges();
                });
    }

    private void runMerge(Due due, Worker worker) {
        SegmentJob job = due.job();
        replica.step(job.fields() > WIDE_FIELDS ? around.wideMerges() : worker, job.build()::get, segment -> {
            // From here on it counts as a segment.
            fields.endMerge(job);
            memory.endMerge(job);
            replica.built(segment, due.inverts(), () -> idleMergeWorkers.push(worker));
        });
    }

    /** Looking for a compaction reads every field, so unless a batch waits, it is done only now and then. */
    private Compacting compacting() {
        FieldMemory all = around.fields();
        if (all.isShort()) {
            return Compacting.ANY;
        }
        if (!around.loop().hasElapsed(compactedNs, COMPACTION_PERIOD)) {
            return Compacting.NONE;
        }
        compactedNs = around.loop().nowNs();
        return all.hasSetAside() ? Compacting.ANY : all.isLarge() ? Compacting.WORTHWHILE : Compacting.NONE;
    }

    /** On the apply worker. A copy always does what its memory or its disk cannot wait for. */
    private List<Due> dueMerges(int most, int merges, Compacting compacting, long largest, boolean early)
            throws IOException {
        store.jobs().reviewErasure();
        List<Due> jobs = new ArrayList<>();
        SegmentJob remnant = compacting == Compacting.NONE ? null : store.jobs().nextRemnant();
        if (remnant != null) {
            jobs.add(new Due(remnant, true, Map.of()));
        }
        for (int planned = 0; jobs.size() < most; planned++) {
            SegmentJob job = planned < merges ? nextMerge(compacting, largest, early) : null;
            boolean inverting = job == null && (early || store.jobs().isOverdueForRelief());
            job = inverting ? store.jobs().nextRelief() : job;
            if (job == null) {
                break;
            }
            jobs.add(new Due(job, inverting, store.segmentSizes()));
        }
        return jobs;
    }

    private @Nullable SegmentJob nextMerge(Compacting compacting, long largest, boolean leads) throws IOException {
        SegmentJob job =
                compacting == Compacting.NONE ? null : store.jobs().nextCompaction(compacting == Compacting.ANY);
        job = job == null ? store.jobs().nextErasure(!leads) : job;
        return job == null ? store.jobs().nextMerge(largest) : job;
    }

    private void invert(SegmentJob job, Worker worker, Runnable then) {
        replica.step(worker, job.build()::get, segment -> replica.built(segment, true, then));
    }

    void close() {
        closed = true;
        fields.close();
    }
}
