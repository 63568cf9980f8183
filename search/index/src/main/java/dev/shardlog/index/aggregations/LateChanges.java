package dev.shardlog.index.aggregations;

import dev.shardlog.index.columns.Column;
import dev.shardlog.index.columns.ColumnReader;
import dev.shardlog.index.matching.SearchedSegment;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntConsumer;

/** One thread's account of the documents in which some fields have changed since its view. A structure that follows them is ahead there. */
final class LateChanges {
    private final List<ColumnReader> columns = new ArrayList<>(1);

    LateChanges(SearchedSegment segment, List<String> fields) {
        for (String field : fields) {
            Column column = segment.leaf().changing(field);
            if (column != null) {
                columns.add(segment.leaf().read(column));
            }
        }
    }

    /** As {@link ColumnReader#forChanged}. */
    void forEach(int from, int to, IntConsumer docs) {
        for (int i = 0; i < columns.size(); i++) {
            columns.get(i).forChanged(from, to, docs);
        }
    }
}
