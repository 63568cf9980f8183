package dev.shardlog.simulator.documents;

import static dev.shardlog.simulator.SimCluster.BROKERS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.shardlog.client.Producer;
import dev.shardlog.client.ProducerOptions;
import dev.shardlog.cluster.Role;
import dev.shardlog.documents.mapping.Mapping;
import dev.shardlog.protocol.Write;
import dev.shardlog.simulator.Clients;
import dev.shardlog.simulator.Http;
import dev.shardlog.simulator.SimCluster;
import dev.shardlog.testkit.SimNode;
import dev.shardlog.testkit.World;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** A declaration comes while the indexers have yet to apply an acknowledged write that it would affect. */
@Tag("slow")
class EarlierWritesTest {
    private static final String KEY = "{\"sku\":\"a\"}";
    private static final int FIRST_FIELDS = 3;

    private final World world = new World(1);
    private final SimCluster cluster =
            new SimCluster(world, new SimCluster.Shape(4, 3, 1, 2, 3, 1, 2, Duration.ofDays(1)), BROKERS);

    @Test
    void itWaitsForASetOfANestedObject() {
        assertWaitsFor(Write.setNested("shop", "1", "v", KEY, "{\"x\":\"red\"}"), inVariant("long"), "/v/0/x", "red");
    }

    @Test
    void itWaitsForAnAddToANestedObject() {
        assertWaitsFor(Write.addNested("shop", "1", "v", KEY, "{\"x\":500}"), inVariant("byte"), "/v/0/x", "500");
    }

    @Test
    void itWaitsForAnAddOfWhichOnlyTheSumFits() {
        assertWaitsFor(Write.add("shop", "1", "{\"level\":-200,\"x\":500}"), "\"x\":{\"type\":\"byte\"}", "/x", "500");
    }

    @Test
    void itWaitsForAnObjectThatADottedNullMakes() {
        assertWaitsFor(
                Write.set("shop", "1", "{\"x.y\":null,\"level\":2}"), "\"x\":{\"type\":\"long\"}", "/level", "2");
    }

    @Test
    void itWaitsForOneInANestedObject() {
        assertWaitsFor(
                Write.setNested("shop", "1", "v", KEY, "{\"x.y\":[],\"sku\":\"b\"}"),
                inVariant("long"),
                "/v/0/sku",
                "b");
    }

    @Test
    void itLeavesRoomForAnotherField() {
        String rest = IntStream.range(FIRST_FIELDS, Mapping.MAX_FIELDS)
                .mapToObj(n -> "\"f" + n + "\":{\"type\":\"long\"}")
                .collect(Collectors.joining(","));
        assertWaitsFor(Write.upsert("shop", "1", "{\"x\":5}"), rest, "/x", "5");
    }

    @Test
    void aChangeOfTheDefaultAnalyserWaitsForTheFirstText() {
        assertWaitsFor(
                Write.upsert("shop", "1", "{\"x\":\"Red Shoes\"}"), "PUT /shop/_settings", """
                {"analysis":{"analyzer":{"default":null}}}""", "/x", "Red Shoes");
    }

    @Test
    void itWaitsForTheIndexThatASwapBringsMeanwhile() {
        assertWaitsFor(
                Write.upsert("shop", "1", "{\"x\":\"Red Shoes\"}"), "PUT /live/_settings", """
                {"analysis":{"analyzer":{"default":null}}}""", "/x", "Red Shoes");
    }

    private static String inVariant(String type) {
        return "\"v\":{\"type\":\"nested\",\"properties\":{\"x\":{\"type\":\"" + type + "\"}}}";
    }

    private void assertWaitsFor(Write write, String properties, String pointer, String value) {
        assertWaitsFor(write, "PUT /shop/_mapping", "{\"properties\":{" + properties + "}}", pointer, value);
    }

    private void assertWaitsFor(Write write, String route, String body, String pointer, String value) {
        cluster.awaitGreen();
        Http http = new Http(cluster, "admin");
        http.await("PUT /shop", """
                {"settings":{"analysis":{"analyzer":{"default":{"type":"keyword"}}}},
                 "mappings":{"properties":{"level":{"type":"byte"},"v":{"type":"nested","properties":{"sku":{"type":"keyword"}}}}}}""");
        http.await("PUT /shop/_doc/1", "{\"level\":100,\"v\":[" + KEY + "]}");
        http.await("PUT /old", """
                {"settings":{"analysis":{"analyzer":{"default":{"type":"keyword"}}}},"aliases":{"live":{}}}""");
        SimNode app = world.start("app");
        Producer producer = new Producer(app, new Clients(cluster).router(app), ProducerOptions.DEFAULT);

        cluster.names(Role.INDEXER).forEach(name -> cluster.node(name).pause());
        world.await(producer.append(List.of(write)));
        CompletableFuture<Http.Answer> declared = new CompletableFuture<>();
        http.sendTo("writer-1", route, body, null, declared::complete);
        world.runFor(Duration.ofMillis(200));
        if (route.contains("/live/")) {
            http.sendTo("writer-2", "POST /_aliases", """
                    {"actions":[{"remove":{"index":"old","alias":"live"}},{"add":{"index":"shop","alias":"live"}}]}""", null, swapped -> {});
        }
        world.runFor(Duration.ofMillis(1800));
        cluster.names(Role.INDEXER).forEach(name -> cluster.node(name).resume());

        assertThat(world.await(declared).status()).isEqualTo(400);
        assertThat(http.await("GET /shop/_doc/1", "").at("/_source" + pointer).asString())
                .isEqualTo(value);
    }
}
