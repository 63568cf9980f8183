package dev.shardlog.metadata;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.shardlog.cluster.Member;
import dev.shardlog.cluster.MemberCommand;
import dev.shardlog.cluster.Role;
import dev.shardlog.cluster.client.Membership;
import dev.shardlog.cluster.client.MetadataClient;
import dev.shardlog.loglet.Registry.Liveness;
import dev.shardlog.runtime.Condition;
import dev.shardlog.runtime.Reach;
import dev.shardlog.testkit.SimNode;
import dev.shardlog.testkit.World;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

final class MembershipTest {
    private final Rig rig = Rig.running(1, 3);
    private final MetadataClient observer = rig.client();
    private final List<SimNode> nodes = new ArrayList<>();
    private final List<Membership> writers =
            IntStream.range(0, 6).mapToObj(this::start).toList();

    private Membership start(int number) {
        return start(number, "a");
    }

    private Membership start(int number, String zone) {
        SimNode node = rig.world.start("w" + number);
        nodes.add(node);
        return new Membership(
                node,
                rig.client(node),
                new Member(node.name(), Role.WRITER, zone, "", node.address(), "", 0, Liveness.UP));
    }

    private Member listed(int number) {
        return requireNonNull(observer.state().members().get("w" + number));
    }

    private long warmUp() {
        rig.runMillis(6000);
        assertThat(observer.state().members().values()).hasSize(6).allMatch(Member::up);
        return observer.state().version();
    }

    private int ownerOfShardZero() {
        return Integer.parseInt(observer.state().shard(0).owner().substring(1));
    }

    @Test
    void aSilentWriterIsDownWithinHalfASecondAndUpWhenItSpeaks() {
        warmUp();
        int owner = ownerOfShardZero();
        nodes.get(owner).pause();
        rig.runMillis(290);
        assertThat(listed(owner).up()).isTrue();
        rig.runMillis(160);
        assertThat(listed(owner).liveness()).isEqualTo(Liveness.DOWN);
        assertThat(observer.state().shards()).noneMatch(shard -> shard.owner().equals("w" + owner));

        nodes.get(owner).resume();
        rig.runMillis(50);
        assertThat(listed(owner).up()).isTrue();
        assertThat(listed(owner).incarnation()).isEqualTo(writers.get(owner).incarnation());
    }

    @Test
    void aNodeWhosePortRefusesIsDownAtOnceButAPausedOneIsNot() {
        rig.world.wires().refuseCallsToTheDead();
        warmUp();
        nodes.get(0).kill();
        nodes.get(1).pause();
        rig.runMillis(250);
        assertThat(listed(0).liveness()).isEqualTo(Liveness.DOWN);
        assertThat(listed(1).up()).isTrue();
    }

    @Test
    void aNodeThatRunsBehindAPortThatRefusesIsMisjudgedOnlyOnce() {
        rig.world.wires().refuseCallsToTheDead();
        SimNode wall = rig.world.start("wall");
        wall.kill();
        SimNode node = rig.world.start("walled");
        new Membership(
                node, rig.client(node), new Member("walled", Role.WRITER, "a", "", wall.address(), "", 0, Liveness.UP));
        rig.runMillis(6000);
        long version = observer.state().version();
        for (int hiccup = 0; hiccup < 5; hiccup++) {
            node.pause();
            rig.runMillis(400);
            node.resume();
            rig.runMillis(1000);
        }
        assertThat(observer.state().version()).as("down and up").isEqualTo(version + 2);
    }

    @Test
    void heartbeatsCarryConditionsAndStayOutOfTheLog() {
        long version = warmUp();
        Condition condition = new Condition("", Map.of("stored_bytes", 1L << 40));
        writers.getFirst().report(condition);
        rig.runMillis(5000);
        assertThat(rig.world.await(observer.conditions()))
                .hasSize(6)
                .containsEntry("w0", condition.with(Map.of(Condition.FIT, 1L), List.of()))
                .containsEntry("w1", Condition.STARTING.with(Map.of(Condition.FIT, 1L), List.of()));
        assertThat(observer.state().version()).isEqualTo(version);
    }

    @ParameterizedTest
    @ValueSource(ints = {300, 550, 800, 5000})
    void aPausedLeaderGetsNobodyJudged(int millis) {
        long version = warmUp();
        SimNode leader = rig.nodes[rig.leader()];
        leader.pause();
        rig.runMillis(millis);
        leader.resume();
        rig.runMillis(5000);
        assertThat(observer.state().version()).isEqualTo(version);
    }

    @Test
    void aWriterWhoseHeartbeatsHaveBeenLateGetsLongerForAWhile() {
        long version = warmUp();
        for (int millis : new int[] {250, 550}) {
            nodes.getFirst().pause();
            rig.runMillis(millis);
            nodes.getFirst().resume();
            rig.runMillis(1000);
        }
        assertThat(observer.state().version()).isEqualTo(version);

        rig.runMillis(10_000);
        nodes.getFirst().pause();
        rig.runMillis(450);
        assertThat(listed(0).up()).isFalse();
    }

    @Test
    void nodesThatReachOnlyAFollowerStayUpAndCanCommit() {
        long version = warmUp();
        List<String> cutOff = List.of("m" + rig.leader(), "m" + rig.follower(1));
        rig.world
                .wires()
                .drop(message -> (cutOff.contains(message.from())
                                && message.to().startsWith("w"))
                        || (cutOff.contains(message.to()) && message.from().startsWith("w")));
        Condition condition = new Condition("", Map.of("stored_bytes", 7L));
        writers.getFirst().report(condition);
        rig.runMillis(5000);
        assertThat(observer.state().version()).isEqualTo(version);
        assertThat(rig.world.await(observer.conditions()))
                .containsEntry(
                        "w0",
                        condition.with(
                                Map.of(Condition.FIT, 0L), List.of("the metadata leader cannot call it: no answer")));

        MetadataClient client = rig.client(rig.world.start("w-other"));
        rig.write(client, 0, 3);
        assertThat(rig.world.await(client.sync()).fences()).hasSize(3);
    }

    /** Its old connections still work, so nothing else shows that no client can make a new one. */
    @Test
    void aWriterWhoseCertificateHasEndedLosesItsShards() {
        warmUp();
        Reach reach = new Reach(Map.of("brokers", new Reach.Contact(0, 10_000)), List.of(), List.of(), false);
        Condition sound = new Condition("", Map.of(), List.of(), List.of(), List.of(), reach);
        writers.forEach(writer -> writer.report(sound));
        rig.runMillis(1000);
        int owner = ownerOfShardZero();

        writers.get(owner).report(sound.with(Map.of(Condition.CERTIFICATE_ENDED, 1L), List.of()));
        rig.runMillis(500);
        assertThat(listed(owner).up()).isTrue();
        assertThat(observer.state().shards()).noneMatch(shard -> shard.owner().equals("w" + owner));
    }

    @Test
    void aNodeThatIsHeardButHearsNothingIsDown() {
        warmUp();
        rig.world.wires().drop(message -> message.to().equals("w0"));
        rig.runMillis(750);
        assertThat(listed(0).up()).isFalse();
        long version = observer.state().version();
        rig.runMillis(5000);
        assertThat(observer.state().version()).as("it stays down").isEqualTo(version);
    }

    @Test
    void manySilentAtOnceGetLonger() {
        long version = warmUp();
        nodes.subList(0, 4).forEach(SimNode::pause);
        rig.runMillis(2000);
        assertThat(observer.state().version()).isEqualTo(version);
        rig.runMillis(1000);
        assertThat(observer.state().members().values()).filteredOn(Member::up).hasSize(2);
    }

    @Test
    void aWholeZoneThatIsSilentAloneGetsNoLonger() {
        IntStream.range(6, 12).forEach(number -> start(number, "b"));
        rig.runMillis(6000);
        nodes.subList(0, 6).forEach(SimNode::pause);
        rig.runMillis(850);
        assertThat(observer.state().members().values())
                .filteredOn(Member::up)
                .hasSize(6)
                .allMatch(member -> member.zone().equals("b"));
    }

    @Test
    void aNodeThatHasJustJoinedGetsLonger() {
        rig.runMillis(500);
        nodes.getFirst().pause();
        rig.runMillis(2000);
        assertThat(listed(0).up()).isTrue();
        rig.runMillis(1000);
        assertThat(listed(0).up()).isFalse();
    }

    @Test
    void aNodeThatDiesWithTheLeaderIsJudgedByTheNext() {
        warmUp();
        nodes.getFirst().kill();
        rig.nodes[rig.leader()].kill();
        rig.runMillis(700);
        assertThat(observer.state().members().values())
                .filteredOn(member -> !member.up())
                .containsExactly(listed(0));
    }

    @Test
    void aRestartARenewalAndALossEachJoinAsANewRun() {
        warmUp();
        List<Long> before = writers.stream().map(Membership::incarnation).toList();
        nodes.getFirst().kill();
        List<Membership> runs = List.of(start(0), writers.get(1), writers.get(2));
        writers.get(1).renew();
        rig.world.await(observer.commit(new MemberCommand.Judge("w2", before.get(2), Liveness.LOST)));
        rig.runMillis(500);

        for (int number = 0; number < 3; number++) {
            assertThat(listed(number).incarnation())
                    .isEqualTo(runs.get(number).incarnation())
                    .isNotIn(before);
            assertThat(listed(number).up()).isTrue();
        }
    }

    @Test
    void aNodeTakesItsNameBackFromAnotherRun() {
        warmUp();
        long displaced = listed(0).incarnation();
        rig.world.await(observer.commit(new MemberCommand.Join(listed(0).with(42, Liveness.UP), displaced)));
        rig.runMillis(500);
        assertThat(listed(0).incarnation())
                .isEqualTo(writers.getFirst().incarnation())
                .isNotIn(displaced, 42L);
    }

    private Membership start(String host, Member as) {
        SimNode node = rig.world.start(host);
        return new Membership(node, rig.client(node), as);
    }

    private static Member broker(String name, String host, String backend) {
        return new Member(name, Role.BROKER, "a", backend, World.addressOf(host), "", 1, Liveness.UP);
    }

    @ParameterizedTest
    @ValueSource(strings = {"twin", "w0"})
    void twoNodesOfOneNameDoNotKeepReplacingEachOther(String claimedHost) {
        warmUp();
        start("twin", new Member("w0", Role.WRITER, "a", "", World.addressOf(claimedHost), "", 0, Liveness.UP));
        rig.runMillis(3000);
        Member settled = listed(0);
        rig.runMillis(5000);
        assertThat(listed(0)).isEqualTo(settled);
        assertThat(settled.address()).isEqualTo(World.addressOf("w0"));
    }

    @Test
    void aNameOrAnAddressChangesHandsOnlyOnceItsUserIsDown() {
        warmUp();
        start("moved", new Member("w0", Role.WRITER, "a", "", World.addressOf("moved"), "", 0, Liveness.UP));
        start("heir", broker("heir", "w1", "brokers"));
        rig.runMillis(3000);
        assertThat(listed(0).address()).isEqualTo(World.addressOf("w0"));
        assertThat(observer.state().members()).doesNotContainKey("heir");

        nodes.subList(0, 2).forEach(SimNode::kill);
        rig.runMillis(3000);
        assertThat(listed(0).address()).isEqualTo(World.addressOf("moved"));
        assertThat(observer.state().members()).containsKey("heir");
    }

    @Test
    void aNameKeepsItsRoleAndItsBackend() {
        warmUp();
        rig.world.await(observer.commit(new MemberCommand.Join(broker("b", "b", "brokers"), 0)));
        Member elsewhere = broker("b", "b", "east").with(2, Liveness.UP);
        assertThatThrownBy(() -> rig.world.await(observer.commit(new MemberCommand.Join(elsewhere, 1))))
                .hasMessageContaining("belongs to backend 'brokers'");
        assertThatThrownBy(() -> rig.world.await(observer.commit(new MemberCommand.Join(
                        broker("w0", "w0", "brokers"), listed(0).incarnation()))))
                .hasMessageContaining("has the role writer");
    }

    @Test
    void aNodeWhoseNameWasRemovedIsToldThatItCanNeverJoin() {
        warmUp();
        nodes.get(5).kill();
        rig.world.await(observer.commit(new MemberCommand.Dismiss("w5")));
        rig.world.await(observer.commit(new MemberCommand.Judge("w5", listed(5).incarnation(), Liveness.LOST)));
        List<String> told = new ArrayList<>();
        start(5).whenBarred(failure -> told.add(failure.getMessage()));
        rig.runMillis(1000);
        assertThat(told).contains("w5 was removed from the cluster; a new node needs a new name");
    }
}
