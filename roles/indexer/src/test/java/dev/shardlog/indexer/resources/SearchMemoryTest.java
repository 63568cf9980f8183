package dev.shardlog.indexer.resources;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import dev.shardlog.cluster.Partition;
import dev.shardlog.documents.mapping.Analysis;
import dev.shardlog.indexer.FakeMetadata;
import dev.shardlog.indexer.Rig;
import dev.shardlog.protocol.Write;
import dev.shardlog.query.SearchClient;
import dev.shardlog.query.SearchParameters;
import dev.shardlog.query.messages.IndexerMessages;
import dev.shardlog.query.messages.JsonReply;
import dev.shardlog.query.model.SearchMemory;
import dev.shardlog.query.plan.Search;
import dev.shardlog.query.queries.Boost;
import dev.shardlog.query.queries.MatchNone;
import dev.shardlog.query.queries.MatchPhrase;
import dev.shardlog.query.queries.Query;
import dev.shardlog.runtime.Address;
import dev.shardlog.runtime.Failure;
import dev.shardlog.runtime.Network;
import dev.shardlog.runtime.Request;
import dev.shardlog.testkit.SimNode;
import dev.shardlog.testkit.Wires;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.function.IntFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** No search stops a node: each is refused while it is being built, and a bug costs only the search that met it. */
class SearchMemoryTest {
    private static final long SMALL = 16 << 20;
    private static final long PLENTY = 1L << 30;

    private final Rig rig = new Rig(1, 4, 2);
    private final SimNode gateway = rig.world.start("small-gateway");
    private SearchClient client;

    private void start(long gatewayBytes, long indexerBytes, Network network) {
        rig.tuning = new IndexerTuning(
                Duration.ofMillis(500), 64 << 20, 1 << 20, 2, 8 << 20, indexerBytes, 1 << 30, 1 << 30, Long.MAX_VALUE);
        client = new SearchClient(
                gateway,
                network,
                new FakeMetadata(rig, gateway),
                (shards, ids, claimed) -> CompletableFuture.completedFuture(Map.of()),
                new SearchMemory(gatewayBytes),
                "");
        rig.startAll()
                .create(
                        "shop",
                        "{\"n\":{\"type\":\"long\"},\"k\":{\"type\":\"keyword\"},\"pad\":{\"type\":\"text\",\"index\":false}}");
        String pad = "x".repeat(10_000);
        IntStream.range(0, 1500)
                .forEach(n ->
                        rig.append(Write.upsert("shop", "" + n, "{\"n\":%d,\"pad\":\"%s\"}".formatted(n * 40, pad))));
        rig.refresh("shop");
    }

    private CompletableFuture<JsonReply> send(String body) {
        return client.searching()
                .search("shop", SearchParameters.NONE, body.replace('\'', '"').getBytes(UTF_8));
    }

    private static String joined(int count, IntFunction<String> each) {
        return IntStream.range(0, count).mapToObj(each).collect(Collectors.joining(","));
    }

    private static String withStats(String buckets) {
        return "{'size':0,'aggs':{'h':{" + buckets + ",'aggs':{"
                + joined(100, n -> "'s" + n + "':{'stats':{'field':'n'}}") + "}}}}";
    }

    private void assertFails(String body, Failure.Kind kind, String words) {
        assertThatThrownBy(() -> rig.await(send(body)))
                .hasMessageContaining(words)
                .isInstanceOfSatisfying(
                        Failure.class, failure -> assertThat(failure.kind()).isEqualTo(kind));
        assertThat(rig.await(send("{'size':300}")).at("/hits/hits")).hasSize(300);
        assertThat(client.searching().memory().grantedBytes()).isZero();
    }

    @Test
    void aChangeOfAliasesHasALimitOnAllItsPatterns() {
        rig.startAll().create("shop", "{}");
        String action = "{\"add\":{\"alias\":\"all\",\"indices\":[" + joined(128, n -> "\"s*\"") + "]}}";
        byte[] actions = ("{\"actions\":[" + joined(1000, n -> action) + "]}").getBytes(UTF_8);
        assertThat(catchThrowable(() -> rig.await(rig.indexes.changeAliases(actions))))
                .as("the patterns of all its actions are refused before each is tried on every name, on the loop")
                .isInstanceOf(Failure.class);
    }

    @Test
    void aListOfPatternsHasALimit() {
        rig.startAll().create("shop", "{}");
        String patterns = joined(100_000, n -> "s*" + n);
        assertThat(catchThrowable(() -> rig.search(patterns, "{}")))
                .as("a list of patterns is refused before each is tried on every name, on the loop")
                .isInstanceOfSatisfying(
                        Failure.class,
                        failure -> assertThat(failure.kind()).isIn(Failure.Kind.INVALID, Failure.Kind.TOO_LARGE));
    }

    @Test
    void theGatewayStopsWordingWhatWillNotFit() {
        start(SMALL, PLENTY, gateway.network());
        assertFails(
                withStats("'histogram':{'field':'n','interval':1,'extended_bounds':{'min':0,'max':60000}}")
                        .replace("'size':0", "'size':0,'query':{'term':{'n':0}}"),
                Failure.Kind.TOO_LARGE,
                "bytes of memory");
        String longKey = "'range':{'field':'n','ranges':[{'key':'" + "k".repeat(30_000) + "','to':1}]}";
        assertFails(
                "{'aggs':{'h':{'histogram':{'field':'n','interval':40},'aggs':{'r':{" + longKey + "}}}}}",
                Failure.Kind.TOO_LARGE,
                "bytes of memory");
        assertFails(
                "{'query':{'terms':{'n':[" + joined(400_000, n -> "1") + "]}}}",
                Failure.Kind.TOO_LARGE,
                "bytes of memory");
    }

    @Test
    void anIndexerSendsNoMoreThanTheGatewayHasRoomFor() {
        start(SMALL, PLENTY, gateway.network());
        assertFails("{'size':1500}", Failure.Kind.TOO_LARGE, "of one indexer need over");
        assertFails(withStats("'terms':{'field':'n','size':1500}"), Failure.Kind.TOO_LARGE, "of one indexer need over");
    }

    @Test
    void anIndexerStopsBuildingWhatItsOwnHeapCannotHold() {
        start(PLENTY, SMALL, gateway.network());
        assertFails("{'size':1500}", Failure.Kind.TOO_LARGE, "bytes of memory");
        assertFails(withStats("'terms':{'field':'n','size':1500}"), Failure.Kind.TOO_LARGE, "bytes of memory");
        String letters = "abcdefghijklmnopqrstuvwxyzABCDEFGHIJKLMNOPQRSTUVWXYZ".repeat(19);
        assertFails(
                "{'query':{'bool':{'should':[" + joined(200, n -> "{'prefix':{'k':'" + n + letters + "'}}") + "]}}}",
                Failure.Kind.TOO_LARGE,
                "bytes of memory");
    }

    @Test
    void theKeywordsThatASortCopiesAreCounted() {
        start(PLENTY, SMALL, gateway.network());
        IntStream.range(0, 100)
                .forEach(n ->
                        rig.append(Write.upsert("shop", "long" + n, "{\"k\":\"" + n + "k".repeat(30_000) + "\"}")));
        rig.refresh("shop");
        // The keys in the answer take 9 MB, which would fit alone.
        assertFails("{'size':50,'_source':false,'sort':['k','k','k']}", Failure.Kind.TOO_LARGE, "bytes of memory");
    }

    @Test
    void largePagesThatArriveTogetherAreRefusedPastTheMemoryAndSmallOnesStillPass() {
        start(SMALL, PLENTY, gateway.network());
        Wires.Rule slow = rig.world
                .wires()
                .hold(message -> message.answer() && message.request() instanceof IndexerMessages.SearchPartitions);
        List<CompletableFuture<JsonReply>> pages =
                Stream.generate(() -> send("{'size':450}")).limit(8).toList();
        rig.world.runFor(Duration.ofMillis(300));
        try (SearchMemory.Reservation one = client.searching().memory().reserve();
                SearchMemory.Reservation other = client.searching().memory().reserve()) {
            one.add(SMALL / 2);
            other.add(SMALL / 4);
            slow.lift();
            for (CompletableFuture<JsonReply> page : pages) {
                assertThatThrownBy(() -> rig.await(page))
                        .isInstanceOfSatisfying(
                                Failure.class,
                                failure -> assertThat(failure.kind()).isEqualTo(Failure.Kind.OVERLOADED));
            }
            assertThat(rig.await(send("{}")).at("/hits/hits")).hasSize(10);
        }
        assertThat(rig.await(send("{'size':450}")).at("/hits/hits")).hasSize(450);
    }

    @Test
    void aBugWhileAHedgeIsSentFailsOnlyItsSearch() {
        AtomicInteger calls = new AtomicInteger();
        start(PLENTY, PLENTY, new Network() {
            @Override
            public <R> CompletableFuture<R> call(
                    Address to, Request<R> request, Duration timeout, Consumer<R> earlyParts) {
                return switch (calls.incrementAndGet()) {
                    case 1 -> new CompletableFuture<>();
                    case 2 -> throw new IllegalStateException("cannot be encoded");
                    default -> gateway.network().call(to, request, timeout, earlyParts);
                };
            }

            @Override
            public <Q extends Request<R>, R> void serveInParts(Class<Q> type, Handler<Q, R> handler) {
                gateway.network().serveInParts(type, handler);
            }
        });
        rig.world.runFor(Duration.ofSeconds(1));
        assertFails("{}", Failure.Kind.INTERNAL, "cannot be encoded");
    }

    @Test
    void aBugOnAnIndexerIsInternalAndNotTheCallersFault() {
        start(PLENTY, PLENTY, gateway.network());
        Partition partition = rig.state.layout().partitions().getFirst();
        // No parser makes a negative boost, which Lucene refuses, or too few floors.
        Query phrase = new MatchPhrase("title", Analysis.STANDARD, "two words", 0, new MatchNone(), null, false);
        Search search = Search.counting(List.of(new Search.Scope("shop", phrase, new Boost(phrase, -1), List.of())));
        for (int floors : List.of(partition.shards().size(), 0)) {
            IndexerMessages.SearchPartitions request = new IndexerMessages.SearchPartitions(
                    List.of(new IndexerMessages.Target(partition.id(), new long[floors])),
                    search,
                    null,
                    false,
                    new IndexerMessages.Asker("", 0, SMALL),
                    true,
                    null);
            assertThatThrownBy(() -> rig.world.await(gateway.network()
                            .call(rig.nodes.get("indexer-1").address(), request, Duration.ofSeconds(5))))
                    .isInstanceOfSatisfying(
                            Failure.class, failure -> assertThat(failure.kind()).isEqualTo(Failure.Kind.INTERNAL));
        }
        assertThat(rig.count("shop", "{\"match_all\":{}}")).isEqualTo(1500);
    }
}
