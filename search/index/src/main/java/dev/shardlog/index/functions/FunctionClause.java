package dev.shardlog.index.functions;

import dev.shardlog.index.matching.Budget;
import dev.shardlog.index.matching.Clause;
import dev.shardlog.index.matching.Matcher;
import dev.shardlog.index.matching.ScoreFilter;
import dev.shardlog.index.matching.SearchedSegment;
import dev.shardlog.index.matching.Window;
import dev.shardlog.query.queries.FunctionScore;
import java.io.IOException;
import java.util.Map;
import org.apache.lucene.util.ArrayUtil;
import org.apache.lucene.util.FixedBitSet;
import org.jspecify.annotations.Nullable;

/**
 * Runs a {@link FunctionScore}.
 *
 * @param filters by the place of their function
 */
public record FunctionClause(
        String index, FunctionScore asked, Clause query, Map<Integer, Clause> filters, Budget budget)
        implements Clause {
    /** For each document of a window. */
    public static final int BYTES_PER_MATCH = 32;

    /** Scores are rounded, and a document that ties may still win. */
    private static final double MARGIN = 1 - 1e-6;

    @Override
    public @Nullable Matcher open(SearchedSegment segment) throws IOException {
        Matcher matcher = query.open(segment);
        return matcher == null
                ? null
                : new Pass(
                        matcher,
                        new Factors(asked, filters, index, segment),
                        segment.leaf().live());
    }

    private final class Pass extends Matcher {
        private final Matcher inner;
        private final Factors factors;
        private final FixedBitSet live;
        private double greatestFactor = -1;
        private float[] trial = new float[0];

        Pass(Matcher inner, Factors factors, FixedBitSet live) {
            this.inner = inner;
            this.factors = factors;
            this.live = live;
        }

        @Override
        public Matcher.Effort effort() {
            return asked.minScore() > 0 ? Matcher.Effort.LUCENE : inner.effort();
        }

        @Override
        public long cost(long enough) throws IOException {
            return inner.cost(enough);
        }

        @Override
        public int next(int doc) throws IOException {
            return inner.next(doc);
        }

        @Override
        public void addTo(Window window) throws IOException {
            Window found = window.spare();
            inner.addTo(found);
            dropLowScores(found);
            window.add(found);
        }

        @Override
        public void retain(Window window) throws IOException {
            inner.retain(window);
            dropLowScores(window);
        }

        private void dropLowScores(Window window) throws IOException {
            if (asked.minScore() <= 0) {
                return;
            }
            // A dead document's values must not fail the search.
            window.retain(live);
            int[] docs = window.docs();
            int size = window.size();
            trial = ArrayUtil.grow(trial, size);
            if (size > 0) {
                score(window.spare().set(window), trial);
            }
            int kept = 0;
            for (int i = 0; i < size; i++) {
                docs[kept] = docs[i];
                kept += trial[i] >= asked.minScore() ? 1 : 0;
            }
            window.truncate(kept);
        }

        @Override
        public void score(Window matches, float[] scores) throws IOException {
            // A weight alone reads no value, and is several times cheaper.
            budget.spend(matches.size()
                    * asked.functions().stream()
                            .mapToLong(each -> each.function() == null ? 1 : 8)
                            .sum()
                    / 8);
            inner.score(matches, scores);
            double[] each = factors.of(matches);
            for (int i = 0, size = matches.size(); i < size; i++) {
                scores[i] = asked.boostMode().join(scores[i], each[i]);
            }
        }

        private double greatestFactor() {
            greatestFactor = greatestFactor < 0 ? factors.greatest() : greatestFactor;
            return greatestFactor;
        }

        @Override
        public float bestScore() throws IOException {
            return Math.nextUp(asked.boostMode().join(inner.bestScore(), greatestFactor()));
        }

        /** To reach a score, the query must give what the greatest factor cannot, and the factor what the query cannot. */
        @Override
        public ScoreFilter rivals() throws IOException {
            ScoreFilter ofQuery = inner.rivals();
            double factor = greatestFactor();
            float best = inner.bestScore();
            return (window, score) -> {
                ofQuery.retain(
                        window,
                        switch (asked.boostMode()) {
                            case MULTIPLY -> factor == 0 ? 0 : MARGIN * score / factor;
                            case SUM -> MARGIN * score - factor;
                            case AVG -> 2 * MARGIN * score - factor;
                            case MIN -> score;
                            case MAX, REPLACE -> 0;
                        });
                // The margin does not cover the rounding of the smallest floats.
                factors.narrow(
                        window,
                        score < Float.MIN_NORMAL
                                ? 0
                                : switch (asked.boostMode()) {
                                    case MULTIPLY -> MARGIN * score / best;
                                    case SUM -> MARGIN * score - best;
                                    case AVG -> 2 * MARGIN * score - best;
                                    case MIN, REPLACE -> MARGIN * score;
                                    case MAX -> 0;
                                });
            };
        }
    }
}
