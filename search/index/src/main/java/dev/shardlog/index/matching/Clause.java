package dev.shardlog.index.matching;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A part of a query, with its boosts and statistics worked in. Any thread may call. */
public interface Clause {
    Clause NOTHING = segment -> null;

    /** Null if nothing in the segment matches. */
    @Nullable
    Matcher open(SearchedSegment segment) throws IOException;

    /** Whether all its matches are known to have one score, in all segments. */
    default boolean scoresAlike() {
        return false;
    }

    /** Opens some clauses, and leaves out those that match nothing. */
    static List<Matcher> openAll(List<Clause> clauses, SearchedSegment segment) throws IOException {
        List<Matcher> matchers = new ArrayList<>(clauses.size());
        for (Clause clause : clauses) {
            Matcher matcher = clause.open(segment);
            if (matcher != null) {
                matchers.add(matcher);
            }
        }
        return matchers;
    }
}
