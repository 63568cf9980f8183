package dev.shardlog.simulator.availability;

import static dev.shardlog.simulator.SimCluster.BROKERS;
import static dev.shardlog.simulator.SimCluster.OBJECTS;
import static java.time.Duration.ofMillis;
import static org.assertj.core.api.Assertions.assertThat;

import dev.shardlog.cluster.OrderCommand;
import dev.shardlog.cluster.Role;
import dev.shardlog.objectlog.ObjectBackend;
import dev.shardlog.simulator.Scene;
import dev.shardlog.simulator.SimCluster;
import dev.shardlog.simulator.SteadyWrites;
import dev.shardlog.testkit.SimBucket;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** An object-log service that answers, and keeps uploads waiting. There are three zones, each with a writer and three services. */
@Tag("slow")
class LateServiceTest {
    private static final String LATE = "object-log-1";
    private static final List<String> ITS_ZONE = List.of(LATE, "object-log-4", "object-log-7");

    private final Scene scene = new Scene(1, new SimCluster.Shape(18, 3, 1, 3, 3, 9), OBJECTS, 3);
    private final SteadyWrites writes = new SteadyWrites(scene.cluster, scene.clients, ofMillis(50));
    private boolean isFaulty = true;

    private void start(boolean allUpload) {
        scene.world.wires().skipEncoding();
        scene.cluster.bucket().setSpeed(SimBucket.Speed.S3);
        if (allUpload) {
            ((ObjectBackend) scene.cluster.process("writer-1").backends().apply(OBJECTS)).callInStandbys();
        }
        scene.runMillis(6000);
        assertThat(holders()).contains(LATE);
        writes.forgetWaits();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void itsShardsWaitInItsZoneUntilItIsQuickAgain(boolean allUpload) {
        start(allUpload);
        List<String> before = holders();
        holdPuts(LATE);
        assertThat(longestWaitFor(1000)).isLessThan(ofMillis(500));
        assertThat(longestWaitFor(25_000)).isLessThan(ofMillis(300));
        assertThat(holders())
                .doesNotContain(LATE)
                .filteredOn(ITS_ZONE::contains)
                .hasSize(6);

        isFaulty = false;
        scene.until("the return", () -> holders().equals(before));
        assertThat(longestWaitFor(1000)).isLessThan(ofMillis(500));
        assertNothingFellBackOrIsLost();
    }

    @Test
    void oneOnAStarvedMachineIsLeft() {
        start(false);
        starve();
        assertThat(longestWaitFor(3000)).isLessThan(ofMillis(550));
        assertThat(longestWaitFor(3000)).isLessThan(ofMillis(300));
        assertNothingFellBackOrIsLost();
    }

    @Test
    void oneWhoseUploadsAreAllSlowIsLeftThoughNoneIsFarSlowerThanTheRest() {
        start(false);
        long beganNs = scene.world.nowNs();
        scene.world
                .wires()
                .setExtraDelay(message -> message.from().equals(LATE)
                        ? Duration.ofNanos(Math.min(ofMillis(200).toNanos(), (scene.world.nowNs() - beganNs) / 50))
                        : Duration.ZERO);
        scene.runMillis(15_000);
        assertThat(holders()).doesNotContain(LATE);
        assertNothingFellBackOrIsLost();
    }

    @Test
    void shardsGoToAnotherZoneIfAllOfTheirOwnAreLate() {
        start(false);
        ITS_ZONE.forEach(this::holdPuts);
        assertThat(longestWaitFor(3000)).isLessThan(ofMillis(600));
        assertThat(holders()).doesNotContainAnyElementsOf(ITS_ZONE);
        assertNothingFellBackOrIsLost();
    }

    @Test
    void aBrownoutThatFollowsAMoveIsLeftAsSoonAsAnyOther() {
        start(false);
        holdPuts(LATE);
        scene.until("the move", () -> !holders().contains(LATE));
        SimBucket.Rule brownout = scene.cluster.bucket().hold(call -> call.verb() == SimBucket.Verb.PUT);
        assertThat(longestWaitFor(3000)).isLessThan(ofMillis(900));
        assertThat(scene.cluster.state().shards())
                .allMatch(shard -> shard.backend().equals(BROKERS));
        brownout.lift();
    }

    @Test
    void anHeirThatIsLateAtOnceGivesTheShardsBack() {
        start(false);
        holdPuts(LATE);
        scene.until("the move", () -> !holders().contains(LATE));
        isFaulty = false;
        scene.runMillis(1000);
        ITS_ZONE.stream().filter(holders()::contains).forEach(this::holdPuts);
        assertThat(longestWaitFor(1500)).isLessThan(ofMillis(600));
        assertThat(holders()).contains(LATE);
        assertNothingFellBackOrIsLost();
    }

    @Test
    void aSoundStoreMovesNothing() {
        start(false);
        List<String> before = holders();
        scene.cluster.watch(state -> assertThat(holders()).isEqualTo(before));
        assertThat(longestWaitFor(60_000)).isLessThan(ofMillis(300));
    }

    @Test
    void norDoesOneThatTurnsEquallySlowForAll() {
        start(false);
        scene.world.await(scene.clients.commit(new OrderCommand.Exclude(BROKERS, true)));
        List<String> before = holders();
        scene.cluster.watch(state -> assertThat(holders()).isEqualTo(before));
        SimBucket.Latency slow = new SimBucket.Latency(600, 601);
        scene.cluster.bucket().setSpeed(new SimBucket.Speed(slow, slow, slow, 0));
        assertThat(longestWaitFor(15_000)).isGreaterThan(ofMillis(600));
    }

    private List<String> holders() {
        return scene.clients.allShards().stream()
                .map(shard -> scene.open(shard).placement().holders().getFirst().name())
                .toList();
    }

    private Duration longestWaitFor(int millis) {
        scene.runMillis(millis);
        Duration longest = writes.longestWait(scene.clients.allShards());
        writes.forgetWaits();
        return longest;
    }

    /** Its puts get through once every 0.9 s, and it answers probes at once. */
    private void holdPuts(String service) {
        SimBucket.Rule held =
                scene.cluster.bucket().hold(call -> call.node().equals(service) && call.verb() == SimBucket.Verb.PUT);
        scene.world.after(ofMillis(900), () -> {
            held.lift();
            if (isFaulty) {
                holdPuts(service);
            }
        });
    }

    /** It is never away for long enough to count as silent. */
    private void starve() {
        scene.cluster.node(LATE).cpu().occupy(ofMillis(150).toNanos());
        scene.world.after(ofMillis(155), this::starve);
    }

    private void assertNothingFellBackOrIsLost() {
        assertThat(scene.cluster.names(Role.WRITER))
                .allSatisfy(writer ->
                        assertThat(scene.cluster.condition(writer).figures()).containsEntry("fallbacks", 0L));
        isFaulty = false;
        writes.finish();
        assertThat(scene.verify()).isPositive();
    }
}
