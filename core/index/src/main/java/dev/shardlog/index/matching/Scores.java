package dev.shardlog.index.matching;

import java.io.IOException;
import java.util.Arrays;
import org.apache.lucene.util.ArrayUtil;

/** Gathers the scores that several clauses give the matches of a window. As in Lucene, it adds in doubles. */
final class Scores {
    private final Window matches;

    /** Each match's place in the window's list, by its distance from the base. */
    private char[] places = new char[0];

    private float[] part = new float[0];
    private double[] sums = new double[0];
    private float[] greatest = new float[0];

    Scores(Window matches) {
        this.matches = matches;
    }

    Scores begin() {
        int[] docs = matches.docs();
        int size = matches.size();
        places = ArrayUtil.grow(places, matches.end() - matches.base());
        part = ArrayUtil.grow(part, size);
        sums = ArrayUtil.grow(sums, size);
        greatest = ArrayUtil.grow(greatest, size);
        Arrays.fill(sums, 0, size, 0);
        Arrays.fill(greatest, 0, size, 0);
        for (int i = 0, base = matches.base(); i < size; i++) {
            places[docs[i] - base] = (char) i;
        }
        return this;
    }

    /** Adds 1 for each match that a clause has too. */
    void count(Matcher clause) throws IOException {
        Window its = matches.spare().set(matches);
        clause.retain(its);
        int[] docs = its.docs();
        for (int i = 0, size = its.size(), base = its.base(); i < size; i++) {
            sums[places[docs[i] - base]]++;
        }
    }

    /** @param required whether it is known to match them all */
    void add(Matcher clause, boolean required) throws IOException {
        Window its = matches.spare().set(matches);
        if (!required) {
            clause.retain(its);
        }
        int[] docs = its.docs();
        int size = its.size();
        if (size == 0) {
            return;
        }
        clause.score(its, part);
        for (int i = 0, base = its.base(); i < size; i++) {
            int place = places[docs[i] - base];
            sums[place] += part[i];
            greatest[place] = Math.max(greatest[place], part[i]);
        }
    }

    long bytes() {
        return 2L * places.length + 4L * part.length + 8L * sums.length + 4L * greatest.length;
    }

    double sum(int place) {
        return sums[place];
    }

    float greatest(int place) {
        return greatest[place];
    }
}
