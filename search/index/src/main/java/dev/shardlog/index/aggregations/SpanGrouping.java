package dev.shardlog.index.aggregations;

import dev.shardlog.index.columns.ColumnReader;
import dev.shardlog.index.columns.Entries;
import dev.shardlog.index.matching.Budget;
import dev.shardlog.index.matching.SearchedSegment;
import dev.shardlog.query.aggregations.RangeAggregation;
import dev.shardlog.query.model.Key;
import java.util.ArrayList;
import java.util.List;
import org.apache.lucene.util.IOSupplier;

/** A bucket for each span of a {@code range} aggregation. They may overlap. */
record SpanGrouping(List<RangeAggregation.Span> spans, Edges edges, Budget budget) implements Grouping {
    @Override
    public Grouper open(SearchedSegment segment, IOSupplier<ColumnReader> column) {
        Entries found = new Entries();
        return entries -> {
            budget.spend((long) entries.size * spans.size() / 8);
            for (int i = 0; i < entries.size; i++) {
                entries.values[i] = edges.rounded(entries.values[i]);
            }
            found.size = 0;
            for (int bucket = 0; bucket < spans.size(); bucket++) {
                select(entries, bucket, found);
            }
            return found;
        };
    }

    Classing classing() {
        List<Long> starts = new ArrayList<>(2 * spans.size());
        for (RangeAggregation.Span span : spans) {
            starts.add(edges.leastIn(span));
            starts.add(edges.greatestIn(span) + 1);
        }
        return new Classing.Spans(starts);
    }

    /** It tests without branches, which would be mispredicted. */
    @SuppressWarnings("ShortCircuitBoolean")
    private void select(Entries entries, int bucket, Entries into) {
        long least = edges.leastIn(spans.get(bucket));
        long greatest = edges.greatestIn(spans.get(bucket));
        into.reserve(into.size + entries.size);
        int size = into.size;
        for (int i = 0, last = -1; i < entries.size; i++) {
            int doc = entries.docs[i];
            boolean within = entries.values[i] >= least & entries.values[i] <= greatest & doc != last;
            into.docs[size] = doc;
            into.values[size] = bucket;
            size += within ? 1 : 0;
            last = within ? doc : last;
        }
        into.size = size;
    }

    @Override
    public int size() {
        return spans.size();
    }

    @Override
    public int bucketOf(Key key) {
        return (int) key.number();
    }

    @Override
    public Key keyOf(int bucket) {
        return Key.of(bucket);
    }

    @Override
    public boolean isShared() {
        return true;
    }
}
