package dev.shardlog.node.warmup;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.shardlog.documents.writes.Document;
import dev.shardlog.documents.writes.Outcome;
import dev.shardlog.query.aggregations.Aggregation;
import dev.shardlog.query.aggregations.Buckets;
import dev.shardlog.query.aggregations.HistogramAggregation;
import dev.shardlog.query.aggregations.Partial;
import dev.shardlog.query.aggregations.Stats;
import dev.shardlog.query.aggregations.TermsAggregation;
import dev.shardlog.query.hits.SearchHit;
import dev.shardlog.query.messages.IndexerMessages;
import dev.shardlog.query.messages.Load;
import dev.shardlog.query.model.Key;
import dev.shardlog.query.model.Statistics;
import dev.shardlog.query.plan.Search;
import dev.shardlog.query.scores.Bm25;
import dev.shardlog.query.scores.Draft;
import dev.shardlog.query.scores.Formula;
import dev.shardlog.reader.AskProgress;
import dev.shardlog.runtime.Done;
import dev.shardlog.runtime.Network;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.function.IntFunction;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;

/** Answers in an indexer's place, so that a writer can warm its gateway without loading Lucene. */
final class CannedReplica {
    private static final int MOST_DOCUMENTS = 5000;
    private static final int MOST_BUCKETS = 60;
    private static final int MOST_WORDS = 300;
    private static final Statistics STATISTICS = new Statistics(
            Map.of("title", new Statistics.Size(MOST_DOCUMENTS, 8 * MOST_DOCUMENTS)),
            Map.of("title", Map.of("kettle", 1L)),
            Map.of("kettle", List.of(new Statistics.Spelling("kettle", 1))));

    private final RandomGenerator random;

    CannedReplica(RandomGenerator random) {
        this.random = random;
    }

    void serveOn(Network network) {
        network.serve(IndexerMessages.AwaitSearchable.class, asked -> Done.now());
        network.serve(AskProgress.class, asked -> completedFuture(new AskProgress.Report(List.of(), List.of())));
        network.serve(
                IndexerMessages.GetDocument.class,
                get -> completedFuture(new IndexerMessages.Found(true, document(), -1, get.tail())));
        network.serve(
                IndexerMessages.SurveyPartitions.class,
                survey -> completedFuture(new IndexerMessages.Surveyed(STATISTICS, Load.IDLE, 0)));
        network.serve(
                IndexerMessages.SearchPartitions.class,
                asked -> completedFuture(
                        new IndexerMessages.Searched(find(asked.search(), asked.drafts()), Load.IDLE, 0)));
        network.serve(IndexerMessages.GetOutcomes.class, asked -> {
            int writes = asked.partitions().stream()
                    .mapToInt(places -> places.shards().length)
                    .sum();
            Outcome updated = new Outcome(Outcome.Kind.UPDATED, 1, 1, Outcome.NO_DETAIL);
            return completedFuture(new IndexerMessages.Outcomes(Outcome.encode(Collections.nCopies(writes, updated))));
        });
    }

    /** Scores, keys and counts differ from answer to answer, so that the gateway has lists to merge. */
    private IndexerMessages.Parts find(Search search, boolean drafts) {
        int top = search.page().top();
        int found = random.nextInt(8) == 0 ? random.nextInt(top + 1) : top;
        Draft.Term term = new Draft.Term("title", "kettle", 1, true);
        List<Bm25> own = new Draft(List.of(term), false, List.of()).scorers(STATISTICS);
        List<Formula> formulas = new ArrayList<>();
        List<SearchHit> hits = new ArrayList<>();
        for (int length = 1; hits.size() < found; length += 1 + random.nextInt(4)) {
            Formula part = new Formula.OfTerm(0, 1, length);
            Formula whole = random.nextBoolean() ? new Formula.Sum(List.of(part)) : new Formula.Blend(List.of(part), 0);
            formulas.add(whole);
            hits.add(new SearchHit(
                    whole.score(own),
                    Collections.nCopies(search.page().sort().size(), Key.ofReal(length * 0.99)),
                    document()));
        }
        return new IndexerMessages.Parts(
                List.of(new IndexerMessages.Part(
                        0,
                        found < top ? found : top + random.nextInt(MOST_DOCUMENTS),
                        true,
                        hits.isEmpty() ? 0 : hits.getFirst().score(),
                        hits,
                        search.aggregations().stream().map(this::partialOf).toList())),
                found,
                false,
                drafts
                        ? new IndexerMessages.Drafts(STATISTICS, List.of(new Draft(List.of(term), false, formulas)))
                        : null);
    }

    private Partial partialOf(Aggregation aggregation) {
        return switch (aggregation.shape()) {
            case TermsAggregation _ -> buckets(place -> Key.of("term " + place));
            case HistogramAggregation _ -> buckets(Key::ofReal);
            default -> new Stats(1, 1, 1, 1);
        };
    }

    private Buckets buckets(IntFunction<Key> keys) {
        return Buckets.of(IntStream.range(0, random.nextInt(MOST_BUCKETS))
                .filter(place -> random.nextBoolean())
                .mapToObj(place -> new Buckets.Bucket(keys.apply(place), 1 + random.nextInt(MOST_DOCUMENTS), List.of()))
                .toList());
    }

    private Document document() {
        String source = "{\"title\":\"" + "kettle ".repeat(random.nextInt(MOST_WORDS)) + "\"}";
        return new Document(Integer.toString(random.nextInt(Integer.MAX_VALUE)), 1, 1, source.getBytes(UTF_8));
    }
}
