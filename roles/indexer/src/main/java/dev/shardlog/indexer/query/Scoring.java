package dev.shardlog.indexer.query;

import static java.util.Objects.requireNonNull;

import dev.shardlog.search.query.Fuzziness;
import dev.shardlog.search.query.Statistics;
import java.util.List;
import org.apache.lucene.index.IndexReader;
import org.apache.lucene.index.Term;
import org.apache.lucene.search.CollectionStatistics;
import org.apache.lucene.search.IndexSearcher;
import org.apache.lucene.search.TermStatistics;

/** Searches some partitions with the statistics of the whole index, so that their scores compare with any others'. */
public final class Scoring extends IndexSearcher implements Vocabulary {
    private final Statistics statistics;

    public Scoring(IndexReader partitions, Statistics statistics) {
        super(partitions);
        this.statistics = statistics;
        // Segments live for seconds, so a cache of filters would be filled and never used.
        setQueryCache(null);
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
