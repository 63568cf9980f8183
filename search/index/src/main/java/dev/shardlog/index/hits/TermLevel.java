package dev.shardlog.index.hits;

import dev.shardlog.index.columns.Bounds;
import dev.shardlog.index.columns.ColumnReader;
import dev.shardlog.query.model.Key;
import dev.shardlog.query.model.SortOrder;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import org.apache.lucene.internal.hppc.IntLongHashMap;
import org.apache.lucene.util.BytesRef;
import org.jspecify.annotations.Nullable;

/**
 * Sorts by a keyword. The terms that the segment was built with have the odd ranks. Any other has the even rank between its
 * neighbours there, which it may share.
 */
final class TermLevel implements Level {
    private final ColumnReader column;
    private final SortOrder order;
    private final long missing;
    private final int builtTerms;
    private final IntLongHashMap addedRanks = new IntLongHashMap();
    private @Nullable Key lastKey;
    private long lastRank;
    private int place;

    TermLevel(ColumnReader column, SortOrder order) {
        this.column = column;
        this.order = order;
        this.missing = order.missing() > 0 ? Long.MAX_VALUE : Long.MIN_VALUE + 1;
        this.builtTerms = column.column().builtTerms();
    }

    @Override
    public void rank(int[] docs, float[] scores, int count, long[] ranks) throws IOException {
        Arrays.fill(ranks, 0, count, missing);
        place = 0;
        column.read(docs, count, entries -> {
            for (int i = 0, last = -1; i < entries.size; last = entries.docs[i++]) {
                while (docs[place] != entries.docs[i]) {
                    place++;
                }
                long rank = rankOf((int) entries.values[i]);
                if (entries.docs[i] != last || (rank > ranks[place]) == order.greatest()) {
                    ranks[place] = rank;
                }
            }
        });
    }

    long rankOf(int number) throws IOException {
        if (number < builtTerms) {
            return 2L * number + 1;
        }
        if (!addedRanks.containsKey(number)) {
            addedRanks.put(number, rankOf(column.termOf(number)));
        }
        return addedRanks.get(number);
    }

    private long rankOf(BytesRef term) throws IOException {
        int found = column.placeOf(term);
        return found < 0 ? 2L * ~found : 2L * found + 1;
    }

    @Override
    public long rankOf(Key key) throws IOException {
        if (!key.equals(lastKey)) {
            lastKey = key;
            lastRank = key.term() == null ? missing : rankOf(new BytesRef(key.term()));
        }
        return lastRank;
    }

    @Override
    public boolean isExact(long rank) {
        return (rank & 1) == 1;
    }

    @Override
    public Key keyOf(int doc, float score) throws IOException {
        List<Key> keys = new ArrayList<>();
        column.read(new int[] {doc}, 1, entries -> {
            for (int i = 0; i < entries.size; i++) {
                keys.add(Key.of(column.termOf((int) entries.values[i]).utf8ToString()));
            }
        });
        return keys.isEmpty()
                ? Key.of(order.missing())
                : order.greatest() ? Collections.max(keys) : Collections.min(keys);
    }

    @Override
    public long bound(int doc, boolean highest) {
        Bounds bounds = column.column().bounds();
        long greatest = bounds.greatest(doc);
        long least = bounds.least(doc);
        if (least > greatest) {
            return missing;
        }
        long rank = greatest >= builtTerms ? (highest ? 2L * builtTerms : 0) : 2 * (highest ? greatest : least) + 1;
        return !bounds.hasGaps(doc) ? rank : highest ? Math.max(rank, missing) : Math.min(rank, missing);
    }
}
