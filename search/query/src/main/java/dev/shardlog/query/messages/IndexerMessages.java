package dev.shardlog.query.messages;

import dev.shardlog.cluster.Partition;
import dev.shardlog.documents.mapping.Analysis;
import dev.shardlog.documents.writes.Document;
import dev.shardlog.query.aggregations.Partial;
import dev.shardlog.query.hits.PackedSource;
import dev.shardlog.query.hits.SearchHit;
import dev.shardlog.query.model.Expansion;
import dev.shardlog.query.model.SourceFilter;
import dev.shardlog.query.model.Statistics;
import dev.shardlog.query.plan.Search;
import dev.shardlog.query.scores.Draft;
import dev.shardlog.query.suggest.Lookup;
import dev.shardlog.query.suggest.Words;
import dev.shardlog.runtime.Compact;
import dev.shardlog.runtime.Done;
import dev.shardlog.runtime.Request;
import dev.shardlog.runtime.Since;
import dev.shardlog.runtime.WireName;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntToLongFunction;
import org.jspecify.annotations.Nullable;

/** What indexers are asked. One that cannot answer yet fails transiently, and the caller tries another. */
public final class IndexerMessages {
    private IndexerMessages() {}

    /**
     * Reads a document once every write below {@code tail} has been applied to its shard.
     *
     * @param index the scope of one generation of its name. In any other, the shard does not have this index
     * @param mostBytes a larger source is withheld
     */
    @Compact
    @WireName("indexer.get-document")
    public record GetDocument(int shard, long tail, String index, String id, int mostBytes)
            implements Request<Found>, Request.ServesQuery {
        public static final int ANY_SIZE = Integer.MAX_VALUE;
    }

    /**
     * @param deletedVersion that of an absent document's deletion, if the shard has a note of it; otherwise -1
     * @param applied it reflects every write below this position
     * @param withheldBytes the size of a source that was too large for the asker, whose document is then null; otherwise 0
     */
    @Compact
    public record Found(
            boolean indexExists, @Nullable Document document, long deletedVersion, long applied, int withheldBytes) {
        public Found(boolean indexExists, @Nullable Document document, long deletedVersion, long applied) {
            this(indexExists, document, deletedVersion, applied, 0);
        }

        public Found within(int mostBytes) {
            return document == null || document.source().length <= mostBytes
                    ? this
                    : new Found(indexExists, null, deletedVersion, applied, document.source().length);
        }
    }

    /**
     * Asks what some writes did, once they have been applied.
     *
     * @param filters those that the places refer to; none if no source is wanted
     * @param detailBytes room for their reasons and sources. Those past it are left out
     * @param share of the workers that run the filters
     */
    @WireName("indexer.get-outcomes")
    public record GetOutcomes(List<Places> partitions, List<SourceFilter> filters, long detailBytes, String share)
            implements Request<Outcomes> {}

    /**
     * Where some writes of one partition lie, pair by pair.
     *
     * @param filters for each write, the number of the filter for its source, if there are any
     */
    public record Places(int[] shards, long[] positions, int[] filters) {}

    /** @param encoded an {@link Outcome} for each place, in the order asked */
    public record Outcomes(byte[] encoded) {}

    /**
     * A partition to search.
     *
     * @param floors for each of its shards, a position below which every write must be reflected
     * @param version of the metadata whose refreshes gave them, or 0
     */
    public record Target(int partition, long[] floors, long version) {
        public Target(int partition, long[] floors) {
            this(partition, floors, 0);
        }

        public Target asOf(long metadataVersion) {
            return new Target(partition, floors, metadataVersion);
        }

        public static Target of(Partition partition, IntToLongFunction floorOfShard) {
            return new Target(
                    partition.id(),
                    partition.shards().stream()
                            .mapToLong(floorOfShard::applyAsLong)
                            .toArray());
        }
    }

    /** Answered once a search of these targets would not have to wait, even if the replica lags. No names stand for all indexes. */
    @WireName("indexer.await-searchable")
    public record AwaitSearchable(List<Target> targets, List<String> indexes) implements Request<Done> {}

    /** Answered once the writes to these indexes below a target's floors have been applied. No names stand for all indexes. */
    @WireName("indexer.await-applied")
    public record AwaitApplied(Target target, List<String> indexes) implements Request<Done> {}

    /**
     * Whom a search is for, and what it may cost in memory, as the heap counts it.
     *
     * @param token the name of the token whose share of the workers it uses
     * @param requestBytes about what the search itself takes, while it waits
     * @param answerBytes the most that the caller has room for
     * @param lease names the pinned views to search, in place of the newest
     * @param maxStalenessMillis the most {@link Searched#lagMillis} that the caller takes
     * @param ticket names one request for a {@link CancelSearch}, or is 0
     */
    public record Asker(
            String token,
            long requestBytes,
            long answerBytes,
            PinMessages.@Nullable Lease lease,
            long maxStalenessMillis,
            long ticket) {
        public Asker(
                String token,
                long requestBytes,
                long answerBytes,
                PinMessages.@Nullable Lease lease,
                long maxStalenessMillis) {
            this(token, requestBytes, answerBytes, lease, maxStalenessMillis, 0);
        }

        public Asker withTicket(long drawn) {
            return new Asker(token, requestBytes, answerBytes, lease, maxStalenessMillis, drawn);
        }

        public Asker(String token, long requestBytes, long answerBytes) {
            this(token, requestBytes, answerBytes, null, Long.MAX_VALUE);
        }
    }

    /** Another replica has answered. If the request with this ticket still waits for a worker, it fails unrun. */
    @WireName("indexer.cancel-search")
    public record CancelSearch(String token, long ticket) implements Request<Done>, Request.ServesQuery {}

    /** An answer that also tells how busy its indexer is for that token. */
    public interface WithLoad {
        Load load();
    }

    /** Counts the terms of a search. {@code evenIfLagging} is as in {@link SearchPartitions}. */
    @Compact
    @WireName("indexer.survey-partitions")
    public record SurveyPartitions(List<Target> targets, Search search, Asker asker, boolean evenIfLagging)
            implements Request<Surveyed>, Request.ServesQuery {}

    @Compact
    public record Surveyed(Statistics statistics, Load load, long lagMillis) implements WithLoad {}

    /**
     * @param statistics null if the search needs none, or these partitions are all there are
     * @param drafts asks for the {@link Drafts} too, in place of giving statistics
     * @param evenIfLagging false while the caller may still find a replica that is up to date
     * @param packing null if all sources must come whole
     */
    @Compact
    @WireName("indexer.search-partitions")
    public record SearchPartitions(
            List<Target> targets,
            Search search,
            @Nullable Statistics statistics,
            boolean drafts,
            Asker asker,
            boolean evenIfLagging,
            @Since(value = PackedSource.LEVEL, hint = true) PackedSource.@Nullable Wanted packing)
            implements Request<Searched>, Request.ServesQuery {}

    /**
     * @param lagMillis it reflects every write that was acknowledged this long before the search began
     * @param table one that would have let a source stay packed, if the gateway has asked to learn one
     */
    @Compact
    public record Searched(
            Parts found,
            Load load,
            long lagMillis,
            @Since(PackedSource.LEVEL) byte @Nullable [] table) implements WithLoad {
        public Searched(Parts found, Load load, long lagMillis) {
            this(found, load, lagMillis, null);
        }
    }

    /** Counts the terms that suggestions are chosen from. */
    @Compact
    @WireName("indexer.look-up-words")
    public record LookUpWords(List<Target> targets, List<Lookup> lookups, Asker asker, boolean evenIfLagging)
            implements Request<LookedUp>, Request.ServesQuery {}

    @Compact
    public record LookedUp(List<Words> words, long bytes, long lagMillis) {}

    /**
     * @param bytes about what they take on the heap
     * @param timedOut whether the search's {@code timeout} has left some documents unseen
     * @param expansions none unless the search came with statistics
     */
    public record Parts(
            List<Part> parts,
            long bytes,
            boolean timedOut,
            @Nullable Drafts drafts,
            List<Expansion> expansions) {
        public Parts(List<Part> parts, long bytes, boolean timedOut, @Nullable Drafts drafts) {
            this(parts, bytes, timedOut, drafts, List.of());
        }

        public Parts(List<Part> parts, long bytes) {
            this(parts, bytes, false, null);
        }
    }

    /**
     * @param own the statistics of these partitions alone
     * @param byScope empty, as the parts then are, if the query can have none
     */
    public record Drafts(Statistics own, List<Draft> byScope) {}

    /**
     * What was found in one index.
     *
     * @param scope its place in {@link Search#scopes}
     * @param profile JSON, if the search asks for it
     * @param exact false if {@code total} is only a lower bound
     * @param bestScore of any match, if the search tracks scores or goes by them
     * @param best the best first, with ties in their {@link dev.shardlog.query.model.TieOrder}
     */
    public record Part(
            int scope,
            long total,
            boolean exact,
            float bestScore,
            List<SearchHit> best,
            List<Partial> aggregations,
            @Nullable String profile) {
        public Part(
                int scope,
                long total,
                boolean exact,
                float bestScore,
                List<SearchHit> best,
                List<Partial> aggregations) {
            this(scope, total, exact, bestScore, best, aggregations, null);
        }

        public Part with(int place, SearchHit hit) {
            List<SearchHit> changed = new ArrayList<>(best);
            changed.set(place, hit);
            return withHits(changed);
        }

        public Part withHits(List<SearchHit> hits) {
            return new Part(scope, total, exact, bestScore, hits, aggregations, profile);
        }
    }

    /**
     * Builds an analyser, and lists the words that it finds.
     *
     * @param gap the positions between two texts
     */
    @WireName("indexer.analyze")
    public record Analyze(Analysis analysis, List<String> texts, int gap, String token) implements Request<Analyzed> {}

    public record Analyzed(byte[] json) {}

    /** Stops applying one shard for a moment, and tells where, so that replicas can be compared at one position. */
    @WireName("indexer.hold-shard")
    public record HoldShard(int shard) implements Request<Long> {}

    /** Applies a held shard up to exactly this position, hashes its documents there, and lets it go on. */
    @WireName("indexer.digest-shard")
    public record DigestShard(int shard, long position) implements Request<Digest> {}

    public record Digest(long documents, String hash) {}
}
