package dev.shardlog.query;

import dev.shardlog.query.scores.Draft;

/**
 * Whether {@linkplain Draft drafts} have lately paid in one index. Where the first hits mostly tie they settle little, and each that
 * does not costs a second search. The answer is the same either way.
 */
final class DraftHistory {
    /** A survey costs a partition about this share of a search. */
    private static final double MOST_WASTED = 0.25;

    /** About how many recent searches it covers. */
    private static final int MEMORY = 64;

    /** While they do not pay, one search in this many still tries. */
    private static final int SEARCHES_PER_TRIAL = 16;

    private double wasted;
    private int sinceTrial;

    boolean isWorthTrying() {
        sinceTrial = (sinceTrial + 1) % SEARCHES_PER_TRIAL;
        return wasted < MOST_WASTED || sinceTrial == 0;
    }

    /** @param share of the groups of one search, those that had to search again */
    void note(double share) {
        wasted += (share - wasted) / MEMORY;
    }
}
