package dev.shardlog.metadata;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.shardlog.cluster.ClusterState;
import dev.shardlog.cluster.Member;
import dev.shardlog.cluster.MemberCommand;
import dev.shardlog.cluster.OrderCommand;
import dev.shardlog.cluster.Role;
import dev.shardlog.cluster.Seating;
import dev.shardlog.cluster.Seen;
import dev.shardlog.cluster.client.MetadataClient;
import dev.shardlog.cluster.client.SeenVersion;
import dev.shardlog.loglet.Registry.Liveness;
import dev.shardlog.metadata.RaftTransport.RaftCall;
import dev.shardlog.runtime.Address;
import dev.shardlog.testkit.SimDisk;
import dev.shardlog.testkit.SimNode;
import dev.shardlog.testkit.Wires;
import dev.shardlog.testkit.World;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

final class GateTest {
    private static void assertWaits(Rig rig, int member, String reason) {
        rig.runMillis(20_000);
        assertThat(rig.waitingFor(member)).contains(reason);
        assertThat(rig.members[member].leads()).isFalse();
    }

    /** Leaves 50 writes on the leader and one follower, 20 on the other, and returns a copy of the first at 20. */
    private static SimDisk writeAheadOfOneFollower(Rig rig, int ahead, int behind) {
        MetadataClient client = rig.client();
        rig.write(client, 0, 20);
        rig.settle();
        SimDisk old = rig.nodes[ahead].disk().copy();
        Wires.Rule cutOff = rig.world.wires().isolate("m" + behind);
        rig.write(client, 20, 50);
        rig.nodes[rig.leader()].kill();
        cutOff.lift();
        assertThat(rig.members[behind].state().fences()).hasSize(20);
        return old;
    }

    @Test
    void anOldDiskAndALaggardDoNotElectALeaderThatLacksWrites() {
        Rig rig = Rig.running(1, 3);
        int leader = rig.leader();
        int rolledBack = rig.follower(1);
        int behind = rig.follower(2);
        rig.start(rolledBack, writeAheadOfOneFollower(rig, rolledBack, behind));

        assertWaits(rig, rolledBack, "an answer from m" + leader);
        assertThat(rig.members[behind].leads()).isFalse();
        assertThat(rig.world.await(rig.client().waitingFor()))
                .containsEntry(rig.addresses.get(leader), "it does not answer")
                .containsEntry(rig.addresses.get(rolledBack), rig.waitingFor(rolledBack))
                .hasSize(3);

        rig.restart(leader);
        assertThat(rig.written()).isEqualTo(50);
    }

    @Test
    void theRestGoOnOnceAnOperatorDeclaresAMemberLost() {
        Rig rig = Rig.running(2, 3);
        rig.write(rig.client(), 0, 30);
        rig.all().forEach(rig::losePower);
        rig.restart(0);
        rig.restart(1);
        assertWaits(rig, 0, "an answer from m2");

        assertThat(rig.world.await(rig.client().declareLost(rig.addresses.get(2))))
                .isEqualTo(rig.addresses.subList(0, 2));
        assertThat(rig.written()).isEqualTo(30);

        rig.start(2, rig.emptyDisk());
        assertThat(rig.written()).isEqualTo(30);
    }

    @Test
    void emptyMembersNeverMakeACluster() {
        Rig rig = new Rig(3, 3);
        rig.all().forEach(member -> rig.start(member, rig.emptyDisk()));
        assertWaits(rig, 0, "every disk is empty");
        assertThatThrownBy(() -> rig.world.await(rig.client().commit(Rig.CREATE)))
                .hasMessageContaining("every disk is empty");
    }

    private static void create(Rig rig, int member) {
        rig.world.await(rig.world
                .start("operator-" + rig.world.nowNs())
                .network()
                .call(rig.addresses.get(member), new CreateCluster(Rig.CREATE), Duration.ofSeconds(1)));
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 3, 5})
    void anOperatorMakesAClusterOfEmptyMembersOnce(int size) {
        Rig rig = new Rig(3, size);
        rig.all().forEach(member -> rig.start(member, rig.emptyDisk()));
        assertWaits(rig, 0, "every disk is empty");

        create(rig, 0);
        rig.settle();
        rig.write(rig.client(), 0, 5);

        assertThatThrownBy(() -> create(rig, 0)).hasMessageContaining("exists already");
        assertThat(rig.written()).isEqualTo(5);
    }

    @Test
    void noClusterIsMadeBesideADiskThatIsUsedOrUnheard() {
        Rig rig = Rig.running(4, 3);
        rig.nodes[2].kill();
        rig.start(0, rig.emptyDisk());
        rig.start(1, rig.emptyDisk());
        assertWaits(rig, 0, "an answer from");
        assertThatThrownBy(() -> create(rig, 0)).hasMessageContaining("no answer from m2");

        rig.restart(2);
        assertWaits(rig, 0, "empty or damaged");
        assertThatThrownBy(() -> create(rig, 0)).hasMessageContaining("exists already");
        assertThatThrownBy(() -> create(rig, 1)).hasMessageContaining("lists other members");
    }

    @Test
    void twoEmptyDisksNeedAnOperator() {
        Rig rig = Rig.running(4, 3);
        rig.write(rig.client(), 0, 30);
        rig.settle();
        rig.start(0, rig.emptyDisk());
        rig.start(1, rig.emptyDisk());
        assertWaits(rig, 0, "empty or damaged");

        rig.world.await(rig.client().declareLost(rig.addresses.get(0)));
        assertThat(rig.written()).isEqualTo(30);
    }

    @Test
    void aLoneMemberRestartsButNotPastDamage() {
        Rig rig = Rig.running(5, 1);
        rig.write(rig.client(), 0, 40);
        rig.losePower(0);
        rig.restart(0);
        assertThat(rig.written()).isEqualTo(40);

        rig.write(rig.client(), 40, 43);
        rig.losePower(0);
        rig.nodes[0].disk().flipBit(MemberStore.FILE, rig.nodes[0].disk().usedBytes() - 200);
        rig.restart(0);
        assertWaits(rig, 0, "empty or damaged");
    }

    @Test
    void aLeaderLetsAMemberInWhileAnotherIsDown() {
        Rig rig = Rig.running(6, 5);
        MetadataClient client = rig.client();
        rig.write(client, 0, 40);
        int wiped = rig.follower(1);
        int third = rig.follower(3);
        rig.nodes[rig.follower(2)].kill();
        rig.start(wiped, rig.emptyDisk());
        rig.settle();

        rig.nodes[third].kill();
        rig.write(client, 40, 50);
        assertThat(rig.members[wiped].state().fences()).hasSizeGreaterThanOrEqualTo(49);
    }

    @Test
    @Tag("trap-40")
    void aDeposedLeaderNeitherLetsAnOldDiskInNorServesAStaleRead() {
        Rig rig = Rig.running(7, 3);
        int deposed = rig.leader();
        int rolledBack = rig.follower(1);
        String other = "m" + rig.follower(2);
        SimNode cutOffNode = rig.world.start("cut-off");
        MetadataClient cutOff = rig.client(cutOffNode);
        rig.write(cutOff, 0, 5);
        rig.settle();
        SimDisk old = rig.nodes[rolledBack].disk().copy();
        rig.nodes[deposed].pause();
        Wires.Rule unheard = rig.world.wires().isolate("m" + deposed);
        cutOffNode.pause();
        rig.write(rig.client(), 5, 10);

        Wires.Rule partition = rig.world.wires().isolate(other);
        unheard.lift();
        rig.start(rolledBack, old);
        rig.nodes[deposed].resume();
        cutOffNode.resume();
        CompletableFuture<ClusterState> read = cutOff.sync();
        CompletableFuture<ClusterState> write = cutOff.commit(new MemberCommand.Fence(99));
        rig.runMillis(200);
        assertThat(rig.members[deposed].leads())
                .as("it still believes that it leads")
                .isTrue();

        assertWaits(rig, rolledBack, other);
        assertThat(read).isCompletedExceptionally();
        assertThat(write).isCompletedExceptionally();
        partition.lift();
        assertThat(rig.written()).isEqualTo(10);
    }

    @Test
    void aMemberCannotVoteAgainInTheTermThatItAdopts() {
        Rig rig = Rig.running(8, 3);
        SimNode probe = rig.world.start("probe");
        int wiped = rig.follower(1);
        Address candidate = rig.addresses.get(rig.follower(2));
        Gate.Standing standing = rig.survey(probe, candidate);
        int term = standing.term();
        rig.world
                .wires()
                .drop(message -> message.request() instanceof RaftCall
                        && message.from().startsWith("m")
                        && !message.answer()
                        && message.to().equals("m" + wiped));
        rig.start(wiped, rig.emptyDisk());
        rig.runMillis(100);

        Function<Integer, PeerMessage> ask = in -> requireNonNull(rig.world
                .await(probe.network()
                        .call(
                                rig.addresses.get(wiped),
                                new RaftCall(
                                        candidate,
                                        standing.run(),
                                        0,
                                        rig.addresses.get(wiped),
                                        new PeerMessage.AskVote(in, new Image.Tip(term, 1000), true)),
                                Duration.ofSeconds(1)))
                .reply());
        assertThat(ask.apply(term)).isEqualTo(new PeerMessage.Vote(term, false));
        assertThat(ask.apply(term + 1)).isEqualTo(new PeerMessage.Vote(term + 1, true));
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1, 2})
    @Tag("trap-39")
    void aSwitchOrderSurvivesPowerLossEverywhereAndOneLostDisk(int wiped) {
        Rig rig = Rig.running(9, 3);
        MetadataClient client = rig.client();
        rig.world.await(client.commit(new OrderCommand.Switch(0, "objects", List.of(0, 1, 2, 3))));
        Wires.Rule behind = rig.world.wires().isolate("m" + rig.follower(1));
        ClusterState acknowledged = rig.world.await(client.commit(new OrderCommand.Clear(1, List.of(0, 1))));
        rig.all().forEach(rig::losePower);
        assertThat(behind.hits()).isPositive();
        behind.lift();

        rig.all().forEach(member -> rig.start(member, member == wiped ? rig.emptyDisk() : rig.nodes[member].disk()));
        rig.settle();
        assertThat(rig.world.await(rig.client().sync())).isEqualTo(acknowledged);
    }

    @Test
    void membersThatListOtherMembersAreNotCounted() {
        Rig rig = Rig.running(10, 3);
        rig.nodes[2].kill();
        SimNode node = rig.world.start("m2", rig.nodes[2].disk());
        List<Address> others = List.of(rig.addresses.get(0), node.address(), World.addressOf("m9"));
        MetadataMember member =
                new MetadataMember(node, node.network(), node.disk(), node.address(), others, Rig.SMALL);
        rig.runMillis(1000);
        assertThat(member.condition().waitingFor()).contains("it lists other members");
    }

    @Test
    void aClusterIsCreatedOnce() {
        SimDisk disk = new Rig(11, 1).emptyDisk();
        MetadataMember.create(disk, Rig.CREATE);
        assertThatThrownBy(() -> MetadataMember.create(disk, Rig.CREATE))
                .hasMessageContaining("holds a cluster already");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aMemberWithAWrongListDoesNotSplitTheStore(boolean withTwoStrangers) {
        Rig rig = Rig.running(12, 3);
        rig.write(rig.client(), 0, 10);
        rig.settle();
        List<Address> wrong = new ArrayList<>(rig.addresses.subList(0, 1));
        if (withTwoStrangers) {
            List<SimNode> strangers =
                    List.of(rig.world.start("x1", rig.nodes[0].disk().copy()), rig.world.start("x2"));
            strangers.forEach(node -> wrong.add(node.address()));
            strangers.forEach(
                    node -> new MetadataMember(node, node.network(), node.disk(), node.address(), wrong, Rig.SMALL));
        }
        rig.start(0, rig.nodes[0].disk(), wrong, Rig.SMALL);
        assertWaits(rig, 0, "a list of members that keeps most of");
        rig.write(rig.client(), 10, 20);
        rig.restart(0);
        assertThat(rig.written()).isEqualTo(20);
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 3})
    void allMembersMayMoveWithTheirDisks(int size) {
        Rig rig = Rig.running(13, size);
        rig.write(rig.client(), 0, 10);
        rig.all().forEach(rig::losePower);
        List<SimNode> moved = rig.all()
                .mapToObj(member -> rig.world.start("moved" + member, rig.nodes[member].disk()))
                .toList();
        List<Address> listed = moved.stream().map(SimNode::address).toList();
        moved.forEach(node -> new MetadataMember(node, node.network(), node.disk(), node.address(), listed, Rig.SMALL));
        rig.runMillis(3000);
        SimNode node = rig.world.start("node");
        assertThat(rig.world
                        .await(new MetadataClient(node, node.network(), listed).sync())
                        .fences())
                .hasSize(10);
    }

    @Test
    void aNodeWithNoCopyFindsAMemberByNameWhileTwoDisksAreLost() {
        Rig rig = Rig.running(14, 3);
        Member lost = new Member("metadata-2", Role.METADATA, "a", "", rig.addresses.get(1), "", 1, Liveness.UP);
        rig.world.await(rig.client().commit(new MemberCommand.Join(lost, 0)));
        rig.settle();
        rig.all().forEach(rig::losePower);
        rig.all().forEach(member -> rig.start(member, member == 0 ? rig.nodes[0].disk() : rig.emptyDisk()));
        MetadataClient restarted = rig.client();
        assertWaits(rig, 0, "empty or damaged");
        assertThat(rig.world.await(restarted.locate("broker-1"))).isEmpty();
        Address found = rig.world.await(restarted.locate("metadata-2")).orElseThrow();
        rig.world.await(restarted.declareLost(found));
        rig.settle();
        assertThat(rig.world.await(restarted.sync()).members()).containsKey("metadata-2");
    }

    @Test
    void aMemberThatIsRemovedLosesItsSeatBeforeItLeaves() {
        Rig rig = Rig.running(15, 5);
        MetadataClient client = rig.client();
        for (Address address : rig.addresses) {
            Member stopped = new Member(address.host(), Role.METADATA, "a", "", address, "", 1, Liveness.DOWN);
            rig.world.await(client.commit(new MemberCommand.Join(stopped, 0)));
        }
        rig.world.await(client.commit(new MemberCommand.Dismiss("m4")));
        rig.world.runUntil(
                Duration.ofMinutes(1), "it has left", () -> client.state().hasLeft("m4"));
        assertThat(Seating.of(client.state()).members()).hasSize(3).doesNotContain(rig.addresses.get(4));
    }

    @Test
    void aMemberThatTwoAddressesLeadToCountsOnce() {
        Rig rig = Rig.running(16, 5);
        MetadataClient client = rig.client();
        rig.write(client, 0, 5);
        int twice = rig.follower(1);
        List<Integer> stopped = List.of(rig.follower(2), rig.follower(3), rig.follower(4));
        stopped.forEach(member -> rig.nodes[member].kill());
        rig.world.wires().redirect("m" + stopped.getFirst(), "m" + twice);

        assertThatThrownBy(() -> rig.write(client, 5, 6)).hasMessageContaining("did not answer");

        rig.restart(stopped.getLast());
        assertWaits(rig, stopped.getLast(), "the member " + rig.addresses.get(twice) + " answers there");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aMemberThatRunsCannotBeDeclaredLost(boolean askerReachesIt) {
        Rig rig = Rig.running(17, 3);
        SimNode asker = rig.world.start("asker");
        rig.nodes[2].kill();
        rig.start(0, rig.emptyDisk());
        String cutOff = askerReachesIt ? "m0" : "asker";
        rig.world
                .wires()
                .drop(message -> message.from().equals(cutOff) && message.to().equals("m1"));
        assertWaits(rig, 0, "m2");

        assertThatThrownBy(() -> rig.world.await(rig.client(asker).declareLost(rig.addresses.get(1))))
                .hasMessageContaining("is up");
    }

    @Test
    void aMemberThatWasDeclaredLostCountsAgainOnceItAnswers() {
        Rig rig = Rig.running(18, 3);
        int leader = rig.leader();
        int wiped = rig.follower(1);
        int behind = rig.follower(2);
        writeAheadOfOneFollower(rig, wiped, behind);
        rig.nodes[behind].kill();
        rig.start(wiped, rig.emptyDisk());
        assertThat(rig.world.await(rig.client().declareLost(rig.addresses.get(leader))))
                .hasSize(1);

        rig.restart(leader);
        rig.runMillis(2000);
        rig.nodes[leader].pause();
        rig.restart(behind);
        rig.runMillis(5000);
        assertThat(rig.waitingFor(wiped)).contains("a copy of the log from m" + leader);
        rig.nodes[leader].resume();
        assertThat(rig.written()).isEqualTo(50);
    }

    @Test
    void aNodeRemembersItsVersionThroughAPowerLossButNotPastDamage() {
        Rig rig = Rig.running(19, 1);
        SimNode node = rig.world.start("node");
        MetadataClient client = rig.client(node);
        assertThat(SeenVersion.keep(node, client, node.disk())).isEqualTo(Seen.NOTHING);
        rig.write(client, 0, 10);
        rig.runMillis(100);
        node.kill();
        node.disk().losePower();
        assertThat(SeenVersion.keep(node, client, node.disk())).isEqualTo(client.seen());

        node.disk().flipBit(SeenVersion.FILE, 5);
        assertThat(SeenVersion.keep(node, client, node.disk())).isEqualTo(Seen.NOTHING);
    }

    @Test
    void aLeaderWhoseAddressHasPassedToAnotherProcessCommitsNothing() {
        Rig rig = Rig.running(20, 3);
        rig.write(rig.client(), 0, 5);
        int old = rig.leader();
        SimNode heir = rig.world.start("heir");
        rig.world.wires().redirect("m" + old, "heir");
        rig.world.wires().drop(message -> message.from().equals("heir") && message.request() instanceof RaftCall);
        MetadataMember successor =
                new MetadataMember(heir, heir.network(), heir.disk(), rig.addresses.get(old), rig.addresses, Rig.SMALL);
        rig.runMillis(50);
        assertThat(successor.condition().waitingFor()).as("past its gate").startsWith("a leader");

        // A node that is still connected to the old process.
        rig.world.wires().redirect("connected", "m" + old);
        SimNode node = rig.world.start("node");
        MetadataClient stale = new MetadataClient(node, node.network(), List.of(World.addressOf("connected")));
        assertThatThrownBy(() -> rig.write(stale, 5, 6)).hasMessageContaining("did not answer");
        assertThat(rig.world.await(rig.client().sync()).fences()).hasSize(5);
    }

    @ParameterizedTest
    @CsvSource({"UP", "DOWN"})
    void nodesOnALoneMembersOwnHostDoNotVouchForItsDisk(Liveness far) {
        Rig rig = Rig.running(21, 1);
        MetadataClient client = rig.client();
        for (Address at : List.of(new Address("m0", 2), new Address("m0", 3), new Address("far", 4))) {
            Member broker = new Member("b" + at.port(), Role.BROKER, "a", "brokers", at, "", 1, Liveness.UP);
            rig.world.await(client.commit(new MemberCommand.Join(broker, 0)));
        }
        rig.world.await(client.commit(new MemberCommand.Judge("b4", 1, far)));
        rig.restart(0);
        rig.testifyAs("b2", "b3");
        assertWaits(rig, 0, "b4 to confirm");
    }

    @Test
    void oneHostThatMayHaveBeenDownDoesNotVouchForALoneMembersDisk() {
        Rig rig = Rig.running(21, 1);
        MetadataClient client = rig.client();
        for (Address at : List.of(new Address("stale", 2), new Address("stale", 3), new Address("far", 4))) {
            Member broker = new Member("b" + at.port(), Role.BROKER, "a", "brokers", at, "", 1, Liveness.UP);
            rig.world.await(client.commit(new MemberCommand.Join(broker, 0)));
        }
        rig.restart(0);
        rig.testifyAs("b2", "b3");
        assertWaits(rig, 0, "b4 to confirm");
    }

    @Test
    void nodesThatKeepNothingOnDiskDoNotVouchWithNothing() {
        Rig rig = Rig.running(21, 1);
        MetadataClient client = rig.client();
        for (String name : List.of("w1", "w2", "b1")) {
            Role role = name.equals("b1") ? Role.BROKER : Role.WRITER;
            Member node = new Member(
                    name,
                    role,
                    "a",
                    role == Role.BROKER ? "brokers" : "",
                    new Address("m0", name.hashCode()),
                    "",
                    1,
                    Liveness.UP);
            rig.world.await(client.commit(new MemberCommand.Join(node, 0)));
        }
        rig.restart(0);
        rig.testifyAs("w1", "w2");
        assertWaits(rig, 0, "b1 to confirm");
    }

    @Test
    void nodesOfItsOwnHostThatStoppedLongAgoDoNotVouchForALoneMembersDisk() {
        Rig rig = Rig.running(21, 1);
        MetadataClient client = rig.client();
        for (int port = 2; port <= 4; port++) {
            Member broker =
                    new Member("b" + port, Role.BROKER, "a", "brokers", new Address("m0", port), "", 1, Liveness.UP);
            rig.world.await(client.commit(new MemberCommand.Join(broker, 0)));
        }
        SimDisk old = rig.nodes[0].disk().copy();
        rig.write(client, 0, 5);
        rig.start(0, old);
        rig.testifyAs("b2", "b3");
        assertWaits(rig, 0, "b4 to confirm");
    }
}
