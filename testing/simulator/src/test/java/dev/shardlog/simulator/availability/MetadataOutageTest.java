package dev.shardlog.simulator.availability;

import static dev.shardlog.simulator.SimCluster.BROKERS;
import static dev.shardlog.simulator.SimCluster.OBJECTS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.shardlog.cluster.Command;
import dev.shardlog.cluster.OrderCommand;
import dev.shardlog.cluster.Role;
import dev.shardlog.cluster.feed.MetadataProtocol;
import dev.shardlog.log.Segment;
import dev.shardlog.protocol.ProducerId;
import dev.shardlog.simulator.Http;
import dev.shardlog.simulator.Scene;
import dev.shardlog.simulator.SimCluster;
import dev.shardlog.simulator.SimConsumer;
import dev.shardlog.testkit.Wires;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A whole cluster whose metadata store has no majority. */
class MetadataOutageTest {
    private final Scene scene = new Scene(1, BROKERS);

    @Test
    void consumersGoOnPastARollThatWasDue() {
        SimConsumer consumer = scene.clients.consumer("reader", true).follow();
        scene.call(0).await();
        scene.until("it is read", () -> consumer.hasReached(Map.of(0, 1L)));
        String writer = scene.owner(0);
        var links = scene.holdLinksOf(writer);
        while (links.hits() == 0) {
            scene.call(0).await();
            scene.runMillis(100);
        }
        scene.cluster
                .names(Role.METADATA)
                .forEach(name -> scene.cluster.node(name).kill());
        long tail = scene.call(0).await().position() + 1;

        scene.runMillis(30_000);
        assertThat(consumer.hasReached(Map.of(0, tail)))
                .as("the consumer has every acknowledged write")
                .isTrue();
    }

    @Test
    void noRollBeginsInTheFirstMomentsOfAnOutage() {
        SimConsumer consumer = scene.clients.consumer("reader", true).follow();
        long[] rolledNs = new long[2];
        for (int roll = 0; roll < rolledNs.length; roll++) {
            Segment open = scene.open(0);
            scene.call(0).await();
            scene.until("a roll", () -> !scene.open(0).id().equals(open.id()));
            rolledNs[roll] = scene.world.nowNs();
        }
        scene.call(0).await();
        scene.world.runFor(Duration.ofNanos(2 * rolledNs[1] - rolledNs[0] - scene.world.nowNs())
                .minusMillis(200));
        scene.cluster
                .names(Role.METADATA)
                .forEach(name -> scene.cluster.node(name).kill());
        scene.runMillis(2000);

        long tail = scene.call(0).await().position() + 1;
        scene.until("the consumer has every write", () -> consumer.hasReached(Map.of(0, tail)));
    }

    /** Its first upload waits for the metadata while the other is down. That upload is a checkpoint, and no later write. */
    @Test
    void aServiceThatRestartedBesideADeadOneTakesItsFirstWriteWithoutMetadata() {
        Scene idle = new Scene(4, OBJECTS);
        idle.world.await(idle.clients.commit(new OrderCommand.Exclude(BROKERS, true)));
        idle.cluster.node("object-log-2").kill();
        idle.cluster.reboot("object-log-1");
        idle.runMillis(5000);
        idle.cluster
                .names(Role.METADATA)
                .forEach(name -> idle.cluster.node(name).kill());
        var writes =
                IntStream.range(0, 4).mapToObj(shard -> idle.call(shard).send()).toList();
        idle.runMillis(1000);
        assertThat(writes).allSatisfy(write -> assertThat(write).isCompleted());
    }

    @Test
    void writesGoOnWhenASwitchToARestartedServiceMeetsAMetadataOutage() {
        scene.cluster.reboot("object-log-1");
        scene.cluster.node("object-log-2").kill();
        scene.runMillis(15_000);
        Wires.Rule renewal = scene.world
                .wires()
                .drop(message -> message.from().startsWith("object-log")
                        && message.request() instanceof MetadataProtocol.CommitCommand commit
                        && commit.command() instanceof Command.Put);
        scene.order(OBJECTS);
        scene.until("the renewal of the label", () -> renewal.hits() > 0);
        List<String> members = scene.cluster.names(Role.METADATA);
        members.forEach(name -> scene.cluster.node(name).kill());
        scene.runMillis(3000);
        var write = scene.call(0).send();
        scene.runMillis(1000);
        assertThat(write).isCompleted();

        renewal.lift();
        members.forEach(scene.cluster::reboot);
        scene.awaitSettled(OBJECTS);
    }

    /** Has a shop with an indexer lose its metadata store, and returns its client. */
    private static Http shopWithoutMetadata(Scene shop) {
        Http http = new Http(shop.cluster, "shopper");
        http.await("PUT /products/_doc/1", "{\"stock\":1}");
        http.await("PUT /events/_doc/1", "{\"known\":1}");
        shop.cluster.node("metadata-1").kill();
        shop.runMillis(2000);
        return http;
    }

    private static Scene shop() {
        return new Scene(1, new SimCluster.Shape(1, 1, 1, 1, 3, 1, 1, Duration.ofHours(1)), BROKERS);
    }

    private static CompletableFuture<Integer> status(Http http, String route, String body) {
        CompletableFuture<Integer> status = new CompletableFuture<>();
        http.send(route, body, answer -> status.complete(answer.status()));
        return status;
    }

    @ParameterizedTest
    @ValueSource(strings = {"PUT /events/_doc/2", "PUT /absent/_doc/2"})
    void aDocumentWithANewFieldWaitsOutsideTheLog(String route) {
        Scene shop = shop();
        Http http = shopWithoutMetadata(shop);
        CompletableFuture<Integer> refused = status(http, route, "{\"unknown\":1}");
        shop.runMillis(1000);

        assertThat(shop.world.await(status(http, "PUT /products/_doc/1", "{\"stock\":2}")))
                .isEqualTo(200);
        assertThat(shop.world.await(refused)).isEqualTo(503);
        CompletableFuture<Integer> held = status(http, route, "{\"unknown\":1}");
        shop.runMillis(1000);
        shop.cluster.reboot("metadata-1");
        assertThat(shop.world.await(held)).isEqualTo(201);
    }

    @Test
    void aDeleteThatWouldMakeItsIndexWaitsOutsideTheLog() {
        Scene shop = shop();
        Http http = shopWithoutMetadata(shop);
        CompletableFuture<Integer> refused = status(http, "DELETE /absent/_doc/1?version=5&version_type=external", "");
        CompletableFuture<Integer> keyed = new CompletableFuture<>();
        http.send(
                "DELETE /absent/_doc/2",
                "",
                Map.of("Idempotency-Key", "key"),
                answer -> keyed.complete(answer.status()));
        shop.runMillis(1000);

        assertThat(shop.world.await(status(http, "DELETE /products/_doc/1", "")))
                .isEqualTo(200);
        assertThat(List.of(shop.world.await(refused), shop.world.await(keyed))).containsOnly(503);
    }

    @Test
    void anAppendWithANewFieldHoldsUpNoOtherIndex() {
        Scene shop = shop();
        Http http = shopWithoutMetadata(shop);
        http.await("POST /events/_append", """
                {"producer":"%s","sequence":1,"writes":[{"op":"upsert","id":"2","doc":{"unknown":1}}]}""".formatted(ProducerId.issue(shop.app)));

        assertThat(shop.world.await(status(http, "PUT /products/_doc/1", "{\"stock\":2}")))
                .as("a write of known fields")
                .isEqualTo(200);
    }
}
