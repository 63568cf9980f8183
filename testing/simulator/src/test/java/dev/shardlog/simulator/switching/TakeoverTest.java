package dev.shardlog.simulator.switching;

import static dev.shardlog.simulator.SimCluster.BROKERS;
import static dev.shardlog.simulator.SimCluster.OBJECTS;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.shardlog.cluster.ChainCommand;
import dev.shardlog.cluster.Metadata;
import dev.shardlog.cluster.Role;
import dev.shardlog.log.Chain;
import dev.shardlog.log.Segment;
import dev.shardlog.loglet.Fate;
import dev.shardlog.protocol.Ack;
import dev.shardlog.protocol.Append;
import dev.shardlog.protocol.LastEntries;
import dev.shardlog.protocol.UsedNames;
import dev.shardlog.runtime.Futures;
import dev.shardlog.simulator.Nemesis;
import dev.shardlog.simulator.Scene;
import dev.shardlog.simulator.SimCluster;
import dev.shardlog.simulator.SteadyWrites;
import dev.shardlog.testkit.SimDisk;
import dev.shardlog.testkit.Wires;
import dev.shardlog.testkit.World;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What the loss of a writer costs the writes to its shards. Time here is virtual. */
class TakeoverTest {
    private static final Duration HOLD = Duration.ofSeconds(3);
    /** Detection, and the steps that are not held. */
    private static final Duration THE_REST = Duration.ofMillis(1300);

    private static boolean isSeal(Wires.Message message) {
        return message.request().getClass().getSimpleName().startsWith("Seal");
    }

    private static boolean isAppend(Wires.Message message) {
        return message.request().getClass().getSimpleName().matches("(Append|Upload)Blocks");
    }

    private static Duration longestWaitAfterAPause(String backend, Predicate<Wires.Message> held) {
        Scene scene = new Scene(16, backend);
        scene.runMillis(6000);
        scene.world.await(writeToEveryShard(scene));
        scene.world.wires().setExtraDelay(message -> !message.answer() && held.test(message) ? HOLD : Duration.ZERO);
        String old = scene.owner(0);
        scene.cluster.node(old).pause();
        long startNs = scene.world.nowNs();
        scene.world.await(writeToEveryShard(scene));
        Duration waited = Duration.ofNanos(scene.world.nowNs() - startNs);
        scene.cluster.node(old).resume();
        scene.world.wires().setExtraDelay(message -> Duration.ZERO);
        assertThat(scene.verify()).isEqualTo(32);
        return waited;
    }

    private static CompletableFuture<List<Ack>> writeToEveryShard(Scene scene) {
        return Futures.all(scene.clients.allShards().stream()
                .map(shard -> scene.call(shard).send())
                .toList());
    }

    @ParameterizedTest
    @ValueSource(strings = {BROKERS, OBJECTS})
    void aTakeoverWaitsForOneHeldSeal(String backend) {
        assertThat(longestWaitAfterAPause(backend, TakeoverTest::isSeal)).isBetween(HOLD, HOLD.plus(THE_REST));
    }

    @ParameterizedTest
    @ValueSource(strings = {BROKERS, OBJECTS})
    void aTakeoverWaitsForOneHeldLinkThoughOtherShardsProposedTheirsFirst(String backend) {
        assertThat(longestWaitAfterAPause(backend, message -> Nemesis.isLink(message.request())))
                .isBetween(HOLD, HOLD.plus(THE_REST));
    }

    @ParameterizedTest
    @ValueSource(strings = {BROKERS, OBJECTS})
    void aTakeoverWhoseSealAndCommitsAreAllHeldPaysTheDelayOnce(String backend) {
        assertThat(longestWaitAfterAPause(backend, message -> isSeal(message) || Nemesis.isLink(message.request())))
                .isBetween(HOLD, Duration.ofSeconds(4));
    }

    @ParameterizedTest
    @ValueSource(strings = {BROKERS, OBJECTS})
    void soDoesOneThatMeetsARoll(String backend) {
        Scene scene = new Scene(1, backend);
        SteadyWrites writes = new SteadyWrites(scene.cluster, scene.clients, Duration.ofMillis(100));
        scene.runMillis(6000);
        Wires.Rule roll = scene.holdLinksOf(scene.owner(0));
        scene.until("a roll", () -> roll.hits() > 0);
        scene.runMillis(300);
        scene.world
                .wires()
                .setExtraDelay(message -> !message.answer() && (isSeal(message) || Nemesis.isLink(message.request()))
                        ? HOLD
                        : Duration.ZERO);
        scene.cluster.node(scene.owner(0)).pause();
        scene.runMillis(12_000);
        assertThat(writes.longestWait(scene.clients.allShards()))
                .as("the longest wait")
                .isLessThan(Duration.ofSeconds(4));
    }

    @ParameterizedTest
    @ValueSource(strings = {BROKERS, OBJECTS})
    void writesAfterAFinishedRollOutliveAnHeirWhoseLinkNeverCommits(String backend) {
        Scene scene = new Scene(1, new SimCluster.Shape(1, 3, 1, 3, 3, 2), backend);
        scene.call(0).await();
        String old = scene.owner(0);
        Wires.Rule roll = scene.holdLinksOf(old);
        scene.until("a roll", () -> roll.hits() > 0);
        Segment first = scene.open(0);
        scene.call(0).await();
        Wires.Rule seals = scene.world.wires().hold(message -> !message.answer() && isSeal(message));
        scene.cluster.node(old).pause();
        scene.until("an announcement", () -> scene.shard(0).chain().announced() != null);
        String heir = scene.owner(0);
        Announced at = new Announced(scene, old, heir, seals, scene.holdLinksOf(heir));
        Segment announced = at.segment();
        seals.lift();
        assertThat(scene.call(0).await().position()).isEqualTo(2);
        assertThat(scene.open(0).id()).isEqualTo(first.id());

        scene.cluster.node(heir).pause();
        scene.awaitTakeover(0, heir);
        assertThat(scene.shard(0).chain().covering(1).id()).isNotIn(first.id(), announced.id());
        assertThat(scene.shard(0).chain().covering(2).id()).isEqualTo(announced.id());
        roll.lift();
        at.resumeAll();
        assertThat(scene.verify()).isEqualTo(3);
    }

    @Test
    void aHeldLinkCommitsThoughItsWritersOtherCommandsOvertakeIt() {
        Scene scene = new Scene(1, BROKERS);
        scene.call(0).await();
        Segment first = scene.open(0);
        Metadata owners = scene.cluster.process(scene.owner(0)).metadata();
        scene.cluster.node(scene.owner(0)).every(Duration.ofMillis(200), () -> {
            var _ = owners.commit(new ChainCommand.Trim(List.of(), Long.MAX_VALUE));
        });
        scene.world
                .wires()
                .setExtraDelay(
                        message -> !message.answer() && Nemesis.isLink(message.request()) ? HOLD : Duration.ZERO);
        scene.order(OBJECTS);
        scene.runMillis(8000);
        assertThat(scene.open(0).id()).isNotEqualTo(first.id());
    }

    /** A shard whose owner is paused, and whose heir has announced a segment while its seal is held. Its link is held for good. */
    private record Announced(Scene scene, String old, String heir, Wires.Rule seals, Wires.Rule links) {
        static Announced on(String backend) {
            return on(backend, backend);
        }

        static Announced on(String backend, String target) {
            Scene scene = new Scene(1, new SimCluster.Shape(1, 3, 1, 3, 3, 2), backend);
            scene.allowCleanup();
            scene.runMillis(6000);
            scene.call(0).await();
            String old = scene.owner(0);
            Wires.Rule seals = scene.world.wires().hold(message -> !message.answer() && isSeal(message));
            if (!target.equals(backend)) {
                scene.holdLinksOf(old);
                scene.order(target);
                scene.until("the new target", () -> scene.shard(0).target().equals(target));
            }
            scene.cluster.node(old).pause();
            scene.until("an announcement", () -> scene.shard(0).chain().announced() != null);
            return new Announced(scene, old, scene.owner(0), seals, scene.holdLinksOf(scene.owner(0)));
        }

        Segment segment() {
            return requireNonNull(scene.shard(0).chain().announced());
        }

        void resumeAll() {
            links.lift();
            scene.cluster.node(old).resume();
            scene.cluster.node(heir).resume();
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {BROKERS, OBJECTS})
    void writesInAnAnnouncedSegmentOutliveAnOwnerWhoseLinkNeverCommits(String backend) {
        Announced at = Announced.on(backend);
        Scene scene = at.scene();
        Segment announced = at.segment();
        at.seals().lift();
        Scene.Call call = scene.call(0);
        Ack first = call.await();
        assertThat(first.position()).isEqualTo(1);
        assertThat(scene.shard(0).isOpen()).isFalse();

        scene.cluster.node(at.heir()).pause();
        scene.awaitTakeover(0, at.heir());
        assertThat(scene.shard(0).chain().announced()).isNull();
        assertThat(scene.shard(0).chain().covering(1).id()).isEqualTo(announced.id());
        assertThat(call.await()).isEqualTo(first);
        assertThat(scene.call(0).await().position()).isEqualTo(2);
        at.resumeAll();
        assertThat(scene.verify()).isEqualTo(3);
    }

    @ParameterizedTest
    @ValueSource(strings = {BROKERS, OBJECTS})
    void anAnnouncedSegmentWithNoCheckpointAnswersNothingAndIsDropped(String backend) {
        Announced at = Announced.on(backend);
        Scene scene = at.scene();
        Segment announced = at.segment();
        Wires.Rule appends = scene.world.wires().hold(message -> message.from().equals(at.heir()) && isAppend(message));
        at.seals().lift();
        Scene.Call call = scene.call(0);
        CompletableFuture<Append.Answers> early = call.sendTo(at.heir());
        scene.runMillis(200);
        assertThat(appends.hits()).isPositive();
        assertThat(early).isNotDone();

        scene.cluster.node(at.heir()).pause();
        scene.awaitTakeover(0, at.heir());
        assertThat(scene.shard(0).chain().fate(announced.id())).isEqualTo(new Fate.Dead());
        appends.lift();
        at.resumeAll();
        assertThat(call.await().position()).isEqualTo(1);
        assertThat(scene.verify()).isEqualTo(2);
    }

    /** Its sender would otherwise take the answer for a fence, and send the write again to another shard. */
    @ParameterizedTest
    @ValueSource(strings = {BROKERS, OBJECTS})
    void aShardThatOpensAheadOfItsLinkNeverDeniesAnEntryThatItThenLogs(String backend) {
        Announced at = Announced.on(backend);
        Scene scene = at.scene();
        Scene.Call call = scene.call(0);
        CompletableFuture<Append.Answers> parked = call.sendTo(at.heir());
        Wires.Rule confirmations = scene.world.wires().hold(message -> message.answer() && isAppend(message));
        at.seals().lift();
        scene.runMillis(200);
        assertThat(confirmations.hits()).isPositive();

        // The question is next in the loop's queue after the checkpoint's confirmation.
        scene.cluster.node(at.heir()).pause();
        confirmations.lift();
        scene.runMillis(2);
        CompletableFuture<LastEntries.Found> found = scene.app
                .network()
                .call(World.addressOf(at.heir()), new LastEntries(call.producer, List.of(0), UsedNames.NONE), HOLD);
        scene.runMillis(2);
        scene.cluster.node(at.heir()).resume();

        scene.world.await(parked);
        assertThat(scene.shard(0).isOpen()).isFalse();
        assertThat(call.await().position()).isEqualTo(1);
        assertThat(scene.world.await(found).shards()).noneMatch(last -> last.sequence() < call.sequence);
    }

    @Test
    void twoEmptiedDisksUnderAnAnnouncedSegmentGiveNoPositionTwice() {
        Announced at = Announced.on(BROKERS);
        Scene scene = at.scene();
        at.seals().lift();
        scene.call(0).await();
        Wires.Rule third = scene.world
                .wires()
                .drop(message -> isAppend(message) && message.to().equals("broker-3"));
        assertThat(scene.call(0).await().position()).isEqualTo(2);
        assertThat(scene.shard(0).isOpen()).isFalse();

        for (String broker : List.of("broker-1", "broker-2")) {
            scene.cluster.node(broker).kill();
            scene.cluster.start(broker, new SimDisk(scene.world.random()));
        }
        scene.runMillis(1500);
        scene.cluster.node(at.heir()).kill();
        third.lift();
        scene.runMillis(10_000);

        assertThat(scene.shard(0).isOpen()).isFalse();
        assertThat(scene.cluster.condition(scene.owner(0)).waitingFor()).contains("came back with an empty disk");
    }

    /** The new runs see no segment that names the old ones, so they forget that their disks began empty. */
    @Test
    void twoDisksThatAreEmptiedBeforeALinkCommitsLoseNoBridgedWrite() {
        Scene scene = new Scene(1, new SimCluster.Shape(1, 3, 1, 3, 3, 2), OBJECTS);
        scene.runMillis(6000);
        scene.call(0).await();
        scene.until("a roll", () -> scene.open(0).start() == 1 && scene.open(0).checkpointed());
        String old = scene.owner(0);
        Wires.Rule links = scene.holdLinksOf(old);
        scene.order(BROKERS);
        scene.until("a proposed link", () -> links.hits() > 0);
        Wires.Rule third = scene.world
                .wires()
                .drop(message -> isAppend(message) && message.to().equals("broker-3"));
        assertThat(scene.call(0).await().position()).isEqualTo(1);

        for (String broker : List.of("broker-1", "broker-2")) {
            scene.cluster.node(broker).kill();
            scene.cluster.start(broker, new SimDisk(scene.world.random()));
        }
        scene.runMillis(1500);
        Chain before = scene.shard(0).chain();
        links.lift();
        scene.until("the link's commit", () -> !scene.shard(0).chain().equals(before));
        assertThat(scene.owner(0)).isEqualTo(old);
        scene.cluster.node(old).pause();
        scene.awaitTakeover(0, old);
        third.lift();

        assertThat(scene.call(0).await().position()).isEqualTo(2);
        scene.cluster.node(old).resume();
        assertThat(scene.verify()).isEqualTo(3);
    }

    /** Only its own backend can tell that an announced segment is empty, so none may lie on the target of a switch. */
    @Test
    void anEmptyAnnouncedSegmentOnADeadBackendHoldsNoTakeover() {
        Announced at = Announced.on(OBJECTS, BROKERS);
        Scene scene = at.scene();
        scene.cluster.node(at.heir()).kill();
        scene.cluster
                .names(Role.BROKER)
                .forEach(name -> scene.cluster.node(name).kill());
        at.seals().lift();

        scene.awaitTakeover(0, at.heir());
    }
}
