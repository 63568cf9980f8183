package dev.shardlog.index.search;

/**
 * Stops forecasts for an index while they are often wrong, as when its best hits lie together. Threads race for its numbers, and
 * indexes may share one, which only makes them rough.
 */
final class ForecastHistory {
    /** So many searches pay off one wrong forecast. */
    private static final int DEBT_OF_A_MISS = 16;

    private static final int MOST_DEBT = 3 * DEBT_OF_A_MISS;

    private final int[] debts = new int[64];

    /** Counts a search. */
    boolean allows(String index) {
        int place = placeOf(index);
        if (debts[place] > 0) {
            debts[place]--;
        }
        return debts[place] < MOST_DEBT;
    }

    void noteMiss(String index) {
        debts[placeOf(index)] += DEBT_OF_A_MISS;
    }

    private int placeOf(String index) {
        return Math.floorMod(index.hashCode(), debts.length);
    }
}
