package dev.shardlog.simulator.jobs;

import static org.assertj.core.api.Assertions.assertThat;

import dev.shardlog.cluster.Base;
import dev.shardlog.cluster.Bases;
import dev.shardlog.cluster.Role;
import dev.shardlog.indexer.snapshot.Twin;
import dev.shardlog.protocol.Write;
import dev.shardlog.query.messages.ReplayMessages;
import dev.shardlog.reader.Fetch;
import dev.shardlog.runtime.Failure;
import dev.shardlog.simulator.Http;
import dev.shardlog.testkit.SimBucket;
import dev.shardlog.testkit.Wires;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** A job waits for a bucket that errs and for replicas that lag, and neither fails nor repeats its writes. */
class JobWaitsTest {
    private final JobScene scene = new JobScene(4, Duration.ofHours(1));

    @Test
    void aRestoreOutlastsOneInternalErrorOfTheBucket() {
        restoreDespiteOne(Failure.unknown("the bucket answered 500"));
    }

    /** The S3 client makes a failure of this kind of a bare 404. */
    @Test
    void aRestoreOutlastsOneRefusalOfTheBucket() {
        restoreDespiteOne(Failure.invalid("a proxy answered 404"));
    }

    private void restoreDespiteOne(Failure error) {
        scene.feedFor("shop", 5);
        scene.world.runFor(Duration.ofMinutes(6));
        Map<String, Long> ledger = scene.feedFor("shop", 5);
        String at = scene.now();
        List<String> manifests = Bases.of(scene.cluster.state()).all().stream()
                .map(Base::manifest)
                .toList();
        AtomicBoolean erred = new AtomicBoolean();
        scene.cluster.bucket().refuse(call -> {
            if (call.verb() == SimBucket.Verb.GET && manifests.contains(call.key()) && !erred.getAndSet(true)) {
                // The rule's own refusals are always transient.
                throw error;
            }
            // A base's second copy would hide the error.
            return manifests.stream().map(Twin::keyOf).anyMatch(call.key()::equals);
        });

        scene.restoreAndCheck("shop", at, "copy", ledger);

        assertThat(erred).isTrue();
    }

    @Test
    void aReindexLogsAWriteOnceThatTakesHalfAMinuteToApply() {
        reindexWithReplicasBehindFor(Duration.ofSeconds(30), List.of("lamp"));
    }

    @Test
    void aReindexLogsAWriteOnceThatTakesMinutesToApply() {
        reindexWithReplicasBehindFor(Duration.ofSeconds(150), List.of("lamp"));
    }

    @Test
    void aReindexLogsABatchOverSeveralShardsOnceThatTakesMinutesToApply() {
        reindexWithReplicasBehindFor(
                Duration.ofSeconds(150),
                IntStream.range(0, 30).mapToObj(number -> "lamp-" + number).toList());
    }

    /** Indexing takes no simulated time, so the replicas are kept from reading the log instead. */
    private void reindexWithReplicasBehindFor(Duration lag, List<String> ids) {
        scene.ask("PUT /v1", "{'aliases':{'shop':{}}}");
        scene.ask("PUT /v2", "");
        Wires.Rule copying = scene.world.wires().hold(message -> message.request() instanceof ReplayMessages.Read);
        CompletableFuture<Http.Answer> started = new CompletableFuture<>();
        scene.http.sendTo("writer-1", "PUT /_log/jobs/v2", "{\"reindex\":\"shop\"}", null, started::complete);
        assertThat(scene.world.await(started).status()).isEqualTo(200);
        ids.forEach(id -> scene.ask("PUT /shop/_doc/" + id, "{'stock':9}"));
        List<String> indexers = scene.cluster.names(Role.INDEXER);
        Wires.Rule behind = scene.world
                .wires()
                .hold(message -> message.request() instanceof Fetch && indexers.contains(message.to()));
        copying.lift();

        scene.world.runFor(lag);
        assertThat(scene.job("v2").get("state").asString()).isEqualTo("following");
        ids.forEach(id -> assertThat(copiesLogged(id)).isPositive());
        behind.lift();
        scene.awaitDone("v2");

        assertThat(scene.found("v2")).isEqualTo(ids.stream().collect(Collectors.toMap(id -> id, id -> 9L)));
        ids.forEach(id -> assertThat(copiesLogged(id))
                .as("copies of the write in the log")
                .isEqualTo(1));
    }

    private long copiesLogged(String id) {
        int shard = Write.shardOf("v2", id, scene.cluster.state().shards().size());
        return scene.ask("GET /_log/shards/" + shard + "/records", "")
                .get("records")
                .valueStream()
                .filter(logged -> logged.path("index").asString().equals("v2")
                        && logged.path("id").asString().equals(id))
                .count();
    }
}
