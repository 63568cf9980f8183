package dev.shardlog.index.search;

import dev.shardlog.index.queries.Vocabulary;
import dev.shardlog.query.model.Expansion;
import dev.shardlog.query.model.Statistics;
import dev.shardlog.query.queries.Fuzziness;
import dev.shardlog.query.scores.Bm25;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.SortedSet;
import java.util.TreeMap;
import java.util.TreeSet;
import org.apache.lucene.index.LeafReader;
import org.apache.lucene.index.Term;
import org.apache.lucene.search.CollectionStatistics;
import org.apache.lucene.search.IndexSearcher;
import org.apache.lucene.search.TermStatistics;
import org.apache.lucene.search.similarities.BM25Similarity;
import org.apache.lucene.search.similarities.Similarity;
import org.jspecify.annotations.Nullable;

/** Scores with the statistics of the whole index, so that some partitions' scores compare with any others'. */
final class Scoring implements Vocabulary {
    private static final Similarity BM25 = new BM25Similarity();

    private final Statistics statistics;

    /** Counts what has come since the survey, which so decides scores, but never what matches. Null if it saw these very segments. */
    private final @Nullable TermCounter since;

    private final Map<String, Expansion> expansions = new TreeMap<>();
    private boolean reweighed;
    private @Nullable TermSimilarity last;

    Scoring(Statistics statistics, @Nullable TermCounter since) {
        this.statistics = statistics;
        this.since = since;
    }

    @Override
    public Similarity.SimScorer similarity(float boost, List<Term> terms) {
        if (terms.size() == 1) {
            Bm25 bm25 = Bm25.of(boost, sizeOf(terms.getFirst().field()), counted(terms.getFirst()));
            last = new TermSimilarity(bm25, last != null && last.bm25.meanLength() == bm25.meanLength() ? last : null);
            return last;
        }
        return BM25.scorer(
                boost,
                statisticsOf(terms.getFirst().field()),
                terms.stream().map(this::statisticsOf).toArray(TermStatistics[]::new));
    }

    @Override
    public IndexSearcher searcherOf(LeafReader segment) {
        IndexSearcher searcher = new IndexSearcher(segment) {
            @Override
            public TermStatistics termStatistics(Term term, int localDocuments, long localOccurrences) {
                return statisticsOf(term);
            }

            @Override
            public CollectionStatistics collectionStatistics(String field) {
                return statisticsOf(field);
            }
        };
        searcher.setQueryCache(null);
        return searcher;
    }

    @Override
    public List<Statistics.Spelling> spellings(Term word, Fuzziness fuzziness) throws IOException {
        return nearest(
                Vocabulary.nameOf(word, fuzziness),
                fuzziness.maxExpansions(),
                since == null ? List.of() : since.spellings(word, fuzziness));
    }

    @Override
    public List<Statistics.Spelling> completions(List<Term> prefixes, int most) throws IOException {
        return nearest(
                Vocabulary.nameOf(prefixes, most), most, since == null ? List.of() : since.completions(prefixes, most));
    }

    private List<Statistics.Spelling> nearest(String name, int most, List<Statistics.Spelling> here) {
        SortedSet<Statistics.Spelling> known =
                new TreeSet<>(statistics.spellings().getOrDefault(name, List.of()));
        known.addAll(here);
        if (since != null) {
            expansions.put(name, Expansion.among(List.copyOf(known), name, most, here));
        }
        return known.stream().limit(most).toList();
    }

    /** What the gateway must check against those of the other indexers. */
    List<Expansion> expansions() {
        return List.copyOf(expansions.values());
    }

    @Override
    public long frequency(Term term) throws IOException {
        return since == null || statistics.hasCounted(term.field(), term.text())
                ? counted(term)
                : since.frequency(term);
    }

    private long counted(Term term) {
        return (since == null || statistics.hasCounted(term.field(), term.text()) ? statistics : since.found())
                .frequency(term.field(), term.text());
    }

    @Override
    public long words(String field) {
        return sizeOf(field).words();
    }

    @Override
    public Statistics.Size sumOf(String field) throws IOException {
        return since == null || statistics.sizes().containsKey(field) ? statistics.size(field) : since.sumOf(field);
    }

    /** A BM25 score is proportional to the term's rarity. */
    @Override
    public float reweigh(Term term, long frequency) {
        reweighed = true;
        Statistics.Size field = sizeOf(term.field());
        return (float) (Bm25.rarity(field, frequency) / Bm25.rarity(field, counted(term)));
    }

    /** Whether any term's boost depends on the statistics. */
    boolean hasReweighed() {
        return reweighed;
    }

    private TermStatistics statisticsOf(Term term) {
        long frequency = plausible(term.field(), counted(term));
        return new TermStatistics(term.bytes(), frequency, frequency);
    }

    private CollectionStatistics statisticsOf(String field) {
        long documents = documents(field);
        return new CollectionStatistics(
                field, documents, documents, Math.max(documents, sizeOf(field).words()), documents);
    }

    /** A term may have been indexed since it was counted. */
    private long plausible(String field, long frequency) {
        return Math.clamp(frequency, 1, documents(field));
    }

    private long documents(String field) {
        return Math.max(1, sizeOf(field).documents());
    }

    private Statistics.Size sizeOf(String field) {
        return (since == null || statistics.sizes().containsKey(field) ? statistics : since.found()).size(field);
    }
}
