package dev.shardlog.index.store;

import dev.shardlog.documents.mapping.Mapping;
import dev.shardlog.documents.writes.Document;
import dev.shardlog.documents.writes.DoubtLog;
import dev.shardlog.documents.writes.Notes;
import dev.shardlog.documents.writes.StoredDocument;
import dev.shardlog.index.sources.Row;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Indexes documents of an earlier release again, on all cores, into a store that nothing else uses yet. */
record Migration(IndexStore store, StoreOptions options) {
    void fillFrom(OldIndex old) throws IOException {
        old.forEach(this::put);
        indexPending();
    }

    /**
     * Takes the documents of which the store has skipped a write, from a copy that is no less far, and puts every difference on
     * record. Returns whether the store has changed. A later write is still to be applied here.
     *
     * @param ownRows null if the other copy descends from this one's files, so that it lacks nothing that is not on record
     */
    boolean takeSkipped(IndexStore other, TableCopy otherRows, @Nullable TableCopy ownRows) throws IOException {
        boolean[] changed = {false};
        for (int slot = 0; slot < options.shards().size(); slot++) {
            int shard = options.shards().get(slot);
            long position = store.positions()[slot];
            DoubtLog doubts = DoubtLog.of(store.documents(), shard);
            changed[0] |= doubts.addAll(DoubtLog.of(other.documents(), shard), position);
            otherRows.forEach(shard, (row, text) -> {
                DoubtLog.Cause cause = row.seqNo() < position ? lackOf(row, store) : null;
                if (cause != null) {
                    var _ = doubts.add(row.seqNo(), row.scope(), row.id(), cause);
                    put(shard, row.scope(), row.with(text));
                    changed[0] = true;
                }
            });
            if (ownRows != null) {
                ownRows.forEach(shard, (row, text) -> {
                    DoubtLog.Cause cause = lackOf(row, other);
                    if (cause != null) {
                        changed[0] |= doubts.add(row.seqNo(), row.scope(), row.id(), cause);
                        indexIfDue();
                    }
                });
            }
        }
        if (changed[0]) {
            indexPending();
        }
        return changed[0];
    }

    /** Null unless a copy lacks this state of a document, and has no later one. */
    private DoubtLog.@Nullable Cause lackOf(Row row, IndexStore copy) throws IOException {
        if (options.mappings().apply(row.scope()) == null) {
            return null;
        }
        StoredDocument its = copy.documents().locate(row.scope(), row.id());
        if (its == null) {
            return DoubtLog.Cause.ONE_COPY;
        }
        // After the same last write, the higher version has skipped fewer before it.
        return its.seqNo() < row.seqNo() || (its.seqNo() == row.seqNo() && its.version() < row.version())
                ? DoubtLog.Cause.COPIES_DIFFER
                : null;
    }

    private void put(int shard, String scope, Document document) throws IOException {
        Mapping mapping =
                scope.equals(Notes.INDEX) ? Notes.MAPPING : options.mappings().apply(scope);
        if (mapping != null) {
            store.documents().put(shard, mapping, document.id(), document);
        }
        indexIfDue();
    }

    private void indexIfDue() throws IOException {
        if (store.pendingBytes() >= Math.max(DueJobs.LEAST_JOB_BYTES, options.pendingBytes())) {
            indexPending();
        }
    }

    private void indexPending() throws IOException {
        store.publish(store.positions());
        List<SegmentJob> jobs = new ArrayList<>();
        int cores = Runtime.getRuntime().availableProcessors();
        long share = store.pendingBytes() / cores;
        long heap = options.batchBytes() / cores;
        for (SegmentJob job = store.jobs().freeze(share, heap);
                job != null;
                job = store.jobs().freeze(share, heap)) {
            jobs.add(job);
        }
        while (!jobs.isEmpty()) {
            for (StoredSegment built : SegmentJob.runAll(jobs, options.mostFieldsInMerge())) {
                store.install(built);
            }
            while (store.installSome()) {
                // Nothing else waits for this thread yet.
            }
            store.publish(store.positions());
            store.deleteUnusedFiles();
            SegmentJob merge = store.jobs().nextMerge();
            jobs = merge == null ? List.of() : List.of(merge);
        }
    }
}
