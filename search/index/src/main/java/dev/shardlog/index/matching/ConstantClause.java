package dev.shardlog.index.matching;

import java.io.IOException;
import org.jspecify.annotations.Nullable;

/** Gives every match of a clause the same score. */
public record ConstantClause(Clause matching, float score) implements Clause {
    @Override
    public boolean scoresAlike() {
        return true;
    }

    @Override
    public @Nullable Matcher open(SearchedSegment segment) throws IOException {
        Matcher matcher = matching.open(segment);
        return matcher == null
                ? null
                : new ScoringMatcher(matcher) {
                    @Override
                    public float bestScore() {
                        return score;
                    }
                };
    }
}
