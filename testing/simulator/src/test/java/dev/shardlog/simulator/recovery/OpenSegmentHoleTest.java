package dev.shardlog.simulator.recovery;

import static dev.shardlog.simulator.recovery.ClusterRecoveryTest.ANY_LOSS;
import static dev.shardlog.simulator.recovery.ClusterRecoveryTest.losing;
import static org.assertj.core.api.Assertions.assertThat;

import dev.shardlog.log.Gap;
import dev.shardlog.objectlog.format.Keys;
import dev.shardlog.simulator.Scene;
import dev.shardlog.simulator.SimCluster;
import dev.shardlog.simulator.StoppedCluster;
import dev.shardlog.testkit.KnownBug;
import dev.shardlog.testkit.SimBucket;
import java.util.List;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** The bucket loses one write from the middle of an open segment on objects, before a watermark covers it. */
@Tag("slow")
final class OpenSegmentHoleTest {
    @Test
    @KnownBug(id = "loss-2781", failsWith = "[1L]")
    void aLostObjectCostsNoLaterWrite() {
        Scene scene = ClusterRecoveryTest.written(SimCluster.OBJECTS, 0);
        SimBucket bucket = scene.cluster.bucket();
        SimBucket.Rule onlyWrites = bucket.refuse(call -> call.verb() == SimBucket.Verb.PUT
                && call.key().startsWith(Keys.LOG)
                && Keys.parseSequence(call.key()).isEmpty());
        List<String> earlier = bucket.keys(Keys.LOG);
        scene.call(0).await();
        List<String> lost = bucket.keys(Keys.LOG).stream()
                .filter(key -> !earlier.contains(key))
                .toList();
        assertThat(scene.call(0).await().position()).isEqualTo(2);
        StoppedCluster stopped = losing(scene);
        lost.forEach(bucket::lose);
        onlyWrites.lift();
        acceptLoss(scene, stopped);
        // The first recovery does not see this loss, so health asks for another.
        if (!scene.shard(0).isOpen()) {
            acceptLoss(scene, losing(scene));
        }

        assertThat(scene.shard(0).isOpen()).isTrue();
        assertThat(scene.shard(0).chain().gaps()).map(Gap::from).containsExactly(1L, 3L);
    }

    private static void acceptLoss(Scene scene, StoppedCluster stopped) {
        stopped.recover(ANY_LOSS);
        stopped.start();
        scene.clients.reconnect();
        scene.runMillis(30_000);
    }
}
