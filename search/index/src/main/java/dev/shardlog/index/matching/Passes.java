package dev.shardlog.index.matching;

import static java.util.Objects.requireNonNull;

import dev.shardlog.index.columns.DocSet;
import java.io.IOException;
import org.jspecify.annotations.Nullable;

/**
 * A clause's matchers on the far side of a {@link Join}. A matcher only goes forward, but one window on the near side spans several
 * {@link Stretches} here, and may be asked about again. So it keeps a few, and takes the one that is nearest behind.
 */
public final class Passes {
    private static final int MOST = 4;

    private final Clause clause;
    private final SearchedSegment segment;
    private final @Nullable Matcher[] matchers = new Matcher[MOST];
    /** Of the last window of each. */
    private final int[] bases = new int[MOST];

    private Passes(Clause clause, SearchedSegment segment, Matcher first) {
        this.clause = clause;
        this.segment = segment;
        this.matchers[0] = first;
    }

    /** Null if nothing in the segment matches. */
    public static @Nullable Passes of(Clause clause, SearchedSegment segment) throws IOException {
        Matcher first = clause.open(segment);
        return first == null ? null : new Passes(clause, segment, first);
    }

    /** For questions that hold for the whole segment. */
    Matcher any() {
        return requireNonNull(matchers[0]);
    }

    /** One that can be asked about a window. */
    public Matcher at(Window window) throws IOException {
        int nearest = -1;
        int free = 0;
        for (; free < MOST && matchers[free] != null; free++) {
            if (bases[free] <= window.base() && (nearest < 0 || bases[free] > bases[nearest])) {
                nearest = free;
            }
        }
        if (nearest < 0) {
            nearest = Math.min(free, MOST - 1);
            Matcher fresh = clause.open(segment);
            matchers[nearest] = fresh != null ? fresh : new SetMatcher(DocSet.Listed.EMPTY);
        }
        bases[nearest] = window.base();
        return requireNonNull(matchers[nearest]);
    }
}
