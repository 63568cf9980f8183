package dev.shardlog.index.matching;

import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.function.ToDoubleFunction;
import org.jspecify.annotations.Nullable;

/**
 * Finds the documents that may reach a score, 64 at a time, from the most that each term can add. Outside the terms'
 * {@link Peaks}, such a document has a term that is enough alone. Or it has as many terms as it takes of the best, one of
 * which is <b>essential</b>: not among the weakest, which all together fall short. At a peak, it has that term and another,
 * unless that is enough alone.
 */
final class MaxScoreFilter implements ScoreFilter {
    /** Counting further costs more than it rules out. */
    private static final int MOST_NEEDED = 5;

    /** Sums of floats are rounded, and a document that ties may still win. */
    private static final double MARGIN = 1 - 1e-5;

    /** @param peaks the few of its documents where it can add more than {@code usual}, up to {@code most} */
    private record Part(Matcher docs, float usual, @Nullable Matcher peaks, float most) {}

    private final List<Part> parts = new ArrayList<>();
    private double everywhere;
    private double mostOfAll;
    private boolean sorted;

    void add(Matcher clause, float most) {
        add(clause, most, null, most);
    }

    void add(Matcher clause, float usual, @Nullable Matcher peaks, float most) {
        Matcher docs = clause.approximation();
        if (docs == null) {
            everywhere += most;
        } else if (most > 0) {
            parts.add(new Part(docs, usual, peaks, most));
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
            parts.sort(Comparator.comparingDouble(Part::usual));
            sorted = true;
        }
        int weak = 0;
        while (weak < parts.size() && parts.get(weak).usual() < needed) {
            weak++;
        }
        Window rivals = window.spare();
        if (weak > 1) {
            findByCounting(rivals, weak, needed);
        }
        for (int i = 0; i < parts.size(); i++) {
            Part part = parts.get(i);
            if (i >= weak) {
                part.docs().addTo(rivals);
            } else if (part.peaks() != null && part.most() >= needed) {
                part.peaks().addTo(rivals);
            }
        }
        window.retain(rivals);
    }

    private void findByCounting(Window rivals, int weak, double needed) throws IOException {
        int essential = 0;
        for (double sum = 0; essential < weak && (sum += parts.get(essential).usual()) < needed; ) {
            essential++;
        }
        int terms = essential == weak ? 0 : fewestReaching(needed, weak, Part::usual);
        double mostOfWeak = 0;
        boolean anyPeaks = false;
        for (int i = 0; i < weak; i++) {
            mostOfWeak += parts.get(i).most();
            anyPeaks |= parts.get(i).peaks() != null;
        }
        int termsAtPeak = anyPeaks && mostOfWeak >= needed ? fewestReaching(needed, weak, Part::most) : 0;
        if (terms > essential && terms <= termsAtPeak) {
            // So many terms always include an essential one, and so the first count finds those at peaks too.
            termsAtPeak = 0;
        }
        if (terms + termsAtPeak == 0) {
            return;
        }
        // The first count starts from an essential term.
        Overlaps usual = new Overlaps(rivals, terms, weak);
        Overlaps any = new Overlaps(usual.enough(), termsAtPeak, weak);
        Window last = any.enough();
        for (int i = weak - 1; i >= 0; i--) {
            Window docs = last.spare();
            parts.get(i).docs().addTo(docs);
            usual.add(docs, i >= essential);
            any.add(docs, true);
        }
        if (terms > 0) {
            rivals.set(usual.enough());
        }
        if (termsAtPeak == 0) {
            return;
        }

        Window peaks = last.spare();
        for (int i = 0; i < weak; i++) {
            Matcher some = parts.get(i).peaks();
            if (some != null) {
                some.addTo(peaks);
            }
        }
        Overlaps.carry(last.words(), peaks.words(), rivals.words(), rivals.wordCount());
    }

    /** How many of the weak parts it takes, at least. Each alone is dealt with apart, so that is two or more. */
    private int fewestReaching(double needed, int weak, ToDoubleFunction<Part> bound) {
        double[] bounds = new double[weak];
        Arrays.setAll(bounds, i -> bound.applyAsDouble(parts.get(i)));
        Arrays.sort(bounds);
        int terms = 0;
        for (double sum = 0; terms < 2 || (sum < needed && terms < Math.min(weak, MOST_NEEDED)); terms++) {
            sum += bounds[weak - 1 - terms];
        }
        return terms;
    }
}
