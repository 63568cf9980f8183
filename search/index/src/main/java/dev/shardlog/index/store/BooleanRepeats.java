package dev.shardlog.index.store;

import dev.shardlog.documents.mapping.Field;
import dev.shardlog.documents.mapping.Mapping;
import dev.shardlog.documents.values.FieldType;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/**
 * Finds the booleans that one document has more than once. Metrics count each, but a column of terms holds a term once for a
 * document, so the repeats go to a column of numbers.
 */
public final class BooleanRepeats {
    private final Set<List<String>> seen = new HashSet<>();

    /** No path has a blank part. */
    public static String columnOf(String field) {
        return field + "...";
    }

    /** An earlier release's segments lack the column, and all replicas of its index have to answer alike. */
    static boolean areKept(Mapping mapping, Field field) {
        return field.type() == FieldType.BOOLEAN
                && field.docValues()
                && !mapping.definition().hasEarlierValues();
    }

    static long numberOf(String term) {
        return Boolean.parseBoolean(term) ? 1 : 0;
    }

    /** Takes the document's next value. */
    boolean isRepeat(String path, String term) {
        return !seen.add(List.of(path, term));
    }
}
