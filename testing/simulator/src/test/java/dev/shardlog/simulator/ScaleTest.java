package dev.shardlog.simulator;

import static dev.shardlog.simulator.SimCluster.BROKERS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.shardlog.client.Producer;
import dev.shardlog.client.ProducerOptions;
import dev.shardlog.cluster.Role;
import dev.shardlog.protocol.Write;
import dev.shardlog.testkit.SimNode;
import dev.shardlog.testkit.Wires;
import dev.shardlog.testkit.World;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/**
 * Counts the requests of writers and indexers in two clusters, of which one has three times the shards, writers and indexers. If one
 * node sends three times as many of some kind there, their number grows with the square of the cluster.
 */
@Tag("slow")
class ScaleTest {
    private static final Duration WATCHED = Duration.ofSeconds(11);

    @Test
    void anIdleNodeSendsNoMoreInALargerCluster() {
        assertNoNodeSendsMore(cluster -> {});
    }

    @Test
    void norWhileWritesYieldToOneInAPartitionThatIsAway() {
        assertNoNodeSendsMore(cluster -> {
            List<String> away = cluster.state().layout().replicasOf(0);
            away.forEach(name -> cluster.node(name).kill());
            Producer producer = producerOf(cluster);
            write(cluster, producer, 0, "{\"size\":\"XL\"}");
            IntStream.range(1, cluster.state().shards().size())
                    .forEach(shard -> write(cluster, producer, shard, "{\"size\":42}"));
            cluster.world().runFor(Duration.ofSeconds(5));
        });
    }

    @Test
    void aGatewayThatRefusesWritesDoesNotFetchEveryNodesFigures() {
        Map<String, Double> sent = requests(3, cluster -> {
            Http http = new Http(cluster, "shopper");
            String append =
                    "{\"producer\":" + http.await("POST /_log/producers", "").get("producer")
                            + ",\"sequence\":1,\"writes\":[{\"op\":\"delete\",\"id\":\"a\"}]}";
            cluster.names(Role.BROKER, Role.OBJECT_LOG)
                    .forEach(name -> cluster.node(name).kill());
            http.node.every(
                    Duration.ofSeconds(1),
                    () -> http.sendTo("writer-1", "POST /shop/_append", append, null, answer -> {}));
            cluster.world().runFor(Duration.ofSeconds(15));
        });
        assertThat(sent).containsKey("WRITER ListLowDisks").doesNotContainKey("WRITER ListConditions");
    }

    @Test
    void theEarlierWriteChoosesATypeWhileIndexersOfTwoLevelsServe() {
        World world = new World(1);
        SimCluster cluster = SimCluster.ofPreviousLevel(world, shapeOf(2), BROKERS, UnaryOperator.identity());
        cluster.awaitGreen();
        for (String name : List.of("indexer-1", "indexer-3")) {
            cluster.node(name).kill();
            cluster.releases().upgrade(name);
            cluster.reboot(name);
        }
        cluster.awaitGreen();
        Http http = new Http(cluster, "admin");
        http.await("PUT /shop", "");
        Producer producer = producerOf(cluster);
        int shards = cluster.state().shards().size();
        cluster.names(Role.INDEXER).forEach(name -> cluster.node(name).pause());
        for (int shard = 0; shard < shards; shard++) {
            write(cluster, producer, shard, "{\"size" + shard + "\":\"XL\"}");
            write(cluster, producer, (shard + shards / 2) % shards, "{\"size" + shard + "\":42}");
        }
        cluster.names(Role.INDEXER).forEach(name -> cluster.node(name).resume());
        http.await("POST /shop/_refresh", "");
        assertThat(http.await("GET /shop/_mapping", "")
                        .at("/shop/mappings/properties")
                        .valueStream()
                        .map(field -> field.get("type").asString()))
                .hasSize(shards)
                .containsOnly("text");
        assertThat(world.wires().tooNew()).isEmpty();
    }

    private static void assertNoNodeSendsMore(Consumer<SimCluster> event) {
        Map<String, Double> small = requests(3, event);
        Map<String, Double> large = requests(9, event);
        // A few requests a second are let pass, since a larger cluster has some kinds that a small one lacks.
        large.forEach((kind, count) ->
                assertThat(count).as(kind).isLessThan(1.5 * small.getOrDefault(kind, 0.0) + 5 * WATCHED.toSeconds()));
        assertThat(large).doesNotContainKeys("WRITER ListConditions", "INDEXER ListConditions");
    }

    private static SimCluster.Shape shapeOf(int size) {
        return new SimCluster.Shape(4 * size, 3, 1, size, 3, 1, 2 * size, Duration.ofDays(1));
    }

    /** By role and kind, what a node sends on average after an event. */
    private static Map<String, Double> requests(int size, Consumer<SimCluster> event) {
        World world = new World(1);
        SimCluster cluster = new SimCluster(world, shapeOf(size), BROKERS);
        cluster.awaitGreen();
        new Http(cluster, "admin").await("PUT /shop", "");
        event.accept(cluster);
        Map<String, String> roles = new TreeMap<>();
        cluster.names(Role.WRITER, Role.INDEXER)
                .forEach(name -> roles.put(name, cluster.roleOf(name).name()));
        Map<String, Double> sent = new TreeMap<>();
        Wires.Rule watch = world.wires().drop(message -> {
            String role = roles.get(message.from());
            if (role != null && !message.answer()) {
                sent.merge(
                        role + " " + message.request().getClass().getSimpleName(),
                        1.0 / (role.equals("WRITER") ? size : 2 * size),
                        Double::sum);
            }
            return false;
        });
        world.runFor(WATCHED);
        watch.lift();
        return sent;
    }

    private static Producer producerOf(SimCluster cluster) {
        SimNode app = cluster.world().start("app");
        return new Producer(app, new Clients(cluster).router(app), ProducerOptions.DEFAULT);
    }

    private static void write(SimCluster cluster, Producer producer, int shard, String doc) {
        String id = IntStream.iterate(0, n -> n + 1)
                .mapToObj(n -> "d" + n)
                .filter(each ->
                        Write.shardOf("shop", each, cluster.state().shards().size()) == shard)
                .findFirst()
                .orElseThrow();
        cluster.world().await(producer.append(List.of(Write.upsert("shop", id, doc))));
    }
}
