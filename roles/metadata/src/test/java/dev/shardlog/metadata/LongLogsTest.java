package dev.shardlog.metadata;

import static org.assertj.core.api.Assertions.assertThat;

import dev.shardlog.cluster.ClusterState;
import dev.shardlog.cluster.Command;
import dev.shardlog.cluster.MemberCommand;
import dev.shardlog.cluster.client.MetadataClient;
import dev.shardlog.cluster.feed.MetadataProtocol.CommitCommand;
import dev.shardlog.cluster.feed.MetadataProtocol.Outcome;
import dev.shardlog.cluster.feed.MetadataProtocol.Stamp;
import dev.shardlog.runtime.Address;
import dev.shardlog.testkit.SimNode;
import dev.shardlog.testkit.Wires;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Members that are 20 ms apart, and more commands than one round trip carries. */
final class LongLogsTest {
    private static final int BURST = 900;

    private final Rig rig = Rig.running(1, 3, MetadataTuning.DEFAULT);
    private final MetadataClient client = rig.client();
    private final SimNode sender = rig.world.start("sender");

    LongLogsTest() {
        rig.world
                .wires()
                .setExtraDelay(message ->
                        message.from().startsWith("m") && message.to().startsWith("m")
                                ? Duration.ofMillis(10)
                                : Duration.ZERO);
        rig.write(client, 0, 1);
    }

    @Test
    void aBurstTakesFewRoundTrips() {
        List<CompletableFuture<Outcome>> burst = burst(rig.leader(), 1, BURST);
        rig.runMillis(200);
        assertThat(burst).allMatch(call -> call.state() == CompletableFuture.State.SUCCESS);
    }

    /** The second length passes a snapshot. */
    @ParameterizedTest
    @ValueSource(ints = {BURST, 2 * BURST})
    void aNewLeaderSoonCommitsWithAFollowerThatIsFarBehind(int missed) {
        int leader = rig.leader();
        Wires.Rule cut = rig.world.wires().isolate("m" + rig.follower(1));
        burst(leader, 1, missed).forEach(rig.world::await);
        rig.runMillis(200);
        rig.nodes[leader].kill();
        cut.lift();

        assertThat(commitSoon().fences()).hasSize(missed + 2);
    }

    @Test
    void aNewLeaderSoonReplacesTheLongTailOfADeposedOne() {
        int deposed = rig.leader();
        Wires.Rule cut = rig.world
                .wires()
                .drop(message -> message.from().startsWith("m")
                        && message.to().startsWith("m")
                        && List.of(message.from(), message.to()).contains("m" + deposed));
        var _ = burst(deposed, 1, BURST);
        rig.runMillis(3000);
        int successor = rig.leader();
        burst(successor, 2, BURST).forEach(rig.world::await);
        rig.runMillis(200);
        rig.nodes[successor].kill();
        cut.lift();

        assertThat(commitSoon().fences()).hasSize(BURST + 2).doesNotContain(fence(1, 1));
    }

    @Test
    void copiesOfACommandThatWaitsAddNothingToTheLog() {
        Address leader = rig.addresses.get(rig.leader());
        long before = rig.survey(sender, leader).tip().index();
        LongStream.range(0, 10)
                .mapToObj(copy -> send(rig.leader(), 1, 1))
                .toList()
                .forEach(rig.world::await);
        assertThat(rig.survey(sender, leader).tip().index()).isEqualTo(before + 1);
    }

    private ClusterState commitSoon() {
        return rig.world.await(client.commit(new MemberCommand.Fence(1), Duration.ofMillis(1500)));
    }

    private List<CompletableFuture<Outcome>> burst(int member, long session, int count) {
        return LongStream.rangeClosed(1, count)
                .mapToObj(number -> send(member, session, number))
                .toList();
    }

    private CompletableFuture<Outcome> send(int member, long session, long number) {
        Command command = new MemberCommand.Fence(fence(session, number));
        long version = rig.members[member].state().version();
        return sender.network()
                .call(
                        rig.addresses.get(member),
                        new CommitCommand(command, new Stamp(session, number, 1, version), Long.MAX_VALUE),
                        Duration.ofSeconds(10));
    }

    private static long fence(long session, long number) {
        return session << 32 | number;
    }
}
