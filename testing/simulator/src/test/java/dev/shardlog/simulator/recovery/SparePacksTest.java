package dev.shardlog.simulator.recovery;

import static dev.shardlog.simulator.SimCluster.BROKERS;
import static dev.shardlog.simulator.SimCluster.OBJECTS;
import static dev.shardlog.simulator.recovery.ClusterRecoveryTest.ANY_LOSS;
import static dev.shardlog.simulator.recovery.ClusterRecoveryTest.NO_LOSS;
import static dev.shardlog.simulator.recovery.ClusterRecoveryTest.losing;
import static dev.shardlog.simulator.recovery.ClusterRecoveryTest.start;
import static org.assertj.core.api.Assertions.assertThat;

import dev.shardlog.archive.Archive;
import dev.shardlog.cluster.CopyCommand;
import dev.shardlog.cluster.Member;
import dev.shardlog.cluster.Role;
import dev.shardlog.cluster.SettingsCommand;
import dev.shardlog.cluster.SnapshotPointers;
import dev.shardlog.cluster.backends.StoredTails;
import dev.shardlog.cluster.client.Membership;
import dev.shardlog.log.Gap;
import dev.shardlog.loglet.Registry;
import dev.shardlog.objectlog.format.Keys;
import dev.shardlog.objectlog.service.ServiceMessages.SurveySpares;
import dev.shardlog.protocol.ProducerId;
import dev.shardlog.protocol.Write;
import dev.shardlog.runtime.Condition;
import dev.shardlog.simulator.ApiClients;
import dev.shardlog.simulator.Http;
import dev.shardlog.simulator.Scene;
import dev.shardlog.simulator.SimCluster;
import dev.shardlog.simulator.StoppedCluster;
import dev.shardlog.testkit.KnownBug;
import dev.shardlog.testkit.SimBucket;
import dev.shardlog.testkit.SimDisk;
import dev.shardlog.testkit.Wires;
import dev.shardlog.testkit.World;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The brokers' log is copied to the bucket, and a recovery that has lost the brokers goes on from there. */
@Tag("slow")
final class SparePacksTest {
    private static Scene archiving(Scene scene) {
        scene.runMillis(3000);
        return scene;
    }

    private static Scene written(String backend, int indexers) {
        return archiving(ClusterRecoveryTest.written(backend, indexers));
    }

    private static void write(Scene scene, int calls) {
        for (int call = 0; call < calls; call++) {
            scene.call(0).await();
        }
        scene.runMillis(4000);
    }

    private static void loseEveryDisk(Scene scene) {
        StoppedCluster stopped = losing(scene, Role.values());
        stopped.recover(ANY_LOSS);
        start(scene, stopped);
    }

    private static List<Long> gapStarts(Scene scene) {
        return scene.shard(0).chain().gaps().stream().map(Gap::from).toList();
    }

    private static long lagMillis(Scene scene) {
        return scene.cluster.condition("object-log-1").figures().getOrDefault(Condition.LOG_ARCHIVE_LAG_MILLIS, -1L);
    }

    @Test
    void documentsThatNoSnapshotHasComeBack() {
        Scene scene = written(BROKERS, 2);
        SimBucket.Rule stalled =
                scene.cluster.bucket().refuse(call -> call.key().startsWith(SnapshotPointers.PREFIX));
        Http shop = new Http(scene.cluster, "shop");
        shop.await("PUT /products/_doc/before", "{}");
        scene.switchTo(OBJECTS);
        shop.await("PUT /products/_doc/between", "{}");
        scene.switchTo(BROKERS);
        shop.await("PUT /products/_doc/after", "{}");
        scene.runMillis(4000);

        StoppedCluster stopped = losing(scene, Role.values());
        stalled.lift();
        stopped.recover(ANY_LOSS);
        start(scene, stopped);

        shop.await("POST /_refresh", "");
        assertThat(shop.await("GET /products/_search", "").at("/hits/hits").findValuesAsString("_id"))
                .containsExactlyInAnyOrder("before", "between", "after");
        ApiClients.requireAgreement(shop, 0);
    }

    @Test
    void aDrainToBrokersTakesNoHistoryOutOfTheBucket() {
        Scene scene = written(OBJECTS, 0);
        scene.switchTo(BROKERS);
        SimBucket.Rule refused =
                scene.cluster.bucket().refuse(call -> call.key().startsWith(Keys.SPARES));
        drainToBrokers(scene);
        scene.runMillis(10_000);
        assertThat(scene.cluster.state().isInUse(OBJECTS)).isTrue();
        assertThat(scene.cluster.trouble().toString()).contains("unless archive=off");

        refused.lift();
        scene.until("the copy's adoption", () -> !scene.cluster.state().isInUse(OBJECTS));
        refused = scene.cluster.bucket().refuse(call -> call.key().startsWith(Keys.SPARES));
        scene.runMillis(10_000);
        StoppedCluster stopped = losing(scene, Role.values());
        refused.lift();
        stopped.recover(ANY_LOSS);
        start(scene, stopped);

        assertThat(scene.shard(0).chain().head()).isZero();
        assertThat(gapStarts(scene)).containsExactly(1L);
    }

    /** A member that only reports its room stands in for the bundled store. */
    private static Membership storeIn(Scene scene) {
        SimCluster.Running process = scene.cluster.attach("store");
        return new Membership(
                process.node(),
                process.metadata(),
                new Member("store", Role.OBJECT_STORE, "a", "", process.node().address(), "", 0, Registry.Liveness.UP));
    }

    @Test
    void aDrainBeginsNoMoreCopiesThanFitInTheStore() {
        Scene scene = new Scene(1, new SimCluster.Shape(4, 3, 1, 1, 3, 1, 1, Duration.ofHours(1)), OBJECTS);
        scene.cluster.state().shardNumbers().forEach(shard -> scene.call(shard).await());
        archiving(scene).switchTo(BROKERS);
        long all = scene.cluster.state().endedBytesOn(OBJECTS);
        Membership store = storeIn(scene);
        store.report(new Condition("", Map.of(Condition.FREE_BYTES, all / 8, Condition.STORED_BYTES, 10L << 30)));
        scene.runMillis(15_000);
        drainToBrokers(scene);
        scene.runMillis(10_000);
        assertThat(copiesBegun(scene)).as("with room for half a segment").isZero();
        assertThat(scene.cluster.trouble().toString()).contains("room in the bundled store");

        store.report(new Condition("", Map.of(Condition.FREE_BYTES, all * 3 / 8, Condition.STORED_BYTES, 10L << 30)));
        scene.runMillis(4000);
        assertThat(copiesBegun(scene)).as("with room for one and a half").isOne();
        scene.until("the drain", () -> !scene.cluster.state().isInUse(OBJECTS));
        assertThat(scene.verify()).isEqualTo(4);
    }

    @Test
    void aDrainWithRoomForOneOfFourSegmentsUsesWhatEachFrees() {
        assertDrainsWithRoomFor(1.5);
    }

    @Test
    @KnownBug(id = "hang-721", failsWith = "room in the bundled store")
    void aDrainWithRoomForHalfASegmentEnds() {
        assertDrainsWithRoomFor(0.5);
    }

    private static void assertDrainsWithRoomFor(double segments) {
        Scene scene = new Scene(1, new SimCluster.Shape(4, 3, 1, 1, 3, 1, 0, Duration.ofHours(1)), OBJECTS);
        int segmentBytes = 400 << 10;
        for (int shard : scene.clients.allShards()) {
            List<Write> large = List.of(scene.history.newWrite(0, scene.clients.idIn(shard), segmentBytes));
            scene.world.await(
                    scene.router.appendNumbered(ProducerId.issue(scene.app), 1, large, Duration.ofSeconds(10)));
        }
        archiving(scene).switchTo(BROKERS);
        SimBucket bucket = scene.cluster.bucket();
        long capacity = bucket.storedBytes() + (long) (segments * segmentBytes);
        bucket.setCapacity(capacity);
        Membership store = storeIn(scene);
        scene.app.every(
                Duration.ofSeconds(1),
                () -> store.report(new Condition(
                        "",
                        Map.of(
                                Condition.FREE_BYTES,
                                Math.max(0, capacity - bucket.storedBytes()),
                                Condition.STORED_BYTES,
                                bucket.storedBytes()))));
        scene.runMillis(15_000);
        drainToBrokers(scene);
        scene.runMillis(60_000);
        assertThat(scene.cluster.state().isInUse(OBJECTS))
                .as("still draining: %s", scene.cluster.trouble())
                .isFalse();
    }

    private static long copiesBegun(Scene scene) {
        return scene.cluster.state().shards().stream()
                .filter(shard -> shard.chain().copies() > 0)
                .count();
    }

    @Test
    void aDrainLeavesAStoreThatIsNearlyFull() {
        Scene scene = written(OBJECTS, 0);
        scene.switchTo(BROKERS);
        Membership store = storeIn(scene);
        store.report(new Condition("", Map.of(Condition.FREE_BYTES, 0L, Condition.STORED_BYTES, 10L << 30)));
        scene.runMillis(15_000);
        drainToBrokers(scene);
        scene.runMillis(10_000);
        assertThat(scene.cluster.state().isInUse(OBJECTS))
                .as("what is left is for cleanup")
                .isTrue();

        store.report(new Condition("", Map.of(Condition.FREE_BYTES, 1L << 30, Condition.STORED_BYTES, 9L << 30)));
        scene.until("the drain", () -> !scene.cluster.state().isInUse(OBJECTS));
        assertThat(scene.verify()).isOne();
    }

    @Test
    void afterTheLossOfEveryDiskAllWritesWaitForTheLastShardAndThenGoOn() {
        Scene scene = new Scene(1, new SimCluster.Shape(2, 3, 1, 1, 3, 1, 1, Duration.ofHours(1)), BROKERS);
        scene.call(1).await();
        write(scene, 1);
        StoppedCluster stopped = losing(archiving(scene), Role.values());
        stopped.recover(ANY_LOSS);
        SimBucket.Rule unreadable =
                scene.cluster.bucket().refuse(call -> call.key().startsWith(Keys.packs(Keys.SPARES, 1)));
        stopped.start();
        scene.clients.reconnect();
        scene.until("the other shard's rebuild", () -> !scene.shard(0).chain().isRebuilding());
        var held = scene.call(0).attempt(Duration.ofSeconds(10));
        scene.runMillis(15_000);
        assertThat(scene.shard(1).chain().isRebuilding()).isTrue();
        assertThat(scene.shard(0).chain().isRebuilding()).isFalse();
        assertThat(held).isCompletedExceptionally();

        unreadable.lift();
        assertThat(scene.call(0).await().position()).isPositive();
    }

    private static void drainToBrokers(Scene scene) {
        scene.world.await(scene.clients.commit(new CopyCommand.StartDrain(OBJECTS, BROKERS, 1 << 20)));
    }

    @Test
    void historyThatWasDrainedWhileTheArchiveWasOffIsArchivedAfterwards() {
        Scene scene = ClusterRecoveryTest.written(OBJECTS, 0);
        scene.world.await(scene.clients.commit(SettingsCommand.Configure.archiving(false)));
        scene.switchTo(BROKERS);
        drainToBrokers(scene);
        scene.until(
                "the drain's end", () -> scene.cluster.state().backend(OBJECTS).drain() == null);
        scene.world.await(scene.clients.commit(SettingsCommand.Configure.archiving(true)));
        write(scene, 2);
        loseEveryDisk(scene);

        assertThat(scene.shard(0).chain().head()).isZero();
        assertThat(gapStarts(scene)).containsExactly(3L);
    }

    @Test
    void aResendGetsItsFirstPositionAfterTwoSuchLosses() {
        Scene scene = written(BROKERS, 0);
        Scene.Call call = scene.call(0);
        call.await();
        write(scene, 20);
        loseEveryDisk(scene);
        write(scene, 3);
        loseEveryDisk(scene);

        assertThat(gapStarts(scene)).containsExactly(22L, 25 + Gap.AFTER_RECOVERY);
        assertThat(call.await().position()).isEqualTo(1);
    }

    @Test
    void writesGoOnWhileTheBucketIsDownAndARestartedServiceCatchesUp() {
        Scene scene = written(BROKERS, 0);
        SimBucket.Rule outage = scene.cluster.bucket().refuse(call -> true);
        write(scene, 10);
        scene.runMillis(20_000);
        assertThat(lagMillis(scene)).isGreaterThan(23_000);

        scene.cluster.reboot("object-log-1");
        outage.lift();
        scene.runMillis(20_000);
        assertThat(lagMillis(scene)).isBetween(0L, 2000L);
        loseEveryDisk(scene);
        assertThat(gapStarts(scene)).containsExactly(11L);
    }

    @Test
    void anOldBrokersShorterCopyDoesNotCountInThisRecoveryOrTheNext() {
        Scene scene = written(BROKERS, 0);
        SimDisk old = scene.cluster.node("broker-1").disk().copy();
        write(scene, 5);
        StoppedCluster stopped = losing(scene, Role.METADATA, Role.BROKER);
        stopped.replaceDisk("broker-1", old);
        stopped.recover(ANY_LOSS);
        start(scene, stopped);
        assertThat(gapStarts(scene)).containsExactly(6L);
        write(scene, 1);

        stopped = losing(scene, Role.METADATA);
        stopped.recover(NO_LOSS);
        start(scene, stopped);
        assertThat(gapStarts(scene)).containsExactly(6L);
        assertThat(scene.shard(0).chain().segments().getFirst().backend()).isEqualTo(OBJECTS);
    }

    @Test
    void writesThatWereTakenWithoutTheMetadataAreCopiedToo() {
        Scene scene = written(BROKERS, 0);
        scene.cluster
                .names(Role.METADATA)
                .forEach(member -> scene.cluster.node(member).kill());
        write(scene, 5);
        loseEveryDisk(scene);
        assertThat(gapStarts(scene)).containsExactly(6L);
    }

    @Test
    void theLagGrowsWhileNobodySaysHowFarTheLogHasCome() {
        Scene scene = written(BROKERS, 0);
        var silence = scene.world
                .wires()
                .drop(message -> message.request() instanceof StoredTails.Vouch
                        || message.request() instanceof StoredTails.AskMark);
        write(scene, 1);
        scene.runMillis(20_000);
        assertThat(lagMillis(scene)).isGreaterThan(23_000);
        silence.lift();
        scene.runMillis(5000);
        assertThat(lagMillis(scene)).isBetween(0L, 2000L);
    }

    @Test
    void aMissingPackEndsWhatComesBackOfItsSegment() {
        Scene scene = written(BROKERS, 0);
        SimBucket bucket = scene.cluster.bucket();
        List<String> earlier = bucket.keys(Keys.SPARES);
        write(scene, 1);
        List<String> middle = bucket.keys(Keys.SPARES).stream()
                .filter(key -> !earlier.contains(key))
                .toList();
        write(scene, 1);
        middle.forEach(bucket::lose);

        loseEveryDisk(scene);
        assertThat(gapStarts(scene)).containsExactly(1L);
    }

    @Test
    void nothingIsCopiedWhileTheArchiveIsOff() {
        Scene scene = written(BROKERS, 0);
        scene.world.await(scene.clients.commit(SettingsCommand.Configure.archiving(false)));
        write(scene, 0);
        write(scene, 5);
        assertThat(lagMillis(scene)).isEqualTo(-1);

        loseEveryDisk(scene);
        assertThat(gapStarts(scene)).containsExactly(1L);
    }

    @Test
    void packsGoWithTheirSegmentsEvenAfterTheArchiveIsTurnedOff() {
        Scene scene = new Scene(1, new SimCluster.Shape(1, 3, 1, 1, 3, 1, 0, Duration.ofSeconds(5)), BROKERS);
        write(archiving(scene), 5);
        assertThat(scene.cluster.bucket().keys(Keys.SPARES)).isNotEmpty();
        String name = scene.cluster.bucket().keys(Keys.PACK_NAMES).getFirst();

        scene.world.await(scene.clients.commit(SettingsCommand.Configure.archiving(false)));
        scene.cluster.reboot("object-log-1");
        scene.switchTo(OBJECTS);
        scene.allowCleanup();
        scene.until("cleanup", () -> scene.cluster.bucket().keys(Keys.SPARES).isEmpty());
        scene.until(
                "their names go too", () -> scene.cluster.bucket().keys(name).isEmpty());
    }

    @Test
    void packsThatTheBucketListsLateComeBackToo() {
        Scene scene = written(BROKERS, 0);
        scene.cluster.bucket().setListingLag(Duration.ofMinutes(2), Duration.ofMinutes(2));
        write(scene, 5);
        scene.cluster.bucket().setListingLag(Duration.ZERO, Duration.ZERO);
        scene.runMillis(70_000);

        StoppedCluster stopped = losing(scene, Role.values());
        stopped.recover(ANY_LOSS);
        stopped.start();
        scene.clients.reconnect();
        scene.runMillis(60_000);
        scene.cluster.awaitGreen();
        assertThat(gapStarts(scene)).as("where the recovered log ends").containsExactly(6L);
    }

    @Test
    void unlistedPacksOfASegmentThatTheMetadataLostComeBackAfterRestarts() {
        Scene scene = written(OBJECTS, 0);
        SimBucket bucket = scene.cluster.bucket();
        SimBucket.Rule stalled = bucket.refuse(call -> call.key().startsWith(Archive.PREFIX));
        bucket.setListingLag(Duration.ofMinutes(2), Duration.ofMinutes(2));
        scene.switchTo(BROKERS);
        write(scene, 5);
        bucket.setListingLag(Duration.ZERO, Duration.ZERO);

        StoppedCluster stopped = losing(scene, Role.values());
        stalled.lift();
        stopped.recover(ANY_LOSS);
        stopped.start();
        scene.clients.reconnect();
        for (int restart = 0; restart < 8; restart++) {
            scene.runMillis(5000);
            scene.cluster.reboot("object-log-1");
        }
        assertThat(surveyOfANewRun(scene)).as("before the pack is listed").isCompletedExceptionally();
        scene.runMillis(100_000);

        assertThat(gapStarts(scene)).containsExactly(6L);
    }

    /** The request reaches the service before the metadata does. */
    private static CompletableFuture<?> surveyOfANewRun(Scene scene) {
        Wires.Rule deaf = scene.world
                .wires()
                .hold(message ->
                        message.from().startsWith("metadata") && message.to().equals("object-log-1"));
        scene.cluster.reboot("object-log-1");
        CompletableFuture<?> survey = scene.app
                .network()
                .call(World.addressOf("object-log-1"), new SurveySpares(0, List.of()), Duration.ofSeconds(5));
        scene.runMillis(50);
        deaf.lift();
        scene.until("its answer", survey::isDone);
        return survey;
    }

    @Test
    void aLastPackThatIsDamagedCostsOnlyWhatItLacks() {
        Scene scene = written(BROKERS, 0);
        SimBucket bucket = scene.cluster.bucket();
        write(scene, 5);
        String last = bucket.keys(Keys.SPARES).getLast();
        bucket.damage(last, bucket.objects().get(last).length - 1);

        loseEveryDisk(scene);

        assertThat(gapStarts(scene)).containsExactly(5L);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aPackThatWasDamagedOnArrivalIsMadeAgainWhileTheBrokersHaveItsWrites(boolean itsServiceRestarts) {
        Scene scene = written(BROKERS, 0);
        SimBucket bucket = scene.cluster.bucket();
        List<String> earlier = bucket.keys(Keys.SPARES);
        SimBucket.Rule unconfirmed = bucket.holdReplies(
                call -> call.verb() == SimBucket.Verb.PUT && call.key().startsWith(Keys.SPARES));
        scene.call(0).await();
        scene.until("its pack", () -> !earlier.containsAll(bucket.keys(Keys.SPARES)));
        bucket.keys(Keys.SPARES).stream()
                .filter(key -> !earlier.contains(key))
                .forEach(key -> bucket.replace(key, new byte[bucket.objects().get(key).length]));
        if (itsServiceRestarts) {
            scene.cluster.reboot("object-log-1");
        }
        unconfirmed.lift();
        scene.runMillis(70_000);

        StoppedCluster stopped = losing(scene, Role.values());
        stopped.recover(ANY_LOSS);
        stopped.start();
        scene.clients.reconnect();
        scene.runMillis(30_000);
        assertThat(gapStarts(scene))
                .as(
                        "the writer waits for %s",
                        scene.cluster.condition("writer-1").waitingFor())
                .containsExactly(2L);
    }
}
