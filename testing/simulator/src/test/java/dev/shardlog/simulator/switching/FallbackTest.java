package dev.shardlog.simulator.switching;

import static dev.shardlog.simulator.SimCluster.BROKERS;
import static dev.shardlog.simulator.SimCluster.OBJECTS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.shardlog.broker.AppendBlocks;
import dev.shardlog.client.ProducerOptions;
import dev.shardlog.cluster.OrderCommand;
import dev.shardlog.cluster.Role;
import dev.shardlog.cluster.status.Preflight;
import dev.shardlog.protocol.Ack;
import dev.shardlog.simulator.Scene;
import dev.shardlog.simulator.SimCluster;
import dev.shardlog.testkit.KnownBug;
import dev.shardlog.testkit.SimBucket;
import dev.shardlog.testkit.Wires;
import dev.shardlog.testkit.World;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Shards leave a backend that stops answering, and return to it, with no operator. Time here is virtual. */
class FallbackTest {
    private static Runnable silence(Scene scene, String backend) {
        if (backend.equals(OBJECTS)) {
            return scene.cluster.bucket().hold(call -> true)::lift;
        }
        scene.cluster
                .names(Role.BROKER)
                .forEach(name -> scene.cluster.node(name).kill());
        return () -> scene.cluster.names(Role.BROKER).forEach(scene.cluster::reboot);
    }

    @Test
    void theProbesOfASlowStoreDoNotPileUpBesideAnIdleShard() {
        Scene scene = new Scene(1, new SimCluster.Shape(1, 3, 1, 1, 3, 1), OBJECTS);
        SimBucket.Speed usual = SimBucket.Speed.LOCAL;
        Wires.Rule outage = scene.world.wires().isolate("object-log-1");
        scene.call(0).await();
        scene.cluster
                .bucket()
                .setSpeed(new SimBucket.Speed(new SimBucket.Latency(560, 610), usual.get(), usual.list(), 1));
        outage.lift();
        long puts = scene.cluster.bucket().count(SimBucket.Verb.PUT);
        scene.world.runFor(Duration.ofMinutes(6));
        assertThat(scene.open(0).backend()).isEqualTo(BROKERS);
        assertThat(scene.cluster.bucket().count(SimBucket.Verb.PUT) - puts).isGreaterThan(300);
        // About 30 bytes for each probe that might yet be linked.
        assertThat(scene.cluster.state().values().values())
                .allSatisfy(value -> assertThat(value.bytes().length).isLessThan(5000));

        scene.cluster.bucket().setSpeed(usual);
        assertThat(scene.verify()).isEqualTo(1);
    }

    @ParameterizedTest
    @ValueSource(strings = {BROKERS, OBJECTS})
    void noWriteWaitsThreeSecondsThroughTheLossOfABackend(String backend) {
        Scene scene = new Scene(4, backend);
        scene.cluster.bucket().setSpeed(SimBucket.Speed.S3);
        Runnable restore = silence(scene, backend);
        List<CompletableFuture<Ack>> writes = new ArrayList<>();
        for (int tick = 0; tick < 100; tick++) {
            writes.add(scene.call(tick % 4).attempt(Duration.ofSeconds(3)));
            scene.runMillis(100);
        }
        writes.forEach(scene.world::await);
        assertThat(scene.open(0).backend()).isNotEqualTo(backend);
        assertThat(scene.shard(0).desired()).isEqualTo(backend);
        assertThat(scene.cluster.condition(scene.owner(0)).waitingFor()).contains(backend);
        restore.run();
        scene.runMillis(4000);
        assertThat(scene.open(0).backend()).as("during the hold-down").isNotEqualTo(backend);
        scene.awaitSettled(backend);
        assertThat(scene.verify()).isEqualTo(100);
    }

    /** The brokers take 20 parcels a second, a fifth of what is offered, and serve all that is sent to them in turn. */
    @Test
    void brokersThatAreOverloadedAreNotLeftAndGetNothingTwice() {
        Scene scene = new Scene(1, new SimCluster.Shape(16, 3, 1, 1, 3, 1), BROKERS);
        Map<String, Long> busyUntilNs = new HashMap<>();
        List<Duration> delays = new ArrayList<>();
        List<String> parcels = new ArrayList<>();
        scene.world.wires().setExtraDelay(message -> {
            if (message.answer() || !(message.request() instanceof AppendBlocks append)) {
                return Duration.ZERO;
            }
            parcels.add(message.to() + Arrays.toString(append.blocks()) + append.closed());
            long startNs = Math.max(scene.world.nowNs(), busyUntilNs.getOrDefault(message.to(), Long.MIN_VALUE));
            long doneNs = startNs + Duration.ofMillis(50).toNanos();
            busyUntilNs.put(message.to(), doneNs);
            delays.add(Duration.ofNanos(doneNs - scene.world.nowNs()));
            return delays.getLast();
        });
        scene.clients.pipeline(Duration.ofMillis(10), ProducerOptions.DEFAULT);
        scene.runMillis(15_000);

        assertThat(Collections.max(delays)).as("the queue outlasts a silence").isGreaterThan(Duration.ofSeconds(2));
        assertThat(scene.cluster.condition("writer-1").figures()).containsEntry("fallbacks", 0L);
        assertThat(parcels.size()).isEqualTo(Set.copyOf(parcels).size());
        scene.world.wires().setExtraDelay(message -> Duration.ZERO);
        assertThat(scene.verify()).isPositive();
    }

    /** On full cores or disks, a store's slow second comes with slow appends to brokers too. Knocks touch no disk, and stay quick. */
    @ParameterizedTest
    @CsvSource({"0, 1200, 1", "60, 1200, 0", "60, 4000, 1"})
    void aSlowStoreIsLeftOnlyIfBrokersDoFarBetter(int brokersMs, int storeMs, long fallbacks) {
        Scene scene = new Scene(1, new SimCluster.Shape(4, 3, 1, 1, 3, 1), OBJECTS);
        scene.clients.pipeline(Duration.ofMillis(20), ProducerOptions.DEFAULT);
        scene.world
                .wires()
                .setExtraDelay(message -> !message.answer() && message.request() instanceof AppendBlocks
                        ? Duration.ofMillis(brokersMs)
                        : Duration.ZERO);
        scene.runMillis(2000);
        SimBucket.Speed usual = SimBucket.Speed.S3;
        // It slows down by steps, so that it never falls silent.
        for (int putMs = 100; putMs <= storeMs; putMs += 100) {
            SimBucket.Latency put = new SimBucket.Latency(putMs, putMs + 1);
            scene.cluster.bucket().setSpeed(new SimBucket.Speed(put, usual.get(), usual.list(), 1));
            scene.runMillis(100);
        }
        scene.runMillis(500);
        scene.cluster.bucket().setSpeed(usual);
        scene.runMillis(3000);

        assertThat(scene.cluster.condition("writer-1").figures()).containsEntry("fallbacks", fallbacks);
        assertThat(scene.verify()).isPositive();
    }

    /** Knocks touch no disk, so both backends seem to run. */
    @ParameterizedTest
    @ValueSource(strings = {BROKERS, OBJECTS})
    void aStallThatBothBackendsShareMovesNoShard(String backend) {
        Scene scene = new Scene(4, backend);
        scene.cluster.bucket().setSpeed(SimBucket.Speed.S3);
        scene.clients.pipeline(Duration.ofMillis(20), ProducerOptions.DEFAULT);
        scene.runMillis(6000);
        for (int stallMillis : List.of(700, 1100, 1500)) {
            var store = scene.cluster.bucket().hold(call -> true);
            Wires.Rule disks = scene.world.wires().hold(message -> message.request() instanceof AppendBlocks);
            scene.runMillis(stallMillis);
            disks.lift();
            store.lift();
            scene.runMillis(3000);
        }
        assertThat(scene.cluster.names(Role.WRITER))
                .allSatisfy(writer ->
                        assertThat(scene.cluster.condition(writer).figures()).containsEntry("fallbacks", 0L));
        assertThat(scene.verify()).isPositive();
    }

    @Test
    @KnownBug(id = "hang-2591", failsWith = "fallbacks")
    void aStoreThatStallsOnceForLessThanASecondIsKept() {
        Scene scene = new Scene(1, OBJECTS);
        scene.clients.pipeline(Duration.ofMillis(20), ProducerOptions.DEFAULT);
        scene.runMillis(2000);
        var stall = scene.cluster.bucket().hold(call -> true);
        scene.runMillis(700);
        stall.lift();
        scene.runMillis(500);
        assertThat(scene.cluster.condition(scene.owner(0)).figures().get("fallbacks"))
                .as("fallbacks")
                .isZero();
    }

    @Test
    void aBackendThatComesAndGoesIsLeftOnce() {
        Scene scene = new Scene(1, OBJECTS);
        scene.clients.pipeline(Duration.ofMillis(50), ProducerOptions.DEFAULT);
        for (int round = 0; round < 5; round++) {
            Runnable restore = silence(scene, OBJECTS);
            scene.runMillis(4000);
            restore.run();
            scene.runMillis(2000);
        }
        assertThat(scene.cluster.condition(scene.owner(0)).figures()).containsEntry("fallbacks", 1L);
        assertThat(scene.open(0).backend()).isEqualTo(BROKERS);
        scene.order(OBJECTS);
        scene.runMillis(500);
        assertThat(scene.shard(0).settledOn(OBJECTS))
                .as("an order overrides the hold-down")
                .isTrue();
        assertThat(scene.verify()).isPositive();
    }

    @Test
    void anExcludedBackendIsNotFallenBackTo() {
        Scene scene = new Scene(1, OBJECTS);
        scene.world.await(scene.clients.commit(new OrderCommand.Exclude(BROKERS, true)));
        Runnable restore = silence(scene, OBJECTS);
        CompletableFuture<Ack> write = scene.call(0).send();
        scene.runMillis(6000);
        assertThat(write).isNotDone();
        assertThat(scene.open(0).backend()).isEqualTo(OBJECTS);
        restore.run();
        scene.world.await(write);
        assertThat(scene.verify()).isEqualTo(1);
    }

    @Test
    void aWritersOwnPauseIsNotBlamedOnItsBackend() {
        Scene scene = new Scene(1, new SimCluster.Shape(1, 3, 1, 1, 3, 1), OBJECTS);
        CompletableFuture<Ack> write = scene.call(0).send();
        scene.runMillis(1);
        scene.cluster.node("writer-1").pause();
        scene.runMillis(5000);
        scene.cluster.node("writer-1").resume();
        scene.world.await(write);
        scene.runMillis(200);
        assertThat(scene.cluster.condition("writer-1").figures()).containsEntry("fallbacks", 0L);
    }

    @ParameterizedTest
    @ValueSource(strings = {BROKERS, OBJECTS})
    void aPreflightWaitsForNoSeal(String target) {
        Scene scene = new Scene(1, BROKERS);
        scene.world
                .wires()
                .hold(message -> message.request().getClass().getSimpleName().startsWith("Seal"));
        Preflight.Passed passed = scene.world.await(scene.app
                .network()
                .call(World.addressOf(scene.owner(0)), new Preflight(target, 1000), Duration.ofSeconds(5)));
        assertThat(passed.appendMicros()).isPositive();
    }

    @Test
    void aPreflightPassesOrSaysWhyNot() {
        Scene scene = new Scene(1, BROKERS);
        Supplier<Preflight.Passed> preflight = () -> scene.world.await(scene.app
                .network()
                .call(World.addressOf(scene.owner(0)), new Preflight(OBJECTS, 1000), Duration.ofSeconds(5)));
        assertThat(preflight.get().appendMicros()).isPositive();
        Runnable restore = silence(scene, OBJECTS);
        assertThatThrownBy(preflight::get).hasMessageContaining("a trial append and read timed out");
        restore.run();
        scene.switchTo(OBJECTS);
        scene.call(0).await();
        assertThat(scene.verify()).isEqualTo(1);
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 3})
    void aShardLeavesADeadBackendAlthoughBrokersRestartBeforeItsLinkCommits(int restarted) {
        Scene scene = new Scene(1, new SimCluster.Shape(1, 3, 1, 2, 3, 1), OBJECTS);
        scene.call(0).await();
        int epoch = scene.shard(0).chain().epoch();
        Wires.Rule links = scene.holdLinksOf(scene.owner(0));
        List<String> services = scene.cluster.names(Role.OBJECT_LOG);
        services.forEach(name -> scene.cluster.node(name).kill());
        CompletableFuture<Ack> waiting = scene.call(0).send();
        scene.until("a proposed link", () -> links.hits() > 0);
        scene.cluster.names(Role.BROKER).subList(0, restarted).forEach(scene.cluster::reboot);
        scene.runMillis(1000);
        links.lift();

        assertThat(scene.world.await(waiting).position()).isEqualTo(1);
        assertThat(scene.shard(0).chain().epoch()).isEqualTo(epoch);
        assertThat(scene.open(0).backend()).isEqualTo(BROKERS);
        services.forEach(scene.cluster::reboot);
        assertThat(scene.verify()).isEqualTo(2);
    }
}
