package dev.shardlog.gateway.operate;

import dev.shardlog.cluster.Metadata;
import dev.shardlog.cluster.Role;
import dev.shardlog.query.messages.IndexerMessages;
import dev.shardlog.runtime.Address;
import dev.shardlog.runtime.Loop;
import dev.shardlog.runtime.Network;
import dev.shardlog.runtime.Request;
import dev.shardlog.runtime.WaitHistogram;
import java.time.Duration;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.IntConsumer;
import java.util.stream.Stream;

/**
 * Measures one gateway's searches for its node's heartbeats, so that any node can show the whole cluster's. Indexers are timed from
 * here, since one that is starved or behind a slow link cannot tell by itself. It lives on the gateway's loop.
 */
public final class SearchMeter {
    /** Followed by a colon and an indexer's name. */
    static final String INDEXER_P99 = "indexer_p99_micros";

    static final Duration PERIOD = Duration.ofSeconds(5);

    /** Keeps heartbeats small in a large cluster. */
    private static final int SLOWEST_INDEXERS = 4;

    private static final Duration REMEMBERED = Duration.ofSeconds(30);

    private record IndexerTiming(long p99Micros, long atNs) {}

    private final Loop loop;
    private final Metadata metadata;
    private final WaitHistogram searches = new WaitHistogram();
    private final Map<Address, WaitHistogram> byIndexer = new HashMap<>();
    private final Map<Address, IndexerTiming> timings = new HashMap<>();
    private final Map<Long, Long> openSinceNs = new HashMap<>();
    private long started;
    private long failed;
    private long sinceNs;
    private volatile Map<String, Long> figures = Map.of();

    public SearchMeter(Loop loop, Metadata metadata) {
        this.loop = loop;
        this.metadata = metadata;
        this.sinceNs = loop.nowNs();
        loop.every(PERIOD, this::endPeriod);
    }

    /** Those of the last whole period. Any thread may call. */
    public Map<String, Long> figures() {
        return figures;
    }

    /** Gives what takes the status of the request's answer. */
    public IntConsumer start(String route) {
        if (!route.endsWith("search") && !route.endsWith("/_count")) {
            return status -> {};
        }
        long number = started++;
        long startedNs = loop.nowNs();
        openSinceNs.put(number, startedNs);
        return status -> {
            openSinceNs.remove(number);
            noteWaitSince(startedNs);
            failed += isFailure(status) ? 1 : 0;
        };
    }

    /** Takes the statuses of the items of an {@code _msearch}, whose own is 200. */
    public void noteItems(int[] statuses) {
        failed += Arrays.stream(statuses).anyMatch(SearchMeter::isFailure) ? 1 : 0;
    }

    private static boolean isFailure(int status) {
        return status == 429 || status >= 500;
    }

    private void noteWaitSince(long startedNs) {
        searches.add(WaitHistogram.bucketOf((loop.nowNs() - startedNs) / 1000), 1);
    }

    /** The same network, with its searches timed. */
    public Network timing(Network network) {
        return new Network() {
            @Override
            public <R> CompletableFuture<R> call(
                    Address to, Request<R> request, Duration timeout, Consumer<R> earlyParts) {
                CompletableFuture<R> answer = network.call(to, request, timeout, earlyParts);
                if (request instanceof IndexerMessages.SearchPartitions) {
                    long askedNs = loop.nowNs();
                    var _ = answer.whenComplete((found, error) -> byIndexer
                            .computeIfAbsent(to, first -> new WaitHistogram())
                            .add(WaitHistogram.bucketOf((loop.nowNs() - askedNs) / 1000), 1));
                }
                return answer;
            }

            @Override
            public <Q extends Request<R>, R> void serveInParts(Class<Q> type, Network.Handler<Q, R> handler) {
                network.serveInParts(type, handler);
            }
        };
    }

    private void endPeriod() {
        double seconds = Math.max(1, (double) (loop.nowNs() - sinceNs) / 1e9);
        Map<String, Long> ended = new TreeMap<>();
        ended.put("searches_per_s", (long) Math.ceil((double) searches.count() / seconds));
        ended.put("failed_searches_per_s", (long) Math.ceil((double) failed / seconds));
        // A search that still waits will take at least as long as it has, so it can only raise the figure.
        long answeredP99 = searches.quantileMicros(0.99);
        openSinceNs.values().forEach(this::noteWaitSince);
        ended.put("search_p99_micros", Math.max(answeredP99, searches.quantileMicros(0.99)));
        // Searches avoid a slow indexer, so its last figure is kept for a while.
        byIndexer.forEach(
                (address, waits) -> timings.put(address, new IndexerTiming(waits.quantileMicros(0.99), loop.nowNs())));
        byIndexer.clear();
        timings.values().removeIf(timing -> loop.hasElapsed(timing.atNs(), REMEMBERED));
        metadata.state().members(Role.INDEXER).stream()
                .flatMap(indexer -> Stream.ofNullable(timings.get(indexer.address()))
                        .map(timing -> Map.entry(indexer.name(), timing.p99Micros())))
                .sorted(Map.Entry.comparingByValue(Comparator.reverseOrder()))
                .limit(SLOWEST_INDEXERS)
                .forEach(slow -> ended.put(INDEXER_P99 + ":" + slow.getKey(), slow.getValue()));
        figures = ended;
        searches.clear();

        failed = 0;
        sinceNs = loop.nowNs();
    }
}
