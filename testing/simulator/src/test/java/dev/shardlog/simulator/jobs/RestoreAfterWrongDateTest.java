package dev.shardlog.simulator.jobs;

import static org.assertj.core.api.Assertions.assertThat;

import dev.shardlog.protocol.Write;
import dev.shardlog.simulator.Http;
import dev.shardlog.simulator.StoppedCluster;
import java.time.Duration;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@Tag("slow")
class RestoreAfterWrongDateTest {
    private final JobScene scene = new JobScene(1, Duration.ofDays(2));

    @Test
    void anInstantThatWritesDatedAheadMayHavePrecededIsRefusedAndTheirDateIsTaken() {
        Map<String, Long> early = scene.feedFor("shop", 2);
        String earlyAt = scene.now();
        scene.feedFor("shop", 5);
        restartWithDateAheadBy(Duration.ofHours(2));
        scene.feedFor("shop", 2);
        restartWithDateAheadBy(Duration.ZERO);
        Map<String, Long> ledger = scene.feedFor("shop", 5);

        Http.Answer refusal = scene.tryTo("PUT /_log/jobs/copy", JobScene.restoring("shop", scene.now()));

        assertThat(refusal.status()).isEqualTo(400);
        String latest = dateNamedBy(refusal);
        scene.restoreAndCheck("shop", latest, "copy", ledger);
        scene.restoreAndCheck("shop", earlyAt, "early", early);
    }

    @Test
    void suchAnInstantIsRefusedOrRestoredWholeOnceTheDateHasCaughtUp() {
        scene.feedFor("shop", 2);
        restartWithDateAheadBy(Duration.ofMinutes(1));
        scene.feedFor("shop", 2);
        restartWithDateAheadBy(Duration.ZERO);
        Map<String, Long> ledger = scene.feedFor("shop", 2);
        String at = scene.now();
        scene.world.runFor(Duration.ofMinutes(1));

        if (scene.tryTo("PUT /_log/jobs/copy", JobScene.restoring("shop", at)).status() != 400) {
            scene.awaitDone("copy");
            assertThat(scene.found("copy"))
                    .as("what was acknowledged before the instant")
                    .isEqualTo(ledger);
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aDateThatIsSetBackUnderRunningNodesIsRememberedAcrossARestart(boolean writesMeanwhile) {
        Map<String, Long> early = scene.feedFor("shop", 2);
        String earlyAt = scene.now();
        scene.feedFor("shop", 2);
        setDateAheadBy(Duration.ofSeconds(30));
        Map<String, Long> ledger = scene.feedFor("shop", 2);
        setDateAheadBy(Duration.ZERO);
        if (writesMeanwhile) {
            ledger = scene.feedFor("shop", 2);
        }
        String at = scene.now();
        scene.world.runFor(Duration.ofSeconds(70));
        restartWithDateAheadBy(Duration.ZERO);

        Http.Answer refusal = scene.tryTo("PUT /_log/jobs/copy", JobScene.restoring("shop", at));

        assertThat(refusal.status()).isEqualTo(400);
        String exact = dateNamedBy(refusal);
        Map<String, Long> late = scene.feedFor("shop", 2);
        String lateAt = scene.now();
        scene.feedFor("shop", 1);
        scene.restoreAndCheck("shop", exact, "copy", ledger);
        scene.restoreAndCheck("shop", earlyAt, "early", early);
        scene.restoreAndCheck("shop", lateAt, "late", late);
    }

    @Test
    void anIndexThatIsDeletedWhileTheLogIsAheadIsFoundByItsWritesTimestamps() {
        restartWithDateAheadBy(Duration.ofHours(2));
        Map<String, Long> ledger = scene.feedFor("shop", 2);
        restartWithDateAheadBy(Duration.ZERO);
        String latest = dateNamedBy(scene.tryTo("PUT /_log/jobs/copy", JobScene.restoring("shop", scene.now())));

        scene.ask("DELETE /shop", "");
        scene.ask("PUT /shop/_doc/new", "{}");

        scene.restoreAndCheck("shop", latest, "copy", ledger);
    }

    @Test
    void theDateThatARefusalNamesGivesTheIndexThatWasMadeAnew() {
        restartWithDateAheadBy(Duration.ofHours(2));
        scene.feedFor("shop", 2);
        scene.world.runFor(Duration.ofSeconds(12));
        scene.ask("PUT /shop/_doc/last", "{}");
        restartWithDateAheadBy(Duration.ZERO);
        int shards = scene.cluster.state().shards().size();
        String lagging = Stream.of("a", "b", "c", "d", "e")
                .filter(id -> Write.delete("shop", id).shard(shards)
                        != Write.delete("shop", "last").shard(shards))
                .findFirst()
                .orElseThrow();
        scene.ask("DELETE /shop", "");
        scene.ask("PUT /shop/_doc/" + lagging, "{}");

        String deleted = scene.tryTo("PUT /_log/jobs/copy", JobScene.restoring("shop", scene.now()))
                .json()
                .at("/error/reason")
                .asString()
                .replaceAll(".*deleted as of (\\S+);.*", "$1");
        scene.ask("PUT /_log/jobs/copy", JobScene.restoring("shop", deleted));
        scene.awaitDone("copy");

        assertThat(scene.ask("POST /copy/_search", "{}").findValuesAsString("_id"))
                .containsExactly(lagging);
    }

    @Test
    void theFirstDateThatARefusalNamesGivesTheIndexThatWasDeleted() {
        restartWithDateAheadBy(Duration.ofHours(2));
        Map<String, Long> ledger = scene.feedFor("shop", 2);
        restartWithDateAheadBy(Duration.ZERO);
        String at = scene.now();
        scene.ask("DELETE /shop", "");

        String named = dateNamedBy(scene.tryTo("PUT /_log/jobs/copy", JobScene.restoring("shop", at)));

        scene.restoreAndCheck("shop", named, "copy", ledger);
    }

    private static String dateNamedBy(Http.Answer refusal) {
        return refusal.json().at("/error/reason").asString().replaceAll(".*dated up to (\\S+),.*", "$1");
    }

    private void setDateAheadBy(Duration skew) {
        scene.cluster.names().forEach(node -> scene.cluster.skewClock(node, skew));
        scene.world.runFor(Duration.ofSeconds(3));
    }

    private void restartWithDateAheadBy(Duration skew) {
        StoppedCluster stopped = new StoppedCluster(scene.cluster, scene.cluster.names());
        scene.cluster.names().forEach(node -> scene.cluster.skewClock(node, skew));
        stopped.start();
        scene.cluster.awaitGreen();
    }
}
