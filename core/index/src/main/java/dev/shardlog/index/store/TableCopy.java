package dev.shardlog.index.store;

import java.io.Closeable;
import java.io.IOException;
import java.util.List;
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

    @Override
    public void close() throws IOException {
        IOUtils.applyToAll(parts, part -> part.stored().release());
    }
}
