package dev.shardlog.index.matching;

import static java.util.Objects.requireNonNull;
import static org.apache.lucene.search.DocIdSetIterator.NO_MORE_DOCS;

import dev.shardlog.index.columns.DocSet;
import java.io.IOException;
import java.util.function.Function;
import org.apache.lucene.index.LeafReader;
import org.apache.lucene.index.LeafReaderContext;
import org.apache.lucene.internal.hppc.IntFloatHashMap;
import org.apache.lucene.search.DocIdSetIterator;
import org.apache.lucene.search.IndexSearcher;
import org.apache.lucene.search.Query;
import org.apache.lucene.search.ScoreMode;
import org.apache.lucene.search.Scorer;
import org.apache.lucene.search.ScorerSupplier;
import org.apache.lucene.search.TwoPhaseIterator;
import org.apache.lucene.search.Weight;
import org.jspecify.annotations.Nullable;

/**
 * Any query that has no matcher of its own, run by Lucene on the segment as it was built.
 *
 * @param searchers gives a segment a searcher with the statistics of the whole index
 * @param bestScore no match scores higher; 0 if it gives no score
 */
public record LuceneClause(Query query, Function<LeafReader, IndexSearcher> searchers, float bestScore)
        implements Clause {
    @Override
    public @Nullable Matcher open(SearchedSegment segment) throws IOException {
        IndexSearcher searcher = searchers.apply(segment.reader());
        ScoreMode mode = bestScore > 0 ? ScoreMode.COMPLETE : ScoreMode.COMPLETE_NO_SCORES;
        Weight weight = searcher.createWeight(searcher.rewrite(query), mode, 1);
        LeafReaderContext context = searcher.getLeafContexts().getFirst();
        ScorerSupplier supplier = weight.scorerSupplier(context);
        return supplier == null ? null : new Pass(weight, context, supplier, bestScore);
    }

    /** Lucene only goes forward, so this remembers what it has found in the current window. */
    private static final class Pass extends Matcher {
        private final Weight weight;
        private final LeafReaderContext context;
        private final long cost;
        private final float bestScore;
        private final Window asked = new Window();
        private final Window found = new Window();
        private final IntFloatHashMap scores = new IntFloatHashMap();
        private @Nullable ScorerSupplier unused;
        private @Nullable Scorer scorer;
        private @Nullable TwoPhaseIterator checks;
        private DocIdSetIterator candidates = DocIdSetIterator.empty();

        /** The scorer has passed everything before this document. */
        private int passed = NO_MORE_DOCS;

        Pass(Weight weight, LeafReaderContext context, ScorerSupplier supplier, float bestScore) throws IOException {
            this.weight = weight;
            this.context = context;
            this.unused = supplier;
            this.cost = supplier.cost();
            this.bestScore = bestScore;
        }

        @Override
        public Effort effort() {
            return Effort.LUCENE;
        }

        @Override
        public long cost(long enough) {
            return cost;
        }

        @Override
        public int next(int doc) throws IOException {
            if (doc < passed) {
                scorer = (unused != null ? unused : weight.scorerSupplier(context)).get(Long.MAX_VALUE);
                unused = null;
                checks = scorer.twoPhaseIterator();
                candidates = checks == null ? scorer.iterator() : checks.approximation();
            }
            passed = doc;
            return candidates.docID() < doc ? candidates.advance(doc) : candidates.docID();
        }

        private void enter(Window window) {
            if (asked.end() != window.end()) {
                asked.reset(window.base(), window.end());
                found.reset(window.base(), window.end());
                scores.clear();
            }
        }

        private void check(int doc) throws IOException {
            passed = doc + 1;
            if (checks == null || checks.matches()) {
                found.add(doc);
                if (bestScore > 0) {
                    scores.put(doc, requireNonNull(scorer).score());
                }
            }
        }

        @Override
        public void addTo(Window window) throws IOException {
            enter(window);
            if (asked.size() < window.end() - window.base()) {
                for (int doc = next(window.base()); doc < window.end(); doc = candidates.nextDoc()) {
                    check(doc);
                }
                asked.fill();
            }
            window.add(found);
        }

        @Override
        public void retain(Window window) throws IOException {
            enter(window);
            Window unasked = window.spare().set(window);
            unasked.remove(asked);
            // As a list it would take 32 times as much, in each of up to a thousand clauses.
            var _ = asked.words();
            asked.add(unasked);
            int[] docs = unasked.docs();
            int size = unasked.size();
            for (int i = 0; i < size; ) {
                int candidate = next(docs[i]);
                if (candidate == docs[i]) {
                    check(candidate);
                    i++;
                } else {
                    i = DocSet.gallop(docs, i, size, candidate);
                }
            }
            window.retain(window.spare().set(found));
        }

        @Override
        public void score(Window matches, float[] into) throws IOException {
            int[] docs = matches.docs();
            for (int i = 0, size = matches.size(); i < size; i++) {
                into[i] = scores.get(docs[i]);
            }
        }

        @Override
        public float bestScore() {
            return bestScore;
        }
    }
}
