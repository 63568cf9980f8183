package dev.shardlog.simulator.resends;

import static dev.shardlog.simulator.SimCluster.BROKERS;
import static dev.shardlog.simulator.SimCluster.OBJECTS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.shardlog.client.Producer;
import dev.shardlog.client.ProducerOptions;
import dev.shardlog.client.Router;
import dev.shardlog.cluster.MemberCommand;
import dev.shardlog.cluster.Traffic;
import dev.shardlog.protocol.Ack;
import dev.shardlog.protocol.Append;
import dev.shardlog.protocol.ProducerId;
import dev.shardlog.protocol.Write;
import dev.shardlog.runtime.Failure;
import dev.shardlog.simulator.Nemesis;
import dev.shardlog.simulator.Scene;
import dev.shardlog.testkit.SimBucket;
import dev.shardlog.testkit.SimNode;
import dev.shardlog.testkit.Wires;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** Interleavings of resends with cuts, takeovers and cleanup. */
class DuplicateTrapsTest {
    @Test
    void resendsDoNotCountInTheRateOfWrites() {
        Scene scene = new Scene(1, BROKERS);
        Scene.Call call = scene.call(0);
        long highest = 0;
        for (int copy = 0; copy < 40; copy++) {
            scene.world.await(call.sendTo(scene.owner(0)));
            scene.runMillis(100);
            highest = Math.max(
                    highest,
                    Traffic.of(scene.cluster.condition(scene.owner(0)), BROKERS).writes());
        }
        assertThat(highest).isOne();
    }

    @Test
    @Tag("trap-28")
    void anUnconfirmedWriteThatRecoveryKeepsGetsItsFirstPositionOnTheOtherBackend() {
        Scene scene = new Scene(1, BROKERS);
        String old = scene.owner(0);
        Wires.Rule confirmations = scene.world.wires().drop(scene.between(old, "broker", true));
        Scene.Call call = scene.call(0);
        CompletableFuture<Append.Answers> lost = call.sendTo(old);
        scene.until("the brokers have it", () -> confirmations.hits() >= 3);
        scene.cluster.node(old).kill();
        scene.switchTo(OBJECTS);
        assertThat(lost).isNotDone();
        assertThat(scene.call(0).await().position()).isEqualTo(1);
        assertThat(call.await().position()).isZero();
        confirmations.lift();
        scene.cluster.reboot(old);
        assertThat(scene.verify()).isEqualTo(2);
    }

    @Test
    @Tag("trap-29")
    @Tag("trap-31")
    void aWriteThatReachedOnlyTheProducerTableIsWrittenAgain() {
        Scene scene = new Scene(1, BROKERS);
        String old = scene.owner(0);
        Wires.Rule unsent = scene.world.wires().drop(scene.between(old, "broker", false));
        Scene.Call call = scene.call(0);
        CompletableFuture<Append.Answers> original = call.sendTo(old);
        scene.runMillis(20);
        CompletableFuture<Append.Answers> joined = call.sendTo(old);
        assertThat(scene.world.await(original).verdict(0)).isEqualTo(Append.Verdict.DELAYED);

        String loser = old.equals("writer-1") ? "writer-2" : "writer-1";
        Wires.Rule losingLink = scene.holdLinksOf(loser);
        scene.world.await(scene.clients.commit(new MemberCommand.Assign(
                List.of(new MemberCommand.Assign.Move(0, scene.shard(0).chain().epoch(), loser)))));
        assertThat(scene.world.await(joined).verdict(0)).isEqualTo(Append.Verdict.MOVED);
        scene.until("the loser has found a tail", () -> losingLink.hits() > 0);
        CompletableFuture<Append.Answers> early = call.sendTo(loser);
        scene.runMillis(100);
        assertThat(early).as("nothing is answered from an end that has not won").isNotDone();
        unsent.lift();
        scene.cluster.node(loser).kill();
        scene.awaitTakeover(0, loser);
        losingLink.lift();
        assertThat(scene.call(0).await().position()).isZero();
        assertThat(call.await().position()).isEqualTo(1);
        scene.cluster.reboot(loser);
        assertThat(scene.verify()).isEqualTo(2);
    }

    @Test
    void aNumberedRequestsPatienceIncludesItsWaitForTheLoop() {
        Scene scene = new Scene(1, BROKERS);
        SimNode gateway = scene.world.start("gateway");
        Router router = scene.clients.router(gateway);
        Scene.Call call = scene.new Call(ProducerId.issue(scene.app), 1, 0);
        scene.world.wires().drop(message -> message.request() instanceof Append);
        scene.world.runFor(Duration.ofSeconds(1));

        CompletableFuture<List<Ack>> answer =
                router.appendNumbered(call.producer, call.sequence, call.writes, Duration.ofMillis(1800));
        gateway.pause();
        scene.world.runFor(Duration.ofSeconds(1));
        gateway.resume();
        scene.world.runFor(Duration.ofMillis(700));
        assertThat(answer).isNotDone();
        scene.world.runFor(Duration.ofMillis(200));
        assertThat(answer).isCompletedExceptionally();
    }

    @Test
    void aNumberedResendKeepsItsProducerOnAMachineThatHasBeenUpForDays() {
        Scene scene = new Scene(1, BROKERS);
        SimNode gateway = IntStream.range(0, 64)
                .mapToObj(number -> scene.world.start("gateway-" + number))
                .filter(node -> node.nowNs() > Duration.ofDays(2).toNanos())
                .findFirst()
                .orElseThrow();
        Router router = scene.clients.router(gateway);
        Scene.Call call = scene.new Call(ProducerId.issue(scene.app), 2, 0);
        Ack first = call.await();
        assertThat(scene.world.await(
                        router.appendNumbered(call.producer, call.sequence, call.writes, Duration.ofSeconds(10))))
                .containsExactly(first);
        assertThat(scene.verify()).isEqualTo(1);
    }

    @Test
    @Tag("trap-30")
    void aLaterBatchWaitsForOneThatWasLostDuringASwitch() {
        Scene scene = new Scene(1, BROKERS);
        Producer producer = new Producer(scene.app, scene.router, ProducerOptions.DEFAULT);
        Wires.Rule lost = scene.world.wires().drop(message -> message.request() instanceof Append);
        CompletableFuture<List<Ack>> first = append(scene, producer);
        scene.switchTo(OBJECTS);
        assertThat(lost.hits()).isEqualTo(1);
        lost.lift();
        CompletableFuture<List<Ack>> second = append(scene, producer);
        assertThat(scene.world.await(second).getFirst().position()).isEqualTo(1);
        assertThat(scene.world.await(first).getFirst().position()).isZero();
        assertThat(scene.verify()).isEqualTo(2);
    }

    @Test
    @Tag("trap-31")
    void anOldOrAlteredSequenceIsRefused() {
        Scene scene = new Scene(1, BROKERS);
        Scene.Call first = scene.call(0);
        first.await();
        assertRefused(scene.new Call(first.producer, 1, 0), Failure.Kind.CONFLICT);
        scene.new Call(first.producer, 5, 0).await();
        assertRefused(first, Failure.Kind.CONFLICT);
        assertThat(scene.verify()).isEqualTo(2);
    }

    @Test
    @Tag("trap-31")
    @Tag("trap-45")
    void aForgottenProducersRetryIsRefusedAfterCleanupAndATakeover() {
        Scene scene = new Scene(1, BROKERS);
        scene.allowCleanup();
        Scene.Call forgotten = scene.call(0);
        forgotten.await();
        for (int others = 0; others < 100; others++) {
            scene.call(0).await();
            scene.runMillis(10);
        }
        assertRefused(forgotten, Failure.Kind.GONE);
        scene.switchTo(OBJECTS);
        scene.until("cleanup", () -> scene.shard(0).chain().head() == 101);
        String old = scene.owner(0);
        scene.cluster.reboot(old);
        assertRefused(forgotten, Failure.Kind.GONE);
        assertThat(scene.verify()).isEqualTo(101);
    }

    @Test
    @Tag("trap-32")
    void aRetryStormAgainstAStuckSealStaysWithinMemoryAndEndsByItself() {
        Scene scene = new Scene(4, OBJECTS);
        ProducerOptions impatient = ProducerOptions.DEFAULT
                .withTimeout(Duration.ofSeconds(1))
                .withBackoff(Duration.ZERO, Duration.ZERO, false);
        for (int producer = 0; producer < 4; producer++) {
            scene.clients.pipeline(Duration.ofMillis(5), impatient);
        }
        scene.runMillis(500);
        // A bridge would hide a held link, so the old backend is dead too.
        SimBucket.Rule outage = scene.cluster.bucket().hold(call -> true);
        Wires.Rule links = scene.world.wires().hold(message -> Nemesis.isLink(message.request()));
        scene.order(BROKERS);
        CompletableFuture<Append.Answers> delayed = scene.call(0).sendTo(scene.owner(0));
        scene.runMillis(1990);
        assertThat(delayed.getNow(null).verdict(0)).isIn(Append.Verdict.DELAYED, Append.Verdict.OVERLOADED);
        scene.runMillis(1010);
        Map<String, Long> figures = scene.cluster.condition(scene.owner(0)).figures();
        assertThat(figures.get("overloaded_entries")).isPositive();
        assertThat(figures.get("unreleased_bytes")).isBetween(16L << 10, 96L << 10);
        links.lift();
        outage.lift();
        scene.runMillis(2000);
        scene.world.await(scene.call(0).attempt(Duration.ofMillis(20)));
        assertThat(scene.verify()).isGreaterThan(10_000);
    }

    private static CompletableFuture<List<Ack>> append(Scene scene, Producer producer) {
        List<Write> writes = List.of(scene.history.newWrite(0, scene.clients.idIn(0), 0));
        return producer.append(writes).thenApply(acks -> scene.clients.record(writes, acks));
    }

    private static void assertRefused(Scene.Call call, Failure.Kind kind) {
        assertThatThrownBy(call::await)
                .isInstanceOfSatisfying(
                        Failure.class, failure -> assertThat(failure.kind()).isEqualTo(kind));
    }
}
