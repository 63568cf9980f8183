package dev.shardlog.simulator.jobs;

import static dev.shardlog.simulator.jobs.JobScene.restoring;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.shardlog.cluster.Base;
import dev.shardlog.cluster.Bases;
import dev.shardlog.cluster.ClusterState;
import dev.shardlog.cluster.Role;
import dev.shardlog.cluster.SnapshotPointers;
import dev.shardlog.documents.mapping.Names;
import dev.shardlog.indexer.snapshot.Twin;
import dev.shardlog.protocol.Limits;
import dev.shardlog.recovery.Declarations;
import dev.shardlog.simulator.Http;
import dev.shardlog.simulator.SimCluster;
import dev.shardlog.simulator.StoppedCluster;
import dev.shardlog.testkit.Wires;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** A restore gives what the ledger had at its instant. */
@Tag("slow")
class RestoreTest {
    private static final Duration SHORT = Bases.LEAST_RETENTION;

    @Test
    void eachGenerationOfANameComesBackWithItsMapping() {
        JobScene scene = new JobScene(1, Duration.ofHours(1));
        scene.ask("PUT /shop", "{'mappings':{'properties':{'title':{'type':'keyword'}}}}");
        Map<String, Long> early = scene.feedFor("shop", 10);
        String earlyAt = scene.now();
        Map<String, Long> last = scene.feedFor("shop", 10);
        String lastAt = scene.now();
        scene.ask("DELETE /shop", "");
        scene.stock.clear();
        Map<String, Long> again = scene.feedFor("shop", 5);
        String againAt = scene.now();
        scene.ask("DELETE /shop", "");
        scene.world.runFor(Limits.KEY_LIFETIME.plusSeconds(30));

        scene.restoreAndCheck("shop", earlyAt, "early", early);
        scene.restoreAndCheck("shop", againAt, "again", again);
        scene.restoreAndCheck("shop", lastAt, "shop", last);
        assertThat(Stream.of("early", "again")
                        .map(name -> scene.ask("GET /" + name + "/_mapping", "")
                                .at("/" + name + "/mappings/properties/title/type")
                                .asString()))
                .containsExactly("keyword", "text");
    }

    @Test
    void cleanupLeavesEveryInstantOfTheRetentionAcrossLayoutsAndNoMore() {
        JobScene scene = new JobScene(2, SHORT);
        Map<String, Map<String, Long>> ledgers = new LinkedHashMap<>();
        for (int round = 0; round < 10; round++) {
            scene.switchTo(round % 2 == 0 ? SimCluster.OBJECTS : SimCluster.BROKERS);
            if (round == 8) {
                scene.ask("PUT /_log/settings", "{'partitions':'4'}");
            }
            Map<String, Long> ledger = scene.feedFor("shop", 4);
            ledgers.put(scene.now(), ledger);
            scene.world.runFor(Duration.ofSeconds(36));
        }
        ClusterState state = scene.cluster.state();
        assertThat(state.layout().partitions()).hasSize(4);
        assertThat(state.shards()).allMatch(shard -> shard.chain().head() > 0);
        List<String> times = List.copyOf(ledgers.keySet());
        for (int round = 7; round < 10; round++) {
            scene.restoreAndCheck(
                    "shop", times.get(round), "as-of-" + round, requireNonNull(ledgers.get(times.get(round))));
        }
        assertThat(scene.tryTo("PUT /_log/jobs/old", restoring("shop", times.getFirst()))
                        .toString())
                .contains("status=400", "outside the retention");

        scene.world.runFor(Duration.ofMinutes(14));
        assertThat(Bases.of(scene.cluster.state()).all()).hasSize(4);
        assertThat(scene.cluster.bucket().keys(SnapshotPointers.PREFIX))
                .filteredOn(key -> key.endsWith("/manifest"))
                .hasSize(4);
    }

    @Test
    void theOldestInstantOfTheRetentionOutlivesItsSnapshot() {
        JobScene scene = new JobScene(3, SHORT);
        for (int round = 0; round < 3; round++) {
            scene.switchTo(round % 2 == 0 ? SimCluster.OBJECTS : SimCluster.BROKERS);
            scene.feedFor("shop", 4);
            scene.world.runFor(SHORT);
        }
        Map<String, Long> ledger = scene.feedFor("shop", 4);
        String at = scene.now();
        scene.feedFor("shop", 4);
        scene.switchTo(SimCluster.BROKERS);
        scene.world.runFor(SHORT.minusSeconds(4));
        scene.restoreAndCheck("shop", at, "copy", ledger);
    }

    @Test
    void aStartWithTheDateDaysAheadExpiresNothing() {
        JobScene scene = new JobScene(7, Duration.ofHours(1));
        scene.feedFor("shop", 5);
        scene.world.runFor(Duration.ofMinutes(6));
        Map<String, Long> ledger = scene.feedFor("shop", 5);
        String at = scene.now();
        scene.switchTo(SimCluster.OBJECTS);
        scene.ask("DELETE /shop", "");
        for (String node : scene.cluster.names()) {
            scene.cluster.skewClock(node, Duration.ofDays(3));
            scene.cluster.reboot(node);
        }
        scene.cluster.awaitGreen();
        scene.world.runFor(Duration.ofMinutes(7));
        scene.restoreAndCheck("shop", at, "copy", ledger);
    }

    @Test
    void aDamagedBaseGivesWayToTheOneBefore() {
        JobScene scene = new JobScene(4, Duration.ofHours(1));
        scene.feedFor("shop", 5);
        scene.world.runFor(Duration.ofMinutes(6));
        List<Base> bases = Bases.of(scene.cluster.state()).all();
        assertThat(bases).isNotEmpty();
        Map<String, Long> ledger = scene.feedFor("shop", 5);
        bases.stream()
                .flatMap(base -> Stream.of(base.manifest(), Twin.keyOf(base.manifest())))
                .forEach(scene.cluster.bucket()::lose);
        scene.restoreAndCheck("shop", scene.now(), "copy", ledger);
    }

    @Test
    void writesThatAreStampedButNotYetDurableBelongToTheInstant() {
        JobScene scene = new JobScene(8, Duration.ofHours(1));
        Map<String, Long> ledger = scene.feedFor("shop", 2);
        Wires.Rule slow = scene.world
                .wires()
                .hold(message -> message.answer() && message.from().startsWith("broker-"));
        CompletableFuture<Http.Answer> written = new CompletableFuture<>();
        scene.http.sendTo("indexer-1", "PUT /shop/_doc/late", "{\"stock\":7}", null, written::complete);
        ledger.put("late", 7L);
        scene.world.runFor(Duration.ofMillis(100));

        CompletableFuture<Http.Answer> ordered = new CompletableFuture<>();
        String order = restoring("shop", scene.instant()).replace('\'', '"');
        scene.http.sendTo("indexer-2", "PUT /_log/jobs/copy", order, null, ordered::complete);
        scene.world.runFor(Duration.ofMillis(100));
        assertThat(written).isNotDone();
        slow.lift();

        assertThat(scene.world.await(ordered).status()).isEqualTo(200);
        scene.awaitDone("copy");
        scene.ask("PUT /_log/jobs/again", order);
        scene.awaitDone("again");
        assertThat(scene.found("again")).isEqualTo(ledger);
        assertThat(scene.found("copy")).as("the first restore").isEqualTo(ledger);
    }

    @Test
    void badOrdersChangeNothing() {
        JobScene scene = new JobScene(5, Duration.ofHours(1));
        scene.feedFor("shop", 2);
        scene.ask("PUT /shop/_alias/live", "");
        String now = scene.now();
        Map.of(
                        restoring("shop", "yesterday"), "must be a time",
                        restoring("shop", "2999-01-01T00:00:00Z"), "in the future",
                        restoring("shop", "1999-01-01T00:00:00Z"), "before the cluster's first write",
                        restoring("nothing", now), "no such index",
                        restoring("live", now), "is an alias")
                .forEach((order, reason) -> assertThat(
                                scene.tryTo("PUT /_log/jobs/copy", order).toString())
                        .contains("status=40", reason));
        for (String taken : List.of("shop", "live")) {
            assertThat(scene.tryTo("PUT /_log/jobs/" + taken, restoring("shop", now))
                            .toString())
                    .contains("status=400", "already exists");
        }
        assertThat(Names.all(scene.cluster.state())).containsExactly("live", "shop");
        assertThat(scene.ask("GET /_log/jobs", "").get("jobs")).isEmpty();
    }

    @Test
    void aRestoreWorksAfterARecoveryOfTheMetadata() {
        JobScene scene = new JobScene(6, Duration.ofHours(1));
        scene.feedFor("shop", 5);
        scene.world.runFor(Duration.ofMinutes(6));
        Map<String, Long> before = scene.feedFor("shop", 5);
        String beforeAt = scene.now();
        scene.feedFor("shop", 5);
        StoppedCluster stopped = new StoppedCluster(scene.cluster, scene.cluster.names());
        scene.cluster.names(Role.METADATA).forEach(stopped::wipe);
        var _ = stopped.recover(new Declarations(Set.of(), Set.of(), true));
        stopped.start();
        scene.cluster.awaitGreen();
        Map<String, Long> after = scene.feedFor("shop", 5);
        String afterAt = scene.now();
        scene.feedFor("shop", 5);

        scene.restoreAndCheck("shop", beforeAt, "before", before);
        scene.restoreAndCheck("shop", afterAt, "after", after);
    }
}
