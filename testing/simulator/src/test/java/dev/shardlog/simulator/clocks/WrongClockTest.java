package dev.shardlog.simulator.clocks;

import static dev.shardlog.simulator.SimCluster.BROKERS;
import static dev.shardlog.simulator.SimCluster.OBJECTS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.shardlog.cluster.Role;
import dev.shardlog.cluster.SettingsCommand;
import dev.shardlog.cluster.client.ClusterClock;
import dev.shardlog.protocol.Ack;
import dev.shardlog.protocol.ProducerId;
import dev.shardlog.simulator.Scene;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** One wrong clock does no harm, and leaves no mark. */
class WrongClockTest {
    private final Scene scene = new Scene(1, BROKERS);

    private void assertDatedRightly() {
        long beforeMicros = scene.app.wallMicros();
        assertThat(scene.call(0).await().timestamp())
                .isBetween(beforeMicros - 100_000, scene.app.wallMicros() + 100_000);
    }

    @ParameterizedTest
    @ValueSource(ints = {-365, 365})
    void noNodesClockDatesAWriteOrAnEnd(int days) {
        for (String name : scene.cluster.names()) {
            scene.cluster.node(name).skewClock(Duration.ofDays(days));
            assertDatedRightly();
            scene.runMillis(1500);
            assertDatedRightly();
            scene.cluster.node(name).skewClock(Duration.ZERO);
            scene.runMillis(100);
        }
        scene.cluster.node(scene.owner(0)).skewClock(Duration.ofDays(days));
        scene.allowCleanup();
        long beforeMicros = scene.app.wallMicros();
        var last = scene.open(0).id();
        scene.switchTo(OBJECTS);
        assertThat(scene.shard(0).chain().find(last).end().atMicros())
                .isBetween(beforeMicros - 100_000, scene.app.wallMicros() + 100_000);
        scene.until("cleanup", () -> scene.shard(0).chain().find(last) == null);
    }

    @Test
    void aWriterThatStartsWithAWrongClockTakesOverByTheOthers() {
        scene.cluster.names().forEach(name -> scene.cluster.node(name).kill());
        scene.cluster.names().stream()
                .filter(name -> !name.startsWith("writer"))
                .forEach(scene.cluster::reboot);
        scene.cluster.reboot("writer-1");
        scene.cluster.node("writer-1").skewClock(Duration.ofDays(2));
        assertDatedRightly();
    }

    @Test
    void aCoordinatorThatIsAheadTrimsNothingEarly() {
        scene.allowCleanup();
        scene.cluster
                .names(Role.COORDINATOR)
                .forEach(name -> scene.cluster.node(name).skewClock(Duration.ofDays(3)));
        for (String backend : new String[] {OBJECTS, BROKERS, OBJECTS, BROKERS}) {
            scene.call(0).await();
            var last = scene.open(0).id();
            scene.switchTo(backend);
            long endedMicros = scene.shard(0).chain().find(last).end().atMicros();
            scene.until("cleanup", () -> scene.shard(0).chain().find(last) == null);
            assertThat(scene.app.wallMicros() - endedMicros)
                    .isGreaterThanOrEqualTo(TimeUnit.MILLISECONDS.toMicros(
                            scene.cluster.state().settings().retentionMillis()));
        }
    }

    @Test
    void aWriterThatIsAheadDuringACutForgetsNoKeyAndNoProducer() {
        Scene.Call keyed = scene.new Call(ProducerId.claiming(7), 1, 0);
        Scene.Call numbered = scene.call(0);
        Ack claim = keyed.await();
        Ack write = numbered.await();
        scene.cluster.node(scene.owner(0)).skewClock(Duration.ofDays(2));
        scene.runMillis(2000);
        scene.switchTo(OBJECTS);
        assertThat(keyed.await()).isEqualTo(claim);
        assertThat(numbered.await()).isEqualTo(write);
        assertDatedRightly();
    }

    @Test
    void aNodeSaysThatItsClockIsWrongForAsLongAsItIs() {
        var observer = scene.cluster.attach("observer").metadata();
        scene.cluster.node("broker-1").skewClock(Duration.ofSeconds(-20));
        scene.runMillis(2000);
        scene.world
                .await(observer.conditions())
                .forEach((name, condition) -> assertThat(condition.problems())
                        .isEqualTo(
                                name.equals("broker-1")
                                        ? List.of("its clock is 20 s behind the cluster's time")
                                        : List.of()));
        scene.cluster.node("broker-1").skewClock(Duration.ZERO);
        scene.runMillis(300);
        assertThat(scene.world.await(observer.conditions()).get("broker-1").problems())
                .isEmpty();
    }

    @Test
    void twoWrongClocksDoNotOutvoteThreeOfWhichTwoAreSilent() {
        String writer = scene.owner(0);
        List<String> members = scene.cluster.names(Role.METADATA);
        scene.world
                .wires()
                .drop(message -> message.request() instanceof ClusterClock.ReadClock
                        && message.from().equals(writer)
                        && !members.contains(message.to()));
        members.subList(0, 2).forEach(name -> scene.cluster.node(name).skewClock(Duration.ofDays(2)));
        scene.runMillis(8000);
        assertDatedRightly();
    }

    @Test
    void theClustersTimeFollowsWhenAllClocksAreSet() {
        scene.cluster.names().forEach(name -> scene.cluster.node(name).skewClock(Duration.ofHours(5)));
        scene.app.skewClock(Duration.ofHours(5));
        scene.runMillis(2000);
        assertDatedRightly();
    }

    private void setThreeClocks(Duration offset) {
        scene.cluster.names(Role.METADATA).forEach(name -> scene.cluster.skewClock(name, offset));
        scene.runMillis(3000);
    }

    @Test
    void aLeapOfTheClustersTimeForgetsNoKeyEarly() {
        Scene.Call keyed = scene.new Call(ProducerId.claiming(7), 1, 0);
        Ack claim = keyed.await();
        setThreeClocks(Duration.ofMinutes(10));
        assertThat(keyed.await()).isEqualTo(claim);

        Scene.Call rest = scene.new Call(ProducerId.claimed(7, claim.timestamp()), 1, 0);
        assertThat(rest.await().position()).as("the rest of its request").isEqualTo(claim.position() + 1);
        setThreeClocks(Duration.ZERO);
        String owner = scene.owner(0);
        scene.cluster.node(owner).kill();
        scene.awaitTakeover(0, owner);
        assertThat(keyed.await()).isEqualTo(claim);
    }

    @Test
    void aWriterThatHasStartedSinceALeapForgetsNoKeyEarly() {
        Scene.Call keyed = scene.new Call(ProducerId.claiming(7), 1, 0);
        Ack claim = keyed.await();
        setThreeClocks(Duration.ofMinutes(10));
        scene.cluster.names(Role.WRITER).forEach(scene.cluster::reboot);

        List<Ack> again =
                scene.world.await(scene.router.appendNumbered(keyed.producer, 1, keyed.writes, Duration.ofSeconds(30)));
        assertThat(again.getFirst().position()).as("the resend's position").isEqualTo(claim.position());
    }

    @ParameterizedTest
    @ValueSource(ints = {-3, 3})
    void aRestartWithAWrongDateNeitherShortensNorProlongsTheRetention(int days) {
        scene.world.await(scene.clients.commit(new SettingsCommand.Configure(null, 30_000L, null, null)));
        scene.allowCleanup();
        scene.call(0).await();
        var last = scene.open(0).id();
        long beforeNs = scene.world.nowNs();
        scene.switchTo(OBJECTS);
        scene.runMillis(15_000);
        scene.cluster.names().forEach(name -> scene.cluster.skewClock(name, Duration.ofDays(days)));
        scene.cluster.names().forEach(scene.cluster::reboot);
        scene.until("cleanup", () -> scene.shard(0).chain().find(last) == null);
        assertThat(Duration.ofNanos(scene.world.nowNs() - beforeNs).toSeconds()).isBetween(30L, 40L);
    }

    @ParameterizedTest
    @CsvSource({"0, 48", "-2, 0"})
    void aLeapOfTheClustersTimeShortensNoRetention(int hoursAtTheEnd, int hoursAfterwards) {
        scene.world.await(scene.clients.commit(new SettingsCommand.Configure(null, 30_000L, null, null)));
        scene.allowCleanup();
        setThreeClocks(Duration.ofHours(hoursAtTheEnd));
        scene.call(0).await();
        var last = scene.open(0).id();
        long beforeNs = scene.world.nowNs();
        scene.switchTo(OBJECTS);
        setThreeClocks(Duration.ofHours(hoursAfterwards));

        scene.until("cleanup", () -> scene.shard(0).chain().find(last) == null);
        assertThat(Duration.ofNanos(scene.world.nowNs() - beforeNs).toSeconds()).isBetween(30L, 35L);
    }
}
