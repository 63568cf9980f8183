package dev.shardlog.index.matching;

import static java.util.Objects.requireNonNull;

import dev.shardlog.index.columns.BuiltValues;
import dev.shardlog.index.columns.Census;
import dev.shardlog.index.columns.Column;
import dev.shardlog.index.columns.ColumnReader;
import dev.shardlog.index.columns.DocSet;
import dev.shardlog.index.columns.View;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongConsumer;
import java.util.function.ToLongFunction;
import org.apache.lucene.index.LeafReader;
import org.apache.lucene.index.Term;
import org.apache.lucene.util.IOSupplier;
import org.jspecify.annotations.Nullable;

/** A segment as one search sees it: by way of its view, and of the cache. Any thread may call. */
public final class SearchedSegment {
    /** A column is loaded once one in this many of its documents' worth has been read from the files. */
    private static final int WORTH_LOADING = 8;

    /** Opening a column in the files costs about as much as reading this many documents. */
    private static final int COST_OF_OPENING = 1024;

    /** A search remembers what it has learnt of so many fields. */
    private static final int MOST_FIELDS = 8;

    private record ColumnKey(String field, BuiltValues.Form form) {}

    private record DemandKey(Object key) {}

    /** Makes a structure from a column's values as they were built. */
    interface Loader<T> {
        T load(Census census) throws IOException;
    }

    /** What doing without a structure has cost so far. */
    private static final class Demand {
        final AtomicLong spent = new AtomicLong();
        final AtomicBoolean loading = new AtomicBoolean();

        /** Null until it is first due. Taking it reads all the values. */
        volatile @Nullable Census census;
    }

    private record Known(
            SearchedField field, int count, @Nullable Known before) {}

    private final View.Leaf leaf;
    private final int place;
    /** Threads may race for it. */
    private @Nullable Known fields;

    /** A search mostly filters and sorts by one path. Threads may race for it. */
    @Nullable
    Join lastJoin;

    private final SearchedSegment root;
    private final String path;
    /** Of the root alone. See {@link #kept}. */
    private @Nullable Map<Object, Object> kept;

    private final SegmentCache cache;
    private final SegmentCache.Slot slot;
    private final LongConsumer memory;

    /** One for which no memory is counted. */
    public SearchedSegment(View.Leaf leaf, int place, SegmentCache cache) {
        this(leaf, place, cache, uncounted -> {});
    }

    /**
     * @param place among the segments of the search
     * @param memory is told beforehand of what the search has to keep itself, and may throw
     */
    public SearchedSegment(View.Leaf leaf, int place, SegmentCache cache, LongConsumer memory) {
        this(leaf, place, cache, memory, null, "");
    }

    private SearchedSegment(
            View.Leaf leaf,
            int place,
            SegmentCache cache,
            LongConsumer memory,
            @Nullable SearchedSegment root,
            String path) {
        this.memory = memory;
        this.root = root == null ? this : root;
        this.path = path;
        this.leaf = leaf;
        this.place = place;
        this.cache = cache;
        this.slot = cache.slotOf(leaf.segment());
    }

    public View.Leaf leaf() {
        return leaf;
    }

    /** The nested path whose objects it stands for. Empty for documents. */
    public String path() {
        return path;
    }

    /** The same segment's objects at a nested path, or its documents if that is empty. Null if it has none. It may hold others too. */
    public @Nullable SearchedSegment at(String index, String other) {
        if (other.isEmpty()) {
            return root;
        }
        View.Leaf children =
                root.leaf.childrenAt(other, space -> new ChildDocuments(root.leaf.documents(), space, index, other));
        return children == null ? null : new SearchedSegment(children, place, cache, memory, root, other);
    }

    /** These and all that have their nested objects, for counting terms. */
    public static List<SearchedSegment> withChildren(List<SearchedSegment> segments) {
        List<SearchedSegment> all = new ArrayList<>(segments);
        for (SearchedSegment segment : segments) {
            for (View.Leaf children : segment.leaf.children()) {
                all.add(new SearchedSegment(children, all.size(), segment.cache, segment.memory));
            }
        }
        return all;
    }

    public int place() {
        return place;
    }

    /** As it was built. */
    public LeafReader reader() {
        return leaf.segment().reader();
    }

    public int maxDoc() {
        return leaf.live().length();
    }

    /** Only for what follows from the segment as it was built. */
    public <T> T cached(Object key, IOSupplier<T> loader, ToLongFunction<T> bytes) throws IOException {
        return cache.get(slot, key, loader, bytes);
    }

    /** Like {@link #cached}, for what may be large. Null if the cache has no room for so many bytes. */
    public <T> @Nullable T cachedIfRoom(Object key, long bytes, IOSupplier<T> loader) throws IOException {
        return cache.getIfRoom(slot, key, bytes, loader, any -> bytes);
    }

    /** The same, for what the search cannot do without. If the cache has no room, it takes the search's memory, or fails. */
    public <T> T required(Object key, long bytes, IOSupplier<T> loader) throws IOException {
        T shared = cachedIfRoom(key, bytes, loader);
        if (shared != null) {
            return shared;
        }
        memory.accept(bytes);
        return loader.get();
    }

    /** Gets something only once in a search, although the cache may have no room for it. */
    @SuppressWarnings("unchecked")
    public <T> T kept(Object key, IOSupplier<T> source) throws IOException {
        synchronized (root) {
            root.kept = root.kept != null ? root.kept : new HashMap<>();
            Map<Object, Object> known = root.kept;
            if (!known.containsKey(key)) {
                known.put(key, source.get());
            }
            return (T) requireNonNull(known.get(key));
        }
    }

    /**
     * A structure that spares searches work, or null if there is none yet. It is built once doing without has cost its price, and
     * no search waits for that. Ask once in a search, and keep what it gives.
     *
     * @param without what this search of the segment costs more if it gets nothing
     */
    public <T extends Derivation.Structure> @Nullable T derived(Derivation<T> derivation, long without)
            throws IOException {
        return cached(derivation, () -> new Derived<>(derivation, this), any -> 0)
                .get(this, without);
    }

    SegmentCache cache() {
        return cache;
    }

    /** The files of its nested objects stay open as long as this one. */
    LeafReader rootReader() {
        return root.reader();
    }

    SearchedSegment atNewest(Map<String, Column> columns) {
        return new SearchedSegment(
                leaf.atNewest(columns), place, cache, uncounted -> {}, path.isEmpty() ? null : root, path);
    }

    boolean has(Object key, Object value) {
        return value.equals(cache.peek(slot, key));
    }

    /** Whether the cache would keep so many more bytes of a structure. */
    public boolean hasRoomFor(Derivation<?> derivation, long bytes) {
        return cache.hasRoomFor(derivation, bytes);
    }

    /** Counts a {@linkplain #cached cached} value at another size, if it is still there. */
    public void recount(Object key, Object value, long bytes) {
        cache.recount(slot, key, value, bytes);
    }

    void forget(Object key, Object value) {
        cache.remove(slot, key, value);
    }

    SearchedField field(String name) {
        Known newest = fields;
        for (Known known = newest; known != null; known = known.before) {
            if (known.field.name().equals(name)) {
                return known.field;
            }
        }
        SearchedField field = new SearchedField(this, name);
        fields = newest == null || newest.count == MOST_FIELDS
                ? new Known(field, 1, null)
                : new Known(field, newest.count + 1, newest);
        return field;
    }

    /** As it was built. See {@link #changed}. */
    public Postings postings(Term term) throws IOException {
        return field(term.field()).postings(term);
    }

    /** The documents whose values of a field may differ from the postings. */
    public DocSet changed(String field) {
        return field(field).changed();
    }

    /** False if no document has the field. */
    public boolean mayHave(String field) {
        return field(field).mayHaveValues();
    }

    /** It is empty if the field has the other form: an index may have gained it since the search was planned. */
    public ColumnReader column(String field, boolean hasTerms) throws IOException {
        Column changing = field(field).changing();
        return changing != null && changing.hasTerms() == hasTerms
                ? leaf.read(changing)
                : built(new ColumnKey(field, BuiltValues.Form.of(hasTerms)));
    }

    ColumnReader norms(String field) throws IOException {
        return built(new ColumnKey(field, BuiltValues.Form.NORMS));
    }

    private ColumnReader built(ColumnKey key) throws IOException {
        BuiltValues values = new BuiltValues(reader(), key.field(), key.form());
        Column loaded = onDemand(
                key,
                COST_OF_OPENING,
                maxDoc() / WORTH_LOADING,
                values,
                Column::bytesToLoad,
                census -> Column.load(values, census),
                Column::bytes);
        return leaf.read(loaded != null ? loaded : new Column(values, demandFor(key).spent::addAndGet));
    }

    /**
     * Like {@link #cached}, but null until doing without has cost about as much as loading, and while there is no room. So a rare search loads nothing,
     * nobody waits for another's loading, and a cache that is too small costs only a few times what none would.
     *
     * @param without what this call costs if it gets nothing
     * @param mostTaken what the loader takes
     */
    @SuppressWarnings("unchecked")
    <T> @Nullable T onDemand(
            Object key,
            long without,
            long price,
            BuiltValues values,
            ToLongFunction<Census> mostTaken,
            Loader<T> loader,
            ToLongFunction<T> bytes)
            throws IOException {
        Object loaded = cache.peek(slot, key);
        if (loaded != null) {
            return (T) loaded;
        }
        Demand demand = demandFor(key);
        boolean due =
                without >= price || demand.spent.getAndUpdate(spent -> spent >= price ? 0 : spent + without) >= price;
        if (!due || !demand.loading.compareAndSet(false, true)) {
            return null;
        }
        try {
            Census known = demand.census;
            Census census = known != null ? known : values.census();
            demand.census = census;
            return cache.getIfRoom(slot, key, mostTaken.applyAsLong(census), () -> loader.load(census), bytes);
        } finally {
            demand.loading.set(false);
        }
    }

    private Demand demandFor(Object key) throws IOException {
        return cached(new DemandKey(key), Demand::new, any -> 0);
    }
}
