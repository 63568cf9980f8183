package dev.shardlog.index.search;

import dev.shardlog.index.columns.ColumnReader;
import dev.shardlog.index.matching.Budget;
import dev.shardlog.index.matching.SearchedSegment;
import dev.shardlog.index.matching.Window;
import dev.shardlog.query.model.Statistics;
import java.io.IOException;
import java.util.function.Consumer;

/** Adds up the numbers that the live documents of a segment have in a column. */
final class ColumnSums {
    private record CacheKey(String field) {}

    private ColumnSums() {}

    /** The sum of a column that has not changed is remembered, and only its dead documents are read. */
    static Statistics.Size of(SearchedSegment segment, String field, Budget budget) throws IOException {
        if (segment.leaf().changing(field) != null) {
            return read(segment, field, budget, all -> all.retain(segment.leaf().live()));
        }
        Statistics.Size built = segment.cached(
                new CacheKey(field), () -> read(segment, field, budget, all -> {}), any -> 2L * field.length());
        Statistics.Size dead = read(segment, field, budget, all -> {
            Window live = all.spare().set(all);
            live.retain(segment.leaf().live());
            all.remove(live);
        });
        return new Statistics.Size(built.documents() - dead.documents(), built.words() - dead.words());
    }

    private static Statistics.Size read(SearchedSegment segment, String field, Budget budget, Consumer<Window> choice)
            throws IOException {
        ColumnReader column = segment.column(field, false);
        Window window = new Window();
        long[] countAndSum = new long[2];
        for (int base = 0; base < segment.maxDoc(); base = window.end()) {
            choice.accept(window.reset(base, (int) Math.min((long) base + Window.MOST_DOCS, segment.maxDoc()))
                    .fill());
            budget.spend(window.size());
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
