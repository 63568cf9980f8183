package dev.shardlog.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.shardlog.recovery.Declarations;
import java.time.Duration;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

@Tag("slow")
class RestoreAfterLossTest {
    private static final Duration UNTIL_A_SNAPSHOT = Duration.ofSeconds(310);

    @Test
    void itHasTheWritesThatOnlyASnapshotKept() {
        JobScene scene = new JobScene(1, Duration.ofDays(2));
        scene.feedFor("shop", 2);
        scene.world.runFor(UNTIL_A_SNAPSHOT);
        scene.feedFor("shop", 10);
        scene.switchTo(SimCluster.OBJECTS);
        scene.world.runFor(Duration.ofSeconds(3));
        scene.feedFor("shop", 5);
        scene.world.runFor(UNTIL_A_SNAPSHOT);
        Map<String, Long> ledger = scene.feedFor("shop", 5);

        StoppedCluster stopped = new StoppedCluster(scene.cluster, scene.cluster.names());
        scene.cluster.names().forEach(stopped::wipe);
        var _ = stopped.recover(new Declarations(Set.of(), Set.of(), true));
        stopped.start();
        scene.cluster.awaitGreen();
        assertThat(scene.found("shop")).isEqualTo(ledger);
        String at = scene.now();
        scene.feedFor("shop", 5);
        scene.world.runFor(UNTIL_A_SNAPSHOT);

        scene.restoreAndCheck("shop", at, "copy", ledger);
    }
}
