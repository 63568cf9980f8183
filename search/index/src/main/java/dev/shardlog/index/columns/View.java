package dev.shardlog.index.columns;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Function;
import java.util.function.LongConsumer;
import java.util.function.Predicate;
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
        this(revision, leavesOf(segments, revision));
    }

    /** A view is made and closed for each round of writes, so neither uses a stream. */
    private static List<Leaf> leavesOf(List<SegmentColumns> segments, Revision revision) {
        List<Leaf> leaves = new ArrayList<>(segments.size());
        for (SegmentColumns segment : segments) {
            if (segment.liveCount() > 0) {
                leaves.add(new Leaf(segment, revision, segment.showDocuments()));
            }
        }
        return List.copyOf(leaves);
    }

    private View(Revision revision, List<Leaf> leaves) {
        this.revision = revision;
        this.leaves = leaves;
        leaves.forEach(leaf -> leaf.segment.reader().incRef());
    }

    /**
     * The same instant, for holding long: it has copies of the columns that have changed, and so needs no chain of revisions.
     *
     * @param fields those that it will be asked about
     * @param memory is told of the bytes that it takes
     */
    public View detach(Predicate<String> fields, LongConsumer memory) throws IOException {
        Revision alone = new Revision(revision.number, Map.of());
        List<Leaf> copies = new ArrayList<>();
        for (Leaf leaf : leaves) {
            copies.add(detach(leaf, alone, fields, memory));
        }
        return new View(alone, copies);
    }

    private static Leaf detach(Leaf leaf, Revision alone, Predicate<String> fields, LongConsumer memory)
            throws IOException {
        memory.accept(leaf.live.ramBytesUsed());
        Map<String, Column> columns = new HashMap<>();
        for (String field : leaf.segment.writers.keySet()) {
            Column column = fields.test(field) ? leaf.changing(field) : null;
            if (column != null && column.changed().count() > 0) {
                long likely = column.bytes();
                memory.accept(likely);
                Column copy = column.copyAsRead(leaf.read(column));
                memory.accept(copy.changingBytes() - likely);
                columns.put(field, copy);
            }
        }
        List<Leaf> children = new ArrayList<>();
        for (Leaf child : leaf.children) {
            children.add(detach(child, alone, fields, memory));
        }
        return new Leaf(leaf, alone, columns, children, leaf.documents);
    }

    /** For one who holds it, and lends it to another, who closes it too. */
    public View retain() {
        holders.incrementAndGet();
        return this;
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
            IOException failed = null;
            for (Leaf leaf : leaves) {
                try {
                    leaf.segment.reader().decRef();
                } catch (IOException another) {
                    failed = IOUtils.useOrSuppress(failed, another);
                }
            }
            if (failed != null) {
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

        /** Null unless its view is detached, or it has only some columns. */
        private final @Nullable Map<String, Column> copies;

        private final List<Leaf> children;

        private Leaf(
                Leaf original,
                Revision revision,
                @Nullable Map<String, Column> copies,
                List<Leaf> children,
                SegmentDocuments documents) {
            this.children = children;
            this.segment = original.segment;
            this.revision = revision;
            this.live = original.live;
            this.liveCount = original.liveCount;
            this.documents = documents;
            this.copies = copies;
        }

        private Leaf(SegmentColumns segment, Revision revision, SegmentDocuments documents) {
            this.children = segment.children().isEmpty()
                    ? List.of()
                    : segment.children().stream()
                            .map(each -> new Leaf(each.columns(), revision, documents))
                            .toList();
            this.copies = null;
            this.segment = segment;
            this.revision = revision;
            this.live = segment.showLive();
            this.liveCount = segment.liveCount();
            this.documents = documents;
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
            if (copies != null) {
                return copies.get(field);
            }
            ColumnWriter writer = segment.writers.get(field);
            return writer == null ? null : writer.column().asOf(revision);
        }

        /** The same segment with the present values of some columns, which nothing puts back, and the built values of all others. */
        public Leaf atNewest(Map<String, Column> columns) {
            return new Leaf(this, new Revision(revision.number, Map.of()), columns, children, documents);
        }

        public ColumnReader read(Column column) {
            return new ColumnReader(column, revision);
        }

        public SegmentDocuments documents() {
            return documents;
        }

        /** One for each of its segment's {@link SegmentColumns#children}. They cannot read their {@link #documents}. */
        public List<Leaf> children() {
            return children;
        }

        /** Null if the segment has nothing in the space of this path. */
        public @Nullable Leaf childrenAt(String path, Function<ChildSpace, SegmentDocuments> reader) {
            SegmentColumns.Children found = segment.childrenAt(path);
            if (found == null) {
                return null;
            }
            Leaf child = children.get(segment.children().indexOf(found));
            return new Leaf(child, revision, child.copies, List.of(), reader.apply(found.space()));
        }

        /** About the most that a merge takes to read its {@link #current} columns, or those of its children. */
        public long bytesToCopy() {
            long most = 0;
            for (ColumnWriter writer : segment.writers.values()) {
                most = Math.max(
                        most, writer.column().changed().count() == 0 ? 0 : ColumnCopy.bytesFor(writer.column()));
            }
            return children.stream().mapToLong(Leaf::bytesToCopy).reduce(most, Math::max);
        }

        /** As plain Lucene, with the view's values and live documents. It needs no closing. */
        public LeafReader current() {
            return new CurrentReader(this);
        }
    }
}
