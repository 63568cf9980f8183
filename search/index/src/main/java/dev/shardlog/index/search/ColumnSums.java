package dev.shardlog.index.search;

import dev.shardlog.index.columns.ColumnReader;
import dev.shardlog.index.matching.Budget;
import dev.shardlog.index.matching.SearchedSegment;
import dev.shardlog.index.matching.Window;
import dev.shardlog.query.model.Statistics;
import java.io.IOException;

/** Adds up the numbers that the live documents of a segment have in a column. */
final class ColumnSums {
    private ColumnSums() {}

    static Statistics.Size of(SearchedSegment segment, String field, Budget budget) throws IOException {
        budget.spend(segment.maxDoc());
        ColumnReader column = segment.column(field, false);
        Window window = new Window();
        long[] countAndSum = new long[2];
        for (int base = 0; base < segment.maxDoc(); base = window.end()) {
            window.reset(base, (int) Math.min((long) base + Window.MOST_DOCS, segment.maxDoc()))
                    .fill()
                    .retain(segment.leaf().live());
            column.read(window.docs(), window.size(), batch -> {
                long sum = 0;
                for (int i = 0; i < batch.size; i++) {
                    sum += batch.values[i];
                }
                countAndSum[0] += batch.size;
                countAndSum[1] += sum;
            });
        }
        return new Statistics.Size(countAndSum[0], countAndSum[1]);
    }
}
