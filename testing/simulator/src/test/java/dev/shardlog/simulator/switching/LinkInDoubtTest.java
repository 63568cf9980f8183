package dev.shardlog.simulator.switching;

import static dev.shardlog.simulator.SimCluster.BROKERS;
import static dev.shardlog.simulator.SimCluster.OBJECTS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.shardlog.cluster.Role;
import dev.shardlog.simulator.History;
import dev.shardlog.simulator.Scene;
import dev.shardlog.simulator.SimConsumer;
import dev.shardlog.testkit.KnownBug;
import dev.shardlog.testkit.SimBucket;
import dev.shardlog.testkit.SimDisk;
import dev.shardlog.testkit.Wires;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A consumer reads past a link that it has not seen commit. {@link History} checks that each record keeps its segment. */
class LinkInDoubtTest {
    private Scene scene;
    private SimConsumer consumer;

    private void begin(String backend) {
        scene = new Scene(1, backend);
        consumer = scene.clients.consumer("reader", true).follow();
        writeAndRead();
    }

    private long writeAndRead() {
        long position = scene.call(0).await().position();
        scene.until("the consumer has every write", () -> consumer.hasReached(Map.of(0, position + 1)));
        return position;
    }

    private Wires.Rule holdNextLink() {
        Wires.Rule links = scene.holdLinksOf(scene.owner(0));
        scene.until("a proposed link", () -> links.hits() > 0);
        return links;
    }

    private void assertBeginsASegment(long position) {
        assertThat(scene.verify()).isEqualTo(position + 1);
        assertThat(scene.shard(0).chain().covering(position).start()).isEqualTo(position);
    }

    @ParameterizedTest
    @ValueSource(strings = {BROKERS, OBJECTS})
    void aRecordKeepsItsSegmentWhenATakeoverBeatsItsRoll(String backend) {
        begin(backend);
        holdNextLink();
        long position = writeAndRead();
        String old = scene.owner(0);
        scene.cluster.node(old).pause();
        scene.awaitTakeover(0, old);
        scene.cluster.node(old).resume();
        assertBeginsASegment(position);
    }

    @Test
    void aRecordKeepsItsSegmentWhenABrokerRestartsBeforeItsRollCommits() {
        begin(BROKERS);
        Wires.Rule links = holdNextLink();
        long position = writeAndRead();
        scene.cluster.reboot("broker-1");
        scene.runMillis(1500);
        links.lift();
        assertBeginsASegment(position);
    }

    @ParameterizedTest
    @ValueSource(strings = {BROKERS, OBJECTS})
    void aConsumerBehindTheWritersCacheReadsARollInDoubtFromItsBackend(String backend) {
        scene = new Scene(1, backend);
        consumer = scene.clients.consumer("reader", true);
        scene.call(0).await();
        holdNextLink();
        scene.cluster
                .names(Role.METADATA)
                .forEach(name -> scene.cluster.node(name).kill());
        for (int write = 0; write < 500; write++) {
            scene.call(0).await();
        }
        consumer.follow();
        writeAndRead();
    }

    @Test
    void aConsumerThatHasNotHeardOfASwitchReadsPastIt() {
        begin(BROKERS);
        scene.world
                .wires()
                .drop(message -> message.to().equals("reader") && message.from().startsWith("metadata"));
        scene.switchTo(OBJECTS);
        writeAndRead();
    }

    @Test
    @KnownBug(id = "hang-670", failsWith = "the consumer has every write")
    void aConsumerReadsPastASwitchInDoubt() {
        begin(BROKERS);
        Wires.Rule links = scene.holdLinksOf(scene.owner(0));
        scene.order(OBJECTS);
        scene.until("a proposed link", () -> links.hits() > 0);
        writeAndRead();
    }

    @Test
    void theNextWriteReleasesOneWhoseRollAFallbackReplacedWithoutTheMetadata() {
        assertAWriteOutlivesItsRoll(() -> scene.call(0).await());
    }

    @Test
    void thatWriteNeedsNoNextOne() {
        assertAWriteOutlivesItsRoll(() -> {});
    }

    private void assertAWriteOutlivesItsRoll(Runnable afterTheBucketReturns) {
        // A first run tells when the roll is due. A cut can replace it only while an earlier write is pending.
        begin(OBJECTS);
        holdNextLink();
        long rollNs = scene.world.nowNs();
        begin(OBJECTS);
        scene.holdLinksOf(scene.owner(0));
        scene.world.runFor(Duration.ofNanos(rollNs - scene.world.nowNs()).minusMillis(150));
        SimBucket.Rule outage = scene.cluster.bucket().hold(call -> true);
        var earlier = scene.call(0).send();
        scene.runMillis(300);
        var write = scene.call(0).send();
        scene.runMillis(1500);
        scene.cluster
                .names(Role.METADATA)
                .forEach(name -> scene.cluster.node(name).kill());
        outage.lift();
        afterTheBucketReturns.run();
        scene.runMillis(30_000);
        assertThat(earlier).isCompleted();
        assertThat(write).as("the write of the replaced roll").isCompleted();
    }

    @Test
    @KnownBug(id = "hang-732", failsWith = "waits for a sound copy")
    void aTakeoverGoesOnWhenOnlyTheOldSegmentHasASoundCopyOfARollsWrite() {
        begin(BROKERS);
        holdNextLink();
        Scene.Call call = scene.call(0);
        call.await();
        scene.runMillis(100);
        String old = scene.owner(0);
        scene.cluster.node(old).pause();
        for (String broker : scene.cluster.names(Role.BROKER)) {
            damageSecondCopy(
                    scene.cluster.node(broker).disk(), call.writes.getFirst().doc());
            scene.cluster.reboot(broker);
        }
        var next = scene.call(0).send();
        scene.runMillis(30_000);
        assertThat(next)
                .as("a write, while %s", scene.cluster.condition(scene.owner(0)).waitingFor())
                .isCompleted();
        scene.cluster.node(old).resume();
        assertThat(scene.verify()).isEqualTo(3);
    }

    /** A roll gives each write to the old segment first. */
    private static void damageSecondCopy(SimDisk disk, byte[] document) {
        String wanted = new String(document, StandardCharsets.ISO_8859_1);
        int copies = 0;
        for (String file : disk.filesWithData()) {
            String bytes = new String(disk.peek(file), StandardCharsets.ISO_8859_1);
            for (int at = bytes.indexOf(wanted); at >= 0; at = bytes.indexOf(wanted, at + 1)) {
                if (++copies == 2) {
                    disk.flipBit(file, at);
                }
            }
        }
        assertThat(copies).isEqualTo(2);
    }
}
