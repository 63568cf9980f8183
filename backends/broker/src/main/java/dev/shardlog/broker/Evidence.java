package dev.shardlog.broker;

import dev.shardlog.broker.store.Ranges;
import dev.shardlog.loglet.Placement.Holder;
import java.util.List;
import java.util.Map;

/**
 * What some of a segment's brokers said when they were sealed, and what follows from it.
 *
 * @param lost the holders that an operator has declared lost
 */
record Evidence(List<Holder> holders, Map<Holder, SealSegment.Holding> answers, List<Holder> lost) {
    /** Too few brokers are left unsealed to confirm anything new. */
    boolean isSealed() {
        return answers.size() > holders.size() - Placements.QUORUM;
    }

    boolean isDead() {
        return answers.values().stream().anyMatch(SealSegment.Holding::dead);
    }

    /** The first offset that no answer offers. */
    long tail() {
        return answers.values().stream()
                .map(SealSegment.Holding::held)
                .reduce(Ranges.NONE, Ranges::plus)
                .reachFrom(0);
    }

    /**
     * Whether the block at {@link #tail} was never confirmed, and never will be. That needs two brokers to have it.
     *
     * <p>A sealed broker that has run since the segment began, and has found no damage there, never had it. If at most
     * one broker is not like that, there were no two. Otherwise every broker must have spoken: a restarted one may have
     * an old disk, but a confirmed block survives the loss of one disk, so some answer would have offered it. When two
     * disks are known to have failed at that offset, nothing can be concluded.
     */
    boolean provesTail() {
        long tail = tail();
        int doubtful = 0;
        int failed = 0;
        boolean allSpoke = true;
        for (Holder holder : holders) {
            if (holder.incarnation() == Placements.ABSENT) {
                continue;
            }
            SealSegment.Holding answer = answers.get(holder);
            boolean diskFailed =
                    answer == null ? lost.contains(holder) : answer.damaged().contains(tail);
            failed += diskFailed ? 1 : 0;
            doubtful += answer == null || diskFailed || answer.incarnation() != holder.incarnation() ? 1 : 0;
            allSpoke &= answer != null || diskFailed;
        }
        return isSealed() && (doubtful < Placements.QUORUM || (allSpoke && failed < Placements.QUORUM));
    }

    /** The offsets below the tail that this broker alone is known to hold. */
    Ranges onlyOn(Holder holder) {
        Ranges alone = Ranges.of(0, tail());
        for (Map.Entry<Holder, SealSegment.Holding> other : answers.entrySet()) {
            if (!other.getKey().equals(holder)) {
                alone = alone.minus(other.getValue().held());
            }
        }
        return alone;
    }

    boolean needsRepair() {
        return answers.keySet().stream().anyMatch(holder -> !onlyOn(holder).isEmpty());
    }
}
