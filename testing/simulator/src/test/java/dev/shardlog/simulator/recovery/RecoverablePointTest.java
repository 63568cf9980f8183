package dev.shardlog.simulator.recovery;

import static org.assertj.core.api.Assertions.assertThat;

import dev.shardlog.archive.Archive;
import dev.shardlog.cluster.Role;
import dev.shardlog.cluster.SnapshotPointers;
import dev.shardlog.cluster.feed.MetadataProtocol.NodeHeartbeat;
import dev.shardlog.objectlog.format.Keys;
import dev.shardlog.simulator.Http;
import dev.shardlog.simulator.SimCluster;
import dev.shardlog.simulator.jobs.JobScene;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tools.jackson.databind.JsonNode;

/** Health says how old the oldest write is that only brokers have. */
@Tag("slow")
class RecoverablePointTest {
    private final JobScene scene = new JobScene(1, Duration.ofMinutes(1));

    private JsonNode reportAfter(Duration wait) {
        scene.world.runFor(wait);
        return scene.ask("GET /_cluster/health", "").get("recoverable_age_millis");
    }

    private long ageAfter(Duration wait) {
        return reportAfter(wait).longValue();
    }

    @Test
    void theAgeIsUnknownAfterADrainToBrokersOrARestart() {
        scene.ask("PUT /_log/settings", "{'archive':'off'}");

        var noSnapshots = scene.cluster.bucket().refuse(call -> call.key().startsWith(SnapshotPointers.PREFIX));
        scene.switchTo(SimCluster.OBJECTS);
        scene.world.runFor(Duration.ofSeconds(3));
        scene.feedFor("shop", 2);
        scene.world.runFor(Duration.ofSeconds(3));
        scene.switchTo(SimCluster.BROKERS);
        assertThat(ageAfter(Duration.ofSeconds(5))).isLessThan(2000);

        scene.ask("PUT /_log/backends/objects/_drain", "{\"bytes_per_second\":50000000,\"to\":\"brokers\"}");
        assertThat(reportAfter(Duration.ofSeconds(20)).isNull())
                .as("after the drain")
                .isTrue();

        var outage = scene.cluster.bucket().refuse(call -> true);
        scene.ask("PUT /_log/settings", "{\"archive\":\"on\"}");
        assertThat(reportAfter(Duration.ofSeconds(3)).isNull())
                .as("before the first copy")
                .isTrue();
        outage.lift();
        assertThat(ageAfter(Duration.ofSeconds(30))).isLessThan(2000);

        scene.ask("PUT /_log/settings", "{\"archive\":\"off\"}");
        scene.cluster.names(Role.INDEXER).forEach(scene.cluster::reboot);
        assertThat(reportAfter(Duration.ofSeconds(10)).isNull())
                .as("after the restart")
                .isTrue();
        noSnapshots.lift();
        assertThat(ageAfter(Duration.ofMinutes(2))).isLessThan(2000);
    }

    @Test
    void membersThatHaveSleptGiveNoAgeFromBefore() {
        scene.cluster.bucket().refuse(call -> !call.key().startsWith(Archive.PREFIX));
        scene.feedFor("shop", 2);
        scene.world.runFor(Duration.ofSeconds(5));
        scene.cluster
                .names(Role.METADATA)
                .forEach(name -> scene.cluster.node(name).pause());
        CompletableFuture<Http.Answer> health = new CompletableFuture<>();
        var lost = scene.world.wires().drop(message -> message.request() instanceof NodeHeartbeat);
        scene.world.runFor(Duration.ofSeconds(12));
        scene.cluster
                .names(Role.METADATA)
                .forEach(name -> scene.cluster.node(name).resume());
        scene.http.sendTo("writer-1", "GET /_cluster/health", "", null, health::complete);

        JsonNode age = scene.world.await(health).json().get("recoverable_age_millis");
        assertThat(age.isNull() || age.longValue() >= 16_000)
                .as("the age %s", age)
                .isTrue();
        lost.lift();
        assertThat(ageAfter(Duration.ofSeconds(8))).isGreaterThan(24_000);
    }

    /** A real node repeats its role's last report, with new figures of its own. */
    @Test
    void indexersThatHaveJustWokenGiveNoAge() {
        scene.ask("PUT /_log/settings", "{'archive':'off'}");
        assertThat(ageAfter(Duration.ofSeconds(5))).isLessThan(2000);
        scene.cluster
                .names(Role.INDEXER)
                .forEach(name -> scene.cluster.node(name).pause());
        scene.world.runFor(Duration.ofSeconds(6));
        scene.cluster
                .names(Role.INDEXER)
                .forEach(name -> scene.cluster.node(name).resume());

        assertThat(reportAfter(Duration.ofSeconds(2)).isNull()).isTrue();
        assertThat(ageAfter(Duration.ofSeconds(3))).isLessThan(2000);
    }

    @Test
    void theAgeOfAServiceThatDiesIsNotForgottenBeforeAnotherHasItsShards() {
        String failing = scene.cluster.add(Role.OBJECT_LOG);
        scene.world.runFor(Duration.ofSeconds(35));
        // A service whose trial failed too would leave its shards to the other.
        scene.cluster
                .bucket()
                .refuse(call -> (call.node().equals(failing) && call.key().startsWith(Keys.SPARES))
                        || call.key().startsWith(SnapshotPointers.PREFIX));
        scene.feedFor("shop", 5);
        assertThat(ageAfter(Duration.ofSeconds(45))).isGreaterThan(45_000);
        var _ = scene.world
                .wires()
                .hold(message -> message.answer()
                        && message.from().startsWith("metadata")
                        && message.to().equals("object-log-1"));
        scene.cluster.node(failing).kill();

        for (int look = 0; look < 40; look++) {
            JsonNode age = reportAfter(Duration.ofMillis(50));
            assertThat(age.isNull() || age.longValue() > 45_000)
                    .as("the age %s", age)
                    .isTrue();
        }
    }

    @Test
    void aServiceThatHasLeftItsShardsToAnotherAddsNothingToTheAge() {
        String refused = scene.cluster.add(Role.OBJECT_LOG);
        scene.cluster
                .bucket()
                .refuse(call -> call.node().equals(refused) || call.key().startsWith(SnapshotPointers.PREFIX));
        scene.feedFor("shop", 5);

        assertThat(ageAfter(Duration.ofMinutes(2))).isLessThan(5000);
    }

    @Test
    void writesThatCameWhileTheIndexersSleptHaveTheirTrueAge() {
        scene.ask("PUT /_log/settings", "{'archive':'off'}");

        assertThat(ageAfter(Duration.ofSeconds(5))).isLessThan(2000);
        scene.cluster.bucket().refuse(call -> call.key().startsWith(SnapshotPointers.PREFIX));
        scene.cluster
                .names(Role.INDEXER)
                .forEach(name -> scene.cluster.node(name).pause());
        new Http(scene.cluster, "till").sendTo("writer-1", "PUT /shop/_doc/1", "{}", null, unapplied -> {});
        scene.world.runFor(Duration.ofSeconds(30));
        scene.cluster
                .names(Role.INDEXER)
                .forEach(name -> scene.cluster.node(name).resume());

        for (int look = 0; look < 50; look++) {
            JsonNode age = reportAfter(Duration.ofMillis(40));
            assertThat(age.isNull() || age.longValue() >= 29_000)
                    .as("the age %s, just after they woke", age)
                    .isTrue();
        }
        assertThat(ageAfter(Duration.ofSeconds(8))).isBetween(39_000L, 43_000L);
    }

    @Test
    void theRecoverableAgeGrowsUntilASnapshotHasTheWrites() {
        scene.ask("PUT /_log/settings", "{'archive':'off'}");

        assertThat(ageAfter(Duration.ofSeconds(20))).isLessThan(2000);
        var refusal = scene.cluster.bucket().refuse(call -> call.key().startsWith(SnapshotPointers.PREFIX));
        scene.feedFor("shop", 2);
        assertThat(ageAfter(Duration.ofSeconds(10))).isBetween(10_000L, 13_000L);
        assertThat(ageAfter(Duration.ofMinutes(30))).isBetween(1_810_000L, 1_814_000L);
        assertThat(scene.ask("GET /_cluster/health", "").toString()).contains("yellow", "is 30 minutes old");

        refusal.lift();
        assertThat(ageAfter(Duration.ofMinutes(2))).isLessThan(2000);
    }

    @Test
    void byDefaultTheAgeGrowsUntilAPackHasTheWrites() {
        assertThat(ageAfter(Duration.ofSeconds(5))).isLessThan(2000);
        scene.cluster.bucket().refuse(call -> call.key().startsWith(SnapshotPointers.PREFIX));
        var refusal = scene.cluster.bucket().refuse(call -> call.key().startsWith(Keys.SPARES));
        scene.feedFor("shop", 2);
        assertThat(ageAfter(Duration.ofSeconds(10))).isBetween(10_000L, 13_000L);
        refusal.lift();
        assertThat(ageAfter(Duration.ofSeconds(5))).isLessThan(2000);
    }

    @Test
    void writesInTheArchiveOfTheLogNeedNoSnapshot() {
        scene.ask("PUT /_log/settings", "{\"archive\":\"on\"}");
        scene.cluster.bucket().refuse(call -> call.key().startsWith(SnapshotPointers.PREFIX));
        scene.feedFor("shop", 2);
        assertThat(ageAfter(Duration.ofSeconds(10))).isLessThan(2000);

        scene.ask("PUT /_log/settings", "{\"archive\":\"off\"}");
        assertThat(ageAfter(Duration.ofSeconds(2))).isGreaterThan(12_000);
    }

    @ParameterizedTest
    @ValueSource(strings = {"off", "on"})
    void writesOnObjectsNeedNoSnapshot(String archive) {
        scene.ask("PUT /_log/settings", "{\"archive\":\"" + archive + "\"}");
        scene.switchTo(SimCluster.OBJECTS);
        scene.world.runFor(Duration.ofSeconds(3));
        scene.feedFor("shop", 2);
        assertThat(ageAfter(Duration.ofSeconds(10))).isLessThan(2000);
    }
}
