package dev.shardlog.index.store;

import dev.shardlog.documents.mapping.Mapping;
import dev.shardlog.documents.writes.Document;
import dev.shardlog.documents.writes.Notes;
import dev.shardlog.documents.writes.StoredDocument;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;

/** Indexes documents of an earlier release again, on all cores, into a store that nothing else uses yet. */
record Migration(IndexStore store, StoreOptions options) {
    void fillFrom(OldIndex old) throws IOException {
        old.forEach(this::put);
        indexPending();
    }

    /**
     * Takes the documents of which the store has skipped a write, from a copy that is no less far. Returns whether there were any.
     * A later write is still to be applied here.
     */
    boolean takeSkipped(TableCopy other) throws IOException {
        boolean[] found = {false};
        for (int slot = 0; slot < options.shards().size(); slot++) {
            long position = store.positions()[slot];
            other.forEach(options.shards().get(slot), (row, text) -> {
                if (row.seqNo() < position && options.mappings().apply(row.scope()) != null) {
                    StoredDocument own = store.documents().locate(row.scope(), row.id());
                    // After the same last write, the higher version has skipped fewer before it.
                    if (own == null
                            || own.seqNo() < row.seqNo()
                            || (own.seqNo() == row.seqNo() && own.version() < row.version())) {
                        put(row.shard(), row.scope(), row.with(text));
                        found[0] = true;
                    }
                }
            });
        }
        if (found[0]) {
            indexPending();
        }
        return found[0];
    }

    private void put(int shard, String scope, Document document) throws IOException {
        Mapping mapping =
                scope.equals(Notes.INDEX) ? Notes.MAPPING : options.mappings().apply(scope);
        if (mapping != null) {
            store.documents().put(shard, mapping, document.id(), document);
        }
        if (store.pendingBytes() >= Math.max(IndexStore.LEAST_JOB_BYTES, options.pendingBytes())) {
            indexPending();
        }
    }

    private void indexPending() throws IOException {
        store.publish(store.positions());
        List<SegmentJob> jobs = new ArrayList<>();
        int cores = Runtime.getRuntime().availableProcessors();
        long share = store.pendingBytes() / cores;
        long heap = options.batchBytes() / cores;
        for (SegmentJob job = store.freeze(share, heap); job != null; job = store.freeze(share, heap)) {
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
            SegmentJob merge = store.nextMerge();
            jobs = merge == null ? List.of() : List.of(merge);
        }
    }
}
