package dev.shardlog.index.hits;

import dev.shardlog.documents.values.Values;
import dev.shardlog.index.matching.Matcher;
import dev.shardlog.index.matching.SearchedSegment;
import dev.shardlog.index.matching.Window;
import dev.shardlog.index.store.Schema;
import dev.shardlog.query.model.Key;
import dev.shardlog.query.model.SortOrder;
import java.io.IOException;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * One level of a sort, within one segment. It gives documents <b>ranks</b>: numbers in the order of their keys, which are
 * far quicker to read and compare than the keys themselves.
 */
interface Level {
    /** Ranks some rising documents. Their scores are in the same order, if the search has any. */
    void rank(int[] docs, float[] scores, int count, long[] ranks) throws IOException;

    long rankOf(Key key) throws IOException;

    /** Whether only one key has this rank. */
    default boolean isExact(long rank) {
        return true;
    }

    Key keyOf(int doc, float score) throws IOException;

    /** No document in the block of 64 that starts at this one has a higher rank, or else a lower one. */
    long bound(int doc, boolean highest) throws IOException;

    /** With more documents than this in a block, reading its {@link #bound} is quicker than ranking them. */
    default int worthBounds() {
        return 1;
    }

    /** Removes some of the documents whose rank is below a limit, or else above it, if that is quicker than ranking them. */
    default void narrow(Window window, long limit, boolean highest) throws IOException {}

    /** Whether all blocks have the same bounds. */
    default boolean isUniform() {
        return false;
    }

    /** @param matcher bounds the scores, if it is known */
    static Level of(SortOrder order, Sorting sorting, SearchedSegment segment, @Nullable Matcher matcher)
            throws IOException {
        String index = sorting.index();
        if (order.nested() != null) {
            return SummaryLevel.of(order, order.nested(), sorting, segment);
        }
        return switch (order.by()) {
            case SCORE -> ofScores(matcher);
            case ID -> ofIds(segment);
            case DOC -> new DocLevel(ofTies(segment), index, segment);
            case COLUMN -> {
                FieldReader values = FieldReader.of(segment, index, order.column(), null);
                yield order.column().hasTerms()
                        ? new TermLevel(values.column(), order)
                        : new NumberLevel(values, order.greatest(), order.missing());
            }
        };
    }

    /** The last level of every sort. */
    static Level ofTies(SearchedSegment segment) throws IOException {
        return new NumberLevel(new FieldReader(segment.column(Schema.TIE, false)), false, 0);
    }

    static Level ofScores(@Nullable Matcher matcher) {
        return new Level() {
            private float best = -1;

            @Override
            public void rank(int[] docs, float[] scores, int count, long[] ranks) {
                for (int i = 0; i < count; i++) {
                    ranks[i] = Values.ordered(scores[i]);
                }
            }

            @Override
            public long rankOf(Key key) {
                return Values.ordered((float) Values.real(key.number()));
            }

            @Override
            public Key keyOf(int doc, float score) {
                return Key.ofReal(score);
            }

            @Override
            public boolean isUniform() {
                return true;
            }

            @Override
            public long bound(int doc, boolean highest) throws IOException {
                if (best < 0) {
                    best = matcher == null ? Float.POSITIVE_INFINITY : matcher.bestScore();
                }
                return Values.ordered(highest ? best : 0);
            }
        };
    }

    /** Ids have no column, since few searches sort by them and all writes would pay. So all have one rank. */
    static Level ofIds(SearchedSegment segment) {
        return new Level() {
            @Override
            public void rank(int[] docs, float[] scores, int count, long[] ranks) {
                Arrays.fill(ranks, 0, count, 0);
            }

            @Override
            public long rankOf(Key key) {
                return 0;
            }

            @Override
            public boolean isExact(long rank) {
                return false;
            }

            @Override
            public Key keyOf(int doc, float score) throws IOException {
                return Key.of(segment.leaf().documents().id(doc));
            }

            @Override
            public long bound(int doc, boolean highest) {
                return 0;
            }
        };
    }
}
