package dev.shardlog.index.columns;

import java.util.Arrays;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.apache.lucene.index.LeafReader;
import org.apache.lucene.internal.hppc.IntObjectHashMap;
import org.apache.lucene.util.FixedBitSet;
import org.jspecify.annotations.Nullable;

/** A segment, and all about it that changes. Only {@link LiveColumns} changes that, and only a {@link View} shows it. */
public final class SegmentColumns {
    private final LeafReader reader;
    private final Documents documents;

    /** The fields that have changed, or are likely to. */
    final Map<String, ColumnWriter> writers = new ConcurrentHashMap<>();

    private FixedBitSet live;
    private boolean liveIsShown;
    private int liveCount;
    private volatile @Nullable Object @Nullable [] liveParts;
    private IntObjectHashMap<@Nullable Object> pendingParts = new IntObjectHashMap<>();

    SegmentColumns(LeafReader reader, Documents documents) {
        this.reader = reader;
        this.documents = documents;
        this.live = new FixedBitSet(reader.maxDoc());
    }

    /** The segment as it was built. */
    public LeafReader reader() {
        return reader;
    }

    public Documents documents() {
        return documents;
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

    /** As of some publication. Any thread may call. */
    @Nullable
    Object publishedPart(int doc) {
        @Nullable Object[] parts = liveParts;
        return parts == null ? null : parts[doc];
    }

    @Nullable
    Object livePart(int doc) {
        return pendingParts.containsKey(doc) ? pendingParts.get(doc) : publishedPart(doc);
    }

    /** Returns whether it is the first change since the last view. */
    @SuppressWarnings("ReferenceEquality")
    boolean setLivePart(int doc, @Nullable Object part) {
        if (livePart(doc) == part) {
            return false;
        }
        boolean first = pendingParts.isEmpty();
        pendingParts.put(doc, part);
        return first;
    }

    /** What {@link #writeParts} will replace. */
    Patch oldParts() {
        int[] docs = Patch.docsOf(pendingParts);
        return new Patch(docs, Arrays.stream(docs).mapToObj(this::publishedPart).toArray());
    }

    void writeParts(int[] docs) {
        @Nullable Object[] parts = liveParts;
        if (parts == null) {
            parts = new Object[reader.maxDoc()];
            liveParts = parts;
        }
        for (int doc : docs) {
            parts[doc] = pendingParts.get(doc);
        }
        pendingParts = new IntObjectHashMap<>();
    }
}
