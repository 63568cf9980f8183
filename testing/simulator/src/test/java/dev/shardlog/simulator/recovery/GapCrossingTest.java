package dev.shardlog.simulator.recovery;

import static dev.shardlog.simulator.SimCluster.BROKERS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.shardlog.cluster.MemberCommand;
import dev.shardlog.cluster.Role;
import dev.shardlog.cluster.SnapshotPointers;
import dev.shardlog.log.Gap;
import dev.shardlog.loglet.Registry.Liveness;
import dev.shardlog.query.messages.ReplayMessages;
import dev.shardlog.simulator.Http;
import dev.shardlog.simulator.Scene;
import dev.shardlog.simulator.SimCluster;
import dev.shardlog.simulator.jobs.JobScene;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import tools.jackson.databind.JsonNode;

/** What indexers and readers of the log make of a gap. Position 1 is lost in it, after both replicas have applied it. */
class GapCrossingTest {
    private static final long AFTER_GAP = 1 + Gap.AFTER_LOST_BROKERS;

    private final Scene scene = new Scene(1, new SimCluster.Shape(1, 3, 1, 1, 3, 1, 2, Duration.ofHours(1)), BROKERS);
    private final Http shop = new Http(scene.cluster, "shop");

    private void loseAWrite() {
        SimCluster cluster = scene.cluster;
        shop.await("PUT /products/_doc/kept?refresh=true", "{}");
        scene.runMillis(1000);
        var cut = scene.world.wires().drop(scene.between("writer-1", "broker-3", false));
        shop.await("PUT /products/_doc/lost", "{}");
        scene.runMillis(100);
        cluster.node("writer-1").kill();
        var silences = cluster.names(Role.INDEXER).stream()
                .map(scene.world.wires()::isolate)
                .toList();
        cut.lift();
        List<String> lost = List.of("broker-1", "broker-2");
        lost.forEach(name -> cluster.node(name).kill());
        for (String name : lost) {
            long incarnation = cluster.state().members().get(name).incarnation();
            scene.world.await(scene.clients.commit(new MemberCommand.Judge(name, incarnation, Liveness.LOST)));
            cluster.add(Role.BROKER, BROKERS);
        }
        cluster.reboot("writer-1");
        scene.until("the gap", () -> !scene.shard(0).chain().gaps().isEmpty());
        silences.forEach(rule -> rule.lift());
        scene.runMillis(10_000);
    }

    @Test
    void replicasInsideAGapAreRebuiltAndCrossIt() {
        loseAWrite();
        shop.await("PUT /products/_doc/later?refresh=true", "{}");
        JsonNode hits = shop.await("GET /products/_search", "").at("/hits/hits");
        assertThat(hits.findValuesAsString("_id")).containsExactlyInAnyOrder("kept", "later");
        scene.allowCleanup();
        int partition = scene.cluster.state().layout().partitions().getFirst().id();
        scene.world.runUntil(
                Duration.ofMinutes(10),
                "a snapshot beyond the gap",
                () -> SnapshotPointers.positionOf(scene.cluster.state(), partition, 0) >= AFTER_GAP);
    }

    @Test
    void aRestoreCrossesItAsTheReplicasDid() {
        loseAWrite();
        shop.await("PUT /products/_doc/later", "{}");
        scene.runMillis(1000);
        String at =
                Instant.EPOCH.plus(shop.node.wallMicros(), ChronoUnit.MICROS).toString();
        scene.runMillis(1000);
        shop.await("PUT /products/_doc/too-late", "{}");
        shop.await("PUT /_log/jobs/copy", JobScene.restoring("products", at).replace('\'', '"'));
        scene.runMillis(5000);

        assertThat(shop.await("GET /_log/jobs", "").at("/jobs/0/state").asString())
                .isEqualTo("done");
        JsonNode hits = shop.await("GET /copy/_search", "").at("/hits/hits");
        assertThat(hits.findValuesAsString("_id")).containsExactlyInAnyOrder("kept", "later");
    }

    @Test
    void aJobThatMayHaveLostWritesInItFails() {
        shop.await("PUT /v1", "{\"aliases\":{\"shop\":{}}}");
        shop.await("PUT /v2", "");
        var stuck = scene.world.wires().drop(message -> message.request() instanceof ReplayMessages.Read);
        shop.await("PUT /_log/jobs/v2", "{\"reindex\":\"shop\"}");
        loseAWrite();
        stuck.lift();
        scene.runMillis(40_000);

        assertThat(shop.await("GET /_log/jobs", "").toString()).contains("failed", "has got a gap");
    }

    @Test
    void aReadInAGapIsToldTheNextPosition() {
        loseAWrite();
        CompletableFuture<Http.Answer> answered = new CompletableFuture<>();
        shop.send("GET /_log/shards/0/records?from=2", "", answered::complete);
        Http.Answer answer = scene.world.await(answered);
        assertThat(answer.status()).isEqualTo(410);
        assertThat(answer.json().path("next").asLong()).isEqualTo(AFTER_GAP);
    }
}
