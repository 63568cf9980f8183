package dev.shardlog.index.store;

import dev.shardlog.documents.writes.Document;
import dev.shardlog.documents.writes.Notes;
import java.io.Closeable;
import java.io.IOException;
import java.util.Iterator;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.ObjLongConsumer;

/** The documents and the noted deletions that one index had in some shards at one instant, for another thread. It keeps their segments until it is closed. */
public final class IndexScan implements Closeable {
    private final TableCopy table;
    private final String scope;
    private final String deletionsPrefix;
    private final Iterator<Integer> shards;
    private int shard;
    private TableCopy.Cursor cursor;

    /** Call on the store's writer, between writes. */
    public IndexScan(IndexStore store, List<Integer> shards, String scope) {
        this.table = store.copyTable();
        this.scope = scope;
        this.deletionsPrefix = Notes.deletionsOf(scope);
        this.shards = shards.iterator();
        this.cursor = nextCursor();
    }

    private TableCopy.Cursor nextCursor() {
        shard = shards.next();
        return table.new Cursor(shard, each -> each.equals(scope) || each.equals(Notes.INDEX));
    }

    /** That of the document which is being given. */
    public int shard() {
        return shard;
    }

    /**
     * Goes one step, which may give nothing. Returns false at the end.
     *
     * @param deletions takes an id and a version. The id may have been given a document again since
     */
    public boolean giveNext(Consumer<Document> documents, ObjLongConsumer<String> deletions) throws IOException {
        TableCopy.Visitor visitor = (row, text) -> {
            Document found = row.with(text);
            if (row.scope().equals(scope)) {
                documents.accept(found);
            } else if (found.id().startsWith(deletionsPrefix)) {
                deletions.accept(found.id().substring(deletionsPrefix.length()), found.version());
            }
        };
        while (!cursor.visitNext(visitor)) {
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
