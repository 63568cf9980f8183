package dev.shardlog.simulator.availability;

import static dev.shardlog.simulator.SimCluster.BROKERS;
import static dev.shardlog.simulator.SimCluster.OBJECTS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.shardlog.cluster.ArchiveDoubt;
import dev.shardlog.cluster.Role;
import dev.shardlog.simulator.Scene;
import dev.shardlog.testkit.SimBucket;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** A whole cluster with a bucket that does not answer, or has gone back in time. */
class BucketOutageTest {
    private static void restart(Scene scene, Role... roles) {
        List<String> names = Stream.of(roles)
                .flatMap(role -> scene.cluster.names(role).stream())
                .toList();
        names.forEach(name -> scene.cluster.node(name).kill());
        names.forEach(scene.cluster::reboot);
    }

    @Test
    void allNodesButTheMembersRestartAndWriteOnBrokersWhileTheBucketIsDown() {
        Scene scene = new Scene(1, BROKERS);
        scene.call(0).await();
        SimBucket.Rule outage = scene.cluster.bucket().hold(call -> true);
        restart(
                scene,
                Stream.of(Role.values()).filter(role -> role != Role.METADATA).toArray(Role[]::new));
        scene.world.await(scene.call(0).attempt(Duration.ofSeconds(10)));

        outage.lift();
        scene.cluster.awaitGreen();
        assertThat(scene.verify()).isEqualTo(2);
    }

    /** Only the archive can tell it from a start on backups. {@code ColdStartTest} has the words in health, and the operator's way out. */
    @Test
    void aClusterThatStartsWhileTheBucketIsDownWaitsForIt() {
        Scene scene = new Scene(1, BROKERS);
        scene.call(0).await();
        SimBucket.Rule outage = scene.cluster.bucket().hold(call -> true);
        restart(scene, Role.values());
        var second = scene.call(0).send();
        scene.runMillis(20_000);
        assertThat(second).isNotDone();
        assertThat(ArchiveDoubt.reason(scene.cluster.state()).orElseThrow()).contains("compared with its archive");

        outage.lift();
        scene.world.await(second);
        scene.cluster.awaitGreen();
        assertThat(scene.verify()).isEqualTo(2);
    }

    @Test
    void noPositionIsGivenAgainOnAnOldCopyOfTheBucket() {
        Scene scene = new Scene(1, OBJECTS);
        scene.call(0).await();
        Map<String, byte[]> objects = scene.cluster.bucket().objects();
        Map<String, byte[]> old = Map.copyOf(objects);
        scene.call(0).await();
        scene.runMillis(12_000);
        Map<String, byte[]> whole = Map.copyOf(objects);
        objects.keySet().retainAll(old.keySet());
        restart(scene, Role.OBJECT_LOG, Role.WRITER);
        var third = scene.call(0).send();
        scene.runMillis(10_000);
        assertThat(third).isNotDone();

        objects.putAll(whole);
        scene.world.await(third);
        assertThat(scene.verify()).isEqualTo(3);
    }
}
