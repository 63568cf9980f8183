package dev.shardlog.index.matching;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A {@code bool} query. It needs one of {@code should} at least, if nothing else is required. */
public record BoolClause(
        List<Clause> must, List<Clause> filter, List<Clause> should, List<Clause> mustNot, int minimumShould)
        implements Clause {
    public static Clause anyOf(List<Clause> clauses, int least) {
        return new BoolClause(List.of(), List.of(), clauses, List.of(), least);
    }

    @Override
    public boolean scoresAlike() {
        return should.isEmpty() && must.stream().allMatch(Clause::scoresAlike);
    }

    @Override
    public @Nullable Matcher open(SearchedSegment segment) throws IOException {
        List<Matcher> required = new ArrayList<>();
        for (List<Clause> clauses : List.of(must, filter)) {
            for (Clause clause : clauses) {
                Matcher matcher = clause.open(segment);
                if (matcher == null) {
                    return null;
                }
                required.add(matcher);
            }
        }
        List<Matcher> scoring = List.copyOf(required.subList(0, must.size()));
        List<Matcher> optional = Clause.openAll(should, segment);
        int least = required.isEmpty() ? Math.max(1, minimumShould) : minimumShould;
        if (least > 0) {
            Matcher enough = AnyOf.of(optional, least);
            if (enough == null) {
                return null;
            }
            required.add(enough);
        }
        return new Sum(AllOf.of(required, Clause.openAll(mustNot, segment)), scoring, optional);
    }

    private static final class Sum extends ScoringMatcher {
        private final List<Matcher> all;
        private final int required;

        Sum(Matcher matching, List<Matcher> required, List<Matcher> optional) {
            super(matching);
            this.all = new ArrayList<>(required);
            this.required = required.size();
            all.addAll(optional);
        }

        @Override
        public void score(Window matches, float[] scores) throws IOException {
            if (all.isEmpty()) {
                super.score(matches, scores);
                return;
            }
            Scores parts = matches.scores();
            for (int i = 0; i < all.size(); i++) {
                parts.add(all.get(i), i < required);
            }
            for (int i = 0, size = matches.size(); i < size; i++) {
                scores[i] = (float) parts.sum(i);
            }
        }

        @Override
        public float bestScore() throws IOException {
            double sum = 0;
            for (Matcher matcher : all) {
                sum += matcher.bestScore();
            }
            return (float) sum;
        }

        @Override
        void describe(MaxScoreFilter rivals) throws IOException {
            if (all.size() == 1 && all.getFirst().approximation() == null) {
                // Its filters may tell where it matches, as a phrase's words do.
                super.describe(rivals);
                return;
            }
            for (Matcher matcher : all) {
                matcher.describe(rivals);
            }
        }

        @Override
        public ScoreFilter rivals() throws IOException {
            return all.size() == 1 && all.getFirst().approximation() != null
                    ? all.getFirst().rivals()
                    : super.rivals();
        }
    }
}
