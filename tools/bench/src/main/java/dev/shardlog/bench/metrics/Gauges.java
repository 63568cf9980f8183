package dev.shardlog.bench.metrics;

import dev.shardlog.bench.Calls;
import dev.shardlog.bench.Stage;
import dev.shardlog.bench.load.GroupTally;
import dev.shardlog.bench.load.LoadClients;
import dev.shardlog.bench.nodes.Nodes;
import dev.shardlog.bench.nodes.ThreadTime;
import dev.shardlog.client.api.Bill;
import dev.shardlog.client.api.Status;
import dev.shardlog.runtime.Condition;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.stream.Collectors;

/** Samples what the nodes and the clients count, twice a second. */
public final class Gauges {
    private static final double PERIOD_S = 0.5;
    /** Each thread has a file of its own to read. */
    private static final double THREADS_PERIOD_S = 2;

    private static final String GENERATOR = "generator";

    private final Stage stage;
    private final LoadClients traffic;
    private final Map<String, Counter> cpuMicros = new ConcurrentSkipListMap<>();
    private final Map<String, Long> peakResidentBytes = new ConcurrentSkipListMap<>();
    private final Counter ownCpuMicros = new Counter();
    private final Counter puts = new Counter();
    private final Counter gets = new Counter();
    private final Counter snapshotBytes = new Counter();
    private final Counter crossedBytes = new Counter();
    private final Counter crossedQueryBytes = new Counter();
    private final Counter bytes = new Counter();
    private final Counter attempts = new Counter();
    private final Counter pacedEntries = new Counter();
    private final Counter writes = new Counter();
    private final Map<String, Counter> threadMicros = new ConcurrentSkipListMap<>();
    private final Map<String, Counter> ownThreadMicros = new ConcurrentSkipListMap<>();
    private final StageTimes stages = new StageTimes();
    private final Optional<Nodes> processes;
    private double threadsReadS = Double.NEGATIVE_INFINITY;

    /** Memory and threads are known only of {@code processes} that the run has started. */
    public Gauges(Stage stage, LoadClients traffic, Optional<Nodes> processes) {
        this.stage = stage;
        this.traffic = traffic;
        this.processes = processes;
    }

    public void watch() throws InterruptedException {
        while (true) {
            sample();
            stage.clock().sleepUntil(stage.clock().nowS() + PERIOD_S);
        }
    }

    public void sampleClients() {
        double nowS = stage.clock().nowS();
        attempts.sample(nowS, Map.of("", traffic.attempts()));
        bytes.sample(nowS, Map.of("", traffic.bytes()));
        writes.sample(nowS, Map.of("", traffic.writes()));
        ProcessHandle.current()
                .info()
                .totalCpuDuration()
                .ifPresent(used -> ownCpuMicros.sample(nowS, Map.of("", used.toNanos() / 1000)));
    }

    private void sample() throws InterruptedException {
        sampleClients();
        processes.ifPresent(this::sampleThreads);
        Map<String, Long> resident = processes.map(Nodes::residentBytes).orElse(Map.of());
        resident.forEach((role, bytes) -> peakResidentBytes.merge(role, bytes, Math::max));
        if (!resident.isEmpty()) {
            peakResidentBytes.merge("all", resident.values().stream().reduce(0L, Long::sum), Math::max);
        }
        if (!stage.part().leads()) {
            return;
        }
        double askedS = stage.clock().nowS();
        Calls.attempt(stage.api().status()).ifPresent(status -> {
            status.nodes().stream()
                    .collect(Collectors.groupingBy(Status.NodeView::role))
                    .forEach((role, nodes) -> cpuMicros
                            .computeIfAbsent(role, absent -> new Counter())
                            .sample(askedS, figures(nodes, Condition.CPU_MICROS)));
            Map<String, Long> putsAndLists = figures(status.nodes(), "object_puts");
            figures(status.nodes(), "object_lists")
                    .forEach((node, lists) -> putsAndLists.merge(node, lists, Long::sum));
            puts.sample(askedS, putsAndLists);
            snapshotBytes.sample(askedS, figures(status.nodes(), "snapshot_bytes_uploaded"));
            crossedBytes.sample(askedS, figures(status.nodes(), Condition.CROSS_ZONE_BYTES));
            crossedQueryBytes.sample(askedS, figures(status.nodes(), Condition.CROSS_ZONE_QUERY_BYTES));
            pacedEntries.sample(askedS, figures(status.nodes(), "paced_entries"));
            gets.sample(askedS, figures(status.nodes(), "object_gets"));
            stages.sample(askedS, status.nodes());
        });
    }

    private void sampleThreads(Nodes nodes) {
        double nowS = stage.clock().nowS();
        if (Math.abs(nowS - threadsReadS) >= THREADS_PERIOD_S) {
            threadsReadS = nowS;
            sample(threadMicros, nowS, nodes.threadTimes());
            sample(ownThreadMicros, nowS, ThreadTime.ofThisProcess(GENERATOR));
        }
    }

    private static void sample(Map<String, Counter> micros, double nowS, List<ThreadTime> threads) {
        threads.stream()
                .collect(Collectors.groupingBy(
                        ThreadTime::kind, Collectors.toMap(ThreadTime::id, ThreadTime::micros, Math::max)))
                .forEach((kind, readings) ->
                        micros.computeIfAbsent(kind, absent -> new Counter()).sample(nowS, readings));
    }

    /** One figure of each node that reports it, by the node's name. */
    public static Map<String, Long> figures(List<Status.NodeView> nodes, String figure) {
        Map<String, Long> found = new HashMap<>();
        nodes.forEach(node ->
                Optional.ofNullable(node.figures().get(figure)).ifPresent(value -> found.put(node.name(), value)));
        return found;
    }

    /** CPU seconds by role. */
    Map<String, Double> coreSeconds(double fromS, double toS) {
        return seconds(cpuMicros, fromS, toS);
    }

    /** CPU seconds by {@link ThreadTime#kind}. */
    Map<String, Double> threadSeconds(double fromS, double toS) {
        return seconds(threadMicros, fromS, toS);
    }

    /** The CPU seconds of one kind of thread in all roles, or NaN if threads are not known. */
    double secondsOfAll(String thread, double fromS, double toS) {
        return threadSeconds(fromS, toS).entrySet().stream()
                .filter(kind -> kind.getKey().endsWith("." + thread))
                .map(Map.Entry::getValue)
                .reduce(Double::sum)
                .orElse(Double.NaN);
    }

    /** The generator's own CPU seconds, by the name of the thread. */
    Map<String, Double> ownThreadSeconds(double fromS, double toS) {
        Map<String, Double> byName = new TreeMap<>();
        seconds(ownThreadMicros, fromS, toS)
                .forEach((kind, seconds) -> byName.put(kind.substring(GENERATOR.length() + 1), seconds));
        return byName;
    }

    private static Map<String, Double> seconds(Map<String, Counter> micros, double fromS, double toS) {
        Map<String, Double> seconds = new TreeMap<>();
        micros.forEach((name, counter) -> seconds.put(name, counter.between(fromS, toS) / 1e6));
        return seconds;
    }

    double ownCoreSeconds(double fromS, double toS) {
        return ownCpuMicros.between(fromS, toS) / 1e6;
    }

    StageTimes stages() {
        return stages;
    }

    Map<String, Long> peakResidentBytes() {
        return peakResidentBytes;
    }

    double puts(double fromS, double toS) {
        return puts.between(fromS, toS);
    }

    double gets(double fromS, double toS) {
        return gets.between(fromS, toS);
    }

    /** The entries that writers turned away because the indexers lagged. */
    double pacedEntries(double fromS, double toS) {
        return pacedEntries.between(fromS, toS);
    }

    /** Only the leading part samples the nodes, while every part counts what it wrote. */
    Figure snapshotBytesPerByte(double fromS, double toS) {
        return new Figure.Ratio(
                stage.part().leads() ? snapshotBytes.between(fromS, toS) : 0, bytes.between(fromS, toS));
    }

    Figure crossZoneBytesPerByte(double fromS, double toS) {
        return new Figure.Ratio(stage.part().leads() ? crossedBytes.between(fromS, toS) : 0, bytes.between(fromS, toS));
    }

    /** This part's share: the storage of what it wrote, and all traffic if it leads. */
    Bill bill(double fromS, double toS, Duration onBrokers, Duration inBucket) {
        double spanS = toS - fromS;
        Bill storage = Bill.ofStorage(bytes.between(fromS, toS) / spanS, onBrokers, inBucket);
        return stage.part().leads()
                ? storage.plus(Bill.ofTraffic(
                        crossedBytes.between(fromS, toS) / spanS, puts(fromS, toS) / spanS, gets(fromS, toS) / spanS))
                : storage;
    }

    /** The part of the bill's transfer that gets and searches caused. */
    Bill billOfQueries(double fromS, double toS) {
        return Bill.ofTraffic(stage.part().leads() ? crossedQueryBytes.between(fromS, toS) / (toS - fromS) : 0, 0, 0);
    }

    Map<String, GroupTally> groups() {
        return traffic.groups();
    }

    Figure attemptsPerWrite(double fromS, double toS) {
        return new Figure.Ratio(attempts.between(fromS, toS), writes.between(fromS, toS));
    }
}
