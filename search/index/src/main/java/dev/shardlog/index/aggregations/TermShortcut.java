package dev.shardlog.index.aggregations;

import dev.shardlog.index.columns.Entries;
import dev.shardlog.index.matching.SearchedSegment;
import java.io.IOException;
import java.lang.invoke.VarHandle;

/**
 * Remembers each document's bucket, for a keyword that has not changed and has at most one term in a document. Searches fill it
 * in as they go, so none waits for all of it. Any that race write the same codes.
 */
final class TermShortcut implements Shortcut.Single {
    /** Up to this many terms, a code takes two bytes. */
    static final int FEW_TERMS = 60_000;

    private record CacheKey(Object numbering, boolean wide) {}

    /** One of the two is empty. */
    private record Codes(char[] narrow, int[] wide) {}

    private final char[] narrow;
    private final int[] wide;

    /** Whether the dictionary has outgrown two bytes during this search. */
    private boolean outgrown;

    TermShortcut(SearchedSegment segment, TermDictionaries.TermDictionary dictionary, int terms) throws IOException {
        boolean many = Math.max(dictionary.size(), terms) > FEW_TERMS;
        int maxDoc = segment.maxDoc();
        Codes codes = segment.cached(
                new CacheKey(dictionary.numbering(), many),
                () -> new Codes(new char[many ? 0 : maxDoc], new int[many ? maxDoc : 0]),
                any -> (many ? 4L : 2L) * maxDoc);
        this.narrow = codes.narrow();
        this.wide = codes.wide();
    }

    @Override
    public void codesOf(int[] docs, int from, int count, int[] codes) {
        if (wide.length > 0) {
            for (int i = 0; i < count; i++) {
                codes[i] = wide[docs[from + i]];
            }
        } else {
            for (int i = 0; i < count; i++) {
                codes[i] = narrow[docs[from + i]];
            }
        }
        // Another thread may have learnt a code just now, and the dictionary must be seen to have its term.
        VarHandle.acquireFence();
    }

    @Override
    public void learn(Entries grouped) {
        VarHandle.releaseFence();
        for (int i = 0; i < grouped.size; i++) {
            int code = FIRST + (int) grouped.values[i];
            if (wide.length > 0) {
                wide[grouped.docs[i]] = code;
            } else if (code <= Character.MAX_VALUE) {
                narrow[grouped.docs[i]] = (char) code;
            } else {
                outgrown = true;
            }
        }
    }

    @Override
    public void learnt(int[] docs, int count) {
        for (int i = 0; i < count && !outgrown; i++) {
            int doc = docs[i];
            if (wide.length > 0 && wide[doc] == UNKNOWN) {
                wide[doc] = NONE;
            } else if (narrow.length > 0 && narrow[doc] == UNKNOWN) {
                narrow[doc] = NONE;
            }
        }
    }
}
