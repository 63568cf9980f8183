package dev.shardlog.simulator.fleet;

import static org.assertj.core.api.Assertions.assertThat;

import dev.shardlog.cluster.Role;
import dev.shardlog.cluster.Shard;
import dev.shardlog.cluster.client.OrderlyStop;
import dev.shardlog.runtime.Timings;
import dev.shardlog.simulator.Http;
import dev.shardlog.simulator.Scene;
import dev.shardlog.simulator.SimCluster;
import dev.shardlog.simulator.SteadyWrites;
import dev.shardlog.testkit.Wires;
import java.time.Duration;
import java.util.Set;
import java.util.TreeSet;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A node that is told to stop costs no wait, also where its address then goes silent, as a container's does. */
@Tag("slow")
final class OrderlyStopTest {
    private static Scene settled(String backend, int indexers) {
        Scene scene = new Scene(1, new SimCluster.Shape(4, 3, 1, 2, 3, 2, indexers, Duration.ofDays(1)), backend);
        scene.runMillis(6000);
        return scene;
    }

    private static boolean handOver(Scene scene, String name) {
        SimCluster.Running process = scene.cluster.process(name);
        return scene.world.await(OrderlyStop.handOver(process.node(), process.metadata(), name));
    }

    private static void vanishAndReturn(Scene scene, String name) {
        Wires.Rule silence = scene.world
                .wires()
                .drop(message -> message.to().equals(name) || message.from().equals(name));
        scene.runMillis(3000);
        scene.cluster.node(name).kill();
        silence.lift();
        scene.cluster.reboot(name);
        scene.cluster.awaitGreen();
    }

    @ParameterizedTest
    @CsvSource({"brokers, WRITER", "brokers, BROKER", "objects, OBJECT_LOG"})
    void writesDoNotWaitForASilence(String backend, Role role) {
        Scene scene = settled(backend, 0);
        SteadyWrites writes = new SteadyWrites(scene.cluster, scene.clients, Duration.ofMillis(50));
        for (String name : scene.cluster.names(role)) {
            scene.runMillis(5000);
            assertThat(handOver(scene, name)).as(name).isTrue();
            vanishAndReturn(scene, name);
            assertThat(scene.cluster.state().isHandingOver(name)).isFalse();
        }
        writes.finish();
        assertThat(writes.longestWait(scene.clients.allShards())).isLessThan(Timings.DEFAULT.serviceSilence());
        scene.verify();
    }

    @Test
    void theLastWriterKeepsItsShardsAndDoesNotWait() {
        Scene scene = settled(SimCluster.BROKERS, 0);
        assertThat(handOver(scene, "writer-1")).isTrue();
        long beforeNs = scene.world.nowNs();

        assertThat(handOver(scene, "writer-2")).isFalse();

        assertThat(Duration.ofNanos(scene.world.nowNs() - beforeNs)).isLessThan(Timings.DEFAULT.heartbeat());
        scene.runMillis(10_000);
        assertThat(scene.cluster.state().shards()).extracting(Shard::owner).containsOnly("writer-2");
    }

    @Test
    void theMetadataLeaderPassesOnTheLead() {
        Scene scene = settled(SimCluster.BROKERS, 0);
        String leader = scene.cluster.leader();

        assertThat(scene.world.await(scene.cluster.member(leader).resign())).isTrue();

        assertThat(scene.cluster.leader()).isNotEqualTo(leader);
    }

    @Test
    void searchesLeaveAnIndexerThatStops() {
        Scene scene = settled(SimCluster.BROKERS, 2);
        Http http = new Http(scene.cluster, "shopper");
        http.await("PUT /shop/_doc/1?refresh=true", "{\"n\":0}");
        assertThat(handOver(scene, "indexer-1")).isTrue();
        Set<String> searched = new TreeSet<>();
        scene.world.wires().drop(message -> {
            if (!message.answer()
                    && message.request().getClass().getSimpleName().contains("Search")) {
                searched.add(message.to());
            }
            return false;
        });

        for (int search = 0; search < 20; search++) {
            http.await("POST /shop/_search", "{}");
        }

        assertThat(searched).containsExactly("indexer-2");
    }
}
