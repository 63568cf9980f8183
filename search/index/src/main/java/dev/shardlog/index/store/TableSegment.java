package dev.shardlog.index.store;

import dev.shardlog.index.files.PageCache;
import dev.shardlog.index.sources.DocumentKey;
import dev.shardlog.index.sources.Row;
import dev.shardlog.index.sources.RowMark;
import dev.shardlog.index.sources.SourceFile;
import java.io.IOException;
import org.apache.lucene.util.FixedBitSet;
import org.jspecify.annotations.Nullable;

/** A segment as part of a {@link DocumentTable}: which of its documents are live there, and which of those have changed. */
final class TableSegment {
    /** A live document, and its row as views show it. */
    record Place(TableSegment segment, int doc, Row row) {
        boolean isSetAside() {
            return segment.stored.isSetAside(doc);
        }
    }

    final StoredSegment stored;
    final FixedBitSet live;
    final ChangedRows changed;
    final KeptRows kept;
    final SourceFile.Reader reader;
    final ScopeShards scopes;

    int liveCount;

    /** Its number among the {@link KeyHints}; 0 if it has none. */
    int number;

    /** The documents from here on have not been offered to the table yet, so they have never been live. */
    int installed;

    /** Whether a merge is reading it, or the result of one is being installed. */
    boolean merging;

    /** Whether it has been merged, so that only documents which could not follow are left. */
    boolean merged;

    /** The elapsed time at which it was first seen to be due for erasure. */
    @Nullable
    Long dueMillis;

    /** While its documents are indexed again for its erasure, where the next batch begins. */
    int swept;

    /** The elapsed time at which the last try at that ended. */
    @Nullable
    Long sweptMillis;

    /** Whether its documents move even to where they are set aside, since its erasure can wait no longer. */
    boolean condemned;

    /** Where the next search for changed rows to index again begins. */
    int relieved;

    /** The rows that have changed since the last checkpoint. */
    private @Nullable FixedBitSet unsaved;

    private @Nullable DocumentKey sought;
    private @Nullable Row found;
    private final SourceFile.Candidate hasKey = this::hasKey;

    TableSegment(StoredSegment segment, PageCache forRows) throws IOException {
        this.stored = segment;
        this.live = new FixedBitSet(segment.documents());
        this.changed = segment.changed();
        this.reader = segment.sources().newReader();
        this.scopes = new ScopeShards(segment, reader);
        this.kept = new KeptRows(forRows, segment.documents());
    }

    int leftToInstall() {
        return stored.documents() - installed;
    }

    boolean isInstalled() {
        return installed == stored.documents();
    }

    /** Whether indexing its changed documents again is what frees it. */
    boolean isRemnant() {
        return merged && isFree() && changed.bytes() > 0;
    }

    /** Whether a merge may take it. */
    boolean isFree() {
        return isInstalled() && !merging && liveCount > 0;
    }

    /** Whether its files may hold anything that has been deleted or overwritten. */
    boolean mayHoldDeleted() {
        return liveCount < stored.documents()
                || changed.count() > 0
                || stored.sources().vintage().borrows();
    }

    long liveBytes() {
        return (long) ((double) stored.bytes() * liveCount / stored.documents());
    }

    Row rowOf(int doc) throws IOException {
        Row row = rowAtHand(doc);
        return row != null ? row : reader.row(doc);
    }

    /** The same, or null if that takes a read of the file. */
    @Nullable
    Row rowAtHand(int doc) {
        Row row = changed.get(doc);
        return row != null ? row : kept.get(doc);
    }

    @Nullable
    Place find(DocumentKey key) throws IOException {
        sought = key;
        int doc = reader.find(key, hasKey);
        return doc < 0 || found == null ? null : new Place(this, doc, found);
    }

    /** Null unless this is the number of a live document with that key. */
    @Nullable
    Place placeAt(int doc, DocumentKey key) throws IOException {
        sought = key;
        return doc < live.length() && hasKey(doc) && found != null ? new Place(this, doc, found) : null;
    }

    /**
     * Whether a live document has the row with this mark.
     *
     * @param row its {@link #rowAtHand}
     */
    boolean shows(int doc, @Nullable Row row, RowMark mark) throws IOException {
        return row == null ? mark.matches(reader.mark(doc)) : mark.isOf(row);
    }

    private boolean hasKey(int doc) throws IOException {
        found = live.get(doc) ? rowOf(doc) : null;
        return found != null && sought != null && found.has(sought);
    }

    /** See {@link KeyHints#prefetch}. */
    long touch(int doc, int depth) {
        long sum = changed.touch(doc, depth);
        if (depth == 0) {
            sum += live.getBits()[doc / Long.SIZE] + (unsaved == null ? 0 : unsaved.getBits()[doc / Long.SIZE]);
        }
        return depth == 0 || depth > 2 || changed.seemsToHave(doc) ? sum : sum + kept.touch(doc, depth > 1);
    }

    void noteUnsaved(int doc) {
        if (unsaved == null) {
            unsaved = new FixedBitSet(live.length());
        }
        unsaved.set(doc);
    }

    /** Null if there are none. */
    @Nullable
    FixedBitSet takeUnsaved() {
        FixedBitSet taken = unsaved;
        unsaved = null;
        return taken;
    }
}
