package dev.shardlog.index.matching;

import java.io.IOException;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One thread's pass of a clause over a segment. Windows come in rising order, and each may be asked about several times.
 * Dead documents match like any others. Unless it says otherwise, every match scores 0.
 */
public abstract class Matcher {
    /** What it takes to decide on one document, cheapest first. */
    public enum Effort {
        BIT,
        COLUMN,
        LUCENE
    }

    public abstract Effort effort();

    /** About how many documents {@link #addTo} visits in the whole segment. Past {@code enough}, it need not be exact. */
    public abstract long cost(long enough) throws IOException;

    /** A document before which, from this one on, nothing matches. It is asked between windows. */
    public abstract int next(int doc) throws IOException;

    public abstract void addTo(Window window) throws IOException;

    public abstract void retain(Window window) throws IOException;

    public final boolean matches(int doc, SearchedSegment segment) throws IOException {
        Window one = new Window().only(doc, segment.maxDoc());
        retain(one);
        return !one.isEmpty();
    }

    /** A matcher of bits alone that has all its matches, if there is one. */
    @Nullable
    Matcher approximation() {
        return effort() == Effort.BIT ? this : null;
    }

    /** Scores a window of matches, in the order of its list. */
    public void score(Window matches, float[] scores) throws IOException {
        Arrays.fill(scores, 0, matches.size(), bestScore());
    }

    /**
     * Adds its scores to the sums of a listed window, for the documents there that it matches.
     *
     * @param required whether it is known to match them all
     */
    void addScoresTo(Scores sums, Window matches, boolean required) throws IOException {
        Window its = matches.spare().set(matches);
        if (!required) {
            retain(its);
        }
        int[] docs = its.docs();
        int size = its.size();
        if (size > 0) {
            score(its, sums.part());
            sums.addFor(docs, size);
        }
    }

    /** No match scores higher. */
    public float bestScore() throws IOException {
        return 0;
    }

    /** Tells what it can add to a score, and where. */
    void describe(MaxScoreFilter rivals) throws IOException {
        rivals.add(this, bestScore());
    }

    /** What finds the documents that may reach a score. */
    public ScoreFilter rivals() throws IOException {
        MaxScoreFilter rivals = new MaxScoreFilter();
        describe(rivals);
        return rivals;
    }

    static Effort effortOf(List<Matcher> matchers) {
        Effort most = Effort.BIT;
        for (Matcher matcher : matchers) {
            most = matcher.effort().compareTo(most) > 0 ? matcher.effort() : most;
        }
        return most;
    }
}
