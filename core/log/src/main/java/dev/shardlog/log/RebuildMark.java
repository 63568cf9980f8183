package dev.shardlog.log;

import java.util.List;
import java.util.stream.Stream;

/**
 * Marks a chain that comes from recovered metadata, and so may lack its latest segments. The chain stays as it is until a takeover
 * has rebuilt it from the backends.
 *
 * @param knownEpoch the chain's epoch in the metadata that was recovered. Fates go by it, so that nothing newer is deleted
 * @param knownCopies the same for the number of its copy
 * @param firstNewEpoch every epoch of the lost history lies below this one
 * @param gap how many positions to skip after what is found; 0 unless an operator has accepted a loss
 * @param lostBrokers those that have been declared lost since the chain was marked
 */
public record RebuildMark(int knownEpoch, int knownCopies, int firstNewEpoch, long gap, List<String> lostBrokers) {
    /** So many brokers may have confirmed a write between them. */
    public static final int WRITE_QUORUM = 2;

    public boolean acceptsLoss() {
        return gap > 0;
    }

    /** A cluster that ran in between may have written beyond the last gap, so the next one is wider. */
    RebuildMark again(int newEpoch, boolean acceptsLoss) {
        long wider = acceptsLoss || acceptsLoss() ? gap + Gap.AFTER_RECOVERY : 0;
        return new RebuildMark(knownEpoch, knownCopies, newEpoch, wider, lostBrokers);
    }

    RebuildMark withLostBroker(String name) {
        List<String> lost =
                Stream.concat(lostBrokers.stream(), Stream.of(name)).distinct().toList();
        long skipped = lost.size() < WRITE_QUORUM ? gap : Math.max(gap, Gap.AFTER_RECOVERY);
        return new RebuildMark(knownEpoch, knownCopies, firstNewEpoch, skipped, lost);
    }
}
