package dev.shardlog.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.shardlog.cluster.Role;
import dev.shardlog.testkit.KnownBug;
import java.time.Duration;
import org.junit.jupiter.api.Test;

/** A deletion's version is forgotten after 60 s in which its shard took writes, however often that changes hands. */
class DeletionAgeTest {
    private final JobScene scene = new JobScene(1, Duration.ofHours(1));

    DeletionAgeTest() {
        scene.ask("PUT /shop/_doc/a?version_type=external&version=50", "{'stock':1}");
        scene.ask("DELETE /shop/_doc/a?version_type=external&version=100", "");
    }

    private int putOlderVersion() {
        return scene.tryTo("PUT /shop/_doc/a?version_type=external&version=70", "{'stock':2}")
                .status();
    }

    private void restartWriters() {
        scene.cluster.names(Role.WRITER).forEach(scene.cluster::reboot);
        scene.world.runFor(Duration.ofSeconds(1));
        scene.cluster.awaitGreen();
    }

    @Test
    void itAgesAcrossTakeovers() {
        for (int round = 0; round < 3; round++) {
            scene.world.runFor(Duration.ofSeconds(16));
            assertThat(putOlderVersion()).isEqualTo(409);
            restartWriters();
        }
        scene.world.runFor(Duration.ofSeconds(13));
        assertThat(putOlderVersion()).isEqualTo(201);
    }

    @Test
    @KnownBug(id = "wrong-672", failsWith = "the deletion is forgotten")
    void itAgesWhileTheShardIsIdleBeforeATakeover() {
        scene.world.runFor(Duration.ofSeconds(70));
        restartWriters();
        assertThat(putOlderVersion()).as("the deletion is forgotten").isEqualTo(201);
    }
}
