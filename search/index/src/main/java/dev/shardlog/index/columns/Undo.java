package dev.shardlog.index.columns;

import java.lang.invoke.VarHandle;
import java.util.ArrayList;
import java.util.List;

/** One reader's account of what one array held at the instant of a view, where that has changed since. */
final class Undo {
    private final Object owner;
    private final List<OldValues> patches = new ArrayList<>();
    private Revision seen;

    Undo(Object owner, Revision view) {
        this.owner = owner;
        this.seen = view;
    }

    /**
     * Call it after reading the array. The writer links a revision before it writes, so the patches cover every change that
     * the reading can have met. They are oldest first, and the oldest that has a document is right.
     */
    List<OldValues> afterReading() {
        VarHandle.acquireFence();
        for (Revision next = seen.next; next != null; next = next.next) {
            seen = next;
            OldValues patch = next.replaced.get(owner);
            if (patch != null) {
                // Each is over twice as large as the next, so they stay few however long the view is held.
                while (!patches.isEmpty() && patches.getLast().docs().length <= 2 * patch.docs().length) {
                    patch = patches.removeLast().over(patch);
                }
                patches.add(patch);
            }
        }
        return patches;
    }
}
