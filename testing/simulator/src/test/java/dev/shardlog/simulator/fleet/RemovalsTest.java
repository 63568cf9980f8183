package dev.shardlog.simulator.fleet;

import static dev.shardlog.simulator.SimCluster.BROKERS;
import static dev.shardlog.simulator.SimCluster.OBJECTS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.shardlog.client.ProducerOptions;
import dev.shardlog.cluster.CopyCommand;
import dev.shardlog.cluster.MemberCommand;
import dev.shardlog.cluster.Role;
import dev.shardlog.cluster.status.Losses;
import dev.shardlog.loglet.Registry.Liveness;
import dev.shardlog.simulator.Scene;
import dev.shardlog.testkit.Wires;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** No order costs a copy, however many nodes it removes at once. */
class RemovalsTest {
    private static final List<String> FIRST_BROKERS = List.of("broker-1", "broker-2", "broker-3");

    private static List<String> addBrokers(Scene scene, int count) {
        List<String> added = IntStream.range(0, count)
                .mapToObj(each -> scene.cluster.add(Role.BROKER, BROKERS))
                .toList();
        scene.until(
                "they have joined",
                () -> scene.cluster.state().members().keySet().containsAll(added));
        return added;
    }

    private static void dismiss(Scene scene, List<String> names) {
        names.forEach(name -> scene.world.await(scene.clients.commit(new MemberCommand.Dismiss(name))));
    }

    /** Each is turned off as soon as it has left. */
    private static void awaitDeparture(Scene scene, List<String> names) {
        scene.until(names + " have left", () -> {
            scene.cluster.turnOffRemoved();
            return names.stream().allMatch(scene.cluster.state()::hasLeft);
        });
    }

    @ParameterizedTest
    @ValueSource(ints = {2, 3})
    void aBackendThatDiedAndWasRemovedIsNoLongerWaitedFor(int removed) {
        Scene scene = new Scene(1, BROKERS);
        scene.call(0).await();
        Wires.Rule silence = scene.world.wires().drop(scene.between(scene.owner(0), "broker", false));
        scene.call(0).await();
        scene.runMillis(500);
        assertThat(scene.cluster.condition(scene.owner(0)).waitingFor()).contains(BROKERS);

        scene.switchTo(OBJECTS);
        scene.until("the order is cleared", () -> scene.shard(0).hasArrived());
        scene.world.await(scene.clients.commit(new CopyCommand.StartDrain(BROKERS, OBJECTS, 1 << 20)));
        scene.until("it is drained", () -> !scene.cluster.state().isInUse(BROKERS));
        dismiss(scene, FIRST_BROKERS.subList(0, removed));
        awaitDeparture(scene, FIRST_BROKERS.subList(0, removed));
        silence.lift();

        assertThat(scene.verify()).isEqualTo(2);
    }

    private static void declareLost(Scene scene, String name) {
        scene.cluster.node(name).kill();
        long run = scene.cluster.state().members().get(name).incarnation();
        scene.world.await(scene.clients.commit(new MemberCommand.Judge(name, run, Liveness.LOST)));
    }

    @ParameterizedTest
    @ValueSource(strings = {BROKERS, OBJECTS})
    void everyNodeButTheMetadataMembersIsReplacedAtOnceUnderLoad(String backend) {
        Scene scene = new Scene(4, backend.equals(BROKERS) ? OBJECTS : BROKERS);
        scene.clients.pipeline(Duration.ofMillis(10), ProducerOptions.DEFAULT);
        scene.runMillis(4000);
        scene.switchTo(backend);
        scene.runMillis(4000);
        List<String> old = new ArrayList<>(scene.cluster.names());
        old.removeAll(scene.cluster.names(Role.METADATA));
        for (String name : old) {
            Role role = scene.cluster.roleOf(name);
            scene.cluster.add(role, role == Role.BROKER ? BROKERS : role == Role.OBJECT_LOG ? OBJECTS : "");
        }
        scene.cluster.awaitGreen();
        dismiss(scene, old);
        awaitDeparture(scene, old);

        assertThat(scene.shard(0).chain().head()).isZero();
        assertThat(scene.verify()).isGreaterThan(1000);
    }

    @Test
    void aClientThatHeardNothingWhileEveryWriterWasReplacedFindsTheNewOnes() {
        Scene scene = new Scene(1, BROKERS);
        scene.call(0).await();
        List<String> old = scene.cluster.names(Role.WRITER);
        Wires.Rule cut = scene.world.wires().isolate("app");
        scene.cluster.add(Role.WRITER);
        scene.cluster.awaitGreen();
        dismiss(scene, old);
        awaitDeparture(scene, old);
        cut.lift();

        assertThat(scene.call(0).await().position()).isEqualTo(1);
    }

    @Test
    void brokersThatWereDeclaredLostAndRemovedCanStillBringTheirWritesBack() {
        Scene scene = new Scene(1, BROKERS);
        IntStream.range(0, 5).forEach(write -> scene.call(0).await());
        scene.switchTo(OBJECTS);
        FIRST_BROKERS.forEach(name -> declareLost(scene, name));
        assertThat(Losses.of(scene.cluster.state()))
                .containsExactly("positions 0-4 of shard 0 are gone: they were only on broker-1, broker-2, broker-3");
        String spare = addBrokers(scene, 3).getFirst();
        dismiss(scene, FIRST_BROKERS);
        scene.runMillis(10_000);
        assertThat(FIRST_BROKERS).noneMatch(scene.cluster.state()::hasLeft);
        assertThat(scene.cluster.condition(spare).problems())
                .containsExactly("no broker has a sound copy of positions 0-4 of shard 0");
        assertThat(scene.cluster.condition("coordinator-1").waitingFor()).contains("broker-1 to hand over 1 segments");

        scene.cluster.reboot("broker-2");
        awaitDeparture(scene, FIRST_BROKERS);
        assertThat(scene.verify()).isEqualTo(5);
    }

    @Test
    void writesOnTwoBrokersOutliveTheirWriterAndAllHoldersButOne() {
        Scene scene = new Scene(1, BROKERS);
        declareLost(scene, "broker-3");
        scene.runMillis(3000);
        IntStream.range(0, 5).forEach(write -> scene.call(0).await());
        String owner = scene.owner(0);
        scene.cluster.node(owner).kill();
        declareLost(scene, "broker-2");
        assertThat(Losses.of(scene.cluster.state())).isEmpty();
        scene.cluster.reboot(owner);
        addBrokers(scene, 2);
        dismiss(scene, List.of("broker-2", "broker-3"));
        awaitDeparture(scene, List.of("broker-2", "broker-3"));

        scene.call(0).await();
        assertThat(scene.verify()).isEqualTo(6);
    }

    @Test
    void aLateLinkToBrokersThatHaveLeftMeanwhileIsNotCommitted() {
        Scene scene = new Scene(1, OBJECTS);
        scene.call(0).await();
        Wires.Rule late = scene.holdLinksOf(scene.owner(0));
        scene.order(BROKERS);
        scene.until("the link is proposed", () -> late.hits() > 0);
        addBrokers(scene, 3);
        dismiss(scene, FIRST_BROKERS);
        awaitDeparture(scene, FIRST_BROKERS);

        scene.cluster.watch(state -> assertThat(state.segmentsOn("broker-1")).isEmpty());
        late.lift();
        scene.call(0).await();
        assertThat(scene.verify()).isEqualTo(2);
    }
}
