package dev.shardlog.index.search;

import dev.shardlog.index.store.TieHashes;
import dev.shardlog.query.IndexerMessages;
import dev.shardlog.query.model.Search;
import dev.shardlog.query.model.Statistics;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.apache.lucene.index.IndexReader;
import org.apache.lucene.search.Query;
import org.jspecify.annotations.Nullable;

/** Runs the rounds of searches, and keeps what is worth remembering about segments. Any thread may call. */
public final class Finder {
    private final SegmentWorkers workers;
    private final LiveCounts counts = new LiveCounts();
    private final TermKeys termKeys = new TermKeys();
    private final TieHashes ties;

    public Finder(SegmentWorkers workers, TieHashes ties) {
        this.ties = ties;
        this.workers = workers;
    }

    public Statistics survey(IndexReader partitions, Search search, Budget budget) throws IOException {
        return TermCounter.of(partitions, counts, search, budget);
    }

    /** @param statistics null if these partitions are all there are, or the search needs none */
    public IndexerMessages.Parts search(
            IndexReader partitions, Search search, @Nullable Statistics statistics, Budget budget) throws IOException {
        Scoring scoring =
                new Scoring(partitions, statistics == null ? survey(partitions, search, budget) : statistics, workers);
        HitFinder hits = new HitFinder(scoring, search, ties, budget);
        Aggregator aggregator = new Aggregator(scoring, search, termKeys, budget);
        int largestSegment = partitions.leaves().stream()
                .mapToInt(leaf -> leaf.reader().maxDoc())
                .max()
                .orElse(0);
        List<IndexerMessages.Part> parts = new ArrayList<>();
        for (Search.Scope scope : search.scopes()) {
            Translator translator = new Translator(scope.index(), scoring, budget, largestSegment);
            Query query = translator.translate(scope.query(), search.scored());
            HitFinder.Found found = hits.find(scope, translator, query);
            parts.add(new IndexerMessages.Part(
                    parts.size(),
                    found.total(),
                    found.exact(),
                    found.bestScore(),
                    found.best(),
                    aggregator.run(scope, translator, query)));
            budget.endIndex();
        }
        return new IndexerMessages.Parts(parts, budget.answerBytes());
    }
}
