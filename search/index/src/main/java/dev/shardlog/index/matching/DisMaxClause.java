package dev.shardlog.index.matching;

import dev.shardlog.query.scores.Formula;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Any of some clauses, with the score of the best plus a share of the others'. */
public record DisMaxClause(List<Clause> any, float tieBreaker) implements Clause {
    @Override
    public @Nullable Matcher open(SearchedSegment segment) throws IOException {
        List<Matcher> matchers = Clause.openAll(any, segment);
        Matcher matching = AnyOf.of(matchers, 1);
        return matching == null || matchers.size() == 1 ? matching : new Blend(matching, matchers, tieBreaker);
    }

    private static final class Blend extends ScoringMatcher {
        private final List<Matcher> any;
        private final float tieBreaker;

        Blend(Matcher matching, List<Matcher> any, float tieBreaker) {
            super(matching);
            this.any = any;
            this.tieBreaker = tieBreaker;
        }

        @Override
        public void score(Window matches, float[] scores) throws IOException {
            Scores parts = matches.scores();
            for (Matcher matcher : any) {
                parts.add(matcher, false);
            }
            for (int i = 0, size = matches.size(); i < size; i++) {
                scores[i] = Formula.blend(parts.greatest(i), parts.sum(i), tieBreaker);
            }
        }

        @Override
        public float bestScore() throws IOException {
            float greatest = 0;
            double sum = 0;
            for (Matcher matcher : any) {
                greatest = Math.max(greatest, matcher.bestScore());
                sum += matcher.bestScore();
            }
            return Formula.blend(greatest, sum, tieBreaker);
        }

        @Override
        void describe(MaxScoreFilter rivals) throws IOException {
            for (Matcher matcher : any) {
                matcher.describe(rivals);
            }
        }

        /** To reach a score, a document's best clause must make up what the others' share cannot. */
        @Override
        public ScoreFilter rivals() throws IOException {
            ScoreFilter bySum = super.rivals();
            List<ScoreFilter> each = new ArrayList<>();
            double[] bests = new double[any.size()];
            for (int i = 0; i < bests.length; i++) {
                each.add(any.get(i).rivals());
                bests[i] = any.get(i).bestScore();
            }
            double all = Arrays.stream(bests).sum();
            return (window, score) -> {
                Window found = window.spare();
                for (int i = 0; i < bests.length; i++) {
                    Window trial = found.spare().set(window);
                    each.get(i)
                            .retain(
                                    trial,
                                    Math.max(
                                            score - (all - bests[i]) * tieBreaker,
                                            score / (1 + (bests.length - 1.0) * tieBreaker)));
                    found.add(trial);
                }
                window.retain(found);
                if (tieBreaker > 0) {
                    bySum.retain(window, score);
                }
            };
        }
    }
}
