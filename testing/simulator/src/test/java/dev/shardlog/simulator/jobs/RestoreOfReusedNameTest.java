package dev.shardlog.simulator.jobs;

import dev.shardlog.archive.Archive;
import dev.shardlog.cluster.Role;
import dev.shardlog.recovery.Declarations;
import dev.shardlog.simulator.StoppedCluster;
import dev.shardlog.testkit.SimBucket;
import java.time.Duration;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;

/** A recovery does not change which index a name stood for at an earlier instant. */
class RestoreOfReusedNameTest {
    private final JobScene scene = new JobScene(1, Duration.ofDays(2));
    private final String before;

    RestoreOfReusedNameTest() {
        scene.ask("PUT /shop/_doc/old", "{'stock':1}");
        before = scene.now();
        scene.world.runFor(Duration.ofSeconds(10));
    }

    @Test
    void aDeletionKeepsItsDateAcrossAnAcceptedLoss() {
        scene.ask("DELETE /shop", "");
        String after = useTheNameAgain();

        recover(loseTheMetadata());

        assertBothAreRestored(after);
    }

    @Test
    void aDeletionThatOnlyTheLogHasIsDatedByItsDrop() {
        SimBucket.Rule archiving = stopArchiving();
        scene.ask("DELETE /shop", "");
        String after = useTheNameAgain();

        StoppedCluster stopped = loseTheMetadata();
        archiving.lift();
        recover(stopped);

        assertBothAreRestored(after);
    }

    private SimBucket.Rule stopArchiving() {
        return scene.cluster
                .bucket()
                .refuse(call -> call.verb() == SimBucket.Verb.PUT && call.key().startsWith(Archive.PREFIX));
    }

    private String useTheNameAgain() {
        scene.ask("PUT /shop/_doc/new", "{'stock':2}");
        String at = scene.now();
        scene.world.runFor(Duration.ofSeconds(10));
        return at;
    }

    private StoppedCluster loseTheMetadata() {
        StoppedCluster stopped = new StoppedCluster(scene.cluster, scene.cluster.names());
        scene.cluster.names(Role.METADATA).forEach(stopped::wipe);
        return stopped;
    }

    private void recover(StoppedCluster stopped) {
        var _ = stopped.recover(new Declarations(Set.of(), Set.of(), true));
        stopped.start();
        scene.cluster.awaitGreen();
        scene.world.runFor(Duration.ofSeconds(15));
    }

    private void assertBothAreRestored(String after) {
        scene.restoreAndCheck("shop", after, "second", Map.of("new", 2L));
        scene.restoreAndCheck("shop", before, "first", Map.of("old", 1L));
    }
}
