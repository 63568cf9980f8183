package dev.shardlog.indexer.search;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.shardlog.cluster.ClusterState;
import dev.shardlog.cluster.Command;
import dev.shardlog.cluster.Member;
import dev.shardlog.cluster.MemberCommand;
import dev.shardlog.cluster.Metadata;
import dev.shardlog.cluster.Role;
import dev.shardlog.cluster.Settings;
import dev.shardlog.loglet.Registry.Liveness;
import dev.shardlog.query.SearchClient;
import dev.shardlog.query.SearchParameters;
import dev.shardlog.query.messages.IndexerMessages;
import dev.shardlog.query.model.SearchMemory;
import dev.shardlog.runtime.Done;
import dev.shardlog.runtime.Failure;
import dev.shardlog.runtime.Loop;
import dev.shardlog.runtime.Worker;
import dev.shardlog.testkit.SimNode;
import dev.shardlog.testkit.World;
import java.lang.reflect.Proxy;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import java.util.function.Predicate;

/**
 * Real search clients and real {@link SearchWorkers} in a simulated world, whose searches find nothing and take a given time.
 * There are four partitions, each with two replicas in each of three zones, and two gateways in each zone.
 */
final class SearchTier {
    static final String COSTLY = "costly";

    /** Six replicas of four workers, at 16 ms a search. */
    static final double CAPACITY_PER_S = 1500;

    private static final double MEAN_NS = 16e6;
    private static final int COSTLY_TIMES = 30;

    /** @param refusal null if it was answered */
    record Result(String token, long sentNs, double tookMs, Failure.Kind refusal) {}

    final World world;
    final Map<String, SimNode> indexers = new TreeMap<>();
    final Map<String, Double> slowness = new HashMap<>();
    final List<Result> results = new ArrayList<>();
    ClusterState state;

    /** How many times as long a worker of low priority takes, as on full cores. */
    int backgroundSlowness = 1;

    int unfinished;
    long messages;
    long searchesRun;
    long messagesAcrossZones;
    private final Map<SimNode, SearchClient> gateways = new LinkedHashMap<>();

    private final BiFunction<Loop, Integer, SearchWorkers> newWorkers;

    /** Its indexers are warm. */
    SearchTier(long seed) {
        this(seed, SearchWorkers::new);
    }

    SearchTier(long seed, BiFunction<Loop, Integer, SearchWorkers> newWorkers) {
        this.newWorkers = newWorkers;
        world = new World(seed);
        world.wires().skipEncoding();
        NavigableMap<String, Role> roles = new TreeMap<>();
        NavigableMap<String, String> zones = new TreeMap<>();
        for (int n = 0; n < 30; n++) {
            String name = (n < 24 ? "indexer-" : "writer-") + n;
            roles.put(name, n < 24 ? Role.INDEXER : Role.WRITER);
            zones.put(name, "zone-" + n % 3);
        }
        state = ClusterState.UNCREATED.apply(new Command.Create(
                new Settings("test", 8, 6, 4, 1000, roles), List.of(), "brokers", zones.headMap("writer", false)));
        roles.forEach((name, role) -> {
            SimNode node = world.start(name);
            state = state.apply(new MemberCommand.Join(
                    new Member(name, role, zones.get(name), "", node.address(), "", 1, Liveness.UP), 0));
            if (role == Role.INDEXER) {
                serve(node);
            } else {
                gateways.put(
                        node,
                        new SearchClient(
                                node,
                                node.network(),
                                metadata(),
                                (shards, ids, claimed) -> completedFuture(Map.of()),
                                new SearchMemory(1 << 30),
                                name));
            }
        });
        world.wires().drop(message -> {
            messages++;
            messagesAcrossZones += zones.get(message.from()).equals(zones.get(message.to())) ? 0 : 1;
            return false;
        });
    }

    /** Sends searches at Poisson times, whatever becomes of them. */
    void offer(String token, double perS, Duration period) {
        long endNs = world.nowNs() + period.toNanos();
        gateways.keySet().forEach(gateway -> offer(gateway, token, perS / gateways.size(), endNs));
    }

    /** The times of some searches in rising order. */
    double[] millis(Predicate<Result> which) {
        return results.stream()
                .filter(which)
                .mapToDouble(Result::tookMs)
                .sorted()
                .toArray();
    }

    double p99(Predicate<Result> which) {
        double[] millis = millis(which);
        return millis[millis.length * 99 / 100];
    }

    private void offer(SimNode gateway, String token, double perS, long endNs) {
        gateway.schedule(Duration.ofNanos((long) (world.random().nextExponential() / perS * 1e9)), () -> {
            long sentNs = world.nowNs();
            if (sentNs < endNs) {
                unfinished++;
                gateway.when(
                        gateways.get(gateway)
                                .searching()
                                .count("_all", new SearchParameters(Map.of(), token), "{}".getBytes(UTF_8)),
                        reply -> finish(token, sentNs, null),
                        failure -> finish(token, sentNs, failure.kind()));
                offer(gateway, token, perS, endNs);
            }
        });
    }

    private void finish(String token, long sentNs, Failure.Kind refusal) {
        unfinished--;
        results.add(new Result(token, sentNs, (world.nowNs() - sentNs) / 1e6, refusal));
    }

    /** A task returns the time that it is to take. */
    private Worker worker(SimNode node, boolean background) {
        return new Worker() {
            @Override
            public <T> CompletableFuture<T> run(Callable<T> task) {
                CompletableFuture<T> result = new CompletableFuture<>();
                Worker.perform(node, task, result);
                return result.thenCompose(
                        time -> node.sleep(((Duration) time).multipliedBy(background ? backgroundSlowness : 1))
                                .thenApply(woken -> time));
            }
        };
    }

    private void serve(SimNode node) {
        indexers.put(node.name(), node);
        Loop loop = (Loop) Proxy.newProxyInstance(
                getClass().getClassLoader(),
                new Class<?>[] {Loop.class},
                (proxy, method, arguments) -> method.getReturnType() == Worker.class
                        ? worker(node, method.getName().equals("backgroundWorker"))
                        : method.invoke(node, arguments));
        SearchWorkers workers = newWorkers.apply(loop, 4);
        node.network().serve(IndexerMessages.CancelSearch.class, cancel -> {
            workers.cancel(cancel.token(), cancel.ticket());
            return completedFuture(Done.DONE);
        });
        node.network().serve(IndexerMessages.SearchPartitions.class, search -> {
            String token = search.asker().token();
            double meanNs =
                    MEAN_NS * slowness.getOrDefault(node.name(), 1.0) * (token.equals(COSTLY) ? COSTLY_TIMES : 1);
            return workers.of(token, search.asker().ticket())
                    .run(() -> {
                        searchesRun++;
                        return Duration.ofNanos((long) (meanNs * world.random().nextDouble(0.5, 1.5)));
                    })
                    .thenApply(time -> new IndexerMessages.Searched(
                            new IndexerMessages.Parts(List.of(), 0), workers.loadOf(token), 0));
        });
    }

    private Metadata metadata() {
        return (Metadata) Proxy.newProxyInstance(
                getClass().getClassLoader(),
                new Class<?>[] {Metadata.class},
                (proxy, method, arguments) -> switch (method.getName()) {
                    case "state" -> state;
                    case "reachable", "knowsTime" -> true;
                    case "nowMicros" -> 0L;
                    default -> completedFuture(state);
                });
    }
}
