package dev.shardlog.simulator.switching;

import static dev.shardlog.simulator.SimCluster.BROKERS;
import static dev.shardlog.simulator.SimCluster.OBJECTS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.shardlog.client.ProducerOptions;
import dev.shardlog.cluster.ChainCommand;
import dev.shardlog.cluster.ConsumerCommand;
import dev.shardlog.cluster.MemberCommand;
import dev.shardlog.cluster.OrderCommand;
import dev.shardlog.cluster.Role;
import dev.shardlog.cluster.feed.MetadataProtocol;
import dev.shardlog.loglet.Fate;
import dev.shardlog.loglet.SegmentId;
import dev.shardlog.protocol.Ack;
import dev.shardlog.protocol.Append;
import dev.shardlog.reader.ClaimTails;
import dev.shardlog.reader.ConfirmTails;
import dev.shardlog.reader.LogReader;
import dev.shardlog.runtime.Failure;
import dev.shardlog.simulator.Clients;
import dev.shardlog.simulator.Scene;
import dev.shardlog.simulator.SimCluster;
import dev.shardlog.simulator.SimConsumer;
import dev.shardlog.testkit.SimBucket;
import dev.shardlog.testkit.Wires;
import dev.shardlog.testkit.World;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Collections;
import java.util.Deque;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Interleavings of cuts, links and takeovers. */
class SwitchTrapsTest {
    @ParameterizedTest
    @ValueSource(strings = {"coordinator", "writer", "metadata"})
    @Tag("trap-12")
    void aCrashAfterEachStepOfAHalfDoneSwitchConverges(String role) {
        for (int steps = 0; steps < 6; steps++) {
            Scene scene = new Scene(4, BROKERS);
            scene.clients.pipeline(Duration.ofMillis(20), ProducerOptions.DEFAULT);
            scene.world.await(scene.clients.order(OBJECTS, List.of(0, 1)));
            scene.until(
                    "half have moved",
                    () -> scene.shard(0).settledOn(OBJECTS) && scene.shard(1).settledOn(OBJECTS));
            long crashAt = scene.cluster.state().version() + steps;
            scene.app.detach(scene.clients.order(OBJECTS, scene.clients.allShards()));
            scene.until("the step", () -> scene.cluster.state().version() >= crashAt);
            List<String> victims = scene.cluster.names().stream()
                    .filter(name -> name.startsWith(role))
                    .toList();
            victims.forEach(name -> scene.cluster.node(name).kill());
            scene.runMillis(1500);
            victims.forEach(scene.cluster::reboot);
            scene.awaitSettled(OBJECTS);
            scene.switchTo(OBJECTS);
            assertThat(scene.verify()).isPositive();
        }
    }

    @Test
    @Tag("trap-13")
    void writesAreAcknowledgedWhileALinkIsHeldAndSurviveItsLanding() {
        Scene scene = new Scene(1, BROKERS);
        Wires.Rule held = scene.holdLinksOf(scene.owner(0));
        scene.order(OBJECTS);
        scene.until("the link is held", () -> held.hits() > 0);
        Ack bridged = scene.world.await(scene.call(0).attempt(Duration.ofMillis(500)));
        scene.runMillis(3000);
        assertThat(scene.open(0).backend()).isEqualTo(BROKERS);
        held.lift();
        scene.awaitSettled(OBJECTS);
        assertThat(scene.shard(0).chain().covering(bridged.position()).backend())
                .isEqualTo(OBJECTS);
        assertThat(scene.verify()).isEqualTo(1);
    }

    @Test
    @Tag("trap-13")
    @Tag("trap-18")
    void aLinkThatLandsAfterATakeoverDoesNothingAndItsSegmentIsCleanedUp() {
        Scene scene = new Scene(1, BROKERS);
        String old = scene.owner(0);
        Wires.Rule held = scene.holdLinksOf(old);
        scene.order(OBJECTS);
        scene.until("the link is held", () -> held.hits() > 0);
        Ack bridged = scene.call(0).await();
        List<String> orphans = scene.cluster.bucket().keys("log/");
        assertThat(orphans).isNotEmpty();
        scene.cluster.node(old).kill();
        scene.order(BROKERS);
        scene.awaitTakeover(0, old);
        held.lift();
        scene.runMillis(1000);
        assertThat(scene.shard(0).chain().covering(bridged.position()).backend())
                .isEqualTo(BROKERS);
        scene.cluster.reboot(old);
        assertThat(scene.verify()).isEqualTo(1);
        scene.until(
                "the orphans are gone",
                () -> Collections.disjoint(orphans, scene.cluster.bucket().keys("")));
    }

    @Test
    @Tag("trap-43")
    void aLinkThatWinsUnheardIsWhatTheNextOwnerSeals() {
        Scene scene = new Scene(1, BROKERS);
        String old = scene.owner(0);
        Wires.Rule link = scene.holdLinksOf(old);
        scene.order(OBJECTS);
        scene.until("the link is held", () -> link.hits() > 0);
        Ack bridged = scene.call(0).await();
        Wires.Rule deaf = scene.world.wires().drop(scene.between(old, "metadata", true));
        link.lift();
        scene.until("the link has won", () -> scene.open(0).backend().equals(OBJECTS));
        assertThat(scene.owner(0)).isEqualTo(old);
        assertThat(scene.cluster
                        .process(old)
                        .metadata()
                        .state()
                        .shard(0)
                        .chain()
                        .open()
                        .backend())
                .isEqualTo(BROKERS);
        scene.cluster.node(old).kill();
        deaf.lift();
        scene.awaitTakeover(0, old);
        assertThat(scene.shard(0).chain().covering(bridged.position()).backend())
                .isEqualTo(OBJECTS);
        scene.cluster.reboot(old);
        assertThat(scene.verify()).isEqualTo(1);
    }

    @ParameterizedTest
    @ValueSource(strings = {BROKERS, OBJECTS})
    @Tag("trap-9")
    void aWriterThatSleepsThroughSealAndCleanupAcknowledgesNothing(String backend) {
        Scene scene = new Scene(1, backend);
        scene.allowCleanup();
        scene.call(0).await();
        String old = scene.owner(0);
        SegmentId stale = scene.open(0).id();
        scene.cluster.node(old).pause();
        Wires.Rule deaf = scene.world.wires().drop(scene.between(old, "metadata", true));
        scene.awaitTakeover(0, old);
        scene.call(0).await();
        scene.until("the segment is dead", () -> scene.shard(0).chain().fate(stale) instanceof Fate.Dead);
        scene.runMillis(10_000);
        Wires.Rule mute = scene.world.wires().drop(scene.between(old, "metadata", false));
        scene.cluster.node(old).resume();
        Scene.Call late = scene.call(0);
        Wires.Rule appends = scene.world
                .wires()
                .hold(message -> message.from().equals(old)
                        && message.request().getClass().getSimpleName().matches("(Append|Upload)Blocks"));
        CompletableFuture<Append.Answers> sent = late.sendTo(old);
        scene.until("the write is on its way to the dead segment", () -> appends.hits() > 0);
        appends.lift();
        Append.Answers answers = scene.world.await(sent);
        assertThat(answers.verdict(0)).isEqualTo(Append.Verdict.DELAYED);
        deaf.lift();
        mute.lift();
        assertThat(scene.verify()).isEqualTo(2);
    }

    @ParameterizedTest
    @ValueSource(strings = {BROKERS, OBJECTS})
    @Tag("trap-10")
    void aTakeoverFinishesThoughEverySealTakesThreeSeconds(String backend) {
        Scene scene = new Scene(1, backend);
        scene.call(0).await();
        String old = scene.owner(0);
        scene.cluster.node(old).kill();
        CompletableFuture<Ack> waiting = scene.call(0).send();
        Deque<Wires.Rule> slow = new ArrayDeque<>();
        int held = 0;
        for (int tenths = 0; tenths < 300 && !waiting.isDone(); tenths++) {
            slow.addLast(scene.world
                    .wires()
                    .hold(message -> message.answer()
                            && message.request().getClass().getSimpleName().startsWith("Seal")));
            scene.runMillis(100);
            slow.getLast().stopMatching();
            held += slow.getLast().hits();
            if (slow.size() > 30) {
                slow.removeFirst().lift();
            }
        }
        assertThat(held).isPositive();
        assertThat(waiting).isCompleted();
        scene.cluster.reboot(old);
        assertThat(scene.verify()).isEqualTo(2);
    }

    @Test
    @Tag("trap-14")
    void rivalChangesToOneShardLeaveOneSuccessor() {
        Scene scene = new Scene(1, BROKERS);
        scene.clients.pipeline(Duration.ofMillis(10), ProducerOptions.DEFAULT);
        String old = scene.owner(0);
        Wires.Rule roll = scene.holdLinksOf(old);
        scene.until("a roll is held", () -> roll.hits() > 0);
        scene.order(OBJECTS);
        scene.cluster.reboot("broker-1");
        String next = old.equals("writer-1") ? "writer-2" : "writer-1";
        scene.app.detach(scene.clients.commit(new MemberCommand.Assign(
                List.of(new MemberCommand.Assign.Move(0, scene.shard(0).chain().epoch(), next)))));
        scene.app.detach(scene.clients.order(BROKERS, List.of(0)));
        roll.lift();
        scene.awaitTakeover(0, old);
        scene.awaitSettled(BROKERS);
        assertThat(scene.verify()).isPositive();
    }

    @Test
    @Tag("trap-15")
    @Tag("trap-35")
    void messagesFromAnEarlierRoundChangeNothingAndAParkedReaderSkipsNothing() {
        Scene scene = new Scene(2, BROKERS);
        scene.clients.pipeline(Duration.ofMillis(20), ProducerOptions.DEFAULT);
        scene.clients.consumer("eager", true).follow().commit();
        // The first request of each kind is held, and a random share of the rest.
        Set<Class<?>> kinds = new HashSet<>();
        Wires.Rule late = scene.world
                .wires()
                .hold(message -> !message.answer()
                        && (kinds.add(
                                        message.request() instanceof MetadataProtocol.CommitCommand commit
                                                ? commit.command().getClass()
                                                : message.request().getClass())
                                || scene.world.random().nextInt(20) == 0));
        scene.runMillis(4000);
        scene.switchTo(OBJECTS);
        scene.until(
                "over a hundred requests are held, and one that clears shards",
                () -> late.hits() > 100 && kinds.contains(OrderCommand.Clear.class));
        late.stopMatching();
        scene.runMillis(4000);
        scene.switchTo(BROKERS);
        assertThat(kinds)
                .contains(
                        Append.class,
                        OrderCommand.Switch.class,
                        OrderCommand.Clear.class,
                        ChainCommand.Extend.class,
                        ConsumerCommand.Pass.class);
        assertThat(kinds).extracting(Class::getSimpleName).contains("AppendBlocks");
        late.lift();
        scene.runMillis(4000);
        assertThat(scene.shard(0).chain().head()).isZero();
        assertThat(scene.shard(0).desired()).isEqualTo(BROKERS);

        SimBucket.Rule outage = scene.cluster.bucket().hold(call -> true);
        scene.cluster.names(Role.OBJECT_LOG).forEach(scene.cluster::reboot);
        SimConsumer laggard = scene.clients.consumer("laggard", true).follow();
        scene.runMillis(8000);
        assertThat(scene.shard(0).chain().covering(laggard.position(0)).backend())
                .isEqualTo(OBJECTS);
        outage.lift();
        assertThat(scene.verify()).isPositive();
        scene.until("the laggard has caught up", () -> laggard.position(0) == scene.history.ackedUntil(0));
    }

    @Test
    @Tag("trap-16")
    @Tag("trap-20")
    void anIdleShardKeepsItsPositionTimestampAndProducersThroughEmptySegmentsAndCleanup() {
        Scene scene = new Scene(1, BROKERS);
        scene.allowCleanup();
        Scene.Call first = scene.call(0);
        Ack ack = first.await();
        scene.until("the checker has passed it", () -> scene.cluster.state().needed(0) == 1);
        scene.cluster
                .names(Role.COORDINATOR)
                .forEach(name -> scene.cluster.node(name).skewClock(Duration.ofDays(2)));
        for (String backend : List.of(OBJECTS, BROKERS, OBJECTS)) {
            String old = scene.owner(0);
            Wires.Rule held = scene.holdLinksOf(old);
            scene.order(backend);
            scene.until("the link is held", () -> held.hits() > 0);
            scene.cluster.node(old).kill();
            scene.awaitTakeover(0, old);
            scene.awaitSettled(backend);
            held.lift();
            scene.cluster.reboot(old);
            scene.cluster.awaitGreen();
        }
        scene.until("cleanup", () -> scene.shard(0).chain().segments().size() == 1);
        scene.cluster.node(scene.owner(0)).skewClock(Duration.ofMinutes(-10));
        assertThat(first.await()).isEqualTo(ack);
        Ack second = scene.call(0).await();
        assertThat(second.position()).isEqualTo(1);
        assertThat(second.timestamp()).isGreaterThanOrEqualTo(ack.timestamp());
        assertThat(scene.verify()).isEqualTo(2);
    }

    @Test
    @Tag("trap-17")
    void aShardBacksOutOfATargetThatDiedJustAfterTheLink() {
        Scene scene = new Scene(1, BROKERS);
        scene.call(0).await();
        SimBucket.Rule outage = scene.cluster.bucket().hold(call -> true);
        scene.order(OBJECTS);
        scene.until("the link", () -> scene.open(0).backend().equals(OBJECTS));
        SegmentId stillborn = scene.open(0).id();
        CompletableFuture<Ack> stuck = scene.call(0).send();
        scene.runMillis(500);
        assertThat(stuck).isNotDone();
        scene.switchTo(BROKERS);
        assertThat(scene.world.await(stuck).position()).isEqualTo(1);
        assertThat(scene.shard(0).chain().find(stillborn).end().length()).isZero();
        outage.lift();
        assertThat(scene.verify()).isEqualTo(2);
    }

    @Test
    @Tag("trap-17")
    @Tag("trap-46")
    void aShardThatLeftADeadStoreIsTakenOverWithoutIt() {
        Scene scene = new Scene(1, OBJECTS);
        Scene.Call first = scene.call(0);
        Ack ack = first.await();
        SimBucket.Rule outage = scene.cluster.bucket().hold(call -> true);
        scene.cluster
                .names(Role.OBJECT_LOG)
                .forEach(name -> scene.cluster.node(name).pause());
        scene.switchTo(BROKERS);
        String old = scene.owner(0);
        scene.cluster.node(old).kill();
        scene.awaitTakeover(0, old);
        assertThat(first.await()).isEqualTo(ack);
        assertThat(scene.call(0).await().position()).isEqualTo(1);
        outage.lift();
        scene.cluster
                .names(Role.OBJECT_LOG)
                .forEach(name -> scene.cluster.node(name).resume());
        scene.cluster.reboot(old);
        assertThat(scene.verify()).isEqualTo(2);
    }

    @Test
    @Tag("trap-19")
    void aReaderThatMissesTheChainUpdateStillCrossesTheJoin() {
        Scene scene = new Scene(1, BROKERS);
        SimConsumer reader = scene.clients.consumer("reader", true).follow();
        scene.call(0).await();
        scene.until("it is at the tail", () -> reader.position(0) == 1);
        Wires.Rule missed = scene.world.wires().drop(scene.between("reader", "metadata", true));
        scene.switchTo(OBJECTS);
        scene.call(0).await();
        scene.runMillis(2000);
        assertThat(reader.position(0)).as("it has crossed on its writer's word").isEqualTo(2);
        assertThat(missed.hits()).isPositive();
        missed.lift();
        assertThat(scene.verify()).isEqualTo(2);
    }

    @Test
    @Tag("trap-4")
    @Tag("trap-42")
    void aWriteThatWasDurableButNotReleasedIsNeverSeenBeyondTheEnd() {
        Scene scene = new Scene(1, BROKERS);
        SimConsumer reader = scene.clients.consumer("reader", false).follow();
        scene.call(0).await();
        String old = scene.owner(0);
        SegmentId first = scene.open(0).id();
        Wires.Rule confirmations = scene.world.wires().drop(scene.between(old, "broker", true));
        Wires.Rule carried = scene.world.wires().drop(scene.between(old, "object-log", false));
        CompletableFuture<Append.Answers> unreleased = scene.call(0).sendTo(old);
        scene.until("two brokers have it", () -> confirmations.hits() >= 3);
        scene.order(OBJECTS);
        scene.until("the cut", () -> scene.shard(0).chain().find(first).end() != null);
        assertThat(unreleased).isNotDone();
        scene.cluster.node(old).kill();
        scene.awaitTakeover(0, old);
        assertThat(reader.position(0)).isEqualTo(1);
        assertThat(scene.call(0).await().position()).isEqualTo(1);
        confirmations.lift();
        carried.lift();
        scene.cluster.reboot(old);
        assertThat(scene.verify()).isEqualTo(2);
    }

    @Test
    @Tag("trap-39")
    void everyMachineLosesPowerInMidSwitch() {
        for (int millis = 0; millis < 40; millis += 8) {
            Scene scene = new Scene(millis, SimCluster.Shape.SMALL, BROKERS);
            scene.clients.pipeline(Duration.ofMillis(2), ProducerOptions.DEFAULT);
            scene.runMillis(300);
            scene.order(OBJECTS);
            scene.runMillis(millis);
            int acked = scene.history.ackedWrites();
            scene.cluster.names().forEach(name -> scene.cluster.node(name).kill());
            scene.cluster.names().forEach(scene.cluster::reboot);
            assertThat(scene.verify()).isGreaterThanOrEqualTo(acked).isPositive();
        }
    }

    @Test
    @Tag("trap-40")
    void aCutOffWriterDoesNotPassOffItsTailAsFresh() {
        Scene scene = new Scene(1, BROKERS);
        String old = scene.owner(0);
        Wires.Rule cut = scene.world.wires().drop(scene.between(old, "metadata", false));
        Wires.Rule deaf = scene.world.wires().drop(scene.between(old, "metadata", true));
        scene.awaitTakeover(0, old);
        scene.call(0).await();
        assertThatThrownBy(() -> scene.world.await(scene.app
                        .network()
                        .call(World.addressOf(old), new ConfirmTails(List.of(0)), Duration.ofSeconds(10))))
                .isInstanceOfSatisfying(
                        Failure.class,
                        failure -> assertThat(failure.isTransient()).isTrue());
        cut.lift();
        deaf.lift();
        assertThat(scene.verify()).isEqualTo(1);
    }

    @Test
    @Tag("trap-40")
    void aReaderThatStillAsksACutOffWriterDoesNotBelieveItsClaim() {
        Scene scene = new Scene(1, BROKERS);
        String old = scene.owner(0);
        SimCluster.Running getter = scene.cluster.attach("getter");
        LogReader reader = Clients.readerOn(getter);
        scene.runMillis(1000);
        assertThat(scene.world.await(reader.tails(List.of(0)))).containsEntry(0, 0L);
        getter.node().pause();
        Wires.Rule stale = scene.world.wires().drop(message -> message.to().equals("getter"));
        Wires.Rule cut = scene.world.wires().drop(scene.between(old, "metadata", false));
        Wires.Rule deaf = scene.world
                .wires()
                .drop(message -> message.answer() && message.to().equals(old));
        scene.awaitTakeover(0, old);
        scene.call(0).await();
        stale.lift();
        Wires.Rule claimed =
                scene.world.wires().hold(message -> message.answer() && message.request() instanceof ClaimTails);
        CompletableFuture<Map<Integer, Long>> tails = reader.tails(List.of(0));
        getter.node().resume();
        scene.until("the old writer has answered", () -> claimed.hits() == 1);
        claimed.lift();
        assertThat(scene.world.await(tails)).isEmpty();
        cut.lift();
        deaf.lift();
        assertThat(scene.verify()).isEqualTo(1);
    }

    @ParameterizedTest
    @ValueSource(strings = {BROKERS, OBJECTS})
    void shardsTakeWritesFromNewProducersWhileTheMetadataAndCoordinatorsAreDown(String backend) {
        Scene scene = new Scene(2, backend);
        scene.clients.pipeline(Duration.ofMillis(20), ProducerOptions.DEFAULT);
        List<String> down = Stream.of(Role.METADATA, Role.COORDINATOR)
                .flatMap(role -> scene.cluster.names(role).stream())
                .toList();
        // The outage begins as a roll is proposed, which is the worst moment.
        Wires.Rule roll = scene.holdLinksOf(scene.owner(0));
        scene.until("a roll is held", () -> roll.hits() > 0);
        down.forEach(name -> scene.cluster.node(name).kill());
        for (int second = 0; second < 10; second++) {
            scene.world.await(scene.call(second % 2).attempt(Duration.ofSeconds(1)));
            scene.runMillis(1000);
        }
        roll.lift();
        down.forEach(scene.cluster::reboot);
        assertThat(scene.verify()).isGreaterThan(10);
    }
}
