package dev.shardlog.index.matching;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Finds the documents that may reach a score, from the most that each part of a sum can add.
 *
 * <p>It goes through the terms' {@link Peaks} first, best term first. A peak is a rival if its own score is enough, or if it has other
 * parts, and would be enough with the most that those can add. Any other document is judged 64 at a time. It has a part that is enough
 * alone. Or it has as many parts as it takes of the best, one of which is <b>essential</b>: not among the weakest, which all together
 * fall short.
 */
final class MaxScoreFilter implements ScoreFilter {
    /** Counting further costs more than it rules out. */
    private static final int MOST_NEEDED = 5;

    /** Sums of floats are rounded, and a document that ties may still win. */
    private static final double MARGIN = 1 - 1e-5;

    private static final long[] NO_DOCS = new long[Window.MOST_DOCS / Long.SIZE];

    /** @param term null unless it has peaks */
    private record Part(Matcher docs, float most, @Nullable TermScorer term) {}

    private final List<Part> parts = new ArrayList<>();
    private double everywhere;
    private double mostOfAll;

    /** Best first, once they are all there. */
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
        long[] shared = null;
        // No document scores more, unless it is a peak of a term that has had its turn.
        double rest = mostOfAll;
        for (int i = 0; i < parts.size() && rest >= needed; i++) {
            Part part = parts.get(i);
            if (part.term != null) {
                if (shared == null) {
                    shared = parts.size() == 1
                            ? NO_DOCS
                            : overlapsOf(parts, parts.size(), rivals, needed).words();
                }
                double others = rest - part.most;
                part.term.addPeaks(rivals, needed, shared, needed - others);
                rest = others + part.term.usualScore();
            }
        }
        return rest >= needed;
    }

    private void addUsual(Window rivals, double needed) throws IOException {
        if (usual == null) {
            usual = new ArrayList<>();
            for (Part part : parts) {
                float most = part.term == null ? part.most : part.term.usualScore();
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
