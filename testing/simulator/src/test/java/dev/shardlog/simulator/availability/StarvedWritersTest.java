package dev.shardlog.simulator.availability;

import static dev.shardlog.simulator.SimCluster.BROKERS;
import static dev.shardlog.simulator.SimCluster.OBJECTS;
import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import dev.shardlog.broker.AppendBlocks;
import dev.shardlog.cluster.Role;
import dev.shardlog.simulator.Scene;
import dev.shardlog.simulator.SimCluster;
import dev.shardlog.simulator.SteadyWrites;
import dev.shardlog.testkit.KnownBug;
import dev.shardlog.testkit.Wires;
import java.time.Duration;
import java.util.List;
import java.util.function.Predicate;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Writers on machines that cannot carry their share of the shards, and look well once they are rid of them. */
@Tag("slow")
class StarvedWritersTest {
    private static final int SHARE = 6;
    private static final int BEARABLE = 2;
    private static final Duration STALL = ofMillis(1200);

    private Scene scene;
    private SteadyWrites writes;

    private void start(int seed, int writers) {
        start(seed, writers, BROKERS);
    }

    private void start(int seed, int writers, String backend) {
        scene = new Scene(seed, new SimCluster.Shape(SHARE * writers, 3, 1, writers, 3, 1), backend, 3);
        scene.world.wires().skipEncoding();
        writes = new SteadyWrites(scene.cluster, scene.clients, ofMillis(500));
        scene.runMillis(6000);
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2})
    void shardsStopGoingBackToWritersThatCannotCarryThem(int seed) {
        start(seed, 9);
        List.of("writer-1", "writer-2", "writer-3").forEach(this::starve);
        scene.runMillis(60_000);
        int before = takeovers();
        int waits = 0;
        for (int sample = 0; sample < 1200; sample++) {
            scene.runMillis(100);
            waits += (int) scene.clients.allShards().stream()
                    .filter(shard -> writes.presentWait(shard).compareTo(ofMillis(100)) > 0)
                    .count();
        }
        assertThat(takeovers() - before).as("takeovers in two minutes").isLessThanOrEqualTo(30);
        assertThat(waits)
                .as("tenths of a second for which a shard kept writes waiting")
                .isLessThan(100);
    }

    @Test
    void aWriterThatFailedTwiceGetsItsShareBackOneShardAtATime() {
        start(1, 3);
        pauseUntilItsShardsLeave("writer-1");
        scene.cluster.awaitGreen();
        assertThat(held("writer-1")).as("after one fault").isEqualTo(SHARE);

        pauseUntilItsShardsLeave("writer-1");
        for (int shards = 1; shards <= SHARE; shards++) {
            long before = held("writer-1");
            scene.until("another shard", () -> held("writer-1") > before);
            scene.runMillis(2000);
            assertThat(held("writer-1")).isEqualTo(shards);
            scene.cluster.awaitGreen();
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void theShardsOfAFailedWriterPassOverOneThatIsEmptyForAReason(boolean dies) {
        start(1, 6);
        pauseUntilItsShardsLeave("writer-1");
        scene.cluster.awaitGreen();
        pauseUntilItsShardsLeave("writer-1");
        scene.until("its first shard", () -> held("writer-1") > 0);
        scene.runMillis(1000);

        writes.forgetWaits();
        scene.world.wires().drop(message -> dies ? message.from().equals("writer-2") : isCallTo("writer-2", message));
        scene.runMillis(2000);
        assertThat(held("writer-2")).isZero();
        assertThat(held("writer-1")).isEqualTo(1);
        assertThat(writes.longestWait(scene.clients.allShards())).isLessThan(ofSeconds(1));
    }

    @Test
    void noWriterIsLeftWithOverTwiceItsShareForTheSakeOfTheOthers() {
        start(1, 3);
        for (int fault = 0; fault < 4; fault++) {
            List.of("writer-1", "writer-2").forEach(this::pauseUntilItsShardsLeave);
            scene.cluster.awaitGreen();
        }
        assertThat(scene.cluster.names(Role.WRITER)).allMatch(writer -> held(writer) <= 2 * SHARE);
    }

    @Test
    void aWriterThatIsFarSlowerThanTheOthersKeepsOnlyWhatItCanCarry() {
        start(1, 4);
        delayAppends(writer -> writer.equals("writer-1") && held(writer) > BEARABLE);
        scene.runMillis(20_000);
        int before = takeovers();
        int slowSeconds = 0;
        for (int second = 0; second < 100; second++) {
            writes.forgetWaits();
            scene.runMillis(1000);
            slowSeconds += writes.longestWait(scene.clients.allShards()).compareTo(ofMillis(200)) > 0 ? 1 : 0;
        }
        assertThat(slowSeconds).as("seconds with slow writes, of 100").isLessThan(20);
        assertThat(takeovers() - before).isLessThan(2 * SHARE);
    }

    @ParameterizedTest
    @ValueSource(strings = {BROKERS, OBJECTS})
    void oneWhoseMachineIsSlowKeepsNoShardUntilThatIsOver(String backend) {
        start(1, 4, backend);
        scene.world
                .wires()
                .setExtraDelay(message ->
                        message.from().equals("writer-1") || message.to().equals("writer-1")
                                ? ofMillis(60)
                                : Duration.ZERO);
        scene.runMillis(12_000);
        assertThat(held("writer-1")).isZero();
        int before = takeovers();
        scene.runMillis(60_000);
        assertThat(takeovers()).isEqualTo(before);

        scene.world.wires().setExtraDelay(message -> Duration.ZERO);
        scene.until("its share", () -> held("writer-1") == SHARE);
    }

    @Test
    void aQuickSecondNowAndThenDoesNotSaveIt() {
        start(1, 4);
        delayAppends(writer -> writer.equals("writer-1") && scene.world.nowNs() / 1_000_000_000 % 4 != 0);
        scene.runMillis(15_000);
        assertThat(held("writer-1")).isLessThan(SHARE);
    }

    @ParameterizedTest
    @ValueSource(ints = {2, 4})
    void noShardMovesWhenHalfOfTheWritersOrMoreAreSlow(int slow) {
        start(1, 4);
        int before = takeovers();
        delayAppends(scene.cluster.names(Role.WRITER).subList(0, slow)::contains);
        scene.runMillis(20_000);
        assertThat(takeovers()).isEqualTo(before);
    }

    @Test
    void norWhenOneIsSlowForThreeSeconds() {
        start(1, 4);
        int before = takeovers();
        delayAppends("writer-1"::equals);
        scene.runMillis(3000);
        delayAppends(writer -> false);
        scene.runMillis(10_000);
        assertThat(takeovers()).isEqualTo(before);
    }

    @Test
    void aRestartedWriterMeetsItsColdCodeWithOneShard() {
        start(1, 3);
        scene.cluster.node("writer-1").kill();
        scene.until("its shards to leave", () -> held("writer-1") == 0);
        scene.cluster.reboot("writer-1");
        scene.until("its first shard", () -> held("writer-1") > 0);
        writes.forgetWaits();
        scene.cluster.node("writer-1").cpu().occupy(STALL.toNanos());
        scene.runMillis(2000);
        assertThat(scene.clients.allShards())
                .filteredOn(shard -> writes.longestWait(List.of(shard)).compareTo(ofMillis(100)) > 0)
                .as("shards that waited")
                .hasSizeLessThan(2);
    }

    @Test
    @KnownBug(id = "hang-2011", failsWith = "the longest wait")
    void aZonesReturnKeepsNoWriteWaiting() {
        start(1, 6);
        String zone = scene.cluster.state().zoneOf("writer-1");
        List<String> away = scene.cluster.names(Role.WRITER).stream()
                .filter(name -> scene.cluster.state().zoneOf(name).equals(zone))
                .toList();
        away.forEach(name -> scene.cluster.node(name).kill());
        scene.until("their shards to leave", () -> away.stream().allMatch(name -> held(name) == 0));
        away.forEach(scene.cluster::reboot);
        scene.until("their first shards", () -> away.stream().anyMatch(name -> held(name) > 0));
        writes.forgetWaits();
        away.forEach(name -> scene.cluster.node(name).cpu().occupy(STALL.toNanos()));
        scene.runMillis(4000);
        assertThat(writes.longestWait(scene.clients.allShards()))
                .as("the longest wait")
                .isLessThan(ofMillis(250));
    }

    @Test
    void afterAFullStopNoWriterHasToTakeOverAllShards() {
        start(1, 6);
        List<String> writers = scene.cluster.names(Role.WRITER);
        List<String> brokers = scene.cluster.names(Role.BROKER);
        writers.forEach(name -> scene.cluster.node(name).kill());
        brokers.forEach(name -> scene.cluster.node(name).kill());
        scene.runMillis(5000);
        for (String writer : writers) {
            scene.cluster.reboot(writer);
            scene.runMillis(300);
        }
        assertThat(writers).allSatisfy(writer -> assertThat(held(writer)).isEqualTo(SHARE));

        int before = takeovers();
        brokers.forEach(scene.cluster::reboot);
        scene.cluster.awaitGreen();
        assertThat(takeovers()).as("takeovers once the brokers are back").isEqualTo(before);
    }

    @Test
    void writersThatReturnGetNoShardWhileTheyStall() {
        start(1, 6);
        List<String> away = List.of("writer-1", "writer-2");
        restart(away);
        writes.forgetWaits();
        stallNowAndThen(away, 300, 12_000);
        assertThat(away).allMatch(name -> held(name) == 0);
        assertThat(writes.longestWait(scene.clients.allShards())).isLessThan(ofMillis(100));

        scene.cluster.awaitGreen();
        assertThat(away).allMatch(name -> held(name) == SHARE);
    }

    @Test
    void theShardsOfAFailedWriterPassOverOneThatHasJustRestarted() {
        start(1, 6);
        restart(List.of("writer-1"));
        scene.until("its first shard", () -> held("writer-1") > 0);
        scene.cluster.node("writer-2").kill();
        scene.until("the other's shards to leave", () -> held("writer-2") == 0);
        assertThat(held("writer-1")).isLessThanOrEqualTo(2);
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void afterAFullStopWritersKeepTheirShardsThroughStalls(boolean isWhole) {
        start(1, 6);
        List<String> writers = scene.cluster.names(Role.WRITER);
        writers.forEach(scene.cluster::reboot);
        scene.cluster.awaitGreen();
        scene.runMillis(6000);
        int before = takeovers();
        Wires.Rule stall = scene.world
                .wires()
                .hold(message -> isWhole ? message.from().equals("writer-1") : isCallTo("writer-1", message));
        scene.runMillis(STALL.toMillis());
        stall.lift();
        scene.runMillis(500);
        assertThat(takeovers()).isEqualTo(before);

        scene.world.wires().drop(message -> isCallTo("writer-1", message));
        scene.runMillis(3500);
        assertThat(held("writer-1"))
                .as("once it has been out of reach for long")
                .isZero();
    }

    private void restart(List<String> writers) {
        writers.forEach(name -> scene.cluster.node(name).kill());
        scene.until("their shards to leave", () -> writers.stream().allMatch(name -> held(name) == 0));
        scene.runMillis(1000);
        writers.forEach(scene.cluster::reboot);
    }

    private void stallNowAndThen(List<String> writers, int stallMillis, int forMillis) {
        for (int at = 0; at < forMillis; at += 1500) {
            writers.forEach(name ->
                    scene.cluster.node(name).cpu().occupy(ofMillis(stallMillis).toNanos()));
            scene.runMillis(1500);
        }
    }

    private void delayAppends(Predicate<String> ofWriters) {
        scene.world
                .wires()
                .setExtraDelay(message ->
                        !message.answer() && message.request() instanceof AppendBlocks && ofWriters.test(message.from())
                                ? ofMillis(250)
                                : Duration.ZERO);
    }

    private void pauseUntilItsShardsLeave(String writer) {
        scene.cluster.node(writer).pause();
        scene.until("its shards to leave", () -> held(writer) == 0);
        scene.cluster.node(writer).resume();
        scene.runMillis(1000);
    }

    /** While it has too many shards, its machine's network stalls every few seconds: for calls to it, or for everything. */
    private void starve(String writer) {
        scene.world.after(STALL.plusMillis(scene.world.random().nextInt(2000)), () -> {
            if (held(writer) > BEARABLE) {
                boolean wholly = scene.world.random().nextBoolean();
                Wires.Rule stall = scene.world
                        .wires()
                        .hold(message -> wholly
                                ? message.to().equals(writer) || message.from().equals(writer)
                                : isCallTo(writer, message));
                scene.world.after(STALL, stall::lift);
            }
            starve(writer);
        });
    }

    private static boolean isCallTo(String writer, Wires.Message message) {
        return !message.answer() && message.to().equals(writer);
    }

    private long held(String writer) {
        return scene.cluster.state().shards().stream()
                .filter(shard -> shard.owner().equals(writer))
                .count();
    }

    private int takeovers() {
        return scene.cluster.state().shards().stream()
                .mapToInt(shard -> shard.chain().epoch())
                .sum();
    }
}
