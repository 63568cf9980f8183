package dev.shardlog.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.shardlog.cluster.Role;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A deletion's version is forgotten after 60 s in which its shard had an owner, however often that changes hands. */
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
    void itAgesWhileTheShardIsIdleBeforeATakeover() {
        scene.world.runFor(Duration.ofSeconds(70));
        restartWriters();
        assertThat(putOlderVersion()).as("the deletion is forgotten").isEqualTo(201);
    }

    @Test
    void idleTimeAddsUpOverOwnersThatLogNothing() {
        for (int round = 0; round < 4; round++) {
            scene.world.runFor(Duration.ofSeconds(18));
            restartWriters();
        }

        assertThat(putOlderVersion()).isEqualTo(201);
    }

    private void assertIsAboutFortySecondsOld() {
        scene.world.runFor(Duration.ofSeconds(10));
        assertThat(putOlderVersion()).isEqualTo(409);
        scene.world.runFor(Duration.ofSeconds(14));
        assertThat(putOlderVersion()).isEqualTo(201);
    }

    @Test
    void anOutageAfterIdleTimeAgesNothing() {
        scene.world.runFor(Duration.ofSeconds(40));
        scene.cluster
                .names(Role.WRITER)
                .forEach(name -> scene.cluster.node(name).kill());
        scene.world.runFor(Duration.ofSeconds(70));
        restartWriters();

        assertIsAboutFortySecondsOld();
    }

    @Test
    void idleTimeCountsOnlyOnce() {
        scene.world.runFor(Duration.ofSeconds(40));
        restartWriters();
        assertThat(putOlderVersion()).isEqualTo(409);
        restartWriters();

        assertIsAboutFortySecondsOld();
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 20, 40})
    void aLeapOfEveryClockIsNoIdleTime(int afterSeconds) {
        scene.world.runFor(Duration.ofSeconds(afterSeconds));
        scene.cluster.names().forEach(name -> scene.cluster.skewClock(name, Duration.ofHours(2)));
        scene.world.runFor(Duration.ofSeconds(40 - afterSeconds));
        restartWriters();

        assertIsAboutFortySecondsOld();
    }
}
