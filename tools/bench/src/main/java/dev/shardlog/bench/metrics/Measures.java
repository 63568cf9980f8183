package dev.shardlog.bench.metrics;

import dev.shardlog.bench.Site;
import dev.shardlog.bench.Stage;
import dev.shardlog.bench.load.Follower;
import dev.shardlog.bench.load.Queries;
import dev.shardlog.bench.load.TimelineLoads;
import dev.shardlog.bench.metrics.Figure.Ratio;
import dev.shardlog.bench.metrics.Figure.Total;
import dev.shardlog.bench.metrics.Figure.Worst;
import dev.shardlog.bench.nodes.ThreadTime;
import dev.shardlog.bench.scenario.Event;
import dev.shardlog.bench.scenario.Metric;
import dev.shardlog.bench.scenario.Scenario;
import dev.shardlog.bench.timeline.Hit;
import dev.shardlog.bench.timeline.Switches;
import dev.shardlog.client.api.Bill;
import dev.shardlog.cluster.LogArchive;
import dev.shardlog.node.config.ClusterOptions;
import dev.shardlog.runtime.Periods;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.DoubleStream;
import java.util.stream.IntStream;

/** Works out the metrics of a finished run. NaN means that there was nothing to measure. */
public record Measures(
        Stage stage,
        Queries queries,
        TimelineLoads loads,
        Switches switches,
        List<Hit> hits,
        List<Follower.CatchUp> catchUps,
        Gauges gauges,
        Waits lateness,
        double uncollectedFraction) {

    private static final double BEFORE_SEAL_S = 1;
    private static final double AFTER_SEAL_S = 2;
    private static final double BEST_OVER_S = 3;
    private static final double LEAST_THREAD_SHARE = 0.002;
    private static final double FOR_EVER = Double.POSITIVE_INFINITY;

    /** What a metric is taken over. */
    private record Scope(double fromS, double toS, Optional<String> event, Set<Integer> spared) {
        static final Scope WHOLE = new Scope(0, FOR_EVER, Optional.empty(), Set.of());

        boolean holds(String id, double atS) {
            return event.map(id::equals).orElse(true) && atS >= fromS && atS < toS;
        }
    }

    public Figure of(Scenario.Check check) {
        Optional<String> event = Optional.ofNullable(check.event());
        double eventFromS = 0;
        double eventToS = FOR_EVER;
        for (Switches.Order order : switches.orders()) {
            if (order.id().equals(check.event())) {
                eventFromS = order.orderedS() - BEFORE_SEAL_S;
                eventToS = order.doneS() + AFTER_SEAL_S;
            }
        }
        for (Hit hit : hits) {
            if (hit.id().equals(check.event())) {
                eventFromS = hit.fromS();
                eventToS = hit.toS() + hit.recoverS();
            }
        }
        double fromS = Objects.requireNonNullElse(check.fromS(), eventFromS);
        double toS = Objects.requireNonNullElse(check.toS(), eventToS);
        Set<Integer> spared = hits.stream()
                .filter(hit -> check.spareFaulted() && hit.overlaps(fromS, toS))
                .flatMap(hit -> hit.shards().stream())
                .collect(Collectors.toSet());
        Figure figure = of(check.metric(), new Scope(fromS, toS, event, spared));
        Scenario.Baseline base = check.dividedBy();
        return base == null
                ? figure
                : new Figure.Relative(
                        figure, of(base.metric(), new Scope(base.fromS(), base.toS(), Optional.empty(), Set.of())));
    }

    /** Every metric of the whole run, then the figures that help to read them, by name. */
    public Map<String, Figure> all() {
        Map<String, Figure> all = new LinkedHashMap<>();
        double loadS = stage.scenario().durationS();
        double peakAtS = stage.scenario().rate().peakAtS();
        double fullS = peakAtS < loadS ? Math.max(0, peakAtS) : 0;
        Spread full = Spread.of(stage.history().waits(Set.of()), fullS, loadS);
        double finished = (double) (full.count() - full.unfinished());
        Map<String, Double> coreSeconds = gauges.coreSeconds(fullS, loadS);
        double allCoreSeconds = sum(coreSeconds);
        coreSeconds.forEach((role, seconds) -> all.put("cpu_cores." + role, new Worst(seconds / (loadS - fullS))));
        gauges.threadSeconds(fullS, loadS).forEach((kind, seconds) -> {
            if (seconds >= LEAST_THREAD_SHARE * allCoreSeconds) {
                all.put("cpu_cores." + kind, new Worst(seconds / (loadS - fullS)));
            }
        });
        all.put("cpu_cores.all", new Worst(allCoreSeconds / (loadS - fullS)));
        for (String thread : List.of(ThreadTime.COMPILERS, ThreadTime.COLLECTORS)) {
            all.put("cpu_cores.all." + thread, new Worst(gauges.secondsOfAll(thread, fullS, loadS) / (loadS - fullS)));
        }
        all.put("generator_cpu_cores", new Total(gauges.ownCoreSeconds(fullS, loadS) / (loadS - fullS)));
        gauges.ownThreadSeconds(fullS, loadS).forEach((thread, seconds) -> {
            if (seconds >= LEAST_THREAD_SHARE * allCoreSeconds) {
                all.put("generator_cpu_cores." + thread, new Total(seconds / (loadS - fullS)));
            }
        });
        gauges.peakResidentBytes()
                .forEach((role, bytes) -> all.put("peak_resident_mb." + role, new Worst(bytes / 1e6)));
        all.put(
                "generator_late_p99_ms",
                new Worst(Spread.of(List.of(lateness), 0, FOR_EVER).p99()));
        double zeroUnixS = -stage.clock().ofWallMicros(0);
        all.put("full_rate_from_unix_s", new Worst(zeroUnixS + fullS));
        all.put("full_rate_to_unix_s", new Worst(zeroUnixS + loadS));
        all.put("full_rate_writes_per_s", new Total(finished / (loadS - fullS)));
        all.put("full_rate_writes_per_core_s", new Ratio(finished, allCoreSeconds));
        all.put("full_rate_ack_p50_ms", quantile(0.5, full));
        all.put("full_rate_ack_p99_ms", quantile(0.99, full));
        all.put("faults", new Worst(hits.size()));
        all.put("switches", new Worst(switches.orders().size()));
        Spread acks = acks(Scope.WHOLE);
        all.put("writes", new Total((double) acks.count()));
        for (Metric metric : Metric.values()) {
            all.put(metric.label(), of(metric, Scope.WHOLE, () -> acks));
        }
        gauges.groups().forEach((name, group) -> {
            Spread waits = Spread.of(List.of(group.waits()), 0, FOR_EVER);
            all.put(Metric.ACK_P50_MS.label() + "." + name, quantile(0.5, waits));
            all.put(Metric.ACK_P99_MS.label() + "." + name, quantile(0.99, waits));
            all.put(Metric.ACK_MAX_MS.label() + "." + name, quantile(1, waits));
            all.put(Metric.ATTEMPTS_PER_WRITE.label() + "." + name, new Ratio((double) group.attempts(), (double)
                    waits.count()));
            all.put("turn_requests_per_write." + name, new Ratio((double) group.turnRequests(), (double)
                    waits.count()));
            all.put("slowest_answer_ms." + name, new Worst(group.slowestAnswerMs()));
        });
        Bill bill = bill(0, loadS);
        all.put(Metric.MONTHLY_DOLLARS.label() + ".transfer", new Total(bill.transfer()));
        all.put(
                Metric.MONTHLY_DOLLARS.label() + ".transfer.queries",
                new Total(gauges.billOfQueries(0, loadS).transfer()));
        all.put(Metric.MONTHLY_DOLLARS.label() + ".requests", new Total(bill.requests()));
        all.put(Metric.MONTHLY_DOLLARS.label() + ".storage", new Total(bill.storage()));
        queries.waitsByKind()
                .forEach((kind, waits) -> all.put(
                        Metric.QUERY_P99_MS.label() + "." + kind,
                        quantile(0.99, Spread.of(List.of(waits), 0, FOR_EVER))));
        steady(fullS, loadS).forEach((backend, ms) -> all.put("steady_worst_shard_p99_ms." + backend, new Worst(ms)));
        for (Event event : stage.scenario().timeline()) {
            Scope own = new Scope(0, FOR_EVER, Optional.of(event.id()), Set.of());
            List<Metric> metrics = event instanceof Event.Switch
                    ? List.of(Metric.SWITCH_S, Metric.JOIN_WORST_SHARD_P99_MS)
                    : event instanceof Event.Fault ? List.of(Metric.RECOVER_S) : List.of();
            metrics.forEach(metric -> all.put(metric.label() + "." + event.id(), of(metric, own)));
        }
        return all;
    }

    private Figure of(Metric metric, Scope scope) {
        return of(metric, scope, () -> acks(scope));
    }

    private Figure of(Metric metric, Scope scope, Supplier<Spread> acks) {
        double fromS = Math.max(0, scope.fromS());
        double toS = Math.min(scope.toS(), stage.scenario().durationS());
        return switch (metric) {
            case JOIN_WORST_SHARD_P99_MS -> new Worst(join(scope));
            case UNORDERED_MOVES -> new Worst(switches.unorderedMoves(scope.fromS(), scope.toS(), scope.spared()));
            case ACK_P50_MS -> quantile(0.5, acks.get());
            case ACK_P99_MS -> quantile(0.99, acks.get());
            case ACK_MAX_MS -> quantile(1, acks.get());
            case ACK_WORST_SECOND_P99_MS -> worstSecondP99(stage.history().waits(scope.spared()), fromS, toS);
            case VISIBLE_P99_MS -> quantile(0.99, visible(scope));
            case VISIBLE_WORST_SECOND_P99_MS -> worstSecondP99(queries.visible(scope.spared()), fromS, toS);
            case CHANGE_VISIBLE_P99_MS -> quantile(0.99, Spread.of(queries.changeVisible(scope.spared()), fromS, toS));
            case SWITCH_S ->
                new Worst(worst(switches.orders().stream()
                        // Only the part that gives the orders watches them closely.
                        .filter(order -> stage.part().leads() && scope.holds(order.id(), order.orderedS()))
                        .filter(order -> !order.replaced() || scope.event().isPresent())
                        .mapToDouble(order -> order.doneS() - order.orderedS())));
            case RECOVER_S ->
                new Worst(worst(hits.stream()
                        .filter(hit -> scope.holds(hit.id(), hit.fromS()))
                        .mapToDouble(Hit::recoverS)));
            case CATCH_UP_S ->
                new Worst(worst(catchUps.stream()
                        .filter(lag -> lag.fromS() >= scope.fromS() && lag.fromS() <= scope.toS())
                        .mapToDouble(Follower.CatchUp::tookS)));
            case QUERY_P99_MS -> quantile(0.99, asked(scope));
            case QUERY_FAILED_FRACTION -> {
                Spread asked = asked(scope);
                yield new Ratio((double) asked.unfinished(), (double) asked.count());
            }
            case QUERY_WORST_SECOND_P99_MS -> worstSecondP99(queries.waits(), fromS, toS);
            case QUERY_REFUSAL_P99_MS -> quantile(0.99, Spread.of(List.of(queries.failures()), fromS, toS));
            case QUERY_GOODPUT_PER_S ->
                perSecond(queries.good(), stage.scenario().queries() != null, fromS, toS);
            case QUERY_BEST_GOODPUT_PER_S ->
                new Total(worst(DoubleStream.iterate(fromS, atS -> atS + BEST_OVER_S <= toS, atS -> atS + 1)
                        .map(atS -> perSecond(
                                        queries.good(), stage.scenario().queries() != null, atS, atS + BEST_OVER_S)
                                .value())));
            case RELOAD_WRITES_PER_S ->
                perSecond(
                        loads.reloaded(),
                        stage.scenario().timeline().stream().anyMatch(Event.Reload.class::isInstance),
                        fromS,
                        toS);
            case REFRESH_MAX_MS -> quantile(1, Spread.of(List.of(loads.refreshes()), fromS, toS));
            case FLOOD_SERVED_PER_S -> perSecond(queries.flooded(), queries.hasFlood(), fromS, toS);
            case SNAPSHOT_BYTES_PER_BYTE -> gauges.snapshotBytesPerByte(fromS, toS);
            case CROSS_ZONE_BYTES_PER_BYTE -> gauges.crossZoneBytesPerByte(fromS, toS);
            case MONTHLY_DOLLARS -> new Total(bill(fromS, toS).total());
            case ATTEMPTS_PER_WRITE ->
                gauges.attemptsPerWrite(fromS, scope.toS() < stage.scenario().durationS() ? toS : FOR_EVER);
            case PACED_ENTRIES -> new Worst(gauges.pacedEntries(fromS, toS));
            case OBJECT_PUTS_PER_S -> new Worst(gauges.puts(fromS, toS) / (toS - fromS));
            case OBJECT_GETS_PER_S -> new Worst(gauges.gets(fromS, toS) / (toS - fromS));
            case WRITES_PER_CORE_S -> {
                Spread writes = acks.get();
                yield new Ratio((double) (writes.count() - writes.unfinished()), sum(gauges.coreSeconds(fromS, toS)));
            }
            case UNCOLLECTED_FRACTION -> new Worst(uncollectedFraction);
        };
    }

    /** A period with shards on both backends is priced on brokers' disks, which are the dearer. */
    private Bill bill(double fromS, double toS) {
        boolean onObjects = switches.soleBackend(fromS, toS).equals(Optional.of(ClusterOptions.OBJECTS));
        Duration retention = Site.optionsOf(stage.scenario()).retentionPeriod();
        if (onObjects) {
            return gauges.bill(fromS, toS, Duration.ZERO, retention);
        }
        Map<String, String> settings = stage.scenario().settings();
        if ("off".equals(settings.get("archive"))) {
            return gauges.bill(fromS, toS, retention, Duration.ZERO);
        }
        Duration afterEnd =
                Periods.parse(settings.getOrDefault("broker_retention", "")).orElse(LogArchive.DEFAULT_RETENTION);
        return gauges.bill(
                fromS,
                toS,
                Duration.ofMillis(LogArchive.keptMillis(retention.toMillis(), afterEnd.toMillis())),
                retention);
    }

    private static Figure perSecond(Waits waits, boolean measured, double fromS, double toS) {
        return new Total(
                measured && toS > fromS
                        ? (double) Spread.of(List.of(waits), fromS, toS).count() / (toS - fromS)
                        : Double.NaN);
    }

    private static Figure quantile(double fraction, Spread waits) {
        return new Figure.Quantile(fraction, List.of(waits));
    }

    /** Every second of the load is listed, so that parts that timed an event differently still line up. */
    private Figure worstSecondP99(List<Waits> waits, double fromS, double toS) {
        return new Figure.Quantile(
                0.99, Spread.bySecond(waits, fromS, toS, stage.scenario().durationS()));
    }

    private Spread acks(Scope scope) {
        return Spread.of(stage.history().waits(scope.spared()), scope.fromS(), scope.toS());
    }

    private Spread visible(Scope scope) {
        return Spread.of(queries.visible(scope.spared()), scope.fromS(), scope.toS());
    }

    private Spread asked(Scope scope) {
        return Spread.of(queries.waits(), scope.fromS(), scope.toS());
    }

    private double join(Scope scope) {
        boolean stuck = switches.orders().stream()
                .filter(order -> scope.holds(order.id(), order.orderedS()))
                .anyMatch(order -> !scope.spared().containsAll(switches.stuck(order)));
        // An event that is a fault scopes the joins by its period alone.
        boolean byOrder =
                switches.orders().stream().anyMatch(order -> scope.event().equals(Optional.of(order.id())));
        Scope joins = byOrder ? scope : new Scope(scope.fromS(), scope.toS(), Optional.empty(), scope.spared());
        return stuck
                ? FOR_EVER
                : worst(switches.joins().parallelStream()
                        .filter(join -> joins.holds(join.event(), join.sealS()))
                        .filter(join -> !scope.spared().contains(join.shard()))
                        .mapToDouble(join -> around(join.shard(), join.sealS())));
    }

    /** For each backend, the median of the headline's measure over the moments with no switch and no fault. */
    private Map<String, Double> steady(double fromS, double toS) {
        Map<String, List<Double>> moments = new TreeMap<>();
        double spanS = BEFORE_SEAL_S + AFTER_SEAL_S;
        for (double nextS = fromS; nextS + spanS <= toS; nextS++) {
            double startS = nextS;
            if (hits.stream().noneMatch(hit -> hit.overlaps(startS, startS + spanS))) {
                switches.soleBackend(startS - AFTER_SEAL_S, startS + spanS + BEFORE_SEAL_S)
                        .ifPresent(backend -> moments.computeIfAbsent(backend, absent -> new ArrayList<>())
                                .add(worst(IntStream.of(stage.ownShards())
                                        .parallel()
                                        .mapToDouble(shard -> around(shard, startS + BEFORE_SEAL_S)))));
            }
        }
        Map<String, Double> medians = new TreeMap<>();
        moments.forEach((backend, values) ->
                medians.put(backend, values.stream().sorted().toList().get(values.size() / 2)));
        return medians;
    }

    private double around(int shard, double sealS) {
        return stage.history().of(shard).waits().p99(sealS - BEFORE_SEAL_S, sealS + AFTER_SEAL_S);
    }

    private static double worst(DoubleStream values) {
        return values.reduce(Double.NaN, Spread::worse);
    }

    private static double sum(Map<String, Double> values) {
        return values.values().stream().reduce(0.0, Double::sum);
    }
}
