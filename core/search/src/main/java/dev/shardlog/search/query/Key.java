package dev.shardlog.search.query;

import dev.shardlog.search.values.Values;
import org.jspecify.annotations.Nullable;

/**
 * A value that hits are sorted by or documents are grouped by: a term, or else a number in the form of
 * {@link Values#number}. Terms have the order of their UTF-8 bytes, as in Lucene.
 */
public record Key(@Nullable String term, long number) implements Comparable<Key> {
    public static Key of(String term) {
        return new Key(term, 0);
    }

    public static Key of(long number) {
        return new Key(null, number);
    }

    public static Key ofReal(double value) {
        return of(Values.ordered(value));
    }

    @Override
    public int compareTo(Key other) {
        return term == null || other.term == null ? Long.compare(number, other.number) : compare(term, other.term);
    }

    static int compare(String one, String other) {
        for (int i = 0; i < Math.min(one.length(), other.length()); i++) {
            if (one.charAt(i) != other.charAt(i)) {
                return Integer.compare(one.codePointAt(i), other.codePointAt(i));
            }
        }
        return Integer.compare(one.length(), other.length());
    }
}
