package dev.shardlog.index.store;

import dev.shardlog.documents.writes.Notes;
import dev.shardlog.index.sources.DocumentKey;
import dev.shardlog.index.sources.Row;
import dev.shardlog.index.sources.SourceFile;
import java.io.Closeable;
import java.io.IOException;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.apache.lucene.search.DocIdSetIterator;
import org.apache.lucene.util.FixedBitSet;
import org.apache.lucene.util.IOUtils;
import org.jspecify.annotations.Nullable;

/** The {@link DocumentTable} at one instant, for another thread. It keeps its segments until it is closed. */
record TableCopy(List<Part> parts, List<Checkpoint.Waiting> pending) implements Closeable {
    /** @param unsaved the rows that have changed since the last checkpoint; null if there are none, or the copy is for no checkpoint */
    record Part(
            StoredSegment stored,
            int installed,
            FixedBitSet live,
            ChangedRows.Frozen changed,
            @Nullable FixedBitSet unsaved) {}

    static TableCopy of(ShownDocuments shown, PendingDocuments pending, boolean forCheckpoint) {
        return new TableCopy(
                shown.segments().stream()
                        .map(segment -> new Part(
                                segment.stored.retain(),
                                segment.installed,
                                segment.live.clone(),
                                segment.changed.freeze(),
                                forCheckpoint ? segment.takeUnsaved() : null))
                        .toList(),
                pending.all().stream()
                        .map(each -> new Checkpoint.Waiting(each.row, each.text, each.since))
                        .toList());
    }

    interface Visitor {
        void visit(Row row, byte[] text) throws IOException;
    }

    /** The present state of each of a shard's documents, notes apart. */
    void forEach(int shard, Visitor visitor) throws IOException {
        Set<DocumentKey> newer = new HashSet<>();
        for (Checkpoint.Waiting waiting : pending) {
            Row row = waiting.row();
            if (row.shard() == shard && !row.scope().equals(Notes.INDEX)) {
                newer.add(row.key());
                visitor.visit(row, waiting.text());
            }
        }
        for (Part part : parts) {
            SourceFile.Reader reader = part.stored().sources().newReader();
            DocIdSetIterator docs = part.stored().documentsOf(shard);
            for (int doc = docs.nextDoc(); doc != DocIdSetIterator.NO_MORE_DOCS; doc = docs.nextDoc()) {
                if (part.live().get(doc)) {
                    SourceFile.Entry entry = reader.entry(doc);
                    Row row = part.changed().rowOf(doc, entry);
                    if (!newer.contains(row.key()) && !row.scope().equals(Notes.INDEX)) {
                        visitor.visit(row, entry.text(row));
                    }
                }
            }
        }
    }

    @Override
    public void close() throws IOException {
        IOUtils.applyToAll(parts, part -> part.stored().release());
    }
}
