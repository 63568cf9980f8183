package dev.shardlog.broker;

import static dev.shardlog.broker.Scene.SEGMENT;
import static dev.shardlog.broker.Scene.between;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import dev.shardlog.loglet.Placement;
import dev.shardlog.loglet.Placement.Holder;
import dev.shardlog.loglet.Registry.Liveness;
import dev.shardlog.loglet.Registry.Server;
import dev.shardlog.loglet.SegmentId;
import dev.shardlog.runtime.Address;
import dev.shardlog.testkit.TestAppender;
import dev.shardlog.testkit.Wires;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Where segments go, and what a bad broker costs a writer. */
class BrokerPlacementTest {
    private static final int SHARDS = 256;

    private static List<Server> servers(int count, int zones) {
        return IntStream.range(0, count)
                .mapToObj(index -> new Server(
                        "broker-" + index, "zone-" + index % zones, new Address("host", index), index + 1, Liveness.UP))
                .toList();
    }

    private static List<Holder> choose(int shard, List<Server> servers, Predicate<Server> usable) {
        return Placements.choose(shard, (shard + 0.5) / SHARDS, servers, usable)
                .orElseThrow()
                .holders();
    }

    private static Map<String, Long> shardsHeld(int shards, List<Server> servers, Predicate<Server> usable) {
        return IntStream.range(0, shards)
                .boxed()
                .flatMap(shard -> choose(shard, servers, usable).stream())
                .collect(Collectors.groupingBy(Holder::name, Collectors.counting()));
    }

    /** Of four brokers in three zones, the first and the last share one. */
    @ParameterizedTest
    @CsvSource({"4, broker-0, true", "4, broker-1, false", "3, broker-0, false"})
    void avoidingABrokerIsSafeOnlyIfItCostsNoCopyAndNoZone(int count, String avoided, boolean isSafe) {
        List<Server> servers = servers(count, 3);
        Placement usual = new Placement(choose(0, servers, server -> true));
        Placement other =
                new Placement(choose(0, servers, server -> !server.name().equals(avoided)));

        assertThat(Placements.isAsSafe(other, usual, servers)).isEqualTo(isSafe);
    }

    @ParameterizedTest
    @CsvSource({"3,3", "12,3", "24,3", "7,1", "10,5", "7,4"})
    void copiesGoToDistinctZonesAndNoBrokerHasTwoShardsMoreThanItsShare(int count, int zones) {
        List<Server> servers = servers(count, zones);
        for (int shard = 0; shard < SHARDS; shard++) {
            assertThat(choose(shard, servers, server -> true).stream()
                            .map(holder -> holder.incarnation() % zones)
                            .distinct())
                    .hasSize(Math.min(zones, Placements.COPIES));
        }
        double share = 3.0 * SHARDS / count;
        assertThat(shardsHeld(SHARDS, servers, server -> true).values())
                .hasSize(count)
                .allSatisfy(shards -> assertThat((double) shards).isCloseTo(share, within(1.5)));
    }

    @Test
    void zonesComeBeforeEvenness() {
        for (int shard = 0; shard < SHARDS; shard++) {
            assertThat(choose(shard, servers(7, 3), server -> true).stream().map(holder -> holder.incarnation() % 3))
                    .doesNotHaveDuplicates();
        }
    }

    @Test
    void neighbouringShardsShareTheirBrokers() {
        assertThat(shardsHeld(SHARDS / 8, servers(24, 3), server -> true)).hasSize(3);
    }

    @Test
    void theShardsOfABrokerThatIsDownScatterOverItsZone() {
        Map<String, Long> held = shardsHeld(SHARDS, servers(24, 3), server -> server.incarnation() != 1);
        assertThat(held.values())
                .hasSize(23)
                .allSatisfy(shards -> assertThat(shards).isBetween(32L, 42L));
    }

    @Test
    void losingABrokerMovesOnlyItsShards() {
        List<Server> servers = servers(9, 3);
        Server gone = servers.get(4);
        for (int shard = 0; shard < 256; shard++) {
            List<Holder> before = choose(shard, servers, server -> true);
            List<Holder> after = choose(shard, servers, server -> !server.equals(gone));
            assertThat(after.equals(before)).isEqualTo(!before.contains(gone.holder()));
        }
    }

    @Test
    void thereIsNoPlacementWithoutThreeBrokersOfWhichTwoAreUsable() {
        assertThat(Placements.choose(0, 0, servers(2, 2), server -> true)).isEmpty();
        assertThat(Placements.choose(0, 0, servers(3, 3), server -> server.incarnation() == 1))
                .isEmpty();
    }

    @Test
    void oneFlushIsOneMessageForEachBroker() {
        Scene scene = new Scene();
        Wires.Rule appends = scene.wires.hold(message -> message.request() instanceof AppendBlocks);
        IntStream.range(0, 50)
                .forEach(shard -> scene.open(new SegmentId(shard, 1, 0)).appendBlocks(3));
        scene.runMillis(10);
        assertThat(appends.hits()).isEqualTo(3);
    }

    @Test
    void readersThatCatchUpShareOneBrokerUntilItFails() {
        Scene scene = new Scene();
        List<TestAppender> written = IntStream.range(0, 20)
                .mapToObj(shard -> scene.written(new SegmentId(shard, 1, 0), 3, 40))
                .toList();
        Set<String> asked = new TreeSet<>();
        scene.wires.setExtraDelay(message -> {
            if (message.request() instanceof ReadBlocks && !message.answer()) {
                asked.add(message.to());
            }
            return Duration.ZERO;
        });
        written.forEach(appender -> scene.assertReadable(appender, 3));
        assertThat(asked).hasSize(1);

        scene.brokers.node(asked.iterator().next()).pause();
        written.forEach(appender -> scene.assertReadable(appender, 3));
        assertThat(asked).hasSize(2);
    }

    @Test
    void anUnreachableBrokerDelaysNothingAndIsAvoidedUntilItAnswersSteadily() {
        Scene scene = new Scene();
        TestAppender writer = scene.open(SEGMENT);
        Wires.Rule cut = scene.wires.drop(between("W", "C"));
        for (int block = 0; block < 500; block++) {
            writer.appendBlocks(1);
            scene.runMillis(10);
            assertThat(writer.allDurable()).isTrue();
        }
        assertThat(scene.writtenTo(0)).containsExactlyInAnyOrder("A", "B");

        for (int blink = 0; blink < 10; blink++) {
            cut.lift();
            scene.runMillis(400);
            cut = scene.wires.drop(between("W", "C"));
            scene.runMillis(900);
            assertThat(scene.writtenTo(0)).hasSize(2);
        }
        cut.lift();
        scene.await("a probation", () -> scene.writtenTo(0).size() == 3);
        assertThat(writer.broken()).isNull();
    }

    @Test
    void theBacklogForAPausedBrokerIsBounded() {
        Scene scene = new Scene();
        scene.wires.skipEncoding();
        TestAppender writer = scene.open(SEGMENT);
        scene.brokers.node("C").pause();
        for (int mebibytes = 0; mebibytes < 66; mebibytes++) {
            writer.append(1, 1 << 20);
            scene.await("confirmation", writer::allDurable);
        }
        assertThat(scene.world.nowNs()).isLessThan(Duration.ofSeconds(1).toNanos());
        assertThat(scene.writtenTo(0)).containsExactlyInAnyOrder("A", "B");
    }

    @Test
    void abandoningWhatNoBrokerHasConfirmedSuspectsNone() {
        Scene scene = new Scene();
        Wires.Rule behind = scene.wires.hold(Wires.Message::answer);
        TestAppender old = scene.open(SEGMENT);
        old.appendBlocks(1);
        scene.runMillis(4000);
        old.close();
        TestAppender next = scene.open(new SegmentId(0, 1, 1));
        next.appendBlocks(1);
        scene.runMillis(10);
        assertThat(next.broken()).isNull();
        assertThat(scene.writtenTo(0)).hasSize(3);
        behind.lift();
        scene.await("confirmation", next::allDurable);
    }

    @Test
    void answersThatTakeLongerThanTheFirstTimeoutStillCount() {
        Scene scene = new Scene();
        TestAppender writer = scene.open(SEGMENT);
        writer.appendBlocks(1);
        Deque<Wires.Rule> held = new ArrayDeque<>();
        for (int tick = 0; tick < 60; tick++) {
            Wires.Rule slow = scene.wires.hold(Wires.Message::answer);
            scene.runMillis(100);
            slow.stopMatching();
            held.add(slow);
            if (held.size() > 15) {
                held.remove().lift();
            }
        }
        assertThat(writer.allDurable()).isTrue();
    }
}
