package dev.shardlog.metadata;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.shardlog.cluster.ClusterState;
import dev.shardlog.cluster.Command;
import dev.shardlog.cluster.Member;
import dev.shardlog.cluster.Role;
import dev.shardlog.cluster.client.Membership;
import dev.shardlog.cluster.client.MetadataClient;
import dev.shardlog.loglet.Registry.Liveness;
import dev.shardlog.runtime.Condition;
import dev.shardlog.testkit.SimNode;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Changes a byte of a copy in memory, as a bug or a bad chip would. */
final class CopiesAgreeTest {
    private final Rig rig = Rig.running(1, 3, MetadataTuning.DEFAULT);
    private final MetadataClient operator = rig.client();

    CopiesAgreeTest() {
        put("spoiled");
        put("kept");
        rig.runMillis(500);
    }

    private void put(String key) {
        rig.world.await(operator.commit(new Command.Put(Map.of(), Map.of(key, new byte[] {1}), List.of())));
    }

    private static void spoil(ClusterState copy) {
        copy.values().values().forEach(stored -> stored.bytes()[0]++);
    }

    @Test
    void aNodeWhoseCopyDiffersSaysSoAndFetchesAnother() {
        SimNode node = rig.world.start("w1");
        MetadataClient client = rig.client(node);
        new Membership(node, client, new Member("w1", Role.WRITER, "a", "", node.address(), "", 0, Liveness.UP))
                .report(Condition.READY);
        rig.runMillis(1000);
        spoil(client.state());
        put("spoiled");
        rig.runMillis(1000);
        assertThat(client.state()).isEqualTo(operator.state());
        assertThat(requireNonNull(rig.world.await(operator.conditions()).get("w1"))
                        .problems())
                .singleElement()
                .asString()
                .contains("failed its checksum");
        rig.runMillis(60_000);
        assertThat(rig.world.await(operator.conditions()))
                .containsEntry("w1", Condition.READY.with(Map.of(Condition.FIT, 1L), List.of()));
    }

    @ParameterizedTest
    @CsvSource({"1, true", "1, false", "0, true", "0, false"})
    void aMemberWhoseCopyDiffersSaysSoAndGoesThroughItsGateAgain(int afterLeader, boolean rowIsWritten) {
        int member = rig.follower(afterLeader);
        spoil(rig.members[member].state());
        if (rowIsWritten) {
            put("spoiled");
        }
        rig.runMillis(rowIsWritten ? 3000 : 8000);
        assertThat(rig.members[member].condition().problems())
                .singleElement()
                .asString()
                .contains("failed its checksum");
        put("later");
        rig.settle();
        ClusterState state = rig.world.await(rig.client().sync());
        assertThat(Rig.valuesPut(state).values()).hasSize(3).allMatch(stored -> stored.bytes()[0] == 1);
        assertThat(rig.members).allMatch(each -> each.state().equals(state));
    }
}
