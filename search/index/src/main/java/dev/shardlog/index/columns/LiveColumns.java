package dev.shardlog.index.columns;

import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.lang.invoke.VarHandle;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongPredicate;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.apache.lucene.index.DocValues;
import org.apache.lucene.index.DocValuesType;
import org.apache.lucene.index.FieldInfo;
import org.apache.lucene.index.LeafReader;
import org.apache.lucene.index.SortedNumericDocValues;
import org.apache.lucene.index.SortedSetDocValues;
import org.apache.lucene.store.AlreadyClosedException;
import org.apache.lucene.util.IOUtils;
import org.jspecify.annotations.Nullable;

/**
 * The segments of one partition, which of their documents are live, and their values. One thread changes them, and nobody
 * sees a change until that thread {@linkplain #publish publishes} all of them at once. Any thread may call {@link #prepare} and
 * {@link #acquire}. After an exception it can only be closed.
 */
public final class LiveColumns implements AutoCloseable {
    /** Whether a change can be made in its column. */
    public enum Room {
        /** The document has these values already. */
        NEEDLESS,
        RESERVED,
        LACKING
    }

    private final List<SegmentColumns> segments = new CopyOnWriteArrayList<>();
    private final List<SegmentColumns> dropped = new ArrayList<>();
    private final List<ColumnWriter> changedColumns = new ArrayList<>();
    private final List<ColumnWriter> reserving = new ArrayList<>();

    /** The columns of the segments that are prepared, and not yet added. */
    private final AtomicLong aheadBytes = new AtomicLong();

    /** From the oldest whose view may be held to the newest. */
    private final Deque<Revision> chain = new ArrayDeque<>(List.of(new Revision(0, Map.of())));

    private volatile @Nullable View newest = new View(List.of(), chain.getLast());

    private volatile long mostBytes;
    private long chainBytes = chain.getLast().bytes;

    /** {@link #bytes} as of the last view, for other threads. */
    private volatile long shownBytes;

    /** @param mostBytes the budget for {@link #bytes}, to which the caller keeps. Columns are loaded ahead only within half of it */
    public LiveColumns(long mostBytes) {
        this.mostBytes = mostBytes;
    }

    /** Changes the budget. Any thread may call. */
    public void limit(long bytes) {
        mostBytes = bytes;
    }

    /** The heap that the columns take which can change, with the old values that held views need. */
    public long bytes() {
        long bytes = chainBytes;
        for (SegmentColumns segment : segments) {
            bytes += segment.bytes;
        }
        return bytes;
    }

    /**
     * Loads the columns that are changing in other segments, so that the writer need not. The reader has no deletions.
     *
     * @param documents called by the writer for each view
     */
    public SegmentColumns prepare(LeafReader reader, Supplier<SegmentDocuments> documents) throws IOException {
        return prepare(reader, List.of(), documents);
    }

    /** The same for a segment with nested objects, whose readers stay open as long as its own. */
    public SegmentColumns prepare(LeafReader reader, List<ChildSpace> spaces, Supplier<SegmentDocuments> documents)
            throws IOException {
        Set<String> changing = new HashSet<>();
        segments.stream()
                .flatMap(LiveColumns::withChildren)
                .forEach(other -> other.writers.forEach((field, writer) -> {
                    if (writer.column().changed().count() > 0) {
                        changing.add(field);
                    }
                }));
        SegmentColumns segment = new SegmentColumns(reader, documents, spaces, null);
        for (SegmentColumns each : withChildren(segment).toList()) {
            for (FieldInfo field : each.reader().getFieldInfos()) {
                if (changing.contains(field.name) && shownBytes + aheadBytes.get() < mostBytes / 2) {
                    var _ = load(
                            each,
                            field.name,
                            field.getDocValuesType() == DocValuesType.SORTED_SET,
                            bytes -> reserveAhead(segment, bytes));
                }
            }
        }
        AtomicLong own = segment.aheadBytes;
        if (own.get() > 0) {
            reader.getReaderCacheHelper().addClosedListener(key -> aheadBytes.addAndGet(-own.getAndSet(0)));
        }
        return segment;
    }

    private boolean reserveAhead(SegmentColumns segment, long bytes) {
        boolean fits = shownBytes + aheadBytes.addAndGet(bytes) <= mostBytes / 2;
        if (fits) {
            segment.aheadBytes.addAndGet(bytes);
        } else {
            aheadBytes.addAndGet(-bytes);
        }
        return fits;
    }

    private static Stream<SegmentColumns> withChildren(SegmentColumns segment) {
        return Stream.concat(Stream.of(segment), segment.children().stream().map(SegmentColumns.Children::columns));
    }

    /** All its documents are dead at first. Its reader is retained until it is dropped and no view has it. */
    public void add(SegmentColumns segment) {
        segment.reader().incRef();
        segments.add(segment);
        aheadBytes.addAndGet(-segment.aheadBytes.getAndSet(0));
    }

    public void drop(SegmentColumns segment) {
        if (segments.remove(segment)) {
            segment.droppedBytes = segment.bytes;
            dropped.add(segment);
        }
    }

    public void revive(SegmentColumns segment, int doc) {
        segment.setLive(doc, true);
    }

    public void kill(SegmentColumns segment, int doc) {
        segment.setLive(doc, false);
    }

    public boolean isLive(SegmentColumns segment, int doc) {
        return segment.isLive(doc);
    }

    public int liveCount(SegmentColumns segment) {
        return segment.liveCount();
    }

    /**
     * Replaces a document's values of a field, which may be new to the segment. They may be none, and in any order. To keep to a
     * budget, call {@link #reserveNumbers} first.
     */
    public void setNumbers(SegmentColumns segment, int doc, String field, long[] values) throws IOException {
        if (segment.isLoaded(field)
                || reserveNumbers(segment, doc, field, values, () -> Long.MAX_VALUE) == Room.RESERVED) {
            set(requireNonNull(segment.writers.get(field)), doc, sorted(values));
        }
    }

    /** Loads the column and counts what else {@link #setNumbers} will take, unless that is more than is free. No value changes. */
    public Room reserveNumbers(SegmentColumns segment, int doc, String field, long[] values, LongSupplier freeBytes)
            throws IOException {
        ColumnWriter writer = segment.writers.get(field);
        if (writer == null && wasBuiltWith(segment.reader(), doc, field, sorted(values))) {
            return Room.NEEDLESS;
        }
        writer = writer != null ? writer : load(segment, field, false, bytes -> bytes <= freeBytes.getAsLong());
        if (writer == null) {
            return Room.LACKING;
        }

        long least = Long.MAX_VALUE;
        long greatest = Long.MIN_VALUE;
        for (long value : values) {
            least = Math.min(least, value);
            greatest = Math.max(greatest, value);
        }
        boolean listed = writer.hasReserved();
        return noted(writer, listed, writer.reserve(doc, values.length, least, greatest, freeBytes));
    }

    /** Like {@link #reserveNumbers}. */
    public Room reserveKeywords(
            SegmentColumns segment, int doc, String field, List<String> terms, LongSupplier freeBytes)
            throws IOException {
        ColumnWriter writer = segment.writers.get(field);
        if (writer == null && wasBuiltWith(segment.reader(), doc, field, terms)) {
            return Room.NEEDLESS;
        }
        // A column of terms is copied when it forgets those that are unused.
        writer = writer != null ? writer : load(segment, field, true, bytes -> bytes <= freeBytes.getAsLong() / 2);
        if (writer == null) {
            return Room.LACKING;
        }

        boolean listed = writer.hasReserved();
        return noted(writer, listed, writer.reserveForTerms(doc, terms.size(), freeBytes));
    }

    /** A change may not come after all, so the next view ends every reservation. */
    private Room noted(ColumnWriter writer, boolean listed, boolean reserved) {
        if (!listed && writer.hasReserved()) {
            reserving.add(writer);
        }
        return reserved ? Room.RESERVED : Room.LACKING;
    }

    private static long[] sorted(long[] values) {
        if (values.length < 2) {
            return values;
        }
        long[] sorted = values.clone();
        Arrays.sort(sorted);
        return sorted;
    }

    /** Like {@link #setNumbers}. */
    public void setKeywords(SegmentColumns segment, int doc, String field, boolean indexed, List<String> terms)
            throws IOException {
        if (segment.isLoaded(field)
                || reserveKeywords(segment, doc, field, terms, () -> Long.MAX_VALUE) == Room.RESERVED) {
            ColumnWriter writer = requireNonNull(segment.writers.get(field));
            set(writer, doc, writer.numbersOf(terms, indexed));
        }
    }

    private void set(ColumnWriter writer, int doc, long[] values) {
        if (writer.set(doc, values)) {
            changedColumns.add(writer);
        }
    }

    /** A column that can change stays in memory, so a value that is only repeated must not load it. */
    private static boolean wasBuiltWith(LeafReader segment, int doc, String field, long[] values) throws IOException {
        SortedNumericDocValues built = DocValues.getSortedNumeric(segment, field);
        long[] found = new long[built.advanceExact(doc) ? built.docValueCount() : 0];
        for (int i = 0; i < found.length; i++) {
            found[i] = built.nextValue();
        }
        return Arrays.equals(found, values);
    }

    private static boolean wasBuiltWith(LeafReader segment, int doc, String field, List<String> terms)
            throws IOException {
        SortedSetDocValues built = DocValues.getSortedSet(segment, field);
        Set<String> found = new HashSet<>();
        for (int left = built.advanceExact(doc) ? built.docValueCount() : 0; left > 0; left--) {
            found.add(built.lookupOrd(built.nextOrd()).utf8ToString());
        }
        return found.equals(new HashSet<>(terms));
    }

    /** Null if the room that it takes is refused. */
    private static @Nullable ColumnWriter load(
            SegmentColumns segment, String field, boolean hasTerms, LongPredicate room) throws IOException {
        Long known = segment.refusedBytes.get(field);
        if (known != null && !room.test(known)) {
            return null;
        }
        BuiltValues built = new BuiltValues(segment.reader(), field, BuiltValues.Form.of(hasTerms));
        Census census = built.census();
        if (known == null && !room.test(Column.bytesToLoad(census))) {
            segment.refusedBytes.put(field, Column.bytesToLoad(census));
            return null;
        }
        ColumnWriter writer = new ColumnWriter(segment, Column.load(built, census));
        segment.writers.put(field.intern(), writer);
        return writer;
    }

    /** Makes a view with every change so far. It waits for no reader. */
    public void publish() throws IOException {
        Map<Object, OldValues> replaced = HashMap.newHashMap(changedColumns.size());
        changedColumns.forEach(writer -> replaced.put(writer.column(), writer.oldValues()));
        Revision revision = new Revision(chain.getLast().number + 1, replaced);
        chain.getLast().next = revision;
        chain.add(revision);
        // No reader may meet a new value and then miss the link to the old one.
        VarHandle.storeStoreFence();
        for (ColumnWriter writer : changedColumns) {
            writer.write(requireNonNull(replaced.get(writer.column())).docs(), revision);
        }
        changedColumns.clear();
        reserving.forEach(ColumnWriter::release);
        reserving.clear();
        chainBytes += revision.bytes;
        show(new View(segments, revision));
        // A dead link that has reached the collector's old generation would drag all later ones there.
        while (chain.getFirst().released) {
            chainBytes -= chain.getFirst().bytes;
            chain.removeFirst().next = null;
        }
        shownBytes = bytes();
    }

    private void show(@Nullable View view) throws IOException {
        View old = newest;
        List<SegmentColumns> gone = List.copyOf(dropped);
        dropped.clear();
        newest = view;
        if (!gone.isEmpty()) {
            IOUtils.applyToAll(gone, segment -> segment.reader().decRef());
        }
        if (old != null) {
            old.close();
        }
    }

    /** The newest view, which the caller must close. */
    public View acquire() {
        while (true) {
            View view = newest;
            if (view == null) {
                throw new AlreadyClosedException("the partition is closed");
            }
            if (view.tryRetain()) {
                return view;
            }
        }
    }

    @Override
    public void close() throws IOException {
        segments.forEach(this::drop);
        show(null);
    }
}
