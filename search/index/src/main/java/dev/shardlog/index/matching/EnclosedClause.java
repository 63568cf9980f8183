package dev.shardlog.index.matching;

import java.io.IOException;
import org.apache.lucene.util.ArrayUtil;
import org.jspecify.annotations.Nullable;

/** Runs an {@link Enclosed}. */
public record EnclosedClause(String index, String path, Clause parents) implements Clause {
    @Override
    public @Nullable Matcher open(SearchedSegment segment) throws IOException {
        if (segment.path().equals(path)) {
            return parents.open(segment);
        }
        Join join = Join.above(segment, index, path);
        Passes passes = join == null ? null : Passes.of(parents, join.parents());
        return join == null || passes == null ? null : new Pass(join, passes);
    }

    private static final class Pass extends Matcher {
        private final Join join;
        private final Passes passes;
        private float[] parentScores = new float[0];
        /** While scoring, that of the next child. */
        private int place;

        Pass(Join join, Passes passes) {
            this.join = join;
            this.passes = passes;
        }

        @Override
        public Effort effort() {
            return Effort.LUCENE;
        }

        @Override
        public long cost(long enough) {
            return join.children().maxDoc();
        }

        @Override
        public int next(int doc) {
            return doc;
        }

        @Override
        public void addTo(Window window) throws IOException {
            Window all = window.spare().fill();
            retain(all);
            window.add(all);
        }

        @Override
        public void retain(Window window) throws IOException {
            Window found = window.spare();
            new Stretches(found.spare(), join.parents().maxDoc(), asked -> {
                        passes.at(asked).retain(asked);
                        int[] docs = asked.docs();
                        for (int i = 0; i < asked.size(); i++) {
                            int end = Math.min(found.end(), join.endOf(docs[i]));
                            for (int child = Math.max(found.base(), join.startOf(docs[i])); child < end; child++) {
                                found.add(child);
                            }
                        }
                    })
                    .addAcross(join, false, window.docs(), window.size())
                    .flush();
            window.retain(found);
        }

        @Override
        public void score(Window matches, float[] scores) throws IOException {
            int[] children = matches.docs();
            place = 0;
            new Stretches(matches.spare(), join.parents().maxDoc(), asked -> {
                        Matcher matcher = passes.at(asked);
                        matcher.retain(asked);
                        int[] docs = asked.docs();
                        parentScores = ArrayUtil.grow(parentScores, asked.size());
                        matcher.score(asked, parentScores);
                        for (int i = 0; i < asked.size(); i++) {
                            while (place < matches.size() && join.parentOf(children[place]) == docs[i]) {
                                scores[place++] = parentScores[i];
                            }
                        }
                    })
                    .addAcross(join, false, children, matches.size())
                    .flush();
        }

        @Override
        public float bestScore() throws IOException {
            return passes.any().bestScore();
        }
    }
}
