package dev.shardlog.index.hits;

import dev.shardlog.query.hits.Collapse;
import dev.shardlog.query.model.Key;
import java.io.IOException;
import java.util.Arrays;

/** The groups of a {@link Collapse} by a number. Documents without a value have the rank of the least long, and a key of their own. */
final class NumberGroups implements Level {
    private final Level values;

    /** The same column, in which no value has another rank. */
    private final Level present;

    private long[] checked = new long[0];
    private boolean hasLeast;

    NumberGroups(Level values, Level present) {
        this.values = values;
        this.present = present;
    }

    @Override
    public void rank(int[] docs, float[] scores, int count, long[] ranks) throws IOException {
        values.rank(docs, scores, count, ranks);
        if (!hasLeast && containsLeast(ranks, count)) {
            checked = checked.length < count ? Arrays.copyOf(checked, docs.length) : checked;
            present.rank(docs, scores, count, checked);
            hasLeast = containsLeast(checked, count);
        }
    }

    private static boolean containsLeast(long[] ranks, int count) {
        for (int i = 0; i < count; i++) {
            if (ranks[i] == Long.MIN_VALUE) {
                return true;
            }
        }
        return false;
    }

    @Override
    public long rankOf(Key key) {
        return key.number();
    }

    /** It holds for the documents that have been ranked. */
    @Override
    public boolean isExact(long rank) {
        return rank != Long.MIN_VALUE || !hasLeast;
    }

    @Override
    public Key keyOf(int doc, float score) throws IOException {
        return hasLeast && present.keyOf(doc, score).number() == Long.MIN_VALUE
                ? Collapse.LEAST
                : values.keyOf(doc, score);
    }

    @Override
    public long bound(int doc, boolean highest) throws IOException {
        return values.bound(doc, highest);
    }
}
