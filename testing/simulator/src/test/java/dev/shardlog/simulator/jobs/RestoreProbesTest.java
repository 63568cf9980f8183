package dev.shardlog.simulator.jobs;

import static org.assertj.core.api.Assertions.assertThat;

import dev.shardlog.cluster.Role;
import dev.shardlog.protocol.Limits;
import dev.shardlog.reader.Fetch;
import dev.shardlog.simulator.Http;
import dev.shardlog.simulator.ShopWriters;
import dev.shardlog.simulator.SimCluster;
import dev.shardlog.testkit.World;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** Each probe for a restore's instant may get the largest block, so few are under way at once. */
@Tag("slow")
class RestoreProbesTest {
    /** In the largest heap. */
    private static final int MOST_READS = 64;

    @Test
    void shardsAreProbedAFewAtATime() {
        World world = new World(1);
        SimCluster cluster = new SimCluster(
                world, new SimCluster.Shape(96, 3, 1, 2, 3, 2, 1, Duration.ofHours(1)), SimCluster.BROKERS);
        Http http = new Http(cluster, "user");
        cluster.awaitGreen();
        String producer =
                http.await("POST /_log/producers", "").path("producer").asString();
        String writes = IntStream.range(0, 1000)
                .mapToObj(n -> ShopWriters.write("upsert", "\"p" + n + "\"", "{}"))
                .collect(Collectors.joining(","));
        http.await("POST /shop/_append", ShopWriters.appendBody(producer, 1, writes));
        world.runFor(Duration.ofSeconds(1));
        Instant at = Instant.EPOCH.plus(http.node.wallMicros(), ChronoUnit.MICROS);
        world.runFor(Duration.ofSeconds(1));
        String gateway = cluster.names(Role.WRITER).getFirst();
        int[] underWay = {0};
        int[] most = {0};
        world.wires().setExtraDelay(message -> {
            if (message.request() instanceof Fetch fetch
                    && gateway.equals(message.answer() ? message.to() : message.from())) {
                underWay[0] += (message.answer() ? -1 : 1) * fetch.cursors().size();
                most[0] = Math.max(most[0], underWay[0]);
            }
            return Duration.ZERO;
        });

        CompletableFuture<Http.Answer> ordered = new CompletableFuture<>();
        http.sendTo(
                gateway,
                "PUT /_log/jobs/copy",
                "{\"restore\":\"shop\",\"at\":\"" + at + "\"}",
                null,
                ordered::complete);

        assertThat(world.await(ordered).status()).isEqualTo(200);
        assertThat(most[0]).isBetween(1, MOST_READS);
        assertThat((long) most[0] * Limits.REQUEST_BYTES)
                .isLessThanOrEqualTo(Runtime.getRuntime().maxMemory() / 4);
    }
}
