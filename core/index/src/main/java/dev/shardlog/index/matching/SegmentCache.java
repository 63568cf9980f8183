package dev.shardlog.index.matching;

import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.SequencedSet;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.ToLongFunction;
import org.apache.lucene.index.IndexReader;
import org.apache.lucene.index.LeafReader;
import org.apache.lucene.util.IOSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Bounds what one indexer keeps of its segments in a form that is quick to search: postings, columns and the like, and never
 * an answer. An entry goes with its segment, or when room is needed and it has not been used for a whole turn. Any thread
 * may call, and a hit takes no lock.
 */
public final class SegmentCache {
    /** What an entry takes besides its arrays. */
    private static final int ENTRY_BYTES = 320;

    private final long mostBytes;
    private final Map<IndexReader.CacheKey, Map<Object, Entry>> bySegment = new ConcurrentHashMap<>();
    private final SequencedSet<Entry> turns = new LinkedHashSet<>();
    private long bytes;

    /** Threads that miss it together load it once. */
    static final class Entry {
        private final Map<Object, Entry> siblings;
        private final Object key;
        private volatile @Nullable Object value;
        private boolean used;
        private long bytes;

        private Entry(Map<Object, Entry> siblings, Object key) {
            this.siblings = siblings;
            this.key = key;
        }
    }

    public SegmentCache(long mostBytes) {
        this.mostBytes = mostBytes;
    }

    public synchronized long bytes() {
        return bytes;
    }

    Map<Object, Entry> entriesOf(LeafReader segment) {
        IndexReader.CacheHelper core = segment.getCoreCacheHelper();
        Map<Object, Entry> known = bySegment.get(core.getKey());
        return known != null
                ? known
                : bySegment.computeIfAbsent(core.getKey(), first -> {
                    core.addClosedListener(this::forget);
                    return new ConcurrentHashMap<>();
                });
    }

    /** Null unless it has been loaded. */
    @Nullable
    Object peek(Map<Object, Entry> entries, Object key) {
        Entry entry = entries.get(key);
        if (entry != null && !entry.used) {
            entry.used = true;
        }
        return entry == null ? null : entry.value;
    }

    boolean isLoading(Map<Object, Entry> entries, Object key) {
        return entries.containsKey(key);
    }

    @SuppressWarnings("unchecked")
    <T> T get(Map<Object, Entry> entries, Object key, IOSupplier<T> loader, ToLongFunction<T> size) throws IOException {
        Object value = peek(entries, key);
        if (value != null) {
            return (T) value;
        }
        Entry entry = entries.computeIfAbsent(key, first -> new Entry(entries, key));
        synchronized (entry) {
            if (entry.value == null) {
                T loaded = loader.get();
                entry.value = loaded;
                keep(entry, ENTRY_BYTES + size.applyAsLong(loaded));
            }
            return (T) requireNonNull(entry.value);
        }
    }

    private synchronized void keep(Entry entry, long size) {
        entry.bytes = size;
        bytes += size;
        turns.add(entry);
        // Searches mark entries as it goes, so only one turn is sure to end.
        for (int spared = turns.size(); bytes > mostBytes; ) {
            Entry oldest = turns.getFirst();
            if (oldest.used && spared-- > 0) {
                oldest.used = false;
                turns.addLast(oldest);
            } else {
                drop(oldest);
            }
        }
    }

    private void forget(IndexReader.CacheKey segment) {
        Map<Object, Entry> entries = bySegment.remove(segment);
        if (entries != null) {
            entries.values().forEach(this::drop);
        }
    }

    private synchronized void drop(Entry entry) {
        if (turns.remove(entry)) {
            bytes -= entry.bytes;
            entry.siblings.remove(entry.key, entry);
        }
    }
}
