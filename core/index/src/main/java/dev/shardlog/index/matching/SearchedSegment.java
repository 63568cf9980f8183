package dev.shardlog.index.matching;

import dev.shardlog.index.columns.Column;
import dev.shardlog.index.columns.ColumnReader;
import dev.shardlog.index.columns.DocSet;
import dev.shardlog.index.columns.View;
import java.io.IOException;
import java.util.Map;
import java.util.function.ToLongFunction;
import org.apache.lucene.index.LeafReader;
import org.apache.lucene.index.Term;
import org.apache.lucene.util.IOSupplier;

/** A segment as one search sees it: by way of its view, and of the cache. Any thread may call. */
public final class SearchedSegment {
    private record ColumnKey(String field, boolean hasTerms) {}

    private final View.Leaf leaf;
    private final int place;
    private final SegmentCache cache;
    private final Map<Object, SegmentCache.Entry> entries;

    /** @param place among the segments of the search */
    public SearchedSegment(View.Leaf leaf, int place, SegmentCache cache) {
        this.leaf = leaf;
        this.place = place;
        this.cache = cache;
        this.entries = cache.entriesOf(leaf.segment().reader());
    }

    public View.Leaf leaf() {
        return leaf;
    }

    public int place() {
        return place;
    }

    /** As it was built. */
    public LeafReader reader() {
        return leaf.segment().reader();
    }

    public int maxDoc() {
        return leaf.live().length();
    }

    /** Only for what follows from the segment as it was built. */
    public <T> T cached(Object key, IOSupplier<T> loader, ToLongFunction<T> bytes) throws IOException {
        return cache.get(entries, key, loader, bytes);
    }

    /** As it was built. See {@link #changed}. */
    public Postings postings(Term term) throws IOException {
        return cached(term, () -> Postings.load(reader(), term), Postings::bytes);
    }

    /** The documents whose values of a field may differ from the postings. */
    public DocSet changed(String field) {
        Column column = leaf.changing(field);
        return column == null ? DocSet.Listed.EMPTY : column.changed();
    }

    /** False if no document has the field. */
    public boolean mayHave(String field) {
        return reader().getFieldInfos().fieldInfo(field) != null || leaf.changing(field) != null;
    }

    /** It is empty if the field has the other form: an index may have gained it since the search was planned. */
    public ColumnReader column(String field, boolean hasTerms) throws IOException {
        Column changing = leaf.changing(field);
        return leaf.read(
                changing != null && changing.hasTerms() == hasTerms
                        ? changing
                        : cached(
                                new ColumnKey(field, hasTerms),
                                () -> Column.load(reader(), field, hasTerms),
                                Column::bytes));
    }
}
