package dev.shardlog.bench.load;

import dev.shardlog.bench.Calls;
import dev.shardlog.bench.RunThreads;
import dev.shardlog.bench.Stage;
import dev.shardlog.bench.metrics.Waits;
import dev.shardlog.bench.scenario.Scenario;
import dev.shardlog.bench.scenario.SearchKind;
import dev.shardlog.bench.verdict.HashedDocument;
import dev.shardlog.bench.verdict.Promise;
import dev.shardlog.bench.verdict.Question;
import dev.shardlog.bench.verdict.Replay;
import dev.shardlog.client.api.HttpApi;
import dev.shardlog.protocol.Op;
import dev.shardlog.protocol.Write;
import dev.shardlog.runtime.Failure;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.Semaphore;
import java.util.function.Function;
import java.util.function.IntFunction;
import java.util.stream.DoubleStream;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;

/** Open-loop gets and searches, and the probes that time how soon a search finds a write. */
public final class Queries {
    private static final int MOST_IN_FLIGHT = 2_000;
    private static final int MOST_IN_FLIGHT_IN_OVERLOAD = 20_000;
    private static final double PROBES_PER_S = 20;
    private static final double PROBE_POLL_S = 0.05;
    private static final int PROBES_PER_POLL = 2_000;
    private static final double PROBE_PATIENCE_S = 60;
    private static final double GOOD_WITHIN_S = 1;
    private static final List<SearchKind> SEARCHES = List.of(SearchKind.values());
    private static final List<String> KINDS = Stream.concat(
                    Stream.of("get", "read_own_write"),
                    SEARCHES.stream().map(kind -> kind.name().toLowerCase(Locale.ROOT)))
            .toList();

    private record Probe(int shard, double dueS) {}

    private final Stage stage;
    private final LoadClients traffic;
    /** In the order of {@link #KINDS}. */
    private final List<Waits> waits =
            Stream.generate(Waits::new).limit(KINDS.size()).toList();

    private final Waits good = new Waits();
    private final Waits failures = new Waits();
    private final Waits flooded = new Waits();
    private final List<Waits> visible;
    private final List<Waits> changeVisible;
    private final ChangeProbes changes;
    /** The probes that no search has found yet, by number. */
    private final NavigableMap<Long, Probe> unseen = new ConcurrentSkipListMap<>();

    /** Looks for the probes in an overload. Among the queries, a probe would time their line and their refusals, and not its write. */
    private volatile @Nullable Reader watcher;

    private volatile String firstFailure = "";

    public Queries(Stage stage, LoadClients traffic) {
        this.stage = stage;
        this.traffic = traffic;
        this.visible = Stream.generate(Waits::new).limit(stage.shards()).toList();
        this.changeVisible = Stream.generate(Waits::new).limit(stage.shards()).toList();
        this.changes = new ChangeProbes(stage, traffic, changeVisible);
    }

    /**
     * Writes the products that probes change.
     *
     * @param connector reaches the cluster with another token
     */
    public void preload(Function<String, HttpApi> connector) throws InterruptedException {
        if (stage.scenario().overloads()) {
            watcher = Reader.create(stage, "probes", connector);
        }
        changes.preload();
    }

    /**
     * The threads end once the load has, and its queries have been answered or have failed.
     *
     * @param connector reaches the cluster with another token
     */
    public List<Thread> start(Function<String, HttpApi> connector) {
        Scenario.Queries spec = stage.scenario().queries();
        List<Thread> threads = new ArrayList<>();
        threads.add(stage.workers().start(() -> {
            try (Reader own = watcher) {
                probe(own == null ? stage.api() : own.api(), own == null ? traffic::asker : _ -> own.api());
            }
        }));
        if (spec != null) {
            threads.add(stage.workers().startTimed("queries", () -> ask(spec)));
            Scenario.Flood flood = spec.flood();
            if (flood != null && stage.part().leads()) {
                threads.add(stage.workers().start(() -> Flood.run(stage, flood, connector, flooded)));
            }
        }
        return threads;
    }

    private void probe(HttpApi finder, IntFunction<HttpApi> askers) throws InterruptedException {
        Thread prober = stage.workers().startTimed("probes", this::sendProbes);
        Thread changer = stage.workers().startTimed("changes", () -> changes.run(askers));
        RunThreads.join(List.of(prober, stage.workers().start(() -> findProbes(finder, prober)), changer));
    }

    /** How long each query that failed took to do so. */
    public Waits failures() {
        return failures;
    }

    /** The waits of the flood's searches that were served. */
    public Waits flooded() {
        return flooded;
    }

    public boolean hasFlood() {
        Scenario.Queries spec = stage.scenario().queries();
        return spec != null && spec.flood() != null;
    }

    /** A query that failed has an infinite wait. */
    public List<Waits> waits() {
        return waits;
    }

    /** The {@link #waits} of each kind of query in the mix. */
    public Map<String, Waits> waitsByKind() {
        Map<String, Waits> byKind = new LinkedHashMap<>();
        Scenario.Queries spec = stage.scenario().queries();
        double[] shares = spec == null ? new double[0] : shares(spec.mix()).toArray();
        IntStream.range(0, shares.length)
                .filter(kind -> shares[kind] > 0)
                .forEach(kind -> byKind.put(KINDS.get(kind), waits.get(kind)));
        return byKind;
    }

    private static DoubleStream shares(Scenario.QueryMix mix) {
        return DoubleStream.concat(
                DoubleStream.of(mix.get(), mix.readOwnWrite()),
                SEARCHES.stream().mapToDouble(mix::share));
    }

    /** The waits of the queries that were answered rightly within a second. Gets count once the replay has judged them. */
    public Waits good() {
        return good;
    }

    /** How long each probe took to be found, for each shard that is not spared. */
    public List<Waits> visible(Set<Integer> spared) {
        return without(spared, visible);
    }

    /** Like {@link #visible}, for new prices and stock counts, from their acknowledgements. */
    public List<Waits> changeVisible(Set<Integer> spared) {
        return without(spared, changeVisible);
    }

    private static List<Waits> without(Set<Integer> spared, List<Waits> byShard) {
        return IntStream.range(0, byShard.size())
                .filter(shard -> !spared.contains(shard))
                .mapToObj(byShard::get)
                .toList();
    }

    /** Why the first query that failed did, or empty. */
    public String firstFailure() {
        return firstFailure;
    }

    private void ask(Scenario.Queries spec) throws InterruptedException {
        SplittableRandom random = stage.random("queries");
        Weighted kinds = new Weighted(shares(spec.mix()));
        Catalog catalog = stage.workload().catalog();
        int most = stage.scenario().overloads() ? MOST_IN_FLIGHT_IN_OVERLOAD : MOST_IN_FLIGHT;
        Semaphore room = new Semaphore(most);
        int asked = 0;
        double endS = stage.scenario().durationS();
        QueryTimes times = new QueryTimes(spec, endS, stage.part().count());
        for (double nextS = times.next(0, random); nextS < endS; nextS = times.next(nextS, random)) {
            double dueS = nextS;
            Workload.Drawn write =
                    stage.workload().draw(Op.SET, stage.workload().aim(dueS, random), random);
            int kind = kinds.draw(random);
            // A get draws a search too: leaving that out would change the load that each seed stands for.
            String search = catalog.search(kind <= 1 ? SearchKind.TEXT : SEARCHES.get(kind - 2), random);
            if (!stage.part().has(write.shard())) {
                continue;
            }
            stage.clock().sleepUntil(dueS);
            Waits own = waits.get(kind);
            if (!room.tryAcquire()) {
                // The cluster has not refused it.
                failures.record(dueS, Double.POSITIVE_INFINITY, 1);
                fail(own, dueS, most + " queries were unanswered");
                continue;
            }
            HttpApi api = traffic.asker(asked++);
            stage.workers().start(() -> {
                try {
                    double fromS = kind == 1 ? writeOwn(write, dueS) : dueS;
                    if (kind <= 1) {
                        get(api, write, own, dueS, fromS);
                    } else {
                        search(api, search, own, dueS);
                    }
                    times.answered(stage.clock().nowS());
                } catch (Failure failure) {
                    failures.record(dueS, stage.clock().nowS() - dueS, 1);
                    fail(own, dueS, failure.getMessage());
                } finally {
                    room.release();
                }
            });
        }
        room.acquire(most);
    }

    /** Returns when the write was acknowledged, which is when its get falls due. */
    private double writeOwn(Workload.Drawn write, double dueS) throws InterruptedException {
        DueWrites batch = new DueWrites(List.of(write), dueS);
        traffic.errands().send(batch);
        if (!batch.await(LoadClients.PATIENCE)) {
            throw Failure.unknown("the write to be read back was not acknowledged");
        }
        return stage.clock().nowS();
    }

    private void get(HttpApi api, Workload.Drawn key, Waits own, double dueS, double fromS)
            throws InterruptedException {
        Replay replay = stage.history().of(key.shard()).replay();
        Replay.Get get = replay.calling(key.write().id());
        try {
            Optional<JsonNode> answer =
                    Calls.await(api.get(stage.index(), key.write().id()));
            double tookS = stage.clock().nowS() - fromS;
            own.record(dueS, tookS, 1);
            replay.returned(
                    get,
                    answer.map(HashedDocument::fingerprintOfHit).orElse(HashedDocument.ABSENT),
                    () -> wasRight(dueS, tookS));
        } catch (Failure failure) {
            replay.failed(get);
            throw failure;
        }
    }

    private void search(HttpApi api, String body, Waits own, double dueS) throws InterruptedException {
        JsonNode answer = Calls.await(api.search(stage.index(), body));
        double tookS = stage.clock().nowS() - dueS;
        own.record(dueS, tookS, 1);
        if (!stage.workload().catalog().isGenerated()
                || stage.verdict().check(Promise.HITS_MATCH_THEIR_SEARCH, flawIn(answer, body))) {
            wasRight(dueS, tookS);
        }
    }

    private static Optional<String> flawIn(JsonNode answer, String body) {
        Question question = new Question(body);
        return question.flawIn(answer).or(() -> question.flawInFacets(answer)).map(how -> how + ", for " + body);
    }

    private void wasRight(double dueS, double tookS) {
        if (tookS <= GOOD_WITHIN_S) {
            good.record(dueS, tookS, 1);
        }
    }

    private void fail(Waits own, double dueS, String cause) {
        own.record(dueS, Double.POSITIVE_INFINITY, 1);
        if (firstFailure.isEmpty()) {
            firstFailure = cause;
        }
    }

    private void sendProbes() throws InterruptedException {
        for (long number = 0; number < stage.scenario().durationS() * PROBES_PER_S; number++) {
            double dueS = number / PROBES_PER_S;
            Write write = Write.upsert(stage.index(), "probe-" + number, "{\"probe\":" + number + "}");
            if (!stage.part().has(write.shard(stage.shards()))) {
                continue;
            }
            stage.clock().sleepUntil(dueS);
            unseen.put(number, new Probe(write.shard(stage.shards()), dueS));
            traffic.errands()
                    .send(new DueWrites(List.of(new Workload.Drawn(write.shard(stage.shards()), write)), dueS));
        }
    }

    /** One search at a time looks for all the unseen probes, so that probing adds little load. */
    private void findProbes(HttpApi api, Thread prober) throws InterruptedException {
        double giveUpS = stage.scenario().durationS() + PROBE_PATIENCE_S;
        while ((prober.isAlive() || !unseen.isEmpty()) && stage.clock().nowS() < giveUpS) {
            double startS = stage.clock().nowS();
            Map.Entry<Long, Probe> oldest = unseen.firstEntry();
            if (oldest != null) {
                String search = "{\"size\": " + PROBES_PER_POLL + ", \"query\": {\"range\": {\"probe\": {\"gte\": "
                        + oldest.getKey() + ", \"lt\": " + (oldest.getKey() + PROBES_PER_POLL) + "}}}}";
                Calls.attempt(api.search(stage.index(), search)).ifPresent(this::found);
            }
            stage.clock().sleepUntil(startS + PROBE_POLL_S);
        }
        unseen.values().forEach(probe -> seen(probe, Double.POSITIVE_INFINITY));
    }

    private void found(JsonNode answer) {
        for (JsonNode hit : answer.path("hits").path("hits")) {
            Probe probe = unseen.remove(hit.path("_source").path("probe").asLong(-1));
            if (probe != null) {
                seen(probe, stage.clock().nowS());
            }
        }
    }

    private void seen(Probe probe, double atS) {
        visible.get(probe.shard()).record(probe.dueS(), atS - probe.dueS(), 1);
    }
}
