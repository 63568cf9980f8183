package dev.shardlog.simulator.fleet;

import static dev.shardlog.simulator.SimCluster.OBJECTS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.shardlog.cluster.Command;
import dev.shardlog.cluster.Role;
import dev.shardlog.simulator.Scene;
import dev.shardlog.testkit.SimBucket;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** An object-log service that restarts on another bucket. */
class WrongBucketTest {
    private final Scene scene = new Scene(4, OBJECTS);

    private void writeToEveryShard() {
        for (int shard = 0; shard < 4; shard++) {
            scene.world.await(scene.call(shard).attempt(Duration.ofSeconds(20)));
        }
    }

    @ParameterizedTest
    @CsvSource({"0, true", "1, true", "0, false", "1, false"})
    void aServiceStoresNothingInAWrongBucketAndEndsNoSegmentByIt(int which, boolean labelled) {
        writeToEveryShard();
        List<String> services = scene.cluster.names(Role.OBJECT_LOG);
        String stray = services.get(which);
        String sound = services.get(1 - which);
        String writer = scene.owner(0);
        List.of(stray, sound, writer).forEach(name -> scene.cluster.node(name).kill());
        if (!labelled) {
            SimBucket bucket = scene.cluster.bucket();
            bucket.keys("_label/").forEach(bucket::lose);
            scene.world.await(
                    scene.clients.commit(new Command.Put(Map.of(), Map.of(), List.of("buckets/backends/objects"))));
        }
        SimBucket other = new SimBucket(scene.world);
        scene.cluster.setBucket(stray, other);
        scene.cluster.reboot(stray);
        scene.cluster.reboot(writer);
        scene.runMillis(3000);
        scene.cluster.reboot(sound);

        writeToEveryShard();
        assertThat(scene.cluster.condition(stray).problems())
                .singleElement()
                .asString()
                .contains("wrong bucket");
        assertThat(other.objects()).isEmpty();

        scene.cluster.node(stray).kill();
        scene.cluster.setBucket(stray, scene.cluster.bucket());
        scene.cluster.reboot(stray);
        assertThat(scene.verify()).isEqualTo(8);
    }
}
