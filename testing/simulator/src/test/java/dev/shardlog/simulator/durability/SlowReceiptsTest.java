package dev.shardlog.simulator.durability;

import static dev.shardlog.simulator.SimCluster.BROKERS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.shardlog.cluster.Role;
import dev.shardlog.cluster.backends.LostWrites;
import dev.shardlog.simulator.Scene;
import dev.shardlog.simulator.SimCluster;
import dev.shardlog.simulator.StoppedCluster;
import dev.shardlog.testkit.SimDisk;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** On slow disks, witnesses sync while brokers sync their receipts. */
class SlowReceiptsTest {
    private static List<Integer> receipts(SimCluster cluster) {
        return cluster.names(Role.BROKER).stream()
                .map(name -> cluster.node(name).disk())
                .map(SlowReceiptsTest::hashOfReceipts)
                .toList();
    }

    private static int hashOfReceipts(SimDisk disk) {
        return Arrays.deepHashCode(new Object[] {disk.peek("receipts-log-a"), disk.peek("receipts-log-b")});
    }

    @Test
    void aPowerLossAtAnyStepBesideOneLostDiskLosesNothingAndHoldsUpNothing() {
        boolean acknowledged = false;
        int overlapped = 0;
        for (int step = 0; !acknowledged; step++) {
            Scene scene = new Scene(1, new SimCluster.Shape(1, 3, 1, 1, 3, 1, 0, Duration.ofHours(1)), BROKERS);
            SimCluster cluster = scene.cluster;
            cluster.names(Role.BROKER).forEach(name -> cluster.node(name).disk().setMaxDelay(Duration.ofMillis(20)));
            scene.call(0).await();
            scene.runMillis(100);
            List<Integer> before = receipts(cluster);
            Scene.Call call = scene.call(0);
            CompletableFuture<?> sent = call.sendTo("writer-1");
            scene.runMillis(3L * step);
            acknowledged = sent.isDone();
            long receipted = receipts(cluster).stream()
                    .filter(hash -> !before.contains(hash))
                    .count();
            boolean noted = cluster.storedBy("metadata-1").ends().of(0) == 2;
            overlapped += noted && receipted < 2 ? 1 : 0;
            assertThat(!acknowledged || receipted >= 2)
                    .as("two brokers have receipts")
                    .isTrue();

            StoppedCluster stopped = new StoppedCluster(cluster, cluster.names());
            stopped.wipe("broker-" + (1 + step % 3));
            stopped.start();
            scene.clients.reconnect();
            cluster.awaitGreen();
            assertThat(scene.open(0).start()).isGreaterThanOrEqualTo(noted || acknowledged ? 2 : 1);
            assertThat(call.await().position()).isEqualTo(1);
            assertThat(LostWrites.of(cluster.state()).describe()).isEmpty();
        }
        assertThat(overlapped).as("steps with a note and without receipts").isPositive();
    }
}
