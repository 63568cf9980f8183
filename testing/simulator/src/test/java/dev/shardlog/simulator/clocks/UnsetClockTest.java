package dev.shardlog.simulator.clocks;

import static org.assertj.core.api.Assertions.assertThat;

import dev.shardlog.cluster.Bases;
import dev.shardlog.cluster.Role;
import dev.shardlog.cluster.client.ClusterClock;
import dev.shardlog.simulator.Http;
import dev.shardlog.simulator.jobs.JobScene;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** A node that starts with a wrong clock uses it for nothing, even before it has read the others'. */
@Tag("slow")
class UnsetClockTest {
    private static final String GATEWAY = "indexer-1";

    private final JobScene scene = new JobScene(1, Bases.LEAST_RETENTION);
    private boolean readsClocks;

    @Test
    void aSearchCountsFromTheClustersNow() {
        scene.ask("PUT /shop/_doc/1?refresh=true", "{'at':'" + scene.now() + "'}");
        startWithWrongClocks(List.of(GATEWAY), -2);

        Http.Answer count = askTheGateway("POST /shop/_count", "{\"query\":{\"range\":{\"at\":{\"lte\":\"now\"}}}}");

        assertThat(count.json().path("count").asLong()).isEqualTo(1);
    }

    @Test
    void anIndexThatItDeletesCanBeRestored() {
        Map<String, Long> ledger = scene.feedFor("shop", 2);
        String at = scene.now();
        startWithWrongClocks(List.of(GATEWAY), -2);

        assertThat(askTheGateway("DELETE /shop", "").status()).isEqualTo(200);

        scene.restoreAndCheck("shop", at, "copy", ledger);
    }

    @Test
    void aCoordinatorDatesNoBase() {
        startWithWrongClocks(scene.cluster.names(Role.COORDINATOR), 2);
        scene.feedFor("shop", 2);
        scene.world.runFor(Bases.LEAST_RETENTION);
        readsClocks = true;
        scene.world.runFor(Duration.ofSeconds(30));

        assertThat(Bases.of(scene.cluster.state()).all())
                .isNotEmpty()
                .allMatch(base ->
                        base.pinnedMicros() <= scene.cluster.node(GATEWAY).wallMicros());
    }

    private void startWithWrongClocks(List<String> nodes, int days) {
        scene.world
                .wires()
                .drop(message -> !readsClocks
                        && message.request() instanceof ClusterClock.ReadClock
                        && nodes.contains(message.from()));
        for (String node : nodes) {
            scene.cluster.skewClock(node, Duration.ofDays(days));
            scene.cluster.reboot(node);
        }
        scene.world.runFor(Duration.ofSeconds(5));
    }

    private Http.Answer askTheGateway(String route, String body) {
        CompletableFuture<Http.Answer> answer = new CompletableFuture<>();
        scene.http.sendTo(GATEWAY, route, body, null, answer::complete);
        scene.world.runFor(Duration.ofSeconds(1));
        readsClocks = true;
        return scene.world.await(answer);
    }
}
