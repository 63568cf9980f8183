package dev.shardlog.index.analysis;

import dev.shardlog.runtime.Failure;
import java.io.IOException;
import org.apache.lucene.util.IORunnable;
import org.apache.lucene.util.IOSupplier;

/**
 * Counts the steps that one thread's analysers take, and refuses a text that costs out of proportion to its length. A step is about
 * one look at one character. No clock is read, so every replica stops at the same word. Limits decide which writes are rejected,
 * so neither they nor what a part charges may change without new rules for the log.
 */
public final class WorkMeter {
    /** For one text, and for all those of a document. */
    public static final long MOST_STEPS = 400_000_000;

    public static final String TOO_MANY_STEPS =
            "analysing the document takes over " + MOST_STEPS + " steps, which is the limit";

    private static final int STEPS_PER_CHAR = 4096;
    private static final int STEPS_PER_GROWN_WORD = 256;

    /** One short word may stand for a thousand synonyms. */
    private static final int STEPS_PER_CHAR_WITH_SYNONYMS = 1 << 14;

    private static final int FREE_STEPS_WITH_SYNONYMS = 1 << 17;

    private static final int SHORT_TEXT_CHARS = 1 << 13;
    private static final int SHORT_TEXT_STEPS = 1 << 16;

    private static final ThreadLocal<WorkMeter> OF_THREAD = ThreadLocal.withInitial(WorkMeter::new);

    private long steps;
    private long limit;
    private long stepsBeforeText;
    private int textChars;
    private long ceiling = Long.MAX_VALUE;
    private long buildingSteps;

    private WorkMeter() {}

    public static WorkMeter ofThread() {
        return OF_THREAD.get();
    }

    /** Since the thread began. */
    public long steps() {
        return steps;
    }

    /** About what building analysers has taken since the thread began. It depends on a cache, so no verdict may rest on it. */
    public long buildingSteps() {
        return buildingSteps;
    }

    /** Runs work whose texts may take so many steps together. */
    public void within(long mostSteps, IORunnable work) throws IOException {
        ceiling = steps + mostSteps;
        try {
            work.run();
        } finally {
            ceiling = Long.MAX_VALUE;
        }
    }

    void begin(int chars, int growth, boolean synonyms) {
        long perChar =
                (synonyms ? STEPS_PER_CHAR_WITH_SYNONYMS : STEPS_PER_CHAR) + (long) STEPS_PER_GROWN_WORD * growth;
        long own = (synonyms ? FREE_STEPS_WITH_SYNONYMS : 0) + (chars + 1L) * perChar;
        limit = Math.min(ceiling, steps + Math.min(MOST_STEPS, own));
        stepsBeforeText = steps;
        textChars = chars;
    }

    /** Whether the last text, and all that has been made of it, was too short to leave large buffers behind. */
    boolean wasShortText() {
        return textChars <= SHORT_TEXT_CHARS && steps - stepsBeforeText <= SHORT_TEXT_STEPS;
    }

    /** For work on the words of a text that has ended. It counts for the document, whatever the text's length. */
    public void spendAfterText(long more) {
        limit = ceiling;
        spend(more);
    }

    /** Building an analyser must not count for the document that happens to need it first. */
    <T> T building(IOSupplier<T> work) throws IOException {
        long stepsBefore = steps;
        long ceilingBefore = ceiling;
        ceiling = Long.MAX_VALUE;
        try {
            return work.get();
        } finally {
            buildingSteps += steps - stepsBefore;
            steps = stepsBefore;
            ceiling = ceilingBefore;
        }
    }

    void spendOnBuilding(long more) {
        buildingSteps += more;
    }

    /** Call before the work where its size is known. Work that is refused is not counted past the limit. */
    void spend(long more) {
        steps += more;
        if (steps > limit) {
            steps = limit + 1;
            throw Failure.invalid(
                    limit == ceiling ? TOO_MANY_STEPS : "analysing the text takes too many steps for its length");
        }
    }
}
