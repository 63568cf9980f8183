package dev.shardlog.simulator.recovery;

import static dev.shardlog.simulator.recovery.ClusterRecoveryTest.ANY_LOSS;
import static dev.shardlog.simulator.recovery.ClusterRecoveryTest.losing;
import static org.assertj.core.api.Assertions.assertThat;

import dev.shardlog.cluster.Role;
import dev.shardlog.cluster.SnapshotPointers;
import dev.shardlog.log.Gap;
import dev.shardlog.objectlog.format.Keys;
import dev.shardlog.simulator.Http;
import dev.shardlog.simulator.Scene;
import dev.shardlog.simulator.SimCluster;
import dev.shardlog.simulator.StoppedCluster;
import dev.shardlog.simulator.fleet.BucketMoveTest;
import dev.shardlog.testkit.SimBucket;
import dev.shardlog.testkit.Wires;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** The bucket loses one write from the middle of a segment on objects. Both replicas have applied it, and no snapshot has. */
@Tag("slow")
final class HolesTest {
    private final Scene scene =
            new Scene(1, new SimCluster.Shape(1, 1, 1, 1, 3, 1, 2, Duration.ofHours(1)), SimCluster.OBJECTS);
    private final SimBucket old = scene.cluster.bucket();
    private final Http shop = new Http(scene.cluster, "shop");
    private final SimBucket.Rule noSnapshots = old.refuse(call -> call.key().startsWith(SnapshotPointers.PREFIX));

    @BeforeEach
    void loseAWrite() {
        old.refuse(call -> call.verb() == SimBucket.Verb.PUT
                && (call.key().startsWith(Keys.PACKS)
                        || Keys.parseWindow(call.key()).isPresent()));
        shop.await("PUT /products/_doc/before", "{}");
        List<String> earlier = old.keys(Keys.LOG);
        shop.await("PUT /products/_doc/lost", "{}");
        List<String> lost = old.keys(Keys.LOG).stream()
                .filter(key -> !earlier.contains(key) && Keys.parseSequence(key).isPresent())
                .toList();
        shop.await("PUT /products/_doc/after?refresh=true", "{}");
        scene.switchTo(SimCluster.BROKERS);
        scene.runMillis(3000);
        lost.forEach(old::lose);
    }

    private void recover(Role... wiped) {
        StoppedCluster stopped = losing(scene, wiped);
        stopped.recover(ANY_LOSS);
        stopped.start();
        scene.clients.reconnect();
        scene.runMillis(30_000);
    }

    private void assertEachReplicaHasAllButTheLostWrite() {
        assertThat(scene.shard(0).chain().gaps())
                .containsExactly(new Gap(1, 2), new Gap(3, 3 + Gap.AFTER_LOST_BROKERS));
        shop.await("PUT /products/_doc/new?refresh=true", "{}");
        for (String other : scene.cluster.names(Role.INDEXER)) {
            Wires.Rule away = scene.world.wires().isolate(other);
            scene.runMillis(3000);
            assertThat(shop.await("GET /products/_search", "").at("/hits/hits").findValuesAsString("_id"))
                    .as("without " + other)
                    .containsExactlyInAnyOrder("before", "after", "new");
            away.lift();
            scene.runMillis(10_000);
        }
    }

    @Test
    void aRecoveryMakesAGapOfItThoughTheMetadataIsWhole() {
        recover(Role.INDEXER);

        assertEachReplicaHasAllButTheLostWrite();
        noSnapshots.lift();
        scene.cluster.awaitGreen();
    }

    @Test
    void theGapOutlastsTheNextRecovery() {
        recover(Role.INDEXER);
        recover(Role.INDEXER);

        assertEachReplicaHasAllButTheLostWrite();
    }

    @Test
    void aReplicaThatWasCutOffWithTheLostWriteIsRebuilt() {
        Wires.Rule cut = scene.world.wires().isolate("indexer-2");
        List<String> restarted = List.of("object-log-1", "writer-1", "indexer-1");
        restarted.forEach(name -> scene.cluster.node(name).kill());
        restarted.forEach(scene.cluster::reboot);
        scene.runMillis(5000);
        SimBucket fresh = new SimBucket(scene.world);
        fresh.refuse(call -> call.verb() == SimBucket.Verb.PUT && call.key().startsWith(SnapshotPointers.PREFIX));
        BucketMoveTest.move(scene, scene.cluster.attach("mover"), old, fresh, true);
        for (String name : restarted) {
            scene.cluster.setBucket(name, fresh);
            scene.cluster.reboot(name);
        }
        scene.runMillis(15_000);
        cut.lift();
        scene.runMillis(30_000);

        assertEachReplicaHasAllButTheLostWrite();
    }
}
