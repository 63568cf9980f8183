package dev.shardlog.index.columns;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import org.apache.lucene.index.LeafReader;
import org.apache.lucene.util.FixedBitSet;
import org.apache.lucene.util.IOUtils;
import org.jspecify.annotations.Nullable;

/** A partition at one instant. Any thread may use it, and whoever has acquired it closes it once. */
public final class View implements AutoCloseable {
    private final List<Leaf> leaves;
    private final Revision revision;
    private final AtomicInteger holders = new AtomicInteger(1);

    View(List<SegmentColumns> segments, Revision revision) {
        this.revision = revision;
        this.leaves = segments.stream()
                .filter(segment -> segment.liveCount() > 0)
                .map(segment -> new Leaf(segment, revision))
                .toList();
        leaves.forEach(leaf -> leaf.segment.reader().incRef());
    }

    /** The segments that have live documents. */
    public List<Leaf> leaves() {
        return leaves;
    }

    boolean tryRetain() {
        return holders.getAndUpdate(count -> count == 0 ? 0 : count + 1) > 0;
    }

    @Override
    public void close() {
        if (holders.decrementAndGet() == 0) {
            revision.released = true;
            try {
                IOUtils.applyToAll(leaves, leaf -> leaf.segment.reader().decRef());
            } catch (IOException failed) {
                throw new UncheckedIOException(failed);
            }
        }
    }

    /** One segment of a view. It may be used until the view is closed. */
    public static final class Leaf {
        private final SegmentColumns segment;
        private final Revision revision;
        private final FixedBitSet live;
        private final int liveCount;
        private final SegmentDocuments documents;

        private Leaf(SegmentColumns segment, Revision revision) {
            this.segment = segment;
            this.revision = revision;
            this.live = segment.showLive();
            this.liveCount = segment.liveCount();
            this.documents = segment.showDocuments();
        }

        public SegmentColumns segment() {
            return segment;
        }

        /** Not to be changed. Later views have the same object for as long as the same documents are live. */
        public FixedBitSet live() {
            return live;
        }

        public int liveCount() {
            return liveCount;
        }

        /** Null if the field has the values that the segment was built with, its {@link BuiltValues}. */
        public @Nullable Column changing(String field) {
            ColumnWriter writer = segment.writers.get(field);
            return writer == null ? null : writer.column().asOf(revision);
        }

        public ColumnReader read(Column column) {
            return new ColumnReader(column, revision);
        }

        public SegmentDocuments documents() {
            return documents;
        }

        /** As plain Lucene, with the view's values and live documents. It needs no closing. */
        public LeafReader current() {
            return new CurrentReader(this);
        }
    }
}
