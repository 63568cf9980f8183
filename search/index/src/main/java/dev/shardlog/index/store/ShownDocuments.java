package dev.shardlog.index.store;

import dev.shardlog.documents.mapping.Mapping;
import dev.shardlog.documents.writes.LiveValues;
import dev.shardlog.index.columns.LiveColumns;
import dev.shardlog.index.files.PageCache;
import dev.shardlog.index.sources.DocumentKey;
import dev.shardlog.index.sources.Row;
import dev.shardlog.index.sources.RowMark;
import dev.shardlog.index.store.ColumnChanges.Edit;
import dev.shardlog.index.store.TableSegment.Place;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import org.apache.lucene.util.IOUtils;
import org.jspecify.annotations.Nullable;

/** What the next view will show: the segments, in which a key is live at most once, with their rows and columns kept in step. */
final class ShownDocuments {
    private final LiveColumns columns;
    private final ColumnChanges columnChanges;
    private final KeyHints hints;
    private volatile long mostChangedBytes;

    /** Largest first, since most keys are there. */
    private final List<TableSegment> segments = new ArrayList<>();

    /** By scope, how many live documents are {@linkplain Schema#SET_ASIDE set aside}. */
    private final Map<String, Long> setAside = new TreeMap<>();

    private volatile PageCache forRows = new PageCache(0);
    private long liveCount;
    private long changedBytes;
    private boolean unpublished;

    ShownDocuments(LiveColumns columns, long mostChangedBytes) {
        this.mostChangedBytes = mostChangedBytes;
        this.hints = new KeyHints(mostChangedBytes / 16);
        this.columns = columns;
        this.columnChanges = new ColumnChanges(columns, this::freeColumnBytes);
    }

    /** Changes the budget of changed rows and columns. Any thread may call. */
    void limitChanges(long bytes) {
        mostChangedBytes = bytes;
        columns.limit(bytes);
    }

    /** For the segments that are added from now on. Any thread may call. */
    void keepRowsIn(PageCache cache) {
        forRows = cache;
    }

    /** Gives up its references to the segments. */
    void close() {
        for (TableSegment segment : segments) {
            segment.kept.close();
            IOUtils.closeWhileHandlingException(segment.stored::release);
        }
    }

    long mostChangedBytes() {
        return mostChangedBytes;
    }

    List<TableSegment> segments() {
        return segments;
    }

    /** How many segments have more to install. */
    int installing() {
        int count = 0;
        for (TableSegment segment : segments) {
            count += segment.isInstalled() ? 0 : 1;
        }
        return count;
    }

    /** The one of those that has the least left. */
    @Nullable
    TableSegment nextToInstall() {
        TableSegment next = null;
        for (TableSegment segment : segments) {
            if (!segment.isInstalled() && (next == null || segment.leftToInstall() < next.leftToInstall())) {
                next = segment;
            }
        }
        return next;
    }

    /** The size of the segments' files. */
    long fileBytes() {
        long bytes = 0;
        for (TableSegment segment : segments) {
            bytes += segment.stored.bytes();
        }
        return bytes;
    }

    @Nullable
    TableSegment withId(String id) {
        for (TableSegment segment : segments) {
            if (segment.stored.id().equals(id)) {
                return segment;
            }
        }
        return null;
    }

    /** Takes over the caller's reference. None of its documents is live yet. */
    TableSegment add(StoredSegment stored) throws IOException {
        TableSegment segment = new TableSegment(stored, forRows);
        columns.add(stored.columns());
        segments.add(segment);
        hints.add(segment);
        segments.sort(Comparator.comparingInt(each -> -each.stored.documents()));
        return segment;
    }

    /** Removes the segments that have nothing live and never will. The caller releases them. */
    List<StoredSegment> dropEmpty() throws IOException {
        List<StoredSegment> dropped = new ArrayList<>();
        for (int i = segments.size() - 1; i >= 0; i--) {
            TableSegment segment = segments.get(i);
            if (segment.liveCount == 0 && segment.isInstalled()) {
                segments.remove(i);
                hints.drop(segment);
                segment.kept.close();
                columns.drop(segment.stored.columns());
                dropped.add(segment.stored);
                unpublished = true;
            }
        }
        return dropped;
    }

    @Nullable
    Place find(DocumentKey key) throws IOException {
        Place hinted = hints.find(key);
        if (hinted != null) {
            return hinted;
        }
        for (int i = 0; i < segments.size(); i++) {
            TableSegment segment = segments.get(i);
            Place place = segment.liveCount == 0 ? null : segment.find(key);
            if (place != null) {
                noteKey(key, segment, place.doc());
                return place;
            }
        }
        return null;
    }

    /** Makes finding these quicker, if that follows soon. */
    void prefetch(List<DocumentKey> keys) {
        hints.prefetch(keys);
    }

    /** Makes the next {@link #find} of a live document quick. */
    void noteKey(DocumentKey key, TableSegment segment, int doc) {
        hints.note(key.hash(), segment, doc, liveCount);
    }

    /**
     * Moves those of a segment's documents there which are shown elsewhere with the very same row, as most of a merge's are. It goes by
     * their {@link RowMark}s, and may leave out any.
     *
     * @param rows one for each document. It takes those that were at hand
     */
    void moveUnchanged(TableSegment segment, int from, RowMark[] marks, @Nullable Row[] rows) throws IOException {
        int count = rows.length;

        long[] hashes = new long[count];
        for (int i = 0; i < count; i++) {

            hashes[i] = marks[i].keyHash();
        }
        KeyHints.Guesses guesses = hints.guess(hashes);
        for (int i = 0; i < count; i++) {
            TableSegment old = guesses.segments()[i];
            int oldDoc = guesses.docs()[i];
            if (old == null
                    || !old.live.get(oldDoc)
                    || old.stored.isSetAside(oldDoc)
                    || segment.stored.isSetAside(from + i)) {
                continue;
            }
            Row row = old.rowAtHand(oldDoc);
            if (old.shows(oldDoc, row, marks[i])) {
                rows[i] = row != null && KeptRows.isSmall(row) ? row : null;
                kill(old, oldDoc);
                revive(segment, from + i);
                hints.note(hashes[i], segment, from + i, liveCount);
            }
        }
    }

    /** Makes a document live for the first time, with the row that it was indexed with. */
    void revive(TableSegment segment, int doc) throws IOException {
        segment.live.set(doc);
        segment.liveCount++;
        liveCount++;
        unpublished = true;
        columns.revive(segment.stored.columns(), doc);
        countSetAside(segment, doc, 1);
    }

    void kill(TableSegment segment, int doc) throws IOException {
        segment.live.clear(doc);
        segment.liveCount--;
        liveCount--;
        unpublished = true;
        columns.kill(segment.stored.columns(), doc);
        countSetAside(segment, doc, -1);
        if (segment.changed.has(doc)) {
            setRow(segment, doc, null);
        }
    }

    private void countSetAside(TableSegment segment, int doc, long more) throws IOException {
        if (segment.stored.isSetAside(doc)) {
            setAside.merge(
                    segment.rowOf(doc).scope(), more, (before, added) -> before + added == 0 ? null : before + added);
        }
    }

    /** The scopes of the live documents that are set aside. */
    Set<String> setAside() {
        return setAside.keySet();
    }

    /**
     * What it takes to show another row with the same text. Null if there is no room for that.
     *
     * @param mapping null if no search can ask for the document's fields
     */
    @Nullable
    List<Edit> prepare(Place place, Row row, @Nullable Mapping mapping) throws IOException {
        return prepare(place, mapping, mapping == null ? sink -> {} : ColumnChanges.between(mapping, place.row(), row));
    }

    /** The same, for a caller that knows how the rows differ. */
    @Nullable
    List<Edit> prepare(Place place, @Nullable Mapping mapping, LiveValues.Changes changes) throws IOException {
        if (changedBytes > mostChangedBytes || freeColumnBytes() < 0) {
            return null;
        }
        return mapping == null || place.isSetAside()
                ? List.of()
                : columnChanges.prepare(place.segment().stored.columns(), place.doc(), mapping, changes);
    }

    /** Shows the row that these edits were prepared for. */
    void change(Place place, Row row, List<Edit> edits) throws IOException {
        setRow(place.segment(), place.doc(), row);
        place.segment().noteUnsaved(place.doc());
        unpublished = true;
        columnChanges.make(edits);
    }

    private void setRow(TableSegment segment, int doc, @Nullable Row row) {
        changedBytes -= segment.changed.bytes();
        segment.changed.set(doc, row);
        changedBytes += segment.changed.bytes();
    }

    void publish() throws IOException {
        if (unpublished) {
            unpublished = false;
            columns.publish();
        }
    }

    /** The heap that changed rows take. */
    long changedBytes() {
        return changedBytes;
    }

    /** Columns have what rows leave of their common budget, and a little in any case. */
    private long freeColumnBytes() {
        return Math.max(mostChangedBytes / 8, mostChangedBytes - changedBytes) - columns.bytes();
    }
}
