package dev.shardlog.indexer;

import static org.assertj.core.api.Assertions.assertThat;

import dev.shardlog.protocol.Write;
import dev.shardlog.testkit.KnownBug;
import dev.shardlog.testkit.SimBucket;
import java.time.Duration;
import org.junit.jupiter.api.Test;

class EmptiedIndexerTest {
    /** If the snapshot turns out damaged, the log is the last copy, and the indexer may pause before it can say so. */
    @Test
    @KnownBug(id = "loss-3", failsWith = "what cleanup may pass")
    void itHoldsTheLogBeforeItDownloadsTheSnapshot() {
        Rig rig = new Rig(1, 1, 1).startAll();
        for (int n = 0; n < 200; n++) {
            rig.append(Write.upsert("shop", "id-" + n, "{}"));
        }
        rig.awaitCleanup();
        rig.nodes.get("indexer-1").kill();
        SimBucket.Rule download = rig.bucket.hold(call -> call.verb() == SimBucket.Verb.GET);

        rig.restart("indexer-1", new MemoryFolders());
        rig.world.runUntil(Duration.ofSeconds(10), "the download to begin", () -> download.hits() > 0);

        assertThat(rig.state.needed(0)).as("what cleanup may pass").isZero();
    }
}
