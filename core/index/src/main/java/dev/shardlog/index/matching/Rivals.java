package dev.shardlog.index.matching;

import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import org.apache.lucene.util.ArrayUtil;
import org.jspecify.annotations.Nullable;

/**
 * Finds the documents that may reach a score, 64 at a time, from the most that each term can add. Such a document has a
 * term that is enough alone. Or it has as many terms as it takes of the best, one of which is <b>essential</b>: not among the
 * weakest, which all together fall short.
 */
final class Rivals implements ScoreFilter {
    /** Counting further costs more than it rules out. */
    private static final int MOST_NEEDED = 5;

    /** Sums of floats are rounded, and a document that ties may still win. */
    private static final double MARGIN = 1 - 1e-5;

    /** @param repeated the few of its documents where it can add more, up to {@code most} */
    private record Part(Matcher docs, float usual, @Nullable Matcher repeated, float most) {}

    private final List<Part> parts = new ArrayList<>();
    private final long[][] atLeast = new long[MOST_NEEDED][0];
    private double everywhere;
    private boolean sorted;

    void add(Matcher docs, float most) {
        add(docs, most, null, most);
    }

    void add(Matcher docs, float usual, @Nullable Matcher repeated, float most) {
        if (docs.effort() != Matcher.Effort.BIT) {
            everywhere += most;
        } else if (most > 0) {
            parts.add(new Part(docs, usual, repeated, most));
        }
    }

    @Override
    public void retain(Window window, double score) throws IOException {
        double needed = score * MARGIN - everywhere;
        if (!(needed > 0)) {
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
        findAmongWeak(rivals, weak, needed);
        for (int i = 0; i < parts.size(); i++) {
            Part part = parts.get(i);
            if (i >= weak) {
                part.docs().addTo(rivals);
            } else if (part.repeated() != null) {
                part.repeated().addTo(rivals);
            }
        }
        window.retain(rivals);
    }

    private void findAmongWeak(Window rivals, int weak, double needed) throws IOException {
        int essential = 0;
        for (double sum = 0; essential < weak && (sum += parts.get(essential).usual()) < needed; ) {
            essential++;
        }
        if (essential == weak) {
            return;
        }
        int terms = 0;
        for (double sum = 0; sum < needed && terms < Math.min(weak, MOST_NEEDED); terms++) {
            sum += parts.get(weak - 1 - terms).usual();
        }
        int words = rivals.wordCount();
        for (int count = 0; count < terms; count++) {
            atLeast[count] = ArrayUtil.growNoCopy(atLeast[count], words);
            Arrays.fill(atLeast[count], 0, words, 0);
        }
        for (int i = weak - 1; i >= 0; i--) {
            Window docs = rivals.spare();
            parts.get(i).docs().addTo(docs);
            long[] bits = docs.words();
            for (int count = Math.min(terms, weak - i) - 1; count > 0; count--) {
                carry(atLeast[count - 1], bits, atLeast[count], words);
            }
            // The essential ones come first, so only documents that have one of them are counted at all.
            if (i >= essential) {
                carry(bits, bits, atLeast[0], words);
            }
        }
        System.arraycopy(atLeast[terms - 1], 0, rivals.words(), 0, words);
    }

    private static void carry(long[] fewer, long[] bits, long[] more, int words) {
        for (int i = 0; i < words; i++) {
            more[i] |= fewer[i] & bits[i];
        }
    }
}
