package dev.shardlog.simulator.exports;

import static org.assertj.core.api.Assertions.assertThat;

import dev.shardlog.cluster.Role;
import dev.shardlog.simulator.Http;
import dev.shardlog.simulator.jobs.JobScene;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import tools.jackson.databind.JsonNode;

class PausedExportTest {
    @Test
    void aPageOfAPausedReplicaIsNotGone() {
        JobScene scene = new JobScene(1, Duration.ofHours(1));
        int products = scene.feedFor("shop", 5).size();
        JsonNode view = scene.ask("POST /shop/_export", "");
        scene.cluster
                .names(Role.INDEXER)
                .forEach(name -> scene.cluster.node(name).pause());
        scene.world.runFor(Duration.ofSeconds(4));

        CompletableFuture<Http.Answer> page = new CompletableFuture<>();
        scene.http.sendTo(
                "writer-1",
                "GET /_log/exports/" + view.at("/parts/0").asString() + "?page=0",
                "",
                null,
                page::complete);
        assertThat(scene.world.await(page).status()).isEqualTo(503);

        scene.cluster
                .names(Role.INDEXER)
                .forEach(name -> scene.cluster.node(name).resume());
        scene.cluster.awaitGreen();
        assertThat(scene.exported(view)).hasSize(products);
    }
}
