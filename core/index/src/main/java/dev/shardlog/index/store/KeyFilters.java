package dev.shardlog.index.store;

import java.io.IOException;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.apache.lucene.index.IndexReader;
import org.apache.lucene.index.LeafReader;
import org.apache.lucene.index.Terms;

/** The {@link KeyFilter} of each open segment. Any thread may use it. */
final class KeyFilters {
    private final Map<IndexReader.CacheKey, KeyFilter> bySegment = new ConcurrentHashMap<>();

    /** Builds it if need be, so whoever makes a segment calls this before a lookup has to. */
    KeyFilter of(LeafReader segment) throws IOException {
        IndexReader.CacheHelper core = segment.getCoreCacheHelper();
        KeyFilter filter = bySegment.get(core.getKey());
        if (filter == null) {
            filter = KeyFilter.of(Terms.getTerms(segment, Schema.KEY));
            bySegment.put(core.getKey(), filter);
            core.addClosedListener(bySegment::remove);
        }
        return filter;
    }
}
