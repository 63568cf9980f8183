package dev.shardlog.simulator.recovery;

import static dev.shardlog.simulator.SimCluster.BROKERS;
import static dev.shardlog.simulator.SimCluster.OBJECTS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.shardlog.archive.Archive;
import dev.shardlog.cluster.ClusterState;
import dev.shardlog.cluster.Role;
import dev.shardlog.cluster.SettingsCommand;
import dev.shardlog.cluster.SnapshotPointers;
import dev.shardlog.documents.mapping.Deletion;
import dev.shardlog.documents.mapping.Names;
import dev.shardlog.log.Gap;
import dev.shardlog.protocol.Ack;
import dev.shardlog.recovery.Declarations;
import dev.shardlog.runtime.Futures;
import dev.shardlog.simulator.ApiClients;
import dev.shardlog.simulator.Http;
import dev.shardlog.simulator.Scene;
import dev.shardlog.simulator.SimCluster;
import dev.shardlog.simulator.StoppedCluster;
import dev.shardlog.testkit.KnownBug;
import dev.shardlog.testkit.SimBucket;
import dev.shardlog.testkit.SimDisk;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** What {@code recover} refuses, and what it makes of the disks that are left. */
@Tag("slow")
public final class ClusterRecoveryTest {
    public static final Declarations NO_LOSS = new Declarations(Set.of(), Set.of(), false);
    public static final Declarations ANY_LOSS = new Declarations(Set.of(), Set.of(), true);

    public static Scene written(String backend, int indexers) {
        Scene scene = new Scene(1, new SimCluster.Shape(1, 3, 1, 1, 3, 1, indexers, Duration.ofHours(1)), backend);
        scene.call(0).await();
        scene.runMillis(3000);
        return scene;
    }

    static StoppedCluster stopAllBut(Scene scene, String... silent) {
        return new StoppedCluster(
                scene.cluster,
                scene.cluster.names().stream()
                        .filter(name -> !List.of(silent).contains(name))
                        .toList());
    }

    public static StoppedCluster losing(Scene scene, Role... roles) {
        StoppedCluster stopped = stopAllBut(scene);
        scene.cluster.names(roles).forEach(stopped::wipe);
        return stopped;
    }

    public static void start(Scene scene, StoppedCluster stopped) {
        stopped.start();
        scene.clients.reconnect();
        scene.cluster.awaitGreen();
    }

    private static void assertRefuses(Scene scene, StoppedCluster stopped, Declarations declared, String... why) {
        assertThatThrownBy(() -> stopped.recover(declared)).hasMessageContainingAll(why);
        assertThat(scene.cluster.bucket().keys(Archive.TIMELINES)).isEmpty();
    }

    @Test
    void aMajorityThatIsOutOfReachIsNotReplacedEvenIfALossIsAccepted() {
        Scene scene = written(BROKERS, 0);
        StoppedCluster stopped = stopAllBut(scene, "metadata-2", "metadata-3");
        assertRefuses(scene, stopped, ANY_LOSS, "metadata-2, metadata-3 cannot be reached");
        start(scene, stopped);
        assertThat(scene.verify()).isEqualTo(1);
    }

    @Test
    void twoSilentBrokersHaveToBeStartedOrNamed() {
        Scene scene = written(BROKERS, 0);
        StoppedCluster stopped = stopAllBut(scene, "broker-1", "broker-2");
        assertRefuses(scene, stopped, ANY_LOSS, "broker-1, broker-2 may have acknowledged writes");
        Declarations named = new Declarations(Set.of("broker-1", "broker-2"), Set.of(), false);
        assertRefuses(scene, stopped, named, "shard 0: positions 0 and later", "--accept-loss");
    }

    @Test
    void aMisspeltNodeIsRefused() {
        Scene scene = written(BROKERS, 0);
        assertRefuses(
                scene, stopAllBut(scene), new Declarations(Set.of("broker1"), Set.of(), true), "no node named broker1");
    }

    @Test
    void oneBrokerThatIsNamedAsLostCostsNoWrite() {
        Scene scene = written(BROKERS, 0);
        scene.cluster.node("broker-3").kill();
        StoppedCluster stopped = stopAllBut(scene, "broker-3");
        assertThat(stopped.recover(new Declarations(Set.of("broker-3"), Set.of(), false))
                        .losses())
                .isEmpty();
        stopped.start();
        scene.clients.reconnect();
        assertThat(scene.call(0).await().position()).isEqualTo(1);
    }

    @Test
    void aResendAcrossARecoveryGetsItsFirstPosition() {
        Scene scene = written(BROKERS, 0);
        SimBucket.Rule stalled =
                scene.cluster.bucket().refuse(call -> call.key().startsWith(Archive.PREFIX));
        scene.switchTo(OBJECTS);
        Scene.Call call = scene.call(0);
        call.await();
        scene.cluster.reboot("writer-1");
        scene.switchTo(BROKERS);
        ClusterState lost = scene.cluster.state();
        StoppedCluster stopped = losing(scene, Role.METADATA);
        stalled.lift();
        assertThat(stopped.recover(NO_LOSS).version()).isLessThan(lost.version());
        start(scene, stopped);
        assertThat(call.await().position()).isEqualTo(1);
        assertThat(scene.open(0).id())
                .isGreaterThan(lost.shard(0).chain().open().id());
        assertThat(scene.cluster.state().order().version())
                .isGreaterThan(lost.order().version());
        assertThat(scene.verify()).isEqualTo(2);
    }

    @Test
    void theUnarchivedSegmentsOfAWriterThatIsNamedAsLostAreKept() {
        Scene scene = new Scene(1, BROKERS);
        scene.runMillis(3000);
        SimBucket.Rule stalled =
                scene.cluster.bucket().refuse(call -> call.key().startsWith(Archive.PREFIX));
        scene.switchTo(OBJECTS);
        scene.call(0).await();
        String owner = scene.owner(0);
        StoppedCluster stopped = losing(scene, Role.METADATA);
        stalled.lift();
        stopped.recover(new Declarations(Set.of(owner), Set.of(), false));
        start(scene, stopped);
        assertThat(scene.verify()).isEqualTo(1);
    }

    @Test
    void emptiedWitnessesThatAreNamedAsLostCostNoGap() {
        Scene scene = new Scene(1, BROKERS);
        scene.call(0).await();
        scene.runMillis(3000);
        StoppedCluster stopped = losing(scene, Role.METADATA, Role.WRITER);
        assertRefuses(scene, stopped, NO_LOSS, "writer-1", "are empty", "--lost");

        stopped.recover(new Declarations(Set.copyOf(scene.cluster.names(Role.WRITER)), Set.of(), false));
        start(scene, stopped);
        assertThat(scene.call(0).await().position()).isEqualTo(1);
    }

    @Test
    void manyShardsTakeWritesWithinAMinuteOfLosingEveryDisk() {
        Scene scene = new Scene(256, OBJECTS);
        scene.cluster.bucket().setSpeed(SimBucket.Speed.S3);
        Supplier<List<Ack>> writeToAll = () -> scene.world.await(Futures.all(scene.clients.allShards().stream()
                .map(shard -> scene.call(shard).send())
                .toList()));
        assertThat(writeToAll.get()).allMatch(ack -> ack.position() == 0);
        StoppedCluster stopped = losing(scene, Role.values());
        long lostNs = scene.world.nowNs();
        stopped.recover(ANY_LOSS);
        start(scene, stopped);
        assertThat(writeToAll.get()).hasSize(256).allMatch(ack -> ack.position() == 1 + Gap.AFTER_RECOVERY);
        assertThat(Duration.ofNanos(scene.world.nowNs() - lostNs)).isLessThan(Duration.ofMinutes(1));
    }

    @Test
    void aFallbackThatTheBucketNeverHeardOfLeavesAGap() {
        Scene scene = written(OBJECTS, 0);
        SimBucket.Rule outage = scene.cluster.bucket().refuse(call -> true);
        assertThat(scene.call(0).await().position()).isEqualTo(1);
        StoppedCluster stopped = losing(scene, Role.values());
        outage.lift();
        assertRefuses(scene, stopped, NO_LOSS, "if it had just moved to the brokers");
        stopped.recover(ANY_LOSS);
        start(scene, stopped);
        assertThat(scene.call(0).await().position()).isEqualTo(1 + Gap.AFTER_RECOVERY);
    }

    @Test
    void writesOnAnObjectLogThatTheArchiveNeverHeardOfLeaveAGap() {
        assertThat(nextPositionAfterLosingABackendOf(Role.OBJECT_LOG)).isEqualTo(1 + Gap.AFTER_RECOVERY);
    }

    @Test
    void writesOnBrokersThatTheArchiveNeverHeardOfLeaveAGap() {
        assertThat(nextPositionAfterLosingABackendOf(Role.BROKER)).isEqualTo(1 + Gap.AFTER_RECOVERY);
    }

    /** The backend is added while the archive stalls, and acknowledges position 1. */
    private static long nextPositionAfterLosingABackendOf(Role role) {
        Scene scene = written(BROKERS, 0);
        SimBucket.Rule stalled =
                scene.cluster.bucket().refuse(call -> call.key().startsWith(Archive.PREFIX));
        List<String> added =
                Stream.generate(() -> scene.cluster.add(role, "east")).limit(3).toList();
        scene.runMillis(3000);
        scene.switchTo("east");
        assertThat(scene.call(0).await().position()).isEqualTo(1);
        added.forEach(scene.cluster::turnOff);
        StoppedCluster stopped = losing(scene, Role.METADATA);
        stalled.lift();
        assertRefuses(scene, stopped, NO_LOSS, "while the archive could not be written");
        stopped.recover(ANY_LOSS);
        start(scene, stopped);
        return scene.open(0).start();
    }

    static Scene withShortRetentionAndAConsumer(String backend) {
        Scene scene = new Scene(1, new SimCluster.Shape(1, 3, 1, 1, 3, 1, 1, Duration.ofSeconds(5)), backend);
        new Http(scene.cluster, "shop").await("PUT /_log/consumers/audit", "");
        return scene;
    }

    static void writeAcrossSwitchesAndWait(Scene scene, String... backends) {
        for (String next : backends) {
            scene.call(0).await();
            scene.switchTo(next);
        }
        scene.call(0).await();
        scene.runMillis(20_000);
    }

    @Test
    void anOldSegmentThatTheBucketLacksDoesNotPassForCleanedUp() {
        Scene scene = withShortRetentionAndAConsumer(BROKERS);
        writeAcrossSwitchesAndWait(scene, OBJECTS, BROKERS);
        StoppedCluster stopped = losing(scene, Role.METADATA);
        SimBucket bucket = scene.cluster.bucket();
        Map<String, byte[]> whole = new TreeMap<>(bucket.objects());
        bucket.keys("log/").forEach(bucket::lose);
        stopped.recover(NO_LOSS);
        stopped.start();
        scene.clients.reconnect();
        scene.runMillis(20_000);
        assertThat(scene.shard(0).chain().head()).isZero();

        whole.forEach(bucket.objects()::putIfAbsent);
        assertThat(scene.call(0).await().position()).isEqualTo(3);
        assertThat(scene.shard(0).chain().head()).isZero();
    }

    @Test
    void aShardThatCannotFindItsWritesWaitsUntilTheirLossIsAccepted() {
        Scene scene = written(OBJECTS, 0);
        StoppedCluster stopped = losing(scene, Role.METADATA);
        scene.cluster.bucket().keys("log/").forEach(scene.cluster.bucket()::lose);
        assertThat(stopped.recover(NO_LOSS).gap()).isFalse();
        stopped.start();
        scene.clients.reconnect();
        scene.runMillis(20_000);
        assertThat(scene.shard(0).chain().isRebuilding()).isTrue();
        stopped = stopAllBut(scene);
        assertThat(stopped.recover(ANY_LOSS).losses())
                .singleElement()
                .asString()
                .contains("Shards [0]");
        start(scene, stopped);
        assertThat(scene.call(0).await().position()).isGreaterThanOrEqualTo(Gap.AFTER_RECOVERY);
    }

    @Test
    void nodesExposeABucketThatLacksTheEndOfItsArchive() {
        Scene scene = written(BROKERS, 0);
        SimBucket bucket = scene.cluster.bucket();
        Set<String> older = Set.copyOf(bucket.keys(Archive.PREFIX));
        scene.switchTo(OBJECTS);
        scene.runMillis(3000);
        StoppedCluster stopped = losing(scene, Role.METADATA);
        bucket.keys(Archive.PREFIX).stream().filter(key -> !older.contains(key)).forEach(bucket::lose);
        assertRefuses(scene, stopped, NO_LOSS, "lacks the end of the metadata's archive");
        assertThat(stopped.recover(ANY_LOSS).gap()).isTrue();
    }

    @Test
    void anIndexThatWasMadeDuringAnOutageOfTheBucketIsNotLostInSilence() {
        Scene scene = written(BROKERS, 2);
        SimBucket.Rule outage = scene.cluster.bucket().refuse(call -> true);
        new Http(scene.cluster, "shop").await("PUT /products", "");
        scene.runMillis(1000);
        StoppedCluster stopped = losing(scene, Role.METADATA);
        outage.lift();
        assertRefuses(scene, stopped, NO_LOSS, "while the archive could not be written");
        assertThat(stopped.recover(ANY_LOSS).gap()).isTrue();
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            PUT /_index_template/prices          | {"index_patterns":["prices*"]}
            PUT /_log/settings                   | {"compression":"false"}
            PUT /_log/settings                   | {"object_log":"thrifty"}
            PUT /_log/settings                   | {"zone_reads":"writers"}
            PUT /_log/backends/objects/_fallback | {"excluded":true}
            POST /_log/switch                    | {"to":"brokers"}
            """)
    void anOrderDuringAnOutageOfTheBucketIsNotLostInSilence(String route, String body) {
        Scene scene = written(route.endsWith("/switch") ? OBJECTS : BROKERS, 2);
        SimBucket.Rule outage = scene.cluster.bucket().refuse(call -> true);
        CompletableFuture<Http.Answer> answer = new CompletableFuture<>();
        new Http(scene.cluster, "shop").persist(route, body, answer::complete);
        assertThat(scene.world.await(answer).status()).isIn(200, 202);
        scene.runMillis(1000);
        StoppedCluster stopped = losing(scene, Role.METADATA);
        outage.lift();
        assertRefuses(scene, stopped, NO_LOSS, "while the archive could not be written");
    }

    @Test
    void oneMembersDiskMakesUpForSuchAnOutage() {
        Scene scene = written(BROKERS, 2);
        SimBucket.Rule outage = scene.cluster.bucket().refuse(call -> true);
        Http shop = new Http(scene.cluster, "shop");
        shop.await("PUT /products", "");
        scene.runMillis(1000);
        StoppedCluster stopped = stopAllBut(scene);
        List.of("metadata-1", "metadata-3").forEach(stopped::wipe);
        outage.lift();
        assertThat(stopped.recover(NO_LOSS).source()).isEqualTo("the disk of metadata-2");
        start(scene, stopped);
        assertThat(shop.await("GET /_mapping", "").has("products")).isTrue();
    }

    @ParameterizedTest
    @CsvSource({"true, OFF", "false, OFF", "true, REFUSED", "false, REFUSED", "true, MADE", "false, MADE"})
    void anIndexKeepsTheWritesOnObjectsOnlyIfTheyFollowedADeletionWhoseDropIsInAGap(
            boolean deletedFirst, BrokersCopy copy) {
        Scene scene = written(OBJECTS, 2);
        Runnable endFault = copy.arrange(
                scene.cluster,
                () -> scene.world.await(scene.clients.commit(SettingsCommand.Configure.archiving(false))));
        Http shop = new Http(scene.cluster, "shop");
        shop.await("PUT /products/_doc/deleted", "{}");
        scene.switchTo(BROKERS);
        if (deletedFirst) {
            shop.await("DELETE /products", "");
        }
        shop.await("PUT /products/_doc/lost", "{}");
        scene.switchTo(OBJECTS);
        shop.await("PUT /products/_doc/kept", "{}");
        if (!deletedFirst) {
            scene.switchTo(BROKERS);
            shop.await("DELETE /products", "");
        }

        endFault.run();
        recoverFromTheBucketAlone(scene);
        scene.runMillis(10_000);
        shop.await("PUT /products/_doc/new?refresh=true", "{}");

        long from = scene.cluster.state().shard(0).chain().gaps().getLast().to();
        assertThat(shop.await("GET /_log/shards/0/records?from=" + from, "").findValuesAsString("op"))
                .as("the log after the gaps")
                .contains("drop");
        assertThat(shop.await("GET /products/_search", "").at("/hits/hits").findValuesAsString("_id"))
                .containsExactlyInAnyOrderElementsOf(deletedFirst ? List.of("kept", "new") : List.of("new"));
        ApiClients.requireAgreement(shop, 0);
    }

    @Test
    void aGapAfterAWholeLogRepeatsNoDrop() {
        Scene scene = written(BROKERS, 1);
        Http shop = remakeAnIndex(scene);

        StoppedCluster stopped = losing(scene, Role.METADATA);
        assertThat(stopped.recover(ANY_LOSS).gap()).isTrue();
        start(scene, stopped);

        assertNoDropAfterTheGap(scene, shop);
    }

    @Test
    void aRecentDropThatHasOutlivedTheBrokersIsNotRepeated() {
        Scene scene = written(OBJECTS, 1);
        Http shop = remakeAnIndex(scene);

        recoverFromTheBucketAlone(scene);

        assertNoDropAfterTheGap(scene, shop);
    }

    @Test
    void norIsOneWhoseDeletionIsOffTheRecord() {
        Scene scene = written(OBJECTS, 1);
        Http shop = remakeAnIndex(scene);
        scene.world.runUntil(
                Duration.ofMinutes(30),
                "the sweep",
                () -> Deletion.all(scene.cluster.state()).isEmpty());
        scene.runMillis(3000);
        assertThat(scene.cluster.state().values(Names.RETIRED)).isNotEmpty();

        recoverFromTheBucketAlone(scene);

        assertNoDropAfterTheGap(scene, shop);
    }

    @Test
    @KnownBug(id = "wrong-2270", failsWith = "the log after the gap")
    void norIsAnyIfTheBucketHasLostOtherObjects() {
        Scene scene = written(OBJECTS, 1);
        Http shop = remakeAnIndex(scene);

        StoppedCluster stopped = stopAllBut(scene);
        List.of("metadata-2", "metadata-3").forEach(stopped::wipe);
        scene.cluster.bucket().objects().keySet().removeIf(key -> key.startsWith("metadata/"));
        stopped.recover(ANY_LOSS);
        start(scene, stopped);

        assertNoDropAfterTheGap(scene, shop);
    }

    private static Http remakeAnIndex(Scene scene) {
        Http shop = new Http(scene.cluster, "shop");
        shop.await("PUT /products/_doc/deleted", "{}");
        shop.await("DELETE /products", "");
        shop.await("PUT /products/_doc/kept", "{}");
        scene.runMillis(3000);
        return shop;
    }

    private static void assertNoDropAfterTheGap(Scene scene, Http shop) {
        shop.await("PUT /products/_doc/new?refresh=true", "{}");
        assertThat(shop.await("GET /products/_search", "").at("/hits/hits").findValuesAsString("_id"))
                .containsExactlyInAnyOrder("kept", "new");
        long from = scene.cluster.state().shard(0).chain().gaps().getLast().to();
        assertThat(shop.await("GET /_log/shards/0/records?from=" + from, "").findValuesAsString("op"))
                .as("the log after the gap")
                .contains("upsert")
                .doesNotContain("drop");
    }

    @Test
    void aDeletionIsOnRecordUntilASnapshotHasItsDrop() {
        Scene scene = written(BROKERS, 1);
        SimBucket.Rule stalled =
                scene.cluster.bucket().refuse(call -> call.key().startsWith(SnapshotPointers.PREFIX));
        Http shop = new Http(scene.cluster, "shop");
        shop.await("PUT /products", "");
        shop.await("DELETE /products", "");

        scene.runMillis(100_000);
        assertThat(Deletion.all(scene.cluster.state())).hasSize(1);

        stalled.lift();
        shop.await("PUT /_log/settings", "{\"retention\":\"5s\"}");
        scene.runMillis(60_000);
        assertThat(Deletion.all(scene.cluster.state())).isEmpty();
    }

    @Test
    void aConsumersLagLeavesOutAGap() {
        Scene scene = written(OBJECTS, 1);
        Http shop = new Http(scene.cluster, "shop");
        shop.await("PUT /_log/consumers/audit", "");
        scene.runMillis(3000);

        recoverFromTheBucketAlone(scene);
        scene.call(0).await();

        assertThat(shop.await("GET /_log/consumers", "").findValuesAsString("lag"))
                .containsOnly("2");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            PUT /_log/consumers/other        | ''
            DELETE /_log/consumers/audit     | ''
            PUT /_log/consumers/audit/_owner | {"token":"reader"}
            PUT /_log/settings               | {"retention":"9h"}
            """)
    void aChangeOfConsumersOrSettingsThatWasJustAnsweredComesBack(String route, String body) {
        Scene scene = written(BROKERS, 1);
        Http shop = new Http(scene.cluster, "shop");
        shop.await("PUT /_log/consumers/audit", "");
        shop.await("PUT /_tokens/reader", "{\"rights\":[\"read\"]}");
        shop.await(route, body);
        ClusterState answered = scene.cluster.state();

        StoppedCluster stopped = losing(scene, Role.METADATA);
        stopped.recover(NO_LOSS);
        start(scene, stopped);

        for (String name : List.of("audit", "other")) {
            assertThat(scene.cluster.state().consumers().get(name))
                    .isEqualTo(answered.consumers().get(name));
        }
        assertThat(scene.cluster.state().settings()).isEqualTo(answered.settings());
    }

    private static void recoverFromTheBucketAlone(Scene scene) {
        StoppedCluster stopped = losing(scene, Role.values());
        stopped.recover(ANY_LOSS);
        start(scene, stopped);
    }

    @Test
    void aMemberThatReturnsWithTheOldTimelineGivesWay() {
        Scene scene = written(BROKERS, 0);
        SimDisk old = scene.cluster.node("metadata-1").disk();
        StoppedCluster stopped = losing(scene, Role.METADATA);
        stopped.recover(NO_LOSS);
        stopped.replaceDisk("metadata-1", old);
        start(scene, stopped);
        assertThat(scene.call(0).await().position()).isEqualTo(1);
        assertThat(scene.verify()).isEqualTo(2);
    }
}
