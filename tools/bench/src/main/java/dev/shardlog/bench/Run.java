package dev.shardlog.bench;

import dev.shardlog.bench.load.Catalog;
import dev.shardlog.bench.load.Follower;
import dev.shardlog.bench.load.Generator;
import dev.shardlog.bench.load.LoadClients;
import dev.shardlog.bench.load.Queries;
import dev.shardlog.bench.load.TimelineLoads;
import dev.shardlog.bench.load.Workload;
import dev.shardlog.bench.metrics.BySecond;
import dev.shardlog.bench.metrics.Cleanup;
import dev.shardlog.bench.metrics.Clock;
import dev.shardlog.bench.metrics.Figure;
import dev.shardlog.bench.metrics.Gauges;
import dev.shardlog.bench.metrics.Measures;
import dev.shardlog.bench.metrics.Spread;
import dev.shardlog.bench.metrics.Waits;
import dev.shardlog.bench.scenario.Metric;
import dev.shardlog.bench.scenario.Scenario;
import dev.shardlog.bench.timeline.Faults;
import dev.shardlog.bench.timeline.Hit;
import dev.shardlog.bench.timeline.Switches;
import dev.shardlog.bench.timeline.Timeline;
import dev.shardlog.bench.verdict.Auditor;
import dev.shardlog.bench.verdict.Promise;
import dev.shardlog.bench.verdict.RunHistory;
import dev.shardlog.bench.verdict.Verdict;
import dev.shardlog.client.api.HttpApi;
import dev.shardlog.client.api.ShardList;
import dev.shardlog.client.api.Status;
import dev.shardlog.cluster.Role;
import dev.shardlog.node.config.ClusterOptions;
import dev.shardlog.runtime.Failure;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.EnumSet;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import java.util.stream.Stream;

/** One scenario on one cluster: preload, load and timeline, then the verdict and the metrics. */
public final class Run {
    static final String CREATION_FAILED = "creating the index failed: ";

    private static final double MOST_LATE_MS = 50;
    private static final double SETTLE_S = 60;

    /** Reading back afterwards suspends cleanup, and a log that only grows is not the one that the scenario describes. */
    private static final double MOST_READ_BACK_BYTES = 10e9;

    private static final int COPIES = 3;

    /** The log takes a large preload far sooner than the indexers do. */
    private static final Duration INDEXING_PATIENCE = Duration.ofMinutes(15);

    /**
     * How to run.
     *
     * @param randomFaults whether to draw faults and switches from the seed, beside the timeline
     * @param awaitCleanup whether to stay for up to 30 s after the load, to measure cleanup even if no check asks
     */
    public record Options(boolean randomFaults, boolean awaitCleanup) {}

    private record Ended(Findings findings, List<Switches.Order> orders, List<Hit> hits) {}

    private final Site site;
    private final Options options;
    private final Stage stage;
    private final LoadClients traffic;
    private final boolean indexed;
    private final Auditor auditor;
    private final Switches switches;
    private final Gauges gauges;
    private final Queries queries;
    private final TimelineLoads loads;
    private final Timeline timeline;
    private final Follower checker;
    private final Meeting meeting;
    private final List<Follower> followers = new ArrayList<>();

    private Run(Site site, Options options, Stage stage, LoadClients traffic, boolean indexed, ShardList first) {
        this.site = site;
        this.options = options;
        this.stage = stage;
        this.traffic = traffic;
        this.indexed = indexed;
        auditor = new Auditor(stage, indexed, site.nodes().isEmpty());
        switches = new Switches(stage, first);
        gauges = new Gauges(stage, traffic, site.nodes());
        queries = new Queries(stage, traffic);
        loads = new TimelineLoads(stage, traffic);
        meeting = new Meeting(stage);
        timeline = new Timeline(
                stage, switches, loads, site.nodes().map(nodes -> new Faults(stage, nodes, switches, traffic)));
        checker = new Follower(stage, new Scenario.Reader("verdict-checker", 0, List.of(), null), auditor);
    }

    /** The index that a run writes. On a cluster that others may use, each run has a new one. */
    public static String indexFor(Site site) {
        return site.nodes().isPresent() ? "products" : "bench-" + Long.toString(System.currentTimeMillis(), 36);
    }

    public static Report execute(Scenario scenario, Catalog catalog, Site site, Options options, Consumer<String> say)
            throws InterruptedException {
        Ended ended = execute(scenario, Part.WHOLE, catalog, site, options, say);
        return ended.findings().report(ended.orders(), ended.hits());
    }

    /** Runs one generator's share, while the other parts run elsewhere on the same cluster. */
    public static Findings executePart(Scenario scenario, Part part, Catalog catalog, Site site, Consumer<String> say)
            throws InterruptedException {
        return execute(scenario, part, catalog, site, new Options(false, false), say)
                .findings();
    }

    private static Ended execute(
            Scenario scenario, Part part, Catalog catalog, Site site, Options options, Consumer<String> say)
            throws InterruptedException {
        HttpApi api = site.api();
        Status status = Calls.insist(api::status);
        boolean indexed = status.nodes().stream().anyMatch(node -> node.role().equals(Role.INDEXER.label()));
        Set<String> backends = new HashSet<>(status.backends().keySet());
        backends.addAll(List.of(ClusterOptions.BROKERS, ClusterOptions.OBJECTS));
        ScenarioCheck.check(
                scenario, status.shards(), backends, indexed, site.nodes().isPresent());
        if (part.count() > status.shards()) {
            throw Failure.invalid(status.shards() + " shards cannot be shared among " + part.count() + " parts");
        }
        String index = part.equals(Part.WHOLE) ? indexFor(site) : "bench-" + part.run();
        Workload workload = new Workload(scenario, catalog, index, status.shards());
        RunHistory history = new RunHistory(tails(api), new Verdict());
        Clock clock = new Clock();
        Consumer<String> timed = text -> say.accept(
                clock.nowS() < 0
                        ? " ".repeat(10) + text
                        : String.format(Locale.ROOT, "%6.1f s  %s", clock.nowS(), text));
        try (RunThreads workers = new RunThreads()) {
            Stage stage = new Stage(scenario, part, workload, api, history, clock, workers, timed);
            try (LoadClients traffic = new LoadClients(stage, site.urlsByZone(scenario, status), site::connect)) {
                Run run = new Run(site, options, stage, traffic, indexed, Calls.insist(api::chains));
                try (AtExit _ = new AtExit(run::unregister)) {
                    return run.run();
                }
            }
        }
    }

    private Ended run() throws InterruptedException {
        Scenario scenario = stage.scenario();
        Generator generator = new Generator(stage, traffic);
        boolean live = prepare(generator);

        long startMs = meeting.agreeOnStartMs();
        stage.clock().startAt(startMs);
        stage.say().accept("time 0 is " + Instant.ofEpochMilli(startMs));
        stage.clock().sleepUntil(0);
        stage.workers().surviveOutages(this::neverHealed);
        gauges.sampleClients();
        List<Thread> load = new ArrayList<>(generator.start());
        stage.workers().start(switches::watch);
        stage.workers().start(gauges::watch);
        stage.workers().start(this::narrate);
        List<Thread> asking = indexed ? queries.start(site::apiWith) : List.of();
        load.addAll(timeline.start(options.randomFaults()));
        RunThreads.join(load);
        stage.clock().sleepUntil(scenario.durationS());
        RunThreads.join(asking);
        traffic.drain();
        gauges.sampleClients();

        stage.say().accept("checking " + String.format(Locale.ROOT, "%,d", traffic.writes()) + " writes");
        switches.judge(SETTLE_S);
        if (!live) {
            checker.start();
        }
        Optional<long[]> tails = unlessDown(this::finalTails);
        double uncollected = tails.isPresent() ? checkAll(tails.get(), live) : checkWhatWasRead();
        site.nodes().ifPresent(nodes -> nodes.judge(stage.verdict()));
        return new Ended(findings(generator, uncollected), switches.orders(), timeline.hits());
    }

    /** Returns the share of the log that cleanup has left, if that is measured. */
    private double checkAll(long[] tails, boolean live) throws InterruptedException {
        for (Follower follower : allFollowers()) {
            stage.workers().start(() -> follower.finish(tails)).join();
        }
        double releasedS = stage.clock().nowS();
        // The index is compared meanwhile, so that a long comparison gives cleanup no extra time.
        Thread comparing = stage.workers().start(this::compare);
        Scenario scenario = stage.scenario();
        double lastNeedS = scenario.consumers().stream()
                .flatMap(consumer -> consumer.lag().stream())
                .map(Scenario.Lag::toS)
                .reduce(scenario.durationS(), Math::max);
        double uncollected = options.awaitCleanup() || scenario.limits(Metric.UNCOLLECTED_FRACTION)
                ? unlessDown(() -> uncollected(live ? lastNeedS : releasedS)).orElse(Double.NaN)
                : Double.NaN;
        comparing.join();
        return uncollected;
    }

    /** Without the logs' ends there is no replay to hold the index against, and no cleanup to measure. */
    private double checkWhatWasRead() throws InterruptedException {
        stage.say().accept("the cluster has not healed, so only what could be read is checked");
        for (Follower follower : allFollowers()) {
            follower.abandon();
        }
        for (int shard : stage.ownShards()) {
            stage.history().of(shard).ledger().closeUnfinished();
        }
        return Double.NaN;
    }

    private List<Follower> allFollowers() {
        return Stream.concat(Stream.of(checker), followers.stream()).toList();
    }

    private interface Query<T> {
        T ask() throws InterruptedException;
    }

    private <T> Optional<T> unlessDown(Query<T> query) throws InterruptedException {
        try {
            return Optional.of(query.ask());
        } catch (Failure failure) {
            if (!failure.isTransient()) {
                throw failure;
            }
            neverHealed(failure);
            return Optional.empty();
        }
    }

    private void neverHealed(Failure failure) {
        stage.verdict().check(Promise.THE_CLUSTER_HEALS, false, () -> "the run gave up on it: " + failure.getMessage());
    }

    private void compare() throws InterruptedException {
        Auditor.Counts own = auditor.close();
        long surplus = 0;
        if (auditor.hasSearches()) {
            meeting.awaitAll("written");
            surplus = auditor.compareSearches();
        }
        long[] all = meeting.gather("done", own.documents(), own.inStock(), surplus);
        meeting.forget("written");
        if (indexed && stage.part().leads()) {
            auditor.compareCounts(new Auditor.Counts(all[0], all[1]), all[2]);
        }
    }

    /** Returns whether the checker follows the log live. */
    private boolean prepare(Generator generator) throws InterruptedException {
        Scenario scenario = stage.scenario();
        if (indexed && stage.part().leads()) {
            String mappings = "{\"mappings\": " + stage.workload().catalog().mappings() + "}";
            createIndex(mappings);
        }
        if (indexed && !stage.part().leads()) {
            awaitIndex();
        }
        checker.register();
        // With no reader during the load, the servers' CPU is that of the log alone.
        double room = site.nodes().map(nodes -> nodes.freeBytes() / 2.0).orElse(0.0);
        // Nor does a bill then hold the checker's own reads across zones.
        boolean billed = scenario.limits(Metric.CROSS_ZONE_BYTES_PER_BYTE) || scenario.limits(Metric.MONTHLY_DOLLARS);
        boolean live = (indexed && !billed)
                || options.randomFaults()
                || !scenario.consumers().isEmpty()
                || scenario.limits(Metric.UNCOLLECTED_FRACTION)
                || stage.workload().expectedBytes() * COPIES > Math.min(room, MOST_READ_BACK_BYTES);
        if (live) {
            checker.start();
        }
        for (Scenario.Reader spec : scenario.consumers()) {
            Follower follower = new Follower(stage, spec, Follower.Audit.NONE);
            followers.add(follower);
            if (spec.joinsAtS() == 0) {
                follower.join();
            } else {
                stage.workers().start(() -> {
                    stage.clock().sleepUntil(spec.joinsAtS());
                    follower.join();
                });
            }
        }
        long loaded = generator.preload();
        if (indexed) {
            queries.preload(site::apiWith);
            Calls.insist(() -> stage.api().refresh(stage.index()), INDEXING_PATIENCE, Duration.ofSeconds(1));
            awaitReplicas();
        }
        stage.say()
                .accept(String.format(
                        Locale.ROOT,
                        "loaded %,d documents; the log is checked %s the load",
                        loaded,
                        live ? "during" : "after"));
        return live;
    }

    /** A refresh waits for only one replica of each partition. */
    private void awaitReplicas() throws InterruptedException {
        Calls.insist(
                () -> stage.api().health().thenApply(health -> {
                    for (String reason : health.reasons()) {
                        if (reason.contains("catching up")) {
                            throw Failure.retryable(reason);
                        }
                    }
                    return health;
                }),
                INDEXING_PATIENCE,
                Duration.ofMillis(500));
    }

    private void createIndex(String mappings) throws InterruptedException {
        AtomicBoolean inDoubt = new AtomicBoolean();
        try {
            Calls.insist(() -> stage.api()
                    .call("PUT", "/" + stage.index(), mappings)
                    .exceptionally(error -> {
                        Failure failure = Failure.of(error);
                        stage.say().accept(CREATION_FAILED + failure.getMessage());
                        inDoubt.compareAndSet(false, failure.kind() == Failure.Kind.UNKNOWN);
                        throw failure;
                    }));
        } catch (Failure failure) {
            // An attempt that got no answer may have created it.
            if (!inDoubt.get() || !failure.label().equals("resource_already_exists_exception")) {
                throw failure;
            }
        }
    }

    private void awaitIndex() throws InterruptedException {
        Calls.insist(() -> stage.api()
                .call("GET", "/" + stage.index() + "/_mapping", "")
                .exceptionally(error -> {
                    Failure failure = Failure.of(error);
                    throw failure.kind() == Failure.Kind.NOT_FOUND
                            ? Failure.retryable("part 1 has not created the index")
                            : failure;
                }));
    }

    private long[] finalTails() throws InterruptedException {
        // An abandoned write may still land, so the tails count only once they stand still.
        long[] tails = tails(stage.api());
        for (int round = 0; round < 10 && site.nodes().isPresent(); round++) {
            long[] before = tails;
            Thread.sleep(Duration.ofMillis(300));
            tails = tails(stage.api());
            if (Arrays.equals(before, tails)) {
                break;
            }
        }
        return tails;
    }

    private double uncollected(double releasedS) throws InterruptedException {
        if (site.nodes().isEmpty()) {
            return Double.NaN;
        }
        double retentionS = Site.optionsOf(stage.scenario()).retentionPeriod().toMillis() / 1e3;
        return Cleanup.uncollectedFraction(stage, traffic.bytes(), retentionS, releasedS);
    }

    private Findings findings(Generator generator, double uncollected) {
        List<Follower.CatchUp> catchUps = Stream.concat(
                        timeline.catchUps().stream(),
                        followers.stream().flatMap(follower -> follower.catchUps().stream()))
                .toList();
        Measures measures = new Measures(
                stage, queries, loads, switches, timeline.hits(), catchUps, gauges, generator.lateness(), uncollected);
        Map<String, Figure> metrics = measures.all();
        Spread late = Spread.of(List.of(generator.lateness()), 0, Double.POSITIVE_INFINITY);
        stage.verdict().tested(Promise.GENERATOR_KEEPS_TIME, late.count());
        if (late.p99() > MOST_LATE_MS) {
            stage.verdict().broken(Promise.GENERATOR_KEEPS_TIME, "it ran " + late.p99() + " ms late at p99");
        }
        if (!queries.firstFailure().isEmpty()) {
            stage.say().accept("the first query to fail: " + queries.firstFailure());
        }
        List<Waits> waits = stage.history().waits(Set.of());
        Scenario scenario = stage.scenario();
        return new Findings(
                scenario.name(),
                stage.part(),
                stage.verdict().outcomes(),
                scenario.checks(),
                scenario.checks().stream().map(measures::of).toList(),
                metrics,
                Spread.bySecond(waits, 0, Double.POSITIVE_INFINITY, scenario.durationS()),
                new BySecond(stage, queries, switches, gauges, generator.lateness()).all());
    }

    /** Says how the writes and queries are doing, every ten seconds, and names a broken promise as soon as it is seen. */
    private void narrate() throws InterruptedException {
        Set<Promise> told = EnumSet.noneOf(Promise.class);
        for (int endS = 10; endS < stage.scenario().durationS(); endS += 10) {
            stage.clock().sleepUntil(endS);
            Spread recent = Spread.of(stage.history().waits(Set.of()), endS - 2, endS - 1);
            stage.say()
                    .accept(
                            recent.count() == 0
                                    ? "no recent write has been acknowledged"
                                    : String.format(
                                            Locale.ROOT,
                                            "%,d writes/s acknowledged, p50 %.1f ms, p99 %.1f ms",
                                            recent.count(),
                                            recent.p50(),
                                            recent.p99()));
            Spread asked = Spread.of(queries.waits(), endS - 2, endS - 1);
            if (asked.count() > 0) {
                stage.say()
                        .accept(String.format(
                                Locale.ROOT,
                                "%,d queries/s, p50 %.1f ms, p99 %.1f ms",
                                asked.count(),
                                asked.p50(),
                                asked.p99()));
            }
            stage.verdict().outcomes().stream()
                    .filter(outcome -> !outcome.examples().isEmpty() && told.add(outcome.promise()))
                    .forEach(outcome ->
                            stage.say().accept("BROKEN: " + outcome.examples().getFirst()));
        }
    }

    /** A consumer left on a cluster that lives on would hold back its cleanup for ever. The leading part ends last. */
    private void unregister() {
        if (site.nodes().isEmpty() && stage.part().leads()) {
            try {
                allFollowers().forEach(Follower::unregister);
            } catch (Failure failure) {
                stage.say().accept("remove the consumers " + stage.index() + "-* yourself: " + failure.getMessage());
            }
        }
    }

    private static long[] tails(HttpApi api) throws InterruptedException {
        return Calls.insist(() -> api.shards()
                .thenApply(list -> list.shards().stream()
                        .mapToLong(shard -> Optional.ofNullable(shard.tail())
                                .orElseThrow(() -> Failure.retryable("shard " + shard.shard() + " has no writer")))
                        .toArray()));
    }
}
