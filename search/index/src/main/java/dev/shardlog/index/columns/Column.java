package dev.shardlog.index.columns;

import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.lang.ref.WeakReference;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.LongConsumer;
import org.apache.lucene.index.LeafReader;
import org.apache.lucene.util.ArrayUtil;
import org.apache.lucene.util.BytesRef;
import org.apache.lucene.util.FixedBitSet;
import org.jspecify.annotations.Nullable;

/**
 * One field of one segment. A keyword's values are <b>term numbers</b>: first the segment's own ordinals, which
 * have the order of their terms, and then, in no order, the terms that changes have added.
 *
 * <p>A {@link ColumnWriter} may change it, and a {@link ColumnReader} reads it.
 */
public final class Column {
    /** With less than a byte for this many documents, bounds for each block would far outweigh the values. */
    private static final int SPARSE = 16;

    /** Beside its bytes: two objects, and its places in an array and a map. */
    private static final int BYTES_PER_ADDED_TERM = 144;

    /** What even a column with no values takes. */
    private static final int LEAST_BYTES = 1024;
    /** A smaller column is a few lines of memory. */
    private static final int LEAST_WITH_HOT_RANGES = 256;

    private final BuiltValues built;
    private final int builtTerms;
    private final Bounds bounds;
    private final LongConsumer fileReads;
    /** Null unless it is large and on the heap. */
    private final @Nullable HotRanges hot;

    private final RecentChanges recent;

    /** Null if the values stay in the files. */
    private volatile @Nullable Cells cells;

    private volatile DocSet changed = DocSet.Listed.EMPTY;
    private volatile BytesRef[] addedTerms = new BytesRef[0];
    private volatile int addedCount;
    private long addedBytes;
    private final Map<BytesRef, Integer> addedNumbers = new ConcurrentHashMap<>();

    /** Views before this revision read the column that this one took the place of. Their chain keeps that alive. */
    private long since;

    private @Nullable WeakReference<Column> predecessor;

    /** The caller has reserved {@link #bytesToLoad} for the census of these values. */
    public static Column load(BuiltValues built, Census census) throws IOException {
        return new Column(built, census, built);
    }

    public static long bytesToLoad(Census census) {
        return census.cellBytes(false) + Bounds.mostBytes(census.maxDoc);
    }

    Column(BuiltValues built, ValueSource values) throws IOException {
        this(built, Census.of(built.segment().maxDoc(), values), values);
    }

    private Column(BuiltValues built, Census census, ValueSource values) throws IOException {
        int maxDoc = census.maxDoc;
        Cells loaded = Cells.of(census, values, false);
        this.built = built;
        this.builtTerms = built.termCount();
        this.cells = loaded;
        this.bounds = new Bounds(maxDoc, loaded.bytes() < maxDoc / SPARSE);
        this.fileReads = documents -> {};
        this.hot = loaded.isPlain() && maxDoc >= LEAST_WITH_HOT_RANGES ? new HotRanges() : null;
        this.recent = new RecentChanges(maxDoc);
        loaded.forEach(bounds::add);
    }

    /**
     * One that stays in the files, which is slower to read and cannot be changed.
     *
     * @param fileReads is told how many documents are read
     */
    public Column(BuiltValues built, LongConsumer fileReads) throws IOException {
        this.built = built;
        this.builtTerms = built.termCount();
        this.bounds = Bounds.UNKNOWN;
        this.fileReads = fileReads;
        this.hot = null;
        this.recent = new RecentChanges(0);
    }

    /** The most that it comes to take, unless it changes. */
    public long bytes() {
        return bytesWith(hot == null ? 0 : HotRanges.MOST);
    }

    private long bytesWith(int hotRanges) {
        return loadedCells().bytes()
                + bounds.bytes()
                + (long) hotRanges * segment().maxDoc() / Byte.SIZE;
    }

    /** With all that changes have added. For the thread that changes it. */
    long changingBytes() {
        return LEAST_BYTES + bytesWith(hot == null ? 0 : hot.count()) + changed.bytes() + recent.bytes() + addedBytes;
    }

    public Bounds bounds() {
        return bounds;
    }

    /** The documents whose values may differ from the segment's own postings. It only grows, so it holds for every view. */
    public DocSet changed() {
        return changed;
    }

    public RecentChanges recentChanges() {
        return recent;
    }

    /** Whether it is on the heap, with a cell for every document and at most one value in each. */
    public boolean isPlain() {
        Cells loaded = cells;
        return loaded != null && loaded.isPlain();
    }

    /** A number of values that few documents exceed. It is 0 unless the column is on the heap, with a cell for every document. */
    public int usualMostValues() {
        Cells loaded = cells;
        return loaded == null ? 0 : loaded.usualMostValues();
    }

    /** Whether it is on the heap, and few documents have values. */
    public boolean isSparse() {
        return cells != null && usualMostValues() == 0;
    }

    /** The documents that were built with values. */
    public FixedBitSet builtHaving() throws IOException {
        FixedBitSet having = new FixedBitSet(segment().maxDoc());
        built.forEach((doc, values, count) -> having.set(doc));
        return having;
    }

    public boolean hasTerms() {
        return built.form() == BuiltValues.Form.TERMS;
    }

    /** How many term numbers are the segment's own ordinals. */
    public int builtTerms() {
        return builtTerms;
    }

    /** Every term number that a view can meet, if it was taken before this call, is below this. */
    public int termCount() {
        return builtTerms + addedCount;
    }

    BytesRef addedTerm(int number) {
        return addedTerms[number - builtTerms];
    }

    /** Negative unless a change has added it. */
    int addedNumberOf(BytesRef term) {
        return addedNumbers.getOrDefault(term, -1);
    }

    LeafReader segment() {
        return built.segment();
    }

    String field() {
        return built.field();
    }

    public BuiltValues built() {
        return built;
    }

    @Nullable
    Cells cells() {
        return cells;
    }

    @Nullable
    HotRanges hotRanges() {
        return hot;
    }

    Cells loadedCells() {
        return requireNonNull(cells);
    }

    void noteFileReads(int documents) {
        fileReads.accept(documents);
    }

    Column asOf(Revision view) {
        return since <= view.number
                ? this
                : requireNonNull(requireNonNull(predecessor).get()).asOf(view);
    }

    /** A copy that never changes, with the values that a view's reader gives. */
    Column copyAsRead(ColumnReader reader) throws IOException {
        Column copy = new Column(built, reader::forEach);
        copy.changed = changed;
        for (int number = builtTerms, end = termCount(); number < end; number++) {
            copy.addTerm(addedTerm(number));
        }
        return copy;
    }

    void succeed(Column old, long revision) {
        since = revision;
        predecessor = new WeakReference<>(old);
        changed = old.changed;
    }

    int addTerm(BytesRef term) {
        int place = addedCount;
        BytesRef[] grown = ArrayUtil.grow(addedTerms, place + 1);
        grown[place] = term;
        addedTerms = grown;
        addedCount = place + 1;
        addedBytes += BYTES_PER_ADDED_TERM + term.bytes.length;
        addedNumbers.put(term, builtTerms + place);
        return builtTerms + place;
    }

    /** The old values must be in the chain by now. */
    void write(int[] docs, long[][] values) throws IOException {
        if (hot != null) {
            hot.beginWrite(docs, values);
        }
        writeCells(docs, values);
        if (hot != null) {
            hot.endWrite();
        }
        recent.add(docs);
    }

    private void writeCells(int[] docs, long[][] values) throws IOException {
        changed = DocSet.grow(changed, docs, segment().maxDoc());
        Cells old = loadedCells();
        int done = 0;
        for (int i = 0; i < docs.length; i++) {
            bounds.widen(docs[i], values[i], values[i].length);
        }
        for (; done < docs.length && old.fits(docs[done], values[done]); done++) {
            old.put(docs[done], values[done], values[done].length);
        }
        if (done == docs.length) {
            return;
        }
        for (int doc : docs) {
            old.put(doc, new long[0], 0);
        }
        ValueSource all = sink -> {
            old.forEach(sink);
            for (int i = 0; i < docs.length; i++) {
                if (values[i].length > 0) {
                    sink.accept(docs[i], values[i], values[i].length);
                }
            }
        };
        cells = Cells.of(Census.of(segment().maxDoc(), all), all, true);
    }
}
