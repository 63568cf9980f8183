package dev.shardlog.index.columns;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Supplier;
import org.apache.lucene.index.LeafReader;
import org.apache.lucene.util.FixedBitSet;
import org.jspecify.annotations.Nullable;

/** A segment, and all about it that changes. Only {@link LiveColumns} changes that, and only a {@link View} shows it. */
public final class SegmentColumns {
    private final LeafReader reader;
    private final Supplier<SegmentDocuments> documents;
    private final List<Children> children;
    /** Itself, or the segment whose children it has, and whose {@link #bytes} include its columns. */
    final SegmentColumns root;

    /** The fields that have changed, or are likely to. */
    final Map<String, ColumnWriter> writers = new ConcurrentHashMap<>();

    /** By field, what a column that was not loaded would have taken. Finding that out reads all its values. */
    final Map<String, Long> refusedBytes = new HashMap<>();

    /** What was loaded ahead for it, until it joins its partition or is closed. */
    final AtomicLong aheadBytes = new AtomicLong();

    /** The heap that their columns take. */
    long bytes;

    /** The heap that its columns took when it left its partition; negative until then. */
    volatile long droppedBytes = -1;

    /** See {@link #attachment}. */
    private volatile @Nullable Object attachment;

    private FixedBitSet live;
    private boolean liveIsShown;
    private int liveCount;

    /** The columns of a {@link ChildSpace}. */
    public record Children(ChildSpace space, SegmentColumns columns) {}

    /** @param root null unless these are the columns of its children */
    SegmentColumns(
            LeafReader reader,
            Supplier<SegmentDocuments> documents,
            List<ChildSpace> spaces,
            @Nullable SegmentColumns root) {
        this.root = root == null ? this : root;
        this.children = spaces.stream()
                .map(space -> new Children(space, new SegmentColumns(space.reader(), documents, List.of(), this)))
                .toList();
        this.reader = reader;
        this.documents = documents;
        this.live = new FixedBitSet(reader.maxDoc());
    }

    /** What searches have last attached to it, to spare themselves a lookup. Any thread may call. */
    public @Nullable Object attachment() {
        return attachment;
    }

    public void attach(Object next) {
        attachment = next;
    }

    /** The segment as it was built. */
    public LeafReader reader() {
        return reader;
    }

    public List<Children> children() {
        return children;
    }

    /** Null if the segment has nothing in the space of this path. */
    public @Nullable Children childrenAt(String path) {
        int number = ChildSpace.numberOf(path);
        for (Children each : children) {
            if (each.space().number() == number) {
                return each;
            }
        }
        return null;
    }

    /** Whether the field's column is on the heap, so that it can change. */
    public boolean isLoaded(String field) {
        return writers.containsKey(field);
    }

    /** The newest columns of those of some fields that can change. Any thread may call. */
    public Map<String, Column> changingNow(List<String> fields) {
        Map<String, Column> columns = new HashMap<>();
        for (String field : fields) {
            ColumnWriter writer = writers.get(field);
            if (writer != null) {
                columns.put(field, writer.column());
            }
        }
        return columns;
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
        for (int i = 0; i < children.size(); i++) {
            Children each = children.get(i);
            for (int child = each.space().startOf(doc), end = each.space().startOf(doc + 1); child < end; child++) {
                each.columns().setLive(child, alive);
            }
        }
        return true;
    }

    /** The live documents, which never change from now on. */
    FixedBitSet showLive() {
        liveIsShown = true;
        return live;
    }
}
