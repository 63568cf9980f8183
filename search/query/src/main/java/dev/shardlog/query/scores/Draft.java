package dev.shardlog.query.scores;

import dev.shardlog.query.model.Statistics;
import java.util.ArrayList;
import java.util.List;

/**
 * Comes with the hits that some partitions chose in one index by their own statistics. With those of the whole index, it gives
 * each hit's true score, and a bound on the scores of all the other matches there.
 *
 * @param constants whether any part of the query gives a fixed score
 * @param hits in the order in which they were chosen
 */
public record Draft(List<Term> terms, boolean constants, List<Formula> hits) {
    /** Rounding moves a score by far less than this share of it and of its terms' weights, even in the deepest query. */
    private static final double ROUNDING = 1e-4;

    /** @param elsewhere whether documents other than the hits have it */
    public record Term(String field, String text, float boost, boolean elsewhere) {}

    public List<Bm25> scorers(Statistics statistics) {
        List<Bm25> scorers = new ArrayList<>(terms.size());
        for (Term term : terms) {
            scorers.add(Bm25.of(term.boost, statistics.size(term.field), statistics.frequency(term.field, term.text)));
        }
        return scorers;
    }

    /**
     * A score rises with each of its parts, and in proportion if they all do. So none gains more than the term that gains most.
     *
     * @param last the score of the last hit, by the partitions' {@code own} statistics
     * @return more than any other match scores by the {@code whole} index's
     */
    public double ceiling(float last, List<Bm25> own, List<Bm25> whole) {
        double gain = constants ? 1 : 0;
        double rounded = last;
        for (int i = 0; i < terms.size(); i++) {
            if (terms.get(i).elsewhere) {
                gain = Math.max(gain, whole.get(i).mostGainOver(own.get(i)));
                rounded += own.get(i).weight();
            }
        }
        return gain * (last + ROUNDING * rounded + Float.MIN_NORMAL) + Float.MIN_NORMAL;
    }
}
