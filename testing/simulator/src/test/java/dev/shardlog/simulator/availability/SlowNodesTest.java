package dev.shardlog.simulator.availability;

import static dev.shardlog.simulator.SimCluster.BROKERS;
import static dev.shardlog.simulator.SimCluster.OBJECTS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.shardlog.cluster.Role;
import dev.shardlog.protocol.ProducerId;
import dev.shardlog.simulator.Http;
import dev.shardlog.simulator.Scene;
import dev.shardlog.simulator.SimCluster;
import dev.shardlog.simulator.SteadyWrites;
import dev.shardlog.simulator.jobs.JobScene;
import dev.shardlog.testkit.Cpu;
import dev.shardlog.testkit.SimBucket;
import dev.shardlog.testkit.SimNode;
import dev.shardlog.testkit.Wires;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Switches, cuts and pauses meet nodes that are slow, but keep up with their load. */
@Tag("slow")
class SlowNodesTest {
    private static final Duration LONGEST_WAIT = Duration.ofSeconds(2);

    /** The service is two thirds busy. With no fallback, it takes every write within 1.2 s. */
    @Test
    void aSwitchToABusyServiceConverges() {
        Scene scene = new Scene(1, new SimCluster.Shape(4, 3, 1, 1, 3, 1), BROKERS);
        SteadyWrites writes = new SteadyWrites(scene.cluster, scene.clients, Duration.ofMillis(100));
        scene.runMillis(6000);
        scene.cluster.node("object-log-1").cpu().setCosts(Cpu.Costs.TYPICAL.times(50));
        scene.order(OBJECTS);
        scene.runMillis(60_000);

        int secondsAway = 0;
        for (int second = 0; second < 60; second++) {
            scene.runMillis(1000);
            secondsAway += scene.cluster.state().shards().stream()
                            .anyMatch(shard -> shard.backend().equals(BROKERS))
                    ? 1
                    : 0;
        }
        writes.finish();
        assertThat(secondsAway).as("seconds with a shard back on the brokers").isZero();
    }

    @Test
    void aBucketThatWasFastEnoughToStayOnIsFastEnoughToReturnTo() {
        Scene scene = new Scene(1, new SimCluster.Shape(1, 3, 1, 1, 3, 1), OBJECTS);
        SimBucket.Speed local = SimBucket.Speed.LOCAL;
        scene.cluster
                .bucket()
                .setSpeed(new SimBucket.Speed(new SimBucket.Latency(350, 360), local.get(), local.list(), 1));
        for (int write = 0; write < 10; write++) {
            scene.call(0).await();
            assertThat(scene.shard(0).backend()).isEqualTo(OBJECTS);
        }

        SimBucket.Rule outage = scene.cluster.bucket().refuse(call -> true);
        SteadyWrites writes = new SteadyWrites(scene.cluster, scene.clients, Duration.ofMillis(500));
        scene.until("the fallback", () -> scene.shard(0).backend().equals(BROKERS));
        outage.lift();
        scene.runMillis(120_000);
        writes.finish();
        assertThat(scene.shard(0).backend())
                .as("the backend long after the outage")
                .isEqualTo(OBJECTS);
    }

    @Test
    void aCutZoneHoldsUpNoWriteForTwoSeconds() {
        inThreeZones().forEach(SlowNodesTest::assertWritesGoOnInACut);
    }

    /** About one seed in ten has such an heir, and any new message changes which. */
    @Test
    void aCutZoneWhoseHeirIsBusiestHoldsUpNoWriteForTwoSeconds() {
        for (int seed = 1; seed <= 64; seed++) {
            assertWritesGoOnInACut(inThreeZones(seed));
        }
    }

    private static void assertWritesGoOnInACut(Scene scene) {
        SteadyWrites writes = loadSlowly(scene);
        List<String> lost = scene.cluster.zone(scene.cluster.leader());

        cut(
                scene,
                lost,
                scene.cluster.names().stream()
                        .filter(name -> !lost.contains(name))
                        .toList());
        scene.runMillis(10_000);
        assertThat(writes.longestWait(scene.clients.allShards()))
                .as("the longest wait in the cut")
                .isLessThan(LONGEST_WAIT);
    }

    /** Shards must not go to the writer that cannot reach their service, by a handover or by balancing. */
    @ParameterizedTest
    @ValueSource(ints = {2, 3, 5})
    void aCutLinkBetweenZonesHoldsUpNoWriteForTwoSeconds(int seed) {
        Scene scene = inThreeZones(seed);
        SteadyWrites writes = loadSlowly(scene);
        cut(scene, scene.cluster.zone("writer-1"), scene.cluster.zone("writer-2"));
        scene.runMillis(6000);
        assertThat(writes.longestWait(scene.clients.allShards())).isLessThan(LONGEST_WAIT);
    }

    @Test
    void freshSearchesGoOnFromTwoSecondsAfterALinkBetweenZonesIsCut() {
        inThreeZones().forEach(SlowNodesTest::assertFreshSearchesGoOnInACut);
    }

    private static void assertFreshSearchesGoOnInACut(Scene scene) {
        Http shop = new Http(scene.cluster, "shop");
        shop.await("PUT /shop/_doc/1?refresh=true", "{}");
        loadSlowly(scene);
        Wires.Rule cut = cut(scene, scene.cluster.zone("writer-1"), scene.cluster.zone("writer-2"));
        scene.world.runFor(LONGEST_WAIT);

        List<Http.Answer> answers = new ArrayList<>();
        shop.node.every(Duration.ofMillis(100), () -> shop.send("GET /shop/_search?max_staleness=0", "", answers::add));
        scene.runMillis(15_000);
        cut.lift();
        scene.runMillis(10_000);
        assertThat(answers).isNotEmpty().filteredOn(answer -> !answer.isOk()).isEmpty();
    }

    /** Connections are accepted in their order, so a request that is sent as the node wakes is read behind those of its pause. */
    @Test
    void anAppendBehindTheBacklogOfAPauseIsRefusedInTime() {
        JobScene scene = new JobScene(1, Duration.ofHours(1));
        SimNode node = scene.cluster.node("indexer-1");
        assertThat(scene.world.await(append(scene.http, node)).status()).isEqualTo(200);
        scene.world.runFor(Duration.ofSeconds(11));
        node.pause();
        scene.world.runFor(Duration.ofSeconds(3));
        scene.cluster
                .names(Role.WRITER)
                .forEach(writer -> scene.cluster.node(writer).pause());
        node.resume();

        long sentNs = scene.world.nowNs();
        Duration reading = Duration.ofMillis(3);
        for (int earlier = 0; earlier < 250; earlier++) {
            var _ = append(scene.http, node);
            node.cpu().occupy(reading.toNanos());
            scene.world.runFor(reading);
        }
        assertThat(scene.world.await(append(scene.http, node)).status()).isEqualTo(503);
        assertThat(Duration.ofNanos(scene.world.nowNs() - sentNs))
                .as("the wait for the refusal")
                .isLessThan(LONGEST_WAIT);
    }

    private static CompletableFuture<Http.Answer> append(Http http, SimNode to) {
        String body = "{'producer':'%s','sequence':1,'writes':[{'op':'upsert','id':'a','doc':{}}]}"
                .formatted(ProducerId.issue(http.node));
        CompletableFuture<Http.Answer> answer = new CompletableFuture<>();
        http.sendTo(to.name(), "POST /shop/_append", body.replace('\'', '"'), null, answer::complete);
        return answer;
    }

    /** Several, since with some seeds no takeover needs a fence. */
    private static Stream<Scene> inThreeZones() {
        return Stream.of(1, 2, 3).map(SlowNodesTest::inThreeZones);
    }

    private static Scene inThreeZones(int seed) {
        return new Scene(seed, new SimCluster.Shape(6, 3, 3, 3, 3, 3, 3, Duration.ofHours(1)), OBJECTS, 3);
    }

    /** The busiest node then works for about 60% of the time. */
    private static SteadyWrites loadSlowly(Scene scene) {
        scene.world.wires().skipEncoding();
        SteadyWrites writes = new SteadyWrites(scene.cluster, scene.clients, Duration.ofMillis(200));
        scene.cluster.bucket().setSpeed(SimBucket.Speed.S3);
        scene.cluster.names().forEach(name -> scene.cluster.node(name).cpu().setCosts(Cpu.Costs.TYPICAL.times(50)));
        scene.runMillis(12_000);
        assertThat(writes.longestWait(scene.clients.allShards())).isLessThan(LONGEST_WAIT);
        return writes;
    }

    private static Wires.Rule cut(Scene scene, List<String> some, List<String> others) {
        return scene.world
                .wires()
                .drop(message -> (some.contains(message.from()) && others.contains(message.to()))
                        || (others.contains(message.from()) && some.contains(message.to())));
    }
}
