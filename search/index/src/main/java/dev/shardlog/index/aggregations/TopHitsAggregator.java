package dev.shardlog.index.aggregations;

import static java.util.Objects.requireNonNull;

import dev.shardlog.index.columns.DocSet;
import dev.shardlog.index.hits.HitFetcher;
import dev.shardlog.index.hits.Sorting;
import dev.shardlog.index.hits.TopHits;
import dev.shardlog.index.matching.Clause;
import dev.shardlog.index.matching.Matcher;
import dev.shardlog.index.matching.Window;
import dev.shardlog.query.aggregations.BucketHits;
import dev.shardlog.query.aggregations.TopHitsAggregation;
import dev.shardlog.query.hits.SearchHit;
import dev.shardlog.query.queries.Query;
import java.io.IOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.apache.lucene.internal.hppc.FloatArrayList;
import org.apache.lucene.internal.hppc.IntArrayList;
import org.jspecify.annotations.Nullable;

/** Computes the {@code top_hits} of one index. */
final class TopHitsAggregator {
    /** Reading a source costs about as much as visiting this many documents. */
    private static final int STEPS_PER_HIT = 1000;

    private final Matches root;
    private final Query query;
    private @Nullable Sorting sorting;
    private final Window window = new Window();

    /** By the place of the segment: the root's documents there, and their scores. */
    private final Map<Integer, Scored> scored = new HashMap<>();

    private record Scored(int[] docs, float[] scores) {}

    /** @param root every document that it will be asked about, which the query has found */
    TopHitsAggregator(Matches root, Query query) {
        this.root = root;
        this.query = query;
    }

    BucketHits run(Aggregator aggregator, TopHitsAggregation asked, Matches docs) throws IOException {
        if (asked.page().scored() && scored.isEmpty() && docs.count() > 0) {
            score(aggregator);
        }
        aggregator.budget.spend(docs.count() * (1 + asked.page().sort().size()));
        if (sorting == null) {
            sorting = aggregator.translator.sorting(aggregator.scope.sortFilters());
        }
        TopHits top = new TopHits(sorting, asked.page(), aggregator.budget);
        float best = 0;
        for (Matches.Part part : docs.parts()) {
            top.enter(part.segment(), null);
            Scored known = scored.get(part.segment().place());
            for (Matches.Run run : part.runs()) {
                int[] listed = run.into(window).docs();
                float[] scores = new float[window.size()];
                for (int i = 0, at = 0; known != null && i < scores.length; i++) {
                    at = DocSet.gallop(known.docs(), at, known.docs().length, listed[i]);
                    scores[i] = known.scores()[at];
                    best = Math.max(best, scores[i]);
                }
                top.collect(listed, scores, scores.length);
            }
        }
        List<TopHits.Candidate> chosen = top.inOrder();
        aggregator.budget.spend((long) STEPS_PER_HIT * chosen.size());
        List<SearchHit> hits = new HitFetcher(
                        aggregator.scope, asked.page(), asked.fetch().between(0, chosen.size()), aggregator.budget)
                .fetch(chosen);
        return new BucketHits(
                aggregator.scope.index(), docs.count(), best, aggregator.detailer.add(asked.details(), chosen, hits));
    }

    /** The matches are scored once, however many buckets they are in. */
    private void score(Aggregator aggregator) throws IOException {
        Clause clause = aggregator.translator.fresh().translate(query, true);
        aggregator.budget.borrow(2L * (Integer.BYTES + Float.BYTES) * root.count());
        for (Matches.Part part : root.parts()) {
            Matcher matcher = requireNonNull(clause.open(part.segment()));
            IntArrayList docs = new IntArrayList();
            FloatArrayList scores = new FloatArrayList();
            for (Matches.Run run : part.runs()) {
                matcher.retain(run.into(window));
                float[] some = new float[window.size()];
                docs.add(window.docs(), 0, some.length);
                matcher.score(window, some);
                scores.add(some, 0, some.length);
            }
            scored.put(part.segment().place(), new Scored(docs.toArray(), scores.toArray()));
        }
    }
}
