package dev.shardlog.indexer.segments;

import static org.assertj.core.api.Assertions.assertThat;

import dev.shardlog.cluster.Layout;
import dev.shardlog.cluster.LayoutCommand;
import dev.shardlog.cluster.Partition;
import dev.shardlog.indexer.Model;
import dev.shardlog.indexer.Rig;
import dev.shardlog.runtime.Condition;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Copies rank each other by the layout, so while one has not heard of a change, each may follow the other. */
class MutualFollowingTest {
    @Test
    void bothStillShowEveryWrite() {
        Rig rig = new Rig(1, 2, 2, 2, 2).startAll();
        rig.create("shop", Model.PROPERTIES);
        write(rig, 20);
        rig.awaitCleanup();
        rig.confirmedEarlier.add("indexer-1");
        Layout layout = rig.state.layout();
        Partition first = layout.partitions().getFirst();
        rig.commit(new LayoutCommand.Rearrange(layout.withPartitions(List.of(
                new Partition(first.id(), first.shards(), List.of("indexer-2")),
                layout.partitions().getLast()))));
        rig.world.runFor(Duration.ofSeconds(2));
        assertThat(rig.conditions.values())
                .as("both lead the first partition, and neither the second")
                .allMatch(condition -> condition.figures().get("partitions_led") == 1);

        for (int second = 0; second < 8; second++) {
            write(rig, 20);
            assertThat(rig.conditions.values()).allMatch(Condition::ready);
        }

        rig.assertAgreesWithModel("shop");
    }

    private static void write(Rig rig, int count) {
        for (int n = 0; n < count; n++) {
            rig.append(Model.randomWrite("shop", rig.world.random(), 100));
            rig.world.runFor(Duration.ofMillis(50));
        }
    }
}
