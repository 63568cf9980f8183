package dev.shardlog.indexer;

import dev.shardlog.bucket.Bucket;
import dev.shardlog.cluster.ClusterState;
import dev.shardlog.cluster.ConsumerCommand;
import dev.shardlog.cluster.Metadata;
import dev.shardlog.cluster.Partition;
import dev.shardlog.cluster.Role;
import dev.shardlog.cluster.Subscription;
import dev.shardlog.documents.mapping.Mappings;
import dev.shardlog.documents.writes.Outcome;
import dev.shardlog.index.files.PageCache;
import dev.shardlog.index.store.TieHashes;
import dev.shardlog.query.IndexerMessages;
import dev.shardlog.query.RejectionMessages;
import dev.shardlog.query.model.Search;
import dev.shardlog.query.model.SearchMemory;
import dev.shardlog.runtime.Condition;
import dev.shardlog.runtime.Done;
import dev.shardlog.runtime.Failure;
import dev.shardlog.runtime.Futures;
import dev.shardlog.runtime.Loop;
import dev.shardlog.runtime.Network;
import dev.shardlog.runtime.Presence;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The indexer role. It holds every partition that lists this node as a replica. It lives on the node's loop. */
public final class Indexer {
    private static final Duration TICK = Duration.ofMillis(200);
    private static final Duration PASS_PERIOD = Duration.ofSeconds(1);
    private static final String WARMING = "warming up";
    private static final int MOST_PROBLEMS = 8;

    private final IndexerContext around;
    private final Presence presence;
    private final Searches searches;
    private final Map<Integer, HostedPartition> everHeld = new TreeMap<>();
    private final List<HostedPartition> holdings = new ArrayList<>();
    private final Map<Integer, HostedPartition> byShard = new HashMap<>();

    private boolean passing;
    private boolean warm = true;
    private boolean behind;

    public Indexer(
            Loop loop,
            Network network,
            Metadata metadata,
            Presence presence,
            LogSource log,
            Bucket bucket,
            IndexFolders folders,
            IndexerTuning tuning) {
        this(loop, network, metadata, presence, log, bucket, folders, tuning, LoggerFactory.getLogger(Replica.class));
    }

    /** @param rejected hears of writes that could not be applied */
    public Indexer(
            Loop loop,
            Network network,
            Metadata metadata,
            Presence presence,
            LogSource log,
            Bucket bucket,
            IndexFolders folders,
            IndexerTuning tuning,
            Logger rejected) {
        this.around = new IndexerContext(
                presence.name(),
                loop,
                metadata,
                log,
                bucket,
                folders,
                new PageCache(tuning.cacheBytes()),
                new TieHashes(),
                new FieldMemory(tuning.fieldBytes()),
                tuning,
                new Mappings(),
                loop.worker("chores"),
                rejected);
        this.presence = presence;
        this.searches = new Searches(
                new SearchWorkers(loop, tuning.searchLanes(), () -> behind),
                new SearchMemory(tuning.searchBytes()),
                around.ties());
        network.serve(
                IndexerMessages.GetDocument.class,
                get -> holding(get.shard()).replica().get(get));
        network.serve(
                IndexerMessages.SurveyPartitions.class,
                survey -> searches.survey(survey, () -> searchable(survey.targets(), survey.evenIfLagging())));
        network.serve(
                IndexerMessages.SearchPartitions.class,
                search -> searches.search(search, () -> searchable(search.targets(), search.evenIfLagging()))
                        .thenApply(parts -> unlessDropped(search.search(), parts)));
        network.serve(IndexerMessages.GetOutcomes.class, this::outcomes);
        network.serve(
                IndexerMessages.HoldShard.class,
                hold -> holding(hold.shard()).replica().hold(hold.shard()));
        network.serve(
                IndexerMessages.DigestShard.class,
                digest -> holding(digest.shard()).replica().digest(digest.shard(), digest.position()));
        network.serve(
                RejectionMessages.Count.class,
                count -> partition(count.target().partition())
                        .replica()
                        .rejections()
                        .count(count.target().floors(), count.indexes()));
        network.serve(
                RejectionMessages.ListFrom.class,
                list -> holding(list.shard()).replica().rejections().list(list));
        loop.every(TICK, this::tick);
        loop.every(PASS_PERIOD, this::pass);
    }

    /** Until then it is not ready, and leaves searches to other replicas if they can take them. */
    public Indexer holdBackUntil(CompletableFuture<Done> warmedUp) {
        warm = false;
        around.loop().after(warmedUp, () -> warm = true);
        return this;
    }

    private void tick() {
        ClusterState state = around.metadata().state();
        if (!state.isCreated()) {
            return;
        }
        follow(state);
        holdings.forEach(HostedPartition::tick);
        behind = holdings.stream().anyMatch(HostedPartition::isBehind);
        Map<String, Long> figures = new TreeMap<>();
        figures.put("partitions", (long) holdings.size());
        figures.put(
                "lag_millis",
                holdings.stream().mapToLong(HostedPartition::lagMillis).max().orElse(0));
        figures.put(
                "failed_writes",
                holdings.stream().mapToLong(HostedPartition::failedWrites).sum());
        figures.put(
                RejectionMessages.FIGURE,
                holdings.stream()
                        .mapToLong(holding -> holding.rejections(state))
                        .sum());
        figures.put("segment_fields", around.fields().fieldsInSegments());
        // A replica that lags is not ready, but still answers when no other can.
        figures.put("serving", holdings.stream().allMatch(HostedPartition::isServing) ? 1L : 0L);
        String waitingFor = holdings.stream()
                .map(HostedPartition::waitingFor)
                .filter(reason -> !reason.isEmpty())
                .findFirst()
                .orElse(warm ? "" : WARMING);
        List<String> problems = holdings.stream()
                .flatMap(holding -> holding.problems().stream())
                .limit(MOST_PROBLEMS)
                .toList();
        presence.report(new Condition(
                waitingFor,
                figures,
                problems,
                List.of(),
                holdings.stream().map(holding -> holding.report(state, warm)).toList()));
    }

    private void follow(ClusterState state) {
        List<Partition> partitions = state.layout().heldBy(around.name());
        holdings.clear();
        byShard.clear();
        for (Partition partition : partitions) {
            HostedPartition holding = everHeld.computeIfAbsent(
                    partition.id(),
                    id -> new HostedPartition(
                            around,
                            partition,
                            around.tuning().bufferBytes() / Math.max(partitions.size(), fairShare(state))));
            holdings.add(holding);
            partition.shards().forEach(shard -> byShard.put(shard, holding));
        }
        everHeld.values().forEach(holding -> holding.hold(holdings.contains(holding)));
    }

    /** How many partitions this node will hold once they are spread evenly. */
    private static int fairShare(ClusterState state) {
        return state.layout().partitions().stream()
                        .mapToInt(partition -> partition.staying().size())
                        .sum()
                / state.settings().expected(Role.INDEXER).size();
    }

    private CompletableFuture<List<Replica>> searchable(List<IndexerMessages.Target> targets, boolean evenIfLagging) {
        if (!warm && !evenIfLagging) {
            throw Failure.retryable(around.name() + " is " + WARMING);
        }
        List<Replica> replicas = targets.stream()
                .map(target -> partition(target.partition()).searchable(evenIfLagging))
                .toList();
        return Futures.all(IntStream.range(0, replicas.size())
                        .mapToObj(i ->
                                replicas.get(i).awaitSearchable(targets.get(i).floors()))
                        .toList())
                .thenApply(reached -> replicas);
    }

    /** Checked afterwards, since a search that a drop has overtaken finds only part of its index, or nothing. */
    private IndexerMessages.Searched unlessDropped(Search search, IndexerMessages.Searched parts) {
        search.scopes()
                .forEach(scope ->
                        around.mappings().requireNotDropped(around.metadata().state(), scope.index()));
        return parts;
    }

    private CompletableFuture<IndexerMessages.Outcomes> outcomes(IndexerMessages.GetOutcomes request) {
        return Futures.all(request.partitions().stream()
                        .map(places ->
                                holding(places.shards()[0]).replica().outcomes(places.shards(), places.positions()))
                        .toList())
                .thenApply(parts -> new IndexerMessages.Outcomes(
                        Outcome.encode(parts.stream().flatMap(List::stream).toList())));
    }

    /** Tells cleanup what this node does not need, even if it loses its disk. */
    private void pass() {
        ClusterState state = around.metadata().state();
        Subscription known = state.consumers().get(around.name());
        if (passing || known == null) {
            return;
        }
        follow(state);
        List<Integer> needed = holdings.stream()
                .flatMap(holding -> holding.neededAgain(state, known).stream())
                .toList();
        if (!needed.isEmpty()) {
            tellCleanup(new ConsumerCommand.Rewind(around.name(), needed));
            return;
        }
        Map<Integer, Long> covered = new TreeMap<>();
        holdings.forEach(holding -> covered.putAll(holding.covered(state)));
        covered.entrySet()
                .removeIf(shard -> shard.getValue() <= known.positions().getOrDefault(shard.getKey(), 0L));
        if (!covered.isEmpty()) {
            tellCleanup(new ConsumerCommand.Pass(around.name(), known.generation(), covered));
        }
    }

    private void tellCleanup(ConsumerCommand command) {
        passing = true;
        around.loop().detach(around.metadata().commit(command).whenComplete((next, error) -> passing = false));
    }

    private HostedPartition partition(int id) {
        HostedPartition holding = everHeld.get(id);
        if (holding == null) {
            throw Failure.retryable(around.name() + " does not hold partition " + id + " yet");
        }
        return holding;
    }

    private HostedPartition holding(int shard) {
        HostedPartition holding = byShard.get(shard);
        if (holding == null) {
            throw Failure.retryable(around.name() + " does not hold shard " + shard + " yet");
        }
        return holding;
    }
}
