package dev.shardlog.index.aggregations;

import dev.shardlog.index.columns.Scale;
import dev.shardlog.index.columns.Sketch;
import java.util.Arrays;

/**
 * Finds a document's step in a histogram from its grade. Only the grades that lie across an edge leave it unknown.
 *
 * @param byGrade 0 until a grade is met, and then its code plus 1. It serves all segments with the same scale
 */
record StepShortcut(NumberGrouping steps, Sketch sketch, char[] byGrade) implements Shortcut.Single {
    @Override
    public void codesOf(int[] docs, int from, int count, int[] codes) {
        sketch.read(docs, from, count, codes);
        // A loop that calls nothing is compiled far better.
        for (int done = translate(codes, 0, count); done < count; done = translate(codes, done, count)) {
            meet(codes[done]);
        }
    }

    /** Replaces grades by their codes, and stops at the first that has not been met. */
    private int translate(int[] codes, int from, int to) {
        for (int i = from; i < to; i++) {
            int code = byGrade[codes[i]];
            if (code == 0) {
                return i;
            }
            codes[i] = code - 1;
        }
        return to;
    }

    private void meet(int grade) {
        byGrade[grade] = (char) (1 + (grade == Scale.EMPTY ? NONE : UNKNOWN));
        if (!isClosed(grade)) {
            return;
        }
        long key = steps.keyOfNumber(sketch.scale().leastOf(grade));
        int code = reaches(key, grade, 1) ? FIRST + steps.bucketOfKey(key) : UNKNOWN;
        if (code != UNKNOWN && code < Character.MAX_VALUE) {
            Arrays.fill(byGrade, furthest(key, grade, -1), furthest(key, grade, 1) + 1, (char) (1 + code));
        }
    }

    /** The last grade, in one direction, that lies wholly in the same step. */
    private int furthest(long key, int from, int direction) {
        int grade = from;
        int stride = 1;
        for (; reaches(key, grade + direction * stride, direction); stride *= 2) {
            grade += direction * stride;
        }
        for (stride /= 2; stride > 0; stride /= 2) {
            grade += reaches(key, grade + direction * stride, direction) ? direction * stride : 0;
        }
        return grade;
    }

    /** Whether a step has the far end of a grade. */
    private boolean reaches(long key, int grade, int direction) {
        Scale scale = sketch.scale();
        return isClosed(grade)
                && steps.keyOfNumber(direction > 0 ? scale.greatestOf(grade) : scale.leastOf(grade)) == key;
    }

    private static boolean isClosed(int grade) {
        return grade > Scale.LOWEST && grade < Scale.HIGHEST;
    }
}
