package dev.shardlog.simulator.durability;

import static org.assertj.core.api.Assertions.assertThat;

import dev.shardlog.log.Segment;
import dev.shardlog.objectlog.format.Keys;
import dev.shardlog.simulator.Archiving;
import dev.shardlog.simulator.Copies;
import dev.shardlog.simulator.Scene;
import dev.shardlog.simulator.SimCluster;
import dev.shardlog.simulator.recovery.ClusterRecoveryTest;
import org.junit.jupiter.api.Test;

final class CopiesTest {
    @Test
    void aSegmentThatHasLeftTheBrokersIsJudgedByItsPacks() {
        Scene scene = ClusterRecoveryTest.written(SimCluster.BROKERS, 0);
        Segment first = scene.shard(0).chain().segments().getFirst();
        scene.cluster.reboot("writer-1");
        scene.cluster.awaitGreen();
        scene.call(0).await();
        scene.world.await(scene.clients.commit(Archiving.AT_ONCE.setting().orElseThrow()));
        scene.until("the move", () -> scene.shard(0).chain().isArchived(first.id()));
        assertThat(Copies.missing(scene.cluster)).isEmpty();

        scene.cluster
                .bucket()
                .keys(Keys.sparesOf(first.id()))
                .forEach(scene.cluster.bucket().objects()::remove);
        assertThat(Copies.missing(scene.cluster)).startsWith("a block missing from the packs");
    }
}
