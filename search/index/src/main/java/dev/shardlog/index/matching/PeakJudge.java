package dev.shardlog.index.matching;

import java.util.List;
import org.apache.lucene.internal.hppc.IntArrayList;
import org.apache.lucene.util.ArrayUtil;

/**
 * Finds the {@link Peaks} of a window that may reach a score: by their own, and the most that the other terms of that very document add.
 * Its work grows with the peaks, and not with the window.
 *
 * <p>A document is judged for the best term that it is a peak of. So a better term adds no more than its usual score, and a listed one
 * nothing. The terms go from the weakest on, and each listed one leaves its best score in a table for the next. The others are looked up
 * in their bitsets.
 */
final class PeakJudge {
    private static final int FULL = 0xFF;

    /** The score that is needed is this many units, so a full byte is enough by itself. */
    private static final int UNITS_NEEDED = FULL - 1;

    private static final ThreadLocal<PeakJudge> OF_THREAD = ThreadLocal.withInitial(PeakJudge::new);

    /** Units, rounded up, by a document's distance from the base. It has only zeros between windows. */
    private final byte[] table = new byte[Window.MOST_DOCS];

    private final IntArrayList found = new IntArrayList();
    private double[] others = new double[0];

    static PeakJudge ofThread() {
        return OF_THREAD.get();
    }

    /**
     * @param terms the best first
     * @param turns so many of the first are judged, and their cursors are at the window
     * @param plain the documents of the parts that are no terms, which together add at most {@code mostOfPlain}
     * @param rivals an empty window
     */
    void findRivals(List<TermScorer> terms, int turns, Window plain, double mostOfPlain, double needed, Window rivals) {
        int base = rivals.base();
        double unit = needed / UNITS_NEEDED;
        found.clear();
        for (int turn = terms.size() - 1; turn >= 0; turn--) {
            TermScorer term = terms.get(turn);
            if (turn < turns && term.peaks().from < term.peaks().to) {
                PeakCursor peaks = term.peaks();
                readTable(peaks, base, unit);
                addMarked(peaks, terms, turn);
                if (mostOfPlain > 0) {
                    add(peaks, plain.words(), base, mostOfPlain);
                }
                peaks.addRivals(others, needed, found);
            }
            if (turn > 0 && term.bits() == null && (turn < turns || term.peaks().moveTo(rivals))) {
                note(term.peaks(), base, (int) Math.min(FULL, Math.ceil(term.bestScore() / unit)));
            }
        }
        for (int turn = 1; turn < terms.size(); turn++) {
            if (terms.get(turn).bits() == null) {
                forget(terms.get(turn).peaks(), base);
            }
        }
        rivals.setUnordered(found.buffer, found.size());
    }

    private void readTable(PeakCursor peaks, int base, double unit) {
        others = ArrayUtil.grow(others, peaks.to - peaks.from);
        double[] sums = others;
        int[] docs = peaks.docs;
        for (int from = peaks.from, to = peaks.to, i = from; i < to; i++) {
            sums[i - from] = unit * (table[docs[i] - base] & FULL);
        }
    }

    private void addMarked(PeakCursor peaks, List<TermScorer> terms, int turn) {
        for (int place = 0; place < terms.size(); place++) {
            TermScorer other = terms.get(place);
            long[] bits = other.bits();
            if (bits != null && place != turn) {
                add(peaks, bits, 0, place < turn ? other.peaks().usualScore : other.bestScore());
            }
        }
    }

    /** Adds a score for the peaks that a bitset has, with no branch to mispredict. Its first bit stands for {@code first}. */
    private void add(PeakCursor peaks, long[] words, int first, double most) {
        double[] sums = others;
        int[] docs = peaks.docs;
        long score = Double.doubleToRawLongBits(most);
        for (int from = peaks.from, to = peaks.to, i = from; i < to; i++) {
            sums[i - from] += Double.longBitsToDouble(score & -((words[(docs[i] - first) >> 6] >>> docs[i]) & 1));
        }
    }

    private void note(PeakCursor peaks, int base, int units) {
        int[] docs = peaks.docs;
        for (int i = peaks.from, to = peaks.to; i < to; i++) {
            table[docs[i] - base] = (byte) Math.min(FULL, (table[docs[i] - base] & FULL) + units);
        }
    }

    private void forget(PeakCursor peaks, int base) {
        int[] docs = peaks.docs;
        for (int i = peaks.from, to = peaks.to; i < to; i++) {
            table[docs[i] - base] = 0;
        }
    }
}
