package dev.shardlog.simulator.availability;

import static dev.shardlog.simulator.SimCluster.BROKERS;
import static dev.shardlog.simulator.SimCluster.OBJECTS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.shardlog.broker.AppendBlocks;
import dev.shardlog.cluster.ChainCommand;
import dev.shardlog.cluster.feed.MetadataProtocol;
import dev.shardlog.log.Chain;
import dev.shardlog.log.Segment;
import dev.shardlog.loglet.Block;
import dev.shardlog.simulator.Scene;
import dev.shardlog.simulator.SimCluster;
import dev.shardlog.testkit.SimBucket;
import dev.shardlog.testkit.Wires;
import org.junit.jupiter.api.Test;

/** A shard keeps what a takeover needs, and its writer says when it takes no writes. */
class BrokenShardTest {
    @Test
    void aCheckpointThatALinkInFlightLeavesOutDoesNotLetCleanupTakeTheOneBefore() {
        Scene scene = new Scene(1, BROKERS);
        scene.allowCleanup();
        Scene.Call call = scene.call(0);
        call.await();
        String writer = scene.owner(0);
        Segment first = scene.open(0);

        // The shard moves to a store that is slow to confirm the new segment's checkpoint.
        SimBucket.Rule slow = scene.cluster.bucket().hold(put -> put.verb() == SimBucket.Verb.PUT);
        scene.order(OBJECTS);
        scene.until("it has moved", () -> scene.open(0).backend().equals(OBJECTS));
        Segment second = scene.open(0);

        // It falls back, and ends that segment at length 0. The link is late, and the brokers hear only its trials.
        Wires.Rule link = scene.world
                .wires()
                .hold(message -> !message.answer()
                        && message.request() instanceof MetadataProtocol.CommitCommand commit
                        && commit.command() instanceof ChainCommand.Extend extend
                        && !extend.links().isEmpty());
        Wires.Rule unheard =
                scene.world.wires().drop(scene.between(writer, "broker", false).and(BrokenShardTest::appendsLog));
        scene.until("it has cut", () -> link.hits() > 0);

        // The checkpoint is confirmed after all.
        slow.lift();
        scene.runMillis(10_000);
        assertThat(unheard.hits()).isPositive();
        assertThat(scene.shard(0).chain().find(first.id())).isNotNull();
        scene.cluster.node(writer).kill();
        link.lift();
        scene.until("the link has landed", () -> !scene.open(0).id().equals(second.id()));
        unheard.stopMatching();

        scene.awaitTakeover(0, writer);
        scene.cluster.reboot(writer);
        assertThat(call.await().position()).isZero();
        assertThat(scene.verify()).isEqualTo(1);
    }

    /** A writer falls back only to brokers that pass a trial, which is one block of 64 bytes. */
    private static boolean appendsLog(Wires.Message message) {
        int trialBytes = Block.of(Chain.copyId(0, -1), 0, 1, new byte[64]).size();
        return message.request() instanceof AppendBlocks append
                && append.blocks().length > 0
                && append.blocks().length != trialBytes;
    }

    @Test
    void aChainBehindAStalledConsumerGrowsEverMoreSlowlyAndThenIsCleanedUp() {
        Scene scene = new Scene(1, BROKERS);
        for (int second = 0; second < 900; second += 3) {
            scene.call(0).await();
            scene.runMillis(3000);
        }
        assertThat(scene.shard(0).chain().segments()).hasSizeLessThan(60);
        scene.allowCleanup();
        scene.until("cleanup", () -> scene.shard(0).chain().head() == 300);
    }

    @Test
    void aLoneWriterThatReachesNoBackendNamesTheShardsThatTakeNoWrites() {
        Scene scene = new Scene(1, new SimCluster.Shape(1, 3, 2, 1, 3, 2), BROKERS);
        String writer = scene.owner(0);
        Wires.Rule cut = scene.world
                .wires()
                .drop(scene.between(writer, "broker", false).or(scene.between(writer, "object", false)));
        var stuck = scene.call(0).send();
        scene.runMillis(4000);
        for (int second = 0; second < 20; second++) {
            assertThat(scene.cluster.condition(writer).unwritable()).containsExactly(0);
            scene.runMillis(1000);
        }
        cut.lift();
        scene.world.await(stuck);
        scene.runMillis(200);
        assertThat(scene.cluster.condition(writer).unwritable()).isEmpty();
    }
}
