package dev.shardlog.index.columns;

import java.util.Arrays;
import java.util.List;

/** One thread's reader of each document's grade on a {@link Scale}, as it was at the instant of a view. */
public final class Sketch {
    private static final int BATCH = 512;

    private final Scale scale;
    private final char[] grades;
    private final Undo undo;

    Sketch(Scale scale, char[] grades, Undo undo) {
        this.scale = scale;
        this.grades = grades;
        this.undo = undo;
    }

    public Scale scale() {
        return scale;
    }

    /** Gives the grades of one or more rising documents. */
    public void read(int[] docs, int from, int count, int[] into) {
        for (int i = 0; i < count; i++) {
            into[i] = grades[docs[from + i]];
        }

        List<OldValues> patches = undo.afterReading();
        for (int patch = 0; patch < patches.size(); patch++) {
            int[] changed = patches.get(patch).docs();
            for (int i = DocSet.seek(changed, 0, changed.length, docs[from]);
                    i < changed.length && changed[i] <= docs[from + count - 1];
                    i++) {
                int place = Arrays.binarySearch(docs, from, from + count, changed[i]);
                if (place >= 0) {
                    into[place - from] = Scale.CHANGED;
                }
            }
        }
    }

    /** Removes from a rising list the documents that surely have a value outside a range, and returns how many are left. */
    public int narrow(int[] docs, int count, long least, long greatest) {
        int low = scale.gradeOf(least);
        int high = scale.gradeOf(greatest);
        Entries scratch = Entries.borrow();
        scratch.reserve(BATCH);
        int[] found = scratch.docs;

        int kept = 0;
        for (int from = 0; from < count; from += BATCH) {
            int size = Math.min(BATCH, count - from);
            read(docs, from, size, found);
            for (int i = 0; i < size; i++) {
                int grade = found[i];
                docs[kept] = docs[from + i];
                kept += (~((grade - low) | (high - grade)) | (grade - Scale.LOWEST)) >>> 31;
            }
        }
        scratch.giveBack();
        return kept;
    }
}
