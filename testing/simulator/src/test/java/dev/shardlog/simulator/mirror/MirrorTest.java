package dev.shardlog.simulator.mirror;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.shardlog.client.ProducerOptions;
import dev.shardlog.cluster.CopyCommand;
import dev.shardlog.cluster.Mirror;
import dev.shardlog.cluster.MirrorMark;
import dev.shardlog.cluster.MirrorProgress;
import dev.shardlog.cluster.Role;
import dev.shardlog.cluster.SettingsCommand;
import dev.shardlog.log.Gap;
import dev.shardlog.objectlog.format.Keys;
import dev.shardlog.recovery.Declarations;
import dev.shardlog.recovery.MirrorPromotion;
import dev.shardlog.simulator.Clients;
import dev.shardlog.simulator.Scene;
import dev.shardlog.simulator.SimCluster;
import dev.shardlog.simulator.SimCluster.Shape;
import dev.shardlog.simulator.SimMirror;
import dev.shardlog.simulator.StoppedCluster;
import dev.shardlog.testkit.SimBucket;
import dev.shardlog.testkit.SimBucket.Verb;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The mirror of a plain log, while its bucket, its keeper or the cluster is in trouble. */
@Tag("slow")
class MirrorTest {
    private static final Shape SHAPE = new Shape(2, 3, 1, 2, 3, 2);

    private final Scene scene = new Scene(1, SHAPE, SimCluster.BROKERS);
    private final SimBucket other = scene.cluster.otherBucket();
    private final SimMirror mirror = new SimMirror(scene.cluster, scene.history);

    private void write(int rounds) {
        for (int round = 0; round < rounds; round++) {
            scene.call(0).await();
            scene.call(1).await();
            scene.runMillis(1000);
        }
    }

    /** Each switch ends every shard's segment. */
    private void writeThereAndBack() {
        write(2);
        scene.switchTo(SimCluster.OBJECTS);
        write(2);
        scene.switchTo(SimCluster.BROKERS);
    }

    private MirrorPromotion.Result promoteAndCheck() {
        MirrorPromotion.Result promotion = mirror.promote(SHAPE, SimCluster.BROKERS);
        mirror.start(SHAPE, promotion);
        return promotion;
    }

    private void assertHasEveryWrite() {
        mirror.awaitWhole();
        MirrorMark mark = promoteAndCheck().mark();
        assertThat(List.of(mark.endOf(0), mark.endOf(1)))
                .containsExactly(scene.history.ackedUntil(0), scene.history.ackedUntil(1));
    }

    private List<String> packs() {
        return other.keys(mirror.folder() + "/" + Keys.SPARES);
    }

    private long lagMillis() {
        return (scene.app.wallMicros() - mirror.progress().wholeAsOfMicros()) / 1000;
    }

    @Test
    void itStaysWithinFiveSecondsOnEitherBackendAndWithoutTheArchive() {
        other.setSpeed(SimBucket.Speed.S3);
        scene.cluster.bucket().setSpeed(SimBucket.Speed.S3);
        scene.world.await(scene.clients.commit(SettingsCommand.Configure.archiving(false)));
        mirror.awaitWhole();
        for (String backend : List.of(SimCluster.OBJECTS, SimCluster.BROKERS)) {
            scene.switchTo(backend);
            for (int round = 0; round < 100; round++) {
                scene.call(round % 2).await();
                scene.runMillis(200);
                assertThat(lagMillis()).isLessThan(5000);
            }
        }
        assertHasEveryWrite();
    }

    @Test
    void itGoesOnWhileTheClustersOwnBucketIsDown() {
        mirror.awaitWhole();
        scene.cluster.bucket().refuse(call -> true);
        write(30);
        assertHasEveryWrite();
    }

    @Test
    void aDeadMirrorDelaysNoWriteAndHoldsCleanupOnlyToItsLimit() {
        scene.allowCleanup();
        write(2);
        mirror.awaitWhole();
        long mirrored = scene.history.ackedUntil(0);
        SimBucket.Rule outage = other.refuse(call -> true);
        writeThereAndBack();
        long beforeNs = scene.world.nowNs();
        scene.call(0).await();
        assertThat(Duration.ofNanos(scene.world.nowNs() - beforeNs)).isLessThan(Duration.ofMillis(50));

        scene.world.runFor(MirrorProgress.LONGEST_HOLD.minusMinutes(3));
        assertThat(scene.shard(0).chain().head()).isLessThanOrEqualTo(mirrored);
        assertThat(scene.cluster.condition("object-log-1").problems()).anyMatch(words -> words.contains("mirror"));
        scene.world.runFor(Duration.ofMinutes(5));
        assertThat(scene.shard(0).chain().head()).isGreaterThan(mirrored);
        assertThat(mirror.progress().holdsCleanup(scene.cluster.state())).isFalse();

        outage.lift();
        assertHasEveryWrite();
    }

    @Test
    void anotherServiceGoesOnIfTheKeeperCannotReachTheMirror() {
        mirror.awaitWhole();
        String keeper = mirror.progress().claim().node();
        other.hold(call -> call.node().equals(keeper));
        write(3);
        assertHasEveryWrite();
    }

    @Test
    void busyShardsAreDealtAmongTheServicesAndTakenBackFromOneThatFails() {
        mirror.awaitWhole();
        String keeper = mirror.progress().claim().node();
        Set<String> packers = new TreeSet<>();
        other.hold(call -> {
            if (call.verb() == Verb.PUT && call.key().startsWith(Keys.SPARES)) {
                packers.add(call.node());
            }
            return false;
        });
        scene.clients.pipeline(Duration.ofMillis(10), ProducerOptions.DEFAULT);
        scene.runMillis(8000);
        assertThat(packers).containsExactlyElementsOf(scene.cluster.names(Role.OBJECT_LOG));

        other.refuse(call -> !call.node().equals(keeper) && packers.contains(call.node()));
        scene.runMillis(6000);
        assertThat(lagMillis()).isLessThan(5000);
        scene.clients.finish();
        assertHasEveryWrite();
    }

    @Test
    void whatCleanupTakesGoesFromTheMirrorToo() {
        writeThereAndBack();
        mirror.awaitWhole();
        List<String> early = packs();
        scene.allowCleanup();
        writeThereAndBack();
        scene.world.runFor(Duration.ofMinutes(2));

        assertThat(early).isNotEmpty();
        assertThat(packs()).doesNotContainAnyElementsOf(early);
        assertThat(other.keys(mirror.folder() + "/mirror/")).hasSizeLessThan(30);
        assertHasEveryWrite();
    }

    @Test
    void theSmallPacksOfAnEndedSegmentAreJoined() {
        scene.world.await(scene.clients.commit(
                new SettingsCommand.Configure(null, Duration.ofHours(1).toMillis())));
        write(90);
        assertThat(packs()).hasSizeGreaterThan(50);
        scene.switchTo(SimCluster.OBJECTS);
        scene.world.runFor(Duration.ofMinutes(6));

        assertThat(packs()).hasSizeLessThan(20);
        assertHasEveryWrite();
    }

    @Test
    void whatTheOldClusterStoresOrDeletesAfterThePromotionDoesNotCount() {
        scene.allowCleanup();
        writeThereAndBack();
        mirror.awaitWhole();
        SimBucket.Rule deletes =
                other.hold(call -> call.verb() == Verb.DELETE && call.key().startsWith(Keys.SPARES));
        while (deletes.hits() == 0) {
            writeThereAndBack();
        }
        SimBucket.Rule marks =
                other.hold(call -> call.verb() == Verb.PUT && call.key().startsWith("mirror/metadata/"));
        scene.call(0).await();
        scene.until("a mark to be on its way", () -> marks.hits() > 0);
        MirrorPromotion.Result promotion = mirror.promote(SHAPE, SimCluster.OBJECTS);
        List<String> fenced = packs();
        marks.lift();
        scene.until("the fence to be found", () -> mirror.progress().promoted());
        writeThereAndBack();
        scene.world.runFor(Duration.ofMinutes(3));
        assertThat(packs()).isEqualTo(fenced);
        deletes.lift();
        scene.runMillis(1000);

        assertThat(promotion.mark().endOf(0)).isLessThan(scene.history.ackedUntil(0));
        mirror.start(SHAPE, promotion);
    }

    @Test
    void aPromotedMirrorIsNeverTakenUpAgain() {
        mirror.awaitWhole();
        String first = mirror.folder();
        mirror.promote(SHAPE, SimCluster.BROKERS);
        mirror.turnOn();

        assertThat(mirror.folder()).isNotEqualTo(first);
        write(2);
        assertHasEveryWrite();
    }

    @Test
    void aNewOneIsBegunAlthoughTheDrillsFolderHasBeenDeleted() {
        mirror.awaitWhole();
        mirror.promote(SHAPE, SimCluster.BROKERS);
        scene.until("the fence to be found", () -> mirror.progress().promoted());
        other.keys(mirror.folder() + "/").forEach(other::lose);
        mirror.turnOn();

        write(2);
        assertThat(mirror.progress().promoted()).isFalse();
        assertHasEveryWrite();
    }

    @Test
    void oneThatWasTurnedOffGoesOnWhereItWas() {
        write(2);
        mirror.awaitWhole();
        scene.world.await(scene.clients.commit(Mirror.turnOff(scene.cluster.state())));
        scene.runMillis(2000);
        List<String> kept = packs();
        long puts = other.count(Verb.PUT);
        write(5);
        assertThat(other.count(Verb.PUT)).isEqualTo(puts);

        mirror.turnOn();
        assertThat(mirror.progress().wholeAsOfMicros()).isZero();
        mirror.awaitWhole();
        assertThat(packs())
                .containsAll(kept)
                .map(key -> Keys.parsePack(key.substring(key.indexOf('/') + 1)).orElseThrow())
                .map(pack -> pack.first() + " from " + pack.offset())
                .doesNotHaveDuplicates();
        assertHasEveryWrite();
    }

    @Test
    void anEmptiedBucketVoidsTheLagAndIsFilledAgain() {
        writeThereAndBack();
        mirror.awaitWhole();
        other.objects().clear();
        scene.world.runUntil(
                Duration.ofSeconds(4), "a void lag", () -> mirror.progress().wholeAsOfMicros() == 0);
        assertHasEveryWrite();
    }

    @Test
    void aLostPackIsCopiedAgain() {
        writeThereAndBack();
        mirror.awaitWhole();
        other.lose(packs().getFirst());
        scene.world.runUntil(
                Duration.ofMinutes(3), "a void lag", () -> mirror.progress().wholeAsOfMicros() == 0);
        assertHasEveryWrite();
    }

    @Test
    void aPromotionNamesWhatTheBucketHasLost() {
        writeThereAndBack();
        mirror.awaitWhole();
        other.lose(packs().getFirst());

        assertThatThrownBy(() -> mirror.promote(SHAPE, SimCluster.BROKERS))
                .hasMessageContainingAll("from position 0 of shard 0", "--accept-loss");
    }

    private void rot(String key) {
        other.damage(key, other.objects().get(key).length - 1);
    }

    private void awaitVoidLag() {
        scene.world.runUntil(
                Duration.ofMinutes(3), "a void lag", () -> mirror.progress().wholeAsOfMicros() == 0);
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void aPackThatRotsOrIsNoLongerServedIsCopiedAgain(boolean rots) {
        writeThereAndBack();
        mirror.awaitWhole();
        String pack = packs().getFirst();
        if (rots) {
            rot(pack);
        } else {
            other.refuse(call -> call.verb() == Verb.GET
                    && pack.endsWith(call.key())
                    && !call.node().equals("promote"));
        }
        awaitVoidLag();
        assertHasEveryWrite();
    }

    @Test
    void aPackThatRottedWhileTheMirrorWasOffDoesNotCount() {
        write(8);
        mirror.awaitWhole();
        scene.world.await(scene.clients.commit(Mirror.turnOff(scene.cluster.state())));
        scene.runMillis(2000);
        rot(packs().getFirst());
        mirror.turnOn();
        assertHasEveryWrite();
    }

    @Test
    void aPromotionNamesAPackThatHasRottedAndCanLeaveAGapForIt() {
        writeThereAndBack();
        mirror.awaitWhole();
        rot(packs().getFirst());

        assertThatThrownBy(() -> mirror.promote(SHAPE, SimCluster.BROKERS))
                .hasMessageContainingAll("of shard 0", "--accept-loss");
        mirror.start(SHAPE, mirror.promote(SHAPE, SimCluster.BROKERS, true));
    }

    @ParameterizedTest
    @ValueSource(ints = {55, 150})
    void aPromotionGivesUpNothingThatIsListedLate(int seconds) {
        write(2);
        mirror.awaitWhole();
        other.setListingLag(Duration.ofSeconds(seconds), Duration.ofSeconds(seconds));
        write(2);
        mirror.awaitWhole();

        MirrorPromotion.Result promotion = mirror.promote(SHAPE, SimCluster.BROKERS, true);
        assertThat(promotion.lacking()).isEmpty();
        assertThat(promotion.mark().endOf(0)).isEqualTo(scene.history.ackedUntil(0));
    }

    @Test
    void aRuleThatTheBucketGetsLaterVoidsTheLagUntilItIsRemoved() {
        write(2);
        mirror.awaitWhole();
        other.setSilentRule("rule 'save' moves objects to GLACIER");
        scene.runMillis(45_000);
        assertThat(mirror.progress().wholeAsOfMicros()).isZero();
        assertThat(problems()).anyMatch(words -> words.contains("mirror") && words.contains("GLACIER"));

        other.setSilentRule(null);
        mirror.awaitWhole();
        scene.runMillis(5000);
        assertThat(problems()).isEmpty();
    }

    private List<String> problems() {
        return scene.cluster.names(Role.OBJECT_LOG).stream()
                .flatMap(name -> scene.cluster.condition(name).problems().stream())
                .toList();
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 20})
    void anEndpointThatWasDownIsUsedOnceItIsBack(int secondsWithBoth) {
        other.setEndpoints(2, Set.of(1));
        for (int turn = 0; turn < 2; turn++) {
            scene.cluster.names(Role.OBJECT_LOG).forEach(scene.cluster::reboot);
            mirror.awaitWhole();
        }
        other.setEndpoints(2, Set.of());
        scene.world.runFor(Duration.ofSeconds(secondsWithBoth));
        other.setEndpoints(2, Set.of(0));
        scene.runMillis(9000);

        assertThat(lagMillis()).isLessThan(5000);
    }

    @Test
    void aPromotionGivesNoPositionThatTheOldClusterGaveAfterItsRecoveries() {
        write(2);
        mirror.awaitWhole();
        other.refuse(call -> !call.node().equals("promote"));
        scene.cluster.node("mirror-operator").kill();
        for (int recoveries = 0; recoveries < 2; recoveries++) {
            StoppedCluster stopped = new StoppedCluster(scene.cluster, scene.cluster.names());
            scene.cluster.names(Role.METADATA).forEach(stopped::wipe);
            assertThat(stopped.recover(new Declarations(Set.of(), Set.of(), true))
                            .gap())
                    .isTrue();
            stopped.start();
            scene.clients.reconnect();
            scene.world.runFor(Duration.ofSeconds(30));
        }
        long old = scene.open(0).start();

        assertThat(old).isGreaterThan(2 * Gap.AFTER_RECOVERY);
        assertThat(mirror.promote(SHAPE, SimCluster.BROKERS)
                        .first()
                        .shard(0)
                        .chain()
                        .open()
                        .start())
                .isGreaterThan(old + Gap.AFTER_RECOVERY);
    }

    @ParameterizedTest
    @ValueSource(strings = {"first", "last", "all"})
    void aLossThatIsAcceptedBecomesAGap(String which) {
        writeThereAndBack();
        write(2);
        mirror.awaitWhole();
        scene.cluster.keepOff(scene.cluster.names(Role.OBJECT_LOG));
        List<String> ofOneShard = other.keys(mirror.folder() + "/" + Keys.packs(Keys.SPARES, 0));
        (switch (which) {
                    case "first" -> List.of(ofOneShard.getFirst());
                    case "last" -> List.of(ofOneShard.getLast());
                    default -> ofOneShard;
                })
                .forEach(other::lose);

        MirrorPromotion.Result promotion = mirror.promote(SHAPE, SimCluster.BROKERS, true);
        assertThat(promotion.lacking()).isNotEmpty().allMatch(line -> line.endsWith("of shard 0"));
        assertThat(promotion.mark().endOf(1)).isEqualTo(scene.history.ackedUntil(1));
        mirror.start(SHAPE, promotion);
    }

    @Test
    void aMirrorThatWasNeverWholeIsNotFenced() {
        SimBucket.Rule outage = other.refuse(call -> call.key().startsWith(Keys.SPARES));
        scene.runMillis(10_000);
        assertThat(mirror.progress().wholeAsOfMicros()).isZero();
        assertThatThrownBy(() -> mirror.promote(SHAPE, SimCluster.BROKERS)).hasMessageContaining("has no mark");

        outage.lift();
        assertHasEveryWrite();
    }

    @Test
    void itGoesOnAfterARecoveryOfTheMetadata() {
        writeThereAndBack();
        mirror.awaitWhole();
        StoppedCluster stopped = new StoppedCluster(scene.cluster, scene.cluster.names());
        scene.cluster.names(Role.METADATA).forEach(stopped::wipe);
        scene.cluster.node("mirror-operator").kill();
        stopped.recover(new Declarations(Set.of(), Set.of(), false));
        stopped.start();
        scene.clients.reconnect();
        scene.cluster.awaitGreen();
        writeThereAndBack();

        assertHasEveryWrite();
    }

    @Test
    void aPromotedClusterDrainsWhatItInheritedToItsBrokers() {
        writeThereAndBack();
        mirror.awaitWhole();
        SimCluster promoted = mirror.start(SHAPE, mirror.promote(SHAPE, SimCluster.BROKERS));
        promoted.world()
                .await(new Clients(promoted)
                        .commit(new CopyCommand.StartDrain(SimCluster.OBJECTS, SimCluster.BROKERS, 1 << 20)));
        promoted.awaitGreen();
        assertThat(promoted.state().isInUse(SimCluster.OBJECTS)).isFalse();

        SimMirror back = new SimMirror(promoted, scene.history);
        back.awaitWhole();
        MirrorPromotion.Result home = back.promote(SHAPE, SimCluster.BROKERS);
        back.start(SHAPE, home);
        assertThat(home.mark().state().shards()).allMatch(shard -> shard.chain().head() == 0);
    }

    @Test
    void aPromotedClusterCanBeRecoveredAndMirroredBack() {
        writeThereAndBack();
        mirror.awaitWhole();
        SimCluster promoted = mirror.start(SHAPE, mirror.promote(SHAPE, SimCluster.BROKERS));
        StoppedCluster stopped = new StoppedCluster(promoted, promoted.names());
        promoted.node("mirror-checker").kill();
        promoted.names(Role.METADATA).forEach(stopped::wipe);
        assertThat(stopped.recover(new Declarations(Set.of(), Set.of(), false)).gap())
                .isFalse();
        stopped.start();
        promoted.awaitGreen();

        SimMirror back = new SimMirror(promoted, scene.history);
        back.awaitWhole();
        MirrorPromotion.Result home = back.promote(SHAPE, SimCluster.BROKERS);
        back.start(SHAPE, home);
        assertThat(home.mark().endOf(0)).isEqualTo(scene.history.ackedUntil(0) + Gap.AFTER_PROMOTION);
    }
}
