package dev.shardlog.index.store;

import dev.shardlog.documents.writes.Documents;
import java.io.IOException;
import java.util.List;

/**
 * A store that nobody searches, for one thread. It keeps within its budgets by itself, and writes documents to the disk
 * {@linkplain Schema#SET_ASIDE without their fields}, so nothing is inverted.
 */
public final class ScratchStore implements AutoCloseable {
    private final IndexStore store;

    public ScratchStore(IndexStore store) {
        this.store = store;
    }

    public Documents documents() {
        return store.documents();
    }

    /** How many more documents a shard may take. */
    public long roomIn(int shard) {
        return store.roomIn(shard);
    }

    /** Call between writes. */
    public void makeRoom() throws IOException {
        while (store.isFull()) {
            store.publish(store.positions());
            SegmentJob job = store.jobs().nextMerge();
            job = job != null ? job : store.jobs().nextRelief();
            job = job != null ? job : store.jobs().freeze(Long.MAX_VALUE);
            if (job == null) {
                throw new IOException("a scratch store is full, and has nothing to write");
            }
            store.install(job.without(job.fieldsByIndex().keySet()).build().get());
            while (store.installSome()) {
                // Nothing else waits for this thread.
            }
            store.publish(store.positions());
            store.deleteUnusedFiles();
        }
    }

    public IndexScan read(int shard, String scope) {
        return new IndexScan(store, List.of(shard), scope);
    }

    @Override
    public void close() {
        store.close();
    }
}
