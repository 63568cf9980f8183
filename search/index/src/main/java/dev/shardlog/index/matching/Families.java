package dev.shardlog.index.matching;

import dev.shardlog.index.columns.DocSet;
import java.io.IOException;

/** Goes through the children of any rising parents, a batch of whole families at a time. */
final class Families {
    private static final int BATCH = 256;
    private static final ThreadLocal<Families> OF_THREAD = ThreadLocal.withInitial(Families::new);

    /** Takes the children that meet the conditions, of the parents between two places. */
    interface Taker {
        void take(int from, int to, int[] children, int count) throws IOException;
    }

    private final Window window = new Window();
    private final int[] starts = new int[BATCH];
    private final int[] ends = new int[BATCH];

    private Families() {}

    /** The taker may overwrite the parents that it has been given, and must not call this. */
    static void visit(Join join, int[] parents, int count, Conditions conditions, Taker taker) throws IOException {
        Families families = OF_THREAD.get();
        try {
            for (int from = 0; from < count; ) {
                int to = families.list(join, parents, from, Math.min(count, from + BATCH));
                Window children = families.window;
                conditions.retain(children, join.children());
                taker.take(from, to, children.docs(), children.size());
                from = to;
            }
        } finally {
            families.window.shrink();
        }
    }

    /** Puts the children of the first of some parents in the window, and returns where those parents end. */
    private int list(Join join, int[] parents, int from, int to) {
        // No branch here depends on what is read, so the misses in the processor's cache overlap.
        for (int i = from; i < to; i++) {
            starts[i - from] = join.startOf(parents[i]);
            ends[i - from] = join.endOf(parents[i]);
        }
        int taken = 0;
        int size = 0;
        for (; taken < to - from && size < Stretches.DOCS; taken++) {
            size += ends[taken] - starts[taken];
        }
        int[] children = window.reset(starts[0] & -Long.SIZE, ends[taken - 1]).overwrittenDocs(size);
        for (int i = 0, at = 0; i < taken; i++) {
            for (int child = starts[i]; child < ends[i]; child++) {
                children[at++] = child;
            }
        }
        return from + taken;
    }

    /** Keeps the parents that have a child which meets some conditions. */
    static void retain(Window parents, Join join, Conditions conditions) throws IOException {
        int[] docs = parents.docs();
        int[] kept = {0};
        visit(join, docs, parents.size(), conditions, (from, to, children, count) -> {
            for (int i = from, next = 0; i < to && next < count; i++) {
                int end = join.endOf(docs[i]);
                if (children[next] < end) {
                    docs[kept[0]++] = docs[i];
                    next = DocSet.gallop(children, next, count, end);
                }
            }
        });
        parents.truncate(kept[0]);
    }
}
