package dev.shardlog.simulator.availability;

import static dev.shardlog.simulator.SimCluster.BROKERS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.shardlog.cluster.MemberCommand;
import dev.shardlog.cluster.Role;
import dev.shardlog.cluster.Seating;
import dev.shardlog.cluster.Voters;
import dev.shardlog.cluster.backends.DurableEnds;
import dev.shardlog.cluster.backends.Witness;
import dev.shardlog.loglet.Registry.Liveness;
import dev.shardlog.runtime.Address;
import dev.shardlog.simulator.Http;
import dev.shardlog.simulator.Scene;
import dev.shardlog.simulator.SimCluster;
import dev.shardlog.testkit.SimDisk;
import dev.shardlog.testkit.Wires;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Metadata members are added and removed by command, while the cluster runs. */
@Tag("slow")
class SeatingTest {
    private static final List<String> FIRST = List.of("metadata-1", "metadata-2", "metadata-3");

    private Scene scene;

    private void start(long seed, int members, int indexers) {
        scene = new Scene(seed, new SimCluster.Shape(2, members, 1, 2, 3, 1, indexers, Duration.ofHours(1)), BROKERS);
    }

    private String add() {
        String name = scene.cluster.add(Role.METADATA);
        scene.until(name + " has joined", () -> scene.cluster.state().members().containsKey(name));
        return name;
    }

    private void dismiss(String name) {
        scene.world.await(scene.clients.commit(new MemberCommand.Dismiss(name)));
    }

    private void remove(String name) {
        dismiss(name);
        scene.until(name + " has left", () -> scene.cluster.state().hasLeft(name));
    }

    private List<String> voters() {
        return Seating.of(scene.cluster.state()).members().stream()
                .map(Address::host)
                .toList();
    }

    private void awaitVoters(int count) {
        scene.until(
                count + " members vote",
                () -> voters().size() == count
                        && voters().stream()
                                .allMatch(name ->
                                        scene.cluster.member(name).state().isCreated()));
        scene.cluster.awaitGreen();
    }

    /** Each brings a field, and so needs the metadata. */
    private void keepWriting(Http http, List<Duration> waits) {
        long startNs = scene.world.nowNs();
        http.send("PUT /shop/_doc/" + waits.size(), "{\"field_" + waits.size() + "\": 1}", answer -> {
            answer.require(answer.isOk(), "a write succeeds while the members change");
            waits.add(Duration.ofNanos(scene.world.nowNs() - startNs));
            http.later(() -> keepWriting(http, waits));
        });
    }

    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3})
    void noWriteFailsWhileEveryMemberIsReplacedAndTheStoreGrowsAndShrinks(long seed) {
        start(seed, 3, 1);
        List<Duration> waits = new ArrayList<>();
        keepWriting(new Http(scene.cluster, "feed"), waits);
        List<String> added = new ArrayList<>();
        for (String old : FIRST) {
            added.add(add());
            remove(old);
            scene.cluster.turnOff(old);
        }
        assertThat(voters()).containsExactlyInAnyOrderElementsOf(added);
        added.addAll(List.of(add(), add()));
        awaitVoters(5);
        remove(added.get(0));
        remove(added.get(1));
        assertThat(voters()).containsExactlyInAnyOrderElementsOf(added.subList(2, 5));

        scene.cluster.turnOffRemoved();
        int before = waits.size();
        scene.until("more writes", () -> waits.size() > before + 3);
        assertThat(waits).allMatch(wait -> wait.compareTo(Duration.ofSeconds(2)) < 0);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aDeadMemberIsReplacedAndItsSuccessorCounts(boolean declaredLost) {
        start(1, 3, 0);
        scene.cluster.node("metadata-2").kill();
        scene.runMillis(3000);
        assertThatThrownBy(() -> dismiss("metadata-2")).hasMessageContaining("add another first");
        if (declaredLost) {
            long run = scene.cluster.state().members().get("metadata-2").incarnation();
            scene.world.await(scene.clients.commit(new MemberCommand.Judge("metadata-2", run, Liveness.LOST)));
        }
        String heir = add();
        remove("metadata-2");
        awaitVoters(3);

        scene.cluster.node("metadata-1").kill();
        scene.switchTo(SimCluster.OBJECTS);
        assertThat(voters()).containsExactlyInAnyOrder("metadata-1", "metadata-3", heir);
    }

    @Test
    void aLoneMemberBecomesOneOfThree() {
        start(1, 1, 0);
        add();
        scene.runMillis(3000);
        assertThat(voters()).isEmpty();
        add();
        awaitVoters(3);

        scene.cluster.node("metadata-1").kill();
        scene.switchTo(SimCluster.OBJECTS);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aNodeThatMissedEveryChangeIsSentOnByTheMembersThatItKnew(boolean restarts) {
        start(1, 3, 0);
        Wires.Rule cut = scene.world.wires().isolate("broker-1");
        if (restarts) {
            scene.cluster.reboot("broker-1");
        }
        for (String old : FIRST) {
            add();
            remove(old);
        }
        cut.lift();
        scene.cluster.awaitGreen();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aNodeWhoseMembersAreAllTurnedOffIsFoundByTheNewOnes(boolean restarts) {
        start(1, 3, 0);
        Wires.Rule cut = scene.world.wires().isolate("broker-1");
        if (restarts) {
            scene.cluster.reboot("broker-1");
        }
        for (String old : FIRST) {
            add();
            remove(old);
            scene.cluster.turnOff(old);
        }
        scene.runMillis(3000);
        cut.lift();
        scene.cluster.awaitGreen();
    }

    private void growWhileRestarting(int count) {
        start(1, 1, 0);
        List<String> newcomers = List.of(add(), add());
        scene.world.runUntil(
                Duration.ofMinutes(1),
                "the next seating",
                () -> Seating.versionIn(scene.cluster.member("metadata-1").state()) > 0);
        newcomers.subList(0, count).forEach(scene.cluster::reboot);
        awaitVoters(3);
    }

    @Test
    void oneNewMemberMayRestartAsItGetsItsSeat() {
        growWhileRestarting(1);
    }

    @Test
    void bothNewMembersMayRestartAsTheyGetTheirSeats() {
        growWhileRestarting(2);
    }

    @Test
    void twoNewMembersThatHaveVotedAndLostTheirFilesAreWaitedFor() throws IOException {
        start(1, 1, 0);
        List<String> newcomers = List.of(add(), add());
        awaitVoters(3);
        for (String name : newcomers) {
            scene.cluster.node(name).kill();
            SimDisk disk = scene.cluster.node(name).disk();
            for (String file : disk.list()) {
                if (file.endsWith("metadata.log")) {
                    disk.delete(file);
                }
            }
            disk.syncFolder();
        }
        newcomers.forEach(scene.cluster::reboot);
        scene.cluster.reboot("metadata-1");
        scene.runMillis(10_000);
        assertThat(scene.cluster.member("metadata-1").condition().waitingFor()).contains("empty or damaged");
    }

    @Test
    void aSpareLeavesWithoutAChange() {
        start(1, 3, 0);
        remove(add());
        assertThat(Seating.of(scene.cluster.state())).isEqualTo(Seating.CONFIGURED);
    }

    /** The member that was left behind still has the first list, and the one with the old disk has it again. */
    @Test
    void aDiskFromBeforeAChangeMakesNoSecondMajority() {
        start(1, 3, 0);
        SimDisk old = scene.cluster.node("metadata-1").disk().copy();
        Wires.Rule cut = scene.world.wires().isolate("metadata-2");
        scene.runMillis(3000);
        String heir = add();
        remove("metadata-2");
        scene.cluster.awaitGreen();
        Wires.Rule lag = scene.world.wires().isolate("metadata-3");
        scene.runMillis(2000);
        scene.world.await(scene.clients.commit(new MemberCommand.Fence(77)));

        Wires.Rule away = scene.world.wires().isolate(heir);
        scene.cluster.node("metadata-1").kill();
        scene.cluster.start("metadata-1", old);
        cut.lift();
        lag.lift();
        for (int tenth = 0; tenth < 50; tenth++) {
            scene.runMillis(100);
            assertThat(FIRST).noneMatch(name -> scene.cluster.member(name).leads());
        }
        away.lift();
        scene.cluster.awaitGreen();
        assertThat(scene.cluster.member("metadata-1").state().fences()).contains(77L);
    }

    @ParameterizedTest
    @ValueSource(strings = {"coordinator-1", "writer-2", "metadata-3", "spare"})
    void aChangeGoesOnBesideANodeThatTheLeaderDoesNotReach(String node) {
        start(1, 3, 0);
        String heir = add();
        String leader = scene.cluster.leader();
        List<String> followers =
                FIRST.stream().filter(name -> !name.equals(leader)).toList();
        String away = node.equals("spare") ? heir : FIRST.contains(node) ? followers.getLast() : node;
        scene.world
                .wires()
                .drop(message -> List.of(message.from(), message.to()).containsAll(List.of(leader, away)));
        scene.runMillis(3000);

        remove(followers.getFirst());
        assertThat(voters()).containsExactlyInAnyOrder(leader, followers.getLast(), heir);
    }

    private List<String> zonesOfVoters() {
        return voters().stream().map(this::zoneOf).toList();
    }

    private String zoneOf(String name) {
        return scene.cluster.state().members().get(name).zone();
    }

    private void startInThreeZones(int members) {
        scene = new Scene(1, new SimCluster.Shape(2, members, 1, 2, 3, 1), BROKERS, 3);
    }

    @ParameterizedTest
    @ValueSource(strings = {"metadata-1", "metadata-2", "metadata-4", "metadata-5"})
    void theSeatsThatAreLeftLieInDifferentZones(String removed) {
        startInThreeZones(5);
        remove(removed);
        assertThat(zonesOfVoters()).hasSize(3).doesNotHaveDuplicates();
    }

    @Test
    void aSpareInAThirdZoneTakesOneOfTwoSeatsThatShareAZone() {
        startInThreeZones(5);
        remove("metadata-3");
        assertThat(zonesOfVoters()).containsOnly("zone-1", "zone-2");
        remove("metadata-5");
        for (String spare = add(); !zoneOf(spare).equals("zone-0"); spare = add()) {
            remove(spare);
        }
        scene.until("the seats are spread", () -> zonesOfVoters().contains("zone-0"));
        assertThat(zonesOfVoters()).hasSize(3).doesNotHaveDuplicates();
    }

    @Test
    void aSpareNeverCountsAmongTheVoters() {
        start(1, 3, 0);
        scene.cluster.watch(state -> assertThat(Witness.votersIn(state)).hasSizeLessThanOrEqualTo(3));
        String heir = add();
        assertThat(Voters.of(scene.cluster.state())).isEqualTo(new Voters(3, FIRST));
        remove("metadata-1");
        assertThat(Voters.of(scene.cluster.state()).names())
                .containsExactlyInAnyOrder("metadata-2", "metadata-3", heir);
    }

    @Test
    void theMembersThatStayGetTheNotesOfThoseThatLeave() {
        start(1, 3, 0);
        long end = scene.call(0).await().position() + 1;
        String heir = add();
        remove("metadata-1");

        Witness.Noted noted = scene.world.await(scene.app
                .network()
                .call(scene.cluster.addressOf(heir), new Witness.Ask(heir, List.of(0)), Duration.ofSeconds(1)));
        assertThat(new DurableEnds().raise(noted.ends()).of(0).position()).isEqualTo(end);
    }
}
