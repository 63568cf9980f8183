package dev.shardlog.indexer;

import dev.shardlog.bucket.Bucket;
import dev.shardlog.cluster.ClusterState;
import dev.shardlog.cluster.Metadata;
import dev.shardlog.cluster.backends.AskFurthest;
import dev.shardlog.cluster.backends.CommitReplicas;
import dev.shardlog.cluster.client.ArchiveWaits;
import dev.shardlog.cluster.detour.NodeDetourServer;
import dev.shardlog.documents.mapping.Mappings;
import dev.shardlog.documents.mapping.Names;
import dev.shardlog.documents.writes.Outcome;
import dev.shardlog.index.files.PageCache;
import dev.shardlog.indexer.apply.DetailRoom;
import dev.shardlog.indexer.apply.RecentSources;
import dev.shardlog.indexer.claims.ClaimMessages;
import dev.shardlog.indexer.claims.ClaimReports;
import dev.shardlog.indexer.log.AppliedPositions;
import dev.shardlog.indexer.log.LogSource;
import dev.shardlog.indexer.replay.ChangeReplays;
import dev.shardlog.indexer.replay.Replays;
import dev.shardlog.indexer.replica.Exports;
import dev.shardlog.indexer.replica.Replica;
import dev.shardlog.indexer.resources.FieldMemory;
import dev.shardlog.indexer.resources.IndexFolders;
import dev.shardlog.indexer.resources.IndexerContext;
import dev.shardlog.indexer.resources.IndexerMemory;
import dev.shardlog.indexer.resources.IndexerTuning;
import dev.shardlog.indexer.resources.LoopDelay;
import dev.shardlog.indexer.search.SearchWorkers;
import dev.shardlog.indexer.search.Searches;
import dev.shardlog.indexer.segments.SegmentExchange;
import dev.shardlog.indexer.upkeep.BaseKeeper;
import dev.shardlog.indexer.upkeep.RetiredSnapshots;
import dev.shardlog.query.messages.ChangeMessages;
import dev.shardlog.query.messages.ExportMessages;
import dev.shardlog.query.messages.IndexerMessages;
import dev.shardlog.query.messages.PinMessages;
import dev.shardlog.query.messages.RejectionMessages;
import dev.shardlog.query.messages.ReplayMessages;
import dev.shardlog.query.model.SearchMemory;
import dev.shardlog.query.model.SourceFilter;
import dev.shardlog.query.plan.Search;
import dev.shardlog.query.suggest.Lookup;
import dev.shardlog.reader.AskApplied;
import dev.shardlog.reader.AskProgress;
import dev.shardlog.runtime.Condition;
import dev.shardlog.runtime.Done;
import dev.shardlog.runtime.Failure;
import dev.shardlog.runtime.Futures;
import dev.shardlog.runtime.HeapPool;
import dev.shardlog.runtime.Loop;
import dev.shardlog.runtime.Network;
import dev.shardlog.runtime.Offload;
import dev.shardlog.runtime.Presence;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.LongAdder;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The indexer role. It holds every partition that lists this node as a replica. It lives on the node's loop. */
public final class Indexer {
    private static final Duration TICK = Duration.ofMillis(200);
    private static final String WARMING = "warming up";
    private static final int MOST_PROBLEMS = 8;

    /** By then its asker is about to give up, so what is left goes without its source. */
    private static final Duration LONGEST_FILTERING = Duration.ofSeconds(7);

    private final Offload filterWorkers;
    private final IndexerContext around;
    private final Presence presence;
    private final Searches searches;
    private final HostedPartitions hosted;
    private final BaseKeeper bases;
    private final Exports exports;
    private final LoopDelay delay;

    private boolean warm = true;
    private volatile boolean searched;
    private volatile boolean behind;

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

    /** @param rejected hears of writes that could not be applied, and of changes of leader */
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
        FieldMemory fields = new FieldMemory(tuning.fieldBytes());
        this.filterWorkers = new Offload(loop, "source-filters", 1);
        RecentSources sources = new RecentSources(loop, tuning.bufferBytes());
        Mappings mappings = new Mappings();
        this.around = new IndexerContext(
                presence.name(),
                loop,
                metadata,
                log,
                bucket,
                folders,
                new PageCache(0),
                new IndexerMemory(loop, tuning, fields, sources),
                fields,
                sources,
                tuning,
                mappings,
                new ClaimReports(
                        presence.name(),
                        loop,
                        network,
                        metadata,
                        log,
                        mappings,
                        this::applied,
                        tuning.bufferBytes() / 4),
                new SegmentExchange(loop, network, metadata, presence.name(), tuning.pieceBytes(), rejected),
                loop.worker("chores"),
                loop.worker("wide-merges"),
                new LongAdder(),
                rejected);
        this.presence = presence;
        Replays replays = new Replays(around);
        ChangeReplays pastChanges = new ChangeReplays(around);
        this.bases = new BaseKeeper(around);
        this.exports = new Exports(around);
        this.delay = new LoopDelay(loop);
        this.hosted = new HostedPartitions(around, folderIds -> {
            replays.tidy(folderIds);
            pastChanges.tidy(folderIds);
        });
        this.searches = new Searches(
                around,
                SearchWorkers.cold(loop, tuning.searchWorkers()),
                new SearchMemory(tuning.searchBytes(), around.memory().pool()));
        // Searches read most things only once from the files.
        around.memory().lendTo(1, around.pages()::resize);
        around.memory().lendTo(3, searches::resizeCache);
        Network served = NodeDetourServer.on(network, metadata);
        served.serve(
                IndexerMessages.GetDocument.class,
                get -> hosted.ofShard(get.shard()).replica().get(get));
        served.serve(
                IndexerMessages.SurveyPartitions.class,
                survey -> searches.survey(
                        survey,
                        () -> searchable(
                                survey.targets(),
                                scopesOf(survey.search()),
                                survey.evenIfLagging(),
                                survey.asker().maxStalenessMillis())));
        served.serve(
                IndexerMessages.SearchPartitions.class,
                search -> searches.search(
                                search,
                                () -> searchable(
                                        search.targets(),
                                        scopesOf(search.search()),
                                        search.evenIfLagging(),
                                        search.asker().maxStalenessMillis()))
                        .thenApply(parts -> unlessDropped(search.search(), parts)));
        served.serve(
                PinMessages.Open.class,
                open -> searchable(open.targets(), open.indexes(), open.evenIfLagging(), Long.MAX_VALUE)
                        .thenCompose(replicas -> searches.pin(open, replicas)));
        searches.pins().serveOn(served);
        served.serve(IndexerMessages.CancelSearch.class, searches::cancel);
        served.serve(IndexerMessages.Analyze.class, searches::analyze);
        served.serve(
                IndexerMessages.LookUpWords.class,
                asked -> searches.lookUp(
                        asked,
                        () -> searchable(
                                asked.targets(),
                                asked.lookups().stream()
                                        .map(Lookup::index)
                                        .distinct()
                                        .toList(),
                                asked.evenIfLagging(),
                                asked.asker().maxStalenessMillis())));
        served.serve(
                AskProgress.class, asked -> CompletableFuture.completedFuture(hosted.progress(asked.shards(), warm)));
        served.serve(AskApplied.class, asked -> CompletableFuture.completedFuture(hosted.applied(asked.shard())));
        served.serve(
                AppliedPositions.Ask.class,
                asked -> CompletableFuture.completedFuture(new AppliedPositions.Told(
                        asked.shards().stream().mapToLong(hosted::applied).toArray())));
        served.serve(ClaimMessages.Ask.class, around.claims()::answer);
        served.serve(AskFurthest.class, asked -> CompletableFuture.completedFuture(hosted.furthest(asked.shard())));
        served.serve(CommitReplicas.class, asked -> hosted.commit());
        // An outcome may rest on a field that the asking gateway has not heard of yet.
        ArchiveWaits archive = new ArchiveWaits(loop, metadata);
        served.serve(
                IndexerMessages.GetOutcomes.class,
                asked -> outcomes(asked)
                        .thenCompose(
                                outcomes -> archive.beforeAnswer(Long.MAX_VALUE).thenApply(archived -> outcomes)));
        served.serve(
                IndexerMessages.AwaitSearchable.class,
                asked -> searchable(asked.targets(), asked.indexes(), true, Long.MAX_VALUE)
                        .thenApply(replicas -> Done.DONE));
        served.serve(
                IndexerMessages.AwaitApplied.class,
                asked -> hosted.byId(asked.target().partition())
                        .replica()
                        .onceApplied(
                                asked.target().floors(),
                                name -> asked.indexes().isEmpty()
                                        || asked.indexes().contains(name),
                                () -> Done.DONE)
                        .thenCompose(applied -> archive.beforeAnswer(Long.MAX_VALUE)));
        served.serve(
                IndexerMessages.HoldShard.class,
                hold -> hosted.ofShard(hold.shard()).replica().digests().hold(hold.shard()));
        served.serve(
                IndexerMessages.DigestShard.class,
                digest -> hosted.ofShard(digest.shard()).replica().digests().digest(digest.shard(), digest.position()));
        served.serve(
                RejectionMessages.Count.class,
                count -> hosted.byId(count.target().partition())
                        .replica()
                        .rejections()
                        .count(count.kind(), count.target().floors(), count.indexes()));
        served.serve(
                RejectionMessages.ListFrom.class,
                list -> hosted.ofShard(list.shard()).replica().rejections().list(list));
        served.serve(
                ExportMessages.Open.class,
                open -> exports.open(
                        open, hosted.byId(open.target().partition()).replica()));
        served.serve(ExportMessages.Read.class, exports::read);
        served.serve(
                ChangeMessages.Read.class,
                read -> read.replay()
                        ? pastChanges.read(read)
                        : hosted.ofShard(read.shard()).replica().changes(read));
        loop.every(TICK, this::tick);
        new RetiredSnapshots(around).start();
        bases.start();
        served.serve(ReplayMessages.Read.class, replays::read);
    }

    /** For the rest of its process to share. Any thread may call. */
    public HeapPool heap() {
        return around.memory().pool();
    }

    /** Until then it is not ready, and leaves searches to other replicas if they can take them. */
    public Indexer holdBackUntil(CompletableFuture<Done> warmedUp) {
        warm = false;
        around.loop().after(warmedUp, () -> warm = true);
        return this;
    }

    /** Whether it has been chosen for a search. Any thread may call. */
    public boolean hasBeenSearched() {
        return searched;
    }

    /** Whether a copy is opening, or has a backlog in hand after a fault. Any thread may call. */
    public boolean isBehind() {
        return behind;
    }

    private long applied(int shard) {
        return hosted.applied(shard);
    }

    private void tick() {
        ClusterState state = around.metadata().state();
        if (!state.isCreated()) {
            return;
        }
        around.exchange().setWarm(warm);
        around.fields().noteMetadata(state.values().size());
        around.memory().balance();
        around.claims().tick();
        delay.probe();
        List<HostedPartition> holdings = hosted.tick(state);
        List<HostedPartition> asked = holdings.stream().filter(hosted::isAsked).toList();
        Map<String, Long> figures = new TreeMap<>(around.exchange().figures());
        figures.putAll(around.log().figures());
        figures.putAll(hosted.figures());
        figures.put(Condition.PARTITIONS, (long) holdings.size());
        figures.put(
                "lag_millis",
                asked.stream().mapToLong(HostedPartition::lagMillis).max().orElse(0));
        figures.put(
                "failed_writes",
                holdings.stream().mapToLong(HostedPartition::failedWrites).sum());
        figures.put(
                Condition.RECOVERABLE_AGE_MILLIS,
                asked.stream()
                        .mapToLong(HostedPartition::recoverableAgeMillis)
                        .max()
                        .orElse(0));
        if (asked.stream().anyMatch(HostedPartition::isRecoverableAgeUnsure)) {
            figures.put(Condition.RECOVERABLE_AGE_MILLIS + Condition.UNSURE, 1L);
        }
        figures.put(Condition.LOOP_DELAY_MILLIS, delay.millis());
        figures.put("snapshot_bytes_uploaded", around.uploadedBytes().sum());
        figures.put(Condition.SEGMENT_FIELDS, around.fields().fieldsInSegments());
        figures.put(Condition.FREE_FIELDS, around.fields().freeFields());
        // A replica that lags is not ready, but still answers when no other can.
        figures.put("serving", asked.stream().allMatch(HostedPartition::answersSearches) ? 1L : 0L);
        String waitingFor = holdings.stream()
                .map(HostedPartition::waitingFor)
                .filter(reason -> !reason.isEmpty())
                .findFirst()
                .orElse(warm ? "" : WARMING);
        behind = holdings.stream().anyMatch(Indexer::worksToCatchUp);
        List<String> problems = Stream.concat(
                        holdings.stream().flatMap(holding -> holding.problems().stream()),
                        Stream.concat(bases.problems().stream(), exports.problems().stream()))
                .limit(MOST_PROBLEMS)
                .toList();
        presence.report(new Condition(
                waitingFor,
                figures,
                problems,
                List.of(),
                holdings.stream().map(holding -> holding.report(state, warm)).toList()));
    }

    private static boolean worksToCatchUp(HostedPartition copy) {
        return copy.progress(copy.partition().shards().getFirst())
                .map(progress -> progress.recovering() && (progress.busy() || progress.hasTextBacklog()))
                .orElse(true);
    }

    private static List<String> scopesOf(Search search) {
        return search.scopes().stream().map(Search.Scope::index).toList();
    }

    private CompletableFuture<List<Replica>> searchable(
            List<IndexerMessages.Target> targets, List<String> scopes, boolean evenIfLagging, long mostStaleMillis) {
        searched |= warm && !evenIfLagging;
        if (!warm && !evenIfLagging) {
            throw Failure.retryable(around.name() + " is " + WARMING);
        }
        List<Replica> replicas = targets.stream()
                .map(target -> hosted.byId(target.partition()).searchable(evenIfLagging, mostStaleMillis))
                .toList();
        List<String> names = scopes.stream().map(Names::nameOf).toList();
        return Futures.all(IntStream.range(0, replicas.size())
                        .mapToObj(i -> replicas.get(i).awaitSearchable(targets.get(i), names))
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

    /** The caller's partition may be several here, if one of the two nodes has not heard of a split or a join. */
    private List<CompletableFuture<List<Outcome>>> outcomes(
            IndexerMessages.Places places, List<SourceFilter> known, DetailRoom room) {
        List<SourceFilter> filters = known.isEmpty()
                ? Collections.nCopies(places.shards().length, SourceFilter.ALL)
                : Arrays.stream(places.filters()).mapToObj(known::get).toList();
        List<CompletableFuture<List<Outcome>>> runs = new ArrayList<>();
        int[] shards = places.shards();
        for (int from = 0, to = 0; from < shards.length; from = to) {
            HostedPartition copy = hosted.ofShard(shards[from]);
            while (to < shards.length && copy.partition().has(shards[to])) {
                to++;
            }
            runs.add(copy.replica()
                    .outcomes(
                            Arrays.copyOfRange(shards, from, to),
                            Arrays.copyOfRange(places.positions(), from, to),
                            filters.subList(from, to),
                            room));
        }
        return runs;
    }

    private CompletableFuture<IndexerMessages.Outcomes> outcomes(IndexerMessages.GetOutcomes request) {
        DetailRoom room = new DetailRoom(request, filterWorkers);
        if (room.isFiltered()) {
            around.loop().schedule(LONGEST_FILTERING, room::close);
        }
        return Futures.all(request.partitions().stream()
                        .flatMap(places -> outcomes(places, request.filters(), room).stream())
                        .toList())
                .thenApply(parts -> new IndexerMessages.Outcomes(
                        Outcome.encode(parts.stream().flatMap(List::stream).toList())));
    }
}
