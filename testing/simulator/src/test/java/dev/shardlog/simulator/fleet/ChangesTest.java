package dev.shardlog.simulator.fleet;

import static dev.shardlog.simulator.SimCluster.BROKERS;
import static dev.shardlog.simulator.SimCluster.OBJECTS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.shardlog.client.ProducerOptions;
import dev.shardlog.cluster.Command;
import dev.shardlog.cluster.CopyCommand;
import dev.shardlog.cluster.MemberCommand;
import dev.shardlog.cluster.Metadata;
import dev.shardlog.cluster.OrderCommand;
import dev.shardlog.cluster.Plan;
import dev.shardlog.cluster.Role;
import dev.shardlog.cluster.feed.MetadataProtocol;
import dev.shardlog.loglet.Placement;
import dev.shardlog.loglet.Registry.Liveness;
import dev.shardlog.simulator.Scene;
import dev.shardlog.simulator.SimCluster;
import dev.shardlog.testkit.SimDisk;
import dev.shardlog.testkit.Wires;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Backends and nodes come and go under load. */
@Tag("slow")
class ChangesTest {
    private static Scene loaded(String backend) {
        Scene scene = new Scene(4, backend);
        scene.clients.pipeline(Duration.ofMillis(10), ProducerOptions.DEFAULT);
        scene.runMillis(7000);
        return scene;
    }

    private static Scene withFiveBrokersAndTheSecondDown() {
        Scene scene = loaded(BROKERS);
        IntStream.range(0, 2).forEach(added -> scene.cluster.add(Role.BROKER, BROKERS));
        scene.cluster.awaitGreen();
        scene.cluster.node("broker-2").kill();
        scene.until(
                "the peer is down",
                () -> !scene.cluster.state().members().get("broker-2").up());
        return scene;
    }

    private static void dismiss(Scene scene, String name) {
        scene.world.await(scene.clients.commit(new MemberCommand.Dismiss(name)));
        scene.until(name + " has left", () -> scene.cluster.state().hasLeft(name));
        scene.cluster.turnOffRemoved();
    }

    @Test
    @Tag("trap-21")
    void aNewBackendIsUsedAtOnceWhileOneViewIsStaleAndThenEverythingRestarts() {
        Scene scene = loaded(BROKERS);
        String stale = scene.owner(0);
        Wires.Rule deaf = scene.world.wires().drop(scene.between(stale, "metadata", true));
        IntStream.range(0, 3).forEach(broker -> scene.cluster.add(Role.BROKER, "east"));
        scene.until("it is registered", () -> scene.cluster.state().backends().containsKey("east"));
        scene.switchTo("east");
        assertThat(scene.cluster.process(stale).metadata().state().backends()).doesNotContainKey("east");
        scene.runMillis(500);
        deaf.lift();
        scene.cluster.names().forEach(name -> scene.cluster.node(name).kill());
        scene.cluster.names().forEach(scene.cluster::reboot);
        assertThat(scene.verify()).isGreaterThan(1000);
        assertThat(scene.open(0).backend()).isEqualTo("east");
    }

    @ParameterizedTest
    @ValueSource(strings = {BROKERS, OBJECTS})
    void aDrainedBackendCanBeTurnedOffAndALaggardStillReadsEverything(String from) {
        Scene scene = loaded(from);
        String to = from.equals(BROKERS) ? OBJECTS : BROKERS;
        Command drain = new CopyCommand.StartDrain(from, to, 20_000);
        assertThatThrownBy(() -> scene.world.await(scene.clients.commit(drain)))
                .hasMessageContaining("switch them first");
        scene.switchTo(to);
        long bytes = scene.cluster.state().shards().stream()
                .flatMap(shard -> shard.chain().segments().stream())
                .filter(segment -> segment.backend().equals(from))
                .mapToLong(segment -> segment.end().bytes())
                .sum();
        long startNs = scene.world.nowNs();
        scene.world.await(scene.clients.commit(drain));
        scene.runMillis(1500);
        scene.cluster.reboot("coordinator-1");
        scene.until("it is drained", () -> !scene.cluster.state().isInUse(from));
        assertThat((scene.world.nowNs() - startNs) / 1e9).as("the rate is kept").isGreaterThan(0.9 * bytes / 20_000);
        scene.cluster
                .names(from.equals(BROKERS) ? Role.BROKER : Role.OBJECT_LOG)
                .forEach(name -> dismiss(scene, name));
        assertThat(scene.shard(0).chain().head()).isZero();
        assertThat(scene.verify()).isGreaterThan(1000);
    }

    @Test
    void aDrainEndsWhileOneBrokerKeepsRestarting() {
        Scene scene = loaded(OBJECTS);
        scene.switchTo(BROKERS);
        long bytes = scene.cluster.state().shards().stream()
                .flatMap(shard -> shard.chain().segments().stream())
                .filter(segment -> segment.backend().equals(OBJECTS))
                .mapToLong(segment -> segment.end().bytes())
                .sum();
        scene.world.await(scene.clients.commit(new CopyCommand.StartDrain(OBJECTS, BROKERS, bytes / 8)));
        for (int restart = 0; restart < 8; restart++) {
            scene.runMillis(3000);
            scene.cluster.reboot("broker-1");
        }
        assertThat(scene.cluster.state().isInUse(OBJECTS))
                .as("history that is left to drain")
                .isFalse();
    }

    @Test
    void aDrainKeepsItsOriginalWhileACopyIsOnOneBroker() {
        Scene scene = loaded(OBJECTS);
        scene.switchTo(BROKERS);
        Wires.Rule adoptions = scene.world
                .wires()
                .hold(message -> message.request() instanceof MetadataProtocol.CommitCommand commit
                        && commit.command() instanceof CopyCommand.AdoptCopy);
        Wires.Rule missed = scene.world
                .wires()
                .drop(scene.between("coordinator-1", "broker-3", false)
                        .and(message ->
                                message.request().getClass().getSimpleName().equals("AppendBlocks")));
        SimDisk old = scene.cluster.node("broker-1").disk().copy();
        scene.world.await(scene.clients.commit(new CopyCommand.StartDrain(OBJECTS, BROKERS, 1 << 30)));
        scene.until("the copies are made", () -> adoptions.hits() >= 4);
        scene.cluster.node("broker-1").kill();
        scene.cluster.start("broker-1", old);
        scene.runMillis(500);
        Wires.Rule noRefill = scene.world
                .wires()
                .drop(message ->
                        message.from().startsWith("broker") && message.to().startsWith("broker"));
        adoptions.lift();
        scene.until("it is drained", () -> !scene.cluster.state().isInUse(OBJECTS));

        scene.cluster.node("broker-2").kill();
        scene.cluster.start("broker-2", new SimDisk(scene.world.random()));
        // It would otherwise send the third broker the blocks that it still has in memory.
        scene.cluster.reboot("coordinator-1");
        missed.lift();
        noRefill.lift();
        assertThat(scene.verify()).isGreaterThan(1000);
    }

    @Test
    void shardsWhoseCopiesKeepFailingHoldUpNoOthers() {
        Scene scene = new Scene(10, BROKERS);
        IntStream.range(0, 10).forEach(shard -> scene.call(shard).await());
        scene.switchTo(OBJECTS);
        scene.world
                .wires()
                .drop(message -> message.request() instanceof MetadataProtocol.CommitCommand commit
                        && commit.command() instanceof CopyCommand.AdoptCopy adopt
                        && adopt.segment().shard() < 8);
        scene.world.await(scene.clients.commit(new CopyCommand.StartDrain(BROKERS, OBJECTS, 1 << 20)));
        scene.until(
                "the last shard is drained",
                () -> scene.shard(9)
                        .chain()
                        .kept()
                        .noneMatch(segment -> segment.backend().equals(BROKERS)));
    }

    @Test
    void aDrainsNewRateReachesTheCopiesUnderWay() {
        Scene scene = loaded(BROKERS);
        scene.switchTo(OBJECTS);
        scene.world.await(scene.clients.commit(new CopyCommand.StartDrain(BROKERS, OBJECTS, 4)));
        scene.runMillis(2000);
        scene.world.await(scene.clients.commit(new CopyCommand.StartDrain(BROKERS, OBJECTS, 1 << 20)));
        scene.runMillis(3000);
        assertThat(scene.cluster.state().isInUse(BROKERS)).isFalse();
        assertThat(scene.verify()).isGreaterThan(1000);
    }

    @Test
    void aRollbackToABackendWithNoServersIsRefused() {
        Scene scene = loaded(BROKERS);
        scene.switchTo(OBJECTS);
        scene.world.await(scene.clients.commit(new CopyCommand.StartDrain(BROKERS, OBJECTS, 1 << 20)));
        scene.until("it is drained", () -> !scene.cluster.state().isInUse(BROKERS));
        scene.cluster.names(Role.BROKER).forEach(name -> dismiss(scene, name));
        Plan plan = scene.cluster.state().plans().getLast();
        assertThatThrownBy(() -> scene.world.await(scene.clients.steer(plan, OrderCommand.Steer.Turn.ROLL_BACK)))
                .hasMessageContaining("backend 'brokers' has lost its servers");
        assertThat(scene.cluster.state().isDesired(BROKERS)).isFalse();
    }

    @Test
    void aCoordinatorThatStoodInForADrainStopsWhenTheFirstIsBack() {
        Scene scene = new Scene(4, new SimCluster.Shape(4, 3, 2, 2, 3, 2), BROKERS);
        scene.clients.pipeline(Duration.ofMillis(10), ProducerOptions.DEFAULT);
        scene.runMillis(15_000);
        scene.switchTo(OBJECTS);
        scene.world.await(scene.clients.commit(new CopyCommand.StartDrain(BROKERS, OBJECTS, 20_000)));
        Wires.Rule adopting = scene.world.wires().hold(commitOf("coordinator-2", CopyCommand.AdoptCopy.class));
        Wires.Rule away = scene.world.wires().isolate("coordinator-1");
        scene.until("the second coordinator has made a copy", () -> adopting.hits() > 0);
        away.lift();
        Metadata second = scene.cluster.process("coordinator-2").metadata();
        scene.until(
                "it knows that the first is back",
                () -> second.state().members().get("coordinator-1").up());
        assertThat(scene.cluster.state().isInUse(BROKERS)).isTrue();

        Wires.Rule beginning = scene.world.wires().hold(commitOf("coordinator-2", CopyCommand.BeginCopy.class));
        adopting.lift();
        scene.until("it is drained", () -> !scene.cluster.state().isInUse(BROKERS));
        assertThat(beginning.hits()).isZero();
        assertThat(scene.verify()).isGreaterThan(1000);
    }

    private static Predicate<Wires.Message> commitOf(String node, Class<? extends Command> kind) {
        return message -> message.from().equals(node)
                && message.request() instanceof MetadataProtocol.CommitCommand commit
                && kind.isInstance(commit.command());
    }

    /** Those that are dropped keep running on the old list, which is the worst that an operator can leave them doing. */
    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3, 4, 5, 6, 7, 8})
    void metadataMembersAreReplacedAddedAndRemovedUnderLoad(long seed) {
        Scene scene = new Scene(seed, SimCluster.Shape.SMALL, BROKERS);
        scene.clients.pipeline(Duration.ofMillis(10), ProducerOptions.DEFAULT);
        for (int[] change : new int[][] {{1, 1}, {0, 2}, {2, 0}}) {
            List<String> dropped = scene.cluster.names(Role.METADATA).stream()
                    .sorted(Comparator.comparingInt(String::length))
                    .limit(change[0])
                    .toList();
            scene.app.detach(scene.clients.order(seed % 2 == 0 ? OBJECTS : BROKERS, scene.clients.allShards()));
            scene.runMillis(seed);
            scene.cluster.relistMembers(dropped, change[1]);
            scene.world.await(scene.call(0).attempt(Duration.ofSeconds(2)));
            scene.runMillis(5000);
            dropped.forEach(name -> scene.cluster.node(name).kill());
            scene.runMillis(3000);
            dropped.forEach(name -> dismiss(scene, name));
            scene.switchTo(seed % 2 == 0 ? BROKERS : OBJECTS);
            scene.cluster.awaitGreen();
        }
        assertThat(scene.cluster.state().settings().expected(Role.METADATA))
                .hasSize(3)
                .doesNotContain("metadata-1", "metadata-2", "metadata-3");
        assertThat(scene.verify()).isGreaterThan(1000);
    }

    @Test
    void aBrokerThatIsBeingRemovedIsNotGivenUpForPausingWhileItsPeersNeedIt() {
        Scene scene = withFiveBrokersAndTheSecondDown();
        scene.world.await(scene.clients.commit(new MemberCommand.Dismiss("broker-1")));
        scene.until(
                "no open segment is on it",
                () -> IntStream.range(0, scene.cluster.state().shards().size())
                        .noneMatch(shard -> scene.open(shard).placement().names("broker-1")));

        scene.cluster.node("broker-1").pause();
        scene.until(
                "it is down",
                () -> !scene.cluster.state().members().get("broker-1").up());
        scene.runMillis(3000);
        assertThat(scene.cluster.state().hasLeft("broker-1")).isFalse();

        scene.cluster.reboot("broker-2");
        dismiss(scene, "broker-1");
        assertThat(scene.verify()).isGreaterThan(1000);
    }

    @Test
    void aPeerThatWasDeclaredLostHoldsUpNoRemoval() {
        Scene scene = withFiveBrokersAndTheSecondDown();
        long run = scene.cluster.state().members().get("broker-2").incarnation();
        scene.world.await(scene.clients.commit(new MemberCommand.Judge("broker-2", run, Liveness.LOST)));

        dismiss(scene, "broker-1");
        dismiss(scene, "broker-2");
        assertThat(scene.verify()).isGreaterThan(1000);
    }

    @Test
    void aBrokerDoesNotLeaveWhileItHoldsOneOfOnlyTwoCopies() {
        Scene scene = new Scene(1, BROKERS);
        scene.cluster.add(Role.BROKER, BROKERS);
        scene.cluster.awaitGreen();
        scene.runMillis(1000);
        List<String> holders = scene.open(0).placement().holders().stream()
                .map(Placement.Holder::name)
                .toList();
        String behind = holders.get(0);
        String leaver = holders.get(1);
        Wires.Rule missed = scene.world
                .wires()
                .drop(message -> message.to().equals(behind) && !message.from().startsWith("metadata"));
        scene.call(0).await();
        assertThat(missed.hits()).isPositive();
        // So that its word that it is whole dates from before the segment's end.
        Wires.Rule deaf = scene.world.wires().drop(message -> message.to().equals(behind));
        scene.world.await(scene.clients.commit(new MemberCommand.Dismiss(leaver)));
        scene.until("the segment has ended", () -> !scene.open(0).placement().names(leaver));
        scene.runMillis(600);
        assertThat(scene.cluster.condition(behind).ready()).isTrue();
        assertThat(scene.cluster.state().members().get(behind).up()).isTrue();
        assertThat(scene.cluster.state().hasLeft(leaver)).isFalse();

        missed.lift();
        deaf.lift();
        scene.until("it has left", () -> scene.cluster.state().hasLeft(leaver));
        scene.cluster.turnOffRemoved();
        scene.cluster.node(holders.get(2)).kill();
        scene.cluster.start(holders.get(2), new SimDisk(scene.world.random()));
        assertThat(scene.verify()).isEqualTo(1);
    }

    @Test
    void everyBrokerAndWriterIsReplacedUnderLoad() {
        Scene scene = loaded(BROKERS);
        assertThatThrownBy(() -> dismiss(scene, "broker-1")).hasMessageContaining("needs 3 other running servers");
        for (Role role : List.of(Role.BROKER, Role.WRITER)) {
            for (String old : scene.cluster.names(role)) {
                scene.cluster.add(role, role == Role.BROKER ? BROKERS : "");
                scene.cluster.awaitGreen();
                dismiss(scene, old);
                scene.runMillis(1000);
                scene.cluster.awaitGreen();
            }
        }
        assertThat(scene.cluster.names()).doesNotContain("broker-1", "broker-2", "broker-3", "writer-1");
        assertThat(scene.shard(0).chain().head()).isZero();
        assertThat(scene.verify()).isGreaterThan(1000);
    }

    @ParameterizedTest
    @ValueSource(strings = {"drain objects", "drain brokers", "remove objects"})
    void aLateLinkPutsNoWriteOnABackendThatWasGivenUpMeanwhile(String how) {
        String to = how.endsWith(OBJECTS) ? OBJECTS : BROKERS;
        String from = to.equals(OBJECTS) ? BROKERS : OBJECTS;
        Scene scene = new Scene(1, new SimCluster.Shape(1, 3, 1, 1, 3, 1), from);
        Wires.Rule links = scene.holdLinksOf(scene.owner(0));
        scene.order(to);
        scene.runMillis(1500);
        assertThat(links.hits()).isPositive();
        scene.call(0).await();

        scene.order(from);
        scene.until("the way back", () -> !scene.cluster.state().isDesired(to));
        List<String> servers = scene.cluster.names(to.equals(OBJECTS) ? Role.OBJECT_LOG : Role.BROKER);
        if (how.startsWith("drain")) {
            scene.world.await(scene.clients.commit(new CopyCommand.StartDrain(to, from, 1 << 20)));
            scene.until(
                    "the drain's end", () -> scene.cluster.state().backend(to).drain() == null);
        } else {
            servers.forEach(name -> dismiss(scene, name));
        }
        links.lift();
        scene.runMillis(500);

        assertThat(scene.cluster.state().isInUse(to)).isFalse();
        assertThat(scene.call(0).await().position()).isEqualTo(1);
        assertThat(scene.verify()).isEqualTo(2);
    }
}
