package dev.shardlog.simulator.exports;

import static org.assertj.core.api.Assertions.assertThat;

import dev.shardlog.cluster.Role;
import dev.shardlog.query.messages.ChangeMessages;
import dev.shardlog.simulator.Http;
import dev.shardlog.simulator.ShopWriters;
import dev.shardlog.simulator.SimCluster;
import dev.shardlog.testkit.Wires;
import dev.shardlog.testkit.World;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import tools.jackson.databind.JsonNode;

/** A consumer reads from before the feed was on, through one gateway, from an indexer with more partitions than replays. */
@Tag("slow")
class LaggingFeedReaderTest {
    private static final int SHARDS = 8;

    private final World world = new World(1);
    private final SimCluster cluster = new SimCluster(
            world, new SimCluster.Shape(SHARDS, 3, 1, 2, 3, 2, 1, Duration.ofHours(1)), SimCluster.BROKERS);
    private final Http http = new Http(cluster, "user");

    LaggingFeedReaderTest() {
        cluster.awaitGreen();
        http.await("PUT /_log/settings", "{\"partitions\":\"" + SHARDS + "\"}");
        world.runUntil(
                Duration.ofMinutes(5),
                "a partition for each shard",
                () -> cluster.state().layout().partitions().size() == SHARDS);
        cluster.awaitGreen();
        append(200);
        http.await("POST /shop/_refresh", "");
        http.await("PUT /_log/settings", "{\"changes\":\"true\"}");
    }

    private JsonNode append(int documents) {
        String producer =
                http.await("POST /_log/producers", "").path("producer").asString();
        String writes = IntStream.range(0, documents)
                .mapToObj(n -> ShopWriters.write("upsert", "\"p" + n + "\"", "{}"))
                .collect(Collectors.joining(","));
        return http.await("POST /shop/_append", ShopWriters.appendBody(producer, 1, writes));
    }

    private CompletableFuture<Http.Answer> get(String path) {
        CompletableFuture<Http.Answer> answer = new CompletableFuture<>();
        http.sendTo(cluster.names(Role.WRITER).getFirst(), "GET " + path, "", null, answer::complete);
        return answer;
    }

    private List<CompletableFuture<Http.Answer>> readFromTheStart(int readers) {
        return IntStream.range(0, readers)
                .mapToObj(n -> get("/_log/shards/" + n % SHARDS + "/changes?from=0"))
                .toList();
    }

    @Test
    void readersBeyondFourReplaysAreRefusedAndEvictNone() {
        assertThat(readFromTheStart(SHARDS).stream()
                        .map(answer -> world.await(answer).status()))
                .containsExactlyInAnyOrder(200, 200, 200, 200, 429, 429, 429, 429);
    }

    @Test
    void theNewestChangeAndAnExportOvertakeReadersThatWaitForReplays() {
        String part = http.await("POST /shop/_export", "").at("/parts/0").asString();
        Wires.Rule replays =
                world.wires().hold(message -> message.request() instanceof ChangeMessages.Read read && read.replay());
        List<CompletableFuture<Http.Answer>> behind = readFromTheStart(64);
        world.runFor(Duration.ofSeconds(2));

        JsonNode ack = append(1).at("/acks/0");
        Http.Answer newest =
                world.await(get("/_log/shards/" + ack.path("shard") + "/changes?from=" + ack.path("position")));
        Http.Answer exported = world.await(get("/_log/exports/" + part + "?page=0"));

        assertThat(behind.stream().filter(CompletableFuture::isDone).count()).isZero();
        assertThat(newest.json().at("/changes/0/id").asString()).isEqualTo("p0");
        assertThat(exported.status()).isEqualTo(200);
        replays.lift();
    }
}
