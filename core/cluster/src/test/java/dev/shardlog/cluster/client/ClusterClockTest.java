package dev.shardlog.cluster.client;

import static org.assertj.core.api.Assertions.assertThat;

import dev.shardlog.cluster.ClusterState;
import dev.shardlog.cluster.Command;
import dev.shardlog.cluster.Draft;
import dev.shardlog.cluster.Member;
import dev.shardlog.cluster.Role;
import dev.shardlog.cluster.Settings;
import dev.shardlog.loglet.Registry.Liveness;
import dev.shardlog.runtime.Address;
import dev.shardlog.runtime.Network;
import dev.shardlog.runtime.Request;
import dev.shardlog.testkit.SimNode;
import dev.shardlog.testkit.World;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableMap;
import java.util.OptionalLong;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Processes on one machine share its clock. */
class ClusterClockTest {
    /** Every role on each of these hosts. */
    private static List<String> hostsRead(List<String> hosts, String down) {
        List<Member> members = new ArrayList<>();
        for (String host : hosts) {
            for (Role role : Role.values()) {
                Liveness liveness = host.equals(down) ? Liveness.DOWN : Liveness.UP;
                members.add(new Member(
                        role + host, role, host, "", new Address(host, members.size() + 1), "", 1, liveness));
            }
        }
        Draft draft = new Draft(ClusterState.UNCREATED, false);
        members.forEach(member -> draft.members().put(member.name(), member));
        return ClusterClock.sources(draft.finish()).stream()
                .map(member -> member.address().host())
                .toList();
    }

    @Test
    void oneOfThreeMachinesNeverHasAMajorityOfTheSources() {
        assertThat(hostsRead(List.of("a", "b", "c"), "")).containsExactlyInAnyOrder("a", "a", "b", "b", "c");
        assertThat(hostsRead(List.of("a", "b", "c"), "c")).containsExactlyInAnyOrder("a", "a", "b", "b");
    }

    /**
     * Starts a node of the dead host c on a, whose clock is wrong, and returns by how much its time is off.
     *
     * @param othersKnow whether the other nodes have run since before that
     */
    private static OptionalLong errorOfNewNode(Duration wrongBy, int nodesOnB, boolean othersKnow) {
        return errorOfNewNode(wrongBy, nodesOnB, othersKnow, Liveness.UP, Liveness.DOWN);
    }

    private static OptionalLong errorOfNewNode(
            Duration wrongBy, int nodesOnB, boolean othersKnow, Liveness onA, Liveness onC) {
        World world = new World(1);
        SimNode node = world.start("new");
        SimNode right = world.start("right");
        Draft draft = new Draft(ClusterState.UNCREATED, false);
        for (String name : Stream.concat(
                        Stream.of("a1", "a2", "c1"), Stream.of("b1", "b2").limit(nodesOnB))
                .toList()) {
            String host = name.substring(0, 1);
            Liveness liveness = host.equals("a") ? onA : host.equals("c") ? onC : Liveness.UP;
            join(draft, name, liveness);
        }
        ClusterState state = draft.finish();
        ClusterClock clock = new ClusterClock(node, clocks(node, right, wrongBy, othersKnow), () -> state);
        node.skewClock(wrongBy);
        clock.start("c1");
        world.runFor(Duration.ofSeconds(10));
        return clock.isSet()
                ? OptionalLong.of(TimeUnit.MICROSECONDS.toSeconds(clock.nowMicros() - right.wallMicros()))
                : OptionalLong.empty();
    }

    @ParameterizedTest
    @CsvSource({"-2, 2", "2, 2", "-2, 1", "2, 1"})
    void aNodeThatReachesTwoHostsNeverTakesTheWrongOnesTime(int hours, int nodesOnB) {
        assertThat(errorOfNewNode(Duration.ofHours(hours), nodesOnB, true)).hasValue(0);
        assertThat(errorOfNewNode(Duration.ofHours(hours), nodesOnB, false)).isEmpty();
        assertThat(errorOfNewNode(Duration.ZERO, nodesOnB, false)).hasValue(0);
    }

    @Test
    void twoHostsThatHaveDriftedByAFewSecondsNeedNoThird() {
        assertThat(errorOfNewNode(Duration.ofSeconds(4), 2, false)).hasValue(0);
    }

    @Test
    void hostsWhoseNodesAreGoneForGoodAreNotWaitedFor() {
        assertThat(errorOfNewNode(Duration.ZERO, 2, false, Liveness.LOST, Liveness.LOST))
                .hasValue(0);
        assertThat(errorOfNewNode(Duration.ZERO, 2, false, Liveness.DOWN, Liveness.DOWN))
                .isEmpty();
    }

    @Test
    void neitherOfTwoMachinesHasAMajorityOfTheSources() {
        assertThat(hostsRead(List.of("a", "b"), "")).containsExactlyInAnyOrder("a", "a", "b", "b");
    }

    @ParameterizedTest
    @CsvSource({"-2, 2", "2, 2", "-2, 1", "2, 1"})
    void aNodeKeepsToTheOthersTimeOnceTheThirdHostIsLost(int hours, int nodesOnB) {
        assertThat(errorOfNewNode(Duration.ofHours(hours), nodesOnB, true, Liveness.UP, Liveness.LOST))
                .hasValue(0);
    }

    @ParameterizedTest
    @CsvSource({"1, b1 c1", "-1, b1 c1", "1, b1 b2 c1"})
    void twoHostsThatJoinOutvoteAWrongFirstOne(int hours, String joining) {
        World world = new World(1);
        SimNode node = world.start("new");
        SimNode right = world.start("right");
        Draft draft = new Draft(ClusterState.UNCREATED, false);
        Stream.of("a1", "a2", "a3").forEach(name -> join(draft, name, Liveness.UP));
        AtomicReference<ClusterState> state = new AtomicReference<>(draft.finish());
        ClusterClock clock = new ClusterClock(node, clocks(node, right, Duration.ofHours(hours), true), state::get);
        clock.start("client");
        world.runFor(Duration.ofSeconds(3));
        assertThat(Math.round((clock.nowMicros() - right.wallMicros()) / 3.6e9)).isEqualTo(hours);

        Draft grown = new Draft(state.get(), false);
        Stream.of(joining.split(" ")).forEach(name -> join(grown, name, Liveness.UP));
        state.set(grown.finish());
        world.runFor(Duration.ofSeconds(3));
        assertThat(clock.nowMicros() - right.wallMicros()).isBetween(-10_000L, 10_000L);
    }

    @ParameterizedTest
    @CsvSource({"1, a1", "-1, a1", "1, client", "0, a1"})
    void theFirstOfThreePlannedHostsDoesNotSetTheTimeAlone(int hours, String self) {
        World world = new World(1);
        SimNode node = world.start("new");
        SimNode right = world.start("right");
        node.skewClock(Duration.ofHours(hours));
        NavigableMap<String, Role> expected = new TreeMap<>();
        Stream.of("a1", "a2", "a3", "b1", "c1").forEach(name -> expected.put(name, Role.BROKER));
        AtomicReference<ClusterState> state = new AtomicReference<>(ClusterState.UNCREATED.apply(new Command.Create(
                new Settings("test", 1, 1, 0, expected), List.of(), "", new TreeMap<>(), new TreeMap<>(), 3)));
        ClusterClock clock = new ClusterClock(node, clocks(node, right, Duration.ofHours(hours), false), state::get);
        clock.start(self);

        for (String name : expected.keySet()) {
            Draft grown = new Draft(state.get(), false);
            join(grown, name, Liveness.UP);
            state.set(grown.finish());
            world.runFor(Duration.ofSeconds(5));
            assertThat(clock.isSet()).isEqualTo(name.equals("c1") || (name.equals("b1") && hours == 0));
        }
        assertThat(clock.nowMicros() - right.wallMicros()).isBetween(-10_000L, 10_000L);
    }

    /** A node's host is the first letter of its name. */
    private static void join(Draft draft, String name, Liveness liveness) {
        String host = name.substring(0, 1);
        Address address = new Address(host, draft.members().size());
        draft.members().put(name, new Member(name, Role.BROKER, host, "", address, "", 1, liveness));
    }

    /** Only the clock of host a is wrong. */
    private static Network clocks(SimNode node, SimNode right, Duration wrongBy, boolean othersKnow) {
        return new Network() {
            @Override
            @SuppressWarnings("unchecked") // A clock makes one kind of request.
            public <R> CompletableFuture<R> call(Address to, Request<R> request, Duration timeout, Consumer<R> parts) {
                long error = to.host().equals("a") ? wrongBy.toNanos() / 1000 : 0;
                return node.sleep(Duration.ofMillis(1)).thenApply(done -> (R) new ClusterClock.Times(
                        right.wallMicros() + error, othersKnow ? right.wallMicros() : null, OrderClock.UNSET));
            }

            @Override
            public <Q extends Request<R>, R> void serveInParts(Class<Q> type, Handler<Q, R> handler) {}
        };
    }

    @Test
    void aSingleMachineGivesAllFive() {
        assertThat(hostsRead(List.of("a"), "")).hasSize(5);
    }
}
