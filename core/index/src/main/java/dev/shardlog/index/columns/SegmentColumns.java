package dev.shardlog.index.columns;

import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Supplier;
import org.apache.lucene.index.LeafReader;
import org.apache.lucene.util.FixedBitSet;

/** A segment, and all about it that changes. Only {@link LiveColumns} changes that, and only a {@link View} shows it. */
public final class SegmentColumns {
    private final LeafReader reader;
    private final Supplier<SegmentDocuments> documents;

    /** The fields that have changed, or are likely to. */
    final Map<String, ColumnWriter> writers = new ConcurrentHashMap<>();

    /** The heap that their columns take. */
    long bytes;

    /** The heap that its columns took when it left its partition; negative until then. */
    volatile long droppedBytes = -1;

    private FixedBitSet live;
    private boolean liveIsShown;
    private int liveCount;

    SegmentColumns(LeafReader reader, Supplier<SegmentDocuments> documents) {
        this.reader = reader;
        this.documents = documents;
        this.live = new FixedBitSet(reader.maxDoc());
    }

    /** The segment as it was built. */
    public LeafReader reader() {
        return reader;
    }

    /** Whether the field's column is on the heap, so that it can change. */
    public boolean isLoaded(String field) {
        return writers.containsKey(field);
    }

    /** The heap that such columns take. */
    public long loadedBytes() {
        return bytes;
    }

    /** Whether only views keep it. Any thread may call. */
    public boolean isDropped() {
        return droppedBytes >= 0;
    }

    /** The heap of its columns that only views keep. Any thread may call. */
    public long droppedBytes() {
        return Math.max(0, droppedBytes);
    }

    SegmentDocuments showDocuments() {
        return documents.get();
    }

    boolean isLive(int doc) {
        return live.get(doc);
    }

    int liveCount() {
        return liveCount;
    }

    /** Returns whether that changed anything. */
    boolean setLive(int doc, boolean alive) {
        if (live.get(doc) == alive) {
            return false;
        }
        if (liveIsShown) {
            live = live.clone();
            liveIsShown = false;
        }
        live.flip(doc);
        liveCount += alive ? 1 : -1;
        return true;
    }

    /** The live documents, which never change from now on. */
    FixedBitSet showLive() {
        liveIsShown = true;
        return live;
    }
}
