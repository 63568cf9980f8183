package dev.shardlog.index.matching;

import dev.shardlog.index.columns.SegmentColumns;
import java.io.IOException;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collections;
import java.util.Iterator;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReferenceArray;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.ToLongFunction;
import org.apache.lucene.index.IndexReader;
import org.apache.lucene.index.LeafReader;
import org.apache.lucene.util.Accountable;
import org.apache.lucene.util.IOSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Bounds what one indexer keeps of its segments in a form that is quick to search: postings, columns and {@linkplain Derivation derived
 * structures}, and never an answer. Any thread may call.
 *
 * <p>It is a table with a {@link Row} for each key and a {@link Slot} for each segment. A search asks every segment for the same
 * keys, so it waits for memory to find a row only once. A value goes with its segment. A row goes when room is needed and it has
 * not been used for a whole turn.
 *
 * <p>What can be large is loaded only {@linkplain #getIfRoom if there is room}. Searches may hold it after it has gone, so no more is
 * loaded while much has gone during their {@link Visit}s.
 */
public final class SegmentCache {
    /** What a row takes besides its arrays. */
    private static final int ROW_BYTES = 256;

    private static final int SLOT_BYTES = 24;

    /** What a value takes besides its arrays. */
    private static final int VALUE_BYTES = 128;

    /** Rows grow by this many slots. */
    private static final int SLOTS_AT_ONCE = 16;

    /** It may be over its bound by one part in this many, while a thread is evicting. */
    private static final int SLACK = 16;

    private static final int MOST_WAITING_BUILDS = 256;

    private final Executor builder;
    private final Semaphore builds = new Semaphore(MOST_WAITING_BUILDS);
    private volatile long mostBytes;
    private final Map<Object, Row> rows = new ConcurrentHashMap<>();
    private final Map<IndexReader.CacheKey, Slot> slots = new ConcurrentHashMap<>();
    private final BitSet takenSlots = new BitSet();
    private final AtomicLong bytes = new AtomicLong();
    private final Evicted evicted = new Evicted();

    /** What is reserved for the values that are being loaded. */
    private final AtomicLong loadingBytes = new AtomicLong();

    /** Guards the iterator, which says how far eviction has come. */
    private final ReentrantLock evicting = new ReentrantLock();

    private Iterator<Row> nextRows = Collections.emptyIterator();

    /** The time in which a search may hold what it gets. */
    public interface Visit extends AutoCloseable {
        @Override
        void close();
    }

    /** One segment's place in every row. Another segment gets its number only when it has been emptied. */
    static final class Slot {
        private final SegmentCache cache;
        private final int number;
        private final Set<Row> filled = ConcurrentHashMap.newKeySet();
        private volatile boolean closed;

        private Slot(SegmentCache cache, int number) {
            this.cache = cache;
            this.number = number;
        }
    }

    /** Stands in for a value, so that threads that miss it together load it once. */
    private static final class Loading {
        private @Nullable Object value;

        synchronized Object await(IOSupplier<?> loader) throws IOException {
            if (value == null) {
                value = loader.get();
            }
            return value;
        }

        /** Null if the load has failed, or has yet to begin. */
        synchronized @Nullable Object join() {
            return value;
        }
    }

    /** What the segments have under one key. Reading takes no lock. */
    private final class Row {
        private final Object key;
        private volatile AtomicReferenceArray<@Nullable Object> values = new AtomicReferenceArray<>(0);
        private @Nullable Slot[] owners = new Slot[0];
        private long[] sizes = new long[0];
        private int filled;
        private long rowBytes;
        private boolean dropped;
        private boolean used = true;

        /** Whether its values are of those that room is reserved for. */
        private boolean large;

        private long reservedBytes;

        Row(Object key) {
            this.key = key;
            count(ROW_BYTES + (key instanceof Accountable sized ? sized.ramBytesUsed() : 0));
        }

        private void count(long more) {
            rowBytes += more;
            bytes.addAndGet(more);
        }

        @Nullable
        Object get(Slot slot) {
            AtomicReferenceArray<@Nullable Object> all = values;
            return slot.number < all.length() ? all.get(slot.number) : null;
        }

        /** The slot's value, or what will bring it. */
        synchronized Object claim(Slot slot) {
            Object known = get(slot);
            if (known != null) {
                return known;
            }

            Loading loading = new Loading();
            if (dropped) {
                return loading;
            }
            // In this order, a segment that is closing either finds this row or is seen to be closed.
            slot.filled.add(this);
            if (!slot.closed) {
                reach(slot);
                owners[slot.number] = slot;
                filled++;
                values.set(slot.number, loading);
            }
            return loading;
        }

        private void reach(Slot slot) {
            if (slot.number >= owners.length) {
                int length = (slot.number / SLOTS_AT_ONCE + 1) * SLOTS_AT_ONCE;
                AtomicReferenceArray<@Nullable Object> longer = new AtomicReferenceArray<>(length);
                for (int i = 0; i < owners.length; i++) {
                    longer.setPlain(i, values.get(i));
                }
                count((long) SLOT_BYTES * (length - owners.length));
                values = longer;
                owners = Arrays.copyOf(owners, length);
                sizes = Arrays.copyOf(sizes, length);
            }
        }

        synchronized void replace(Slot slot, Object old, Object value, long size) {
            if (!dropped && old.equals(get(slot))) {
                values.set(slot.number, value);
                count(size - sizes[slot.number]);
                sizes[slot.number] = size;
                used = true;
            } else if (dropped && large) {
                evicted.add(size);
            }
        }

        synchronized void remove(Slot slot, Object value) {
            if (value.equals(get(slot))) {
                slot.filled.remove(this);
                clear(slot);
            }
        }

        /** Counts a value that is about to be loaded, if one key may have that much more. */
        synchronized boolean reserve(long more) {
            large = true;
            boolean fits = rowBytes + reservedBytes + more <= mostBytes / 2;
            reservedBytes += fits ? more : 0;
            return fits;
        }

        synchronized void release(long reserved) {
            reservedBytes -= reserved;
        }

        synchronized long bytes() {
            return rowBytes;
        }

        synchronized void clear(Slot slot) {
            if (!dropped && get(slot) != null) {
                values.set(slot.number, null);
                owners[slot.number] = null;
                count(-sizes[slot.number]);
                sizes[slot.number] = 0;
                if (--filled == 0) {
                    drop();
                }
            }
        }

        synchronized void drop() {
            dropped = true;
            rows.remove(key, this);
            if (large) {
                evicted.add(rowBytes);
            }
            count(-rowBytes);
            for (Slot owner : owners) {
                if (owner != null) {
                    owner.filled.remove(this);
                }
            }
        }
    }

    /** @param builder builds {@linkplain Derivation derived structures}. It may run them late, but runs them all */
    public SegmentCache(long mostBytes, Executor builder) {
        this.mostBytes = mostBytes;
        this.builder = builder;
    }

    public void resize(long bytes) {
        mostBytes = bytes;
        makeRoom();
    }

    long bytes() {
        return bytes.get();
    }

    public Visit visit() {
        return evicted.beginSearch();
    }

    Slot slotOf(SegmentColumns segment) {
        if (segment.attachment() instanceof Slot known && known.cache.equals(this)) {
            return known;
        }
        Slot slot = slotOf(segment.reader());
        segment.attach(slot);
        return slot;
    }

    private Slot slotOf(LeafReader segment) {
        IndexReader.CacheHelper core = segment.getCoreCacheHelper();
        Slot known = slots.get(core.getKey());
        return known != null
                ? known
                : slots.computeIfAbsent(core.getKey(), first -> {
                    core.addClosedListener(this::forget);
                    synchronized (takenSlots) {
                        int free = takenSlots.nextClearBit(0);
                        takenSlots.set(free);
                        return new Slot(this, free);
                    }
                });
    }

    /** Null unless it has been loaded. */
    @Nullable
    Object peek(Slot slot, Object key) {
        Row row = rows.get(key);
        if (row == null) {
            return null;
        }
        if (!row.used) {
            row.used = true;
        }
        Object value = row.get(slot);
        return value instanceof Loading ? null : value;
    }

    @SuppressWarnings("unchecked")
    <T> T get(Slot slot, Object key, IOSupplier<T> loader, ToLongFunction<T> size) throws IOException {
        Object known = peek(slot, key);
        if (known != null) {
            return (T) known;
        }

        Row row = rows.computeIfAbsent(key, Row::new);
        Object claimed = row.claim(slot);
        if (!(claimed instanceof Loading loading)) {
            return (T) claimed;
        }
        T value = (T) loading.await(loader);
        row.replace(slot, loading, value, VALUE_BYTES + size.applyAsLong(value));
        makeRoom();
        return value;
    }

    /**
     * Like {@link #get}, but it makes room first, and gives null if it cannot.
     *
     * @param mostTaken what the loader takes
     */
    @SuppressWarnings("unchecked")
    <T> @Nullable T getIfRoom(Slot slot, Object key, long mostTaken, IOSupplier<T> loader, ToLongFunction<T> size)
            throws IOException {
        Object known = peek(slot, key);
        if (known != null) {
            return (T) known;
        }

        Row row = rows.computeIfAbsent(key, Row::new);
        // Those who miss it together share one load, which the first has reserved for.
        Object loaded = row.get(slot) instanceof Loading loading ? loading.join() : null;
        if (loaded != null) {
            return (T) loaded;
        }
        if (!row.reserve(mostTaken)) {
            return null;
        }
        try {
            if (loadingBytes.addAndGet(mostTaken) + evicted.bytes() > mostBytes / 2) {
                return null;
            }
            bytes.addAndGet(mostTaken);
            try {
                makeRoom();
            } finally {
                bytes.addAndGet(-mostTaken);
            }
            return get(slot, key, loader, size);
        } finally {
            loadingBytes.addAndGet(-mostTaken);
            row.release(mostTaken);
        }
    }

    /** One key may have half of the cache. With more it would drive out all else, and then itself. */
    boolean hasRoomFor(Object key, long more) {
        Row row = rows.get(key);
        return (row == null ? 0 : row.bytes()) + more <= mostBytes / 2;
    }

    /** Returns false if too many are waiting. */
    boolean buildApart(Runnable build) {
        if (!builds.tryAcquire()) {
            return false;
        }
        builder.execute(() -> {
            builds.release();
            build.run();
        });
        return true;
    }

    /** Counts a value at another size, if it is still there. */
    void recount(Slot slot, Object key, Object value, long size) {
        Row row = rows.get(key);
        if (row != null) {
            row.replace(slot, value, value, VALUE_BYTES + size);
            makeRoom();
        }
    }

    void remove(Slot slot, Object key, Object value) {
        Row row = rows.get(key);
        if (row != null) {
            row.remove(slot, value);
        }
    }

    /** One thread evicts, and the others go on unless it has fallen far behind. */
    private void makeRoom() {
        if (bytes.get() > mostBytes + mostBytes / SLACK) {
            evicting.lock();
        } else if (bytes.get() <= mostBytes || !evicting.tryLock()) {
            return;
        }
        try {
            // Searches mark rows as it goes, so after two turns it spares none.
            for (int turns = 0; bytes.get() > mostBytes && turns <= 3; ) {
                if (nextRows.hasNext()) {
                    Row row = nextRows.next();
                    if (!row.used || turns > 2) {
                        row.drop();
                    }
                    row.used = false;
                } else {
                    nextRows = rows.values().iterator();
                    turns++;
                }
            }
        } finally {
            evicting.unlock();
        }
    }

    private void forget(IndexReader.CacheKey segment) {
        Slot slot = slots.remove(segment);
        if (slot != null) {
            slot.closed = true;
            slot.filled.forEach(row -> row.clear(slot));
            synchronized (takenSlots) {
                takenSlots.clear(slot.number);
            }
        }
    }
}
