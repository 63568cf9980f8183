package dev.shardlog.simulator.mirror;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.shardlog.cluster.Bases;
import dev.shardlog.cluster.Mirror;
import dev.shardlog.cluster.Role;
import dev.shardlog.cluster.SnapshotPointers;
import dev.shardlog.objectlog.format.Keys;
import dev.shardlog.recovery.MirrorPromotion;
import dev.shardlog.simulator.Http;
import dev.shardlog.simulator.SimCluster;
import dev.shardlog.simulator.SimMirror;
import dev.shardlog.simulator.jobs.JobScene;
import dev.shardlog.testkit.KnownBug;
import dev.shardlog.testkit.SimBucket;
import dev.shardlog.testkit.SimBucket.Verb;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tools.jackson.databind.JsonNode;

/** What a promoted cluster has of indexes, snapshots, bases and jobs. */
@Tag("slow")
class MirroredIndexesTest {
    private JobScene scene;
    private SimMirror mirror;
    private SimCluster.Shape shape;

    private void begin(Duration retention) {
        scene = new JobScene(1, retention);
        shape = JobScene.shapeOf(retention);
        mirror = new SimMirror(scene.cluster);
    }

    private JobScene promote() {
        return new JobScene(mirror.start(shape, mirror.promote(shape, SimCluster.OBJECTS)));
    }

    private JsonNode health() {
        return scene.ask("GET /_cluster/health", "");
    }

    private Map<String, Long> feedThereAndBack() {
        for (String backend : List.of(SimCluster.OBJECTS, SimCluster.BROKERS)) {
            scene.feedFor("shop", 4);
            scene.switchTo(backend);
            scene.world.runFor(Duration.ofSeconds(10));
        }
        return scene.feedFor("shop", 4);
    }

    @Test
    void healthFollowsTheMirrorThroughItsLife() {
        begin(Duration.ofHours(1));
        mirror.awaitWhole();
        assertThat(health().get("mirror_lag_millis").longValue()).isBetween(0L, 5000L);

        SimBucket.Rule outage = scene.cluster.otherBucket().refuse(call -> true);
        scene.world.runFor(Duration.ofSeconds(70));
        assertThat(health().get("mirror_lag_millis").longValue()).isGreaterThan(70_000);
        assertThat(health().toString()).contains("yellow", " s behind", "the mirror waits");

        outage.lift();
        mirror.awaitWhole();
        scene.world.runFor(Duration.ofSeconds(2));
        assertThat(health().get("reasons")).isEmpty();

        mirror.promote(shape, SimCluster.BROKERS);
        scene.world.runFor(Duration.ofSeconds(5));
        assertThat(health().toString()).contains("yellow", "has been promoted");

        scene.ask("DELETE /_cluster/mirror", "");
        assertThat(health().get("mirror_lag_millis").isNull()).isTrue();
        assertThat(health().get("reasons")).isEmpty();

        assertThat(scene.ask("PUT /_cluster/mirror", "{}").get("promoted").booleanValue())
                .isFalse();
        assertThat(health().get("status").asString()).isNotEqualTo("red");
    }

    @Test
    void aReplacedClusterIsRedAndTellsItsClientsWhy() {
        begin(Duration.ofHours(1));
        mirror.awaitWhole();
        mirror.promote(shape, SimCluster.BROKERS, MirrorPromotion.Intent.STOP_OLD, false);
        scene.world.runFor(Duration.ofSeconds(5));

        assertThat(sendOnce("GET /_cluster/health", "").json().toString()).contains("\"red\"", "takes no more writes");
        assertThat(List.of(sendOnce("PUT /shop/_doc/late", "{}"), sendOnce("POST /_log/producers", "")))
                .allMatch(answer ->
                        answer.status() == 503 && answer.json().toString().contains("promoted"));
        scene.ask("DELETE /_cluster/mirror", "");
        scene.ask("PUT /shop/_doc/late", "{}");
    }

    private Http.Answer sendOnce(String route, String body) {
        CompletableFuture<Http.Answer> answer = new CompletableFuture<>();
        scene.http.send(route, body, answer::complete);
        return scene.world.await(answer);
    }

    private void setDatesBack(Duration step) {
        scene.cluster.names().forEach(name -> scene.cluster.skewClock(name, step.negated()));
    }

    @Test
    void aStepBackOfTheDateLowersNoLagWhileNoServiceCopies() {
        begin(Duration.ofHours(1));
        mirror.awaitWhole();
        scene.cluster.keepOff(scene.cluster.names(Role.OBJECT_LOG));
        scene.world.runFor(Duration.ofSeconds(40));
        setDatesBack(Duration.ofSeconds(30));
        scene.cluster.names(Role.WRITER, Role.INDEXER).forEach(scene.cluster::reboot);
        scene.world.runFor(Duration.ofSeconds(10));

        assertThat(health().get("mirror_lag_millis").longValue()).isBetween(50_000L, 56_000L);
    }

    @Test
    void afterAFullStopTheLagIsUnknownUntilTheNextMark() {
        begin(Duration.ofHours(1));
        mirror.awaitWhole();
        SimBucket.Rule outage = scene.cluster.otherBucket().refuse(call -> true);
        scene.cluster.names().forEach(name -> scene.cluster.node(name).kill());
        scene.world.runFor(Duration.ofSeconds(40));
        setDatesBack(Duration.ofSeconds(30));
        scene.cluster.names().forEach(scene.cluster::reboot);
        scene.world.runFor(Duration.ofSeconds(10));
        assertThat(health().get("mirror_lag_millis").isNull()).isTrue();
        assertThat(health().toString()).contains("its lag is unknown");

        outage.lift();
        scene.world.runFor(Duration.ofSeconds(10));
        assertThat(health().get("mirror_lag_millis").longValue()).isBetween(0L, 5000L);
    }

    @Test
    @KnownBug(id = "wrong-1621", failsWith = "the lag is void")
    void theLagPromisesNothingThatTheBucketHasJustLost() {
        begin(Duration.ofHours(1));
        scene.feedFor("shop", 4);
        mirror.awaitWhole();
        SimBucket other = scene.cluster.otherBucket();
        other.lose(other.keys(mirror.folder() + "/" + Keys.SPARES).getFirst());

        assertThat(health().get("mirror_lag_millis").isNull())
                .as("the lag is void")
                .isTrue();
    }

    @Test
    void aPromotionRepeatsNoDrop() {
        begin(Duration.ofHours(1));
        scene.ask("PUT /shop/_doc/deleted", "{}");
        scene.ask("DELETE /shop", "");
        scene.ask("PUT /shop/_doc/kept", "{}");
        mirror.awaitWhole();

        JobScene promoted = promote();
        promoted.ask("PUT /shop/_doc/new?refresh=true", "{}");

        assertThat(promoted.ask("GET /shop/_search", "").at("/hits/hits").findValuesAsString("_id"))
                .containsExactlyInAnyOrder("kept", "new");
        assertThat(promoted.cluster.state().shards())
                .flatMap(shard -> promoted.ask(
                                "GET /_log/shards/" + shard.number() + "/records?from="
                                        + shard.chain().gaps().getLast().to(),
                                "")
                        .findValuesAsString("op"))
                .contains("upsert")
                .doesNotContain("drop");
    }

    @Test
    void snapshotsStandInForTheLogThatCleanupHasTakenAndOldOnesGo() {
        begin(Duration.ofSeconds(1));
        feedThereAndBack();
        mirror.awaitWhole();
        List<String> early = manifests();
        Map<String, Long> ledger = feedThereAndBack();
        scene.world.runFor(Duration.ofMinutes(3));

        assertThat(early).isNotEmpty();
        assertThat(manifests()).isNotEmpty().doesNotContainAnyElementsOf(early);
        assertThat(scene.cluster.state().shards())
                .allMatch(shard -> shard.chain().head() > 0);
        assertThat(promote().found("shop")).isEqualTo(ledger);
    }

    private List<String> manifests() {
        return scene.cluster.otherBucket().keys(mirror.folder() + "/" + SnapshotPointers.PREFIX).stream()
                .filter(key -> key.endsWith("/manifest"))
                .toList();
    }

    @Test
    void snapshotsThatCannotBeCopiedDelayNoMark() {
        begin(Duration.ofSeconds(1));
        feedThereAndBack();
        mirror.awaitWhole();
        scene.cluster
                .otherBucket()
                .refuse(call -> call.verb() == Verb.PUT && call.key().startsWith(SnapshotPointers.PREFIX));
        scene.ask("DELETE /shop", "");
        scene.forgetStock();
        scene.feedFor("shop", 4);
        scene.switchTo(SimCluster.OBJECTS);
        Map<String, Long> ledger = scene.feedFor("shop", 4);
        scene.world.runFor(Duration.ofMinutes(3));

        assertThat(health().get("mirror_lag_millis").longValue()).isLessThan(5000);
        assertThat(promote().found("shop")).isEqualTo(ledger);
    }

    @Test
    void aWholeLogMakesUpForASnapshotThatTheMirrorHasLost() {
        begin(Duration.ofHours(1));
        Map<String, Long> ledger = feedThereAndBack();
        scene.world.runUntil(
                Duration.ofMinutes(10), "a snapshot", () -> !manifests().isEmpty());
        scene.world.runFor(Duration.ofSeconds(10));
        scene.cluster.keepOff(scene.cluster.names(Role.OBJECT_LOG));
        assertThat(manifests()).isNotEmpty();
        manifests().forEach(scene.cluster.otherBucket()::lose);

        MirrorPromotion.Result promotion = mirror.promote(shape, SimCluster.OBJECTS, true);
        assertThat(promotion.lacking()).isNotEmpty();
        assertThat(new JobScene(mirror.start(shape, promotion)).found("shop")).isEqualTo(ledger);
    }

    private static boolean isPack(String key) {
        return key.matches("(.*/)?snapshots/.*/[0-9]+");
    }

    private Map<String, Long> feedUntilOnlySnapshotsHaveIt() {
        scene = new JobScene(1, Duration.ofSeconds(1));
        shape = JobScene.shapeOf(Duration.ofSeconds(1));
        Map<String, Long> ledger = feedThereAndBack();
        scene.world.runFor(Duration.ofMinutes(3));
        return ledger;
    }

    /** Two equal misreads pass a comparison of reads, so only the checksums show them. */
    @ParameterizedTest
    @ValueSource(ints = {1, 2})
    void aMisreadSnapshotDoesNotCount(int misreadsOfEach) {
        Map<String, Long> ledger = feedUntilOnlySnapshotsHaveIt();
        Map<String, Integer> reads = new HashMap<>();
        scene.cluster.otherBucket().allowReplacing(MirroredIndexesTest::isPack);
        scene.cluster
                .bucket()
                .setMisreads(call -> call.node().startsWith("object-log")
                        && isPack(call.key())
                        && reads.merge(call.key(), 1, Integer::sum) <= misreadsOfEach);
        mirror = new SimMirror(scene.cluster);
        mirror.awaitWhole();

        assertThat(reads).isNotEmpty();
        assertThat(promote().found("shop")).isEqualTo(ledger);
    }

    private Map<String, Long> mirrorAndRotSnapshots() {
        Map<String, Long> ledger = feedUntilOnlySnapshotsHaveIt();
        mirror = new SimMirror(scene.cluster);
        mirror.awaitWhole();
        SimBucket other = scene.cluster.otherBucket();
        other.keys("").stream().filter(MirroredIndexesTest::isPack).forEach(key -> other.damage(key, 0));
        return ledger;
    }

    @Test
    void aSnapshotThatRotsVoidsTheLagAndIsCopiedAgain() {
        Map<String, Long> ledger = mirrorAndRotSnapshots();
        scene.world.runUntil(
                Duration.ofMinutes(2), "a void lag", () -> mirror.progress().wholeAsOfMicros() == 0);
        mirror.awaitWhole();

        assertThat(promote().found("shop")).isEqualTo(ledger);
    }

    @Test
    void aPromotionNamesASnapshotThatHasRotted() {
        var _ = mirrorAndRotSnapshots();

        assertThatThrownBy(() -> mirror.promote(shape, SimCluster.OBJECTS))
                .hasMessageContainingAll(SnapshotPointers.PREFIX, "--accept-loss");
    }

    @Test
    void aMirrorThatIsOrderedLateStartsFromSnapshotsAndFollowsANewLayout() {
        scene = new JobScene(1, Duration.ofSeconds(1));
        shape = JobScene.shapeOf(Duration.ofSeconds(1));
        feedThereAndBack();
        assertThat(scene.cluster.state().shards())
                .allMatch(shard -> shard.chain().head() > 0);
        mirror = new SimMirror(scene.cluster);
        scene.ask("PUT /_log/settings", "{'partitions':'4'}");
        Map<String, Long> ledger = feedThereAndBack();
        assertThat(scene.cluster.state().layout().partitions()).hasSize(4);
        mirror.awaitWhole();

        assertThat(promote().found("shop")).isEqualTo(ledger);
    }

    @Test
    void aPromotedClusterRestoresAnIndexThatWasDeletedBeforeThePromotion() {
        begin(Bases.LEAST_RETENTION.multipliedBy(2));
        for (int round = 0; round < 2; round++) {
            feedThereAndBack();
            scene.world.runFor(Duration.ofMinutes(3));
        }
        Map<String, Long> ledger = scene.feedFor("shop", 4);
        String at = scene.now();
        scene.feedFor("shop", 4);
        scene.ask("DELETE /shop", "");
        mirror.awaitWhole();
        assertThat(scene.cluster.state().shards())
                .allMatch(shard -> shard.chain().head() > 0);

        JobScene promoted = promote();
        assertThat(promoted.tryTo("GET /shop/_count", "").status()).isEqualTo(404);
        promoted.restoreAndCheck("shop", at, "back", ledger);
    }

    /** The job's writes and its swap lie on either side of the mark, as the moment has it. */
    @ParameterizedTest
    @ValueSource(ints = {0, 200, 500, 1000, 2000, 2800})
    void aReindexThatIsUnderWayLosesNothing(int beforeMarkMillis) {
        begin(Duration.ofHours(1));
        scene.ask("PUT /shop-1", "{'aliases':{'shop':{}}}");
        scene.ask("PUT /shop-2", "");
        Map<String, Long> ledger = scene.feedFor("shop", 30);
        mirror.awaitWhole();
        scene.world.runFor(Mirror.period(scene.cluster.state()).minusMillis(beforeMarkMillis + 200));
        scene.ask("PUT /_log/jobs/shop-2", "{'reindex':'shop'}");
        mirror.awaitWhole();

        JobScene promoted = promote();
        promoted.awaitEnd("shop-2");
        promoted.ask("POST /_refresh", "");
        assertThat(promoted.found("shop")).isEqualTo(ledger);
    }
}
