package dev.shardlog.index.columns;

import java.io.IOException;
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

    /** Keeps some of a rising list, and returns how many. */
    interface Check {
        int keep(int[] docs, int count) throws IOException;
    }

    /** Keeps the documents of a rising list that have a value in a range. Only those whose grade has one of its ends need the check. */
    int select(int[] docs, int count, long least, long greatest, Check check) throws IOException {
        int low = scale.gradeOf(least);
        int high = scale.gradeOf(greatest);
        Entries scratch = Entries.borrow();
        scratch.reserve(BATCH);
        int[] found = scratch.docs;
        int kept = 0;
        for (int from = 0; from < count; from += BATCH) {
            int size = Math.min(BATCH, count - from);
            read(docs, from, size, found);
            int first = kept;
            int unsure = 0;
            for (int i = 0; i < size; i++) {
                int grade = found[i];
                int doc = docs[from + i];
                boolean open = grade == low || grade == high || grade == Scale.CHANGED;
                docs[kept] = doc;
                kept += ((low - grade) & (grade - high)) >>> 31;
                if (open) {
                    found[unsure++] = doc;
                }
            }
            if (unsure > 0) {
                kept = merge(docs, first, kept, found, check.keep(found, unsure));
            }
        }
        scratch.giveBack();
        return kept;
    }

    /** Adds some to the rising stretch at the end of a list, and returns its new end. */
    private static int merge(int[] docs, int first, int end, int[] more, int count) {
        for (int own = end - 1, other = count - 1; other >= 0; ) {
            docs[own + other + 1] = own >= first && docs[own] > more[other] ? docs[own--] : more[other--];
        }
        return end + count;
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
