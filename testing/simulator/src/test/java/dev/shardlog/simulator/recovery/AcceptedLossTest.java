package dev.shardlog.simulator.recovery;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.shardlog.cluster.Role;
import dev.shardlog.cluster.SnapshotPointers;
import dev.shardlog.log.Gap;
import dev.shardlog.objectlog.format.Keys;
import dev.shardlog.simulator.Http;
import dev.shardlog.simulator.Scene;
import dev.shardlog.simulator.SimCluster;
import dev.shardlog.simulator.fleet.BucketMoveTest;
import dev.shardlog.testkit.SimBucket;
import dev.shardlog.testkit.Wires;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** The cluster leaves a bucket that has lost a write, of which an indexer has the last copy. */
@Tag("slow")
final class AcceptedLossTest {
    private static final String INDEXER = "indexer-1";

    private final Scene scene =
            new Scene(1, new SimCluster.Shape(1, 1, 1, 1, 3, 1, 1, Duration.ofHours(1)), SimCluster.OBJECTS);
    private final SimBucket old = scene.cluster.bucket();
    private final SimBucket fresh = new SimBucket(scene.world);
    private final SimCluster.Running mover = scene.cluster.attach("mover");
    private final Http shop = new Http(scene.cluster, "shop");

    @BeforeEach
    void loseAWrite() {
        shop.await("PUT /products/_doc/only", "{}");
        assertTheDocumentIsFound();
        scene.switchTo(SimCluster.BROKERS);
        for (String folder : List.of(Keys.LOG, Keys.PACKS)) {
            old.keys(folder).forEach(old::lose);
            // The service would store the write again from its memory.
            old.refuse(call -> call.verb() == SimBucket.Verb.PUT && call.key().startsWith(folder));
        }
    }

    private void assertTheDocumentIsFound() {
        assertFinds("only");
    }

    private void assertFinds(String id) {
        shop.await("POST /_refresh", "");
        assertThat(shop.await("GET /products/_search", "").at("/hits/hits").findValuesAsString("_id"))
                .containsExactly(id);
    }

    private void move() {
        BucketMoveTest.move(scene, mover, old, fresh, true);
    }

    private List<String> killAll() {
        List<String> names = scene.cluster.names(Role.OBJECT_LOG, Role.WRITER, Role.INDEXER);
        names.forEach(name -> scene.cluster.node(name).kill());
        return names;
    }

    private void restart() {
        for (String name : killAll()) {
            scene.cluster.setBucket(name, fresh);
            scene.cluster.reboot(name);
        }
        scene.runMillis(15_000);
    }

    @Test
    void theRestartKeepsTheDocumentAndTheNewBucketSoonHasIt() {
        move();
        restart();

        assertThat(scene.cluster.condition(INDEXER).waitingFor()).isEmpty();
        assertTheDocumentIsFound();
        assertThat(SnapshotPointers.leastPositionOf(scene.cluster.state(), 0))
                .as("the snapshot's position")
                .isEqualTo(scene.open(0).start());
    }

    @Test
    void theMoveWaitsForALastReplicaThatIsCutOff() {
        Wires.Rule cut = scene.world
                .wires()
                .drop(message -> message.from().equals(INDEXER) != message.to().equals(INDEXER));
        scene.runMillis(3000);
        assertThatThrownBy(this::move).hasMessageContaining(INDEXER + " may have the last copy");

        cut.lift();
        move();
        restart();
        assertTheDocumentIsFound();
    }

    private void moveAfterTheLastCopyHasGone() {
        List<String> names = killAll();
        assertThatThrownBy(this::move).hasMessageContaining("Start it");
        names.forEach(scene.cluster::reboot);
        move();
        restart();
    }

    @Test
    void anIndexerGoesOnWithoutWhatNobodyHas() {
        moveAfterTheLastCopyHasGone();

        assertThat(scene.cluster.condition(INDEXER).waitingFor()).isEmpty();
        long end = scene.shard(0).chain().gaps().getFirst().to();
        assertThat(scene.shard(0).chain().gaps())
                .containsExactly(new Gap(0, end), new Gap(end, end + Gap.AFTER_LOST_BROKERS));
        shop.await("PUT /products/_doc/new", "{}");
        assertFinds("new");
        scene.cluster.awaitGreen();
    }

    @Test
    void anIndexerThatNeedsTheLostPartSaysSo() {
        killAll().forEach(scene.cluster::reboot);
        scene.runMillis(15_000);

        assertThat(scene.cluster.condition(INDEXER).waitingFor()).contains("shard 0 cannot be read", "lacks");
    }
}
