package dev.shardlog.simulator.documents;

import static org.assertj.core.api.Assertions.assertThat;

import dev.shardlog.cluster.IdleTimes;
import dev.shardlog.cluster.Role;
import dev.shardlog.log.IdleTime;
import dev.shardlog.protocol.Write;
import dev.shardlog.simulator.jobs.JobScene;
import dev.shardlog.testkit.SimBucket;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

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

    private void killBackendsFor(Duration outage) {
        scene.cluster
                .names(Role.BROKER, Role.OBJECT_LOG)
                .forEach(name -> scene.cluster.node(name).kill());
        scene.world.runFor(outage);
        scene.cluster.names(Role.BROKER, Role.OBJECT_LOG).forEach(scene.cluster::reboot);
    }

    private void assertItHasMostOfItsTimeLeft() {
        assertThat(putOlderVersion()).isEqualTo(409);
        scene.world.runFor(Duration.ofSeconds(45));
        assertThat(putOlderVersion()).isEqualTo(409);
        scene.world.runFor(Duration.ofSeconds(16));
        assertThat(putOlderVersion()).isEqualTo(201);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void deadBackendsDoNotAgeIt(boolean writersRestart) {
        killBackendsFor(Duration.ofSeconds(70));
        if (writersRestart) {
            restartWriters();
        }
        assertItHasMostOfItsTimeLeft();
    }

    @Test
    void backendsThatAnswerButConfirmNothingDoNotAgeIt() {
        scene.cluster
                .names(Role.BROKER)
                .forEach(name -> scene.cluster.node(name).pause());
        SimBucket.Rule outage = scene.cluster.bucket().refuse(call -> true);
        scene.http.sendTo("writer-1", "PUT /shop/_doc/a?version_type=external&version=60", "{}", null, answer -> {});
        scene.world.runFor(Duration.ofSeconds(70));
        outage.lift();
        scene.cluster
                .names(Role.BROKER)
                .forEach(name -> scene.cluster.node(name).resume());
        assertItHasMostOfItsTimeLeft();
    }

    @Test
    void anIdleShardsDeadBrokersDoNotAgeItThoughAServiceAnswers() {
        assertAnIdleOutageDoesNotAgeIt();
    }

    @Test
    void anIdleShardsDeadBucketDoesNotAgeIt() {
        switchToObjects();
        assertAnIdleOutageDoesNotAgeIt();
    }

    private void switchToObjects() {
        assertThat(scene.tryTo("POST /_log/switch", "{'to':'objects'}").status())
                .isEqualTo(202);
        scene.world.runFor(Duration.ofSeconds(2));
    }

    /** The heir finds the deletion in the log's tail, or behind the checkpoint of the switch. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void anHeirTakesNeitherAnEarlierNorALaterOutageOfTheBucketForIdleTime(boolean deletesOnObjects) {
        switchToObjects();
        if (deletesOnObjects) {
            scene.tryTo("DELETE /shop/_doc/a?version_type=external&version=101", "");
        }
        for (int round = 0; round < 2; round++) {
            SimBucket.Rule outage = scene.cluster.bucket().refuse(call -> true);
            scene.cluster
                    .names(Role.BROKER)
                    .forEach(name -> scene.cluster.node(name).pause());
            scene.world.runFor(Duration.ofSeconds(65));
            outage.lift();
            scene.cluster
                    .names(Role.BROKER)
                    .forEach(name -> scene.cluster.node(name).resume());
            restartWriters();
        }
        assertThat(putOlderVersion()).isEqualTo(409);
    }

    @ParameterizedTest
    @CsvSource({"17,409", "23,201"})
    void idleTimeAddsUpAcrossTakeovers(int secondsEach, int status) {
        for (int round = 0; round < 3; round++) {
            scene.world.runFor(Duration.ofSeconds(secondsEach));
            restartWriters();
        }
        assertThat(putOlderVersion()).isEqualTo(status);
    }

    @Test
    void itsAgeTakesNoPositionAndThenTheClusterGoesQuiet() {
        switchToObjects();
        int shard = Write.shardOf("shop", "a", 4);
        scene.world.runFor(Duration.ofSeconds(65));
        IdleTime recorded = IdleTimes.of(scene.cluster.state(), shard).orElseThrow();
        SimBucket.Rule puts = scene.cluster
                .bucket()
                .hold(call -> call.verb() == SimBucket.Verb.PUT && call.key().contains("log/shared/"));
        scene.world.runFor(Duration.ofSeconds(30));

        assertThat(puts.hits()).isZero();
        assertThat(IdleTimes.of(scene.cluster.state(), shard)).contains(recorded);
        puts.lift();
        assertThat(scene.ask("PUT /shop/_doc/a", "{}").path("_seq_no").longValue())
                .isEqualTo(2);
    }

    private boolean isNoted() {
        return scene.exported(scene.ask("POST /shop/_export?deletions=true", ""))
                .toString()
                .contains("\"a\"");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void itsNoteLeavesAnIdleShardOnceItHasExpired(boolean writersRestart) {
        scene.world.runFor(Duration.ofSeconds(50));
        assertThat(isNoted()).isTrue();
        if (writersRestart) {
            restartWriters();
        }
        scene.world.runFor(Duration.ofSeconds(40));
        assertThat(isNoted()).isFalse();
        restartWriters();
        assertThat(putOlderVersion()).isEqualTo(201);
    }

    /** Writes sweep once a minute, and the last one may come between the note's expiry and the next sweep. */
    @ParameterizedTest
    @ValueSource(ints = {62, 80, 100, 118})
    void itsNoteLeavesWheneverTheWritesEnd(int seconds) {
        for (int second = 0; second < seconds; second++) {
            scene.tryTo("POST /shop/_update/a", "{'doc':{}}");
            scene.world.runFor(Duration.ofSeconds(1));
        }
        scene.world.runFor(Duration.ofSeconds(30));
        assertThat(isNoted()).isFalse();
    }

    @Test
    void itsNoteStaysWhileARecoveryWouldMissTheIdleTime() {
        scene.world.runFor(Duration.ofSeconds(30));
        SimBucket.Rule outage = scene.cluster.bucket().refuse(call -> true);
        scene.world.runFor(Duration.ofSeconds(60));
        assertThat(isNoted()).isTrue();
        outage.lift();
        scene.world.runFor(Duration.ofSeconds(30));
        assertThat(isNoted()).isFalse();
    }

    private void assertAnIdleOutageDoesNotAgeIt() {
        scene.cluster
                .names(Role.BROKER)
                .forEach(name -> scene.cluster.node(name).pause());
        SimBucket.Rule outage = scene.cluster.bucket().refuse(call -> true);
        scene.world.runFor(Duration.ofSeconds(70));
        outage.lift();
        scene.cluster
                .names(Role.BROKER)
                .forEach(name -> scene.cluster.node(name).resume());

        assertThat(putOlderVersion()).as("the older version after the outage").isEqualTo(409);
        assertItHasMostOfItsTimeLeft();
    }

    @Test
    void aPauseOfEveryNodeDoesNotAgeIt() {
        scene.cluster.names().forEach(name -> scene.cluster.node(name).pause());
        scene.world.runFor(Duration.ofSeconds(70));
        scene.cluster.names().forEach(name -> scene.cluster.node(name).resume());
        assertItHasMostOfItsTimeLeft();
    }

    @Test
    void itAgesWhileTheShardIsIdleBeforeATakeover() {
        scene.world.runFor(Duration.ofSeconds(70));
        restartWriters();
        assertThat(putOlderVersion()).as("the deletion is forgotten").isEqualTo(201);
    }
}
