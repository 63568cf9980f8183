package dev.shardlog.index.matching;

import java.io.IOException;
import org.apache.lucene.util.IOConsumer;

/**
 * Gathers rising documents of a segment into windows, and hands each on when it is complete. The windows are always cut at the same
 * places, so that a matcher which is asked by way of a {@link Join} never sees two that overlap in part.
 */
public final class Stretches {
    static final int DOCS = 1 << 14;

    private static final int BATCH = 256;

    private final Window window;
    private final int maxDoc;
    private final IOConsumer<Window> taker;
    private long[] words = {};
    private int base;
    private int end;

    /** @param window its spares are left to the taker */
    public Stretches(Window window, int maxDoc, IOConsumer<Window> taker) {
        this.window = window;
        this.maxDoc = maxDoc;
        this.taker = taker;
    }

    /** Makes a window the empty stretch that has a document. */
    static Window around(Window window, int doc, int maxDoc) {
        int base = doc & -DOCS;
        return window.reset(base, base + Math.min(DOCS, maxDoc - base));
    }

    /** Adds the documents from one to below another. They may have been added before, if they are of the same stretch. */
    public void add(int from, int to) throws IOException {
        for (int doc = from; doc < to; ) {
            if (doc >= end) {
                flush();
                words = around(window, doc, maxDoc).words();
                base = window.base();
                end = window.end();
            }
            int count = Math.min(to - doc, Long.SIZE - (doc & (Long.SIZE - 1)));
            words[(doc - base) >> 6] |= (-1L >>> -count) << doc;
            doc += count;
        }
    }

    /** Adds the children of some rising parents, or else the parents of some rising children. */
    public Stretches addAcross(Join join, boolean downward, int[] docs, int count) throws IOException {
        int[] starts = new int[Math.min(count, BATCH)];
        int[] ends = new int[starts.length];
        for (int done = 0; done < count; done += BATCH) {
            int size = Math.min(BATCH, count - done);
            // No branch here depends on what is read, so the misses in the processor's cache overlap.
            for (int i = 0; i < size; i++) {
                int doc = docs[done + i];
                starts[i] = downward ? join.startOf(doc) : join.parentOf(doc);
                ends[i] = downward ? join.endOf(doc) : starts[i] + 1;
            }
            for (int i = 0; i < size; i++) {
                if (starts[i] != Join.NONE) {
                    add(starts[i], ends[i]);
                }
            }
        }
        return this;
    }

    /** Hands on the last window. */
    public void flush() throws IOException {
        if (end > 0) {
            end = 0;
            taker.accept(window);
        }
    }
}
