package dev.shardlog.simulator.fleet;

import static dev.shardlog.simulator.SimCluster.BROKERS;
import static dev.shardlog.simulator.SimCluster.OBJECTS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.shardlog.cluster.Role;
import dev.shardlog.simulator.Scene;
import dev.shardlog.testkit.KnownBug;
import dev.shardlog.testkit.SimBucket;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

/** An operator copies the bucket while nodes run, and later starts every service on that copy. */
class LiveCopyTest {
    private final Scene scene = new Scene(1, OBJECTS);

    @Test
    @KnownBug(id = "loss-858", failsWith = "the only bucket with the second write")
    void aCopyThatLacksWritesDoesNotDisplaceTheBucket() {
        SimBucket real = scene.cluster.bucket();
        SimBucket copy = new SimBucket(scene.world);
        scene.call(0).await();
        copy.objects().putAll(real.objects());
        scene.call(0).await();
        scene.switchTo(BROKERS);

        restartOn(copy);
        scene.order(OBJECTS);
        scene.runMillis(5000);
        scene.until("the write ends", scene.call(0).attempt(Duration.ofSeconds(5))::isDone);

        restartOn(real);
        assertThat(scene.cluster.condition("object-log-1").toString())
                .as("the only bucket with the second write")
                .doesNotContain("lacks the cluster's label");
    }

    private void restartOn(SimBucket bucket) {
        List<String> services = scene.cluster.names(Role.OBJECT_LOG);
        services.forEach(service -> scene.cluster.node(service).kill());
        for (String service : services) {
            scene.cluster.setBucket(service, bucket);
            scene.cluster.reboot(service);
        }
        scene.runMillis(10_000);
    }
}
