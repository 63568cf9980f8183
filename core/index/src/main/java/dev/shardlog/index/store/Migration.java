package dev.shardlog.index.store;

import dev.shardlog.documents.mapping.Mapping;
import dev.shardlog.documents.writes.Notes;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;

/** Indexes every document of an earlier release again, on all cores, into a store that nothing else uses yet. */
record Migration(IndexStore store, StoreOptions options) {
    void fillFrom(OldIndex old) throws IOException {
        old.forEach((shard, scope, document) -> {
            Mapping mapping = scope.equals(Notes.INDEX)
                    ? Notes.MAPPING
                    : options.mappings().apply(scope);
            if (mapping != null) {
                store.documents().put(shard, mapping, document.id(), document);
            }
            if (store.pendingBytes() >= Math.max(IndexStore.LEAST_JOB_BYTES, options.pendingBytes())) {
                indexPending();
            }
        });
        indexPending();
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
