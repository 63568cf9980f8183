package dev.shardlog.simulator.availability;

import static dev.shardlog.simulator.SimCluster.BROKERS;
import static dev.shardlog.simulator.SimCluster.OBJECTS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.shardlog.cluster.CopyCommand;
import dev.shardlog.cluster.MemberCommand;
import dev.shardlog.cluster.OrderCommand;
import dev.shardlog.cluster.Role;
import dev.shardlog.cluster.feed.MetadataProtocol;
import dev.shardlog.protocol.Ack;
import dev.shardlog.protocol.Detour;
import dev.shardlog.simulator.NetworkPartition;
import dev.shardlog.simulator.Scene;
import dev.shardlog.simulator.SimCluster;
import dev.shardlog.simulator.SteadyWrites;
import dev.shardlog.testkit.Rot;
import dev.shardlog.testkit.SimBucket;
import dev.shardlog.testkit.Wires;
import dev.shardlog.testkit.World;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A shard takes writes whenever some writer could, and on three brokers whenever the cluster is green. */
@Tag("slow")
final class AvailabilityTest {
    private static Scene withTwoWriters(int shards, String backend) {
        Scene scene = new Scene(1, new SimCluster.Shape(shards, 3, 1, 2, 3, 1, 0, Duration.ofDays(1)), backend);
        scene.runMillis(6000);
        scene.clients.allShards().forEach(shard -> scene.call(shard).await());
        return scene;
    }

    private static void assertEveryShardWrites(Scene scene, String description) {
        List<CompletableFuture<Ack>> writes = scene.clients.allShards().stream()
                .map(shard -> scene.call(shard).send())
                .toList();
        scene.runMillis(20_000);
        assertThat(writes).as(description).allMatch(write -> write.isDone() && !write.isCompletedExceptionally());
    }

    @Test
    void aTakeoverThatIsStuckOnOneLinkMovesToAnotherWriter() {
        Scene scene = withTwoWriters(4, BROKERS);
        scene.cluster.names().forEach(name -> scene.cluster.node(name).kill());
        NetworkPartition.of(List.of("writer-2"), List.of("broker-2"), true).impose(scene.cluster);
        scene.cluster.names().forEach(scene.cluster::reboot);

        assertEveryShardWrites(scene, "shards leave a writer whose takeover lacks one link");
    }

    @Test
    void aWriterThatIsRemovedKeepsItsShardsUntilTheyHaveLeftADeadBackend() {
        Scene scene = withTwoWriters(2, OBJECTS);
        scene.cluster.node("object-log-1").kill();
        scene.runMillis(1000);
        scene.world.await(scene.clients.commit(new MemberCommand.Dismiss(scene.owner(0))));

        assertEveryShardWrites(scene, "shards fall back while their writer is being removed");
    }

    @Test
    void aWriterThatIsLeavingTakesOverWhenNoOtherRuns() {
        Scene scene = withTwoWriters(2, BROKERS);
        NetworkPartition.of(List.of("writer-1"), List.of("broker-1", "broker-2"), true)
                .impose(scene.cluster);
        scene.runMillis(1000);
        scene.world.await(scene.clients.commit(new MemberCommand.Dismiss("writer-2")));
        scene.cluster.node("writer-1").kill();

        assertEveryShardWrites(scene, "the writer that is leaving takes the dead one's shards");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void idleShardsStayWithTheirWriterJustAfterTheBucketHasDied(boolean removal) {
        Scene scene = withTwoWriters(6, OBJECTS);
        if (!removal) {
            scene.cluster.add(Role.WRITER);
        }
        List<Integer> epochs = epochs(scene);
        scene.cluster.bucket().refuse(call -> true);
        if (removal) {
            scene.world.await(scene.clients.commit(new MemberCommand.Dismiss("writer-2")));
        }
        scene.runMillis(5000);

        assertThat(epochs(scene)).isEqualTo(epochs);
        assertEveryShardWrites(scene, "shards fall back");
    }

    private static List<Integer> epochs(Scene scene) {
        return scene.cluster.state().shards().stream()
                .map(shard -> shard.chain().epoch())
                .toList();
    }

    @Test
    void aWriterThatFreezesJustAfterJoiningLosesItsShardsWithinASecond() {
        Scene scene = withTwoWriters(2, BROKERS);
        String owner = scene.owner(0);
        int epoch = scene.shard(0).chain().epoch();
        scene.cluster.reboot(owner);
        scene.until("its takeover", () -> scene.open(0).id().epoch() > epoch);
        assertThat(scene.owner(0)).isEqualTo(owner);

        scene.cluster.node(owner).pause();
        scene.runMillis(1000);
        assertThat(scene.owner(0)).as("the owner a second after it froze").isNotEqualTo(owner);
    }

    @Test
    void aWriterWhoseAppendsAloneAreLostLosesItsShardsInTime() {
        Scene scene = withTwoWriters(2, BROKERS);
        SteadyWrites writes = new SteadyWrites(scene.cluster, scene.clients, Duration.ofMillis(100));
        scene.runMillis(1000);
        String owner = scene.owner(0);
        loseAllButKnocks(scene, owner);
        scene.runMillis(10_000);

        assertThat(scene.owner(0)).isNotEqualTo(owner);
        assertThat(writes.longestWait(List.of(0))).as("the longest wait").isLessThan(Duration.ofSeconds(2));
    }

    private static Wires.Rule loseAllButKnocks(Scene scene, String writer) {
        return scene.world
                .wires()
                .drop(scene.between(writer, "broker", false)
                        .or(scene.between(writer, "object-log", false))
                        .and(message -> !(message.request() instanceof MetadataProtocol.Knock)));
    }

    @ParameterizedTest
    @CsvSource({"2, brokers, false", "2, brokers, true", "2, objects, false", "2, objects, true", "1, brokers, true"})
    void aWriterWhoseAppendsAreLostYieldsToAnIdleHeirAndGetsNoShardUntilItWorks(
            int shards, String backend, boolean mustStay) {
        Scene scene = withTwoWriters(shards, backend);
        scene.world.await(
                scene.clients.commit(new OrderCommand.Exclude(backend.equals(BROKERS) ? OBJECTS : BROKERS, mustStay)));
        String owner = scene.owner(0);
        Wires.Rule lost = loseAllButKnocks(scene, owner);

        scene.world.await(scene.call(0).attempt(Duration.ofMillis(1800)));
        scene.runMillis(20_000);
        assertThat(scene.cluster.state().shards())
                .noneMatch(shard -> shard.owner().equals(owner));
        lost.lift();
        assertThat(scene.verify()).isPositive();
    }

    @Test
    void aWriterWhoseAppendsAreLostYieldsToAnHeirWithNoShardWhenOnlyObjectsMayBeUsed() {
        Scene scene = withTwoWriters(1, OBJECTS);
        scene.world.await(scene.clients.commit(new OrderCommand.Exclude(BROKERS, true)));
        String owner = scene.owner(0);
        loseAllButKnocks(scene, owner);
        var _ = scene.call(0).send();
        scene.runMillis(10_000);

        assertThat(scene.owner(0)).as("the shard's owner").isNotEqualTo(owner);
    }

    @ParameterizedTest
    @CsvSource({"true, log/", "false, log/", "true, ''", "false, ''"})
    void aBucketThatTakesNoDataMovesNoShardToSuchAnHeir(boolean refuses, String prefix) {
        Scene scene = new Scene(1, new SimCluster.Shape(1, 3, 1, 2, 3, 2, 0, Duration.ofDays(1)), OBJECTS);
        scene.world.await(scene.clients.commit(new OrderCommand.Exclude(BROKERS, true)));
        var _ = new SteadyWrites(scene.cluster, scene.clients, Duration.ofMillis(100));
        scene.runMillis(6000);
        String owner = scene.owner(0);
        Predicate<SimBucket.Call> data =
                call -> call.verb() == SimBucket.Verb.PUT && call.key().startsWith(prefix);
        var _ = refuses
                ? scene.cluster.bucket().refuse(data)
                : scene.cluster.bucket().hold(data);

        for (int second = 0; second < 60; second++) {
            scene.runMillis(1000);
            assertThat(scene.owner(0)).as("the owner after %d s", second).isEqualTo(owner);
        }
    }

    @Test
    void aWriterThatLosesItsAppendsLosesItsShardsWhileAnotherBackendIsDead() {
        Scene scene = withTwoWriters(2, OBJECTS);
        SteadyWrites writes = new SteadyWrites(scene.cluster, scene.clients, Duration.ofMillis(100));
        scene.cluster.node("object-log-1").kill();
        scene.awaitSettled(BROKERS);
        scene.runMillis(6000);
        writes.forgetWaits();
        String owner = scene.owner(0);
        loseAllButKnocks(scene, owner);
        scene.runMillis(10_000);

        assertThat(scene.owner(0)).as("the shard's owner").isNotEqualTo(owner);
        assertThat(writes.longestWait(List.of(0))).isLessThan(Duration.ofSeconds(2));
    }

    @Test
    void aDrainGoesOnWhenOnlyTheFirstCoordinatorIsCutOffFromItsTarget() {
        Scene scene = new Scene(2, OBJECTS);
        scene.call(0).await();
        scene.switchTo(BROKERS);
        NetworkPartition.of(List.of("coordinator-1"), scene.cluster.names(Role.BROKER), true)
                .impose(scene.cluster);
        scene.world.await(scene.clients.commit(new CopyCommand.StartDrain(OBJECTS, BROKERS, 1 << 20)));

        scene.world.runUntil(
                Duration.ofMinutes(2),
                "the drain's end",
                () -> !scene.cluster.state().isInUse(OBJECTS));
    }

    @Test
    void writersStayFitOnABackendThatIsExcludedAsAFallback() {
        Scene scene = withTwoWriters(4, OBJECTS);
        scene.world.await(scene.clients.commit(new OrderCommand.Exclude(BROKERS, true)));
        scene.cluster.node("object-log-1").kill();
        new SteadyWrites(scene.cluster, scene.clients, Duration.ofMillis(200));
        scene.runMillis(3000);
        scene.switchTo(BROKERS);
        String added = scene.cluster.add(Role.WRITER);
        scene.runMillis(10_000);

        assertThat(scene.cluster.state().shards())
                .anyMatch(shard -> shard.owner().equals(added));
    }

    @Test
    void shardsLeaveAWriterWhoseSealsAreLostInATakeover() {
        Scene scene = withTwoWriters(2, BROKERS);
        String owner = scene.owner(0);
        loseAllButKnocks(scene, owner);
        scene.cluster.reboot(owner);

        assertEveryShardWrites(scene, "shards leave a writer whose seals are lost");
    }

    @Test
    void aRestartedWriterWhoseSealsAreLostGetsShardsOnlyOnceItWorks() {
        Scene scene = withTwoWriters(4, BROKERS);
        String owner = scene.owner(0);
        Wires.Rule lost = loseAllButKnocks(scene, owner);
        scene.cluster.reboot(owner);
        scene.runMillis(8000);

        assertGetsShardsOnlyOnceItWorks(scene, owner, lost);
    }

    @ParameterizedTest
    @CsvSource({"false, false", "false, true", "true, false", "true, true"})
    void aCanaryMakesNoWriterFitThatLosesItsAppends(boolean isExcluded, boolean canaryIsFirst) {
        Scene scene = withTwoWriters(6, BROKERS);
        scene.world.await(scene.clients.commit(new OrderCommand.Exclude(OBJECTS, isExcluded)));
        new SteadyWrites(scene.cluster, scene.clients, Duration.ofMillis(200));
        String owner = scene.owner(0);
        List<Integer> canary = scene.clients.allShards().stream()
                .filter(shard -> !scene.owner(shard).equals(owner))
                .limit(1)
                .toList();
        if (canaryIsFirst) {
            scene.world.await(scene.clients.order(OBJECTS, canary));
        }
        Wires.Rule lost = loseAllButKnocks(scene, owner);
        scene.runMillis(3000);
        if (!canaryIsFirst) {
            scene.world.await(scene.clients.order(OBJECTS, canary));
        }

        assertGetsShardsOnlyOnceItWorks(scene, owner, lost);
    }

    private static void assertGetsShardsOnlyOnceItWorks(Scene scene, String writer, Wires.Rule lost) {
        assertThat(scene.cluster.state().shards())
                .noneMatch(shard -> shard.owner().equals(writer));
        List<Integer> epochs = epochs(scene);
        scene.runMillis(30_000);
        assertThat(epochs(scene)).as("the epochs while its appends are lost").isEqualTo(epochs);
        lost.lift();
        scene.until(
                "its share",
                () -> scene.cluster.state().shards().stream()
                        .anyMatch(shard -> shard.owner().equals(writer)));
    }

    @Test
    void writersStayFitOnAFallbackThatIsThenExcluded() {
        Scene scene = withTwoWriters(6, OBJECTS);
        new SteadyWrites(scene.cluster, scene.clients, Duration.ofMillis(200));
        scene.cluster.node("object-log-1").kill();
        scene.awaitSettled(BROKERS);
        scene.world.await(scene.clients.commit(new OrderCommand.Exclude(BROKERS, true)));
        scene.runMillis(5000);

        assertThat(scene.cluster.condition(scene.owner(0)).reach().cannotAppend())
                .isFalse();
    }

    @Test
    void noShardMovesToAnIdleWriterAroundAnOutageOfTheBucket() {
        Scene scene = withTwoWriters(2, OBJECTS);
        scene.world.await(scene.clients.commit(new OrderCommand.Exclude(BROKERS, true)));
        List<Integer> epochs = epochs(scene);
        SimBucket.Rule outage = scene.cluster.bucket().refuse(call -> call.verb() == SimBucket.Verb.PUT);
        CompletableFuture<Ack> write = scene.call(0).send();
        scene.runMillis(8000);
        outage.lift();
        scene.world.await(write);

        assertThat(epochs(scene)).isEqualTo(epochs);
    }

    @Test
    void aGreenClusterWritesToThreeBrokers() {
        Scene scene = new Scene(1, new SimCluster.Shape(1, 1, 1, 1, 3, 1, 0, Duration.ofDays(1)), BROKERS);
        scene.call(0).await();
        scene.cluster.node("metadata-1").pause();
        scene.cluster.node("broker-2").pause();
        for (int write = 0; write < 25; write++) {
            scene.call(0).await();
            scene.runMillis(200);
        }
        scene.cluster.node("broker-2").resume();
        scene.runMillis(3000);
        scene.cluster.node("metadata-1").resume();
        scene.runMillis(5000);
        scene.cluster.awaitGreen();

        long position = scene.call(0).await().position();
        scene.runMillis(1000);
        assertThat(Rot.soundBlocks(scene.cluster.node("broker-2").disk()))
                .as("new blocks on the broker that was given up")
                .contains(new Rot.Key(scene.open(0).id(), scene.open(0).offsetOf(position), 1));
    }

    @Test
    void theBalancerLeavesIdleShardsOnADeadBackendWithTheirWriter() {
        Scene scene = withTwoWriters(6, OBJECTS);
        scene.cluster.node("object-log-1").kill();
        scene.runMillis(1000);
        scene.cluster.add(Role.WRITER);
        scene.runMillis(10_000);

        assertEveryShardWrites(scene, "shards fall back after a writer was added");
    }

    @Test
    void theBalancerGivesNoShardToAWriterThatMissesTwoOfItsBrokers() {
        Scene scene = new Scene(1, new SimCluster.Shape(12, 3, 1, 1, 5, 1, 0, Duration.ofDays(1)), BROKERS);
        String added = scene.cluster.add(Role.WRITER);
        NetworkPartition.of(List.of(added), List.of("broker-2", "broker-4"), true)
                .impose(scene.cluster);
        SteadyWrites writes = new SteadyWrites(scene.cluster, scene.clients, Duration.ofMillis(200));
        scene.runMillis(15_000);

        assertThat(scene.cluster.state().shards())
                .anyMatch(shard -> shard.owner().equals(added));
        assertThat(writes.longestWait(scene.clients.allShards())).isLessThan(Duration.ofSeconds(2));
    }

    @Test
    void aWriterThatOnlyTheMetadataCanCallLosesItsShards() {
        Scene scene = withTwoWriters(2, BROKERS);
        scene.world
                .wires()
                .drop(message -> !message.answer()
                        && message.to().equals("writer-2")
                        && !message.from().startsWith("metadata"));

        SteadyWrites writes = new SteadyWrites(scene.cluster, scene.clients, Duration.ofMillis(100));

        assertEveryShardWrites(scene, "shards leave a writer that only the metadata members can call");
        assertThat(writes.longestWait(scene.clients.allShards())).isLessThan(Duration.ofSeconds(2));
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aWriterWhoseOwnLinksAreBadTakesNoShardThatItCouldNotOpen(boolean backendIsDead) {
        Scene scene = withTwoWriters(4, backendIsDead ? OBJECTS : BROKERS);
        List<Integer> healthy = scene.clients.allShards().stream()
                .filter(shard -> scene.owner(shard).equals("writer-1"))
                .toList();
        if (backendIsDead) {
            scene.cluster.node("object-log-1").kill();
        }
        List<String> missed = backendIsDead ? List.of("writer-1") : List.of("writer-1", "broker-2");
        NetworkPartition.of(List.of("writer-2"), missed, false).impose(scene.cluster);
        scene.app.detach(scene.app
                .network()
                .call(
                        World.addressOf("writer-2"),
                        new Detour(World.addressOf("writer-1"), null),
                        Duration.ofSeconds(1)));
        scene.runMillis(10_000);

        assertThat(healthy).isNotEmpty().allMatch(shard -> scene.owner(shard).equals("writer-1"));
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void anUnfitBucketHoldsUpAWritersRemovalOnlyIfItCannotBeRead(boolean readable) {
        Scene scene = withTwoWriters(2, OBJECTS);
        if (readable) {
            scene.cluster.bucket().refuse(call -> call.verb() == SimBucket.Verb.DELETE);
            scene.cluster.reboot("object-log-1");
        } else {
            scene.cluster.bucket().refuse(call -> true);
        }
        scene.runMillis(25_000);
        assertThat(scene.cluster.condition("object-log-1").problems()).anyMatch(problem -> problem.contains("unfit"));

        scene.world.await(scene.clients.commit(new MemberCommand.Dismiss("writer-2")));
        scene.runMillis(3000);
        assertThat(scene.cluster.state().hasLeft("writer-2")).isEqualTo(readable);
    }
}
