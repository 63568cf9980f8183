package dev.shardlog.index.store;

import dev.shardlog.documents.writes.Notes;
import dev.shardlog.index.sources.DocumentKey;
import dev.shardlog.index.sources.Row;
import dev.shardlog.index.sources.SourceFile;
import java.io.Closeable;
import java.io.IOException;
import java.util.HashSet;
import java.util.Iterator;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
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
        Cursor cursor = new Cursor(shard, scope -> !scope.equals(Notes.INDEX));
        while (cursor.visitNext(visitor)) {
            // The visitor does the work.
        }
    }

    /** Goes through the present state of a shard's documents of some scopes, one at a time. */
    final class Cursor {
        private final int shard;
        private final Predicate<String> scopes;
        private final Set<DocumentKey> newer = new HashSet<>();
        private final Iterator<Checkpoint.Waiting> waiting = pending.iterator();
        private final Iterator<Part> unread = parts.iterator();
        private @Nullable Reading reading;

        private record Reading(Part part, SourceFile.Reader reader, DocIdSetIterator docs) {}

        Cursor(int shard, Predicate<String> scopes) {
            this.shard = shard;
            this.scopes = scopes;
        }

        /** Returns whether there was another. */
        boolean visitNext(Visitor visitor) throws IOException {
            while (waiting.hasNext()) {
                Checkpoint.Waiting next = waiting.next();
                if (next.row().shard() == shard && scopes.test(next.row().scope())) {
                    newer.add(next.row().key());
                    visitor.visit(next.row(), next.text());
                    return true;
                }
            }
            while (reading == null || !visitNextOf(reading, visitor)) {
                reading = null;
                if (!unread.hasNext()) {
                    return false;
                }
                Part part = unread.next();
                reading = new Reading(
                        part, part.stored().sources().newReader(), part.stored().documentsOf(shard));
            }
            return true;
        }

        private boolean visitNextOf(Reading in, Visitor visitor) throws IOException {
            for (int doc = in.docs.nextDoc(); doc != DocIdSetIterator.NO_MORE_DOCS; doc = in.docs.nextDoc()) {
                if (in.part.live().get(doc)) {
                    SourceFile.Entry entry = in.reader.entry(doc);
                    Row row = in.part.changed().rowOf(doc, entry);
                    if (!newer.contains(row.key()) && scopes.test(row.scope())) {
                        visitor.visit(row, entry.text(row));
                        return true;
                    }
                }
            }
            return false;
        }
    }

    @Override
    public void close() throws IOException {
        IOUtils.applyToAll(parts, part -> part.stored().release());
    }
}
