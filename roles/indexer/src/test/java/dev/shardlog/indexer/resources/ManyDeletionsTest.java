package dev.shardlog.indexer.resources;

import static org.assertj.core.api.Assertions.assertThat;

import com.sun.management.ThreadMXBean;
import dev.shardlog.documents.mapping.Declaration;
import dev.shardlog.documents.mapping.Mappings;
import dev.shardlog.documents.mapping.NameChange;
import dev.shardlog.documents.writes.Drops;
import dev.shardlog.indexer.Rig;
import dev.shardlog.protocol.ProducerId;
import dev.shardlog.protocol.Write;
import dev.shardlog.testkit.KnownBug;
import java.lang.management.ManagementFactory;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Work is counted as the heap that it takes, which no busy core changes. */
class ManyDeletionsTest {
    private static final int SHARDS = 32;

    @Test
    @KnownBug(id = "hang-2007", failsWith = "the work before another index's write")
    void anotherIndexsWriteDoesNotWaitForTheDropsOfMany() {
        long afterOne = workBeforeAWriteAfterDeleting(1);
        assertThat(workBeforeAWriteAfterDeleting(200))
                .as("the work before another index's write")
                .isLessThan(5 * afterOne);
    }

    private static long workBeforeAWriteAfterDeleting(int count) {
        Rig rig = new Rig(1, SHARDS, 1).startAll();
        rig.create("orders", "{}");
        Mappings mappings = new Mappings();
        List<String> days = IntStream.range(0, count).mapToObj(n -> "day-" + n).toList();
        days.forEach(day -> rig.commit(mappings.extend(rig.state, day, new Declaration(Map.of()))));
        NameChange deletion = new NameChange(rig.state);
        days.forEach(deletion::delete);
        rig.commit(deletion.command(new ProducerId(1, 1)));
        rig.world.runFor(Duration.ofSeconds(2));
        days.forEach(day -> rig.appendAll(Drops.of(day, 0, SHARDS)));
        rig.append(Write.upsert("orders", "first", "{}"));

        ThreadMXBean threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
        long before = threads.getCurrentThreadAllocatedBytes();
        assertThat(rig.document("orders", "first")).isNotNull();
        return threads.getCurrentThreadAllocatedBytes() - before;
    }
}
