package dev.shardlog.index.store;

import dev.shardlog.documents.writes.Document;
import dev.shardlog.documents.writes.Documents;
import java.io.Closeable;
import java.io.IOException;
import java.util.function.Consumer;

/**
 * A store that nobody searches, for one thread. It keeps within its budgets by itself, and writes documents to the disk
 * {@linkplain Schema#SET_ASIDE without their fields}, so nothing is inverted.
 */
public final class ScratchStore implements AutoCloseable {
    /** The documents that one index had in a shard at one instant. */
    public static final class Reading implements Closeable {
        private final TableCopy table;
        private final TableCopy.Cursor cursor;

        private Reading(TableCopy table, int shard, String scope) {
            this.table = table;
            this.cursor = table.new Cursor(shard, scope::equals);
        }

        /** Returns whether there was another. */
        public boolean giveNext(Consumer<Document> taker) throws IOException {
            return cursor.visitNext((row, text) -> taker.accept(row.with(text)));
        }

        @Override
        public void close() throws IOException {
            table.close();
        }
    }

    private final IndexStore store;

    public ScratchStore(IndexStore store) {
        this.store = store;
    }

    public Documents documents() {
        return store.documents();
    }

    /** Call between writes. */
    public void makeRoom() throws IOException {
        while (store.isFull()) {
            store.publish(store.positions());
            SegmentJob job = store.nextMerge();
            job = job != null ? job : store.nextRelief();
            job = job != null ? job : store.freeze(Long.MAX_VALUE);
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

    public Reading read(int shard, String scope) {
        return new Reading(store.copyTable(), shard, scope);
    }

    @Override
    public void close() {
        store.close();
    }
}
