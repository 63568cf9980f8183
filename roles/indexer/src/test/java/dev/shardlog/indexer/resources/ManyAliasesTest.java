package dev.shardlog.indexer.resources;

import static org.assertj.core.api.Assertions.assertThat;

import com.sun.management.ThreadMXBean;
import dev.shardlog.cluster.ClusterState;
import dev.shardlog.cluster.Command;
import dev.shardlog.documents.mapping.AliasHistory;
import dev.shardlog.documents.mapping.AliasIndex;
import dev.shardlog.documents.mapping.Declaration;
import dev.shardlog.documents.mapping.Mappings;
import dev.shardlog.documents.mapping.NameChange;
import dev.shardlog.documents.mapping.Names;
import dev.shardlog.documents.mapping.PrimaryTerms;
import dev.shardlog.indexer.Rig;
import dev.shardlog.protocol.ProducerId;
import dev.shardlog.runtime.Failure;
import java.lang.management.ManagementFactory;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Work is counted as the heap that it takes, which no busy core changes. */
class ManyAliasesTest {
    @Test
    void aSwapTakesNoLongerBesideManyOtherAliases() {
        long besideFew = workOfASwapBeside(100);
        assertThat(workOfASwapBeside(9000)).as("the work of one swap").isLessThan(10 * besideFew);
    }

    @Test
    void whatIsKeptBetweenStatesEqualsWhatIsReadAfresh() {
        Rig rig = new Rig(1, 1, 1);
        Mappings mappings = new Mappings();
        Random random = new Random(1);
        AliasHistory history = new AliasHistory();
        AliasIndex known = new AliasIndex();
        List<String> names = List.of("a", "b", "c", "d", "e", "f");
        List<ClusterState> states = new ArrayList<>();
        for (int step = 0; step < 600; step++) {
            String one = names.get(random.nextInt(names.size()));
            String other = names.get(random.nextInt(names.size()));
            NameChange change = new NameChange(rig.state, known);
            try {
                switch (random.nextInt(6)) {
                    case 0 -> change.create(mappings, one, new Declaration(Map.of()));
                    case 1 -> change.delete(one);
                    case 2, 3 -> change.removeAlias(other, one);
                    default -> change.addAlias(other, new Names.Target(one, null));
                }
                rig.commit(change.command(new ProducerId(step, 1)));
            } catch (Failure refused) {
                continue;
            }
            rig.commit(new Command.Put(
                    Map.of(),
                    Map.of(),
                    List.copyOf(rig.state.values(Names.CLEARING).keySet())));
            states.add(rig.state);
            assertThat(history.of(rig.state)).isEqualTo(new AliasHistory().of(rig.state));
            ClusterState earlier = states.get(random.nextInt(states.size()));
            for (String name : names) {
                assertThat(new NameChange(earlier, known).aliasesBefore(name))
                        .isEqualTo(new NameChange(earlier).aliasesBefore(name));
                assertThat(new PrimaryTerms(known).in(earlier).applyAsLong(name))
                        .isEqualTo(
                                new PrimaryTerms(new AliasIndex()).in(earlier).applyAsLong(name));
            }
        }
        assertThat(history.of(rig.state).version()).isGreaterThan(30);
    }

    private static long workOfASwapBeside(int aliases) {
        Rig rig = new Rig(1, 1, 1);
        Mappings mappings = new Mappings();
        List.of("sellers", "old", "new")
                .forEach(index -> rig.commit(mappings.extend(rig.state, index, new Declaration(Map.of()))));
        AliasIndex known = new AliasIndex();
        NameChange many = new NameChange(rig.state, known);
        IntStream.range(0, aliases).forEach(n -> many.addAlias("seller-" + n, new Names.Target("sellers", null)));
        many.addAlias("shop", new Names.Target("old", null));
        rig.commit(many.command(new ProducerId(1, 1)));
        // A gateway has seen the aliases before, though not in the state that it plans with.
        assertThat(new PrimaryTerms(known).in(rig.state).applyAsLong("sellers")).isEqualTo(PrimaryTerms.own("sellers"));
        rig.commit(mappings.extend(rig.state, "later", new Declaration(Map.of())));

        ThreadMXBean threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
        long before = threads.getCurrentThreadAllocatedBytes();
        NameChange swap = new NameChange(rig.state, known);
        assertThat(swap.allIndexes()).containsExactly("later", "new", "old", "sellers");
        swap.removeAlias("shop", "old");
        swap.addAlias("shop", new Names.Target("new", null));
        assertThat(swap.namesToHold()).containsExactly("new", "old", "shop");
        return threads.getCurrentThreadAllocatedBytes() - before;
    }
}
