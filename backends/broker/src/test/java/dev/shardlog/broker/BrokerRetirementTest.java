package dev.shardlog.broker;

import static dev.shardlog.broker.Scene.SEGMENT;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.shardlog.loglet.Placement.Holder;
import dev.shardlog.loglet.Registry.Liveness;
import dev.shardlog.testkit.TestAppender;
import dev.shardlog.testkit.Wires;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** Segments move off brokers that are leaving or lost, and never forget one that may have their last copy. */
class BrokerRetirementTest {
    private final Scene scene = new Scene();

    private void add(String... names) {
        List.of(names).forEach(name -> scene.brokers.restart(name, scene.brokers.emptyDisk()));
    }

    private void lose(String name) {
        scene.brokers.node(name).kill();
        scene.registry.judge(name, Liveness.LOST);
        scene.runMillis(10);
    }

    private List<String> holders() {
        return scene.registry.placementOf(SEGMENT).holders().stream()
                .map(Holder::name)
                .toList();
    }

    @Test
    void holdersThatAllLeaveAreNamedUntilTheirSuccessorsHaveCopiedFromThem() {
        TestAppender writer = scene.written(20);
        scene.registry.end(SEGMENT, 20);
        add("D", "E", "F");
        Wires.Rule slow = scene.wires.drop(Scene.sent(ReadBlocks.class, "F", "ABCDE"));
        List.of("A", "B", "C").forEach(scene.registry::dismiss);
        scene.runMillis(20_000);
        assertThat(holders()).containsExactlyInAnyOrder("A", "B", "C", "D", "E", "F");

        slow.lift();
        scene.await("the move", () -> holders().size() == 3);
        assertThat(holders()).containsExactlyInAnyOrder("D", "E", "F");
        holders().forEach(name -> scene.assertHolds(name, writer, 20));
    }

    @Test
    void aLostBrokerThatReturnsWithTheLastCopyIsStillAsked() {
        TestAppender writer = scene.written(20);
        scene.registry.end(SEGMENT, 20);
        lose("A");
        add("B", "C", "D");
        scene.runMillis(10_000);
        assertThat(scene.registry.condition("D").problems())
                .containsExactly("no broker has a sound copy of offsets 0-19 of segment 0-1-0");

        scene.brokers.restart("A", scene.brokers.disk("A"));
        scene.awaitGreen();
        scene.assertHolds("D", writer, 20);
    }

    @Test
    void aSegmentOnTwoBrokersIsFreedWhenOneAndTheAbsentThirdAreLost() {
        lose("C");
        TestAppender writer = scene.written(10);
        lose("B");
        assertThatThrownBy(() -> scene.world.await(scene.loglet("S", SEGMENT).findTail()))
                .hasMessageContaining("waits for another broker to be added");

        add("D", "E");
        assertThat(scene.recover("S")).isEqualTo(10);
        // The second copy is on a broker that the segment does not name yet.
        lose("A");
        add("F");
        scene.registry.end(SEGMENT, 10);
        scene.await(
                "the move",
                () -> holders().containsAll(List.of("D", "E", "F")) && holders().size() == 3);
        holders().forEach(name -> scene.assertHolds(name, writer, 10));
    }

    @Test
    void whenTwoAreDeclaredLostTheSegmentEndsWhereTheThirdDoes() {
        TestAppender writer = scene.written(10);
        add("D");
        scene.brokers.node("B").kill();
        lose("A");
        CompletableFuture<Long> tail = scene.startRecovery("S", SEGMENT);
        scene.runMillis(20_000);
        assertThat(tail).isNotDone();

        lose("B");
        assertThat(scene.world.await(tail)).isEqualTo(10);
        scene.assertHolds("D", writer, 10);
    }

    @Test
    void withTwoBrokersLostTheTailIsUnknownIfTheThirdHasMissedABlock() {
        TestAppender writer = scene.written(3);
        scene.appendExceptTo(writer, "C").stopMatching();
        scene.appendExceptTo(writer, "");
        loseAllButC();

        assertThatThrownBy(() -> scene.world.await(scene.loglet("S", SEGMENT).findTail()))
                .hasMessageContainingAll("a sound copy of offset 3", "A is lost", "B is lost", "C never had it");
    }

    private void loseAllButC() {
        scene.client("W").kill();
        add("D");
        lose("A");
        lose("B");
    }

    /** The writer's last block reaches only A and B, which are then lost with it. */
    private void loseAllButCWhichMissedTheLastBlock(TestAppender writer) {
        scene.appendExceptTo(writer, "C");
        assertThat(writer.allDurable()).isTrue();
        loseAllButC();
    }

    private void assertWaitsBecauseCFellBehind() {
        assertThatThrownBy(() -> scene.world.await(scene.loglet("S", SEGMENT).findTail()))
                .hasMessageContainingAll("a sound copy of offset 3", "C never had it, and was paused, cut off or slow");
    }

    @Test
    void withTwoBrokersLostTheTailIsUnknownIfTheThirdWasPaused() {
        TestAppender writer = scene.written(3);
        scene.brokers.node("C").pause();
        loseAllButCWhichMissedTheLastBlock(writer);
        scene.world.after(Duration.ofSeconds(1), scene.brokers.node("C")::resume);
        assertWaitsBecauseCFellBehind();
        scene.runMillis(60_000);
        assertWaitsBecauseCFellBehind();

        scene.brokers.restart("A", scene.brokers.disk("A"));
        assertThat(scene.recover("S")).isEqualTo(4);
    }

    @Test
    void withTwoBrokersLostTheTailIsUnknownIfTheThirdWasJudgedDown() {
        TestAppender writer = scene.written(3);
        scene.registry.judge("C", Liveness.DOWN);
        loseAllButCWhichMissedTheLastBlock(writer);
        scene.registry.judge("C", Liveness.UP);
        scene.runMillis(60_000);
        assertWaitsBecauseCFellBehind();
    }

    @Test
    void withTwoBrokersLostTheTailIsUnknownIfTheWriterHadGivenUpOnTheThird() {
        TestAppender writer = scene.written(3);
        Wires.Rule cut = scene.wires.drop(Scene.between("W", "C"));
        writer.appendBlocks(1);
        scene.runMillis(4000);
        cut.lift();
        scene.runMillis(2000);
        loseAllButC();
        assertWaitsBecauseCFellBehind();
    }

    @Test
    void withTwoBrokersLostTheTailIsUnknownIfTheThirdHadRefusedAppends() {
        TestAppender writer = scene.written(3);
        scene.brokers.disk("C").setCapacity(scene.brokers.disk("C").usedBytes());
        scene.runMillis(1000);
        writer.appendBlocks(1);
        scene.runMillis(20);
        loseAllButC();
        assertWaitsBecauseCFellBehind();
    }

    @Test
    void aPauseDoesNotCountOnceItHasCaughtUpOrBeenSealed() {
        TestAppender writer = scene.written(3);
        pauseC();
        scene.runMillis(4000);
        scene.appendExceptTo(writer, "");
        scene.holding("C", SEGMENT);
        scene.runMillis(2000);
        pauseC();
        add("D");
        lose("A");
        lose("B");
        assertThat(scene.recover("S")).isEqualTo(4);
    }

    private void pauseC() {
        scene.brokers.node("C").pause();
        scene.runMillis(1000);
        scene.brokers.node("C").resume();
    }
}
