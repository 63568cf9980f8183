package dev.shardlog.index.store;

import dev.shardlog.documents.writes.Document;
import java.io.Closeable;
import java.io.IOException;
import java.util.Iterator;
import java.util.List;
import java.util.function.Consumer;

/** The documents that one index had in some shards at one instant, for another thread. It keeps their segments until it is closed. */
public final class IndexScan implements Closeable {
    private final TableCopy table;
    private final String scope;
    private final Iterator<Integer> shards;
    private int shard;
    private TableCopy.Cursor cursor;

    /** Call on the store's writer, between writes. */
    public IndexScan(IndexStore store, List<Integer> shards, String scope) {
        this.table = store.copyTable();
        this.scope = scope;
        this.shards = shards.iterator();
        this.cursor = nextCursor();
    }

    private TableCopy.Cursor nextCursor() {
        shard = shards.next();
        return table.new Cursor(shard, scope::equals);
    }

    /** That of the document which is being given. */
    public int shard() {
        return shard;
    }

    /** Returns whether there was another. */
    public boolean giveNext(Consumer<Document> taker) throws IOException {
        while (!cursor.visitNext((row, text) -> taker.accept(row.with(text)))) {
            if (!shards.hasNext()) {
                return false;
            }
            cursor = nextCursor();
        }
        return true;
    }

    @Override
    public void close() throws IOException {
        table.close();
    }
}
