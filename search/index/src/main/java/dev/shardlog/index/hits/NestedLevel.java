package dev.shardlog.index.hits;

import dev.shardlog.documents.values.FieldType;
import dev.shardlog.documents.values.Values;
import dev.shardlog.index.columns.Entries;
import dev.shardlog.index.matching.Clause;
import dev.shardlog.index.matching.Join;
import dev.shardlog.index.matching.Passes;
import dev.shardlog.index.matching.SearchedSegment;
import dev.shardlog.index.matching.Stretches;
import dev.shardlog.index.matching.Window;
import dev.shardlog.query.model.Key;
import dev.shardlog.query.model.NestedSort;
import dev.shardlog.query.model.SortOrder;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import org.apache.lucene.internal.hppc.IntArrayList;
import org.apache.lucene.internal.hppc.LongArrayList;
import org.jspecify.annotations.Nullable;

/** Sorts by the values of nested objects, with the ranks that those objects would have themselves. */
final class NestedLevel implements Level {
    private final SortOrder order;
    private final NestedSort nested;
    private final Window window = new Window();
    /** Null if no object of the segment counts. */
    private final @Nullable Join join;

    private final @Nullable Passes filter;
    private final FieldReader values;
    private final Level own;
    private final long missing;

    /** While ranking: the place of the parent in hand, how many of its children have counted, and their ranks. */
    private int place;

    private int children;
    private int lastChild;
    private final LongArrayList found = new LongArrayList();
    /** Takes each child that counts, if a key is wanted. */
    private @Nullable IntArrayList counted;

    NestedLevel(SortOrder order, NestedSort nested, Sorting sorting, SearchedSegment segment) throws IOException {
        Join links = Join.of(segment, sorting.index(), nested.path());
        Clause clause = sorting.filters().get(nested.options());
        this.order = order;
        this.nested = nested;
        this.filter = links == null || clause == null ? null : Passes.of(clause, links.children());
        this.join = clause != null && filter == null ? null : links;
        this.values = FieldReader.of(links == null ? segment : links.children(), sorting.index(), order.column(), null);
        this.own = order.column().hasTerms()
                ? new TermLevel(values.column(), order)
                : new NumberLevel(values, order.greatest(), order.missing());
        this.missing = own.rankOf(Key.of(order.missing()));
    }

    @Override
    public void rank(int[] docs, float[] scores, int count, long[] ranks) throws IOException {
        Arrays.fill(ranks, 0, count, missing);
        Join links = join;
        if (links == null || count == 0) {
            return;
        }
        place = 0;
        children = 0;
        lastChild = -1;
        new Stretches(window, links.children().maxDoc(), asked -> {
                    if (filter != null) {
                        filter.at(asked).retain(asked);
                    }
                    values.read(asked.docs(), asked.size(), entries -> take(links, entries, docs, ranks));
                })
                .addAcross(links, true, docs, count)
                .flush();
        finish(ranks);
    }

    private void take(Join links, Entries entries, int[] parents, long[] ranks) throws IOException {
        for (int i = 0; i < entries.size; i++) {
            int child = entries.docs[i];
            for (int parent = links.parentOf(child); parents[place] != parent; place++) {
                finish(ranks);
            }
            children += child == lastChild ? 0 : 1;
            lastChild = child;
            if (children <= nested.mostChildren()) {
                found.add(own instanceof TermLevel terms ? terms.rankOf((int) entries.values[i]) : entries.values[i]);
                if (counted != null) {
                    counted.add(child);
                }
            }
        }
    }

    private void finish(long[] ranks) {
        if (!found.isEmpty()) {
            ranks[place] = joined(found.buffer, found.size());
        }
        found.elementsCount = 0;
        children = 0;
    }

    private long joined(long[] all, int count) {
        return switch (nested.mode()) {
            case MIN, MAX -> {
                long best = all[0];
                for (int i = 1; i < count; i++) {
                    best = order.greatest() ? Math.max(best, all[i]) : Math.min(best, all[i]);
                }
                yield best;
            }
            case SUM -> share(all, count, 1);
            case AVG -> share(all, count, count);
        };
    }

    /** A part of the sum of some values, rounded to the field's type as in OpenSearch. */
    private long share(long[] all, int count, int parts) {
        long whole = 0;
        double real = 0;
        for (int i = 0; i < count; i++) {
            whole += all[i];
            real += Values.real(all[i]);
        }
        if (!order.column().isReal()) {
            return parts == 1 ? whole : Math.round((double) whole / parts);
        }
        return Values.ordered(order.column().type() == FieldType.FLOAT ? (float) (real / parts) : real / parts);
    }

    @Override
    public long rankOf(Key key) throws IOException {
        return own.rankOf(key);
    }

    @Override
    public boolean isExact(long rank) {
        return own.isExact(rank);
    }

    @Override
    public Key keyOf(int doc, float score) throws IOException {
        IntArrayList those = new IntArrayList();
        long[] rank = new long[1];
        counted = order.column().hasTerms() ? those : null;
        rank(new int[] {doc}, new float[0], 1, rank);
        counted = null;
        List<Key> keys = new ArrayList<>();
        for (int child : Arrays.stream(those.toArray()).distinct().toArray()) {
            keys.add(own.keyOf(child, score));
        }
        return keys.isEmpty()
                ? Key.of(order.column().hasTerms() ? order.missing() : rank[0])
                : order.greatest() ? Collections.max(keys) : Collections.min(keys);
    }

    @Override
    public long bound(int doc, boolean highest) throws IOException {
        if (join == null) {
            return missing;
        }
        if (nested.mode() != NestedSort.Mode.MIN && nested.mode() != NestedSort.Mode.MAX) {
            return highest ? Long.MAX_VALUE : Long.MIN_VALUE;
        }
        long bound = missing;
        int end = join.startOf(Math.min(doc + Long.SIZE, join.parents().maxDoc()));
        for (int child = join.startOf(doc) & -Long.SIZE; child < end; child += Long.SIZE) {
            bound = highest ? Math.max(bound, own.bound(child, true)) : Math.min(bound, own.bound(child, false));
        }
        return bound;
    }
}
