package dev.shardlog.index.hits;

import dev.shardlog.index.matching.SearchedSegment;
import dev.shardlog.query.model.Key;
import dev.shardlog.query.model.TieOrder;
import java.io.IOException;

/** Sorts by {@code _doc}, which here is the order of ties, and so is the same on every replica. */
record DocLevel(Level ties, String index, SearchedSegment segment) implements Level {
    @Override
    public void rank(int[] docs, float[] scores, int count, long[] ranks) throws IOException {
        ties.rank(docs, scores, count, ranks);
    }

    @Override
    public long rankOf(Key key) {
        return TieOrder.hashAt(key.number());
    }

    @Override
    public boolean isExact(long rank) {
        return false;
    }

    @Override
    public Key keyOf(int doc, float score) throws IOException {
        return Key.of(TieOrder.placeOf(index, segment.leaf().documents().id(doc)));
    }

    @Override
    public long bound(int doc, boolean highest) throws IOException {
        return ties.bound(doc, highest);
    }
}
