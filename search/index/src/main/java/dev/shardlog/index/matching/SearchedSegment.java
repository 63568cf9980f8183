package dev.shardlog.index.matching;

import static java.util.Objects.requireNonNull;

import dev.shardlog.index.columns.BuiltValues;
import dev.shardlog.index.columns.Column;
import dev.shardlog.index.columns.ColumnReader;
import dev.shardlog.index.columns.DocSet;
import dev.shardlog.index.columns.View;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.ToLongFunction;
import org.apache.lucene.index.FieldInfo;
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

    private static final Presence ABSENT = new Presence("", false, false, 0);

    private record ColumnKey(String field, BuiltValues.Form form) {}

    private record DemandKey(Object key) {}

    private record FieldKey(String field) {}

    private record RareKey(String field) {}

    /**
     * How the segment was built with a field.
     *
     * @param rarePrice see {@link RareTerms#priceOf}
     */
    private record Presence(String field, boolean present, boolean hasNorms, long rarePrice) {}

    /** What the search has learnt of a field. It holds for as long as the search does. */
    private record Known(Presence presence, @Nullable RareTerms rare) {}

    private final View.Leaf leaf;
    private final int place;
    /** Threads may race for it. A query mostly asks for several terms of one field in turn. */
    private @Nullable Known lastWithTerms;

    private final SearchedSegment root;
    private final String path;
    /** Of the root alone. See {@link #kept}. */
    private @Nullable Map<Object, Object> kept;

    private final SegmentCache cache;
    private final SegmentCache.Slot slot;

    /** @param place among the segments of the search */
    public SearchedSegment(View.Leaf leaf, int place, SegmentCache cache) {
        this(leaf, place, cache, null, "");
    }

    private SearchedSegment(
            View.Leaf leaf, int place, SegmentCache cache, @Nullable SearchedSegment root, String path) {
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
        return children == null ? null : new SearchedSegment(children, place, cache, root, other);
    }

    /** These and all that have their nested objects, for counting terms. */
    public static List<SearchedSegment> withChildren(List<SearchedSegment> segments) {
        List<SearchedSegment> all = new ArrayList<>(segments);
        for (SearchedSegment segment : segments) {
            for (View.Leaf children : segment.leaf.children()) {
                all.add(new SearchedSegment(children, all.size(), segment.cache));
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

    /** Like {@link #cached}, but a search loads it only once, even if the cache has no room for it. */
    @SuppressWarnings("unchecked")
    public <T> T kept(Object key, IOSupplier<T> loader, ToLongFunction<T> bytes) throws IOException {
        synchronized (root) {
            root.kept = root.kept != null ? root.kept : new HashMap<>();
            Map<Object, Object> known = root.kept;
            if (!known.containsKey(key)) {
                known.put(key, cached(key, loader, bytes));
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
        return new SearchedSegment(leaf.atNewest(columns), place, cache, path.isEmpty() ? null : root, path);
    }

    boolean has(Object key, Object value) {
        return value.equals(cache.peek(slot, key));
    }

    /** Counts a {@linkplain #cached cached} value at another size, if it is still there. */
    public void recount(Object key, Object value, long bytes) {
        cache.recount(slot, key, value, bytes);
    }

    void forget(Object key, Object value) {
        cache.remove(slot, key, value);
    }

    /** As it was built. See {@link #changed}. */
    public Postings postings(Term term) throws IOException {
        Known known = lastWithTerms;
        if (known == null || !known.presence.field.equals(term.field())) {
            Presence presence = presenceOf(term.field());
            if (!presence.present) {
                return Postings.ABSENT;
            }
            known = new Known(
                    presence,
                    presence.rarePrice == 0
                            ? null
                            : onDemand(
                                    new RareKey(term.field()),
                                    1,
                                    presence.rarePrice + 1,
                                    () -> new RareTerms(reader(), term.field()),
                                    RareTerms::bytes));
            lastWithTerms = known;
        }
        Postings rare = known.rare == null ? null : known.rare.find(term.bytes());
        return rare != null ? rare : cached(term, () -> Postings.load(reader(), term), Postings::bytes);
    }

    /** The documents whose values of a field may differ from the postings. */
    public DocSet changed(String field) {
        Column column = leaf.changing(field);
        return column == null ? DocSet.Listed.EMPTY : column.changed();
    }

    /** False if no document has the field. */
    public boolean mayHave(String field) {
        return leaf.changing(field) != null || presenceOf(field).present;
    }

    boolean hasNorms(String field) {
        return presenceOf(field).hasNorms;
    }

    /** One row of the cache answers for all segments, where each has a map of its own. */
    private Presence presenceOf(String field) {
        Known known = lastWithTerms;
        if (known != null && known.presence.field.equals(field)) {
            return known.presence;
        }
        try {
            return cached(
                    new FieldKey(field),
                    () -> {
                        FieldInfo info = reader().getFieldInfos().fieldInfo(field);
                        return info == null
                                ? ABSENT
                                : new Presence(field, true, info.hasNorms(), RareTerms.priceOf(reader(), field));
                    },
                    any -> 2L * field.length());
        } catch (IOException unreadable) {
            throw new UncheckedIOException(unreadable);
        }
    }

    /** It is empty if the field has the other form: an index may have gained it since the search was planned. */
    public ColumnReader column(String field, boolean hasTerms) throws IOException {
        Column changing = leaf.changing(field);
        return changing != null && changing.hasTerms() == hasTerms
                ? leaf.read(changing)
                : built(new ColumnKey(field, BuiltValues.Form.of(hasTerms)));
    }

    ColumnReader norms(String field) throws IOException {
        return built(new ColumnKey(field, BuiltValues.Form.NORMS));
    }

    private ColumnReader built(ColumnKey key) throws IOException {
        BuiltValues values = new BuiltValues(reader(), key.field(), key.form());
        Column loaded =
                onDemand(key, COST_OF_OPENING, maxDoc() / WORTH_LOADING, () -> Column.load(values), Column::bytes);
        return leaf.read(loaded != null ? loaded : new Column(values, demandFor(key)::addAndGet));
    }

    /**
     * Like {@link #cached}, but null until doing without has cost about as much as loading. So a rare search loads nothing,
     * nobody waits for another's loading, and a cache that is too small costs only a few times what none would.
     *
     * @param without what this call costs if it gets nothing
     */
    @SuppressWarnings("unchecked")
    <T> @Nullable T onDemand(Object key, long without, long price, IOSupplier<T> loader, ToLongFunction<T> bytes)
            throws IOException {
        Object loaded = cache.peek(slot, key);
        if (loaded != null) {
            return (T) loaded;
        }
        boolean due = without >= price
                || (demandFor(key).getAndUpdate(spent -> spent >= price ? 0 : spent + without) >= price
                        && !cache.isLoading(slot, key));
        return due ? cached(key, loader, bytes) : null;
    }

    private AtomicLong demandFor(Object key) throws IOException {
        return cached(new DemandKey(key), AtomicLong::new, any -> 0);
    }
}
