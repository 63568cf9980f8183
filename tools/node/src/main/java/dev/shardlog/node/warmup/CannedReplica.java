package dev.shardlog.node.warmup;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.shardlog.documents.writes.Document;
import dev.shardlog.documents.writes.Outcome;
import dev.shardlog.query.messages.IndexerMessages;
import dev.shardlog.query.messages.Load;
import dev.shardlog.query.model.Aggregation;
import dev.shardlog.query.model.Key;
import dev.shardlog.query.model.Search;
import dev.shardlog.query.model.Statistics;
import dev.shardlog.runtime.Network;
import java.util.Collections;
import java.util.List;
import java.util.Map;

/** Answers in an indexer's place, so that a writer can warm its gateway without loading Lucene. */
final class CannedReplica {
    private static final Document DOCUMENT = new Document("1", 1, 1, "{\"title\":\"kettle\"}".getBytes(UTF_8));
    private static final Statistics STATISTICS = new Statistics(
            Map.of("title", new Statistics.Size(1, 1)),
            Map.of("title", Map.of("kettle", 1L)),
            Map.of("kettle", List.of(new Statistics.Spelling("kettle", 1))));
    private static final Aggregation.Partial NO_BUCKETS =
            new Aggregation.Partial(List.of(), 0, 0, new Aggregation.Summary(1, 1, 1, 1));

    private CannedReplica() {}

    static void serveOn(Network network) {
        network.serve(
                IndexerMessages.GetDocument.class,
                get -> completedFuture(new IndexerMessages.Found(true, DOCUMENT, get.tail())));
        network.serve(
                IndexerMessages.SurveyPartitions.class,
                survey -> completedFuture(new IndexerMessages.Surveyed(STATISTICS, Load.IDLE)));
        network.serve(
                IndexerMessages.SearchPartitions.class,
                asked -> completedFuture(new IndexerMessages.Searched(find(asked.search()), Load.IDLE)));
        network.serve(IndexerMessages.GetOutcomes.class, asked -> {
            int writes = asked.partitions().stream()
                    .mapToInt(places -> places.shards().length)
                    .sum();
            Outcome updated = new Outcome(Outcome.Kind.UPDATED, 1, 1, Outcome.NO_DETAIL);
            return completedFuture(new IndexerMessages.Outcomes(Outcome.encode(Collections.nCopies(writes, updated))));
        });
    }

    private static IndexerMessages.Parts find(Search search) {
        IndexerMessages.Hit hit =
                new IndexerMessages.Hit(1, Collections.nCopies(search.sort().size(), Key.of(1)), DOCUMENT);
        return new IndexerMessages.Parts(
                List.of(new IndexerMessages.Part(
                        0,
                        search.top(),
                        true,
                        1,
                        Collections.nCopies(search.top(), hit),
                        Collections.nCopies(search.aggregations().size(), NO_BUCKETS))),
                search.top());
    }
}
