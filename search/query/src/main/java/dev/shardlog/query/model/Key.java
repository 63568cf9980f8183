package dev.shardlog.query.model;

import dev.shardlog.documents.values.Values;
import dev.shardlog.runtime.Utf8Order;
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

    /** About what its term takes on the heap. */
    public long termBytes() {
        return term == null ? 0 : 2L * term.length();
    }

    @Override
    public int compareTo(Key other) {
        return term == null || other.term == null
                ? Long.compare(number, other.number)
                : Utf8Order.compare(term, other.term);
    }
}
