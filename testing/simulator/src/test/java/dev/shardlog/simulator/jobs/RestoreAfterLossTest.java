package dev.shardlog.simulator.jobs;

import static org.assertj.core.api.Assertions.assertThat;

import dev.shardlog.cluster.Bases;
import dev.shardlog.cluster.Layout;
import dev.shardlog.recovery.Declarations;
import dev.shardlog.simulator.SimCluster;
import dev.shardlog.simulator.StoppedCluster;
import dev.shardlog.simulator.recovery.BrokersCopy;
import dev.shardlog.testkit.SimBucket;
import java.time.Duration;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

@Tag("slow")
@ParameterizedClass
@EnumSource(BrokersCopy.class)
class RestoreAfterLossTest {
    private static final Duration UNTIL_A_SNAPSHOT = Duration.ofSeconds(310);

    private final JobScene scene = new JobScene(1, Duration.ofDays(2));

    private final BrokersCopy copy;
    private final Runnable endFault;

    RestoreAfterLossTest(BrokersCopy copy) {
        this.copy = copy;
        this.endFault = copy.arrange(scene.cluster, () -> scene.ask("PUT /_log/settings", "{'archive':'off'}"));
        scene.feedFor("shop", 2);
        scene.ask("PUT /_log/settings", "{'partitions':'2'}");
        awaitPartitions(2);
        scene.world.runUntil(
                Duration.ofMinutes(1),
                "their bases",
                () -> layout().partitions().stream()
                        .noneMatch(each ->
                                Bases.storedOf(scene.cluster.state(), each.id()).isEmpty()));
        scene.feedFor("shop", 10);
    }

    /** A join and a split retire that snapshot with its partition, which never replaces it. */
    @ParameterizedTest
    @ValueSource(ints = {1, 2, 4})
    void itHasTheWritesThatOnlyASnapshotKept(int partitions) {
        scene.switchTo(SimCluster.OBJECTS);
        scene.world.runFor(Duration.ofSeconds(3));
        scene.feedFor("shop", 5);
        scene.world.runFor(UNTIL_A_SNAPSHOT);
        Map<String, Long> ledger = scene.feedFor("shop", 5);

        loseEveryDisk();
        scene.cluster.awaitGreen();
        assertFirstWritesAreLostUnlessCopied();
        assertThat(scene.found("shop")).isEqualTo(ledger);
        String at = scene.now();
        scene.feedFor("shop", 5);
        if (partitions == 2) {
            scene.world.runFor(UNTIL_A_SNAPSHOT);
        } else {
            layout().partitions().forEach(parent -> refuseUploadsOf(parent.id()));
            scene.ask("PUT /_log/settings", "{'partitions':'" + partitions + "'}");
            awaitPartitions(partitions);
            scene.world.runFor(Duration.ofSeconds(30));
        }

        scene.restoreAndCheck("shop", at, "copy", ledger);
    }

    @Test
    void aSplitThatTheLossInterruptedChangesNoDocument() {
        layout().partitions().forEach(parent -> refuseUploadsOf(parent.id()));
        SimBucket.Rule lastChild = refuseUploadsOf(layout().unusedId() + 3);
        scene.ask("PUT /_log/settings", "{'partitions':'4'}");
        scene.world.runFor(Duration.ofSeconds(30));
        assertThat(layout().next()).hasSize(4);

        loseEveryDisk();
        scene.world.runFor(Duration.ofSeconds(30));
        assertFirstWritesAreLostUnlessCopied();
        Map<String, Long> recovered = scene.found("shop");
        String at = scene.now();
        lastChild.lift();
        awaitPartitions(4);

        assertThat(scene.found("shop")).isNotEmpty().isEqualTo(recovered);
        scene.restoreAndCheck("shop", at, "copy", recovered);
    }

    private void assertFirstWritesAreLostUnlessCopied() {
        assertThat(scene.cluster.state().shards())
                .allMatch(shard -> (shard.chain().gapAt(0) == null) == (copy == BrokersCopy.MADE));
    }

    private Layout layout() {
        return scene.cluster.state().layout();
    }

    private void awaitPartitions(int count) {
        scene.world.runUntil(
                Duration.ofMinutes(5),
                "the new partitions",
                () -> layout().partitions().size() == count);
    }

    private SimBucket.Rule refuseUploadsOf(int partition) {
        return scene.cluster
                .bucket()
                .refuse(call ->
                        call.verb() == SimBucket.Verb.PUT && call.key().startsWith("snapshots/" + partition + "/"));
    }

    private void loseEveryDisk() {
        StoppedCluster stopped = new StoppedCluster(scene.cluster, scene.cluster.names());
        scene.cluster.names().forEach(stopped::wipe);
        endFault.run();
        var _ = stopped.recover(new Declarations(Set.of(), Set.of(), true));
        stopped.start();
    }
}
