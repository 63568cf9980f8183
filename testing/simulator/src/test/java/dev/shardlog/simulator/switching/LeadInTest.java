package dev.shardlog.simulator.switching;

import static dev.shardlog.simulator.SimCluster.BROKERS;
import static dev.shardlog.simulator.SimCluster.OBJECTS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.shardlog.loglet.SegmentId;
import dev.shardlog.simulator.Scene;
import dev.shardlog.testkit.SimBucket;
import java.time.Duration;
import org.junit.jupiter.api.Test;

/** Copies of live writes go ahead of a planned move, and no client waits for them. Time here is virtual. */
class LeadInTest {
    private static final Duration PROMPTLY = Duration.ofMillis(50);

    private final Scene scene = new Scene(1, BROKERS);

    private void writePromptlyFor(int millis) {
        for (int at = 0; at < millis; at += 10) {
            scene.world.await(scene.call(0).attempt(PROMPTLY));
            scene.runMillis(10);
        }
    }

    @Test
    void noWriteWaitsForATargetThatIsSlowToStart() {
        var cold = scene.cluster.bucket().hold(call -> call.verb() == SimBucket.Verb.PUT);
        scene.order(OBJECTS);
        writePromptlyFor(500);
        assertThat(cold.hits()).as("the target has had copies").isGreaterThan(5);
        assertThat(scene.open(0).backend()).isEqualTo(BROKERS);

        cold.lift();
        scene.awaitSettled(OBJECTS);
        assertThat(scene.verify()).isEqualTo(50);
    }

    @Test
    void anOrderTakenBackMeanwhileLeavesNoTraceInTheChainOrTheStore() {
        scene.cluster.bucket().setSpeed(SimBucket.Speed.S3);
        SegmentId before = scene.open(0).id();
        scene.order(OBJECTS);
        writePromptlyFor(150);
        scene.order(BROKERS);
        scene.runMillis(1500);
        assertThat(scene.open(0).id()).isEqualTo(before);
        assertThat(scene.cluster.bucket().keys("log/")).isNotEmpty();

        scene.until("cleanup", () -> scene.cluster.bucket().keys("log/").isEmpty());
        assertThat(scene.verify()).isEqualTo(15);
    }

    @Test
    void aShardWhoseBackendKeepsItWaitingMovesAtOnce() {
        SimBucket.Latency slow = new SimBucket.Latency(200, 200);
        scene.cluster.bucket().setSpeed(new SimBucket.Speed(slow, slow, slow, 0));
        var deaf = scene.world.wires().drop(scene.between(scene.owner(0), "broker", false));
        var write = scene.call(0).send();
        scene.runMillis(400);
        scene.order(OBJECTS);
        scene.runMillis(300);
        assertThat(write).isCompleted();

        deaf.lift();
        assertThat(scene.verify()).isEqualTo(1);
    }
}
