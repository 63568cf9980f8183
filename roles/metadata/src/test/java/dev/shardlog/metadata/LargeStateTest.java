package dev.shardlog.metadata;

import static org.assertj.core.api.Assertions.assertThat;

import dev.shardlog.cluster.ChainCommand;
import dev.shardlog.cluster.ClusterState;
import dev.shardlog.cluster.Command;
import dev.shardlog.cluster.ConsumerCommand;
import dev.shardlog.cluster.Member;
import dev.shardlog.cluster.MemberCommand;
import dev.shardlog.cluster.OrderCommand;
import dev.shardlog.cluster.Role;
import dev.shardlog.cluster.Settings;
import dev.shardlog.cluster.client.MetadataClient;
import dev.shardlog.cluster.feed.MetadataProtocol.FetchState;
import dev.shardlog.cluster.feed.MetadataProtocol.FollowCommands;
import dev.shardlog.cluster.feed.Transfers;
import dev.shardlog.cluster.feed.Transfers.Piece;
import dev.shardlog.host.FolderDisk;
import dev.shardlog.log.Link;
import dev.shardlog.log.Segment;
import dev.shardlog.loglet.Placement;
import dev.shardlog.loglet.Registry.Liveness;
import dev.shardlog.loglet.SegmentId;
import dev.shardlog.runtime.Address;
import dev.shardlog.runtime.Disk;
import dev.shardlog.runtime.Network;
import dev.shardlog.runtime.Request;
import dev.shardlog.runtime.Wire;
import dev.shardlog.testkit.SimDisk;
import dev.shardlog.testkit.SimNode;
import dev.shardlog.testkit.Wires;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A stalled consumer keeps every segment, and 2.7 million of them pass the largest message. */
@Tag("slow")
final class LargeStateTest {
    private static final int SHARDS = 4096;
    private static final int ROLLS = 680;

    private static ClusterState withLongChains() {
        ClusterState state = ClusterState.UNCREATED
                .apply(new Command.Create(
                        new Settings("c", SHARDS, 0, 10_000, new TreeMap<>()), Rig.CREATE.backends(), "objects"))
                .apply(new MemberCommand.Join(
                        new Member("w1", Role.WRITER, "", "", new Address("w1", 1), "", 1, Liveness.UP), 0))
                .apply(new ConsumerCommand.Subscribe("stalled"));
        Placement place = new Placement(List.of(new Placement.Holder("object-log-1", 1)));
        Segment.End end = new Segment.End(2, 0, 200);
        for (int number = 0; number < ROLLS; number++) {
            List<Link> links = new ArrayList<>();
            for (int shard = 0; shard < SHARDS; shard++) {
                SegmentId last = number == 0 ? null : new SegmentId(shard, 1, number - 1);
                links.add(new Link(last, end, Segment.open(new SegmentId(shard, 1, number), "objects", place, number)));
            }
            state = state.apply(new ChainCommand.Extend(links, List.of()));
        }
        return state;
    }

    @Test
    void aMemberStartsFromItsFileAndANodeGetsTheState(@TempDir Path folder) throws IOException {
        Rig rig = new Rig(1, 1);
        Disk disk = new FolderDisk(folder);
        MemberStore.write(disk, new Image(2, new Image.Snapshot(ROLLS, 2, withLongChains()), List.of()));
        assertThat(Files.size(folder.resolve(MemberStore.FILE))).isGreaterThan(Network.MAX_MESSAGE_BYTES);
        SimNode node = rig.world.start("m0");
        MetadataMember member =
                new MetadataMember(node, node.network(), disk, node.address(), rig.addresses, MetadataTuning.DEFAULT);
        rig.testifyAs("w1");
        MetadataClient client = rig.client();
        rig.world.runUntil(
                Duration.ofSeconds(45),
                "a starting node to have the state",
                () -> client.state().isCreated());
        assertThat(client.state().shards())
                .hasSize(SHARDS)
                .allMatch(shard -> shard.chain().segments().size() == ROLLS);
        assertThat(client.state().shards().equals(member.state().shards())).isTrue();
    }

    /** A refusal of any of these would leave the shards without a writer for good. */
    @Test
    void aChangeToEveryShardFitsInAPatchWithTheLongestNamesAndManyReplicas() {
        NavigableMap<String, Role> indexers = new TreeMap<>();
        IntStream.range(0, 20).forEach(number -> indexers.put(longName(number), Role.INDEXER));
        Rig rig = new Rig(1, 1);
        SimDisk disk = rig.emptyDisk();
        MetadataMember.create(
                disk, new Command.Create(new Settings("c", SHARDS, 20, 0, indexers), Rig.CREATE.backends(), "brokers"));
        rig.start(0, disk);
        rig.testifyAs(longName(0));
        rig.settle();
        MetadataClient client = rig.client();
        ClusterState state = rig.world.await(client.commit(new MemberCommand.Join(
                new Member(longName(20), Role.WRITER, "", "", new Address("w1", 1), "", 1, Liveness.UP), 0)));
        rig.world.await(client.commit(new OrderCommand.Switch(0, "objects", state.shardNumbers())));
        for (int number = 0; number < 2; number++) {
            Placement place = new Placement(IntStream.range(3 * number, 3 * number + 3)
                    .mapToObj(holder -> new Placement.Holder(longName(30 + holder), Long.MAX_VALUE))
                    .toList());
            List<Link> links = new ArrayList<>();
            for (int shard = 0; shard < SHARDS; shard++) {
                links.add(new Link(
                        number == 0 ? null : new SegmentId(shard, 1, 0),
                        new Segment.End(2, 0, 200),
                        Segment.open(new SegmentId(shard, 1, number), "brokers", place, number)));
            }
            state = rig.world.await(client.commit(new ChainCommand.Extend(links, List.of())));
        }
        assertThat(state.shards()).allMatch(shard -> shard.chain().segments().size() == 2);
    }

    private static String longName(int number) {
        return "%064d".formatted(number);
    }

    @Test
    void noAnswerHoldsMoreThanAPieceOnTheWayToANodeALaggardOrAnEmptyMember() {
        Rig rig = Rig.running(2, 3, new MetadataTuning(16, 64, 2048));
        List<Integer> sizes = new ArrayList<>();
        MetadataClient client = rig.client();
        Wires.Rule cutOff = rig.world.wires().isolate("m" + rig.follower(1));
        for (int key = 0; key < 60; key++) {
            rig.world.await(
                    client.commit(new Command.Put(Map.of(), Map.of("k" + key, new byte[100 << 10]), List.of())));
        }
        cutOff.lift();
        rig.settle();
        rig.start(rig.follower(2), rig.emptyDisk());
        rig.settle();
        assertThat(rig.members).allMatch(member -> member.state().equals(client.state()));

        SimNode probe = rig.world.start("probe");
        Address leader = rig.addresses.get(rig.leader());
        Duration limit = Duration.ofSeconds(1);
        for (Request<Piece> request : List.<Request<Piece>>of(new FetchState(0), new Gate.HandOver(true))) {
            Transfers.Source source = each -> probe.network().call(leader, each, limit);
            rig.world.await(source.ask(request)
                    .thenCompose(first -> Transfers.fetch(source, first, piece -> sizes.add(piece.length))));
        }
        sizes.add(Wire.encode(rig.world.await(probe.network().call(leader, new FollowCommands(0, null), limit)))
                .length);
        assertThat(sizes).hasSizeGreaterThan(50).allMatch(size -> size < 2 * Transfers.PIECE_BYTES);
        assertThat(rig.world.await(rig.client().sync())).isEqualTo(client.state());
    }
}
