package dev.shardlog.query;

import dev.shardlog.documents.writes.Document;
import dev.shardlog.query.model.Aggregation;
import dev.shardlog.query.model.Key;
import dev.shardlog.query.model.Search;
import dev.shardlog.query.model.Statistics;
import dev.shardlog.runtime.Request;
import dev.shardlog.runtime.WireName;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** What indexers are asked. One that cannot answer yet fails transiently, and the caller tries another. */
public final class IndexerMessages {
    private IndexerMessages() {}

    /** Reads a document once every write below {@code tail} has been applied to its shard. */
    @WireName("indexer.get-document")
    public record GetDocument(int shard, long tail, String index, String id) implements Request<Found> {}

    /** @param applied it reflects every write below this position */
    public record Found(boolean indexExists, @Nullable Document document, long applied) {}

    /** Asks what some writes did, once they have been applied. */
    @WireName("indexer.get-outcomes")
    public record GetOutcomes(List<Places> partitions) implements Request<Outcomes> {}

    /** Where some writes of one partition lie, pair by pair. */
    public record Places(int[] shards, long[] positions) {}

    /** @param encoded an {@link Outcome} for each place, in the order asked */
    public record Outcomes(byte[] encoded) {}

    /**
     * A partition to search.
     *
     * @param floors for each of its shards, a position below which every write must be reflected
     */
    public record Target(int partition, long[] floors) {}

    /**
     * What a search may cost in memory, as the heap counts it.
     *
     * @param requestBytes about what the search itself takes, while it waits
     * @param answerBytes the most that the caller has room for
     */
    public record Sizes(long requestBytes, long answerBytes) {}

    /** Counts the terms of a search. {@code evenIfLagging} is as in {@link SearchPartitions}. */
    @WireName("indexer.survey-partitions")
    public record SurveyPartitions(List<Target> targets, Search search, Sizes sizes, boolean evenIfLagging)
            implements Request<Statistics> {}

    /**
     * @param statistics null if the search needs none, or these partitions are all there are
     * @param evenIfLagging false while the caller may still find a replica that is up to date
     */
    @WireName("indexer.search-partitions")
    public record SearchPartitions(
            List<Target> targets, Search search, @Nullable Statistics statistics, Sizes sizes, boolean evenIfLagging)
            implements Request<Parts> {}

    /** @param bytes about what they take on the heap */
    public record Parts(List<Part> parts, long bytes) {}

    /**
     * What was found in one index.
     *
     * @param scope its place in {@link Search#scopes}
     * @param exact false if {@code total} is only a lower bound
     * @param bestScore of any match, if the search tracks scores or goes by them
     * @param best the best first, with ties in their {@link dev.shardlog.query.model.TieOrder}
     */
    public record Part(
            int scope,
            long total,
            boolean exact,
            float bestScore,
            List<Hit> best,
            List<Aggregation.Partial> aggregations) {}

    /** @param sort a key for each level of the search's sort */
    public record Hit(float score, List<Key> sort, Document document) {}

    /** Stops applying one shard for a moment, and tells where, so that replicas can be compared at one position. */
    @WireName("indexer.hold-shard")
    public record HoldShard(int shard) implements Request<Long> {}

    /** Applies a held shard up to exactly this position, hashes its documents there, and lets it go on. */
    @WireName("indexer.digest-shard")
    public record DigestShard(int shard, long position) implements Request<Digest> {}

    public record Digest(long documents, String hash) {}
}
