package dev.shardlog.documents.mapping;

import dev.shardlog.documents.values.FieldType;
import java.util.Collections;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * How the values at one path are indexed. It never changes once it is in the metadata.
 *
 * @param indexed whether queries may name it
 * @param docValues whether its values are also kept as a column
 * @param ignoreAbove the longest keyword that is indexed, in characters
 * @param analyzer null for the standard one
 * @param fields other ways to index the same values, by the name that follows the path
 */
public record Field(
        FieldType type,
        boolean indexed,
        boolean docValues,
        int ignoreAbove,
        @Nullable Analysis analyzer,
        NavigableMap<String, Field> fields) {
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
