package dev.shardlog.simulator.durability;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.shardlog.archive.Archive;
import dev.shardlog.cluster.Role;
import dev.shardlog.cluster.Seen;
import dev.shardlog.simulator.Http;
import dev.shardlog.simulator.SimCluster;
import dev.shardlog.testkit.KnownBug;
import dev.shardlog.testkit.SimBucket;
import dev.shardlog.testkit.SimDisk;
import dev.shardlog.testkit.Wires;
import dev.shardlog.testkit.World;
import java.time.Duration;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Every node stops, and starts again on its own disk or on a backup of it. */
final class ColdStartTest {
    private final World world = new World(1);
    private final SimCluster cluster =
            new SimCluster(world, new SimCluster.Shape(1, 3, 1, 1, 3, 1, 1, Duration.ofDays(1)), SimCluster.BROKERS);
    private final Http http = new Http(cluster, "shopper");
    private final Map<String, SimDisk> oldDisks = new LinkedHashMap<>();
    private final Map<String, Seen> oldVersions = new HashMap<>();
    private final Map<String, byte[]> oldBucket = new HashMap<>();

    private void backUpAndStop() {
        cluster.awaitGreen();
        backUp();
        cluster.names().forEach(name -> cluster.node(name).kill());
    }

    /** One write is in the backup, and one comes after it. */
    private void backUp() {
        http.await("PUT /rows/_doc/1", "{}");
        runSeconds(3);
        copyDisks();
        writeMore();
    }

    private void copyDisks() {
        for (String name : cluster.names()) {
            oldDisks.put(name, cluster.backUp(name));
            oldVersions.put(name, cluster.process(name).metadata().seen());
        }
        oldBucket.putAll(cluster.bucket().objects());
    }

    private void writeMore() {
        http.await("PUT /rows/_doc/2", "{\"price\":1}");
        runSeconds(3);
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 5})
    void aBackupOfEveryDiskTakesNoWrite(int lateSeconds) {
        backUpAndStop();
        assertBackupIsStoppedByABucketThatIsLate(lateSeconds);
    }

    @Test
    void aBackupOfEveryDiskTakesNoWriteHoweverLateTheBucketAnswers() {
        backUpAndStop();
        assertBackupIsStoppedByABucketThatIsLate(60);
    }

    private void assertBackupIsStoppedByABucketThatIsLate(int lateSeconds) {
        SimBucket.Rule outage = cluster.bucket().refuse(call -> true);
        world.after(Duration.ofSeconds(lateSeconds), outage::lift);
        startFromBackup();

        assertNoWriteIsTaken(lateSeconds + 10);
        assertThat(cluster.condition("metadata-1").waitingFor()).contains("a newer disk", "the archive");
    }

    /** Nothing is left that differs from a power loss at the time of the backup. */
    @Test
    @KnownBug(id = "loss-25", failsWith = "a write is taken")
    void aBackupOfEveryDiskAndOfTheBucketTakesNoWrite() {
        backUpAndStop();
        cluster.bucket().objects().clear();
        cluster.bucket().objects().putAll(oldBucket);
        startFromBackup();

        assertNoWriteIsTaken(20);
    }

    @Test
    void aBackupWhoseServicesAreDeclaredLostTakesNoWrite() {
        cluster.awaitGreen();
        cluster.node("object-log-1").kill();
        runSeconds(5);
        http.await("POST /_cluster/nodes/object-log-1/_declare_lost", "");
        cluster.turnOff("object-log-1");
        backUp();
        cluster.names().forEach(name -> cluster.node(name).kill());

        assertBackupIsStoppedByABucketThatIsLate(5);
    }

    @Test
    void aBackupFromBeforeTheArchiveTakesNoWrite() {
        SimBucket.Rule unarchived = cluster.bucket()
                .refuse(call -> call.verb() == SimBucket.Verb.PUT && call.key().startsWith(Archive.PREFIX));
        runSeconds(5);
        backUp();
        unarchived.lift();
        cluster.awaitGreen();
        runSeconds(3);
        cluster.names().forEach(name -> cluster.node(name).kill());

        assertBackupIsStoppedByABucketThatIsLate(5);
    }

    /** Nothing in it differs from a new cluster. */
    @Test
    void aBackupFromBeforeAnyNodeHadJoinedTakesNoWrite() {
        copyDisks();
        cluster.awaitGreen();
        writeMore();
        cluster.names().forEach(name -> cluster.node(name).kill());

        assertBackupIsStoppedByABucketThatIsLate(5);
    }

    @Test
    void aBackupBesideAMemberThatWasCutOffBeforeItTakesNoWrite() {
        cluster.awaitGreen();
        Wires.Rule cut = world.wires().isolate("metadata-3");
        backUp();
        oldDisks.remove("metadata-3");
        cluster.names().stream()
                .filter(oldDisks::containsKey)
                .forEach(name -> cluster.node(name).kill());
        runSeconds(1);
        cut.lift();

        assertBackupIsStoppedByABucketThatIsLate(5);
    }

    /** Its log is as long as theirs, so it can win the election. */
    @Test
    void aMemberThatKeptRunningDoubtsTheOthersBackupIfItLeads() {
        cluster.awaitGreen();
        http.await("PUT /rows/_doc/1", "{}");
        runSeconds(3);
        Wires.Rule cut = world.wires().isolate("metadata-3");
        copyDisks();
        oldDisks.remove("metadata-3");
        writeMore();
        oldDisks.keySet().forEach(name -> cluster.node(name).kill());
        cut.lift();
        world.wires()
                .drop(message -> !message.answer()
                        && !message.from().equals("metadata-3")
                        && message.request().toString().contains("AskPreVote"));

        assertBackupIsStoppedByABucketThatIsLate(5);
    }

    /** It has no need to join. */
    @Test
    void aWriterThatWasCutOffBeforeTheBackupTakesNoShard() {
        String away = cluster.add(Role.WRITER);
        cluster.awaitGreen();
        Wires.Rule cut = world.wires().isolate(away);
        runSeconds(5);
        backUp();
        oldDisks.remove(away);
        oldDisks.keySet().forEach(name -> cluster.node(name).kill());
        oldDisks.remove("writer-1");
        cut.lift();
        cluster.bucket().refuse(call -> true);
        startFromBackup();
        runSeconds(6);

        assertThat(cluster.process(away).metadata().state().shard(0).owner()).isNotEqualTo(away);
    }

    @Test
    void afterAPowerLossWritesWaitOnlyForTheBucket() {
        backUpAndStop();
        SimBucket.Rule outage = cluster.bucket().refuse(call -> true);
        cluster.names().forEach(cluster::reboot);
        assertNoWriteIsTaken(30);
        assertThat(cluster.condition("writer-1").figures().get("shards")).isZero();
        assertThat(ask("GET /_cluster/health", "").json().toString()).contains("compared with its archive");

        outage.lift();
        cluster.awaitGreen();
        assertThat(write().isOk()).isTrue();
    }

    @Test
    void anOperatorCanGoOnWithoutTheBucket() {
        backUpAndStop();
        SimBucket.Rule outage = cluster.bucket().refuse(call -> true);
        cluster.names().forEach(cluster::reboot);
        assertNoWriteIsTaken(20);
        assertThat(ask("GET /_cluster/health", "").json().toString()).contains("stop and 'declare-lost' object-log-1");

        cluster.node("object-log-1").kill();
        runSeconds(3);
        assertThat(ask("POST /_cluster/nodes/object-log-1/_declare_lost", "").isOk())
                .isTrue();
        cluster.reboot("object-log-1");
        runSeconds(5);
        assertThat(write().isOk()).isTrue();

        outage.lift();
        cluster.awaitGreen();
        assertThat(ask("GET /rows/_doc/2", "").isOk()).isTrue();
    }

    @Test
    void anIndexerAsksTheArchiveIfNoServiceReturns() {
        backUpAndStop();
        cluster.names().stream().filter(name -> !name.equals("object-log-1")).forEach(cluster::reboot);
        runSeconds(10);

        assertThat(write().isOk()).isTrue();
    }

    @Test
    void anOperatorCanGoOnWithNoNodeThatReadsTheBucket() {
        backUpAndStop();
        cluster.names().stream()
                .filter(name -> !name.equals("object-log-1") && !name.equals("indexer-1"))
                .forEach(cluster::reboot);
        assertNoWriteIsTaken(10);

        assertThat(ask("POST /_cluster/nodes/object-log-1/_declare_lost", "").isOk())
                .isTrue();
        runSeconds(5);
        assertThat(cluster.state().shard(0).isOpen()).isTrue();
        assertThat(cluster.state().members().get("writer-1").up()).isTrue();
    }

    @Test
    void membersThatRestartInTurnNeedNoBucket() {
        backUpAndStop();
        cluster.names().forEach(cluster::reboot);
        runSeconds(5);
        cluster.awaitGreen();
        cluster.bucket().refuse(call -> true);
        for (String name : cluster.names(Role.METADATA, Role.WRITER)) {
            cluster.reboot(name);
            runSeconds(5);
        }

        assertThat(cluster.state().members().get("writer-1").up()).isTrue();
        assertThat(write().isOk()).isTrue();
    }

    private void startFromBackup() {
        for (String name : oldDisks.keySet()) {
            cluster.rewindSeenVersion(name, requireNonNull(oldVersions.get(name)));
            cluster.start(name, requireNonNull(oldDisks.get(name)));
        }
    }

    private void assertNoWriteIsTaken(int seconds) {
        long endNs = world.nowNs() + Duration.ofSeconds(seconds).toNanos();
        while (world.nowNs() < endNs) {
            assertThat(write().isOk()).as("a write is taken").isFalse();
            assertThat(cluster.condition("writer-1").figures().getOrDefault("released_writes", 0L))
                    .as("a write is taken")
                    .isZero();
            world.runFor(Duration.ofMillis(50));
        }
    }

    private Http.Answer write() {
        return ask("PUT /rows/_doc/3", "{}");
    }

    private Http.Answer ask(String route, String body) {
        CompletableFuture<Http.Answer> answer = new CompletableFuture<>();
        http.sendTo("writer-1", route, body, null, answer::complete);
        return world.await(answer);
    }

    private void runSeconds(int seconds) {
        world.runFor(Duration.ofSeconds(seconds));
    }
}
