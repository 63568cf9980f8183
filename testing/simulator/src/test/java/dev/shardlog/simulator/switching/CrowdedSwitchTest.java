package dev.shardlog.simulator.switching;

import static dev.shardlog.simulator.SimCluster.BROKERS;
import static dev.shardlog.simulator.SimCluster.OBJECTS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.shardlog.broker.AppendBlocks;
import dev.shardlog.cluster.OrderCommand;
import dev.shardlog.cluster.Pacing;
import dev.shardlog.cluster.Plan;
import dev.shardlog.cluster.Traffic;
import dev.shardlog.protocol.ProducerId;
import dev.shardlog.simulator.Http;
import dev.shardlog.simulator.Scene;
import dev.shardlog.simulator.SimCluster;
import dev.shardlog.simulator.SteadyWrites;
import dev.shardlog.testkit.SimBucket;
import dev.shardlog.testkit.SimNode;
import java.time.Duration;
import java.util.List;
import java.util.function.BooleanSupplier;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A switch and its guard tell a bad backend from nodes that are short of CPU, and from a writer's own queue. */
@Tag("slow")
class CrowdedSwitchTest {
    /** That of a plain {@code switch}. */
    private static final Pacing USUAL_GUARD = new Pacing(0, 0, false, 3000, 2000, 1.0);

    private static final SimCluster.Shape ONE_OF_EACH = new SimCluster.Shape(4, 3, 1, 1, 3, 1);
    private static final SimCluster.Shape TWO_OF_EACH = new SimCluster.Shape(6, 3, 1, 2, 3, 2);
    private static final Duration SECOND = Duration.ofSeconds(1);

    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3})
    void aGuardedSwitchOnFullCoresFinishesAndStays(int seed) {
        Scene scene = new Scene(seed, TWO_OF_EACH, BROKERS);
        SteadyWrites writes = load(scene);
        scene.cluster.names().forEach(name -> starve(scene, name, () -> true));
        scene.runMillis(10_000);

        orderGuarded(scene, OBJECTS);
        assertFinishes(scene);
        for (int second = 0; second < 30; second++) {
            scene.runMillis(1000);
            assertThat(scene.cluster.state().shards())
                    .allMatch(shard -> shard.backend().equals(OBJECTS));
        }
        writes.finish();
    }

    @ParameterizedTest
    @ValueSource(ints = {370, 420, 470})
    void aSwitchToBrokersThatAreAllSlowAlikeConverges(int millis) {
        Scene scene = new Scene(1, new SimCluster.Shape(1, 3, 1, 1, 3, 1), OBJECTS);
        slowBrokers(scene, Duration.ofMillis(millis));
        scene.order(BROKERS);
        scene.runMillis(3000);
        assertThat(scene.shard(0).backend()).isEqualTo(BROKERS);
    }

    @Test
    void shardsReturnSoonAfterAnOutageOnFullCores() {
        Scene scene = new Scene(1, ONE_OF_EACH, OBJECTS);
        load(scene);
        SimBucket.Rule outage = scene.cluster.bucket().refuse(call -> true);
        starve(scene, "object-log-1", () -> true);
        starve(scene, "writer-1", () -> true);
        scene.runMillis(10_000);
        assertThat(scene.shard(0).backend()).isEqualTo(BROKERS);

        outage.lift();
        scene.runMillis(20_000);
        assertThat(scene.cluster.condition("writer-1").waitingFor()).isEmpty();
        assertThat(scene.shard(0).backend()).isEqualTo(OBJECTS);
    }

    @Test
    void aDeadStoreIsLeftWithinASecondOnceTheCoresAreFreeAgain() {
        Scene scene = new Scene(1, ONE_OF_EACH, OBJECTS);
        SteadyWrites writes = load(scene);
        long freeNs = scene.world.nowNs() + Duration.ofSeconds(10).toNanos();
        starve(scene, "object-log-1", () -> scene.world.nowNs() < freeNs);
        scene.runMillis(72_000);
        assertLeavesADeadStore(scene, writes, SECOND);
    }

    @Test
    void aDeadStoreIsLeftBeforeAWriteIsRefusedEvenJustAfterHiccups() {
        Scene scene = new Scene(1, ONE_OF_EACH, OBJECTS);
        SteadyWrites writes = load(scene);
        long freeNs = scene.world.nowNs() + Duration.ofSeconds(30).toNanos();
        starve(scene, "object-log-1", () -> scene.world.nowNs() < freeNs);
        scene.runMillis(50_000);
        assertLeavesADeadStore(scene, writes, Duration.ofMillis(1800));
    }

    @Test
    void outagesEarnABackendNoPatience() {
        Scene scene = new Scene(1, ONE_OF_EACH, OBJECTS);
        SteadyWrites writes = load(scene);
        for (int millis : List.of(3000, 1500, 3000)) {
            scene.cluster.node("object-log-1").pause();
            scene.runMillis(millis);
            scene.cluster.node("object-log-1").resume();
            scene.awaitSettled(OBJECTS);
        }
        assertLeavesADeadStore(scene, writes, SECOND);
    }

    @Test
    void shardsDoNotReturnOverALinkThatStaysSlow() {
        Scene scene = new Scene(1, ONE_OF_EACH, OBJECTS);
        SteadyWrites writes = load(scene);
        scene.world
                .wires()
                .setExtraDelay(message ->
                        message.to().equals("object-log-1") && message.from().equals("writer-1")
                                ? SECOND
                                : Duration.ZERO);
        scene.runMillis(60_000);
        assertThat(writes.longestWait(scene.clients.allShards())).isLessThan(SECOND);
        assertThat(scene.cluster.condition("writer-1").figures()).containsEntry("fallbacks", 1L);
    }

    @Test
    void anEarlierHiccupExcusesNoStoreThatPassesOnlyProbes() {
        Scene scene = new Scene(1, ONE_OF_EACH, BROKERS);
        load(scene);
        scene.cluster.node("object-log-1").cpu().occupy(Duration.ofMillis(300).toNanos());
        scene.runMillis(5000);
        passOnlyProbes(scene);
        orderGuarded(scene, OBJECTS);

        scene.runMillis(12_000);
        assertThat(plan(scene).phase()).isEqualTo(Plan.Phase.ROLLED_BACK);
    }

    @Test
    void norDoHiccupsEveryFewSeconds() {
        Scene scene = new Scene(1, ONE_OF_EACH, BROKERS);
        load(scene);
        scene.app.every(
                Duration.ofSeconds(2),
                () -> scene.cluster
                        .node("object-log-1")
                        .cpu()
                        .occupy(Duration.ofMillis(300).toNanos()));
        scene.runMillis(5000);
        passOnlyProbes(scene);
        orderGuarded(scene, OBJECTS);

        scene.runMillis(60_000);
        assertThat(plan(scene).phase())
                .as("the switch to a store that takes no data")
                .isEqualTo(Plan.Phase.ROLLED_BACK);
    }

    private static void passOnlyProbes(Scene scene) {
        scene.cluster
                .bucket()
                .hold(call -> scene.cluster.state().shards().stream()
                        .anyMatch(shard -> shard.backend().equals(OBJECTS)));
    }

    @Test
    void aGuardedSwitchToServicesThatArePausedHalfOfTheTimeFinishes() {
        Scene scene = new Scene(1, TWO_OF_EACH, BROKERS);
        load(scene);
        for (String name : List.of("object-log-1", "object-log-2")) {
            SimNode service = scene.cluster.node(name);
            scene.app.every(Duration.ofMillis(1500), () -> {
                service.pause();
                scene.world.after(Duration.ofMillis(700), service::resume);
            });
        }
        scene.runMillis(5000);
        orderGuarded(scene, OBJECTS);
        assertFinishes(scene);
    }

    /** The probes of the first are slow for long, and the second answers none at first. */
    @ParameterizedTest
    @CsvSource({"2000, 0, 15000", "100, 7000, 0"})
    void aTargetThatIsSlowToWarmUpOnFullCoresIsNotRolledBack(int putMillis, int silentMillis, int slowMillis) {
        Scene scene = switchToAStarvedStore(putMillis);
        SimBucket.Rule silence = scene.cluster.bucket().hold(call -> true);
        scene.runMillis(silentMillis);
        silence.lift();
        scene.runMillis(slowMillis);
        scene.cluster.bucket().setSpeed(SimBucket.Speed.S3);
        assertFinishes(scene);
    }

    @Test
    void oneThatStaysSlowIs() {
        Scene scene = switchToAStarvedStore(2000);
        scene.runMillis(40_000);
        assertThat(plan(scene).phase()).isEqualTo(Plan.Phase.ROLLED_BACK);
    }

    @Test
    void twoStaysInVainOnFullCoresRollNothingBack() {
        Scene scene = switchToAStarvedStore(100);
        for (int stay = 0; stay < 2; stay++) {
            scene.until("the arrival", () -> scene.shard(0).backend().equals(OBJECTS));
            SimBucket.Rule stall = scene.cluster.bucket().hold(call -> true);
            scene.until("the fallback", () -> scene.shard(0).backend().equals(BROKERS));
            stall.lift();
        }
        assertFinishes(scene);
    }

    @Test
    void writesThatCannotFallBackDoNotWaitForAWarmUp() {
        Scene scene = switchToAStarvedStore(100);
        scene.world.await(scene.cluster.attach("excluder").metadata().commit(new OrderCommand.Exclude(BROKERS, true)));
        scene.awaitSettled(OBJECTS);
        scene.cluster.bucket().hold(call -> true);
        scene.runMillis(5000);
        assertThat(plan(scene).phase()).isEqualTo(Plan.Phase.ROLLED_BACK);
    }

    private static Scene switchToAStarvedStore(int putMillis) {
        Scene scene = new Scene(1, ONE_OF_EACH, BROKERS);
        load(scene);
        starve(scene, "object-log-1", () -> true);
        scene.runMillis(10_000);
        SimBucket.Speed usual = SimBucket.Speed.S3;
        scene.cluster
                .bucket()
                .setSpeed(new SimBucket.Speed(
                        new SimBucket.Latency(putMillis, putMillis + 1), usual.get(), usual.list(), 0));
        orderGuarded(scene, OBJECTS);
        return scene;
    }

    @Test
    void theGuardRollsBackADeadStoreOnFullCores() {
        Scene scene = new Scene(1, TWO_OF_EACH, BROKERS);
        load(scene);
        scene.cluster.names().forEach(name -> starve(scene, name, () -> true));
        scene.runMillis(10_000);
        scene.cluster.bucket().hold(call -> true);

        orderGuarded(scene, OBJECTS);
        scene.runMillis(12_000);
        assertThat(plan(scene).phase()).isEqualTo(Plan.Phase.ROLLED_BACK);
    }

    @Test
    void theGuardDoesNotBlameTheTargetForWritesThatWaitedInTheirWriter() {
        Scene scene = new Scene(1, ONE_OF_EACH, BROKERS);
        load(scene);
        scene.world.await(
                scene.clients.order(OBJECTS, scene.clients.allShards(), new Pacing(0, 0, false, 30_000, 2000, 1.0)));
        scene.awaitSettled(OBJECTS);
        SimNode writer = scene.cluster.node("writer-1");
        long refused = 0;
        for (int turn = 0; turn < 6; turn++) {
            writer.cpu().occupy(Duration.ofMillis(2100).toNanos());
            scene.runMillis(2737);
            refused += refusedOn(scene, OBJECTS);
        }
        assertFinishes(scene);
        assertThat(refused).isPositive();
    }

    /** The brokers take more than the store did, and still less than is offered. */
    @Test
    void theGuardDoesNotUndoABackOutUnderOverload() {
        Scene scene = overloadedOnObjects(Duration.ofMillis(60));
        orderGuarded(scene, BROKERS);
        assertFinishes(scene);
        assertThat(refusedOn(scene, BROKERS)).isPositive();
    }

    @Test
    void theGuardUndoesASwitchThatMakesAnOverloadFarWorse() {
        Scene scene = overloadedOnObjects(Duration.ofMillis(450));
        orderGuarded(scene, BROKERS);
        scene.until("the plan ends", () -> !plan(scene).isActive());
        assertThat(plan(scene).reason()).contains("writes to brokers were refused");
    }

    @Test
    void aRepeatedOrderBringsBackTheShardsThatHaveFallenBack() {
        Scene scene = new Scene(1, new SimCluster.Shape(4, 3, 1, 1, 3, 1, 1, Duration.ofHours(1)), BROKERS);
        Http operator = new Http(scene.cluster, "shop");
        String order = "{\"to\":\"objects\",\"pace\":{\"canary\":1,\"soak_millis\":60000}}";
        load(scene);
        operator.send(
                "POST /_log/switch",
                order,
                answer -> assertThat(answer.status()).isEqualTo(202));
        scene.until("the canary", () -> scene.shard(0).settledOn(OBJECTS));
        SimBucket.Rule outage = scene.cluster.bucket().hold(call -> true);
        scene.until("the fallback", () -> scene.shard(0).backend().equals(BROKERS));
        outage.lift();

        operator.send(
                "POST /_log/switch",
                order,
                answer -> assertThat(answer.status()).isEqualTo(202));
        scene.runMillis(2000);
        assertThat(scene.cluster.state().shards())
                .filteredOn(shard -> shard.backend().equals(OBJECTS))
                .hasSize(1);
        assertThat(scene.cluster.state().order().version()).isOne();
    }

    private static SteadyWrites load(Scene scene) {
        scene.world.wires().skipEncoding();
        scene.cluster.bucket().setSpeed(SimBucket.Speed.S3);
        SteadyWrites writes = new SteadyWrites(scene.cluster, scene.clients, Duration.ofMillis(100));
        scene.runMillis(6000);
        return writes;
    }

    /** Keeps a node off its core for nearly half of the time, and for up to 0.8 s at once. */
    private static void starve(Scene scene, String name, BooleanSupplier goesOn) {
        if (goesOn.getAsBoolean()) {
            Duration away = Duration.ofMillis(scene.world.random().nextInt(800));
            scene.cluster.node(name).cpu().occupy(away.toNanos());
            scene.world.after(
                    away.plusMillis(1 + scene.world.random().nextInt(1000)), () -> starve(scene, name, goesOn));
        }
    }

    private static Scene overloadedOnObjects(Duration brokersTake) {
        Scene scene = new Scene(1, new SimCluster.Shape(1, 3, 1, 1, 3, 1), OBJECTS);
        scene.cluster.bucket().setSpeed(SimBucket.Speed.S3);
        slowBrokers(scene, brokersTake);
        String id = scene.clients.idIn(0);
        scene.app.every(
                Duration.ofMillis(10),
                () -> scene.app.when(
                        scene.router.appendNumbered(
                                ProducerId.issue(scene.app),
                                1,
                                List.of(scene.history.newWrite(0, id, 10_000)),
                                Duration.ofMillis(200)),
                        acks -> {},
                        refused -> {}));
        scene.runMillis(5000);
        assertThat(refusedOn(scene, OBJECTS)).isPositive();
        return scene;
    }

    private static void slowBrokers(Scene scene, Duration appendsTake) {
        scene.world
                .wires()
                .setExtraDelay(message ->
                        !message.answer() && message.request() instanceof AppendBlocks ? appendsTake : Duration.ZERO);
    }

    private static void assertLeavesADeadStore(Scene scene, SteadyWrites writes, Duration within) {
        assertThat(scene.shard(0).backend()).isEqualTo(OBJECTS);
        writes.forgetWaits();
        scene.cluster.bucket().hold(call -> true);
        scene.runMillis(3000);
        assertThat(writes.longestWait(scene.clients.allShards())).isLessThan(within);
    }

    private static void orderGuarded(Scene scene, String to) {
        scene.world.await(scene.clients.order(to, scene.clients.allShards(), USUAL_GUARD));
        scene.until("the plan", () -> !scene.cluster.state().plans().isEmpty());
    }

    private static void assertFinishes(Scene scene) {
        scene.until("the plan ends", () -> !plan(scene).isActive());
        assertThat(plan(scene).phase()).as(plan(scene).reason()).isEqualTo(Plan.Phase.DONE);
    }

    private static Plan plan(Scene scene) {
        return scene.cluster.state().plans().getLast();
    }

    private static long refusedOn(Scene scene, String backend) {
        return Traffic.of(scene.cluster.condition("writer-1"), backend).refused();
    }
}
