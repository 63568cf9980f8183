package dev.shardlog.index.aggregations;

import dev.shardlog.index.matching.Window;
import java.lang.invoke.VarHandle;
import java.util.Arrays;
import org.apache.lucene.internal.hppc.IntArrayList;
import org.jspecify.annotations.Nullable;

/** One thread's reader of one segment's {@link TermRows}, which adds them to each facet's counts. */
final class RowReader {
    /** All of a batch's rows are fetched before any is counted, so that the waits for memory overlap. */
    private static final int BATCH = 256;

    private static final ThreadLocal<long[][]> SCRATCH = ThreadLocal.withInitial(() -> new long[0][]);

    final TermRows rows;

    /** The documents that it was given and could not count. Those of each call rise. */
    final IntArrayList unknown = new IntArrayList(0);

    private final RowLayout.Word[] words;
    private final long[][] gathered;
    private final @Nullable LateChanges late;

    /** @param late null unless the rows are live */
    RowReader(TermRows rows, @Nullable LateChanges late) {
        this.rows = rows;
        this.late = late;
        this.words = rows.layout.words;
        if (SCRATCH.get().length < words.length) {
            SCRATCH.set(new long[words.length][BATCH]);
        }
        this.gathered = SCRATCH.get();
    }

    /** @param times 1, or -1 to take them out of the counts */
    void count(int[] docs, int count, int times, Counts[] counts) {
        for (int from = 0; from < count; from += BATCH) {
            int size = Math.min(BATCH, count - from);
            for (int word = 0; word < words.length; word++) {
                rows.gather(words[word], docs, from, size, gathered[word]);
            }
            if (late != null) {
                forgetChanged(late, docs, from, size);
            }
            noteUnknown(docs, from, size);
            for (int word = 0; word < words.length; word++) {
                for (RowLayout.Slot slot : words[word].slots()) {
                    counts[slot.facet()].addCodes(gathered[word], size, slot.shift(), slot.mask(), times);
                }
            }
        }
    }

    /** The same for the documents of a whole segment's bits. */
    void count(long[] bits, int maxDoc, int times, Counts[] counts) {
        Window window = Window.ofThread();
        for (int base = 0; base < maxDoc; base = window.end()) {
            window.reset(base, (int) Math.min(maxDoc, (long) base + Window.MOST_DOCS));
            window.set(bits, base / Long.SIZE);
            count(window.docs(), window.size(), times, counts);
        }
    }

    private void forgetChanged(LateChanges changes, int[] docs, int from, int size) {
        VarHandle.acquireFence();
        changes.forEach(docs[from], docs[from + size - 1] + 1, doc -> {
            int place = Arrays.binarySearch(docs, from, from + size, doc);
            for (int word = 0; place >= 0 && word < words.length; word++) {
                gathered[word][place - from] = 0;
            }
        });
    }

    private void noteUnknown(int[] docs, int from, int size) {
        long[] first = gathered[0];
        long mask = words[0].slots()[0].mask();
        long signs = 0;
        for (int i = 0; i < size; i++) {
            signs |= (first[i] & mask) - 1;
        }
        for (int i = 0; signs < 0 && i < size; i++) {
            if ((first[i] & mask) == Counts.UNKNOWN) {
                unknown.add(docs[from + i]);
            }
        }
    }
}
