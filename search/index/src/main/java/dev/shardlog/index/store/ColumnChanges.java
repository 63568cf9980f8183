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
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/** Takes a document's columns from the values of one row to those of another. */
final class ColumnChanges implements LiveValues.Sink {
    /** A number or a term of the field that is being changed, or of one of its multi-fields. */
    private record Value(String path, long number, @Nullable String term) {}

    /** A document's new values in one column. */
    sealed interface Edit {
        String field();

        Target target();
    }

    /** A document of a segment, or one of its children. */
    record Target(SegmentColumns segment, int doc) {}

    private record Numbers(Target target, String field, long[] values) implements Edit {}

    private record Keywords(Target target, String field, boolean indexed, List<String> terms) implements Edit {}

    /** A document whose changed values take more is indexed again, which holds up no write. */
    private static final TermMaker.Bounds IN_PLACE = new TermMaker.Bounds(4 << 20, 32_000_000, false);

    private final LiveColumns columns;
    private final LongSupplier freeBytes;
    private final FieldNames names = new FieldNames();
    private final List<Value> values = new ArrayList<>();
    private final TermMaker.Output toValues = new TermMaker.Output() {
        @Override
        public void keyword(String path, Field field, String term) {
            values.add(new Value(path, 0, term));
        }

        @Override
        public void number(String path, Field field, long value) {
            values.add(new Value(path, value, null));
        }
    };
    private final List<Edit> found = new ArrayList<>();
    private @Nullable TermMaker maker;
    private @Nullable Target root;
    /** Null for a child that was not indexed, since its index had been deleted. */
    private @Nullable Target target;

    /** @param freeBytes what the columns may take beyond what they have */
    ColumnChanges(LiveColumns columns, LongSupplier freeBytes) {
        this.columns = columns;
        this.freeBytes = freeBytes;
    }

    static LiveValues.Changes between(Mapping mapping, Row before, Row after) {
        return sink -> LiveValues.compare(mapping, before.skeleton(), after.skeleton(), sink);
    }

    /** What {@link #make} has to do, with the heap for it reserved. Null if they do not all fit. No value changes yet. */
    @Nullable
    List<Edit> prepare(SegmentColumns segment, int doc, Mapping mapping, LiveValues.Changes changes)
            throws IOException {
        found.clear();
        names.enter(mapping.index());
        TermMaker made = new TermMaker(mapping, IN_PLACE, toValues);
        maker = made;
        root = new Target(segment, doc);
        target = root;
        changes.tell(this);
        root = null;
        target = null;
        if (made.isSpent()) {
            found.clear();
            return null;
        }
        List<Edit> edits = new ArrayList<>(found.size());
        for (Edit edit : found) {
            Target at = edit.target();
            if (!at.segment().isLoaded(edit.field()) && freeBytes.getAsLong() < 0) {
                return null;
            }
            LiveColumns.Room room = switch (edit) {
                case Numbers numbers ->
                    columns.reserveNumbers(at.segment(), at.doc(), edit.field(), numbers.values(), freeBytes);
                case Keywords keywords ->
                    columns.reserveKeywords(at.segment(), at.doc(), edit.field(), keywords.terms(), freeBytes);
            };
            if (room == LiveColumns.Room.LACKING) {
                return null;
            }
            if (room == LiveColumns.Room.RESERVED) {
                edits.add(edit);
            }
        }
        return edits;
    }

    void make(List<Edit> edits) throws IOException {
        for (Edit edit : edits) {
            Target at = edit.target();
            switch (edit) {
                case Numbers numbers -> columns.setNumbers(at.segment(), at.doc(), edit.field(), numbers.values());
                case Keywords keywords ->
                    columns.setKeywords(at.segment(), at.doc(), edit.field(), keywords.indexed(), keywords.terms());
            }
        }
    }

    @Override
    public void keyword(String path, Field field, String term) {
        requireNonNull(maker).keyword(path, field, term);
    }

    @Override
    public void number(String path, Field field, long value) {
        requireNonNull(maker).number(path, field, value);
    }

    @Override
    public void changed(String path, Field field) {
        if (target != null) {
            write(path, field);
        }
        values.clear();
    }

    @Override
    public void enter(String path, int ordinal) {
        SegmentColumns.Children children = requireNonNull(root).segment().childrenAt(path);
        int child = children == null ? -1 : children.space().childOf(root.doc(), names.of(path), ordinal);
        target = children == null || child < 0 ? null : new Target(children.columns(), child);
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
            found.add(new Keywords(requireNonNull(target), names.of(path), field.indexed(), terms));
            if (BooleanRepeats.areKept(requireNonNull(maker).mapping(), field)) {
                writeRepeats(requireNonNull(target), path, terms);
            }
        }
        if (!field.fields().isEmpty()) {
            field.fields().forEach((name, other) -> write(path + "." + name, other));
        }
    }

    private void writeRepeats(Target at, String path, List<String> terms) {
        String column = names.of(BooleanRepeats.columnOf(path));
        // Few segments have the column, and the others need no room for it.
        if (terms.size() > 1
                || at.segment().isLoaded(column)
                || at.segment().reader().getFieldInfos().fieldInfo(column) != null) {
            BooleanRepeats booleans = new BooleanRepeats();
            found.add(new Numbers(
                    at,
                    column,
                    terms.stream()
                            .filter(term -> booleans.isRepeat(path, term))
                            .mapToLong(BooleanRepeats::numberOf)
                            .toArray()));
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
        found.add(new Numbers(
                requireNonNull(target),
                names.of(path),
                count == numbers.length ? numbers : Arrays.copyOf(numbers, count)));
    }
}
