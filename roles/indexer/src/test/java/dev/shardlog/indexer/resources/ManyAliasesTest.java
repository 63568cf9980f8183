package dev.shardlog.indexer.resources;

import static org.assertj.core.api.Assertions.assertThat;

import com.sun.management.ThreadMXBean;
import dev.shardlog.documents.mapping.Declaration;
import dev.shardlog.documents.mapping.Mappings;
import dev.shardlog.documents.mapping.NameChange;
import dev.shardlog.documents.mapping.Names;
import dev.shardlog.indexer.Rig;
import dev.shardlog.protocol.ProducerId;
import dev.shardlog.testkit.KnownBug;
import java.lang.management.ManagementFactory;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Work is counted as the heap that it takes, which no busy core changes. */
class ManyAliasesTest {
    @Test
    @KnownBug(id = "hang-2008", failsWith = "the work of one swap")
    void aSwapTakesNoLongerBesideManyOtherAliases() {
        long besideFew = workOfASwapBeside(100);
        assertThat(workOfASwapBeside(9000)).as("the work of one swap").isLessThan(10 * besideFew);
    }

    private static long workOfASwapBeside(int aliases) {
        Rig rig = new Rig(1, 1, 1);
        Mappings mappings = new Mappings();
        List.of("sellers", "old", "new")
                .forEach(index -> rig.commit(mappings.extend(rig.state, index, new Declaration(Map.of()))));
        NameChange many = new NameChange(rig.state);
        IntStream.range(0, aliases).forEach(n -> many.addAlias("seller-" + n, new Names.Target("sellers", null)));
        many.addAlias("shop", new Names.Target("old", null));
        rig.commit(many.command(new ProducerId(1, 1)));

        ThreadMXBean threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
        long before = threads.getCurrentThreadAllocatedBytes();
        NameChange swap = new NameChange(rig.state);
        swap.removeAlias("shop", "old");
        swap.addAlias("shop", new Names.Target("new", null));
        assertThat(swap.namesToHold()).contains("shop");
        return threads.getCurrentThreadAllocatedBytes() - before;
    }
}
