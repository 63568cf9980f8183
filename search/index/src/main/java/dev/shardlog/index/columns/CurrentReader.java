package dev.shardlog.index.columns;

import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.apache.lucene.index.DocValuesSkipIndexType;
import org.apache.lucene.index.DocValuesType;
import org.apache.lucene.index.FieldInfo;
import org.apache.lucene.index.FieldInfos;
import org.apache.lucene.index.FilterLeafReader;
import org.apache.lucene.index.IndexOptions;
import org.apache.lucene.index.SortedNumericDocValues;
import org.apache.lucene.index.SortedSetDocValues;
import org.apache.lucene.index.Terms;
import org.apache.lucene.index.VectorEncoding;
import org.apache.lucene.index.VectorSimilarityFunction;
import org.apache.lucene.util.Bits;
import org.jspecify.annotations.Nullable;

/** A segment of a view, as if it had been built with the view's values. Fields with doc values must have no points. */
final class CurrentReader extends FilterLeafReader {
    private final View.Leaf leaf;
    private final Map<String, Column> changed = new TreeMap<>();
    private final FieldInfos fields;

    /** A merge goes through one field several times, and then leaves it for good. */
    private @Nullable ColumnCopy lastCopy;

    CurrentReader(View.Leaf leaf) {
        super(leaf.segment().reader());
        this.leaf = leaf;
        List<FieldInfo> all = new ArrayList<>();
        in.getFieldInfos().forEach(all::add);
        int number = all.stream().mapToInt(field -> field.number).max().orElse(-1);
        for (Map.Entry<String, ColumnWriter> entry : new TreeMap<>(leaf.segment().writers).entrySet()) {
            Column column = leaf.changing(entry.getKey());
            if (column != null && column.changed().count() > 0) {
                changed.put(entry.getKey(), column);
                if (in.getFieldInfos().fieldInfo(entry.getKey()) == null) {
                    all.add(describe(column, ++number, entry.getValue().isIndexed()));
                }
            }
        }
        this.fields = new FieldInfos(all.toArray(FieldInfo[]::new));
    }

    private static FieldInfo describe(Column column, int number, boolean indexed) {
        return new FieldInfo(
                column.field(),
                number,
                false,
                indexed,
                false,
                indexed ? IndexOptions.DOCS : IndexOptions.NONE,
                column.hasTerms() ? DocValuesType.SORTED_SET : DocValuesType.SORTED_NUMERIC,
                DocValuesSkipIndexType.NONE,
                -1,
                new HashMap<>(),
                0,
                0,
                0,
                0,
                VectorEncoding.FLOAT32,
                VectorSimilarityFunction.EUCLIDEAN,
                false,
                false);
    }

    private synchronized ColumnCopy copyOf(Column column) throws IOException {
        if (lastCopy == null || !lastCopy.column().equals(column)) {
            lastCopy = null;
            lastCopy = new ColumnCopy(leaf, column);
        }
        return lastCopy;
    }

    @Override
    public FieldInfos getFieldInfos() {
        return fields;
    }

    @Override
    public @Nullable SortedNumericDocValues getSortedNumericDocValues(String field) throws IOException {
        Column column = changed.get(field);
        return column == null || column.hasTerms()
                ? in.getSortedNumericDocValues(field)
                : copyOf(column).numbers();
    }

    @Override
    public @Nullable SortedSetDocValues getSortedSetDocValues(String field) throws IOException {
        Column column = changed.get(field);
        return column == null || !column.hasTerms()
                ? in.getSortedSetDocValues(field)
                : copyOf(column).keywords();
    }

    @Override
    public @Nullable Terms terms(String field) throws IOException {
        Column column = changed.get(field);
        return column == null || fields.fieldInfo(field).getIndexOptions() == IndexOptions.NONE
                ? in.terms(field)
                : ColumnPostings.of(copyOf(column));
    }

    @Override
    public @Nullable Bits getLiveDocs() {
        return leaf.liveCount() == maxDoc() ? null : leaf.live().asReadOnlyBits();
    }

    @Override
    public int numDocs() {
        return leaf.liveCount();
    }

    @Override
    public @Nullable CacheHelper getCoreCacheHelper() {
        return null;
    }

    @Override
    public @Nullable CacheHelper getReaderCacheHelper() {
        return null;
    }

    /** The segment is the view's. */
    @Override
    protected void doClose() {}
}
