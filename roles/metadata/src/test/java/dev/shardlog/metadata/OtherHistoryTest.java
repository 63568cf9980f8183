package dev.shardlog.metadata;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.shardlog.cluster.ClusterState;
import dev.shardlog.cluster.Command;
import dev.shardlog.cluster.EraCommand;
import dev.shardlog.cluster.Eras;
import dev.shardlog.cluster.Release;
import dev.shardlog.cluster.Seen;
import dev.shardlog.cluster.Testimony;
import dev.shardlog.cluster.client.MetadataClient;
import dev.shardlog.cluster.client.SeenVersion;
import dev.shardlog.cluster.feed.MetadataProtocol.FollowCommands;
import dev.shardlog.runtime.Address;
import dev.shardlog.runtime.Bytes;
import dev.shardlog.testkit.SimDisk;
import dev.shardlog.testkit.SimNode;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What a node that runs, or a member, does when it meets metadata of another history. */
final class OtherHistoryTest {
    private static MetadataClient node(Rig rig, String name, Seen seen) {
        MetadataClient client = rig.client(rig.world.start(name));
        client.testifyAs(name, seen);
        return client;
    }

    private static SimDisk recoveredFrom(Rig rig, ClusterState state, long version) throws IOException {
        ClusterState jumped = state;
        while (jumped.version() < version) {
            jumped = jumped.apply(Command.Put.NOTHING);
        }
        SimDisk disk = rig.emptyDisk();
        MemberStore.write(disk, new Image(9, new Image.Snapshot(1, 9, Eras.recovered(jumped, 77)), List.of()));
        return disk;
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 4, 5, 6, 40})
    void aLeaderOfAnotherHistoryConfirmsNoRead(int commands) {
        Rig rig = Rig.running(1, 1);
        MetadataClient client = rig.client();
        rig.write(client, 0, 1);
        SimDisk old = rig.nodes[0].disk().copy();
        rig.write(client, 1, 6);
        ClusterState latest = client.state();
        rig.start(0, old);
        rig.settle();
        rig.write(rig.client(), 100, 100 + commands);

        assertThatThrownBy(() -> rig.world.await(client.sync()))
                .hasMessageContaining("lacks commands that this node has seen");
        assertThat(client.state()).isEqualTo(latest);
    }

    @Test
    void aNodeThatOnlyPollsAFollowerStopsTheStore() {
        Rig rig = Rig.running(2, 3);
        MetadataClient client = rig.client();
        rig.write(client, 0, 3);
        SimNode node = rig.world.start("n1");
        Address follower = rig.addresses.get(rig.follower(1));
        FollowCommands poll = new FollowCommands(
                50, new Testimony("n1", new Seen(50, client.seen().era())));
        node.every(
                Duration.ofMillis(300), () -> node.detach(node.network().call(follower, poll, Duration.ofSeconds(1))));
        rig.runMillis(3000);

        assertThatThrownBy(() -> rig.write(client, 3, 4)).hasMessageContaining("seen by n1");
        assertThatThrownBy(() -> rig.world.await(client.sync())).hasMessageContaining("timed out");
    }

    @Test
    void aNodeThatWasAwayForSeveralLeadersStopsNothing() {
        Rig rig = Rig.running(3, 3);
        MetadataClient client = rig.client();
        List<Seen> points = new ArrayList<>();
        for (int leader = 0; leader < 4; leader++) {
            rig.write(client, leader, leader + 1);
            points.add(client.seen());
            rig.restart(rig.leader());
            rig.settle();
        }
        assertThat(points).extracting(Seen::era).doesNotHaveDuplicates();

        for (Seen seen : points) {
            rig.world.await(client.testify(new Testimony("n", seen)));
            assertThat(rig.world
                            .await(node(rig, "n" + seen.version(), seen).sync())
                            .fences())
                    .hasSize(4);
        }
    }

    @Test
    void aLeaderOfAnOldHistoryDoesNotReplaceTheOnlyRightDisk() throws IOException {
        Rig rig = Rig.running(4, 3);
        List<SimDisk> old =
                rig.all().mapToObj(member -> rig.nodes[member].disk().copy()).toList();
        MetadataClient client = rig.client();
        rig.write(client, 0, 5);
        rig.settle();
        SimDisk right = rig.nodes[0].disk().copy();
        rig.all().forEach(member -> rig.nodes[member].kill());
        rig.all().forEach(member -> rig.start(member, old.get(member)));
        rig.settle();
        rig.nodes[0].kill();
        rig.settle();

        rig.start(0, right);
        rig.members[0].hear(new Testimony("m0", client.seen()));
        rig.runMillis(3000);

        assertThat(MemberStore.read(right, Release.CURRENT).image().latest().fences())
                .hasSize(5);
    }

    @Test
    void recoveredMetadataIsTakenByNodesOfTheLostHistoryWhichThenRefuseThat() throws IOException {
        Rig rig = Rig.running(5, 1);
        ClusterState old = rig.members[0].state();
        SimNode running = rig.world.start("running");
        List<Throwable> stops = new ArrayList<>();
        running.onFatal(stops::add);
        MetadataClient lost = rig.client(running);
        rig.write(lost, 0, 5);
        SimDisk lostDisk = rig.nodes[0].disk().copy();

        rig.start(0, recoveredFrom(rig, old, 100));
        rig.settle();
        MetadataClient restarted = node(rig, "restarted", lost.seen());
        assertThat(rig.world.await(restarted.sync()).version()).isEqualTo(100);
        rig.runMillis(2000);
        assertThat(stops).singleElement().asString().contains("recovered while this node ran");

        rig.start(0, lostDisk);
        rig.runMillis(3000);
        assertThat(rig.waitingFor(0)).contains("seen by restarted");
    }

    @Test
    void theVersionThatAnEarlierReleaseStoredIsOfEraZero() throws IOException {
        SimDisk disk = new Rig(6, 1).emptyDisk();
        disk.replace(
                SeenVersion.FILE,
                Bytes.stamp(ByteBuffer.allocate(20)
                        .putInt(0)
                        .putLong(42)
                        .putLong(-7)
                        .array()));

        assertThat(SeenVersion.read(disk)).isEqualTo(new Seen(42, 0));
    }

    @Test
    void onlyTheLatestErasAreKeptAndOlderVersionsAreAccepted() {
        ClusterState state = ClusterState.UNCREATED.apply(Rig.CREATE);
        for (long era = 2; era <= 1100; era++) {
            state = state.apply(new EraCommand.InEra(era, Command.Put.NOTHING));
        }

        assertThat(Eras.includes(state, new Seen(76, -1))).isTrue();
        assertThat(Eras.includes(state, new Seen(77, -1))).isFalse();
        assertThat(Eras.includes(state, new Seen(77, 77))).isTrue();
        assertThat(Eras.includes(state, new Seen(78, 77))).isFalse();
        assertThat(Eras.includes(state, new Seen(1101, 1100))).isFalse();
    }
}
