package dev.shardlog.indexer.snapshot;

import static org.assertj.core.api.Assertions.assertThat;

import dev.shardlog.cluster.Layout;
import dev.shardlog.cluster.LayoutCommand;
import dev.shardlog.cluster.Partition;
import dev.shardlog.indexer.MemoryFolders;
import dev.shardlog.indexer.Rig;
import dev.shardlog.indexer.resources.IndexerTuning;
import dev.shardlog.protocol.Write;
import dev.shardlog.testkit.SimBucket;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The heap that downloads of snapshots take. */
final class DownloadsTest {
    private static final int PACK_BYTES = 1024;
    private static final int PACKS_IN_BUDGET = 6;

    private final Rig rig = new Rig(1, 8, 1, 1, 1);

    @BeforeEach
    void storeASnapshotOfManyPacks() {
        rig.tuning = new IndexerTuning(Duration.ofMillis(500), PACKS_IN_BUDGET * PACK_BYTES, 20_000, 2, PACK_BYTES);
        rig.startAll();
        for (int id = 0; id < 200; id++) {
            rig.append(Write.upsert("shop", "p" + id, "{\"title\":\"lamp " + id + "\"}"));
        }
        rig.awaitCleanup();
    }

    @Test
    void theDownloadsOfAllNewPartitionsShareOneBudget() {
        SimBucket.Rule gets = rig.bucket.holdReplies(DownloadsTest::getsPack);
        Layout resized = rig.state.layout().resizedTo(8);
        List<Partition> children = resized.next().stream()
                .map(child -> new Partition(child.id(), child.shards(), List.of("indexer-1")))
                .toList();
        rig.commit(new LayoutCommand.Rearrange(resized.withNext(children)));
        assertThat(askedAtOnce(gets)).isEqualTo(PACKS_IN_BUDGET);

        rig.world.runUntil(
                Duration.ofMinutes(2),
                "their snapshots",
                () -> children.stream().allMatch(child -> Snapshot.of(rig.state, child) != null));
        rig.awaitReady();
        rig.commit(new LayoutCommand.Rearrange(rig.state.layout().cutOver()));
        rig.assertAgreesWithModel("shop");
    }

    @Test
    void aLoneDownloadReadsAheadAlsoAfterOthersHaveFailed() {
        SimBucket.Rule refused = rig.bucket.refuse(DownloadsTest::getsPack);
        rig.restart("indexer-1", new MemoryFolders());
        rig.world.runUntil(Duration.ofMinutes(2), "several failed downloads", () -> refused.hits() > 100);
        SimBucket.Rule gets = rig.bucket.holdReplies(DownloadsTest::getsPack);
        refused.lift();
        assertThat(askedAtOnce(gets)).isEqualTo(4);
        rig.awaitReady();
        rig.assertAgreesWithModel("shop");
    }

    private long askedAtOnce(SimBucket.Rule held) {
        rig.world.runUntil(Duration.ofMinutes(1), "a download", () -> held.hits() > 0);
        rig.world.runFor(SimBucket.TIMEOUT.dividedBy(2));
        long asked = held.hits();
        held.lift();
        return asked;
    }

    private static boolean getsPack(SimBucket.Call call) {
        return call.verb() == SimBucket.Verb.GET && call.key().matches("snapshots/.*/[0-9]+");
    }
}
