package dev.shardlog.simulator.switching;

import static dev.shardlog.simulator.SimCluster.BROKERS;
import static dev.shardlog.simulator.SimCluster.OBJECTS;
import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import dev.shardlog.cluster.Role;
import dev.shardlog.cluster.Shard;
import dev.shardlog.cluster.feed.MetadataProtocol;
import dev.shardlog.runtime.Condition;
import dev.shardlog.simulator.Nemesis;
import dev.shardlog.simulator.NetworkPartition;
import dev.shardlog.simulator.Scene;
import dev.shardlog.simulator.SimCluster;
import dev.shardlog.simulator.SteadyWrites;
import dev.shardlog.testkit.SimBucket;
import dev.shardlog.testkit.SimBucket.Latency;
import dev.shardlog.testkit.Wires;
import dev.shardlog.testkit.World;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The longest wait of a write under each single fault of a writer or a backend, on a store as slow as S3. Time is virtual. */
@Tag("slow")
@Tag("longest")
class StallTest {
    private static final Duration SECOND = ofSeconds(1);
    private static final SimCluster.Shape SHAPE = new SimCluster.Shape(9, 3, 1, 3, 3, 2);

    /** A settled cluster in three zones, with writes to every shard. */
    private static final class Day {
        final Scene scene;
        final SimCluster cluster;
        final SteadyWrites writes;
        final String start;

        Day(String start, long seed) {
            this.start = start;
            scene = new Scene(seed, SHAPE, start, 3);
            cluster = scene.cluster;
            cluster.bucket().setSpeed(SimBucket.Speed.S3);
            writes = new SteadyWrites(cluster, scene.clients, ofMillis(50));
            scene.runMillis(6000 + scene.world.random().nextInt(100));
            writes.forgetWaits();
        }

        String other() {
            return start.equals(BROKERS) ? OBJECTS : BROKERS;
        }

        Day midSwitch() {
            scene.order(other());
            scene.runMillis(scene.world.random().nextInt(start.equals(BROKERS) ? 500 : 20));
            return this;
        }

        Runnable cut(List<String> from, List<String> to, boolean bothWays) {
            return NetworkPartition.of(from, to, bothWays).impose(cluster);
        }

        Duration longestWaitFor(Duration period) {
            scene.world.runFor(period);
            Duration longest = writes.longestWait(scene.clients.allShards());
            writes.forgetWaits();
            return longest;
        }

        List<Integer> epochs() {
            return cluster.state().shards().stream()
                    .map(shard -> shard.chain().epoch())
                    .toList();
        }

        List<String> owners() {
            return cluster.state().shards().stream().map(Shard::owner).toList();
        }

        Map<String, Condition> conditions() {
            return scene.world.await(cluster.process("coordinator-1").metadata().conditions());
        }

        void assertAllOn(String backend) {
            assertThat(cluster.state().shards())
                    .allMatch(shard -> shard.chain().open().backend().equals(backend));
        }

        void assertFallbacksAtMost(long count) {
            cluster.names(Role.WRITER)
                    .forEach(writer -> assertThat(
                                    cluster.condition(writer).figures().get("fallbacks"))
                            .isLessThanOrEqualTo(count));
        }

        /** The end of a fault costs a takeover or a cut, and no timeout. */
        void recover(Runnable heal) {
            heal.run();
            scene.runMillis(500);
            cluster.awaitGreen();
            assertThat(longestWaitFor(SECOND)).as("the return").isLessThan(ofMillis(600));
            writes.finish();
            assertThat(scene.verify()).isPositive();
        }
    }

    static Stream<Arguments> days() {
        return Stream.of(BROKERS, OBJECTS)
                .flatMap(backend -> Stream.of(1, 2, 3).map(seed -> Arguments.of(backend, seed)));
    }

    @ParameterizedTest
    @MethodSource("days")
    void aWriterThatReachesNoBackendLosesItsShardsUntilItDoes(String start, int seed) {
        Day day = new Day(start, seed).midSwitch();
        Runnable heal = day.cut(List.of("writer-1"), day.cluster.names(Role.BROKER, Role.OBJECT_LOG), seed == 1);
        assertThat(day.longestWaitFor(ofSeconds(2))).isLessThan(SECOND);
        List<Integer> epochs = day.epochs();
        assertThat(day.longestWaitFor(ofSeconds(20))).isLessThan(SECOND);
        assertThat(day.epochs()).isEqualTo(epochs);
        assertThat(day.owners()).doesNotContain("writer-1");
        day.assertAllOn(day.other());
        assertThat(day.conditions().get("writer-1").problems()).anyMatch(problem -> problem.contains("does not reach"));
        day.recover(heal);
        assertThat(day.owners()).contains("writer-1");
    }

    @Test
    void aWritersHeirsBeginOnTheBrokersWhileTheStoreIsCold() {
        Day day = new Day(BROKERS, 1);
        day.scene.order(OBJECTS);
        day.scene.runMillis(100);
        day.cut(List.of("writer-1"), day.cluster.names(Role.BROKER, Role.OBJECT_LOG), false);
        SimBucket.Speed usual = SimBucket.Speed.S3;
        day.cluster.bucket().setSpeed(new SimBucket.Speed(new Latency(600, 601), usual.get(), usual.list(), 10));

        assertThat(day.longestWaitFor(ofSeconds(2))).isLessThan(SECOND);
    }

    @ParameterizedTest
    @MethodSource("days")
    void aWriterThatNobodyCanCallLosesItsShards(String start, int seed) {
        Day day = new Day(start, seed).midSwitch();
        Wires.Rule calls = day.scene
                .world
                .wires()
                .drop(message -> !message.answer() && message.to().equals("writer-2"));
        assertThat(day.longestWaitFor(ofSeconds(15))).isLessThan(SECOND);
        assertThat(day.owners()).doesNotContain("writer-2");
        assertThat(day.conditions().get("writer-2").problems()).anyMatch(problem -> problem.contains("cannot call"));
        day.recover(calls::lift);
    }

    @ParameterizedTest
    @MethodSource("days")
    void aProducerThatAloneDoesNotReachAWriterGoesThroughAnother(String start, int seed) {
        Day day = new Day(start, seed).midSwitch();
        List<Integer> epochs = day.epochs();
        Runnable heal = day.cut(List.of(SteadyWrites.PRODUCER), List.of("writer-3"), seed == 1);
        assertThat(day.longestWaitFor(ofSeconds(10))).isLessThan(SECOND);
        day.recover(heal);
        assertThat(day.epochs()).isEqualTo(epochs);
    }

    @ParameterizedTest
    @MethodSource("days")
    void shardsLeaveAWriterThatAloneMissesTheirTarget(String start, int seed) {
        Day day = new Day(start, seed);
        Runnable heal = day.cut(
                List.of("writer-1"), day.cluster.names(start.equals(BROKERS) ? Role.BROKER : Role.OBJECT_LOG), true);
        assertThat(day.longestWaitFor(ofSeconds(10))).isLessThan(SECOND);
        assertThat(day.owners()).doesNotContain("writer-1");
        day.assertAllOn(start);
        day.recover(heal);
    }

    @ParameterizedTest
    @MethodSource("days")
    void aWriterWhoseKnocksPassAndWhoseAppendsDoNotLosesItsShards(String start, int seed) {
        Day day = new Day(start, seed);
        List<String> servers = day.cluster.names(Role.BROKER, Role.OBJECT_LOG);
        Wires.Rule large = day.scene
                .world
                .wires()
                .drop(message -> message.from().equals("writer-1")
                        && servers.contains(message.to())
                        && !(message.request() instanceof MetadataProtocol.Knock));
        assertThat(day.longestWaitFor(ofSeconds(6))).isLessThan(ofSeconds(2));
        assertThat(day.owners()).doesNotContain("writer-1");
        day.recover(large::lift);
    }

    @Test
    void theBalancerPicksNoWriterUntilItWorks() {
        Day day = new Day(BROKERS, 1);
        List<Integer> epochs = day.epochs();
        String cutOff = day.cluster.add(Role.WRITER);
        String misplaced = day.cluster.add(Role.WRITER);
        Runnable heal = day.cut(List.of(cutOff), day.cluster.names(Role.OBJECT_LOG), true);
        Wires.Rule calls = day.scene
                .world
                .wires()
                .drop(message -> !message.answer() && message.to().equals(misplaced));
        assertThat(day.longestWaitFor(ofSeconds(20))).isLessThan(ofMillis(100));
        assertThat(day.epochs()).isEqualTo(epochs);
        calls.lift();
        day.recover(heal);
        assertThat(day.owners()).contains(cutOff, misplaced);
    }

    @Test
    void aWriterThatIsSlowToMakeItsFirstConnectionsKeepsItsShards() {
        Day day = new Day(BROKERS, 1);
        List<String> owners = day.owners();
        Wires.Rule cold = day.scene
                .world
                .wires()
                .hold(message -> message.request() instanceof MetadataProtocol.Knock
                        && (message.from().equals("writer-1") || message.to().equals("writer-1")));
        day.cluster.reboot("writer-1");
        day.scene.runMillis(1500);
        assertThat(day.owners()).isEqualTo(owners);
        day.recover(cold::lift);
    }

    @Test
    void aWriterThatIsSlowToReachItsBackendsAtFirstKeepsItsShardsForAWhile() {
        Day day = new Day(BROKERS, 1);
        List<String> owners = day.owners();
        Runnable heal = day.cut(List.of("writer-1"), day.cluster.names(Role.BROKER, Role.OBJECT_LOG), false);
        day.cluster.reboot("writer-1");
        day.scene.runMillis(1500);
        assertThat(day.owners()).isEqualTo(owners);
        assertThat(day.longestWaitFor(ofSeconds(3))).isLessThan(ofMillis(3500));
        assertThat(day.owners()).doesNotContain("writer-1");
        day.recover(heal);
    }

    @Test
    void theBalancerGivesAWriterFewShardsAtATime() {
        Scene scene = new Scene(1, new SimCluster.Shape(256, 3, 2, 1, 3, 1), BROKERS);
        String added = scene.cluster.add(Role.WRITER);
        scene.cluster.watch(state -> assertThat(state.shards().stream().filter(shard -> !shard.isOpen()))
                .hasSizeLessThanOrEqualTo(64));
        scene.until(
                "an even spread",
                () -> scene.cluster.state().shards().stream()
                                .filter(shard -> shard.owner().equals(added))
                                .count()
                        == 128);
    }

    @ParameterizedTest
    @MethodSource("days")
    void noShardMovesWhenTheBackendsFailForEveryWriter(String start, int seed) {
        Day day = new Day(start, seed);
        List<Integer> epochs = day.epochs();
        List<Runnable> heals = day.cluster.names(Role.WRITER).stream()
                .map(writer -> day.cut(List.of(writer), day.cluster.names(Role.BROKER, Role.OBJECT_LOG), true))
                .toList();
        day.scene.runMillis(8000);
        for (Runnable heal : heals) {
            heal.run();
            day.scene.runMillis(700);
        }
        day.cluster.awaitGreen();
        assertThat(day.epochs()).isEqualTo(epochs);
    }

    @Test
    void noShardMovesWhenTheLeaderReachesTheWritersAgainOneByOne() {
        Day day = new Day(BROKERS, 1);
        List<Integer> epochs = day.epochs();
        List<Runnable> heals = day.cluster.names(Role.WRITER).stream()
                .map(writer -> day.cut(List.of(day.cluster.leader()), List.of(writer), true))
                .toList();
        day.scene.runMillis(8000);
        for (Runnable heal : heals) {
            heal.run();
            day.scene.runMillis(120);
        }
        day.cluster.awaitGreen();
        assertThat(day.epochs()).isEqualTo(epochs);
    }

    @ParameterizedTest
    @MethodSource("days")
    void aDeadBackendIsLeft(String start, int seed) {
        for (boolean isTarget : List.of(false, true)) {
            Day day = new Day(start, seed).midSwitch();
            String dead = isTarget ? day.other() : start;
            List<String> servers = day.cluster.names(dead.equals(BROKERS) ? Role.BROKER : Role.OBJECT_LOG);
            List<Integer> epochs = day.epochs();
            servers.forEach(server -> day.cluster.node(server).pause());
            assertThat(day.longestWaitFor(ofSeconds(10))).isLessThan(SECOND);
            day.assertFallbacksAtMost(1);
            day.recover(() -> servers.forEach(server -> day.cluster.node(server).resume()));
            assertThat(day.epochs()).isEqualTo(epochs);
        }
    }

    @ParameterizedTest
    @MethodSource("days")
    void aStoreThatIsSlowAndFailingIsLeftOnce(String start, int seed) {
        Day day = start.equals(BROKERS) ? new Day(start, seed).midSwitch() : new Day(start, seed);
        SimBucket bucket = day.cluster.bucket();
        bucket.setSpeed(new SimBucket.Speed(new Latency(640, 2000), new Latency(200, 960), new Latency(320, 1600), 80));
        bucket.setErrors(0.1);
        assertThat(day.longestWaitFor(ofSeconds(60))).isLessThan(SECOND);
        day.assertAllOn(BROKERS);
        day.assertFallbacksAtMost(1);
        day.recover(() -> {
            bucket.setSpeed(SimBucket.Speed.S3);
            bucket.setErrors(0);
        });
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3, 4, 5, 6})
    void aSwitchToAStoreThatIsSlowFromItsFirstWriteDoesNotBounce(int seed) {
        Day day = new Day(BROKERS, seed);
        SimBucket.Speed usual = SimBucket.Speed.S3;
        day.cluster.bucket().setSpeed(new SimBucket.Speed(new Latency(240, 750), usual.get(), usual.list(), 10));
        assertThat(day.midSwitch().longestWaitFor(ofSeconds(20))).isLessThan(SECOND);
        day.assertFallbacksAtMost(0);
        day.assertAllOn(OBJECTS);
    }

    @Test
    void aStoreThatIsAlwaysSlowIsKept() {
        Day day = new Day(OBJECTS, 1);
        for (int times = 2; times <= 5; times++) {
            Latency put = new Latency(80 * times, 200 * times);
            day.cluster
                    .bucket()
                    .setSpeed(new SimBucket.Speed(put, SimBucket.Speed.S3.get(), SimBucket.Speed.S3.list(), 10));
            day.scene.runMillis(15_000);
        }
        assertThat(day.longestWaitFor(ofSeconds(15))).isGreaterThan(ofMillis(650));
        day.assertFallbacksAtMost(0);
    }

    @ParameterizedTest
    @MethodSource("days")
    void aFrozenWriterOrServiceIsLeft(String start, int seed) {
        for (String frozen : List.of("writer-1", "object-log-1")) {
            Day day = new Day(start, seed).midSwitch();
            day.cluster.node(frozen).pause();
            assertThat(day.longestWaitFor(ofSeconds(10))).as(frozen).isLessThan(SECOND);
            day.assertAllOn(day.other());
            day.recover(day.cluster.node(frozen)::resume);
        }
    }

    @ParameterizedTest
    @MethodSource("days")
    void aZoneLeavesAndReturns(String start, int seed) {
        Day day = new Day(start, seed).midSwitch();
        List<String> zone = day.cluster.zone("writer-" + seed);
        boolean hasLeader = zone.contains(day.cluster.leader());
        List<String> rest = Stream.concat(
                        day.cluster.names().stream(), Stream.of(SteadyWrites.PRODUCER, NetworkPartition.BUCKET))
                .toList();
        Runnable heal = day.cut(zone, rest, true);
        assertThat(day.longestWaitFor(ofSeconds(20))).isLessThan(hasLeader ? ofSeconds(2) : SECOND);
        day.recover(heal);
    }

    @ParameterizedTest
    @ValueSource(strings = {BROKERS, OBJECTS})
    void aZoneThatLeavesButForOneNodeCostsNoMore(String start) {
        Scene scene = new Scene(1, new SimCluster.Shape(14, 3, 1, 7, 7, 4), start, 3);
        SimCluster cluster = scene.cluster;
        cluster.bucket().setSpeed(SimBucket.Speed.S3);
        SteadyWrites writes = new SteadyWrites(cluster, scene.clients, ofMillis(100));
        scene.runMillis(6000);
        List<String> zone = cluster.zone("writer-1").stream()
                .filter(name -> cluster.roleOf(name) != Role.COORDINATOR)
                .toList();
        assertThat(cluster.zone("writer-1")).hasSize(zone.size() + 1);
        NetworkPartition.of(zone, cluster.names(), true).impose(cluster);
        scene.runMillis(5000);

        assertThat(writes.longestWait(scene.clients.allShards())).isLessThan(ofSeconds(2));
    }

    @ParameterizedTest
    @MethodSource("days")
    void waitsAreNormalSoonAfterAHeldLinkOutOfAFrozenBackend(String start, int seed) {
        Day day = new Day(start, seed);
        World world = day.scene.world;
        List<String> servers = day.cluster.names(start.equals(BROKERS) ? Role.BROKER : Role.OBJECT_LOG);
        world.wires()
                .setExtraDelay(message ->
                        !message.answer() && Nemesis.isLink(message.request()) ? ofSeconds(3) : Duration.ZERO);
        servers.forEach(server -> day.cluster.node(server).pause());
        day.scene.order(day.other());
        assertThat(day.longestWaitFor(ofSeconds(5))).isBetween(ofSeconds(3), ofSeconds(4));
        assertThat(day.longestWaitFor(ofSeconds(3))).isLessThan(ofMillis(400));
        world.wires().setExtraDelay(message -> Duration.ZERO);
        day.recover(() -> servers.forEach(server -> day.cluster.node(server).resume()));
    }

    /** A machine at 90% CPU keeps each process off its cores now and then, for up to a quarter of a second. */
    @Test
    void starvationMovesNoShard() {
        Scene scene = new Scene(1, new SimCluster.Shape(3, 3, 1, 3, 3, 1, 0, Duration.ofDays(2)), BROKERS, 3);
        World world = scene.world;
        world.wires().skipEncoding();
        SteadyWrites writes = new SteadyWrites(scene.cluster, scene.clients, ofMillis(500));
        List<Shard> before = scene.cluster.state().shards();
        scene.cluster.names().forEach(name -> starve(scene, name));
        world.runFor(Duration.ofMinutes(Integer.getInteger("starvation.minutes", 5)));
        assertThat(scene.cluster.state().shards())
                .allMatch(shard -> shard.chain().epoch()
                        == before.get(shard.number()).chain().epoch());
        scene.cluster
                .names(Role.WRITER)
                .forEach(writer ->
                        assertThat(scene.cluster.condition(writer).figures()).containsEntry("fallbacks", 0L));
        writes.finish();
    }

    private static void starve(Scene scene, String name) {
        World world = scene.world;
        world.after(ofMillis(world.random().nextInt(2000)), () -> {
            scene.cluster.node(name).pause();
            world.after(ofMillis(world.random().nextInt(250)), () -> {
                scene.cluster.node(name).resume();
                starve(scene, name);
            });
        });
    }
}
