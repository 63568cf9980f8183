package dev.shardlog.index.aggregations;

import dev.shardlog.index.columns.ColumnReader;
import dev.shardlog.index.hits.FieldReader;
import dev.shardlog.index.matching.SearchedSegment;
import dev.shardlog.query.model.Key;
import java.io.IOException;
import java.lang.invoke.VarHandle;
import java.util.concurrent.atomic.AtomicIntegerArray;
import java.util.function.LongConsumer;
import org.apache.lucene.internal.hppc.IntIntHashMap;
import org.apache.lucene.util.IOSupplier;
import org.jspecify.annotations.Nullable;

/**
 * A bucket for each term of a keyword.
 *
 * @param memory is told of the bytes of new terms
 */
record TermGrouping(
        TermDictionaries.TermDictionary dictionary,
        @Nullable Key missing,
        LongConsumer memory) implements Grouping {
    @Override
    public Grouper open(SearchedSegment segment, IOSupplier<ColumnReader> column) throws IOException {
        ColumnReader terms = column.get();
        int builtTerms = terms.column().builtTerms();
        AtomicIntegerArray built = dictionary.idsIn(segment, builtTerms);
        IntIntHashMap others = new IntIntHashMap();
        int missingId = missing == null ? -1 : dictionary.idOf(missing, memory);
        return entries -> {
            long[] values = entries.values;
            int unknown = 0;
            for (int i = 0; i < entries.size; i++) {
                int number = (int) values[i];
                int id = number >= 0 && number < builtTerms ? built.getPlain(number) - 1 : -1;
                // An unknown one keeps its term number, below zero, for the second loop.
                values[i] = id >= 0 ? id : -2L - number;
                unknown |= id;
            }
            for (int i = 0; unknown < 0 && i < entries.size; i++) {
                if (values[i] < 0) {
                    int number = (int) (-2 - values[i]);
                    values[i] = number == FieldReader.NO_TERM ? missingId : learn(terms, number, built, others);
                }
            }
            // Another thread may have learnt a number just now, and the dictionary must be seen to have it.
            VarHandle.acquireFence();
            return entries;
        };
    }

    private int learn(ColumnReader terms, int number, AtomicIntegerArray built, IntIntHashMap others)
            throws IOException {
        int known = number < built.length() ? built.get(number) : others.get(number);
        if (known > 0) {
            return known - 1;
        }
        int id = dictionary.idOf(Key.of(terms.termOf(number).utf8ToString()), memory);
        if (number < built.length()) {
            built.set(number, id + 1);
        } else {
            others.put(number, id + 1);
        }
        return id;
    }

    @Override
    public int size() {
        return dictionary.size();
    }

    @Override
    public Key keyOf(int bucket) {
        return dictionary.keyOf(bucket);
    }

    @Override
    public long prefixOf(int bucket) {
        return dictionary.prefixOf(bucket);
    }

    @Override
    public int bucketOf(Key key) {
        return dictionary.find(key);
    }

    @Override
    public boolean isShared() {
        return true;
    }
}
