package dev.shardlog.documents.mapping;

import dev.shardlog.runtime.Failure;

/** Bounds what the patterns of one request cost, in however many lists they come. */
public final class PatternBudget {
    private static final int MOST_PATTERNS = 4096;
    private static final int MOST_TRIES = 2_000_000;

    private long patterns;
    private long tries;

    /** Call it for each list, before its patterns are tried on this many names. */
    public void spend(long morePatterns, long names) {
        patterns += morePatterns;
        tries += morePatterns * names;
        if (patterns > MOST_PATTERNS || tries > MOST_TRIES) {
            throw Failure.invalid("a request may have at most " + MOST_PATTERNS
                    + " patterns of names, and may try one on a name " + MOST_TRIES + " times");
        }
    }
}
