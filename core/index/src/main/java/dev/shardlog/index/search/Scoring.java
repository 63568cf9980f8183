package dev.shardlog.index.search;

import static java.util.Objects.requireNonNull;

import dev.shardlog.query.model.Fuzziness;
import dev.shardlog.query.model.Statistics;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.Deque;
import java.util.List;
import org.apache.lucene.index.IndexReader;
import org.apache.lucene.index.LeafReaderContext;
import org.apache.lucene.index.Term;
import org.apache.lucene.search.CollectionStatistics;
import org.apache.lucene.search.Collector;
import org.apache.lucene.search.CollectorManager;
import org.apache.lucene.search.ConstantScoreQuery;
import org.apache.lucene.search.DocIdSetIterator;
import org.apache.lucene.search.IndexSearcher;
import org.apache.lucene.search.PhraseQuery;
import org.apache.lucene.search.Query;
import org.apache.lucene.search.QueryVisitor;
import org.apache.lucene.search.ScoreMode;
import org.apache.lucene.search.ScorerSupplier;
import org.apache.lucene.search.TermStatistics;
import org.apache.lucene.search.Weight;

/** Searches some partitions with the statistics of the whole index, so that their scores compare with any others'. */
final class Scoring extends IndexSearcher implements Vocabulary {
    /** Checking a document's positions or columns misses the cache, and costs as much as this many plain matches. */
    private static final int COST_OF_A_CHECK = 5;

    private final Statistics statistics;
    private final SegmentWorkers workers;

    Scoring(IndexReader partitions, Statistics statistics, SegmentWorkers workers) {
        super(partitions);
        this.statistics = statistics;
        this.workers = workers;
        // Segments live for seconds, so a cache of filters would be filled and never used.
        setQueryCache(null);
    }

    SegmentWorkers workers() {
        return workers;
    }

    /** Unlike Lucene's own, it chooses the number of threads by the query, and they divide the segments as they go. */
    @Override
    public <C extends Collector, T> T search(Query query, CollectorManager<C, T> manager) throws IOException {
        Deque<C> first = new ArrayDeque<>(List.of(manager.newCollector()));
        ScoreMode mode = first.getFirst().scoreMode();
        Weight plain = createWeight(rewrite(mode.needsScores() ? query : new ConstantScoreQuery(query)), mode, 1);
        Weight weight = mode == ScoreMode.TOP_DOCS ? new Skipping(plain) : plain;
        return manager.reduce(workers.run(
                leafContexts,
                likelyMatches(weight) * (checksEachMatch(query) ? COST_OF_A_CHECK : 1),
                () -> {
                    C collector = first.isEmpty() ? manager.newCollector() : first.remove();
                    collector.setWeight(weight);
                    return collector;
                },
                (segment, collector) -> searchLeaf(segment, 0, DocIdSetIterator.NO_MORE_DOCS, weight, collector)));
    }

    private static boolean checksEachMatch(Query query) {
        List<Query> checks = new ArrayList<>();
        query.visit(new QueryVisitor() {
            @Override
            public void visitLeaf(Query leaf) {
                checks.add(leaf);
            }

            @Override
            public void consumeTerms(Query leaf, Term... terms) {
                if (leaf instanceof PhraseQuery) {
                    checks.add(leaf);
                }
            }
        });
        return !checks.isEmpty();
    }

    /** Judges by the largest segment. Asking each would cost a small search as much as running it. */
    private long likelyMatches(Weight weight) throws IOException {
        int all = getIndexReader().maxDoc();
        if (all < 2 * workers.documentsPerThread()) {
            return 0;
        }
        LeafReaderContext largest = Collections.max(
                leafContexts,
                Comparator.comparingInt(segment -> segment.reader().maxDoc()));
        ScorerSupplier sample = weight.scorerSupplier(largest);
        return sample == null ? 0 : sample.cost() * all / largest.reader().maxDoc();
    }

    @Override
    public List<Statistics.Spelling> spellings(Term word, Fuzziness fuzziness) {
        List<Statistics.Spelling> nearest =
                requireNonNull(statistics.spellings().get(Vocabulary.nameOf(word, fuzziness)));
        return nearest.subList(0, Math.min(nearest.size(), fuzziness.maxExpansions()));
    }

    @Override
    public long frequency(Term term) {
        return statistics.frequency(term.field(), term.text());
    }

    /** A BM25 score is proportional to the term's rarity. */
    @Override
    public float reweigh(Term term, long frequency) {
        return (float) (rarity(term.field(), frequency) / rarity(term.field(), frequency(term)));
    }

    private double rarity(String field, long frequency) {
        long within = plausible(field, frequency);
        return Math.log(1 + (documents(field) - within + 0.5) / (within + 0.5));
    }

    @Override
    public TermStatistics termStatistics(Term term, int localDocuments, long localOccurrences) {
        long frequency = plausible(term.field(), frequency(term));
        return new TermStatistics(term.bytes(), frequency, frequency);
    }

    @Override
    public CollectionStatistics collectionStatistics(String field) {
        long documents = documents(field);
        return new CollectionStatistics(
                field, documents, documents, Math.max(documents, sizeOf(field).words()), documents);
    }

    /** A term may have been indexed since it was counted, and the counts of large segments are estimates. */
    private long plausible(String field, long frequency) {
        return Math.clamp(frequency, 1, documents(field));
    }

    private long documents(String field) {
        return Math.max(1, sizeOf(field).documents());
    }

    private Statistics.Size sizeOf(String field) {
        return statistics.sizes().getOrDefault(field, new Statistics.Size(0, 0));
    }
}
