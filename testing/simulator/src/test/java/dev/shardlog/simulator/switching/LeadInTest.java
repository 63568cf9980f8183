package dev.shardlog.simulator.switching;

import static dev.shardlog.simulator.SimCluster.BROKERS;
import static dev.shardlog.simulator.SimCluster.OBJECTS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.shardlog.loglet.SegmentId;
import dev.shardlog.simulator.Scene;
import dev.shardlog.simulator.SteadyWrites;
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

    /** A cold path passes the first few copies, and then falls behind the load until its code is compiled. */
    @Test
    void noShardMovesToATargetOnlyToLeaveItWhileItWarmsUp() {
        SteadyWrites writes = new SteadyWrites(scene.cluster, scene.clients, Duration.ofMillis(20));
        scene.runMillis(1000);
        putsTake(200);
        scene.order(OBJECTS);
        scene.runMillis(150);
        putsTake(1100);
        scene.runMillis(2000);
        putsTake(100);
        scene.awaitSettled(OBJECTS);

        assertThat(scene.cluster.condition(scene.owner(0)).figures()).containsEntry("fallbacks", 0L);
        assertThat(writes.longestWait(scene.clients.allShards())).isLessThan(Duration.ofMillis(300));
    }

    @Test
    void noWriteWaitsForATargetThatIsColdButNotSoSlowThatAShardWouldLeave() {
        SteadyWrites writes = new SteadyWrites(scene.cluster, scene.clients, Duration.ofMillis(20));
        scene.runMillis(1000);
        putsTake(350);
        scene.order(OBJECTS);
        scene.runMillis(1100);
        putsTake(80);
        scene.awaitSettled(OBJECTS);

        assertThat(writes.longestWait(scene.clients.allShards())).isLessThan(Duration.ofMillis(200));
    }

    @Test
    void norToOneThatIsSilentWhileItWarmsUp() {
        var _ = new SteadyWrites(scene.cluster, scene.clients, Duration.ofMillis(20));
        var cold = scene.cluster.bucket().hold(call -> call.verb() == SimBucket.Verb.PUT);
        scene.order(OBJECTS);
        scene.runMillis(1800);
        cold.lift();
        scene.awaitSettled(OBJECTS);

        assertThat(scene.cluster.condition(scene.owner(0)).figures().get("fallbacks"))
                .as("fallbacks")
                .isZero();
    }

    @Test
    void aTargetThatStaysSlowIsTriedAllTheSame() {
        putsTake(600);
        scene.order(OBJECTS);
        scene.runMillis(6000);
        assertThat(scene.cluster.condition(scene.owner(0)).figures()).containsEntry("fallbacks", 1L);
    }

    private void putsTake(int millis) {
        SimBucket.Speed local = SimBucket.Speed.LOCAL;
        scene.cluster
                .bucket()
                .setSpeed(new SimBucket.Speed(new SimBucket.Latency(millis, millis + 1), local.get(), local.list(), 1));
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
