package dev.shardlog.index.matching;

import static org.apache.lucene.search.DocIdSetIterator.NO_MORE_DOCS;

import dev.shardlog.index.columns.DocSet;
import dev.shardlog.query.queries.Nested;
import java.io.IOException;
import java.util.Arrays;
import org.apache.lucene.util.ArrayUtil;
import org.jspecify.annotations.Nullable;

/** Runs a {@link Nested}. It matches by a {@link Summary} if it can, and else asks about the children of the parents that it is asked about. */
public final class NestedClause implements Clause {
    /** With more than one parent in this many to decide on, it is quicker to find all the children that match. */
    private static final int DENSE = 2;

    private final String index;
    private final String path;
    private final Clause children;
    private final Nested.Scoring scoring;
    private boolean planned;
    private SummaryMatcher.@Nullable Plan plan;

    /** @param scoring {@code NONE} if no score is wanted */
    public NestedClause(String index, String path, Clause children, Nested.Scoring scoring) {
        this.index = index;
        this.path = path;
        this.children = children;
        this.scoring = scoring;
    }

    @Override
    public @Nullable Matcher open(SearchedSegment segment) throws IOException {
        Join join = Join.of(segment, index, path);
        if (join == null) {
            return null;
        }
        SummaryMatcher.Plan known = planFor(join);
        Matcher summarized = known == null ? null : known.open(join);
        if (summarized != null && scoring == Nested.Scoring.NONE) {
            return summarized;
        }
        Passes passes = Passes.of(children, join.children());
        if (passes == null) {
            return null;
        }
        Matcher joining = new Pass(join, passes);
        return summarized == null
                ? joining
                : new ScoringMatcher(summarized) {
                    @Override
                    public void score(Window matches, float[] scores) throws IOException {
                        joining.score(matches, scores);
                    }

                    @Override
                    public float bestScore() throws IOException {
                        return joining.bestScore();
                    }
                };
    }

    private synchronized SummaryMatcher.@Nullable Plan planFor(Join join) throws IOException {
        if (!planned) {
            planned = true;
            plan = SummaryMatcher.Plan.of(children, index, join);
        }
        return plan;
    }

    private final class Pass extends Matcher {
        private final Join join;
        private final Passes passes;
        private float[] childScores = new float[0];
        /** While scoring: the place of the parent in hand, and the figures of its children so far. */
        private int place;

        private int matching;
        private double joined;

        Pass(Join join, Passes passes) {
            this.join = join;
            this.passes = passes;
        }

        @Override
        public Matcher.Effort effort() {
            return passes.any().effort() == Matcher.Effort.LUCENE ? Matcher.Effort.LUCENE : Matcher.Effort.COLUMN;
        }

        @Override
        public long cost(long enough) throws IOException {
            return passes.any().cost(enough);
        }

        @Override
        public int next(int doc) {
            int child = join.startOf(doc);
            return child == join.children().maxDoc() ? NO_MORE_DOCS : join.parentOf(child);
        }

        @Override
        public void addTo(Window window) throws IOException {
            int from = join.startOf(window.base());
            int to = join.startOf(window.end());
            for (int child = from; child < to; ) {
                Window found =
                        Stretches.around(window.spare(), child, join.children().maxDoc());
                passes.at(found).addTo(found);
                addParents(found, from, to, window);
                child = found.end();
            }
        }

        private void addParents(Window found, int from, int to, Window into) {
            int[] docs = found.docs();
            int end = DocSet.seek(docs, 0, found.size(), to);
            int first = DocSet.seek(docs, 0, end, from);
            long[] words = first < end ? into.words() : null;
            for (int i = first, base = into.base(); words != null && i < end; i++) {
                int parent = join.parentOf(docs[i]);
                if (parent != Join.NONE) {
                    words[(parent - base) >> 6] |= 1L << parent;
                }
            }
        }

        @Override
        public void retain(Window window) throws IOException {
            Window found = window.spare();
            if (window.size() > (window.end() - window.base()) / DENSE && effort() != Matcher.Effort.LUCENE) {
                addTo(found);
            } else {
                new Stretches(found.spare(), join.children().maxDoc(), asked -> {
                            passes.at(asked).retain(asked);
                            addParents(asked, 0, asked.end(), found);
                        })
                        .addAcross(join, true, window.docs(), window.size())
                        .flush();
            }
            window.retain(found);
        }

        @Override
        public void score(Window matches, float[] scores) throws IOException {
            int[] parents = matches.docs();
            Arrays.fill(scores, 0, matches.size(), 0);
            if (scoring == Nested.Scoring.NONE) {
                return;
            }
            place = 0;
            matching = 0;
            new Stretches(matches.spare(), join.children().maxDoc(), asked -> {
                        Matcher matcher = passes.at(asked);
                        matcher.retain(asked);
                        int[] docs = asked.docs();
                        int size = asked.size();
                        if (size > 0) {
                            childScores = ArrayUtil.grow(childScores, size);
                            matcher.score(asked, childScores);
                        }
                        for (int i = 0; i < size; i++) {
                            for (int parent = join.parentOf(docs[i]); parents[place] != parent; place++) {
                                matching = 0;
                            }
                            scores[place] = take(childScores[i]);
                        }
                    })
                    .addAcross(join, true, parents, matches.size())
                    .flush();
        }

        /** The parent's score, with one more child. */
        private float take(float score) {
            joined = matching++ == 0
                    ? score
                    : switch (scoring) {
                        case MAX -> Math.max(joined, score);
                        case MIN -> Math.min(joined, score);
                        case AVG, SUM, NONE -> joined + score;
                    };
            return (float) (scoring == Nested.Scoring.AVG ? joined / matching : joined);
        }

        @Override
        public float bestScore() throws IOException {
            return switch (scoring) {
                case NONE -> 0;
                case SUM -> (float) ((double) passes.any().bestScore() * join.mostChildren());
                case AVG, MAX, MIN -> passes.any().bestScore();
            };
        }
    }
}
