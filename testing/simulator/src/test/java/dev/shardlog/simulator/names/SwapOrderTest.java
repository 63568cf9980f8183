package dev.shardlog.simulator.names;

import static org.assertj.core.api.Assertions.assertThat;

import dev.shardlog.client.Producer;
import dev.shardlog.client.ProducerOptions;
import dev.shardlog.protocol.HoldNames;
import dev.shardlog.protocol.Write;
import dev.shardlog.simulator.Clients;
import dev.shardlog.simulator.Http;
import dev.shardlog.simulator.SimCluster;
import dev.shardlog.testkit.SimNode;
import dev.shardlog.testkit.Wires;
import dev.shardlog.testkit.World;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The second writer and its gateway miss a swap. Once a write has reached the new index, no later one may go to the old. */
class SwapOrderTest {
    private static final String KEEP = "{\"remove\":{\"index\":\"blue\",\"alias\":\"shop\"}}";
    private static final String DELETE = "{\"remove_index\":{\"index\":\"blue\"}}";
    private static final String GATEWAY = "writer-1";
    private static final Duration MOMENT = Duration.ofMillis(100);

    private final World world = new World(1);
    private final SimCluster cluster =
            new SimCluster(world, new SimCluster.Shape(4, 3, 1, 2, 3, 1, 2, Duration.ofDays(1)), SimCluster.BROKERS);
    private final Http http;
    private final Clients clients;
    private final Producer producer;
    private final Producer stale;
    private final String id;

    /** A write to a third index, which the second writer takes. */
    private final Write other;

    SwapOrderTest() {
        cluster.awaitGreen();
        http = new Http(cluster, "admin");
        clients = new Clients(cluster);
        producer = producer("app");
        stale = producer("stale");
        http.await("PUT /blue", "{\"aliases\":{\"shop\":{}}}");
        http.await("PUT /green", "");
        id = firstId(each -> !isFirstWriters("blue", each) && isFirstWriters("green", each));
        other = Write.upsert("other", firstId(each -> !isFirstWriters("other", each)), "{}");
        world.await(stale.append(List.of(price(1), other)));
        world.runFor(MOMENT);
    }

    private Producer producer(String name) {
        SimNode app = world.start(name);
        return new Producer(app, clients.router(app), ProducerOptions.DEFAULT);
    }

    private CompletableFuture<Http.Answer> send(String gateway, String route, String body) {
        CompletableFuture<Http.Answer> answer = new CompletableFuture<>();
        http.sendTo(gateway, route, body, null, answer::complete);
        return answer;
    }

    private static String firstId(Predicate<String> wanted) {
        return IntStream.range(0, 1000)
                .mapToObj(Integer::toString)
                .filter(wanted)
                .findFirst()
                .orElseThrow();
    }

    private boolean isFirstWriters(String index, String document) {
        return cluster.state().shard(Write.shardOf(index, document, 4)).owner().equals(GATEWAY);
    }

    private Write price(int price) {
        return Write.upsert("shop", id, "{\"price\":" + price + "}");
    }

    private Wires.Rule swapUnheard(String removal) {
        Wires.Rule deaf = world.wires()
                .hold(message ->
                        message.to().equals("writer-2") && message.from().startsWith("metadata"));
        var _ = send(
                GATEWAY,
                "POST /_aliases",
                "{\"actions\":[{\"add\":{\"index\":\"green\",\"alias\":\"shop\"}}," + removal + "]}");
        world.runFor(MOMENT);
        // Any write to the first writer tells the producer of the swap.
        world.await(producer.append(List.of(price(1).to("green"))));
        world.await(producer.append(List.of(price(2))));
        return deaf;
    }

    private void assertLaterWriteWins(String removal, Supplier<CompletableFuture<?>> later) {
        Wires.Rule deaf = swapUnheard(removal);
        CompletableFuture<?> written = later.get();
        world.runFor(MOMENT);
        deaf.lift();
        world.await(written);

        assertThat(http.await("GET /shop/_source/" + id, "").path("price").intValue())
                .as("the price of the later write")
                .isEqualTo(3);
    }

    @ParameterizedTest
    @ValueSource(strings = {KEEP, DELETE})
    void aLaterPutGoesToTheNewIndex(String removal) {
        assertLaterWriteWins(removal, () -> send("writer-2", "PUT /shop/_doc/" + id, "{\"price\":3}"));
    }

    @ParameterizedTest
    @ValueSource(strings = {KEEP, DELETE})
    void aPutThatFollowsAnotherGatewaysGoesToTheNewIndex(String removal) {
        assertLaterWriteWins(
                removal,
                () -> send(GATEWAY, "PUT /shop/_doc/" + id, "{\"price\":2}")
                        .thenCompose(first -> send("writer-2", "PUT /shop/_doc/" + id, "{\"price\":3}")));
    }

    @ParameterizedTest
    @ValueSource(strings = {KEEP, DELETE})
    void aLaterProducersCallGoesToTheNewIndex(String removal) {
        assertLaterWriteWins(removal, () -> stale.append(List.of(price(3))));
    }

    @ParameterizedTest
    @ValueSource(strings = {KEEP, DELETE})
    void aCallToAThirdIndexDoesNotTieTheCallBeforeItToTheOldIndex(String removal) {
        assertLaterWriteWins(
                removal, () -> CompletableFuture.allOf(stale.append(List.of(price(3))), stale.append(List.of(other))));
    }

    @ParameterizedTest
    @ValueSource(strings = {KEEP, DELETE})
    void aBulksWriteToAThirdIndexDoesNotTieItsRestToTheOldIndex(String removal) {
        assertLaterWriteWins(removal, () -> send("writer-2", "POST /_bulk", """
                {"index":{"_index":"shop","_id":"%s"}}
                {"price":3}
                {"index":{"_index":"other","_id":"%s"}}
                {}
                """.formatted(id, other.id())));
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aLaterWriteIsNotRefusedForWantOfAWriteIndex(boolean overHttp) {
        http.await("PUT /green/_alias/shop", "");
        world.await(stale.append(List.of(other)));
        Wires.Rule unaware = world.wires()
                .drop(message -> message.from().equals("stale") && message.to().equals(GATEWAY));

        assertLaterWriteWins(
                KEEP,
                () -> overHttp
                        ? send("writer-2", "PUT /shop/_doc/" + id, "{\"price\":3}")
                        : stale.append(List.of(price(3))));
        unaware.lift();
    }

    @Test
    void theHoldOfAGatewayThatDiesEndsAsSoonAsItIsDown() {
        Wires.Rule halfWay = world.wires()
                .hold(message -> message.answer()
                        && message.request() instanceof HoldNames hold
                        && !hold.names().isEmpty());
        var _ = send("indexer-1", "DELETE /blue/_alias/shop", "");
        world.runUntil(Duration.ofSeconds(1), "the hold", () -> halfWay.hits() == 2);
        cluster.node("indexer-1").kill();

        CompletableFuture<?> written = stale.append(List.of(price(3)));
        world.runFor(MOMENT);
        assertThat(written).isNotDone();
        world.runFor(Duration.ofSeconds(5));
        assertThat(written).isCompleted();
    }
}
