package dev.shardlog.index.store;

import dev.shardlog.index.sources.Row;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import org.apache.lucene.index.CorruptIndexException;
import org.apache.lucene.search.DocIdSetIterator;
import org.apache.lucene.util.BitSetIterator;
import org.apache.lucene.util.FixedBitSet;

/**
 * Writes a partition's checkpoints, one at a time, and reads them back into its table. For each segment, a checkpoint adds a
 * file of the rows that have changed since the one before. When those files have become many, or mostly outdated, one replaces
 * them all.
 */
final class Checkpoints {
    private static final PackedFile CHANGES = new PackedFile("shardlog changes", 1);
    private static final int MOST_FILES = 12;
    private static final int MOST_ROWS_PER_ROW = 3;

    /** A segment's files of changed rows, and how many rows they have together. */
    private record Chain(List<String> files, long rows) {
        static final Chain EMPTY = new Chain(List.of(), 0);
    }

    private final SharedFiles files;
    private final String clusterId;

    /** Not by id: a segment that was dropped and has come again has none of its old rows. */
    private Map<Object, Chain> chains = new HashMap<>();

    private List<String> held = List.of();
    private long number;

    /** After a failure, the next would lack the rows that the failed one was to save. */
    private boolean broken;

    Checkpoints(SharedFiles files, String clusterId) {
        this.files = files;
        this.clusterId = clusterId;
    }

    /** Closes the copy. Returns the checkpoint's files, which stay until the next is written. */
    List<String> write(TableCopy copy, Map<Integer, Checkpoint.Shard> shards, String lineage, boolean inherited)
            throws IOException {
        try (copy) {
            files.requireOpen();
            if (broken) {
                throw new IOException("the last checkpoint was not written in full");
            }
            broken = true;
            Map<Object, Chain> next = new HashMap<>();
            List<Checkpoint.Part> parts = new ArrayList<>();
            for (TableCopy.Part part : copy.parts()) {
                StoredSegment stored = part.stored();
                Chain chain = extend(chains.getOrDefault(stored.identity(), Chain.EMPTY), part);
                next.put(stored.identity(), chain);
                parts.add(
                        new Checkpoint.Part(stored.id(), stored.names(), chain.files(), part.installed(), part.live()));
            }
            Checkpoint checkpoint =
                    new Checkpoint(clusterId, lineage, inherited, new TreeMap<>(shards), parts, copy.pending());
            String name = Checkpoint.nameOf(number + 1, files.newId());
            checkpoint.write(files.folder(), name);
            chains = next;
            keep(checkpoint, name);
            broken = false;
            files.deleteUnused();
            return held;
        }
    }

    private void keep(Checkpoint checkpoint, String name) {
        List<String> names = checkpoint.files();
        names.add(name);
        files.hold(names);
        files.release(held);
        held = List.copyOf(names);
        number = Math.max(number, Checkpoint.numberOf(name));
    }

    private Chain extend(Chain chain, TableCopy.Part part) throws IOException {
        ChangedRows.Frozen rows = part.changed();
        FixedBitSet unsaved = part.unsaved();
        if (rows.count() == 0) {
            return Chain.EMPTY;
        }
        if (unsaved == null) {
            return chain;
        }
        unsaved.and(part.live());
        int added = unsaved.cardinality();
        boolean whole = chain.files().size() >= MOST_FILES
                || chain.rows() + added > (long) MOST_ROWS_PER_ROW * rows.count()
                || added > rows.count() * 0.9;
        String name = "changes-" + files.newId();
        CHANGES.write(files.folder(), name, out -> {
            out.writeString(name);
            DocIdSetIterator docs = new BitSetIterator(whole ? part.live() : unsaved, 0);
            int last = -1;
            for (int doc = docs.nextDoc(); doc != DocIdSetIterator.NO_MORE_DOCS; doc = docs.nextDoc()) {
                Row row = rows.get(doc);
                if (row != null) {
                    out.writeVInt(doc - last);
                    row.writeTo(out);
                    last = doc;
                }
            }
            out.writeVInt(0);
        });
        List<String> names = new ArrayList<>(whole ? List.of() : chain.files());
        names.add(name);
        return new Chain(names, whole ? rows.count() : chain.rows() + added);
    }

    /** What {@link #restore} fills. */
    record Target(
            SegmentBuilder builder,
            ShownDocuments shown,
            PendingDocuments pending,
            RestoredRows rows,
            StoreOptions options) {}

    /**
     * Adds some of a checkpoint's shards to a table that lacks them.
     *
     * @param continued whether the table is to have nothing else, so that the next checkpoint can build on this one's files
     */
    void restore(Checkpoint checkpoint, String name, List<Integer> shards, Target target, boolean continued)
            throws IOException {
        if (continued) {
            keep(checkpoint, name);
        }
        number = Math.max(number, Checkpoint.numberOf(name));
        Set<String> tooWide = tooWide(checkpoint, target);
        for (Checkpoint.Part part : checkpoint.parts()) {
            if (tooWide.contains(part.id())) {
                setAside(part, shards, target);
            } else {
                open(part, shards, target, continued);
            }
        }
        for (Checkpoint.Waiting waiting : checkpoint.pending()) {
            if (shards.contains(waiting.row().shard())) {
                target.pending().add(waiting.row().key(), waiting.row(), waiting.text(), waiting.since());
            }
        }
    }

    /** The ids of the segments that there is no room to open, which are the widest. */
    private Set<String> tooWide(Checkpoint checkpoint, Target target) throws IOException {
        record Counted(String id, int fields) {}
        List<Counted> closed = new ArrayList<>();
        for (Checkpoint.Part part : checkpoint.parts()) {
            if (target.shown().withId(part.id()) == null) {
                closed.add(new Counted(part.id(), ClosedSegment.fieldsOf(files, part)));
            }
        }
        closed.sort(Comparator.comparingInt(Counted::fields));
        long room = target.options()
                .fieldRoom()
                .admit(closed.stream().mapToLong(Counted::fields).sum());
        Set<String> ids = new HashSet<>();
        for (Counted segment : closed) {
            room -= segment.fields();
            if (room < 0) {
                ids.add(segment.id());
            }
        }
        return ids;
    }

    private void setAside(Checkpoint.Part part, List<Integer> shards, Target target) throws IOException {
        try (ClosedSegment segment = new ClosedSegment(files, part, shards, target)) {
            FixedBitSet live = part.live();
            restoreRows(part.changes(), live, target, segment::take);
            DocIdSetIterator docs = new BitSetIterator(live, 0);
            for (int doc = docs.nextDoc(); doc != DocIdSetIterator.NO_MORE_DOCS; doc = docs.nextDoc()) {
                segment.take(doc, null);
            }
            segment.flush();
        }
    }

    private void open(Checkpoint.Part part, List<Integer> shards, Target target, boolean continued) throws IOException {
        TableSegment known = target.shown().withId(part.id());
        TableSegment segment =
                known != null ? known : target.shown().add(target.builder().open(part.id(), part.files()));
        segment.installed = Math.max(segment.installed, part.installed());
        FixedBitSet live = part.live();
        if (!continued) {
            FixedBitSet wanted = new FixedBitSet(live.length());
            for (int shard : shards) {
                wanted.or(segment.stored.documentsOf(shard));
            }
            live.and(wanted);
        }
        DocIdSetIterator docs = new BitSetIterator(live, 0);
        for (int doc = docs.nextDoc(); doc != DocIdSetIterator.NO_MORE_DOCS; doc = docs.nextDoc()) {
            target.shown().revive(segment, doc);
        }
        long rows = restoreRows(
                part.changes(),
                live,
                target,
                (doc, row) -> target.rows().add(new TableSegment.Place(segment, doc, segment.reader.row(doc)), row));
        if (continued) {
            var _ = segment.takeUnsaved();
            chains.put(segment.stored.identity(), new Chain(part.changes(), rows));
        }
    }

    private interface RowTaker {
        void take(int doc, Row row) throws IOException;
    }

    /** Takes the newest row of each of these documents, and clears its bit. Returns how many rows the files have. */
    private long restoreRows(List<String> changes, FixedBitSet wanted, Target target, RowTaker taker)
            throws IOException {
        long rows = 0;
        for (String name : changes.reversed()) {
            rows += CHANGES.read(files.folder(), name, in -> {
                if (!in.readString().equals(name)) {
                    throw new CorruptIndexException("it is another file", name);
                }
                long count = 0;
                int doc = -1;
                for (int step = in.readVInt(); step > 0; step = in.readVInt(), count++) {
                    doc += step;
                    Row row = Row.readFrom(in);
                    if (wanted.getAndClear(doc)) {
                        taker.take(doc, row);
                    }
                }
                return count;
            });
            // Columns buffer what is not published.
            target.shown().publish();
        }
        return rows;
    }
}
