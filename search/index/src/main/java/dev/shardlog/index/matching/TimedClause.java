package dev.shardlog.index.matching;

import java.io.IOException;
import java.util.concurrent.atomic.AtomicLongArray;
import java.util.function.LongSupplier;
import org.apache.lucene.util.IORunnable;
import org.apache.lucene.util.IOSupplier;
import org.jspecify.annotations.Nullable;

/** A clause that adds up how long its matchers take, on all threads, for a search's {@code profile}. */
public final class TimedClause implements Clause {
    /** By the names of the nearest steps in Lucene. Each call is for a whole segment or window, and not for one document. */
    public enum Step {
        BUILD_SCORER,
        NEXT_DOC,
        MATCH,
        SCORE,
        COMPUTE_MAX_SCORE
    }

    private final Clause clause;
    private final LongSupplier nowNs;
    private final AtomicLongArray tookNs = new AtomicLongArray(Step.values().length);
    private final AtomicLongArray calls = new AtomicLongArray(Step.values().length);

    public TimedClause(Clause clause, LongSupplier nowNs) {
        this.clause = clause;
        this.nowNs = nowNs;
    }

    @SuppressWarnings("EnumOrdinal")
    public long tookNs(Step step) {
        return tookNs.get(step.ordinal());
    }

    @SuppressWarnings("EnumOrdinal")
    public long calls(Step step) {
        return calls.get(step.ordinal());
    }

    @SuppressWarnings("EnumOrdinal")
    private void end(Step step, long startNs) {
        tookNs.addAndGet(step.ordinal(), nowNs.getAsLong() - startNs);
        calls.incrementAndGet(step.ordinal());
    }

    private void run(Step step, IORunnable work) throws IOException {
        long startNs = nowNs.getAsLong();
        work.run();
        end(step, startNs);
    }

    private <T> T get(Step step, IOSupplier<T> work) throws IOException {
        long startNs = nowNs.getAsLong();
        T result = work.get();
        end(step, startNs);
        return result;
    }

    @Override
    public boolean scoresAlike() {
        return clause.scoresAlike();
    }

    @Override
    public @Nullable Matcher open(SearchedSegment segment) throws IOException {
        long startNs = nowNs.getAsLong();
        Matcher inner = clause.open(segment);
        end(Step.BUILD_SCORER, startNs);
        return inner == null ? null : new Pass(inner);
    }

    private final class Pass extends Matcher {
        private final Matcher inner;

        Pass(Matcher inner) {
            this.inner = inner;
        }

        @Override
        public Effort effort() {
            return inner.effort();
        }

        @Override
        public long cost(long enough) throws IOException {
            return get(Step.BUILD_SCORER, () -> inner.cost(enough));
        }

        @Override
        public int next(int doc) throws IOException {
            return get(Step.NEXT_DOC, () -> inner.next(doc));
        }

        @Override
        public void addTo(Window window) throws IOException {
            run(Step.NEXT_DOC, () -> inner.addTo(window));
        }

        @Override
        public void retain(Window window) throws IOException {
            run(Step.MATCH, () -> inner.retain(window));
        }

        @Override
        @Nullable
        Matcher approximation() {
            return inner.approximation();
        }

        @Override
        public void score(Window matches, float[] scores) throws IOException {
            run(Step.SCORE, () -> inner.score(matches, scores));
        }

        @Override
        void addScoresTo(Scores sums, Window matches, boolean required) throws IOException {
            run(Step.SCORE, () -> inner.addScoresTo(sums, matches, required));
        }

        @Override
        public float bestScore() throws IOException {
            return get(Step.COMPUTE_MAX_SCORE, inner::bestScore);
        }

        @Override
        void describe(MaxScoreFilter rivals) throws IOException {
            run(Step.COMPUTE_MAX_SCORE, () -> inner.describe(rivals));
        }

        @Override
        public ScoreFilter rivals() throws IOException {
            ScoreFilter filter = inner.rivals();
            return (window, score) -> run(Step.COMPUTE_MAX_SCORE, () -> filter.retain(window, score));
        }
    }
}
