package dev.shardlog.index.analysis;

import dev.shardlog.runtime.Failure;
import java.io.IOException;
import org.apache.lucene.util.IOSupplier;

/**
 * Counts the steps that one thread's analysers take, and stops a text that costs out of proportion to its length. A step is about
 * one look at one character. No clock is read, so every replica stops at the same word.
 */
public final class WorkMeter {
    /** For one text, and for all those of a document. */
    public static final long MOST_STEPS = 400_000_000;

    private static final int STEPS_PER_CHAR = 1024;
    private static final int STEPS_PER_GROWN_WORD = 256;
    private static final ThreadLocal<WorkMeter> OF_THREAD = ThreadLocal.withInitial(WorkMeter::new);

    private long steps;
    private long limit;

    private WorkMeter() {}

    public static WorkMeter ofThread() {
        return OF_THREAD.get();
    }

    /** Since the thread began. */
    public long steps() {
        return steps;
    }

    /** @param freeSteps what even the shortest text may take */
    void begin(int chars, int growth, long freeSteps) {
        limit = steps
                + Math.min(MOST_STEPS, freeSteps + (chars + 1L) * (STEPS_PER_CHAR + STEPS_PER_GROWN_WORD * growth));
    }

    /** Building an analyser must not count for the document that happens to need it first. */
    <T> T uncounted(IOSupplier<T> work) throws IOException {
        long before = steps;
        try {
            return work.get();
        } finally {
            steps = before;
        }
    }

    void spend(long more) {
        steps += more;
        if (steps > limit) {
            throw Failure.invalid("analysing the text takes too many steps for its length");
        }
    }
}
