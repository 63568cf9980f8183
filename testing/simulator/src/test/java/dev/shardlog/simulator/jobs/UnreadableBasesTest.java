package dev.shardlog.simulator.jobs;

import static org.assertj.core.api.Assertions.assertThat;

import dev.shardlog.cluster.Bases;
import dev.shardlog.cluster.Role;
import dev.shardlog.cluster.SnapshotPointers;
import dev.shardlog.indexer.snapshot.Twin;
import dev.shardlog.simulator.Http;
import dev.shardlog.simulator.SimCluster;
import dev.shardlog.testkit.SimBucket;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** A bucket that lists, but answers gets with errors, has not said that a base is lost. */
@Tag("slow")
class UnreadableBasesTest {
    /** Its log no longer starts at 0, so only a base can tell what was. */
    private static JobScene trimmed() {
        JobScene scene = new JobScene(1, Bases.LEAST_RETENTION);
        scene.feedFor("shop", 5);
        scene.switchTo(SimCluster.OBJECTS);
        scene.world.runUntil(
                Duration.ofMinutes(20),
                "cleanup",
                () -> scene.cluster.state().shards().stream()
                        .allMatch(shard -> shard.chain().head() > 0));
        scene.ask("PUT /_log/settings", "{'retention':'48h','changes':'true'}");
        scene.world.runFor(Duration.ofSeconds(3));
        return scene;
    }

    private static SimBucket.Rule failGets(JobScene scene, Predicate<String> keys) {
        return scene.cluster.bucket().refuse(call -> call.verb() == SimBucket.Verb.GET && keys.test(call.key()));
    }

    @Test
    void aReaderOfChangesIsToldToTryAgainAndThenServed() {
        JobScene scene = trimmed();
        String read = "GET /_log/shards/0/changes?from="
                + scene.cluster.state().shard(0).chain().head();
        scene.feedFor("shop", 5);
        scene.world.runFor(Duration.ofMinutes(6));
        scene.cluster.names(Role.INDEXER).forEach(scene.cluster::reboot);
        scene.cluster.awaitGreen();

        SimBucket.Rule errors = failGets(scene, key -> key.startsWith(SnapshotPointers.PREFIX));
        for (int asked = 0; asked < 20; asked++) {
            CompletableFuture<Http.Answer> answer = new CompletableFuture<>();
            scene.http.sendTo("writer-1", read, "", null, answer::complete);
            assertThat(scene.world.await(answer).status()).isNotEqualTo(410);
            scene.world.runFor(Duration.ofSeconds(1));
        }
        assertThat(errors.hits()).isPositive();
        errors.lift();

        scene.world.runFor(Duration.ofSeconds(5));
        assertThat(scene.ask(read, "").get("changes")).isNotEmpty();
    }

    @Test
    void aRestoreWaitsForTheBucket() {
        JobScene scene = trimmed();
        Map<String, Long> ledger = scene.feedFor("shop", 5);
        SimBucket.Rule errors = failGets(scene, key -> key.startsWith(SnapshotPointers.PREFIX));
        scene.ask("PUT /_log/jobs/copy", JobScene.restoring("shop", scene.now()));
        scene.world.runFor(Duration.ofMinutes(2));
        errors.lift();

        scene.awaitDone("copy");
        assertThat(scene.found("copy")).isEqualTo(ledger);
    }

    @Test
    void aBaseThatIsNeverServedGivesWay() {
        JobScene scene = new JobScene(4, Duration.ofHours(1));
        scene.feedFor("shop", 5);
        scene.world.runFor(Duration.ofMinutes(6));
        Map<String, Long> ledger = scene.feedFor("shop", 5);
        List<String> manifests = Bases.of(scene.cluster.state()).all().stream()
                .flatMap(base -> Stream.of(base.manifest(), Twin.keyOf(base.manifest())))
                .toList();
        SimBucket.Rule errors = failGets(scene, manifests::contains);

        scene.restoreAndCheck("shop", scene.now(), "copy", ledger);
        assertThat(errors.hits()).isPositive();
    }
}
