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
        List<Matcher> parts = new ArrayList<>(required.subList(0, must.size()));
        List<Matcher> optional = Clause.openAll(should, segment);
        int least = required.isEmpty() ? Math.max(1, minimumShould) : minimumShould;
        if (least > 0) {
            Matcher enough = AnyOf.of(optional, least);
            if (enough == null) {
                return null;
            }
            required.add(enough);
        }
        Matcher matching = AllOf.of(required, Clause.openAll(mustNot, segment));

        parts.addAll(optional);
        if (parts.size() == 1 && parts.getFirst().equals(matching)) {
            return matching;
        }
        boolean onlyWords = filter.isEmpty() && mustNot.isEmpty() && (must.isEmpty() || should.isEmpty());
        for (int i = 0; onlyWords && i < parts.size(); i++) {
            onlyWords = parts.get(i) instanceof TermScorer;
        }
        return new Sum(matching, parts, must.size(), onlyWords ? Math.max(least, must.size()) : 0);
    }

    private static final class Sum extends ScoringMatcher {
        private final List<Matcher> all;
        private final int required;

        /** If its parts are words, and it matches what has a number of them, that number. Otherwise 0. */
        private final int leastWords;

        /** @param required so many of the first parts are */
        Sum(Matcher matching, List<Matcher> parts, int required, int leastWords) {
            super(matching);
            this.all = parts;
            this.required = required;
            this.leastWords = leastWords;
        }

        @Override
        public void score(Window matches, float[] scores) throws IOException {
            if (all.isEmpty()) {
                super.score(matches, scores);
                return;
            }
            if (all.size() == 1 && required == 1) {
                all.getFirst().score(matches, scores);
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

        /** Scoring its words finds which of them each document has, so it need not match first. */
        @Override
        void addScoresTo(Scores sums, Window matches, boolean known) throws IOException {
            if (leastWords == 0) {
                super.addScoresTo(sums, matches, known);
                return;
            }
            Window its = matches.spare().set(matches);
            Scores parts = its.scores();
            for (Matcher word : all) {
                parts.add(word, false);
            }
            int[] places = its.docs();
            float[] scores = sums.part();
            int count = 0;
            for (int i = 0, size = its.size(); i < size; i++) {
                places[count] = i;
                scores[count] = (float) parts.sum(i);
                count += parts.parts(i) >= leastWords ? 1 : 0;
            }
            sums.addAt(places, count);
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
