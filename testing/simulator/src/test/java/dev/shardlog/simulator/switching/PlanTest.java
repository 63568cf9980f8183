package dev.shardlog.simulator.switching;

import static dev.shardlog.simulator.SimCluster.BROKERS;
import static dev.shardlog.simulator.SimCluster.OBJECTS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.shardlog.client.ProducerOptions;
import dev.shardlog.cluster.Command;
import dev.shardlog.cluster.OrderCommand;
import dev.shardlog.cluster.OrderCommand.Steer.Turn;
import dev.shardlog.cluster.Pacing;
import dev.shardlog.cluster.Plan;
import dev.shardlog.cluster.Plan.Phase;
import dev.shardlog.cluster.Role;
import dev.shardlog.cluster.Shard;
import dev.shardlog.cluster.Traffic;
import dev.shardlog.cluster.feed.MetadataProtocol;
import dev.shardlog.simulator.Scene;
import dev.shardlog.testkit.SimBucket;
import dev.shardlog.testkit.Wires;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Orders in waves, on a whole cluster with two coordinators. Time here is virtual. */
class PlanTest {
    private final Scene scene = new Scene(8, BROKERS);

    private void order(Pacing pacing) {
        scene.clients.pipeline(Duration.ofMillis(60), ProducerOptions.DEFAULT);
        scene.world.await(scene.clients.order(OBJECTS, scene.clients.allShards(), pacing));
    }

    private Plan plan() {
        return scene.cluster.state().plan(1).orElseThrow();
    }

    private void await(Phase phase) {
        scene.until("the plan is " + phase, () -> plan().phase() == phase);
    }

    private void steer(Turn turn) {
        scene.world.await(scene.clients.steer(plan(), turn));
    }

    private List<Shard> onObjects() {
        return scene.cluster.state().shards().stream()
                .filter(shard -> shard.chain().open().backend().equals(OBJECTS))
                .toList();
    }

    private List<String> coordinators() {
        return scene.cluster.names(Role.COORDINATOR);
    }

    @Test
    void aCanaryTriesEveryWriterAndHoldsUntilItIsResumed() {
        order(new Pacing(3, 0, true, 500, 0, null));
        await(Phase.PAUSED);
        scene.runMillis(5000);
        assertThat(onObjects()).hasSize(3).extracting(Shard::owner).doesNotHaveDuplicates();

        steer(Turn.RESUME);
        await(Phase.DONE);
        assertThat(onObjects()).hasSize(8);
        assertThat(scene.cluster.state().history())
                .extracting(event -> event.by() + " " + event.what())
                .containsExactly("coordinator paused after the first wave", "operator resumed", "coordinator finished");
        assertThat(scene.verify()).isPositive();
    }

    @Test
    void twoCoordinatorsThatCrashInTurnNeverCutASoakShort() {
        order(new Pacing(0, 2, false, 1000, 0, null));
        for (int wave = 1; wave <= 3; wave++) {
            int moved = 2 * wave;
            scene.until("wave " + wave, () -> onObjects().size() >= moved);
            scene.runMillis(900);
            assertThat(onObjects()).hasSize(moved);
            if (wave > 1) {
                coordinators().forEach(scene.cluster::reboot);
            }
        }
        await(Phase.DONE);
        assertThat(scene.verify()).isPositive();
    }

    @Test
    void shardsThatWaitForTheirWaveStillSpreadOverTheWriters() {
        order(new Pacing(1, 0, true, 0, 0, null));
        await(Phase.PAUSED);
        String writer = scene.owner(7);
        scene.cluster.node(writer).kill();
        scene.awaitTakeover(7, writer);
        scene.cluster.reboot(writer);
        scene.until(
                "the writer has its share again",
                () -> scene.cluster.state().shards().stream()
                                .filter(shard -> shard.owner().equals(writer))
                                .count()
                        >= 2);
        assertThat(onObjects()).hasSize(1);
    }

    @Test
    void aWaveThatWasOnItsWayDoesNotOutrunAPause() {
        Wires.Rule advances = scene.world
                .wires()
                .hold(message -> !message.answer()
                        && coordinators().contains(message.from())
                        && message.request() instanceof MetadataProtocol.CommitCommand commit
                        && commit.command() instanceof Command.Signed);
        order(new Pacing(1, 0, false, 200, 0, null));
        scene.until("both coordinators release the next wave", () -> advances.hits() >= 2);
        steer(Turn.PAUSE);
        advances.lift();
        scene.runMillis(5000);
        assertThat(onObjects()).hasSize(1);

        steer(Turn.RESUME);
        assertThat(scene.verify()).isPositive();
        assertThat(onObjects()).hasSize(8);
    }

    @Test
    void aRollbackNeedsNeitherACoordinatorNorTheTarget() {
        order(new Pacing(4, 0, true, 0, 0, null));
        await(Phase.PAUSED);
        coordinators().forEach(name -> scene.cluster.node(name).kill());
        SimBucket.Rule stall = scene.cluster.bucket().hold(call -> true);
        steer(Turn.ROLL_BACK);
        scene.runMillis(1000);
        assertThat(onObjects()).isEmpty();

        stall.lift();
        coordinators().forEach(scene.cluster::reboot);
        assertThat(scene.verify()).isPositive();
        assertThat(onObjects()).isEmpty();
    }

    @Test
    void resumingReleasesNoWaveWhileTheCanaryHasFallenBack() {
        order(new Pacing(3, 0, true, 500, 0, null));
        await(Phase.PAUSED);
        SimBucket.Rule stall = scene.cluster.bucket().hold(call -> true);
        scene.until("the canary has fallen back", () -> onObjects().isEmpty());
        steer(Turn.RESUME);
        scene.runMillis(3000);
        assertThat(plan().released()).isOne();
        assertThat(plan().pacing().hold())
                .as("the pace by which a repeat finds it")
                .isTrue();

        stall.lift();
        await(Phase.DONE);
        assertThat(onObjects()).hasSize(8);
        assertThat(scene.verify()).isPositive();
    }

    @Test
    void theGuardRollsBackASlowTargetBeforeTheSecondWave() {
        scene.cluster.bucket().setSpeed(SimBucket.Speed.S3);
        order(new Pacing(2, 0, false, Pacing.LEAST_GUARDED_SOAK_MILLIS, 50, null));
        await(Phase.ROLLED_BACK);
        assertThat(plan().released()).isEqualTo(1);
        assertThat(plan().reason()).contains("p99 wait on objects stayed over 50 ms");
        assertThat(scene.verify()).isPositive();
        assertThat(onObjects()).isEmpty();
    }

    @Test
    void theGuardStillWatchesAPausedPlan() {
        order(new Pacing(2, 0, true, Pacing.LEAST_GUARDED_SOAK_MILLIS, 0, 1.0));
        await(Phase.PAUSED);
        SimBucket.Rule stall = scene.cluster.bucket().hold(call -> true);
        await(Phase.ROLLED_BACK);
        assertThat(scene.cluster.state().history().getLast().by()).isEqualTo("guard");

        stall.lift();
        assertThat(scene.verify()).isPositive();
        assertThat(onObjects()).isEmpty();
    }

    @Test
    void theGuardDoesNotTripOnAVerdictThatTheOrderHasCleared() {
        scene.clients.pipeline(Duration.ofMillis(60), ProducerOptions.DEFAULT);
        scene.switchTo(OBJECTS);
        SimBucket.Rule stall = scene.cluster.bucket().hold(call -> true);
        scene.runMillis(5000);
        stall.lift();
        scene.runMillis(2000);
        assertThat(Traffic.of(scene.cluster.condition(scene.owner(0)), OBJECTS).distrusted())
                .isOne();

        order(new Pacing(0, 0, false, Pacing.LEAST_GUARDED_SOAK_MILLIS, 1000, null));
        scene.until(
                "the plan ends", () -> !scene.cluster.state().plans().getLast().isActive());
        assertThat(scene.cluster.state().plans().getLast().phase()).isEqualTo(Phase.DONE);
    }

    @Test
    void theGuardLetsAHealthyTargetThroughAndWatchesTheLastWaveToo() {
        scene.cluster.bucket().setSpeed(SimBucket.Speed.S3);
        order(new Pacing(2, 3, false, Pacing.LEAST_GUARDED_SOAK_MILLIS, 1000, 0.0));
        scene.awaitSettled(OBJECTS);
        scene.runMillis(1500);
        assertThat(plan().phase()).isEqualTo(Phase.RUNNING);
        await(Phase.DONE);

        Traffic seen = Traffic.of(scene.cluster.condition(scene.owner(0)), OBJECTS);
        assertThat(seen.writes()).isPositive();
        assertThat(seen.p50Micros()).isBetween(40_000L, seen.p99Micros());
        assertThat(Traffic.of(scene.cluster.condition(scene.owner(0)), BROKERS)).isEqualTo(Traffic.NONE);
        assertThat(scene.verify()).isPositive();
    }

    @Test
    void theGuardRollsBackATargetThatIsTooSlowToAnswerInEverySecond() {
        scene.world.await(scene.cluster.attach("excluder").metadata().commit(new OrderCommand.Exclude(BROKERS, true)));
        scene.world.await(
                scene.clients.order(OBJECTS, scene.clients.allShards(), new Pacing(0, 0, false, 600_000, 200, null)));
        scene.until("the shards have moved", () -> onObjects().size() == 8);
        SimBucket.Speed usual = SimBucket.Speed.LOCAL;
        scene.cluster
                .bucket()
                .setSpeed(new SimBucket.Speed(new SimBucket.Latency(1500, 1501), usual.get(), usual.list(), 0));
        for (int write = 0; write < 20 && plan().isActive(); write++) {
            long sentNs = scene.world.nowNs();
            scene.call(0).await();
            assertThat(Duration.ofNanos(scene.world.nowNs() - sentNs).toMillis() > 200 || !plan().isActive())
                    .isTrue();
        }
        assertThat(plan().phase()).as("the guard has tripped").isEqualTo(Phase.ROLLED_BACK);
    }

    @Test
    void theGuardDoesNotTripOnTheOldVerdictOfAWriterThatTheOrderGivesNoShard() {
        scene.clients.pipeline(Duration.ofMillis(60), ProducerOptions.DEFAULT);
        scene.switchTo(OBJECTS);
        SimBucket.Rule stall = scene.cluster.bucket().hold(call -> true);
        scene.runMillis(5000);
        scene.switchTo(BROKERS);
        stall.lift();

        scene.world.await(scene.clients.order(OBJECTS, List.of(0), new Pacing(0, 0, false, 4000, 1000, null)));
        scene.until(
                "the plan ends",
                () -> scene.cluster
                        .state()
                        .plan(3)
                        .filter(plan -> !plan.isActive())
                        .isPresent());
        assertThat(scene.cluster.state().plans().getLast().phase()).isEqualTo(Phase.DONE);
    }
}
