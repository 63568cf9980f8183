package dev.shardlog.index.matching;

import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.util.Collections;
import java.util.Iterator;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.ToLongFunction;
import org.apache.lucene.index.IndexReader;
import org.apache.lucene.index.LeafReader;
import org.apache.lucene.util.IOSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Bounds what one indexer keeps of its segments in a form that is quick to search: postings, columns and the like, and never
 * an answer. An entry goes with its segment, or when room is needed and it has not been used for a whole turn. Any thread
 * may call. A search misses dozens of times on new segments, so misses share no lock either.
 */
public final class SegmentCache {
    /** What an entry takes besides its arrays. */
    private static final int ENTRY_BYTES = 320;

    /** It may be over its bound by one part in this many, while a thread is evicting. */
    private static final int SLACK = 16;

    private volatile long mostBytes;
    private final Map<IndexReader.CacheKey, Map<Object, Entry>> bySegment = new ConcurrentHashMap<>();
    private final AtomicLong bytes = new AtomicLong();

    /** Guards the two iterators, which say how far eviction has come. */
    private final ReentrantLock evicting = new ReentrantLock();

    private Iterator<Map<Object, Entry>> nextSegments = Collections.emptyIterator();
    private Iterator<Entry> nextEntries = Collections.emptyIterator();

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

    public void resize(long bytes) {
        mostBytes = bytes;
        makeRoom();
    }

    long bytes() {
        return bytes.get();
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
                entry.bytes = ENTRY_BYTES + size.applyAsLong(loaded);
                bytes.addAndGet(entry.bytes);
                entry.used = true;
                entry.value = loaded;
            }
        }
        makeRoom();
        return (T) requireNonNull(entry.value);
    }

    /** One thread evicts, and the others go on unless it has fallen far behind. */
    private void makeRoom() {
        if (bytes.get() > mostBytes + mostBytes / SLACK) {
            evicting.lock();
        } else if (bytes.get() <= mostBytes || !evicting.tryLock()) {
            return;
        }
        try {
            // Searches mark entries as it goes, so after two turns it spares none.
            for (int turns = 0; bytes.get() > mostBytes && turns <= 3; ) {
                if (nextEntries.hasNext()) {
                    Entry entry = nextEntries.next();
                    if (!entry.used || turns > 2) {
                        drop(entry);
                    }
                    entry.used = false;
                } else if (nextSegments.hasNext()) {
                    nextEntries = nextSegments.next().values().iterator();
                } else {
                    nextSegments = bySegment.values().iterator();
                    turns++;
                }
            }
        } finally {
            evicting.unlock();
        }
    }

    private void forget(IndexReader.CacheKey segment) {
        Map<Object, Entry> entries = bySegment.remove(segment);
        if (entries != null) {
            entries.values().forEach(this::drop);
            // An iterator may still lead to it.
            entries.clear();
        }
    }

    private void drop(Entry entry) {
        if (entry.value != null && entry.siblings.remove(entry.key, entry)) {
            bytes.addAndGet(-entry.bytes);
        }
    }
}
