package dev.shardlog.simulator.recovery;

import static org.assertj.core.api.Assertions.assertThat;

import dev.shardlog.cluster.MemberCommand;
import dev.shardlog.cluster.Role;
import dev.shardlog.recovery.Declarations;
import dev.shardlog.simulator.SimCluster;
import dev.shardlog.simulator.StoppedCluster;
import dev.shardlog.simulator.jobs.JobScene;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A recovery searches every backend for segments, but cannot wait for one that has been removed. */
class RecoveryAfterRemovalTest {
    private final JobScene scene = new JobScene(1, Duration.ofHours(1));

    @ParameterizedTest
    @CsvSource({"OBJECT_LOG, 1", "BROKER, 3"})
    void everyShardComesBack(Role role, int servers) {
        scene.ask("PUT /shop/_doc/lamp", "{}");
        SimCluster.Running remover = scene.cluster.attach("remover");
        List<String> added = Stream.generate(() -> scene.cluster.add(role, "east"))
                .limit(servers)
                .toList();
        scene.world.runFor(Duration.ofSeconds(5));
        for (String name : added) {
            scene.world.await(remover.metadata().commit(new MemberCommand.Dismiss(name)));
            scene.world.runUntil(
                    Duration.ofMinutes(1),
                    name + " has left",
                    () -> scene.cluster.state().hasLeft(name));
        }
        scene.cluster.turnOffRemoved();
        remover.node().kill();
        scene.world.runFor(Duration.ofSeconds(5));
        StoppedCluster stopped = new StoppedCluster(scene.cluster, scene.cluster.names());
        scene.cluster.names(Role.METADATA).forEach(stopped::wipe);

        var _ = stopped.recover(new Declarations(Set.of(), Set.of(), false));
        stopped.start();

        scene.cluster.awaitGreen();
        assertThat(scene.ask("PUT /shop/_doc/lamp", "{}").get("_version").asInt())
                .isEqualTo(2);
    }
}
