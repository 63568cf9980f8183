package dev.shardlog.simulator.durability;

import static dev.shardlog.simulator.SimCluster.BROKERS;
import static dev.shardlog.simulator.SimCluster.OBJECTS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.shardlog.cluster.MemberCommand;
import dev.shardlog.cluster.OrderCommand;
import dev.shardlog.cluster.Role;
import dev.shardlog.cluster.backends.StoredTails;
import dev.shardlog.cluster.backends.Witness;
import dev.shardlog.log.Gap;
import dev.shardlog.loglet.Registry.Liveness;
import dev.shardlog.protocol.ProducerId;
import dev.shardlog.recovery.Declarations;
import dev.shardlog.simulator.Scene;
import dev.shardlog.simulator.SimCluster;
import dev.shardlog.simulator.StoppedCluster;
import dev.shardlog.testkit.KnownBug;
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
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A disk that holds no copy of a write knows of it before anyone else does, and never knows too much. */
class WitnessTest {
    private static final String NOTED = "notes that they were durable";
    private static final Declarations NO_LOSS = new Declarations(Set.of(), Set.of(), false);

    /** A shard with one write, whose copies can be taken back to that moment. */
    private static final class Rig {
        final Scene scene;
        final SimCluster cluster;
        final Map<String, SimDisk> replaced = new TreeMap<>();
        final Map<String, byte[]> lostObjects = new TreeMap<>();
        private final Set<String> objects;

        Rig(String backend, int members) {
            this(backend, members, 0);
        }

        Rig(String backend, int members, int indexers) {
            scene = new Scene(1, new SimCluster.Shape(1, members, 1, 1, 3, 1, indexers, Duration.ofHours(1)), backend);
            cluster = scene.cluster;
            if (backend.equals(BROKERS)) {
                scene.world.await(scene.clients.commit(new OrderCommand.Exclude(OBJECTS, true)));
                kill(List.of("broker-3"));
            } else {
                // The service's own word may or may not be recorded in time.
                scene.world.wires().drop(message -> message.request() instanceof StoredTails.Vouch);
            }
            scene.call(0).await();
            scene.runMillis(4000);
            cluster.names(Role.BROKER)
                    .forEach(
                            name -> replaced.put(name, cluster.node(name).disk().copy()));
            objects = Set.copyOf(cluster.bucket().objects().keySet());
        }

        List<String> matching(String pattern) {
            return cluster.names().stream()
                    .filter(name -> name.matches(pattern))
                    .toList();
        }

        void kill(List<String> names) {
            names.forEach(name -> cluster.node(name).kill());
        }

        void writeAndLoseEveryCopy() {
            assertThat(scene.call(0).await().position()).isEqualTo(1);
            kill(cluster.names());
            scene.runMillis(1000);
            lostObjects.putAll(cluster.bucket().objects());
            lostObjects.keySet().removeAll(objects);
            cluster.bucket().objects().keySet().retainAll(objects);
        }

        StoppedCluster stop() {
            StoppedCluster stopped = new StoppedCluster(cluster, cluster.names());
            replaced.forEach(stopped::replaceDisk);
            replaced.clear();
            return stopped;
        }

        void assertWaitsFor(String what) {
            scene.runMillis(15_000);
            assertThat(scene.shard(0).isOpen()).as("the shard has opened short").isFalse();
            assertThat(cluster.condition(scene.owner(0)).waitingFor()).contains(what);
        }
    }

    @ParameterizedTest
    @CsvSource({
        "3, nobody, writer-1",
        "3, nobody, metadata-1",
        "1, nobody, writer-1",
        "3, metadata-[12], writer-1",
        "3, metadata.*, writer-1|coordinator-1",
        "1, metadata.*, writer-1|object-log-1"
    })
    void aShardWaitsForItsLastWriteAfterAPowerLoss(int members, String deadBefore, String emptiedAfter) {
        for (String backend : List.of(BROKERS, OBJECTS)) {
            Rig rig = new Rig(backend, members);
            rig.kill(rig.matching(deadBefore));
            rig.writeAndLoseEveryCopy();
            rig.matching(emptiedAfter).forEach(name -> rig.replaced.put(name, new SimDisk(rig.scene.world.random())));
            rig.stop().start();

            rig.assertWaitsFor(NOTED);
        }
    }

    /** A takeover after such a write could not tell it from the death of a writer, or of one zone. */
    @ParameterizedTest
    @CsvSource({
        "1, metadata.*|coordinator.*",
        "1, metadata.*|coordinator.*|object-log.*",
        "3, metadata.*|coordinator.*|object-log.*"
    })
    void aWriteWaitsForAQuorumOfWitnesses(int members, String dead) {
        Rig rig = new Rig(BROKERS, members);
        List<String> away = rig.matching(dead);
        rig.kill(away);
        CompletableFuture<?> sent = rig.scene.call(0).send();
        rig.scene.runMillis(10_000);
        assertThat(sent).isNotDone();
        assertThat(rig.cluster.condition("writer-1").waitingFor()).contains("more witnesses", "coordinator-1");

        away.stream().filter(name -> !name.startsWith("metadata")).forEach(rig.cluster::reboot);
        rig.scene.world.await(sent);
    }

    @ParameterizedTest
    @CsvSource({
        "metadata.*, writer-1|coordinator-1|object-log-1, nobody",
        "metadata.*, coordinator-1|object-log-1, writer-1"
    })
    void aShardWaitsWhileEveryWitnessOfItsLastWriteStaysDownOrIsEmptied(
            String deadBefore, String deadAfter, String emptied) {
        for (String backend : List.of(BROKERS, OBJECTS)) {
            Rig rig = new Rig(backend, 3);
            rig.kill(rig.matching(deadBefore));
            rig.writeAndLoseEveryCopy();
            rig.matching(emptied).forEach(name -> rig.replaced.put(name, new SimDisk(rig.scene.world.random())));
            rig.cluster.keepOff(rig.matching(deadAfter));
            rig.stop().start();
            rig.cluster.add(Role.WRITER);
            rig.cluster.add(Role.OBJECT_LOG);
            rig.assertWaitsFor("only they may know");

            rig.cluster.keepOff(List.of());
            rig.cluster.reboot("coordinator-1");
            rig.assertWaitsFor(NOTED);
        }
    }

    @Test
    void aShardWaitsForEmptiedWitnessesThroughTheirRestartsUntilOneIsDeclaredLost() {
        Rig rig = new Rig(BROKERS, 3, 2);
        rig.kill(rig.cluster.names(Role.METADATA, Role.COORDINATOR, Role.OBJECT_LOG));
        rig.writeAndLoseEveryCopy();
        StoppedCluster stopped = rig.stop();
        rig.cluster.names(Role.WRITER, Role.INDEXER).forEach(stopped::wipe);
        stopped.start();
        rig.assertWaitsFor("indexer-1 (emptied), indexer-2 (emptied), writer-1 (emptied)");
        rig.stop().start();
        rig.assertWaitsFor("'declare-lost'");

        rig.kill(List.of("indexer-1"));
        long run = rig.cluster.state().members().get("indexer-1").incarnation();
        rig.scene.world.await(rig.scene.clients.commit(new MemberCommand.Judge("indexer-1", run, Liveness.LOST)));
        rig.scene.until("the shard is open", () -> rig.scene.shard(0).isOpen());
    }

    @ParameterizedTest
    @ValueSource(strings = {BROKERS, OBJECTS})
    void disksThatWereReplacedLongAgoHoldNoShard(String backend) {
        Rig rig = new Rig(backend, 3, 2);
        rig.replaced.clear();
        for (String name : rig.cluster.names(Role.INDEXER)) {
            rig.kill(List.of(name));
            rig.cluster.start(name, new SimDisk(rig.scene.world.random()));
        }
        rig.scene.runMillis(15_000);
        StoppedCluster stopped = rig.stop();
        rig.cluster.names(Role.WRITER, Role.COORDINATOR, Role.OBJECT_LOG).forEach(stopped::wipe);
        stopped.start();

        assertThat(rig.scene.call(0).await().position()).isEqualTo(1);
    }

    /** A new disk counts as emptied for 10 s, and health is green sooner. */
    @Test
    @KnownBug(id = "hang-2761", failsWith = "(emptied)")
    void aReplacedDiskHoldsNoShardOnceTheClusterIsGreen() {
        Rig rig = new Rig(OBJECTS, 3);
        String heir = rig.cluster.add(Role.WRITER);
        rig.cluster.add(Role.OBJECT_LOG);
        rig.kill(List.of("metadata-3"));
        rig.cluster.start("metadata-3", new SimDisk(rig.scene.world.random()));
        rig.cluster.awaitGreen();
        rig.kill(List.of("writer-1", "object-log-1"));
        rig.scene.runMillis(30_000);

        assertThat(rig.cluster.condition(heir).waitingFor()).isEmpty();
        assertThat(rig.scene.shard(0).isOpen()).isTrue();
    }

    /** Every node answers, with just what it would hold had the write never been sent. */
    @Test
    @KnownBug(id = "loss-20", failsWith = "the shard has opened short")
    void aShardWaitsWhenEveryWitnessHasAnOldDisk() {
        Rig rig = new Rig(BROKERS, 3);
        rig.kill(rig.cluster.names(Role.METADATA));
        rig.cluster
                .names(Role.WRITER, Role.COORDINATOR, Role.OBJECT_LOG)
                .forEach(name -> rig.replaced.put(name, rig.cluster.backUp(name)));
        rig.writeAndLoseEveryCopy();
        rig.stop().start();

        rig.assertWaitsFor("");
    }

    @Test
    void aSilentWitnessIsNotSentEveryNote() {
        Rig rig = new Rig(BROKERS, 3);
        Wires.Rule silent = rig.scene
                .world
                .wires()
                .drop(message -> message.request() instanceof Witness.Note
                        && message.to().equals("metadata-3"));
        ProducerId producer = ProducerId.issue(rig.scene.app);
        for (int sequence = 1; sequence <= 600; sequence++) {
            rig.scene.new Call(producer, sequence, 0).await();
        }
        assertThat(silent.hits()).isLessThan(200);
    }

    @Test
    void witnessesThatWereSilentLongAgoAreWaitedForAgain() {
        Rig rig = new Rig(BROKERS, 3);
        // The stand-ins have no lasting disks, so they are enough only once the members are found silent.
        Wires.Rule outage = rig.scene
                .world
                .wires()
                .drop(message -> message.request() instanceof Witness.Note
                        && message.to().startsWith("metadata"));
        rig.scene.call(0).await();
        rig.scene.runMillis(20_000);

        CompletableFuture<?> sent = rig.scene.call(0).send();
        rig.scene.runMillis(50);
        assertThat(sent).isNotDone();
        outage.lift();
        rig.scene.world.await(sent);
    }

    @Test
    void declaringTheBrokersLostEndsTheWait() {
        Rig rig = new Rig(OBJECTS, 3);
        rig.scene.switchTo(BROKERS);
        rig.scene.runMillis(1000);
        Map<String, SimDisk> old = new TreeMap<>();
        List.of("broker-1", "broker-2")
                .forEach(name -> old.put(name, rig.cluster.node(name).disk().copy()));
        Wires.Rule missed = rig.scene.world.wires().drop(rig.scene.between("writer-1", "broker-3", false));
        rig.scene.call(0).await();
        rig.kill(List.of("writer-1", "broker-1", "broker-2"));
        missed.lift();
        old.forEach(rig.cluster::start);
        rig.cluster.reboot("writer-1");
        rig.assertWaitsFor(NOTED);

        for (String name : old.keySet()) {
            rig.cluster.node(name).kill();
            long run = rig.cluster.state().members().get(name).incarnation();
            rig.scene.world.await(rig.scene.clients.commit(new MemberCommand.Judge(name, run, Liveness.LOST)));
            rig.cluster.add(Role.BROKER);
        }
        assertThat(rig.scene.call(0).await().position()).isEqualTo(1 + Gap.AFTER_LOST_BROKERS);
    }

    @ParameterizedTest
    @CsvSource({"1, writer-1", "1, metadata-1", "3, writer-1|metadata-1", "3, metadata.*"})
    void othersStandInForFullDisks(int members, String full) {
        Rig rig = new Rig(BROKERS, members);
        for (String name : rig.matching(full)) {
            SimDisk folder = rig.cluster.witnessFolder(rig.cluster.node(name).disk());
            folder.list().forEach(folder::loseFile);
            folder.setCapacity(0);
        }
        rig.writeAndLoseEveryCopy();
        rig.stop().start();

        rig.assertWaitsFor(NOTED);
    }

    @ParameterizedTest
    @ValueSource(strings = {BROKERS, OBJECTS})
    void aTakeoverNeedsNoWitnessButMostMembersAndTheWriters(String backend) {
        Rig rig = new Rig(backend, 3);
        rig.scene
                .world
                .wires()
                .drop(message -> message.request() instanceof Witness.Ask
                        && message.to().matches("metadata-1|coordinator-1|object-log-1"));
        rig.stop().start();

        assertThat(rig.scene.call(0).await().position()).isEqualTo(1);
    }

    @Test
    void aTakeoverWaitsForWitnessesThatAreUpButNotHeard() {
        Rig rig = new Rig(BROKERS, 3);
        rig.writeAndLoseEveryCopy();
        Wires.Rule unheard = rig.scene.world.wires().drop(message -> message.request() instanceof Witness.Ask);
        rig.stop().start();
        rig.assertWaitsFor("to say how far its log was durable");

        unheard.lift();
        rig.assertWaitsFor(NOTED);
    }

    @ParameterizedTest
    @ValueSource(strings = {BROKERS, OBJECTS})
    void acceptingTheLossEndsTheWaitForGood(String backend) {
        Rig rig = new Rig(backend, 3);
        rig.writeAndLoseEveryCopy();
        rig.stop().start();
        rig.assertWaitsFor(NOTED);

        recoverAcceptingLoss(rig, "positions 1-1 are gone");
        assertThat(rig.scene.call(0).await().position()).isEqualTo(1 + Gap.AFTER_RECOVERY);

        rig.stop().start();
        assertThat(rig.scene.call(0).await().position()).isEqualTo(2 + Gap.AFTER_RECOVERY);
    }

    @Test
    void oneRunAlsoEndsAWaitForTwoEmptiedBrokers() {
        Rig rig = new Rig(BROKERS, 3);
        rig.writeAndLoseEveryCopy();
        rig.replaced.replaceAll((name, old) -> new SimDisk(rig.scene.world.random()));
        rig.stop().start();
        rig.assertWaitsFor("came back with an empty disk");

        recoverAcceptingLoss(rig, "came back with an empty disk");
        rig.scene.until("the shard is open", () -> rig.scene.shard(0).isOpen());
        assertThat(rig.scene.open(0).start()).isGreaterThanOrEqualTo(Gap.AFTER_RECOVERY);
    }

    @Test
    void aWaitThatHasEndedIsNoLoss() {
        Rig rig = new Rig(OBJECTS, 3);
        waitAndBringTheObjectsBack(rig).start();
        assertThat(rig.scene.call(0).await().position()).isEqualTo(2);

        assertThat(rig.stop().recover(NO_LOSS).losses()).isEmpty();
    }

    /** The cluster cannot be started to find out that they are back. */
    @Test
    void writesThatReturnOnceTheMetadataIsLostCostNoGap() {
        Rig rig = new Rig(OBJECTS, 3);
        StoppedCluster stopped = waitAndBringTheObjectsBack(rig);
        rig.cluster.names(Role.METADATA).forEach(stopped::wipe);

        assertThat(stopped.recover(NO_LOSS).losses()).anyMatch(line -> line.contains("positions 1-1"));
        stopped.start();
        rig.scene.clients.reconnect();
        assertThat(rig.scene.call(0).await().position()).isEqualTo(2);
    }

    private static StoppedCluster waitAndBringTheObjectsBack(Rig rig) {
        rig.writeAndLoseEveryCopy();
        rig.stop().start();
        rig.assertWaitsFor(NOTED);
        rig.cluster.bucket().objects().putAll(rig.lostObjects);
        return rig.stop();
    }

    private static void recoverAcceptingLoss(Rig rig, String loss) {
        StoppedCluster stopped = rig.stop();
        assertThatThrownBy(() -> stopped.recover(NO_LOSS)).hasMessageContainingAll("Shard 0", loss, "--accept-loss");
        assertThat(stopped.recover(new Declarations(Set.of(), Set.of(), true)).losses())
                .anyMatch(line -> line.contains(loss));
        stopped.start();
        rig.scene.clients.reconnect();
    }

    @ParameterizedTest
    @ValueSource(strings = {BROKERS, OBJECTS})
    void aPowerLossAtAnyStepOfAWriteNeedsNoOperatorBesideOneLostDisk(String backend) {
        boolean acknowledged = false;
        for (int step = 0; !acknowledged; step++) {
            Rig rig = new Rig(backend, 3);
            Scene.Call call = rig.scene.call(0);
            CompletableFuture<?> sent = call.send();
            rig.scene.world.runFor(Duration.ofNanos(step * (backend.equals(BROKERS) ? 400_000L : 2_000_000L)));
            acknowledged = sent.isDone();
            StoppedCluster stopped = new StoppedCluster(rig.cluster, rig.cluster.names());
            stopped.wipe("broker-" + (1 + step % 2));
            stopped.start();

            rig.scene.world.await(sent);
            assertThat(rig.scene.verify()).isEqualTo(2);
        }
    }

    @Test
    void noLinkShowsAWriteThatNoWitnessHas() {
        Rig rig = new Rig(OBJECTS, 3);
        SimDisk folder = rig.cluster.witnessFolder(rig.cluster.node("writer-1").disk());
        folder.list().forEach(folder::loseFile);
        folder.setCapacity(0);
        Wires.Rule untold = rig.scene.world.wires().drop(message -> message.request() instanceof Witness.Note);
        CompletableFuture<?> sent = rig.scene.call(0).send();
        rig.scene.until("the write is durable", () -> untold.hits() > 0);
        rig.scene.order(BROKERS);
        rig.scene.runMillis(1500);
        assertThat(sent).isNotDone();
        assertThat(rig.scene.open(0).start()).isLessThan(2);

        untold.lift();
        rig.scene.awaitSettled(BROKERS);
        rig.scene.world.await(sent);
        assertThat(rig.scene.verify()).isEqualTo(2);
    }
}
