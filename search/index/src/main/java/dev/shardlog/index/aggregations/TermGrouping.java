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
    /** Seeking a term unpacks its whole block. So once a search has missed one in this many, it reads them all in order. */
    private static final int TERMS_PER_SEEK = 32;

    @Override
    public Grouper open(SearchedSegment segment, IOSupplier<ColumnReader> column) throws IOException {
        ColumnReader terms = column.get();
        int builtTerms = terms.column().builtTerms();
        AtomicIntegerArray built = dictionary.idsIn(segment, builtTerms);
        IntIntHashMap others = new IntIntHashMap();
        int missingId = missing == null ? -1 : dictionary.idOf(missing, memory);
        int[] misses = {0};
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
                    if (++misses[0] == 1 + builtTerms / TERMS_PER_SEEK && built.getAndSet(builtTerms, 1) == 0) {
                        findAll(terms, built);
                    }
                    values[i] = number == FieldReader.NO_TERM ? missingId : learn(terms, number, built, others);
                }
            }
            // Another thread may have learnt a number just now, and the dictionary must be seen to have it.
            VarHandle.acquireFence();
            return entries;
        };
    }

    /** Notes those of a segment's terms that the dictionary has. */
    private void findAll(ColumnReader terms, AtomicIntegerArray built) throws IOException {
        for (int number = 0; number < terms.column().builtTerms(); number++) {
            int id = built.get(number) > 0 ? -1 : dictionary.find(keyOf(terms, number));
            if (id >= 0) {
                built.set(number, id + 1);
            }
        }
    }

    private static Key keyOf(ColumnReader terms, int number) throws IOException {
        return Key.of(terms.termOf(number).utf8ToString());
    }

    private int learn(ColumnReader terms, int number, AtomicIntegerArray built, IntIntHashMap others)
            throws IOException {
        boolean own = number < terms.column().builtTerms();
        int known = own ? built.get(number) : others.get(number);
        if (known > 0) {
            return known - 1;
        }
        int id = dictionary.idOf(keyOf(terms, number), memory);
        if (own) {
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
