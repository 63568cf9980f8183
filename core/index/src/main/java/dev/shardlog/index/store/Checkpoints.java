package dev.shardlog.index.store;

import dev.shardlog.index.sources.Row;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.apache.lucene.index.CorruptIndexException;
import org.apache.lucene.search.DocIdSetIterator;
import org.apache.lucene.util.BitSetIterator;
import org.apache.lucene.util.FixedBitSet;
import org.apache.lucene.util.IOConsumer;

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
    private Map<StoredSegment, Chain> chains = new HashMap<>();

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
            Map<StoredSegment, Chain> next = new HashMap<>();
            List<Checkpoint.Part> parts = new ArrayList<>();
            for (TableCopy.Part part : copy.parts()) {
                StoredSegment stored = part.stored();
                Chain chain = extend(chains.getOrDefault(stored, Chain.EMPTY), part);
                next.put(stored, chain);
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
            IOConsumer<Integer> admitFields) {}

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
        for (Checkpoint.Part part : checkpoint.parts()) {
            TableSegment segment = target.shown().withId(part.id());
            if (segment == null) {
                segment = target.shown().add(target.builder().open(part.id(), part.files()));
                target.admitFields().accept(segment.stored.fields());
            }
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
            long rows = restoreRows(part.changes(), segment, live, target);
            if (continued) {
                var _ = segment.takeUnsaved();
                chains.put(segment.stored, new Chain(part.changes(), rows));
            }
        }
        for (Checkpoint.Waiting waiting : checkpoint.pending()) {
            if (shards.contains(waiting.row().shard())) {
                target.pending().add(waiting.row().key(), waiting.row(), waiting.text(), waiting.since());
            }
        }
    }

    /** Takes the newest row of each of these documents, and clears its bit. Returns how many rows the files have. */
    private long restoreRows(List<String> changes, TableSegment segment, FixedBitSet wanted, Target target)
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
                        TableSegment.Place built = new TableSegment.Place(segment, doc, segment.reader.row(doc));
                        target.rows().add(built, row);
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
