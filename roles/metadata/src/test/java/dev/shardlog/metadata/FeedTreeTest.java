package dev.shardlog.metadata;

import static org.assertj.core.api.Assertions.assertThat;

import dev.shardlog.cluster.ClusterState;
import dev.shardlog.cluster.Member;
import dev.shardlog.cluster.MemberCommand;
import dev.shardlog.cluster.Role;
import dev.shardlog.cluster.client.Membership;
import dev.shardlog.cluster.client.MetadataClient;
import dev.shardlog.cluster.feed.MetadataProtocol.Delta;
import dev.shardlog.cluster.feed.MetadataProtocol.Outcome;
import dev.shardlog.loglet.Registry.Liveness;
import dev.shardlog.runtime.Address;
import dev.shardlog.runtime.Futures;
import dev.shardlog.runtime.Network;
import dev.shardlog.runtime.Request;
import dev.shardlog.testkit.SimNode;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Clusters large enough that nodes relay the metadata's commands. Node 0 is the relay of nodes 16 to 31. */
@Tag("slow")
final class FeedTreeTest {
    private final Rig rig = Rig.running(1, 3, MetadataTuning.DEFAULT);
    private final List<SimNode> nodes = new ArrayList<>();
    private final List<MetadataClient> clients = new ArrayList<>();
    private final Map<String, Integer> commandsSentBy = new TreeMap<>();
    private long fences;

    /** Counts the commands in the answers that a node gets. */
    private final class Counting implements Network {
        private final Network network;

        Counting(Network network) {
            this.network = network;
        }

        @Override
        public <R> CompletableFuture<R> call(Address to, Request<R> request, Duration timeout, Consumer<R> parts) {
            return network.call(to, request, timeout, parts).thenApply(answer -> {
                if ((answer instanceof Outcome outcome ? outcome.delta() : answer) instanceof Delta delta) {
                    commandsSentBy.merge(to.host(), delta.patches().size(), Integer::sum);
                }
                return answer;
            });
        }

        @Override
        public <Q extends Request<R>, R> void serveInParts(Class<Q> type, Handler<Q, R> handler) {
            network.serveInParts(type, handler);
        }
    }

    private void growTo(int size) {
        while (nodes.size() < size) {
            SimNode node = rig.world.start("n" + (1000 + nodes.size()));
            MetadataClient client = new MetadataClient(node, new Counting(node.network()), rig.addresses);
            new Membership(
                    node,
                    client,
                    new Member(node.name(), Role.COORDINATOR, "a", "", node.address(), "", 0, Liveness.UP));
            nodes.add(node);
            clients.add(client);
        }
        rig.runMillis(3000);
    }

    /** Every node commits at once, as writers do in a switch, and reads. Returns how long that took. */
    private Duration commitEverywhere() {
        long startNs = rig.world.nowNs();
        List<CompletableFuture<ClusterState>> done = new ArrayList<>();
        for (MetadataClient client : clients) {
            done.add(client.commit(new MemberCommand.Fence(++fences)).thenCompose(committed -> client.sync()));
        }
        rig.world.await(Futures.all(done));
        rig.world.runUntil(Duration.ofSeconds(1), "every node to have every command", this::allHaveAll);
        return Duration.ofNanos(rig.world.nowNs() - startNs);
    }

    private boolean allHaveAll() {
        return clients.stream().allMatch(client -> client.state().fences().size() == fences);
    }

    private int mostSentByOneNode(int size) {
        growTo(size);
        commandsSentBy.clear();
        assertThat(commitEverywhere()).isLessThan(Duration.ofMillis(25));
        rig.runMillis(500);
        return Collections.max(commandsSentBy.values());
    }

    @Test
    void fourTimesTheNodesAndTheCommandsCostTheBusiestNodeAboutFourTimesAsMuch() {
        int small = mostSentByOneNode(75);
        int large = mostSentByOneNode(300);
        assertThat(large).isLessThan(5 * small).isLessThan(50 * 300);
    }

    @ParameterizedTest
    @ValueSource(strings = {"paused", "killed", "cut off from the members"})
    void aRelayThatFailsCostsItsNodesOneShortWait(String fault) {
        growTo(40);
        switch (fault) {
            case "paused" -> nodes.getFirst().pause();
            case "killed" -> nodes.getFirst().kill();
            default ->
                rig.world
                        .wires()
                        .drop(message ->
                                message.from().startsWith("m") && message.to().equals("n1000"));
        }
        clients.removeFirst();
        assertThat(commitEverywhere()).isLessThan(Duration.ofMillis(150));
        assertThat(commitEverywhere()).isLessThan(Duration.ofMillis(150));

        rig.write(rig.client(), fences + 1, ++fences + 1);
        rig.world.runUntil(Duration.ofMillis(150), "idle nodes to learn of it", this::allHaveAll);
        rig.runMillis(6000);
        assertThat(commitEverywhere()).isLessThan(Duration.ofMillis(25));
    }

    @Test
    void theReadsOfManyGatewaysAreSpreadOverTheMembersAndShareTheLeadersRounds() {
        growTo(80);
        Map<String, Integer> reads = new TreeMap<>();
        List<CompletableFuture<ClusterState>> done = new ArrayList<>();
        for (int gateway = 20; gateway < 80; gateway++) {
            SimNode loop = rig.world.start("gateway-" + gateway);
            MetadataClient client = new MetadataClient(loop, loop.network(), clients.get(gateway));
            for (int read = 0; read < 100; read++) {
                loop.schedule(
                        Duration.ofNanos(rig.world.random().nextLong(1_000_000_000, 2_000_000_000)),
                        () -> done.add(client.sync()));
            }
        }
        rig.runMillis(1000);
        rig.world.wires().drop(message -> {
            boolean amongMembers =
                    message.from().startsWith("m") && message.to().startsWith("m");
            if (!message.answer() && (amongMembers || message.from().startsWith("gateway"))) {
                reads.merge(amongMembers ? "among members" : message.to(), 1, Integer::sum);
            }
            return false;
        });
        rig.runMillis(1000);

        assertThat(rig.world.await(Futures.all(done))).hasSize(6000);
        assertThat(reads.remove("among members")).isLessThan(4000);
        assertThat(reads.values()).hasSize(3).allMatch(count -> count < 3000);
    }

    @Test
    void readsThatFollowOneAnotherWaitForNoGap() {
        growTo(3);
        SimNode loop = rig.world.start("gateway");
        MetadataClient client = new MetadataClient(loop, loop.network(), clients.getFirst());
        rig.runMillis(1000);
        long apartNs = 0;
        long inARowNs = 0;
        for (int read = 0; read < 100; read++) {
            rig.runMillis(10);
            long start = loop.nowNs();
            rig.world.await(client.sync());
            long between = loop.nowNs();
            rig.world.await(client.sync());
            apartNs += between - start;
            inARowNs += loop.nowNs() - between;
        }
        assertThat(inARowNs).isLessThan(apartNs * 5 / 4);
    }

    @Test
    void aReadThroughARelayOrASiblingIsNeverStale() {
        growTo(40);
        SimNode other = rig.world.start("second-loop");
        clients.add(new MetadataClient(other, other.network(), clients.get(20)));
        rig.world.wires().setChaos(0.02);
        int fresh = 0;
        for (int round = 0; round < 200; round++) {
            long version = rig.world
                    .await(clients.get(round % 41)
                            .commit(new MemberCommand.Fence(++fences))
                            .exceptionally(lost -> ClusterState.UNCREATED))
                    .version();
            List<CompletableFuture<Long>> reads = IntStream.of(3, 20, 39, 40)
                    .mapToObj(node ->
                            clients.get(node).sync().handle((state, lost) -> lost == null ? state.version() : -1))
                    .toList();
            for (long read : rig.world.await(Futures.all(reads))) {
                assertThat(read == -1 || read >= version).isTrue();
                fresh += read >= version ? 1 : 0;
            }
        }
        assertThat(fresh).isGreaterThan(700);
    }
}
