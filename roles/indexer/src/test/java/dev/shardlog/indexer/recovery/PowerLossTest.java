package dev.shardlog.indexer.recovery;

import static org.assertj.core.api.Assertions.assertThat;

import dev.shardlog.cluster.Partition;
import dev.shardlog.cluster.Role;
import dev.shardlog.cluster.SettingsCommand;
import dev.shardlog.indexer.MemoryFolders;
import dev.shardlog.indexer.Rig;
import dev.shardlog.indexer.snapshot.Snapshot;
import dev.shardlog.protocol.Write;
import dev.shardlog.testkit.SimBucket;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Every indexer loses what it has not synced, at once. */
class PowerLossTest {
    private static final int PER_SECOND = 10;

    private int written;

    private static Rig started(int indexers, Duration retention) {
        Rig rig = new Rig(1, 4, indexers, Math.min(3, indexers), Math.max(1, indexers / 3)).apart();
        rig.keepsWholeLog = true;
        rig.commit(new SettingsCommand.Configure(null, retention.toMillis(), null, null));
        for (String name : rig.state.settings().expected(Role.INDEXER)) {
            MemoryFolders disk = new MemoryFolders();
            disk.defers = true;
            rig.restart(name, disk);
        }
        rig.awaitReady();
        return rig;
    }

    private void write(Rig rig, int seconds) {
        for (int second = 0; second < seconds; second++) {
            for (int n = 0; n < PER_SECOND; n++) {
                rig.append(Write.upsert("shop", "id-" + written % 300, "{\"n\":" + written++ + "}"));
            }
            rig.world.runFor(Duration.ofSeconds(1));
        }
    }

    private static void losePower(Rig rig) {
        rig.nodes.values().forEach(node -> node.kill());
        for (String name : List.copyOf(rig.disks.keySet())) {
            rig.restart(name, rig.disks.get(name).afterPowerLoss());
        }
        rig.recordsRead = 0;
    }

    private static boolean hasAllSnapshots(Rig rig) {
        return rig.state.layout().partitions().stream().allMatch(each -> Snapshot.of(rig.state, each) != null);
    }

    @ParameterizedTest
    @ValueSource(ints = {3, 12})
    void eachCopyReplaysOnlySecondsOfTheLog(int indexers) {
        Rig rig = started(indexers, Duration.ofHours(1));
        write(rig, 100);

        losePower(rig);
        rig.awaitReady();

        assertThat(rig.recordsRead).as("records read by three copies").isLessThanOrEqualTo(3 * 31 * PER_SECOND);
        rig.assertAgreesWithModel("shop");
    }

    /** A checkpoint that is not synced has followed the synced one at some of these moments. */
    @ParameterizedTest
    @ValueSource(ints = {35, 45, 55})
    void aCopyNeedsNoBucket(int secondsAfterSnapshot) {
        Rig rig = started(1, Duration.ofSeconds(80));
        while (!hasAllSnapshots(rig)) {
            write(rig, 1);
        }
        write(rig, secondsAfterSnapshot);
        var _ = rig.bucket.hold(call -> call.verb() == SimBucket.Verb.GET);

        losePower(rig);
        rig.world.runFor(Duration.ofSeconds(5));

        assertThat(rig.conditions.get("indexer-1").waitingFor()).isEmpty();
        assertThat(rig.recordsRead).isLessThanOrEqualTo(31 * PER_SECOND);
        rig.assertAgreesWithModel("shop");
    }

    @Test
    void aSyncedCheckpointThatTheSnapshotHasOvertakenIsNotOpened() {
        Rig rig = started(1, Duration.ofSeconds(80));
        write(rig, 35);
        Partition partition = rig.state.layout().partitions().getFirst();
        long version = Snapshot.versionOf(rig.state, partition);
        while (Snapshot.versionOf(rig.state, partition) == version) {
            write(rig, 1);
        }
        assertThat(rig.disks.get("indexer-1").synced).isNotEmpty();
        SimBucket.Rule download = rig.bucket.hold(call -> call.verb() == SimBucket.Verb.GET);

        losePower(rig);
        rig.world.runFor(Duration.ofSeconds(5));

        assertThat(download.hits()).isPositive();
        assertThat(rig.recordsRead).isZero();
    }

    @Test
    void noFileIsSyncedTwiceAndAnIdleCopyKeepsNoOldCheckpoints() throws IOException {
        Rig rig = started(1, Duration.ofHours(1));
        MemoryFolders disk = rig.disks.get("indexer-1");
        write(rig, 100);
        rig.world.runFor(Duration.ofSeconds(70));
        int synced = disk.synced.size();
        rig.world.runFor(Duration.ofSeconds(70));

        assertThat(disk.synced).hasSize(synced).doesNotHaveDuplicates();
        assertThat(disk.open(0).listAll())
                .filteredOn(name -> name.startsWith("checkpoint-"))
                .hasSizeBetween(1, 2);
    }
}
