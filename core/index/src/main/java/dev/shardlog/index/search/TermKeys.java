package dev.shardlog.index.search;

import dev.shardlog.query.model.Column;
import dev.shardlog.query.model.Key;
import java.io.IOException;
import java.util.Collections;
import java.util.Map;
import java.util.WeakHashMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import org.apache.lucene.index.IndexReader;
import org.apache.lucene.index.LeafReader;
import org.apache.lucene.index.SortedSetDocValues;
import org.jspecify.annotations.Nullable;

/**
 * Remembers which term each number of a segment's column stands for, since looking one up costs as much as counting
 * dozens of documents. Refreshes and deletions do not change that. Any thread may call.
 */
final class TermKeys {
    /** A column with more terms in a segment is remembered only for one reading, and only up to the second number. */
    private static final int MAX_SHARED_TERMS = 1 << 12;

    private static final int MAX_TERMS = 1 << 16;
    private static final long MAX_BYTES = 32 << 20;
    private static final int KEY_BYTES = 80;

    private record Place(String field, Column column) {}

    private final Map<IndexReader.CacheKey, Map<Place, Table>> tables =
            Collections.synchronizedMap(new WeakHashMap<>());
    private final AtomicLong bytes = new AtomicLong();

    /** One column of one segment. Threads that race for a place put equal keys there, and keys are immutable. */
    final class Table {
        private final Column column;
        private final @Nullable Key[] keys;
        private final boolean shared;

        private Table(Column column, long terms, boolean shared) {
            this.column = column;
            this.keys = new Key[(int) terms];
            this.shared = shared;
        }

        int size() {
            return keys.length;
        }

        Key keyOf(SortedSetDocValues terms, long ord) throws IOException {
            Key key = ord < keys.length ? keys[(int) ord] : null;
            if (key == null) {
                key = Columns.keyOf(column, terms.lookupOrd(ord));
                if (ord < keys.length) {
                    keys[(int) ord] = key;
                }
                if (shared) {
                    charge(KEY_BYTES + (key.term() == null ? 0 : 2L * key.term().length()));
                }
            }
            return key;
        }
    }

    Table of(LeafReader segment, String field, Column column, long terms, long documents) {
        if (terms > MAX_SHARED_TERMS) {
            // A small bucket must not pay for a large table.
            return new Table(column, Math.min(terms, Math.min(MAX_TERMS, 8 * documents)), false);
        }
        return tables.computeIfAbsent(segment.getCoreCacheHelper().getKey(), key -> new ConcurrentHashMap<>())
                .computeIfAbsent(new Place(field, column), place -> {
                    Table table = new Table(column, terms, true);
                    charge(KEY_BYTES + (long) Long.BYTES * table.keys.length);
                    return table;
                });
    }

    /** Segments that are gone are never subtracted, so it starts afresh now and then even if it is not full. */
    private void charge(long more) {
        if (bytes.addAndGet(more) > MAX_BYTES) {
            bytes.set(0);
            tables.clear();
        }
    }
}
