package dev.shardlog.index.matching;

/** Tells the few things that search after search asks for from those that come and go. Any thread may call. */
final class Habits {
    /** It notices whatever is over one in this many of the things asked for. */
    private static final int MOST = 16;

    private static final int LEAST_VOTES = 4;

    /** So that a habit which has ended soon gives up its place. */
    private static final int MOST_VOTES = 64;

    /** Two things with one hash share their votes, which only wastes some work. */
    private final int[] hashes = new int[MOST];

    private final int[] votes = new int[MOST];

    /** Counts a vote for it, and returns whether it has become a habit. */
    synchronized boolean vote(Object thing) {
        int hash = thing.hashCode();
        int free = -1;
        for (int i = 0; i < MOST; i++) {
            if (votes[i] == 0) {
                free = i;
            } else if (hashes[i] == hash) {
                votes[i] = Math.min(votes[i] + 1, MOST_VOTES);
                return votes[i] >= LEAST_VOTES;
            }
        }
        if (free >= 0) {
            hashes[free] = hash;
            votes[free] = 1;
        } else {
            for (int i = 0; i < MOST; i++) {
                votes[i]--;
            }
        }
        return false;
    }
}
