package dev.shardlog.indexer.recovery;

import static org.assertj.core.api.Assertions.assertThat;

import dev.shardlog.index.store.IndexFiles;
import dev.shardlog.indexer.MemoryFolders;
import dev.shardlog.indexer.Rig;
import dev.shardlog.protocol.Write;
import dev.shardlog.testkit.SimBucket;
import java.io.IOException;
import java.time.Duration;
import java.util.Set;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** If the snapshot turns out damaged, the log is the last copy, and the indexer may pause before it can say so. */
class EmptiedIndexerTest {
    private final Rig rig = new Rig(1, 1, 1).startAll();

    @BeforeEach
    void passEveryWrite() {
        for (int n = 0; n < 200; n++) {
            rig.append(Write.upsert("shop", "id-" + n, "{}"));
        }
        rig.awaitCleanup();
    }

    @Test
    void anEmptiedIndexerHoldsTheLogBeforeItDownloadsTheSnapshot() {
        rig.nodes.get("indexer-1").kill();
        SimBucket.Rule download = rig.bucket.hold(call -> call.verb() == SimBucket.Verb.GET);

        rig.restart("indexer-1", new MemoryFolders());
        rig.world.runUntil(Duration.ofSeconds(10), "the download to begin", () -> download.hits() > 0);

        assertThat(rig.state.needed(0)).as("what cleanup may pass").isZero();
    }

    @Test
    void anIndexerThatLosesItsFilesWhileItRunsHoldsTheLogBeforeItDownloads() throws IOException {
        SimBucket.Rule download = rig.bucket.hold(call -> call.verb() == SimBucket.Verb.GET);

        IndexFiles.keepOnly(rig.disks.get("indexer-1").open(0), Set.of());
        rig.world.runUntil(
                Duration.ofMinutes(3),
                "the download to begin",
                () -> download.hits() > 0
                        && rig.conditions.get("indexer-1").waitingFor().contains("downloading"));

        assertThat(rig.state.needed(0)).as("what cleanup may pass").isZero();
    }
}
