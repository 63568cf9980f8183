package dev.shardlog.index.store;

import static java.util.Objects.requireNonNull;

import dev.shardlog.documents.writes.Notes;
import dev.shardlog.documents.writes.OutcomeNotes;
import dev.shardlog.index.files.PageCache;
import dev.shardlog.index.store.SegmentPlanner.Purpose;
import java.io.IOException;
import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The slow work that an {@link IndexStore} hands out: which refresh, merge or relief is due, within its budgets. Only the store's
 * writer calls the methods that do not say otherwise.
 */
public final class DueJobs {
    static final long LEAST_JOB_BYTES = 1 << 20;
    private static final long MOST_JOB_BYTES = 32 << 20;
    private static final int MOST_RELIEFS = 2;

    private final IndexStore store;
    private final StoreOptions options;
    private final DocumentTable table;
    private final ShownDocuments shown;
    private final MergeRules rules;
    private final SegmentPlanner planner;
    private volatile long batchBytes;
    private volatile boolean compact;

    DueJobs(
            IndexStore store,
            StoreOptions options,
            DocumentTable table,
            ShownDocuments shown,
            MergeRules rules,
            SegmentPlanner planner) {
        this.store = store;
        this.options = options;
        this.table = table;
        this.shown = shown;
        this.rules = rules;
        this.planner = planner;
        this.batchBytes = options.batchBytes();
    }

    /**
     * Hands out pending documents that no job has, oldest first and up to about so many bytes. Null if there are none, or if
     * merges have to catch up first. This and the other jobs need all that is applied to be published.
     */
    public @Nullable SegmentJob freeze(long bytes) {
        return freeze(bytes, batchBytes());
    }

    /** The same, but only until indexing them takes about so much heap. */
    public @Nullable SegmentJob freeze(long bytes, long heapBytes) {
        return planner.isCrowded()
                ? null
                : planner.freeze(
                        Math.clamp(bytes, LEAST_JOB_BYTES, MOST_JOB_BYTES),
                        heapBytes,
                        store.byShard(store.tally().positions()));
    }

    public Workload workload() {
        return table.workload();
    }

    /** See {@link StoreOptions#batchBytes}. */
    public long batchBytes() {
        return batchBytes;
    }

    /**
     * Lowers the budgets of its options, or raises them to those again. Changes that are over theirs get indexed or merged, and
     * writes do not wait for that. Any thread may call.
     */
    public void limit(long mostChangedBytes, long mostBatchBytes) {
        shown.limitChanges(Math.min(mostChangedBytes, options.changedBytes()));
        batchBytes = Math.min(mostBatchBytes, options.batchBytes());
    }

    /** Has the segments that are installed from now on keep {@linkplain KeptRows their rows} there. Any thread may call. */
    public void keepRowsIn(PageCache cache) {
        shown.keepRowsIn(cache);
    }

    /** Lowers how many fields a merge may write, or raises that to its option again. Any thread may call. */
    public void limitMerges(long mostFields) {
        long most = Math.min(mostFields, options.mostFieldsInMerge());
        boolean wider = most > rules.mostFields();
        rules.limitFields(most);
        if (wider) {
            compact = false;
        }
    }

    /** Null if none is due, or none is much smaller than those that are running. */
    public @Nullable SegmentJob nextMerge() throws IOException {
        return nextMerge(Long.MAX_VALUE);
    }

    /** The same, of those that write at most so many bytes. One that frees a bloated disk may write any number. */
    public @Nullable SegmentJob nextMerge(long mostBytes) throws IOException {
        SegmentJob job = merge(
                planner.dueReclaim(rules.isBloated(shown.segments()) ? Long.MAX_VALUE : mostBytes), Purpose.RECLAIM);
        long budget = shown.mostChangedBytes();
        if (job == null && budget < options.changedBytes()) {
            job = merge(planner.dueUnloading(budget + options.changedBytes() / 8), Purpose.JOIN);
        }
        return job != null || mostBytes == 0 ? job : merge(planner.dueMerge(mostBytes, budget), Purpose.JOIN);
    }

    /** Any thread may call. */
    public void setClock(ErasureClock clock) {
        planner.setClock(clock);
    }

    /**
     * Writes a segment again without what has been deleted or overwritten. Null if none is due.
     *
     * @param patient whether another copy should bring the result
     */
    public @Nullable SegmentJob nextErasure(boolean patient) throws IOException {
        return merge(planner.dueErasure(patient), Purpose.ERASE);
    }

    /**
     * Indexes again some documents of a segment that {@link #nextErasure} cannot take, since it is too wide to merge. Null if none is
     * due.
     *
     * @param patient as there
     */
    public @Nullable SegmentJob nextWideErasure(Width room, boolean patient) throws IOException {
        return planner.isCrowded()
                ? null
                : planner.sweep(room, patient, reliefBytes(), batchBytes(), store.byShard(store.searchable()));
    }

    /** Brings the next two up to date. */
    public void reviewErasure() {
        planner.reviewErasure();
    }

    /** Whether {@link #nextWideErasure} is worth asking. Any thread may call. */
    public boolean hasWideErasure() {
        return planner.hasWideErasure();
    }

    /** Whether a segment still holds what should have left the disk by now. Any thread may call. */
    public boolean isErasureOverdue(ErasureClock clock) {
        return planner.isErasureOverdue(clock);
    }

    /** Removes the notes of a shard's outcomes below a position. No write's verdict depends on them. */
    public void forgetOutcomes(int shard, long below) throws IOException {
        table.remove(shard, Notes.INDEX, row -> OutcomeNotes.isBelow(row.id(), below));
    }

    /** Removes a shard's notes that have expired by a running time, which no later write may precede. */
    public void forgetExpired(int shard, long runningMicros) throws IOException {
        table.purge(shard, Notes.INDEX, runningMicros + 1);
    }

    /**
     * A merge that frees the memory of fields. Null if there is none, or another merge is running.
     *
     * @param urgent whether to take one that frees few for its cost
     */
    public @Nullable SegmentJob nextCompaction(boolean urgent) throws IOException {
        if (compact || planner.isMerging()) {
            return null;
        }
        Compaction best = planner.bestCompaction();
        compact = best.segments().isEmpty() && !hasRemnant();
        return urgent || best.worthwhile() ? merge(best.segments(), Purpose.JOIN) : null;
    }

    /** Whether {@link #nextCompaction} has found nothing to merge among the present segments. Any thread may call. */
    public boolean isCompact() {
        return compact;
    }

    private @Nullable SegmentJob merge(List<TableSegment> inputs, Purpose purpose) throws IOException {
        if (inputs.isEmpty()) {
            return null;
        }
        shown.publish();
        return planner.merge(inputs, purpose, store.acquire(), store.byShard(store.searchable()));
    }

    /** Takes back a merge that has not begun, so that its segments can be chosen again. */
    public void withdraw(SegmentJob merge) throws IOException {
        requireNonNull(merge.withdrawal()).run();
        compact = false;
    }

    /** Whether changed rows have gone well past the point at which {@link #nextRelief} begins, here or on another copy. */
    public boolean isOverdueForRelief() {
        return shown.changedBytes() >= shown.mostChangedBytes() * 0.96;
    }

    /** Indexes changed documents again. Null unless their rows have nearly used up their memory. */
    public @Nullable SegmentJob nextRelief() throws IOException {
        return shown.changedBytes() < shown.mostChangedBytes() * MergeRules.RELIEVED_FROM
                        || planner.reliefsRunning() >= MOST_RELIEFS
                        || planner.isCrowded()
                ? null
                : relief(any -> true);
    }

    /**
     * Indexes again the documents that changed during a merge and could not follow it, since they keep all the fields of its input on
     * the heap. Null if there are none.
     */
    public @Nullable SegmentJob nextRemnant() throws IOException {
        return planner.reliefsRunning() > 0 ? null : relief(TableSegment::isRemnant);
    }

    private boolean hasRemnant() {
        return shown.segments().stream().anyMatch(TableSegment::isRemnant);
    }

    /** Indexes some of those documents with their fields. Null if none fits. */
    public @Nullable SegmentJob bringBack(Width room) throws IOException {
        return planner.isCrowded() ? null : planner.bringBack(room, batchBytes(), store.byShard(store.searchable()));
    }

    private @Nullable SegmentJob relief(Predicate<TableSegment> among) throws IOException {
        return planner.relieve(among, reliefBytes(), batchBytes() / MOST_RELIEFS, store.byShard(store.searchable()));
    }

    private long reliefBytes() {
        return Math.min(options.pendingBytes() / 4, 8 * LEAST_JOB_BYTES);
    }

    /** It installs no other segment, which could take a document whose changed row is yet to be restored. */
    void relieveAtOnce() throws IOException {
        TableSegment built =
                shown.add(requireNonNull(relief(any -> true)).build().get());
        while (!built.isInstalled()) {
            var _ = table.offer(built);
        }
        planner.noteInstalled(built.stored.id());
    }

    void noteSegmentsChanged() {
        compact = false;
    }
}
