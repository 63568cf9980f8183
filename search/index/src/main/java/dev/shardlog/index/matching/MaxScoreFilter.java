package dev.shardlog.index.matching;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Finds the documents that may reach a score, from the most that each part of a sum can add.
 *
 * <p>The {@link PeakJudge} goes through the peaks of the best terms first. Any other document is judged 64 at a time. It has a part that is enough
 * alone. Or it has as many parts as it takes of the best, one of which is <b>essential</b>: not among the weakest, which all together
 * fall short.
 */
final class MaxScoreFilter implements ScoreFilter {
    /** Counting further costs more than it rules out. */
    private static final int MOST_NEEDED = 5;

    /** Sums of floats are rounded, and a document that ties may still win. */
    private static final double MARGIN = 1 - 1e-5;

    /** @param term null unless it has peaks */
    private record Part(Matcher docs, float most, @Nullable TermScorer term) {}

    private final List<Part> parts = new ArrayList<>();
    private double everywhere;
    private double mostOfAll;

    /** The parts that have peaks. Both lists have the best first, once they are all there. */
    private final List<TermScorer> terms = new ArrayList<>();

    private boolean sorted;

    /** The parts as they are outside their peaks. Null until a score is so low that those matter. */
    private @Nullable List<Part> usual;

    void add(Matcher clause, float most) {
        add(clause, most, null);
    }

    void add(TermScorer term) {
        add(term, term.bestScore(), term);
    }

    private void add(Matcher clause, float most, @Nullable TermScorer term) {
        Matcher docs = clause.approximation();
        if (docs == null) {
            everywhere += most;
        } else if (most > 0) {
            parts.add(new Part(docs, most, term));
            mostOfAll += most;
        }
    }

    @Override
    public void retain(Window window, double score) throws IOException {
        double needed = score * MARGIN - everywhere;
        if (!(needed > 0)) {
            return;
        }
        if (needed > mostOfAll) {
            window.reset(window.base(), window.end());
            return;
        }
        if (!sorted) {
            parts.sort(MaxScoreFilter::bestFirst);
            for (Part part : parts) {
                if (part.term != null) {
                    terms.add(part.term);
                }
            }
            sorted = true;
        }
        Window rivals = window.spare();
        if (addPeaks(rivals, needed)) {
            addUsual(rivals, needed);
        }
        window.retain(rivals);
    }

    private static int bestFirst(Part one, Part other) {
        return Float.compare(other.most, one.most);
    }

    /** Returns whether a document that is no peak may be a rival too. */
    private boolean addPeaks(Window rivals, double needed) throws IOException {
        // No document scores more, unless it is a peak of a term that has had its turn.
        double rest = mostOfAll;
        int turns = 0;
        boolean any = false;
        for (; turns < terms.size() && rest >= needed; turns++) {
            TermScorer term = terms.get(turns);
            rest = rest - term.bestScore() + term.peaks().usualScore;
            any |= term.peaks().moveTo(rivals);
        }
        if (any) {
            Window plain = rivals.spare();
            double mostOfPlain = 0;
            for (Part part : parts) {
                if (part.term == null) {
                    part.docs.addTo(plain);
                    mostOfPlain += part.most;
                }
            }
            PeakJudge.ofThread().findRivals(terms, turns, plain, mostOfPlain, needed, rivals);
        }
        return rest >= needed;
    }

    private void addUsual(Window rivals, double needed) throws IOException {
        if (usual == null) {
            usual = new ArrayList<>();
            for (Part part : parts) {
                float most = part.term == null ? part.most : part.term.peaks().usualScore;
                if (most > 0) {
                    usual.add(new Part(part.docs, most, null));
                }
            }
            usual.sort(MaxScoreFilter::bestFirst);
        }
        int strong = 0;
        for (; strong < usual.size() && usual.get(strong).most >= needed; strong++) {
            usual.get(strong).docs.addTo(rivals);
        }
        List<Part> weak = usual.subList(strong, usual.size());
        int essential = weak.size();
        for (double sum = 0; essential > 0 && (sum += weak.get(essential - 1).most) < needed; ) {
            essential--;
        }
        if (essential > 0) {
            rivals.add(overlapsOf(weak, essential, rivals, needed));
        }
    }

    /**
     * The documents that have two of some parts at least, and as many as it takes of the best. It uses a window's spares.
     *
     * @param essential they must have one of so many of the first
     */
    private static Window overlapsOf(List<Part> some, int essential, Window window, double needed) throws IOException {
        int least = 0;
        for (double sum = 0; least < 2 || (sum < needed && least < Math.min(some.size(), MOST_NEEDED)); least++) {
            sum += some.get(least).most;
        }
        Overlaps overlaps = new Overlaps(window, least, some.size());
        for (int i = 0; i < some.size(); i++) {
            Window docs = overlaps.enough().spare();
            some.get(i).docs.addTo(docs);
            overlaps.add(docs, i < essential);
        }
        return overlaps.enough();
    }
}
