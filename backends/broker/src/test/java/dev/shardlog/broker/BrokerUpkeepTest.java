package dev.shardlog.broker;

import static dev.shardlog.broker.Scene.SEGMENT;
import static dev.shardlog.broker.Scene.between;
import static org.assertj.core.api.Assertions.assertThat;

import dev.shardlog.broker.store.OffsetSet;
import dev.shardlog.loglet.Loglet;
import dev.shardlog.loglet.Placement.Holder;
import dev.shardlog.loglet.Registry.Liveness;
import dev.shardlog.loglet.SegmentId;
import dev.shardlog.testkit.SimDisk;
import dev.shardlog.testkit.SimNode;
import dev.shardlog.testkit.TestAppender;
import dev.shardlog.testkit.Wires;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Refilling, mending and freeing. */
@Tag("slow")
class BrokerUpkeepTest {
    private final Scene scene = new Scene();

    @Test
    @Tag("trap-44")
    void holdersOfAnIdleSegmentCanBeWipedOneAfterAnother() {
        TestAppender writer = scene.written(SEGMENT, 300, 1000);
        scene.brokers.restart("A", scene.brokers.emptyDisk());
        scene.runMillis(5000);
        assertThat(scene.registry.condition("A").waitingFor()).contains("the end of 1 open segments");
        assertThat(scene.place(0)).isNotEqualTo(Optional.of(scene.registry.placementOf(SEGMENT)));

        writer.close();
        scene.registry.end(SEGMENT, 300);
        for (String next : List.of("B", "C")) {
            scene.awaitGreen();
            scene.brokers.restart(next, scene.brokers.emptyDisk());
        }
        scene.awaitGreen();
        scene.brokers.names().forEach(name -> scene.assertHolds(name, writer, 300));
    }

    @Test
    void aBrokerThatWasDownIsNamedAndRefillsWhenItReturns() {
        scene.brokers.node("C").kill();
        scene.registry.judge("C", Liveness.DOWN);
        scene.runMillis(10);
        assertThat(scene.writtenTo(0)).containsExactlyInAnyOrder("A", "B");
        TestAppender writer = scene.written(20);
        scene.registry.end(SEGMENT, 20);

        Wires.Rule peers = scene.wires.drop(between("C", "AB"));
        scene.brokers.losePowerAndRestart("C");
        scene.runMillis(10_000);
        assertThat(scene.registry.condition("C").waitingFor()).contains("copies of 1 segments", "did not answer");
        peers.lift();
        scene.awaitGreen();
        scene.assertHolds("C", writer, 20);
    }

    @Test
    void rollingSegmentsDoesNotDisturbGreen() {
        scene.brokers.disk("C").setMaxDelay(Duration.ofMillis(100));
        scene.world.always(() -> assertThat(scene.brokers.allReady()).isTrue());
        for (int number = 0; number < 100; number++) {
            TestAppender writer = scene.open(new SegmentId(0, 1, number));
            writer.appendBlocks(5);
            scene.await("confirmation", writer::allDurable);
            writer.close();
            scene.registry.end(writer.segment(), 5);
            scene.runMillis(30);
        }
    }

    @Test
    void aLostBrokersSegmentsMoveToASpare() {
        Scene four = new Scene(1, 4);
        TestAppender writer = four.written(20);
        four.registry.end(SEGMENT, 20);
        String lost = four.writtenTo(0).getFirst();
        four.brokers.node(lost).kill();
        four.registry.judge(lost, Liveness.LOST);
        four.runMillis(3000);

        List<String> holders = four.registry.placementOf(SEGMENT).holders().stream()
                .map(Holder::name)
                .toList();
        assertThat(holders).hasSize(3).doesNotContain(lost).doesNotHaveDuplicates();
        holders.forEach(name -> four.assertHolds(name, writer, 20));
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void scrubbingFindsAndMendsDamageThatNobodyReads(boolean ended) {
        TestAppender writer = scene.written(SEGMENT, 20, 1000);
        if (ended) {
            scene.registry.end(SEGMENT, 20);
        }
        scene.damage("B", writer.sentBelow(8).getLast());
        scene.await("the scrubber", () -> scene.figure("B", "damaged_files_found") == 1);
        scene.runMillis(3000);

        scene.wires.drop(between("B", "AC"));
        scene.assertHolds("B", writer, 20);
        assertThat(scene.brokers.allReady()).isTrue();
    }

    @Test
    void aReaderGetsPastDamageInDifferentPlacesOnEveryBroker() {
        TestAppender writer = scene.written(SEGMENT, 9, 40_000);
        scene.damage("A", writer.sentBelow(2).getLast());
        scene.damage("B", writer.sentBelow(5).getLast());
        scene.damage("C", writer.sentBelow(8).getLast());
        scene.assertReadable(writer, 9);
    }

    @Test
    void aBadFrameIsDamageIfAnotherFollowsAndOtherwiseATornTail() {
        TestAppender writer = scene.written(1);
        scene.appendExceptTo(writer, "");
        scene.damage("A", writer.sentBelow(1).getLast());
        scene.damage("B", writer.sentBelow(2).getLast());
        scene.wires.drop(between("A", "BC").or(between("B", "C")));
        scene.brokers.losePowerAndRestart();
        scene.runMillis(5000);

        assertThat(scene.figure("A", "damaged_files_found")).isEqualTo(1);
        assertThat(scene.holding("A", SEGMENT).held()).isEqualTo(OffsetSet.of(1, 2));
        assertThat(scene.figure("B", "damaged_files_found")).isZero();
        assertThat(scene.holding("B", SEGMENT).held()).isEqualTo(OffsetSet.of(0, 1));
    }

    @Test
    void aFailedSyncStopsTheBrokerBeforeItAnswers() {
        TestAppender writer = scene.written(1);
        List<Throwable> causes = new ArrayList<>();
        scene.brokers.node("A").onFatal(causes::add);
        scene.brokers.disk("A").failNextSync();
        scene.appendExceptTo(writer, "B");

        assertThat(causes).singleElement().isInstanceOf(IOException.class);
        assertThat(writer.durable()).isEqualTo(1);
    }

    @Test
    void aLaggardPinsOnlyItsOwnShard() {
        List<TestAppender> writers = IntStream.range(0, 10)
                .mapToObj(shard -> scene.open(new SegmentId(shard, 1, 0)))
                .toList();
        for (int round = 0; round < 100; round++) {
            writers.forEach(writer -> writer.append(1, 2000));
            scene.runMillis(3);
        }
        long before = scene.brokers.storedBytes();
        writers.subList(1, 10).forEach(writer -> scene.registry.trim(writer.segment()));
        scene.runMillis(4000);

        assertThat(scene.brokers.storedBytes()).isLessThan(before / 4);
        scene.brokers.losePowerAndRestart();
        scene.brokers.names().forEach(name -> scene.assertHolds(name, writers.getFirst(), 100));
    }

    @Test
    void filesThatDieTogetherAreDeletedAFewAtATime() {
        TestAppender writer = scene.open(SEGMENT);
        for (int block = 0; block < 400; block++) {
            writer.append(1, 10_000);
            scene.runMillis(3);
        }
        SimDisk disk = scene.brokers.disk("A");
        assertThat(disk.usedBytes()).isGreaterThan(4_000_000);
        scene.registry.trim(SEGMENT);

        for (int quarter = 0; quarter < 40; quarter++) {
            long before = disk.usedBytes();
            scene.runMillis(250);
            assertThat(before - disk.usedBytes()).isLessThan(700_000);
        }
        assertThat(disk.usedBytes()).isLessThan(200_000);
    }

    @Test
    @Tag("trap-36")
    void aBrokerWithStaleMetadataDeletesNothingThatItHasNotHeardOf() {
        scene.registry.cutOff("A");
        TestAppender writer = scene.written(SEGMENT, 200, 1000);
        scene.runMillis(30_000);
        scene.assertHolds("A", writer, 200);
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12, 13, 14, 15})
    @Tag("trap-36")
    void freeingResumesAfterAPowerLossAtAnyStep(int step) {
        TestAppender kept = scene.open(SEGMENT);
        TestAppender trimmed = scene.open(new SegmentId(1, 1, 0));
        for (int round = 0; round < 30; round++) {
            kept.append(1, 100);
            trimmed.append(1, 10_000);
            scene.runMillis(3);
        }
        scene.runMillis(20);
        scene.brokers.disk("A").losePowerAfter(step);
        scene.registry.trim(trimmed.segment());
        scene.await("the power loss", () -> !scene.brokers.node("A").alive());

        scene.brokers.restart("A", scene.brokers.disk("A"));
        scene.await("space", () -> scene.brokers.disk("A").usedBytes() < 100_000);
        scene.assertHolds("A", kept, 30);
    }

    @Test
    @Tag("trap-37")
    void fullDisksRefuseEarlyAndRecoverOnceTheDataIsTrimmed() {
        scene.brokers.names().forEach(name -> scene.brokers.disk(name).setCapacity(600_000));
        TestAppender writer = scene.open(SEGMENT);
        for (int block = 0; block < 100; block++) {
            writer.append(1, 10_000);
            scene.runMillis(10);
        }
        scene.await("the writer gives up", () -> writer.broken() != null);
        scene.runMillis(5000);
        assertThat(writer.broken()).hasMessageContaining("disk is full");
        assertThat(scene.place(0)).isEmpty();
        assertThat(scene.registry.condition("A").waitingFor()).contains("free disk space");
        assertThat(scene.brokers.disk("A").freeBytes()).isPositive();
        scene.assertReadable(writer, scene.recover("S"));

        scene.registry.trim(SEGMENT);
        scene.await("a placement", () -> scene.writtenTo(0).size() == 3);
        scene.assertReadable(scene.written(new SegmentId(0, 1, 1), 10, 10_000), 10);
        scene.awaitGreen();
    }

    @Test
    @Tag("trap-37")
    void aBrokerStartsAndServesOnADiskWithNoSpaceAtAll() {
        TestAppender writer = scene.written(5);
        scene.brokers.disk("A").setCapacity(scene.brokers.disk("A").usedBytes());
        scene.brokers.losePowerAndRestart("A");
        scene.assertHolds("A", writer, 5);

        scene.registry.trim(SEGMENT);
        scene.await("space", () -> scene.brokers.disk("A").usedBytes() == 0);
    }

    @Test
    void whatARestartedBrokerOffersIsSyncedEvenIfItCannotCloseTheFile() {
        TestAppender writer = scene.written(1);
        SimDisk disk = scene.brokers.disk("A");
        scene.brokers.node("A").onFatal(expected -> {});
        disk.failNextSync();
        scene.appendExceptTo(writer, "");
        disk.setCapacity(disk.usedBytes());
        scene.brokers.restart("A", disk);
        scene.assertHolds("A", writer, 2);

        for (SimDisk afterPowerLoss : Stream.generate(disk::copy).limit(10).toList()) {
            scene.brokers.restart("A", afterPowerLoss);
            assertThat(scene.holding("A", SEGMENT).held()).isEqualTo(OffsetSet.of(0, 2));
        }
    }

    /** A read's size shows only in its answer, so those that do not fit are dropped, and read again in their turn. */
    @Test
    void aRefillHoldsOnlyAFewLargeBlocksAtOnce() {
        Scene roomy = new Scene(1, 3, BrokerTuning.DEFAULT);
        int segments = 8;
        for (int shard = 0; shard < segments; shard++) {
            TestAppender appender = roomy.written(new SegmentId(shard, 1, 0), 1, 9 << 20);
            appender.close();
            roomy.registry.end(appender.segment(), 1);
        }
        Wires.Rule reads = roomy.wires.hold(message -> message.answer()
                && message.request() instanceof ReadBlocks
                && message.to().equals("C"));
        roomy.brokers.restart("C", roomy.brokers.emptyDisk());
        roomy.await("every first read", () -> reads.hits() >= segments);
        long before = roomy.brokers.disk("C").usedBytes();
        reads.lift();
        Wires.Rule again = roomy.wires.hold(message -> !message.answer()
                && message.request() instanceof ReadBlocks
                && message.from().equals("C"));
        roomy.runMillis(1000);
        assertThat((roomy.brokers.disk("C").usedBytes() - before) / (9 << 20))
                .as("blocks within 32 MiB")
                .isEqualTo(3);

        again.lift();
        roomy.awaitGreen();
    }

    @ParameterizedTest
    @ValueSource(strings = {"A", "B", "C"})
    void aReaderThatNamesItsZoneReadsThereWhileItCan(String near) {
        scene.written(SEGMENT, 3, 1000);
        SimNode node = scene.world.start("copier");
        Loglet loglet = new BrokerBackend(node, node.network(), scene.registry.view(node), "zone-" + near)
                .loglet(SEGMENT, scene.registry.placementOf(SEGMENT));
        Wires.Rule far = scene.wires.drop(
                message -> message.from().equals("copier") && !message.to().equals(near));
        assertThat(scene.world.await(loglet.read(0, 3, 1 << 20))).hasSize(3);
        assertThat(far.hits()).isZero();

        far.lift();
        scene.brokers.node(near).kill();
        assertThat(scene.world.await(loglet.read(0, 3, 1 << 20))).hasSize(3);
    }
}
