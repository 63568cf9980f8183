package dev.shardlog.simulator.limits;

import static dev.shardlog.simulator.SimCluster.BROKERS;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import dev.shardlog.client.Producer;
import dev.shardlog.client.ProducerOptions;
import dev.shardlog.cluster.Role;
import dev.shardlog.protocol.Write;
import dev.shardlog.simulator.Http;
import dev.shardlog.simulator.Scene;
import dev.shardlog.simulator.SimCluster;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** One index has a backlog of writes that are costly to analyse, on indexers whose every task is slow. */
@Tag("slow")
class CostlyFeedTest {
    private static final String COSTLY = "{\"f\":\"" + "1-".repeat(4000) + "1\"}";

    private final Scene scene = new Scene(1, new SimCluster.Shape(2, 1, 1, 1, 3, 1, 2, Duration.ofHours(1)), BROKERS);
    private final Http http = new Http(scene.cluster, "shop");
    private int logged;

    @Test
    void itsOwnFeedIsPacedAndBulksToAnotherIndexAreNot() {
        String settings = """
                {"settings":{"analysis":{"analyzer":{"default":{"tokenizer":"classic"}}}},
                 "mappings":{"properties":{"f":{"type":"text"}}}}""";
        http.await("PUT /costly", settings);
        http.await("PUT /shop/_doc/0?refresh=true", "{\"text\":\"new\"}");
        scene.runMillis(3000);
        for (String indexer : scene.cluster.names(Role.INDEXER)) {
            scene.cluster.node(indexer).disk().setMaxDelay(Duration.ofMillis(120));
        }
        feed(new Producer(scene.app, scene.router, ProducerOptions.DEFAULT));
        scene.runMillis(15_000);
        int loggedBefore = logged;

        String bulk = IntStream.range(0, 400)
                .mapToObj(id -> "{\"index\":{\"_id\":\"" + id + "\"}}\n{\"text\":\"new\"}\n")
                .collect(joining());
        for (int round = 0; round < 5; round++) {
            CompletableFuture<Http.Answer> answer = new CompletableFuture<>();
            http.send("POST /shop/_bulk", bulk, answer::complete);
            scene.runMillis(4000);
            assertThat(answer)
                    .as("bulk %d", round)
                    .isCompletedWithValueMatching(
                            done -> done.isOk() && !done.json().get("errors").asBoolean());
        }
        long applied = http.await("GET /costly/_count", "").get("count").asLong();
        assertThat(applied).as("what is applied of the backlog").isLessThan(logged);
        assertThat(logged - loggedBefore)
                .as("what the costly feed has added in 20 s")
                .isLessThan(1000);
    }

    /** Unpaced, it would log 1,000 a second. */
    private void feed(Producer producer) {
        List<Write> writes = IntStream.range(logged, logged + 50)
                .mapToObj(id -> Write.upsert("costly", Integer.toString(id), COSTLY))
                .toList();
        scene.app.when(
                producer.append(writes),
                acks -> {
                    logged += acks.size();
                    scene.app.schedule(Duration.ofMillis(40), () -> feed(producer));
                },
                scene.app::fail);
    }
}
