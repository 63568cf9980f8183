package dev.shardlog.simulator.limits;

import static org.assertj.core.api.Assertions.assertThat;

import dev.shardlog.protocol.Limits;
import dev.shardlog.simulator.Http;
import dev.shardlog.simulator.ShopWriters;
import dev.shardlog.simulator.SimCluster;
import dev.shardlog.testkit.Wires;
import dev.shardlog.testkit.World;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** Any read of a backend may get the largest block, so a node has few under way. */
@Tag("slow")
class BackendReadsTest {
    private static final int READERS = 1000;

    @Test
    void readsOfABackendTakeTurns() {
        World world = new World(1);
        SimCluster cluster = new SimCluster(
                world, new SimCluster.Shape(1, 3, 1, 2, 3, 2, 1, Duration.ofHours(1)), SimCluster.BROKERS);
        Http http = new Http(cluster, "user");
        cluster.awaitGreen();
        String producer =
                http.await("POST /_log/producers", "").path("producer").asString();
        String writes = IntStream.range(0, READERS)
                .mapToObj(n -> ShopWriters.write("upsert", "\"p" + n + "\"", "{}"))
                .collect(Collectors.joining(","));
        http.await("POST /shop/_append", ShopWriters.appendBody(producer, 1, writes));
        // The shard's next writer has nothing in its cache.
        String owner = cluster.state().shard(0).owner();
        cluster.node(owner).kill();
        world.runFor(Duration.ofSeconds(20));
        String gateway = cluster.state().shard(0).owner();

        Set<Object> underWay = new HashSet<>();
        Wires.Rule held = world.wires().hold(message -> {
            boolean isRead = gateway.equals(message.from())
                    && message.request().getClass().getSimpleName().equals("ReadBlocks");
            if (isRead) {
                underWay.add(message.request());
            }
            return isRead;
        });
        List<Integer> statuses = new ArrayList<>();
        for (int n = 0; n < READERS; n++) {
            http.sendTo(
                    gateway,
                    "GET /_log/shards/0/records?limit=1&from=" + n,
                    "",
                    null,
                    answer -> statuses.add(answer.status()));
        }
        world.runFor(Duration.ofMillis(200));

        assertThat((long) underWay.size() * Limits.REQUEST_BYTES)
                .isBetween(1L, Runtime.getRuntime().maxMemory() / 8);
        held.lift();
        world.runUntil(Duration.ofMinutes(1), "every answer", () -> statuses.size() == READERS);
        assertThat(statuses).containsOnly(200);
    }
}
