package dev.shardlog.index.store;

import dev.shardlog.index.sources.SourceFile;
import java.io.IOException;
import java.util.BitSet;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import org.apache.lucene.search.DocIdSetIterator;
import org.jspecify.annotations.Nullable;

/**
 * The shards in which one segment has documents of each scope. Deleting an index drops it from every shard in every segment, and most
 * of those have none of its documents. Nothing is read before the first drop.
 */
final class ScopeShards {
    /** For a scope with more documents here, a seek for each shard costs less than their removal does. */
    private static final int MOST_READ = 512;

    private final StoredSegment segment;
    private final SourceFile.Reader rows;
    private @Nullable Set<String> scopes;

    /** Empty for a scope with too many documents to tell. */
    private final Map<String, BitSet> shardsByScope = new HashMap<>();

    ScopeShards(StoredSegment segment, SourceFile.Reader rows) {
        this.segment = segment;
        this.rows = rows;
    }

    boolean mayHave(int shard, String scope) throws IOException {
        if (scopes == null) {
            scopes = LiveFields.scopesIn(segment.reader(), null);
        }
        if (!scopes.contains(scope)) {
            return false;
        }
        BitSet shards = shardsByScope.get(scope);
        if (shards == null) {
            shards = shardsOf(segment.documentsOf(scope));
            shardsByScope.put(scope, shards);
        }
        return shards.isEmpty() || shards.get(shard);
    }

    private BitSet shardsOf(DocIdSetIterator docs) throws IOException {
        BitSet shards = new BitSet();
        if (docs.cost() <= MOST_READ) {
            for (int doc = docs.nextDoc(); doc != DocIdSetIterator.NO_MORE_DOCS; doc = docs.nextDoc()) {
                shards.set(rows.row(doc).shard());
            }
        }
        return shards;
    }
}
