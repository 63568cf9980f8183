package dev.shardlog.broker;

import static dev.shardlog.broker.Scene.SEGMENT;
import static org.assertj.core.api.Assertions.assertThat;

import dev.shardlog.loglet.Placement;
import dev.shardlog.loglet.Registry;
import dev.shardlog.runtime.Bytes;
import dev.shardlog.runtime.Presence;
import dev.shardlog.testkit.KnownBug;
import dev.shardlog.testkit.SimDisk;
import dev.shardlog.testkit.SimNode;
import dev.shardlog.testkit.StorageFault;
import dev.shardlog.testkit.TestAppender;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A disk that was never emptied does not count as a lost one. */
class SoundDiskTest {
    private static final List<String> LISTS = List.of("receipts-a", "receipts-b");
    private static final List<String> NEW = List.of("X", "Y", "Z");

    private final Scene scene = new Scene();
    private final List<SimNode> added = new ArrayList<>();

    @Test
    void oneMissingListAndOneThatSwappedNamesWithADataFileAreOnlyDamage() {
        TestAppender writer = scene.written(SEGMENT, 10, 500);
        scene.runMillis(2500);
        scene.brokers.names().forEach(name -> scene.brokers.node(name).kill());
        SimDisk disk = scene.brokers.disk("A");
        String data =
                scene.placesOf("A", writer.sentBelow(1).getLast()).getFirst().file();
        disk.loseFile("receipts-a");
        StorageFault.SWAPPED_FILES.strike(disk, "receipts-b", 0, data, scene.world.random());
        scene.brokers.restart("A", disk);
        scene.brokers.restart("B", scene.brokers.emptyDisk());
        scene.brokers.restart("C", scene.brokers.disk("C"));

        assertThat(scene.holding("A", SEGMENT).runsSinceEmpty()).isEmpty();
        assertThat(scene.recover("S")).isEqualTo(10);
        scene.assertReadable(writer, 10);
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1500, 5000})
    void brokersThatLackOnlyTheirListsDoNotCountAsEmptied(int idleMillis) {
        TestAppender writer = writtenAndKilled(idleMillis);
        for (String name : List.of("A", "B")) {
            LISTS.forEach(scene.brokers.disk(name)::loseFile);
            scene.brokers.restart(name, scene.brokers.disk(name));
        }
        scene.brokers.restart("C", scene.brokers.emptyDisk());

        assertThat(scene.holding("A", SEGMENT).runsSinceEmpty()).isEmpty();
        assertThat(scene.recover("S")).isEqualTo(10);
        scene.assertReadable(writer, 10);
    }

    @Test
    void anotherFileWithAPlainChecksumUnderAListsNameIsOnlyDamage() throws IOException {
        TestAppender writer = writtenAndKilled(2500);
        for (String name : scene.brokers.names()) {
            byte[] seenEnds = ByteBuffer.allocate(12).putInt(0).putLong(10).array();
            scene.brokers.disk(name).replace("receipts-a", Bytes.stamp(seenEnds));
            scene.brokers.restart(name, scene.brokers.disk(name));
        }

        assertThat(scene.recover("S")).isEqualTo(10);
        scene.assertReadable(writer, 10);
    }

    @Test
    void anEmptyFileUnderAListsNameDoesNotMakeAnEmptiedDiskSound() {
        writtenAndKilled(0);
        SimDisk disk = scene.brokers.emptyDisk();
        scene.brokers.restart("A", disk);
        scene.runMillis(2500);
        scene.brokers.node("A").kill();
        disk.swapFiles("receipts-a", "receipts-log-a");
        scene.brokers.restart("A", disk);

        assertThat(scene.holding("A", SEGMENT).runsSinceEmpty()).isNotEmpty();
    }

    /** Its earlier run was the disk's first, so the disk was not emptied after that run. */
    @Test
    void aNewDiskWhoseListsAreBothDamagedStillKnowsItsRuns() throws IOException {
        writtenAndKilled(0);
        SimDisk disk = scene.brokers.emptyDisk();
        scene.brokers.restart("A", disk);
        scene.runMillis(2500);
        long firstRun = scene.holding("A", SEGMENT).incarnation();
        scene.brokers.node("A").kill();
        for (String list : LISTS) {
            disk.replace(list, new byte[1]);
        }
        scene.brokers.restart("A", disk);

        assertThat(scene.holding("A", SEGMENT).runsSinceEmpty()).hasSize(2).contains(firstRun);
    }

    private TestAppender writtenAndKilled(int idleMillis) {
        TestAppender writer = scene.written(SEGMENT, 10, 500);
        scene.runMillis(idleMillis);
        scene.brokers.names().forEach(name -> scene.brokers.node(name).kill());
        return writer;
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void newDisksThatHaveConfirmedAWriteDoNotCountAsEmptied(boolean appendComesFirst) {
        TestAppender writer = openOnBrokersThatHaveNotSeenTheirJoins();
        if (appendComesFirst) {
            writer.appendBlocks(1);
            scene.runMillis(30);
            NEW.forEach(scene.registry::reconnect);
        } else {
            NEW.forEach(scene.registry::reconnect);
            scene.runMillis(5);
            writer.appendBlocks(1);
        }
        assertSoundAfterConfirming(writer);
    }

    @Test
    @KnownBug(id = "hang-865", failsWith = "the disks that count as sound")
    void norDoThoseWhoseBrokersNeverHeardOfTheirJoins() {
        TestAppender writer = openOnBrokersThatHaveNotSeenTheirJoins();
        writer.appendBlocks(1);
        assertSoundAfterConfirming(writer);
    }

    private void assertSoundAfterConfirming(TestAppender writer) {
        scene.await("confirmation", writer::allDurable);
        for (SimNode node : added) {
            node.kill();
            node.disk().losePower();
            scene.registry.reconnect(node.name());
            start(scene.world.start(node.name(), node.disk()));
        }

        assertThat(NEW)
                .filteredOn(
                        name -> scene.holding(name, SEGMENT).runsSinceEmpty().isEmpty())
                .as("the disks that count as sound")
                .hasSizeGreaterThanOrEqualTo(Placements.QUORUM);
    }

    @Test
    void newDisksTakeWritesWithoutTheMetadata() {
        TestAppender writer = openOnBrokersThatHaveNotSeenTheirJoins();
        writer.appendBlocks(1);
        scene.runMillis(200);

        assertThat(writer.durable()).isEqualTo(1);
    }

    private TestAppender openOnBrokersThatHaveNotSeenTheirJoins() {
        NEW.forEach(scene.registry::cutOff);
        NEW.forEach(name -> added.add(scene.world.start(name)));
        scene.registry.link(
                SEGMENT, new Placement(added.stream().map(this::start).toList()));
        scene.runMillis(100);
        return new TestAppender(SEGMENT, scene.loglet("W", SEGMENT));
    }

    private Placement.Holder start(SimNode node) {
        Registry view = scene.registry.view(node);
        Presence presence = scene.registry.join(node, node.name());
        node.execute(() -> new Broker(node, node.network(), node.disk(), view, presence, BrokerTuning.SMALL));
        return new Placement.Holder(node.name(), presence.incarnation());
    }
}
