package dev.shardlog.broker;

import dev.shardlog.broker.store.OffsetSet;
import dev.shardlog.loglet.Placement.Holder;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;

/**
 * What some of a segment's brokers said when they were sealed, and what follows from it.
 *
 * @param lost the holders that an operator has declared lost
 * @param givenUp those that were declared lost, and have joined again since
 */
record Evidence(
        List<Holder> holders, Map<Holder, SealSegment.Holding> answers, List<Holder> lost, List<Holder> givenUp) {
    /** What a broker that was written to can say of the block at the tail, which none of them offers. */
    private enum Witness {
        /** It has run since the segment began, and has found no damage there. */
        NEVER_HAD("never had it"),
        /** The same, but the others may have gone on without it. */
        FELL_BEHIND("never had it, and was paused, cut off or slow at the time"),
        /** It shows no sign of a loss, but may have an old disk. */
        RESTARTED("has restarted, so it may have had it"),
        SILENT("does not answer"),
        LOST("is lost"),
        EMPTIED("came back with an empty disk"),
        REPLACED("was declared lost, and came back with an empty disk"),
        /** It holds later blocks, and began with damage that may have taken this one. */
        HAS_HOLE("has damage there"),
        HAD("had it, and has lost it to damage");

        final String words;

        Witness(String words) {
            this.words = words;
        }

        boolean hasFailed() {
            return this == LOST || this == EMPTIED || this == REPLACED || this == HAS_HOLE || this == HAD;
        }
    }

    /** Too few brokers are left unsealed to confirm anything new. A lost one confirms nothing either. */
    boolean isSealed() {
        return answers.size() + count(Witness.LOST) > holders.size() - Placements.QUORUM;
    }

    boolean isDead() {
        return answers.values().stream().anyMatch(SealSegment.Holding::dead);
    }

    /** The first offset that no answer offers. */
    long tail() {
        return answers.values().stream()
                .map(SealSegment.Holding::held)
                .reduce(OffsetSet.NONE, OffsetSet::plus)
                .reachFrom(0);
    }

    /**
     * Whether the segment can end at {@link #tail}. The block there was confirmed only if two brokers had it.
     *
     * <ol>
     *   <li>If at most one may have had it, there were no two.
     *   <li>Otherwise all must have spoken or be lost. A confirmed block survives the loss of one disk, so someone would
     *       have offered it. That proves nothing if two disks are known to have failed, or if one is known to have had
     *       the block: the other copy may be missing from an old disk, which nobody can detect.
     *   <li>If an operator has declared two brokers lost, whatever only they had is gone by that order. The segment ends
     *       where the third does, provided that it has run throughout, kept up, and shows no gap. That is no proof, so
     *       the new owner also asks who has seen more.
     * </ol>
     */
    boolean provesTail() {
        long doubtful = written().size() - count(Witness.NEVER_HAD) - count(Witness.FELL_BEHIND);
        long declared = count(Witness.LOST) + count(Witness.REPLACED);
        long failed = declared + count(Witness.EMPTIED) + count(Witness.HAS_HOLE);
        return isSealed()
                && (doubtful < Placements.QUORUM
                        || (count(Witness.SILENT) + count(Witness.HAD) == 0 && failed < Placements.QUORUM)
                        || (declared == doubtful && count(Witness.NEVER_HAD) > 0 && !hasHole()));
    }

    /** What each broker says of the block at the tail, for an operator. */
    String testimony() {
        return written().stream()
                .map(holder -> holder.name() + " " + witness(holder).words)
                .collect(Collectors.joining("; "));
    }

    /** What an operator can do when all have spoken, and the tail is not proved. */
    String remedy() {
        List<String> doubted = written().stream()
                .filter(holder -> witness(holder).hasFailed())
                .map(Holder::name)
                .toList();
        return count(Witness.HAD) == 1 && doubted.size() == 1
                ? "If the brokers that have restarted run on their own, latest disks, it never was: then start "
                        + doubted.getFirst() + " on an empty data folder, and the shard goes on"
                : "Start one of its brokers on a disk that has it, or on the undamaged disk that it last ran with";
    }

    private List<Holder> written() {
        return holders.stream()
                .filter(holder -> holder.incarnation() != Placements.ABSENT)
                .toList();
    }

    private long count(Witness kind) {
        return written().stream().filter(holder -> witness(holder) == kind).count();
    }

    private boolean hasHole() {
        return answers.values().stream().anyMatch(answer -> answer.held().end() > tail());
    }

    private Witness witness(Holder holder) {
        SealSegment.Holding answer = answers.get(holder);
        if (answer == null) {
            return lost.contains(holder) ? Witness.LOST : Witness.SILENT;
        }
        if (answer.damaged().contains(tail())) {
            return Witness.HAD;
        }
        if (answer.incarnation() == holder.incarnation()) {
            return answer.keptUp() ? Witness.NEVER_HAD : Witness.FELL_BEHIND;
        }
        if (isEmptiedSince(holder.incarnation(), answer.runsSinceEmpty())) {
            return givenUp.contains(holder) ? Witness.REPLACED : Witness.EMPTIED;
        }
        return answer.unsureFrom() <= tail() && answer.held().end() > tail() ? Witness.HAS_HOLE : Witness.RESTARTED;
    }

    static boolean isEmptiedSince(long run, List<Long> runsSinceEmpty) {
        return !runsSinceEmpty.isEmpty() && !runsSinceEmpty.contains(run);
    }

    /** The offsets below the tail that this broker alone is known to hold. */
    OffsetSet onlyOn(Holder holder) {
        OffsetSet alone = OffsetSet.of(0, tail());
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
