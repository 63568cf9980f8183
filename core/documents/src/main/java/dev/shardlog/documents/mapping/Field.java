package dev.shardlog.documents.mapping;

import dev.shardlog.documents.values.DynamicNumber;
import dev.shardlog.documents.values.FieldType;
import java.util.Collections;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * How the values at one path are indexed. Once it is in the metadata it never changes, except that
 * {@link #DYNAMIC_LONG} may become {@link #DYNAMIC_DOUBLE}, which takes the same values.
 *
 * @param indexed whether queries may name it
 * @param docValues whether its values are also kept as a column
 * @param ignoreAbove the longest keyword that is indexed, in characters
 * @param analyzer null for the standard one
 * @param fields other ways to index the same values, by the name that follows the path
 * @param dynamicNumber whether its values are {@link DynamicNumber}s. Its type then says only how to sort and sum them
 */
public record Field(
        FieldType type,
        boolean indexed,
        boolean docValues,
        int ignoreAbove,
        @Nullable Analysis analyzer,
        NavigableMap<String, Field> fields,
        boolean dynamicNumber) {
    public static final int NO_LIMIT = Integer.MAX_VALUE;

    /** What a string gets when no mapping names its field. */
    public static final Field DYNAMIC_TEXT = new Field(
            FieldType.TEXT,
            true,
            false,
            NO_LIMIT,
            null,
            Collections.unmodifiableNavigableMap(new TreeMap<>(Map.of(
                    "keyword", new Field(FieldType.KEYWORD, true, true, 256, null, Collections.emptyNavigableMap())))));

    /** What a number gets when no mapping names its field, for as long as all its values are whole. */
    public static final Field DYNAMIC_LONG =
            new Field(FieldType.LONG, true, true, NO_LIMIT, null, Collections.emptyNavigableMap(), true);

    public static final Field DYNAMIC_DOUBLE =
            new Field(FieldType.DOUBLE, true, true, NO_LIMIT, null, Collections.emptyNavigableMap(), true);

    public Field(
            FieldType type,
            boolean indexed,
            boolean docValues,
            int ignoreAbove,
            @Nullable Analysis analyzer,
            NavigableMap<String, Field> fields) {
        this(type, indexed, docValues, ignoreAbove, analyzer, fields, false);
    }

    /** The path under which a dynamic number's doubles are indexed. No field has it, since it ends in a blank part. */
    public static String realsOf(String path) {
        return path + ".";
    }

    /** Whether declaring {@code other} asks for nothing that this field does not do. */
    public boolean satisfies(Field other) {
        return equals(other)
                || (dynamicNumber && other.equals(of(type)))
                || (equals(DYNAMIC_DOUBLE) && other.equals(of(FieldType.FLOAT)));
    }

    /** Whether a change of its values needs no indexing: they are only stored, or wholly in columns. */
    public boolean isLive() {
        return (type == FieldType.TEXT ? !indexed : docValues || !indexed)
                && (fields.isEmpty() || fields.values().stream().allMatch(Field::isLive));
    }

    /** How its text is cut into words. */
    public Analysis analysis() {
        return analyzer == null ? Analysis.STANDARD : analyzer;
    }

    /** A field with its type's defaults. */
    public static Field of(FieldType type) {
        boolean column = type != FieldType.TEXT && type != FieldType.OBJECT;
        return new Field(type, true, column, NO_LIMIT, null, Collections.emptyNavigableMap());
    }
}
