package dev.shardlog.broker;

import static dev.shardlog.broker.Scene.SEGMENT;
import static dev.shardlog.broker.Scene.between;
import static dev.shardlog.broker.Scene.sent;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.shardlog.broker.store.OffsetSet;
import dev.shardlog.loglet.Block;
import dev.shardlog.loglet.Loglet;
import dev.shardlog.loglet.Registry.Liveness;
import dev.shardlog.loglet.SegmentId;
import dev.shardlog.runtime.Failure;
import dev.shardlog.runtime.Futures;
import dev.shardlog.runtime.Request;
import dev.shardlog.testkit.SimDisk;
import dev.shardlog.testkit.TestAppender;
import dev.shardlog.testkit.Wires;
import dev.shardlog.testkit.World;
import java.time.Duration;
import java.util.Collections;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Seals and tails. The block called e is the one at offset 3. */
class BrokerSealTest {
    private final Scene scene = new Scene();
    private final TestAppender writer = scene.written(3);

    /** What a broker finds when it starts again. */
    enum Return {
        AFTER_POWER_LOSS,
        WITH_AN_OLD_DISK,
        WITH_AN_EMPTY_DISK
    }

    @Test
    @Tag("trap-1")
    void aBrokerThatDeniedABlockNeverConfirmsItLater() {
        Wires.Rule late = scene.appendExceptTo(writer, "AC");
        scene.holding("A", SEGMENT);
        scene.holding("B", SEGMENT);
        scene.wires.drop(between("S", "B"));
        assertThat(scene.world.await(scene.loglet("S", SEGMENT).findTail())).isEqualTo(3);

        late.lift();
        scene.await("the writer hears of the seal", () -> writer.broken() != null);
        assertThat(writer.broken().kind()).isEqualTo(Failure.Kind.SEALED);
        assertThat(writer.durable()).isEqualTo(3);
    }

    @Test
    @Tag("trap-2")
    void aBlockWhoseWriterSleptThroughItsQuorumLiesBelowTheTail() {
        scene.wires.drop(between("W", "C"));
        writer.appendBlocks(1);
        scene.world.runFor(Duration.ofNanos(40_000));
        scene.client("W").pause();
        scene.runMillis(20);
        assertThat(writer.durable()).isEqualTo(3);

        scene.wires.drop(between("S", "A"));
        assertThat(scene.recover("S")).isEqualTo(4);
        scene.client("W").resume();
        scene.await("the old answers arrive", writer::allDurable);
    }

    @Test
    @Tag("trap-2")
    void aSealAnswersForAnAppendThatIsAcceptedButNotYetSynced() {
        scene.brokers.names().forEach(name -> scene.brokers.disk(name).setMaxDelay(Duration.ofMillis(400)));
        writer.appendBlocks(1);
        scene.runMillis(1);
        CompletableFuture<Long> tail = scene.loglet("S", SEGMENT).findTail();
        scene.runMillis(2);
        assertThat(writer.durable()).isEqualTo(3);
        assertThat(tail).isNotDone();

        assertThat(scene.world.await(tail)).isEqualTo(4);
    }

    @Test
    @Tag("trap-3")
    void twoSealersMayFindDifferentTailsAndEitherCanWin() {
        scene.appendExceptTo(writer, "AB");
        scene.wires.drop(between("S", "C"));
        scene.wires.drop(between("T", "A"));
        assertThat(scene.recover("S")).isEqualTo(3);
        assertThat(scene.recover("T")).isEqualTo(4);

        assertThat(writer.durable()).isEqualTo(3);
        scene.assertReadable(writer, 4);
    }

    @Test
    @Tag("trap-4")
    void aBlockBeyondTheRecordedEndIsNeverRead() {
        scene.appendExceptTo(writer, "AB");
        scene.registry.end(SEGMENT, 3);
        assertThat(scene.holding("C", SEGMENT).held()).isEqualTo(OffsetSet.of(0, 4));
        scene.assertHolds("C", writer, 3);
    }

    @Test
    @Tag("trap-5")
    void aTailThatIncludesALoneCopySurvivesItsHolder() {
        scene.appendExceptTo(writer, "AB");
        scene.wires.drop(between("S", "A"));
        assertThat(scene.recover("S")).isEqualTo(4);

        scene.brokers.node("C").kill();
        scene.brokers.losePowerAndRestart("A");
        scene.brokers.losePowerAndRestart("B");
        scene.assertReadable(writer, 4);
    }

    @ParameterizedTest
    @EnumSource
    @Tag("trap-6")
    void aBrokerThatForgetsItsSealStillConfirmsNothing(Return how) {
        SimDisk old = scene.brokers.disk("B").copy();
        Wires.Rule unsealed = scene.wires.drop(between("S", "C"));
        assertThat(scene.recover("S")).isEqualTo(3);
        assertThat(unsealed.hits()).isPositive();
        switch (how) {
            case AFTER_POWER_LOSS -> scene.brokers.losePowerAndRestart("B");
            case WITH_AN_OLD_DISK -> scene.brokers.restart("B", old);
            case WITH_AN_EMPTY_DISK -> scene.brokers.restart("B", scene.brokers.emptyDisk());
        }
        scene.runMillis(100);

        writer.appendBlocks(1);
        scene.await("the writer gives up", () -> writer.broken() != null);
        scene.runMillis(100);
        assertThat(scene.holding("C", SEGMENT).held().contains(3)).isTrue();
        assertThat(writer.durable()).isEqualTo(3);
    }

    @ParameterizedTest
    @ValueSource(strings = {"wiped", "damaged", "damaged and restarted"})
    @Tag("trap-7")
    void recoveryWaitsForTheOnlySoundCopy(String fault) {
        scene.appendExceptTo(writer, "C");
        assertThat(writer.durable()).isEqualTo(4);
        Wires.Rule slow = scene.wires.isolate("A");
        if (fault.equals("wiped")) {
            scene.brokers.restart("B", scene.brokers.emptyDisk());
        } else {
            scene.damage("B", writer.sentBelow(4).getLast());
        }
        if (fault.equals("damaged and restarted")) {
            scene.brokers.losePowerAndRestart("B");
        }

        CompletableFuture<Long> tail = scene.startRecovery("S", SEGMENT);
        scene.runMillis(20_000);
        assertThat(tail).isNotDone();
        assertThat(scene.holding("B", SEGMENT).held().contains(3)).isFalse();
        assertThatThrownBy(() -> scene.world.await(scene.loglet("S", SEGMENT).findTail()))
                .hasMessageContaining("waits for A");

        slow.lift();
        assertThat(scene.world.await(tail)).isEqualTo(4);
        scene.assertReadable(writer, 4);
    }

    @Test
    void aLostBrokerIsNotWaitedFor() {
        scene.brokers.node("A").kill();
        scene.brokers.losePowerAndRestart("B");
        CompletableFuture<Long> tail = scene.startRecovery("S", SEGMENT);
        scene.runMillis(5000);
        assertThat(tail).isNotDone();

        scene.registry.judge("A", Liveness.LOST);
        assertThat(scene.world.await(tail)).isEqualTo(3);
    }

    @Test
    void aBlockDamagedOnBothOfItsBrokersIsUnknownAndNotAbsent() {
        scene.appendExceptTo(writer, "C");
        scene.damage("A", writer.sentBelow(4).getLast());
        scene.damage("B", writer.sentBelow(4).getLast());
        scene.runMillis(5000);

        assertThatThrownBy(() -> scene.world.await(scene.loglet("S", SEGMENT).findTail()))
                .hasMessageContaining("a sound copy of offset 3");
    }

    @Test
    @Tag("trap-9")
    void aWriterThatSleptThroughSealAndDeletionStoresNothing() {
        scene.registry.cutOff("W");
        scene.registry.end(SEGMENT, scene.recover("S"));
        scene.registry.trim(SEGMENT);
        scene.await("deletion", () -> scene.brokers.storedBytes() == 0);
        scene.runMillis(5000);

        writer.appendBlocks(1);
        scene.await("the writer hears of the seal", () -> writer.broken() != null);
        assertThat(writer.durable()).isEqualTo(3);
        assertThat(scene.brokers.storedBytes()).isZero();
    }

    @Test
    @Tag("trap-10")
    void aSecondSealerFinishesWhatADeadOneBegan() {
        Wires.Rule unsent = scene.wires.drop(between("S", "BC"));
        CompletableFuture<Long> first = scene.startRecovery("S", SEGMENT);
        scene.runMillis(10);
        scene.client("S").kill();
        assertThat(unsent.hits()).isEqualTo(2);
        assertThat(first).isNotDone();

        writer.appendBlocks(1);
        scene.await("B and C confirm", writer::allDurable);
        assertThat(scene.recover("T")).isEqualTo(4);
    }

    @Test
    @Tag("trap-10")
    void aSealPassesFullQueuesAndAHungBroker() {
        scene.brokers.node("A").pause();
        scene.brokers.disk("B").setMaxDelay(Duration.ofHours(1));
        scene.brokers.disk("C").setMaxDelay(Duration.ofHours(1));
        TestAppender flood = scene.open(new SegmentId(1, 1, 0));
        IntStream.range(0, 30).forEach(block -> flood.append(1, 100_000));
        scene.runMillis(100);
        for (String name : List.of("B", "C")) {
            AppendBlocks probe = new AppendBlocks(
                    new BrokerPeers(
                                    scene.client("T"),
                                    scene.client("T").network(),
                                    scene.registry.view(scene.client("T")))
                            .find(name)
                            .incarnation(),
                    new byte[0],
                    List.of());
            assertThatThrownBy(() -> scene.world.await(
                            scene.client("T").network().call(World.addressOf(name), probe, Duration.ofSeconds(1))))
                    .hasMessageContaining("disk is behind");
        }

        CompletableFuture<Long> tail = scene.startRecovery("S", SEGMENT);
        scene.runMillis(5);
        assertThat(tail).isCompletedWithValue(3L);
    }

    @Test
    @Tag("trap-11")
    void twoRepairsAtOnceAgree() {
        scene.appendExceptTo(writer, "AB");
        scene.wires.drop(between("S", "A").or(between("T", "B")));
        Wires.Rule repairs = scene.wires.hold(message -> message.request() instanceof RepairBlocks);
        CompletableFuture<Long> first = scene.startRecovery("S", SEGMENT);
        CompletableFuture<Long> second = scene.startRecovery("T", SEGMENT);
        scene.await("both repair", () -> repairs.hits() == 2);

        repairs.lift();
        assertThat(List.of(scene.world.await(first), scene.world.await(second))).containsOnly(4L);
        assertThat(scene.recover("S")).isEqualTo(4);
    }

    @Test
    @Tag("trap-11")
    void aRepairThatMeetsATrimLeavesNoLowerTailAndNoData() {
        scene.appendExceptTo(writer, "AB");
        scene.wires.drop(between("S", "A"));
        scene.registry.cutOff("S");
        Loglet stale = scene.loglet("S", SEGMENT);
        Wires.Rule repair = scene.wires.hold(sent(RepairBlocks.class, "S", "B"));
        CompletableFuture<Long> tail = scene.startRecovery("S", SEGMENT);
        scene.await("the repair", () -> repair.hits() == 1);
        scene.registry.trim(SEGMENT);
        scene.await("deletion", () -> scene.brokers.storedBytes() == 0);

        repair.lift();
        assertThat(scene.world.await(tail)).isEqualTo(4);
        assertThatThrownBy(() -> scene.world.await(stale.findTail())).hasMessageContaining("was trimmed");
        scene.await("the late copy is deleted", () -> scene.brokers.storedBytes() == 0);
    }

    @Test
    @Tag("trap-15")
    void lateMessagesOfAnEarlierSegmentLeaveItsSuccessorAlone() {
        Wires.Rule late = scene.appendExceptTo(writer, "ABC");
        writer.close();
        scene.runMillis(10);
        assertThat(late.hits()).isEqualTo(6);
        late.stopMatching();
        scene.registry.end(SEGMENT, 3);
        TestAppender successor = scene.written(new SegmentId(0, 1, 2), 5, 60);

        late.lift();
        scene.runMillis(100);
        successor.appendBlocks(1);
        scene.await("the successor goes on", successor::allDurable);
        scene.assertReadable(successor, 6);
        assertThat(scene.holding("A", SEGMENT).held()).isEqualTo(OffsetSet.of(0, 3));
    }

    @Test
    void aTailThatIsAskedForAgainAndAgainIsRepairedOnce() {
        assertRepairedOnce(Duration.ofMillis(300));
    }

    @Test
    void aTailThatIsAskedForAgainAndAgainIsRepairedOnceOntoASlowBroker() {
        assertRepairedOnce(Duration.ofMillis(1200));
    }

    @Test
    void aRepairThatIsSentAgainIsStoredOnce() {
        byte[] blocks = Block.join(List.of(Block.of(SEGMENT, 3, 1, new byte[20_000])));
        for (int round = 0; round < 2; round++) {
            scene.world.await(Futures.all(IntStream.range(0, 5)
                    .mapToObj(copy -> scene.client("S")
                            .network()
                            .call(World.addressOf("C"), new RepairBlocks("C", blocks), Duration.ofSeconds(1)))
                    .toList()));
            assertThat(scene.placesOf("C", Block.split(blocks).getFirst())).hasSize(1);
        }
        assertThat(scene.holding("C", SEGMENT).held()).isEqualTo(OffsetSet.of(0, 4));
    }

    private void assertRepairedOnce(Duration step) {
        int blocks = 20;
        scene.wires.drop(between("W", "C"));
        IntStream.range(0, blocks).forEach(block -> writer.append(1, 1 << 20));
        scene.await("two copies", writer::allDurable);
        scene.wires.drop(between("S", "B"));
        Set<Request<?>> copies = Collections.newSetFromMap(new IdentityHashMap<>());
        scene.wires.setExtraDelay(message -> message.request() instanceof RepairBlocks
                        && !message.answer()
                        && message.to().equals("C")
                        && copies.add(message.request())
                ? step
                : Duration.ZERO);

        CompletableFuture<Long> tail = scene.loglet("S", SEGMENT).findTail();
        while (!tail.isDone()) {
            scene.runMillis(1000);
            var _ = scene.loglet("S", SEGMENT).findTail();
        }
        assertThat(tail).isCompletedWithValue(3L + blocks);
        assertThat(copies).as("the copies sent").hasSizeLessThanOrEqualTo(blocks + 1);
    }
}
