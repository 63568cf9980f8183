package dev.shardlog.index.store;

import dev.shardlog.documents.mapping.Field;
import dev.shardlog.documents.mapping.FieldOptions;
import dev.shardlog.documents.mapping.Mapping;
import dev.shardlog.documents.values.FieldType;
import dev.shardlog.documents.writes.ExtraWords;
import dev.shardlog.index.sources.Row;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import org.apache.lucene.util.IOFunction;
import org.jspecify.annotations.Nullable;

/** About how many Lucene fields a batch's documents have at most, and how much heap their values take while they are indexed. */
final class BatchCost {
    /** A dynamic string or number may be two. */
    private static final int USUAL_WAYS = 2;

    /** For a member of an object, such as {@code "a":"",}. */
    private static final int LEAST_SOURCE_BYTES = 7;

    /** For each byte of text and each analyser. A word of one letter and its space take up to 40 while they are sorted, of which their share as a value covers 16. */
    private static final int HEAP_OF_TEXT = 16;

    /** For each byte of a document, and each way in which it may be indexed. */
    private static final int HEAP_OF_VALUES = 4;

    /** For a nested object, apart from its values. */
    private static final long HEAP_OF_CHILD = 128;

    /** Few analysers make more words of each character of real text. */
    private static final int USUAL_GROWTH = 16;

    /** What is known of an index's documents without reading them. */
    private static final class Shape {
        long fields;
        long fieldsLeft;

        /** The most Lucene fields that one value goes to, and the most of them that cut it into words. */
        int ways = USUAL_WAYS;

        int analysers;

        Shape(Mapping mapping) {
            for (Map.Entry<String, Field> entry : mapping.fields().entrySet()) {
                Field field = entry.getValue();
                int copies = mapping.definition().nests() ? copiesOf(mapping, entry.getKey()) : 1;
                int own = copies * Math.max(USUAL_WAYS, 1 + field.fields().size());
                fieldsLeft += own;
                ways = Math.max(ways, own);
                analysers = Math.max(analysers, copies * analysersOf(field));
            }
        }

        /** In how many objects a value is indexed at most, or a nested object counted. */
        private static int copiesOf(Mapping mapping, String path) {
            int copies = 1;
            for (String outer = Mapping.parentOf(path); !outer.isEmpty(); outer = Mapping.parentOf(outer)) {
                Field around = mapping.fields().get(outer);
                FieldOptions.Nesting nesting =
                        around == null ? null : around.options().nesting();
                copies += nesting != null && (nesting.inParent() || nesting.inRoot() || mapping.isNested(path)) ? 1 : 0;
            }
            return copies;
        }

        private static int analysersOf(Field field) {
            int count = field.type() == FieldType.TEXT && field.indexed() ? 1 : 0;
            for (Field other : field.fields().values()) {
                count += analysersOf(other);
            }
            return count;
        }
    }

    private final long mostFields;
    private final long mostHeapBytes;
    private final Map<String, Shape> byIndex = new HashMap<>();
    private long fields;
    private long mappedFields;
    private long heapBytes;
    private long excess;

    /**
     * A field costs as much to write for one document as for many, so a batch may take the heap of a merge, in which fewer fields fit.
     * One usual index never fills one, unless it would take the heap of all segments.
     */
    BatchCost(long mostFieldsInMerge, long mostHeapBytes) {
        this.mostFields = Math.clamp(
                USUAL_WAYS * Mapping.MAX_FIELDS + 1_000, mostFieldsInMerge * 3 / 5, mostFieldsInMerge * 7 / 5);
        this.mostHeapBytes = mostHeapBytes;
    }

    private Shape shapeOf(Mapping mapping) {
        return byIndex.computeIfAbsent(mapping.index(), first -> new Shape(mapping));
    }

    private static long sourceBytesOf(Row row) {
        return (long) row.bytes().length + row.textBytes();
    }

    static long fieldsOf(Mapping mapping) {
        return new Shape(mapping).fieldsLeft;
    }

    /** What {@link #add} would make it. */
    Width widthWith(Mapping mapping, Row row) {
        Shape shape = shapeOf(mapping);
        return new Width(fields + moreFields(shape, row), mappedFields + (shape.fields == 0 ? shape.fieldsLeft : 0));
    }

    private static long moreFields(Shape shape, Row row) {
        return Math.min(sourceBytesOf(row) * shape.ways / LEAST_SOURCE_BYTES, shape.fieldsLeft);
    }

    /** @param cost null if the document has not been tried. The job must then count for itself */
    void add(Mapping mapping, Row row, @Nullable Cost cost) {
        Shape shape = shapeOf(mapping);
        long sourceBytes = sourceBytesOf(row);
        long more = moreFields(shape, row);
        mappedFields += shape.fields == 0 ? shape.fieldsLeft : 0;
        shape.fieldsLeft -= more;
        shape.fields += more;
        fields += more;
        long usual =
                sourceBytes * shape.ways * HEAP_OF_VALUES + (long) row.textBytes() * shape.analysers * HEAP_OF_TEXT;
        if (cost != null) {
            heapBytes += Math.max(usual, cost.heapBytes());
            excess += Math.max(0, cost.excess(sourceBytes));
        } else {
            long grown = mapping.definition().multiplies() ? (long) USUAL_GROWTH * row.textBytes() : 0;
            heapBytes += usual + HEAP_OF_TEXT * Math.min(ExtraWords.MOST, grown);
        }
        if (mapping.definition().nests()) {
            heapBytes += HEAP_OF_CHILD * row.mostChildren();
        }
    }

    /** The heap at which a job has to stop, if its documents turn out to take more than was reckoned. */
    long mostHeapBytes() {
        return Math.max(mostHeapBytes, heapBytes);
    }

    boolean isFull() {
        return fields >= mostFields || heapBytes >= mostHeapBytes || excess >= Workload.MOST_EXCESS;
    }

    SegmentJob job(IOFunction<Set<String>, StoredSegment> buildWithout) {
        Map<String, Width> fieldsByIndex = new HashMap<>();
        byIndex.forEach((index, shape) -> {
            if (shape.fields > 0) {
                fieldsByIndex.put(index, new Width(shape.fields, shape.fields + shape.fieldsLeft));
            }
        });
        return new SegmentJob(fields, heapBytes, fieldsByIndex, buildWithout);
    }
}
