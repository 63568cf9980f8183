package dev.shardlog.simulator.availability;

import static org.assertj.core.api.Assertions.assertThat;

import dev.shardlog.cluster.Role;
import dev.shardlog.simulator.Http;
import dev.shardlog.simulator.SimCluster;
import dev.shardlog.simulator.StoppedCluster;
import dev.shardlog.simulator.recovery.ClusterRecoveryTest;
import dev.shardlog.testkit.World;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import tools.jackson.databind.JsonNode;

/** Once health is green after a start or a {@code recover}, no request has to be sent twice. */
@Tag("slow")
final class FirstAttemptsTest {
    private static final class Shop {
        final SimCluster cluster;
        final Http http;

        Shop(long seed, int shards, String backend) {
            cluster = new SimCluster(
                    new World(seed), new SimCluster.Shape(shards, 3, 1, 2, 3, 2, 2, Duration.ofHours(1)), backend);
            http = new Http(cluster, "shop");
            awaitGreenHealth();
        }

        /** As {@code up} and {@code wait} do. */
        void awaitGreenHealth() {
            // Unlike a real gateway, a simulated one opens backends by its process's copy of the metadata.
            cluster.world()
                    .runUntil(
                            Duration.ofMinutes(1),
                            "every process to have the metadata",
                            () -> cluster.names(Role.WRITER, Role.INDEXER).stream()
                                    .allMatch(name -> cluster.process(name)
                                            .metadata()
                                            .state()
                                            .isCreated()));
            for (int polls = 0;
                    !http.await("GET /_cluster/health", "")
                            .path("status")
                            .asString()
                            .equals("green");
                    polls++) {
                assertThat(polls).as(cluster::trouble).isLessThan(6000);
                cluster.world().runFor(Duration.ofMillis(20));
            }
        }

        JsonNode once(String route, String singleQuoted) {
            CompletableFuture<Http.Answer> reply = new CompletableFuture<>();
            http.send(route, singleQuoted.replace('\'', '"'), reply::complete);
            Http.Answer answer = cluster.world().await(reply);
            answer.require(answer.isOk(), "a first attempt succeeds");
            return answer.json();
        }

        void loadEveryShard(String prefix) {
            String writes = IntStream.range(0, writesInALoad())
                    .mapToObj(nth -> "{'op':'upsert','id':'" + prefix + nth + "','doc':{'stock':1}}")
                    .collect(Collectors.joining(","));
            String producer = once("POST /_log/producers", "").path("producer").asString();
            JsonNode acks = once(
                            "POST /products/_append",
                            "{'producer':'%s','sequence':1,'writes':[%s]}".formatted(producer, writes))
                    .path("acks");
            assertThat(acks.valueStream().map(ack -> ack.path("shard")).distinct())
                    .hasSameSizeAs(cluster.state().shards());
        }

        int writesInALoad() {
            return 15 * cluster.state().shards().size();
        }

        void recover(boolean losesEveryDisk) {
            StoppedCluster stopped = new StoppedCluster(cluster, cluster.names());
            (losesEveryDisk ? cluster.names() : cluster.names(Role.METADATA)).forEach(stopped::wipe);
            var _ = stopped.recover(losesEveryDisk ? ClusterRecoveryTest.ANY_LOSS : ClusterRecoveryTest.NO_LOSS);
            stopped.start();
            awaitGreenHealth();
        }
    }

    /** A gateway makes a commit of its own a second after its start, so the creations go on past that. */
    @ParameterizedTest
    @ValueSource(ints = {0, 1, 2, 3, 4, 5, 6, 7})
    void aNewClusterCreatesIndexes(int seed) {
        Shop shop = new Shop(seed, 4, seed % 2 == 0 ? SimCluster.BROKERS : SimCluster.OBJECTS);
        World world = shop.cluster.world();
        long endNs = world.nowNs() + Duration.ofSeconds(2).toNanos();
        for (int nth = 0; world.nowNs() < endNs; nth++) {
            shop.once("PUT /bench-" + nth, "{'mappings':{'properties':{'price':{'type':'long'}}}}");
        }
    }

    @ParameterizedTest
    @CsvSource({
        "256, objects, true",
        "256, brokers, true",
        "256, brokers, false",
        "4, objects, true",
        "4, objects, false",
        "4, brokers, true",
        "4, brokers, false"
    })
    void aRecoveredClusterTakesWritesAndOrders(int shards, String backend, boolean losesEveryDisk) {
        Shop shop = new Shop(1, shards, backend);
        shop.loadEveryShard("before");
        if (losesEveryDisk && backend.equals(SimCluster.BROKERS)) {
            // The bucket is promised to have the writes by then.
            shop.cluster.world().runFor(Duration.ofMinutes(1));
        }
        shop.recover(losesEveryDisk);

        shop.loadEveryShard("after");
        shop.once("PUT /products/_alias/shop", "");
        shop.once("PUT /other", "{'mappings':{'properties':{'price':{'type':'long'}}}}");
        shop.once("DELETE /other", "");
        shop.once("POST /shop/_refresh", "");
        assertThat(shop.once("GET /shop/_count", "").path("count").asInt()).isEqualTo(2 * shop.writesInALoad());
    }
}
