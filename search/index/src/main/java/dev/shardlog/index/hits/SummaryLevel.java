package dev.shardlog.index.hits;

import dev.shardlog.documents.values.FieldType;
import dev.shardlog.index.matching.Clause;
import dev.shardlog.index.matching.Conditions;
import dev.shardlog.index.matching.Join;
import dev.shardlog.index.matching.SearchedSegment;
import dev.shardlog.index.matching.Summary;
import dev.shardlog.index.store.Schema;
import dev.shardlog.query.model.Key;
import dev.shardlog.query.model.NestedSort;
import dev.shardlog.query.model.SortOrder;
import java.io.IOException;
import java.util.Arrays;
import org.apache.lucene.internal.hppc.IntArrayList;
import org.apache.lucene.util.IOSupplier;
import org.jspecify.annotations.Nullable;

/** Sorts by the least or the greatest number of a document's nested objects, from a {@link Summary}. */
final class SummaryLevel implements Level {
    /** A block's bounds come from the children's side, which takes as long as ranking this many of its documents. */
    private static final int WORTH_BOUNDS = 24;

    private final Summary.Reader summary;
    private final IOSupplier<Level> opener;
    private final int[] oneDoc = new int[1];
    private final long[] oneRank = new long[1];
    private final IntArrayList changed = new IntArrayList(0);
    private @Nullable Level joining;

    private SummaryLevel(Summary.Reader summary, IOSupplier<Level> opener) {
        this.summary = summary;
        this.opener = opener;
    }

    /** One that joins, if the sort has another shape, or there is no summary yet. */
    static Level of(SortOrder order, NestedSort nested, Sorting sorting, SearchedSegment segment) throws IOException {
        IOSupplier<Level> opener = () -> new NestedLevel(order, nested, sorting, segment);
        Clause filter = sorting.filters().get(nested.options());
        Conditions conditions = filter == null ? Conditions.NONE : Conditions.of(filter);
        boolean plain = (nested.mode() == NestedSort.Mode.MIN || nested.mode() == NestedSort.Mode.MAX)
                && !order.column().hasTerms()
                && order.column().origins() == null
                && order.column().type() != FieldType.BOOLEAN
                && !order.column().mixedIn().contains(sorting.index());
        Join join = plain ? Join.of(segment, sorting.index(), nested.path()) : null;
        if (conditions == null || join == null || join.mostChildren() > nested.mostChildren()) {
            return opener.get();
        }
        Summary.Reader summary = Summary.read(
                join,
                new Summary.Recipe(
                        sorting.index(),
                        segment.path(),
                        nested.path(),
                        conditions,
                        order.greatest() ? Summary.Kind.GREATEST : Summary.Kind.LEAST,
                        Schema.scoped(sorting.index(), order.column().path()),
                        order.missing()));
        return summary == null ? opener.get() : new SummaryLevel(summary, opener);
    }

    private Level joining() throws IOException {
        joining = joining != null ? joining : opener.get();
        return joining;
    }

    @Override
    public void rank(int[] docs, float[] scores, int count, long[] ranks) throws IOException {
        if (count == 0) {
            return;
        }
        long[] cells = summary.cells();
        for (int i = 0; i < count; i++) {
            ranks[i] = cells[docs[i]];
        }
        changed.clear();
        summary.forChanged(docs[0], docs[count - 1] + 1, doc -> {
            int place = Arrays.binarySearch(docs, 0, count, doc);
            if (place >= 0) {
                changed.add(place);
            }
        });
        if (!changed.isEmpty()) {
            int[] places = changed.stream().sorted().distinct().toArray();
            long[] joined = new long[places.length];
            joining().rank(Arrays.stream(places).map(place -> docs[place]).toArray(), scores, places.length, joined);
            for (int i = 0; i < places.length; i++) {
                ranks[places[i]] = joined[i];
            }
        }
    }

    @Override
    public long rankOf(Key key) {
        return key.number();
    }

    @Override
    public Key keyOf(int doc, float score) throws IOException {
        oneDoc[0] = doc;
        rank(oneDoc, new float[0], 1, oneRank);
        return Key.of(oneRank[0]);
    }

    @Override
    public int worthBounds() {
        return WORTH_BOUNDS;
    }

    @Override
    public long bound(int doc, boolean highest) throws IOException {
        return joining().bound(doc, highest);
    }
}
