package dev.shardlog.index.store;

import dev.shardlog.index.sources.Row;
import dev.shardlog.index.store.ColumnChanges.Edit;
import dev.shardlog.index.store.TableSegment.Place;
import java.io.IOException;
import java.util.List;
import org.apache.lucene.util.IORunnable;

/**
 * Puts a checkpoint's changed rows back within the budget, which its writer may not have had: it was a node with a larger heap,
 * or one of several parents. What does not fit is indexed again.
 */
final class RestoredRows {
    private final DocumentTable table;
    private final ShownDocuments shown;
    private final IORunnable relieve;

    /** Whether the columns lack the values of some row. */
    private boolean columnsAreStale;

    /** @param relieve indexes some changed rows again */
    RestoredRows(DocumentTable table, ShownDocuments shown, IORunnable relieve) {
        this.table = table;
        this.shown = shown;
        this.relieve = relieve;
    }

    void add(Place built, Row row) throws IOException {
        List<Edit> edits = columnsAreStale ? null : shown.prepare(built, row, table.mappingOf(row.scope()));
        columnsAreStale = edits == null;
        shown.change(built, row, edits == null ? List.of() : edits);
        relieveTo(shown.mostChangedBytes() / 8 * 7);
    }

    /** Call before any view is taken. */
    void finish() throws IOException {
        if (columnsAreStale) {
            relieveTo(0);
        }
    }

    private void relieveTo(long bytes) throws IOException {
        while (shown.changedBytes() > bytes) {
            relieve.run();
        }
    }
}
