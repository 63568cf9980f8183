package dev.shardlog.index.store;

import dev.shardlog.documents.mapping.Mapping;
import dev.shardlog.documents.writes.Document;
import dev.shardlog.documents.writes.Documents;
import dev.shardlog.documents.writes.Notes;
import java.util.List;
import java.util.Map;
import org.apache.lucene.document.LongPoint;
import org.apache.lucene.index.Term;
import org.apache.lucene.search.BooleanClause;
import org.apache.lucene.search.BooleanQuery;
import org.apache.lucene.search.Query;
import org.apache.lucene.search.TermQuery;
import org.jspecify.annotations.Nullable;

/**
 * What one refresh puts into Lucene: the last state of each document that changed since the refresh before.
 *
 * @param changes by key
 * @param purges what to remove after those
 * @param positions how far each of the partition's shards had been applied
 * @param fields about how many Lucene fields its documents have
 */
public record RefreshBatch(Map<String, Change> changes, List<Purge> purges, long[] positions, long fields) {
    /** What {@link Documents#purge} removes. */
    public record Purge(int shard, String scope, long beforeMicros) {
        public Query query() {
            BooleanQuery.Builder all = new BooleanQuery.Builder()
                    .add(new TermQuery(new Term(Schema.INDEX, scope)), BooleanClause.Occur.FILTER)
                    .add(Schema.inShard(shard), BooleanClause.Occur.FILTER);
            if (beforeMicros != Documents.EVERYTHING) {
                all.add(
                        LongPoint.newRangeQuery(Schema.scoped(scope, Notes.UNTIL), 0, beforeMicros - 1),
                        BooleanClause.Occur.FILTER);
            }
            return all.build();
        }
    }

    /**
     * @param document null if it was deleted
     * @param replaces whether Lucene holds an earlier version, or will before this one reaches it
     */
    public record Change(
            int shard, Mapping mapping, @Nullable Document document, boolean replaces) {
        private static final long OVERHEAD_BYTES = 256;

        public long bytes() {
            return OVERHEAD_BYTES + (document == null ? 0 : document.source().length);
        }
    }
}
