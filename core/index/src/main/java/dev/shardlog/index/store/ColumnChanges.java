package dev.shardlog.index.store;

import static java.util.Objects.requireNonNull;

import dev.shardlog.documents.mapping.Field;
import dev.shardlog.documents.mapping.Mapping;
import dev.shardlog.documents.writes.LiveValues;
import dev.shardlog.index.columns.LiveColumns;
import dev.shardlog.index.columns.SegmentColumns;
import dev.shardlog.index.sources.Row;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Takes a document's columns from the values of one row to those of another. */
final class ColumnChanges implements LiveValues.Sink {
    /** A number or a term of the field that is being changed, or of one of its multi-fields. */
    private record Value(String path, long number, @Nullable String term) {}

    private final LiveColumns columns;
    private final FieldNames names = new FieldNames();
    private final List<Value> values = new ArrayList<>();
    private @Nullable SegmentColumns segment;
    private int doc;

    ColumnChanges(LiveColumns columns) {
        this.columns = columns;
    }

    void change(SegmentColumns of, int document, Mapping mapping, Row before, Row after) throws IOException {
        segment = of;
        doc = document;
        names.enter(mapping.index());
        LiveValues.compare(mapping, before.skeleton(), after.skeleton(), this);
        segment = null;
    }

    @Override
    public void keyword(String path, Field field, String term) {
        values.add(new Value(path, 0, term));
    }

    @Override
    public void number(String path, Field field, long value) {
        values.add(new Value(path, value, null));
    }

    @Override
    public void changed(String path, Field field) throws IOException {
        write(path, field);
        values.clear();
    }

    private void write(String path, Field field) throws IOException {
        if (field.docValues() && field.type().isNumeric()) {
            writeNumbers(path);
            if (field.dynamicNumber()) {
                writeNumbers(Field.realsOf(path));
            }
        } else if (field.docValues()) {
            List<String> terms = new ArrayList<>(values.size());
            for (Value value : values) {
                if (value.path.equals(path)) {
                    terms.add(requireNonNull(value.term));
                }
            }
            columns.setKeywords(requireNonNull(segment), doc, names.of(path), field.indexed(), terms);
        }
        for (Map.Entry<String, Field> other : field.fields().entrySet()) {
            write(path + "." + other.getKey(), other.getValue());
        }
    }

    private void writeNumbers(String path) throws IOException {
        long[] numbers = new long[values.size()];
        int count = 0;
        for (Value value : values) {
            if (value.path.equals(path)) {
                numbers[count++] = value.number;
            }
        }
        columns.setNumbers(
                requireNonNull(segment),
                doc,
                names.of(path),
                count == numbers.length ? numbers : Arrays.copyOf(numbers, count));
    }
}
