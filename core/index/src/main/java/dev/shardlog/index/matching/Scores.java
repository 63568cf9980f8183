package dev.shardlog.index.matching;

import java.io.IOException;
import java.util.Arrays;
import org.apache.lucene.util.ArrayUtil;

/** Gathers the scores that several clauses give the matches of a window. As in Lucene, it adds in doubles. */
final class Scores {
    private float[] part = new float[0];
    private double[] sums = new double[0];
    private float[] greatest = new float[0];

    void begin(Window matches) {
        matches.docs();
        int size = matches.size();
        part = ArrayUtil.grow(part, size);
        sums = ArrayUtil.grow(sums, size);
        greatest = ArrayUtil.grow(greatest, size);
        Arrays.fill(sums, 0, size, 0);
        Arrays.fill(greatest, 0, size, 0);
    }

    /** @param required whether it is known to match them all */
    void add(Window matches, Matcher clause, boolean required) throws IOException {
        Window its = matches.spare().set(matches);
        if (!required) {
            clause.retain(its);
        }
        int[] some = its.docs();
        int size = its.size();
        if (size == 0) {
            return;
        }
        clause.score(its, part);
        int[] all = matches.docs();
        for (int i = 0, place = 0; i < size; i++, place++) {
            while (all[place] != some[i]) {
                place++;
            }
            sums[place] += part[i];
            greatest[place] = part[i] > greatest[place] ? part[i] : greatest[place];
        }
    }

    double sum(int place) {
        return sums[place];
    }

    float greatest(int place) {
        return greatest[place];
    }
}
