package dev.shardlog.indexer;

import static org.assertj.core.api.Assertions.assertThat;

import dev.shardlog.cluster.Layout;
import dev.shardlog.cluster.LayoutCommand;
import dev.shardlog.cluster.Partition;
import dev.shardlog.protocol.Write;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

final class JoiningTest {
    @Test
    void aCallerThatHasNotHeardOfAJoinStillGetsEachShardOnce() {
        Rig rig = new Rig(1, 4, 2).startAll();
        for (int id = 0; id < 100; id++) {
            rig.append(Write.upsert("shop", "p" + id, "{\"n\":" + id + "}"));
        }
        rig.refresh("shop");
        rig.awaitCleanup();
        Layout resized = rig.state.layout().resizedTo(1);
        Partition whole = resized.next().getFirst();
        rig.commit(new LayoutCommand.Rearrange(resized.withNext(
                List.of(new Partition(whole.id(), whole.shards(), List.of("indexer-1", "indexer-2"))))));
        rig.world.runUntil(Duration.ofMinutes(1), "a snapshot", () -> Snapshot.of(rig.state, whole) != null);
        rig.awaitReady();
        assertThat(rig.count("shop", "{\"match_all\":{}}")).isEqualTo(100);

        rig.cutFromMetadata.add("gateway");
        rig.commit(new LayoutCommand.Rearrange(rig.state.layout().cutOver()));
        rig.world.runFor(Duration.ofSeconds(2));
        assertThat(rig.count("shop", "{\"match_all\":{}}")).isEqualTo(100);

        rig.cutFromMetadata.clear();
        rig.world.runFor(Duration.ofSeconds(10));
        rig.assertAgreesWithModel("shop");
        assertThat(rig.goneReads).isZero();
    }
}
