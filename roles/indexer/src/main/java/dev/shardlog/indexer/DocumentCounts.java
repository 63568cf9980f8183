package dev.shardlog.indexer;

import static java.util.Objects.requireNonNull;

import dev.shardlog.documents.writes.Documents;
import dev.shardlog.documents.writes.Notes;
import dev.shardlog.index.store.RefreshBatch;
import dev.shardlog.index.store.Schema;
import java.io.IOException;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.apache.lucene.search.IndexSearcher;

/** How many documents each shard of a partition has, notes apart. The count depends on the shard's log alone. */
final class DocumentCounts {
    /** Lucene holds 2^31, and up to 45% of those may be old versions. */
    static final long MOST_IN_PARTITION = 1_000_000_000;

    private final Map<Integer, long[]> byShard = new HashMap<>();
    private final long mostInShard;

    DocumentCounts(IndexSearcher view, List<Integer> shards, long mostInPartition) throws IOException {
        this.mostInShard = mostInPartition / shards.size();
        for (int shard : shards) {
            byShard.put(shard, new long[] {view.count(Schema.inShard(shard)) - indexed(view, shard, Notes.INDEX)});
        }
    }

    boolean isFull(int shard) {
        return of(shard)[0] >= mostInShard;
    }

    void add(int shard, String scope, boolean exists, boolean existed) {
        if (exists != existed && !scope.equals(Notes.INDEX)) {
            of(shard)[0] += exists ? 1 : -1;
        }
    }

    /** @param newer the changes that the view lacks */
    void drop(int shard, String scope, IndexSearcher view, Collection<RefreshBatch.Change> newer) throws IOException {
        of(shard)[0] -= indexed(view, shard, scope);
        for (RefreshBatch.Change change : newer) {
            if (change.shard() == shard && change.mapping().index().equals(scope)) {
                add(shard, scope, change.replaces(), change.document() != null);
            }
        }
    }

    private long[] of(int shard) {
        return requireNonNull(byShard.get(shard));
    }

    private static long indexed(IndexSearcher view, int shard, String scope) throws IOException {
        return view.count(new RefreshBatch.Purge(shard, scope, Documents.EVERYTHING).query());
    }
}
