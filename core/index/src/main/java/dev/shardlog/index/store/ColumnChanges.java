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
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/** Takes a document's columns from the values of one row to those of another. */
final class ColumnChanges implements LiveValues.Sink {
    /** A number or a term of the field that is being changed, or of one of its multi-fields. */
    private record Value(String path, long number, @Nullable String term) {}

    /** A document's new values in one column. */
    sealed interface Edit {
        String field();
    }

    private record Numbers(String field, long[] values) implements Edit {}

    private record Keywords(String field, boolean indexed, List<String> terms) implements Edit {}

    private final LiveColumns columns;
    private final BooleanSupplier hasRoom;
    private final FieldNames names = new FieldNames();
    private final List<Value> values = new ArrayList<>();
    private final List<Edit> found = new ArrayList<>();
    private @Nullable Mapping compared;

    /** @param hasRoom whether another column may be loaded */
    ColumnChanges(LiveColumns columns, BooleanSupplier hasRoom) {
        this.columns = columns;
        this.hasRoom = hasRoom;
    }

    static LiveValues.Changes between(Mapping mapping, Row before, Row after) {
        return sink -> LiveValues.compare(mapping, before.skeleton(), after.skeleton(), sink);
    }

    /** What {@link #make} has to do, with the columns for it loaded. Null if they do not all fit. No value changes yet. */
    @Nullable
    List<Edit> prepare(SegmentColumns segment, int doc, Mapping mapping, LiveValues.Changes changes)
            throws IOException {
        found.clear();
        names.enter(mapping.index());
        compared = mapping;
        changes.tell(this);
        List<Edit> edits = new ArrayList<>(found.size());
        for (Edit edit : found) {
            if (!segment.isLoaded(edit.field()) && !hasRoom.getAsBoolean()) {
                return null;
            }
            boolean differs = switch (edit) {
                case Numbers numbers -> columns.loadForNumbers(segment, doc, edit.field(), numbers.values());
                case Keywords keywords -> columns.loadForKeywords(segment, doc, edit.field(), keywords.terms());
            };
            if (differs) {
                edits.add(edit);
            }
        }
        return edits;
    }

    void make(SegmentColumns segment, int doc, List<Edit> edits) throws IOException {
        for (Edit edit : edits) {
            switch (edit) {
                case Numbers numbers -> columns.setNumbers(segment, doc, edit.field(), numbers.values());
                case Keywords keywords ->
                    columns.setKeywords(segment, doc, edit.field(), keywords.indexed(), keywords.terms());
            }
        }
    }

    @Override
    public void keyword(String path, Field field, String term) {
        values.add(
                new Value(path, 0, Analyzers.normalize(requireNonNull(compared).normalizerOf(field), term)));
    }

    @Override
    public void number(String path, Field field, long value) {
        values.add(new Value(path, value, null));
    }

    @Override
    public void changed(String path, Field field) {
        write(path, field);
        values.clear();
    }

    private void write(String path, Field field) {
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
            found.add(new Keywords(names.of(path), field.indexed(), terms));
        }
        for (Map.Entry<String, Field> other : field.fields().entrySet()) {
            write(path + "." + other.getKey(), other.getValue());
        }
    }

    private void writeNumbers(String path) {
        long[] numbers = new long[values.size()];
        int count = 0;
        for (Value value : values) {
            if (value.path.equals(path)) {
                numbers[count++] = value.number;
            }
        }
        found.add(new Numbers(names.of(path), count == numbers.length ? numbers : Arrays.copyOf(numbers, count)));
    }
}
