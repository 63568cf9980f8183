package dev.shardlog.indexer.segments;

import static org.assertj.core.api.Assertions.assertThat;

import dev.shardlog.cluster.ClusterState;
import dev.shardlog.cluster.Command;
import dev.shardlog.cluster.Member;
import dev.shardlog.cluster.MemberCommand;
import dev.shardlog.cluster.Role;
import dev.shardlog.cluster.Settings;
import dev.shardlog.loglet.Registry.Liveness;
import dev.shardlog.runtime.Address;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** One zone of 40 indexers, four to a machine, with five copies of each of eight partitions. */
class LeadersTest {
    private ClusterState state;

    LeadersTest() {
        NavigableMap<String, Role> expected = new TreeMap<>();
        IntStream.range(0, 40).forEach(number -> expected.put("indexer-" + number, Role.INDEXER));
        state = ClusterState.UNCREATED.apply(
                new Command.Create(new Settings("test", 64, 5, 8, 1000, expected), List.of(), "brokers"));
        for (int number = 0; number < 40; number++) {
            Address address = new Address("machine-" + number % 10, 9300 + number);
            state = state.apply(new MemberCommand.Join(
                    new Member("indexer-" + number, Role.INDEXER, "a", "", address, "", 1, Liveness.UP), 0));
        }
    }

    private List<Member> leaders() {
        return Leaders.rank(state, "a").values().stream().map(List::getFirst).toList();
    }

    @Test
    void leadersAreSpreadOverTheMachines() {
        assertThat(leaders()).hasSize(8);
        assertThat(leaders().stream().map(leader -> leader.address().host()).distinct())
                .hasSizeGreaterThanOrEqualTo(7);
    }

    @Test
    void aFailureChangesNoRank() {
        List<String> before = leaders().stream().map(Member::name).toList();
        state = state.apply(new MemberCommand.Judge(before.getFirst(), 1, Liveness.DOWN));

        assertThat(leaders().stream().map(Member::name)).containsExactlyElementsOf(before);
    }

    @Test
    void anotherZoneHasNone() {
        assertThat(Leaders.rank(state, "b")).isEmpty();
    }
}
