package dev.shardlog.simulator.durability;

import static dev.shardlog.simulator.SimCluster.BROKERS;
import static dev.shardlog.simulator.SimCluster.OBJECTS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.shardlog.cluster.ConsumerCommand;
import dev.shardlog.cluster.OrderCommand;
import dev.shardlog.cluster.Role;
import dev.shardlog.cluster.backends.LostWrites;
import dev.shardlog.cluster.backends.StoredTails;
import dev.shardlog.cluster.backends.Witness;
import dev.shardlog.recovery.Declarations;
import dev.shardlog.simulator.Http;
import dev.shardlog.simulator.Scene;
import dev.shardlog.simulator.SimCluster;
import dev.shardlog.simulator.StoppedCluster;
import dev.shardlog.testkit.SimDisk;
import dev.shardlog.testkit.Wires;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A takeover goes on without a witness, which finds out afterwards whether writes were lost. */
class LateWitnessTest {
    private static final String LOSS = "positions 1-1 of shard 0";
    private static final String[] STAND_INS = {"coordinator-1", "object-log-1"};

    /** A shard with one write, whose copies can be taken back to that moment. */
    private static final class Rig {
        final Scene scene;
        final SimCluster cluster;
        private final Map<String, SimDisk> old = new TreeMap<>();
        private final Set<String> objects;

        Rig(String backend, int indexers, Duration retention) {
            scene = new Scene(1, new SimCluster.Shape(1, 3, 1, 1, 3, 1, indexers, retention), backend);
            cluster = scene.cluster;
            scene.world.await(scene.clients.commit(new OrderCommand.Exclude(OBJECTS, backend.equals(BROKERS))));
            scene.world.wires().drop(message -> message.request() instanceof StoredTails.Vouch);
            scene.call(0).await();
            scene.runMillis(4000);
            cluster.names(Role.BROKER)
                    .forEach(name -> old.put(name, cluster.node(name).disk().copy()));
            objects = Set.copyOf(cluster.bucket().objects().keySet());
        }

        Rig(String backend) {
            this(backend, 0, Duration.ofHours(1));
        }

        /** Only the writer, the coordinator and the service note the second write. Every node stops, and the write's copies are gone. */
        StoppedCluster loseAWrite() {
            cluster.names(Role.INDEXER).forEach(name -> cluster.node(name).kill());
            cluster.names(Role.METADATA).forEach(name -> cluster.node(name).kill());
            assertThat(scene.call(0).await().position()).isEqualTo(1);
            StoppedCluster stopped = new StoppedCluster(cluster, cluster.names());
            scene.runMillis(1000);
            cluster.bucket().objects().keySet().removeIf(key -> key.contains("/o-") && !objects.contains(key));
            old.forEach(stopped::replaceDisk);
            return stopped;
        }

        /** Returns the new writer, once it has opened the shard. These witnesses come back with old notes, which it cannot tell. */
        String goOnWithoutTheWriter(StoppedCluster stopped, String... forgetful) {
            for (String name : forgetful) {
                SimDisk folder = cluster.witnessFolder(cluster.node(name).disk());
                folder.list().stream()
                        .filter(file -> file.startsWith("witnessed"))
                        .forEach(folder::loseFile);
            }
            cluster.keepOff(List.of("writer-1"));
            stopped.start();
            scene.clients.reconnect();
            String heir = cluster.add(Role.WRITER);
            scene.until(
                    "the takeover",
                    () -> scene.owner(0).equals(heir) && scene.shard(0).isOpen());
            return heir;
        }

        void bringTheWriterBack() {
            cluster.keepOff(List.of());
            cluster.reboot("writer-1");
            scene.runMillis(3000);
        }

        List<String> losses() {
            return LostWrites.of(cluster.state()).describe();
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {BROKERS, OBJECTS})
    void healthSaysWhatWasLostUntilAnOperatorAcceptsIt(String backend) {
        Rig rig = new Rig(backend, 1, Duration.ofHours(1));
        rig.goOnWithoutTheWriter(rig.loseAWrite(), STAND_INS);
        rig.bringTheWriterBack();
        rig.cluster.awaitGreen();
        Http http = new Http(rig.cluster, "operator-of-the-shop");
        assertThat(http.await("GET /_cluster/health", "").toString()).contains("yellow", LOSS, "writer-1 had noted");

        assertThat(http.await("POST /_cluster/_accept_loss", "").toString()).contains(LOSS);
        rig.bringTheWriterBack();
        rig.cluster.awaitGreen();
        assertThat(http.await("GET /_cluster/health", "").toString()).doesNotContain(LOSS);
        assertThat(http.await("GET /_log/history", "").findValuesAsString("what"))
                .filteredOn(line -> line.contains(LOSS))
                .containsExactlyInAnyOrder(
                        "reported the loss of the writes at " + LOSS, "accepted the loss of the writes at " + LOSS);
    }

    @Test
    void aRecoveryNamesItToo() {
        Rig rig = new Rig(BROKERS);
        rig.goOnWithoutTheWriter(rig.loseAWrite(), STAND_INS);
        rig.bringTheWriterBack();

        assertThat(new StoppedCluster(rig.cluster, rig.cluster.names())
                        .recover(new Declarations(Set.of(), Set.of(), false))
                        .losses())
                .anyMatch(line -> line.contains(LOSS));
    }

    @Test
    void aNoteOutlastsThoseOfTheNextOwnerAndAPowerLoss() {
        Rig rig = new Rig(BROKERS);
        String witness = "coordinator-1";
        StoppedCluster stopped = rig.loseAWrite();
        Wires.Rule cut = rig.scene
                .world
                .wires()
                .drop(message -> message.from().equals(witness) && !(message.request() instanceof Witness.Note));
        String heir = rig.goOnWithoutTheWriter(stopped, "object-log-1");
        rig.scene
                .world
                .wires()
                .drop(message -> message.request() instanceof Witness.Note
                        && message.to().startsWith("metadata"));
        for (int write = 0; write < 3; write++) {
            rig.scene.world.await(rig.scene.call(0).sendTo(heir));
        }
        assertThat(rig.cluster.storedBy(witness).ends().of(0)).isEqualTo(4);
        assertThat(rig.losses()).isEmpty();

        rig.cluster.reboot(witness);
        cut.lift();
        rig.scene.runMillis(3000);
        assertThat(rig.losses()).singleElement().asString().contains(LOSS, witness);
    }

    @Test
    void aWitnessCanTellAfterCleanupHasTakenThatPartOfTheLog() {
        Rig rig = new Rig(BROKERS, 0, Duration.ofSeconds(1));
        String heir = rig.goOnWithoutTheWriter(rig.loseAWrite(), STAND_INS);
        long generation = rig.cluster.state().consumers().get("checker").generation();
        rig.scene.world.await(rig.scene.clients.commit(new ConsumerCommand.Unsubscribe("checker", generation)));
        for (int write = 0; rig.scene.shard(0).chain().head() < 3; write++) {
            assertThat(write).as("writes until cleanup").isLessThan(30);
            rig.scene.world.await(rig.scene.call(0).sendTo(heir));
            rig.scene.runMillis(3000);
        }
        rig.bringTheWriterBack();

        assertThat(rig.losses()).singleElement().asString().contains(LOSS);
    }

    @Test
    void aLossThatLeftAGapIsNotReportedAgain() {
        Rig rig = new Rig(BROKERS);
        rig.loseAWrite().start();
        rig.scene.runMillis(5000);
        StoppedCluster stopped = new StoppedCluster(rig.cluster, rig.cluster.names());
        assertThat(stopped.recover(new Declarations(Set.of(), Set.of(), true)).gap())
                .isTrue();
        rig.goOnWithoutTheWriter(stopped);
        rig.bringTheWriterBack();

        assertThat(rig.losses()).isEmpty();
    }

    /** The write may be on one copy, durable, noted or acknowledged. */
    @ParameterizedTest
    @ValueSource(strings = {BROKERS, OBJECTS})
    void aPowerLossAtAnyStepOfAWriteRaisesNoAlarmBesideOneLostDisk(String backend) {
        boolean acknowledged = false;
        for (int step = 0; !acknowledged; step++) {
            Rig rig = new Rig(backend);
            CompletableFuture<?> sent = rig.scene.call(0).sendTo("writer-1");
            rig.scene.world.runFor(Duration.ofNanos(step * (backend.equals(BROKERS) ? 400_000L : 2_000_000L)));
            acknowledged = sent.isDone();
            StoppedCluster stopped = new StoppedCluster(rig.cluster, rig.cluster.names());
            stopped.wipe("broker-" + (1 + step % 2));
            rig.scene
                    .world
                    .wires()
                    .drop(message -> message.request() instanceof Witness.Ask
                            && (message.to().equals("coordinator-1")
                                    || message.from().equals("coordinator-1")));
            rig.goOnWithoutTheWriter(stopped);
            rig.bringTheWriterBack();

            assertThat(rig.losses()).as("after %d steps", step).isEmpty();
        }
    }
}
