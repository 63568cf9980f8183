package dev.shardlog.index.matching;

import java.io.IOException;
import java.util.Arrays;
import org.apache.lucene.util.ArrayUtil;

/** Gathers the scores that several clauses give the matches of a window. As in Lucene, it adds in doubles. */
final class Scores {
    private final Window matches;

    /** Each match's place in the window's list, by its distance from the base. */
    private char[] places = new char[0];

    private boolean placed;
    private float[] part = new float[0];
    private double[] sums = new double[0];
    private float[] greatest = new float[0];
    private int[] parts = new int[0];

    Scores(Window matches) {
        this.matches = matches;
    }

    Scores begin() {
        var _ = matches.docs();
        int size = matches.size();
        part = ArrayUtil.grow(part, size);
        sums = ArrayUtil.grow(sums, size);
        greatest = ArrayUtil.grow(greatest, size);
        parts = ArrayUtil.grow(parts, size);
        Arrays.fill(parts, 0, size, 0);
        Arrays.fill(sums, 0, size, 0);
        Arrays.fill(greatest, 0, size, 0);
        placed = false;
        return this;
    }

    /** Replaces some of the matches by their places. */
    private void place(int[] some, int count) {
        int base = matches.base();
        if (!placed) {
            int[] docs = matches.docs();
            places = ArrayUtil.grow(places, matches.end() - base);
            for (int i = 0, size = matches.size(); i < size; i++) {
                places[docs[i] - base] = (char) i;
            }
            placed = true;
        }
        for (int i = 0; i < count; i++) {
            some[i] = places[some[i] - base];
        }
    }

    /** Adds 1 for each match that a clause has too. */
    void count(Matcher clause) throws IOException {
        Window its = matches.spare().set(matches);
        clause.retain(its);
        int[] found = its.docs();
        int size = its.size();
        place(found, size);
        for (int i = 0; i < size; i++) {
            sums[found[i]]++;
        }
    }

    /** @param required whether it is known to match them all */
    void add(Matcher clause, boolean required) throws IOException {
        clause.addScoresTo(this, matches, required);
    }

    /** Where one clause puts its scores, before it has them added. */
    float[] part() {
        return part;
    }

    /** Adds the {@link #part} for these documents, which it overwrites. */
    void addFor(int[] docs, int count) {
        place(docs, count);
        addAt(docs, count);
    }

    /** Adds the {@link #part} at these places. */
    void addAt(int[] some, int count) {
        for (int i = 0; i < count; i++) {
            int place = some[i];
            sums[place] += part[i];
            greatest[place] = Math.max(greatest[place], part[i]);
            parts[place]++;
        }
    }

    long bytes() {
        return 2L * places.length + 4L * part.length + 8L * sums.length + 4L * (greatest.length + parts.length);
    }

    double sum(int place) {
        return sums[place];
    }

    /** How many clauses have scored it. */
    int parts(int place) {
        return parts[place];
    }

    float greatest(int place) {
        return greatest[place];
    }
}
