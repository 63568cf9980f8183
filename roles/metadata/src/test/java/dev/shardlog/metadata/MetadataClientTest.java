package dev.shardlog.metadata;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.shardlog.cluster.ChainCommand;
import dev.shardlog.cluster.ClusterState;
import dev.shardlog.cluster.Command;
import dev.shardlog.cluster.ConsumerCommand;
import dev.shardlog.cluster.MemberCommand;
import dev.shardlog.cluster.OrderCommand;
import dev.shardlog.cluster.client.MetadataClient;
import dev.shardlog.cluster.feed.MetadataProtocol;
import dev.shardlog.cluster.feed.MetadataProtocol.CommitCommand;
import dev.shardlog.cluster.feed.MetadataProtocol.FetchState;
import dev.shardlog.cluster.feed.MetadataProtocol.FollowCommands;
import dev.shardlog.cluster.feed.MetadataProtocol.SyncState;
import dev.shardlog.log.Link;
import dev.shardlog.log.Segment;
import dev.shardlog.loglet.Placement;
import dev.shardlog.loglet.SegmentId;
import dev.shardlog.metadata.RaftTransport.RaftCall;
import dev.shardlog.runtime.Failure;
import dev.shardlog.runtime.Futures;
import dev.shardlog.runtime.Wire;
import dev.shardlog.testkit.SimNode;
import dev.shardlog.testkit.Wires;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

final class MetadataClientTest {
    private final Rig rig = Rig.running(1, 3);
    private final Wires wires = rig.world.wires();
    private final SimNode node = rig.world.start("node");
    private final MetadataClient client = rig.client(node);

    private long millisFor(Supplier<CompletableFuture<?>> call) {
        long startNs = rig.world.nowNs();
        rig.world.await(call.get());
        return (rig.world.nowNs() - startNs) / 1_000_000;
    }

    /** Counts the requests of a type, and lets them pass. */
    private List<Wires.Message> record(Class<?> type) {
        List<Wires.Message> seen = new ArrayList<>();
        wires.drop(message -> type.isInstance(message.request()) && !message.answer() && !seen.add(message));
        return seen;
    }

    private static Command.Put put(String key, int bytes) {
        return new Command.Put(Map.of(key, 0L), Map.of(key, new byte[bytes]), List.of());
    }

    @Test
    void commitAndSyncAreOneRoundTripEvenWithoutTheFeed() {
        wires.drop(message -> message.request() instanceof FollowCommands);
        rig.write(client, 0, 1);
        MetadataClient other = rig.client();
        rig.write(other, 1, 4);
        List<Wires.Message> syncs = record(SyncState.class);
        List<Wires.Message> fetches = record(FetchState.class);

        List<CompletableFuture<ClusterState>> calls =
                Stream.generate(client::sync).limit(100).toList();
        assertThat(rig.world.await(Futures.all(calls)))
                .allMatch(state -> state.fences().size() == 4);
        assertThat(syncs).hasSize(1);
        assertThat(fetches).isEmpty();
    }

    @Test
    void aSyncNeverJoinsARoundThatBeganBeforeIt() {
        wires.drop(message -> message.request() instanceof FollowCommands);
        rig.write(client, 0, 1);
        Wires.Rule held = wires.hold(message -> message.request() instanceof SyncState
                && message.answer()
                && message.to().equals("node"));
        CompletableFuture<ClusterState> early = client.sync();
        rig.world.runUntil(Duration.ofSeconds(1), "the first answer", () -> held.hits() == 1);
        rig.write(rig.client(), 1, 2);

        CompletableFuture<ClusterState> late = client.sync();
        assertThat(early).isNotDone();
        held.lift();
        assertThat(rig.world.await(late).fences()).contains(1L);
    }

    @Test
    void aPausedLeaderCostsAboutASecondAndAPausedFollowerNothing() {
        rig.write(client, 0, 1);
        SimNode follower = rig.nodes[rig.follower(1)];
        follower.pause();
        assertThat(millisFor(client::sync)).isLessThan(5);
        assertThat(millisFor(rig.client()::sync)).isLessThan(150);
        follower.resume();

        rig.nodes[rig.leader()].pause();
        assertThat(millisFor(() -> client.commit(new MemberCommand.Fence(1)))).isLessThan(1200);
        assertThat(millisFor(client::sync)).isLessThan(5);
    }

    @Test
    void followersOutliveReadsThatTheyHadTakenForALeaderThatIsGone() {
        node.every(
                Duration.ofNanos(300_000),
                () -> rig.addresses.forEach(member -> node.detach(node.network()
                        .call(member, new SyncState(MetadataProtocol.VERSION_ONLY), Duration.ofSeconds(1)))));
        for (int round = 0; round < 5; round++) {
            rig.runMillis(200);
            SimNode leader = rig.nodes[rig.leader()];
            leader.pause();
            rig.write(client, round, round + 1);
            leader.resume();
        }
        assertThat(rig.written()).isEqualTo(5);
    }

    @Test
    void theFeedOutlastsAPauseOfAnyMember() {
        for (int member = 0; member < 3; member++) {
            rig.nodes[member].pause();
            rig.write(rig.client(), member, member + 1);
            long written = member;
            rig.world.runUntil(
                    Duration.ofMillis(700),
                    "the feed",
                    () -> client.state().fences().contains(written));
            rig.nodes[member].resume();
            rig.settle();
        }
    }

    @Test
    void lostAppendsAreResentWithinAFifthOfASecond() {
        rig.write(client, 0, 1);
        Wires.Rule lost = wires.drop(message -> message.request() instanceof RaftCall);
        rig.world.after(Duration.ofMillis(5), lost::lift);
        assertThat(millisFor(() -> client.commit(new MemberCommand.Fence(1)))).isBetween(50L, 200L);
        assertThat(lost.hits()).isPositive();
    }

    @Test
    void aStallOfTheWholeMachineElectsNobody() {
        List<Wires.Message> calls = record(RaftCall.class);
        rig.all().forEach(member -> rig.nodes[member].pause());
        rig.runMillis(5000);
        rig.all().forEach(member -> rig.nodes[member].resume());
        rig.runMillis(2000);
        assertThat(calls)
                .isNotEmpty()
                .allMatch(call -> ((RaftCall) call.request()).message() instanceof PeerMessage.AppendEntries);
    }

    @Test
    void nodesThatAreFarBehindGetTheWholeState() {
        int behind = rig.follower(1);
        Wires.Rule cutOff = wires.isolate("m" + behind);
        List<Wires.Message> fetches = record(FetchState.class);
        List<Wires.Message> calls = record(RaftCall.class);
        node.pause();
        rig.write(rig.client(), 0, 100);
        node.resume();
        cutOff.lift();
        rig.settle();

        assertThat(rig.world.await(client.sync())).isEqualTo(rig.members[behind].state());
        assertThat(fetches).filteredOn(fetch -> fetch.from().equals("node")).hasSize(1);
        assertThat(calls).anyMatch(call -> ((RaftCall) call.request()).message() instanceof PeerMessage.OfferSnapshot);
        assertThat(rig.nodes[rig.leader()].disk().usedBytes())
                .as("the file was rewritten")
                .isLessThan(8000);
    }

    @Test
    void aStateOfFiftyMegabytesReachesAWipedMemberAndANewClient() {
        for (int key = 0; key < 17; key++) {
            rig.world.await(client.commit(put("big" + key, 3 << 20)));
        }
        rig.start(rig.follower(1), rig.emptyDisk());
        rig.settle();
        assertThat(Rig.valuesPut(rig.world.await(rig.client().sync()))).hasSize(17);
    }

    @Test
    void aRefusalChangesNoVersionAndShowsWhatItLostTo() {
        wires.drop(message -> message.request() instanceof FollowCommands);
        long version = rig.world.await(rig.client().commit(put("key", 1))).version();
        assertThatThrownBy(() -> rig.world.await(client.commit(put("key", 2)))).hasMessage("'key' has changed");
        assertThat(client.state().values()).containsKey("key");
        assertThatThrownBy(() -> rig.world.await(client.commit(put("huge", 5 << 20))))
                .hasMessageContaining("passes the limit");
        assertThat(rig.world.await(client.sync()).version()).isEqualTo(version);
    }

    @Test
    void aCommandThatThrowsIsRefused() {
        wires.skipEncoding();
        Command broken = new ConsumerCommand.Pass("reader", 2, new HashMap<>() {
            @Override
            public Long getOrDefault(Object shard, Long absent) {
                throw new ArithmeticException("a bug");
            }
        });
        assertThat(rig.world
                        .await(client.commit(new ConsumerCommand.Subscribe("reader")))
                        .version())
                .isEqualTo(2);
        assertThatThrownBy(() -> rig.world.await(client.commit(broken)))
                .hasMessageContaining("a Pass command cannot be applied");
        rig.settle();
        assertThat(rig.world.await(client.sync()).version()).isEqualTo(2);
    }

    @Test
    void aFailedFsyncStopsTheMember() {
        List<Throwable> fatal = new ArrayList<>();
        SimNode leader = rig.nodes[rig.leader()];
        leader.onFatal(fatal::add);
        leader.disk().failNextSync();
        rig.write(client, 0, 3);
        assertThat(fatal).singleElement().isInstanceOf(IOException.class);
        assertThat(rig.written()).isEqualTo(3);
    }

    @Test
    void anExceptionInsideTheLibraryStopsTheMember() {
        List<Throwable> fatal = new ArrayList<>();
        int follower = rig.follower(1);
        rig.nodes[follower].onFatal(fatal::add);
        rig.runMillis(500); // The follower catches up.
        Image.Tip tip = rig.survey(node, rig.addresses.get(follower)).tip();
        long leadersRun = rig.survey(node, rig.addresses.get(rig.leader())).run();
        PeerMessage gap = new PeerMessage.AppendEntries(
                tip.term(), tip, List.of(Wire.encode(new Image.Entry(9, tip.term(), Decision.NOTHING))), 0, 0, 0);
        node.detach(node.network()
                .call(
                        rig.addresses.get(follower),
                        new RaftCall(rig.addresses.get(rig.leader()), leadersRun, 0, rig.addresses.get(follower), gap),
                        Duration.ofSeconds(1)));
        rig.runMillis(10);
        assertThat(fatal).singleElement().isInstanceOf(IllegalArgumentException.class);
    }

    @Test
    void withoutAMajorityCallsFailInAboutTwoSeconds() {
        rig.write(client, 0, 1);
        assertThat(client.reachable()).isTrue();
        rig.nodes[rig.follower(1)].kill();
        rig.nodes[rig.follower(2)].kill();
        List<CompletableFuture<ClusterState>> calls = List.of(client.sync(), client.commit(new MemberCommand.Fence(1)));
        rig.runMillis(2200);
        assertThat(calls).allMatch(call -> Failure.of(call.exceptionNow()).isTransient());
        rig.runMillis(2000);
        assertThat(client.reachable()).isFalse();
    }

    @Test
    @Tag("trap-13")
    void aLinkWhoseReplyIsLostIsMadeOnce() {
        Segment first = Segment.open(new SegmentId(0, 0, 0), "brokers", new Placement(List.of()), 0);
        Wires.Rule lost = wires.drop(message -> message.request() instanceof CommitCommand && message.answer());
        CompletableFuture<ClusterState> linked = client.commit(
                new ChainCommand.Extend(List.of(new Link(null, new Segment.End(0, 0, 0), first)), List.of()));
        rig.world.runUntil(Duration.ofSeconds(2), "a resend to be answered", () -> lost.hits() >= 6);
        lost.lift();
        assertThat(rig.world.await(linked).shard(0).chain().segments()).containsExactly(first);
        assertThat(rig.world.await(client.sync()).version()).isEqualTo(2);
    }

    @Test
    @Tag("trap-47")
    void anOrderThatWakesAfterTheOperatorBackedOutIsRefused() {
        Wires.Rule asleep =
                wires.hold(message -> message.from().equals("node") && message.request() instanceof CommitCommand);
        assertThatThrownBy(() -> rig.world.await(client.commit(new OrderCommand.Switch(0, "objects", List.of(0)))))
                .hasMessageContaining("did not answer");
        ClusterState backedOut =
                rig.world.await(rig.client().commit(new OrderCommand.Switch(0, "brokers", List.of(0))));

        assertThat(asleep.hits()).isGreaterThanOrEqualTo(3);
        asleep.lift();
        rig.runMillis(100);
        assertThat(rig.world.await(client.sync())).isEqualTo(backedOut);
    }
}
