package dev.shardlog.simulator.switching;

import static dev.shardlog.simulator.SimCluster.BROKERS;
import static dev.shardlog.simulator.SimCluster.OBJECTS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.shardlog.broker.AppendBlocks;
import dev.shardlog.cluster.OrderCommand;
import dev.shardlog.cluster.Pacing;
import dev.shardlog.cluster.Plan;
import dev.shardlog.cluster.Role;
import dev.shardlog.simulator.Scene;
import dev.shardlog.simulator.SimCluster;
import dev.shardlog.simulator.SteadyWrites;
import dev.shardlog.testkit.SimBucket;
import dev.shardlog.testkit.Wires;
import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;

/** The guard sits out one stall, and rolls back for lasting trouble that the source does not share. Time here is virtual. */
@Tag("slow")
class GuardTest {
    private static final Pacing GUARD = new Pacing(0, 0, false, 6000, 2000, 1.0);

    enum Fault {
        BUCKET,
        SERVICE,
        BOTH_BACKENDS
    }

    private final Scene scene = new Scene(1, new SimCluster.Shape(4, 3, 1, 2, 3, 1), BROKERS);

    private SteadyWrites switchUnderLoad() {
        scene.world.wires().skipEncoding();
        scene.cluster.bucket().setSpeed(SimBucket.Speed.S3);
        SteadyWrites writes = new SteadyWrites(scene.cluster, scene.clients, Duration.ofMillis(100));
        scene.runMillis(6000);
        scene.world.await(scene.clients.order(OBJECTS, scene.clients.allShards(), GUARD));
        scene.awaitSettled(OBJECTS);
        scene.runMillis(500);
        return writes;
    }

    /** Returns what ends it. */
    private Runnable begin(Fault fault) {
        if (fault == Fault.BUCKET) {
            return scene.cluster.bucket().hold(call -> true)::lift;
        }
        List<String> names = Stream.concat(
                        scene.cluster.names(Role.OBJECT_LOG).stream(),
                        fault == Fault.SERVICE ? Stream.empty() : scene.cluster.names(Role.BROKER).stream())
                .toList();
        names.forEach(name -> scene.cluster.node(name).pause());
        return () -> names.forEach(name -> scene.cluster.node(name).resume());
    }

    private Plan plan() {
        return scene.cluster.state().plans().getLast();
    }

    private void assertEnds(Plan.Phase phase) {
        scene.until("the plan ends", () -> !plan().isActive());
        assertThat(plan().phase()).as(plan().reason()).isEqualTo(phase);
    }

    @ParameterizedTest
    @CsvSource({
        "BUCKET, false, 0",
        "BUCKET, true, 300",
        "SERVICE, false, 600",
        "SERVICE, true, 900",
        "BOTH_BACKENDS, false, 0",
        "BOTH_BACKENDS, false, 500"
    })
    void oneStallRollsNothingBack(Fault fault, boolean mustStay, int laterMillis) {
        scene.world.await(
                scene.cluster.attach("excluder").metadata().commit(new OrderCommand.Exclude(BROKERS, mustStay)));
        SteadyWrites writes = switchUnderLoad();
        scene.runMillis(laterMillis);
        Runnable end = begin(fault);
        scene.runMillis(2100);
        end.run();
        assertEnds(Plan.Phase.DONE);
        writes.finish();
    }

    @ParameterizedTest
    @EnumSource(names = {"BUCKET", "SERVICE"})
    void aDeadTargetIsLeftWithinASecondAndRolledBackWithinFour(Fault fault) {
        SteadyWrites writes = switchUnderLoad();
        writes.forgetWaits();
        begin(fault);
        scene.runMillis(4000);
        assertThat(writes.longestWait(scene.clients.allShards())).isLessThan(Duration.ofSeconds(1));
        assertThat(plan().phase()).isEqualTo(Plan.Phase.ROLLED_BACK);
        assertThat(plan().reason()).contains("objects stopped answering");
    }

    /** Writes wait for this rollback, so it comes as soon as the silence is longer than a stall. */
    @ParameterizedTest
    @EnumSource(names = {"BUCKET", "SERVICE"})
    void aDeadTargetThatShardsCannotLeaveIsRolledBackAfterThreeSeconds(Fault fault) {
        scene.world.await(scene.cluster.attach("excluder").metadata().commit(new OrderCommand.Exclude(BROKERS, true)));
        switchUnderLoad();
        begin(fault);
        scene.runMillis(3300);
        assertThat(plan().phase()).isEqualTo(Plan.Phase.ROLLED_BACK);
    }

    /** Writes wait for this rollback too, and every one of them has been slow from the start. */
    @Test
    void aSlowTargetThatShardsCannotLeaveIsRolledBackAsSoonAsADeadOne() {
        scene.world.await(scene.cluster.attach("excluder").metadata().commit(new OrderCommand.Exclude(BROKERS, true)));
        switchUnderLoad();
        SimBucket.Speed usual = SimBucket.Speed.S3;
        scene.cluster
                .bucket()
                .setSpeed(new SimBucket.Speed(new SimBucket.Latency(2200, 2300), usual.get(), usual.list(), 0));
        scene.runMillis(3300);
        assertThat(plan().phase()).as("the plan after 3.3 s of slow puts").isEqualTo(Plan.Phase.ROLLED_BACK);
    }

    /** Half of the probes of the first are in time. */
    @ParameterizedTest
    @CsvSource({"520, 1200", "900, 1000"})
    void aBrownoutThatKeepsShardsAwayIsRolledBack(int medianMillis, int p99Millis) {
        switchUnderLoad();
        Runnable end = begin(Fault.BUCKET);
        scene.runMillis(900);
        end.run();
        SimBucket.Speed usual = SimBucket.Speed.S3;
        scene.cluster
                .bucket()
                .setSpeed(new SimBucket.Speed(
                        new SimBucket.Latency(medianMillis, p99Millis), usual.get(), usual.list(), 0));
        assertEnds(Plan.Phase.ROLLED_BACK);
    }

    @Test
    void aTargetThatStallsSoonAfterEachReturnIsRolledBack() {
        switchUnderLoad();
        for (int stay = 0; stay < 6 && plan().isActive(); stay++) {
            Runnable end = begin(Fault.BUCKET);
            scene.runMillis(900);
            end.run();
            scene.until(
                    "the shards return",
                    () -> !plan().isActive() || scene.shard(0).settledOn(OBJECTS));
            scene.runMillis(1000);
        }
        assertThat(plan().phase()).isEqualTo(Plan.Phase.ROLLED_BACK);
    }

    @Test
    void theGuardWaitsWhileTheSourceIsDeadTooAndRollsBackOnceThatReturns() {
        switchUnderLoad();
        Wires.Rule deadDisks = scene.world.wires().hold(message -> message.request() instanceof AppendBlocks);
        begin(Fault.BUCKET);
        scene.runMillis(15_000);
        assertThat(plan().phase()).as(plan().reason()).isEqualTo(Plan.Phase.RUNNING);
        assertThat(scene.cluster.condition("coordinator-1").problems())
                .anyMatch(problem -> problem.contains("brokers are slow or fail too"));

        deadDisks.lift();
        assertEnds(Plan.Phase.ROLLED_BACK);
    }
}
