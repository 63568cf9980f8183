package dev.shardlog.simulator.durability;

import static dev.shardlog.simulator.SimCluster.OBJECTS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.shardlog.cluster.ConsumerCommand;
import dev.shardlog.cluster.Role;
import dev.shardlog.cluster.SnapshotPointers;
import dev.shardlog.cluster.backends.StoredTails;
import dev.shardlog.cluster.backends.Witness;
import dev.shardlog.cluster.feed.MetadataProtocol;
import dev.shardlog.simulator.Http;
import dev.shardlog.simulator.Scene;
import dev.shardlog.simulator.SimCluster;
import dev.shardlog.testkit.KnownBug;
import dev.shardlog.testkit.SimDisk;
import dev.shardlog.testkit.Wires;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The bucket loses a shard's newest write, and the writer and the service that knew of it die at once. */
@Tag("slow")
class LostTailTest {
    private static final String INDEXER = "indexer-1";

    private static Scene scene(int indexers) {
        return new Scene(1, new SimCluster.Shape(1, 3, 1, 1, 3, 1, indexers, Duration.ofHours(1)), OBJECTS);
    }

    /** Returns the objects that were stored since the write began. */
    private static Map<String, byte[]> writeAndLose(Scene scene, Runnable write) {
        Map<String, byte[]> objects = scene.cluster.bucket().objects();
        Set<String> before = Set.copyOf(objects.keySet());
        write.run();
        kill(scene, scene.cluster.names(Role.WRITER, Role.OBJECT_LOG));
        scene.runMillis(20);
        Map<String, byte[]> lost = new TreeMap<>(objects);
        lost.keySet().removeAll(before);
        objects.keySet().retainAll(before);
        assertThat(lost).isNotEmpty();
        return lost;
    }

    private static void kill(Scene scene, List<String> names) {
        names.forEach(name -> scene.cluster.node(name).kill());
    }

    private static void rebootTheDead(Scene scene) {
        scene.cluster.names().stream()
                .filter(name -> !scene.cluster.node(name).alive())
                .forEach(scene.cluster::reboot);
    }

    /** The service is heard to live, but not what it has stored. */
    private static Wires.Rule silenceTheService(Scene scene) {
        return scene.world
                .wires()
                .drop(message -> message.from().startsWith("object-log")
                        && (message.request() instanceof StoredTails.Vouch
                                || message.request() instanceof MetadataProtocol.CommitCommand));
    }

    /** As {@link #writeAndLose}, where the members are not told, and all other witnesses go back to older notes. */
    private static Map<String, byte[]> writeAndLoseWithItsWitnesses(Scene scene, Runnable write) {
        Wires.Rule untold = scene.world
                .wires()
                .drop(message -> message.request() instanceof Witness.Note
                        && message.to().matches("(metadata|indexer).*"));
        Map<String, byte[]> lost = writeAndLose(scene, write);
        untold.lift();
        for (String name : scene.cluster.names(Role.WRITER, Role.OBJECT_LOG, Role.COORDINATOR)) {
            scene.cluster.node(name).kill();
            SimDisk folder =
                    scene.cluster.witnessFolder(scene.cluster.node(name).disk());
            folder.list().stream().filter(file -> file.startsWith("witnessed")).forEach(folder::loseFile);
        }
        scene.cluster.names(Role.COORDINATOR).forEach(scene.cluster::reboot);
        return lost;
    }

    private static void assertWaitsUntilItIsBack(Scene scene, Map<String, byte[]> lost, String because) {
        rebootTheDead(scene);
        scene.runMillis(10_000);
        assertThat(scene.shard(0).isOpen()).as("the shard has opened short").isFalse();
        assertThat(scene.cluster.condition(scene.owner(0)).waitingFor()).contains(because);

        scene.cluster.bucket().objects().putAll(lost);
        scene.until("it opens", () -> scene.shard(0).isOpen());
        assertThat(scene.open(0).start()).isEqualTo(2);
    }

    @ParameterizedTest
    @ValueSource(strings = {"none", "the leader at once", "all a second later"})
    void theMetadataMembersAreWitnessesWhicheverOfThemRestart(String restarted) {
        Scene scene = scene(0);
        scene.call(0).await();
        Map<String, byte[]> lost = writeAndLose(scene, () -> scene.call(0).await());
        if (restarted.startsWith("the leader")) {
            kill(scene, List.of(scene.cluster.leader()));
        } else if (restarted.startsWith("all")) {
            scene.runMillis(1000);
            kill(scene, scene.cluster.names(Role.METADATA));
        }
        assertWaitsUntilItIsBack(scene, lost, "was stored up to");
        assertThat(scene.verify()).isEqualTo(2);
    }

    @Test
    void aLoneMemberIsAWitnessThoughItAnswersLast() {
        Scene scene = scene(0);
        scene.call(0).await();
        String witness = scene.cluster.names(Role.METADATA).stream()
                .filter(name -> !name.equals(scene.cluster.leader()))
                .findFirst()
                .orElseThrow();
        Wires.Rule silence = scene.world
                .wires()
                .drop(message -> message.from().startsWith("object-log")
                        && !message.to().equals(witness)
                        && (message.request() instanceof StoredTails.Vouch
                                || message.request() instanceof MetadataProtocol.CommitCommand));
        Map<String, byte[]> lost = writeAndLose(scene, () -> scene.call(0).await());
        silence.lift();
        scene.world
                .wires()
                .setExtraDelay(message -> Duration.ofMillis(
                        message.from().equals(witness) && message.request() instanceof StoredTails.Ask ? 50 : 0));
        assertWaitsUntilItIsBack(scene, lost, "was stored up to");
    }

    @Test
    void anIndexerIsAWitnessWhereTheMetadataIsNone() {
        Scene scene = scene(1);
        Http http = new Http(scene.cluster, "shopper");
        http.await("PUT /shop/_doc/first", "{}");
        Wires.Rule silence = silenceTheService(scene);
        Map<String, byte[]> lost = writeAndLose(scene, () -> http.await("PUT /shop/_doc/lost", "{}"));
        silence.lift();
        assertWaitsUntilItIsBack(scene, lost, INDEXER + " has applied them");
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void anIndexerThatSleptThroughTheLossSkipsNoWrite(boolean logHasGrownPastIt) {
        Scene scene = scene(1);
        Http http = new Http(scene.cluster, "shopper");
        http.await("PUT /shop/_doc/first", "{}");
        Wires.Rule silence = silenceTheService(scene);
        writeAndLoseWithItsWitnesses(scene, () -> http.await("PUT /shop/_doc/lost", "{}"));
        scene.cluster.node(INDEXER).pause();
        silence.lift();
        rebootTheDead(scene);
        int early = logHasGrownPastIt ? 3 : 0;
        for (int write = 0; write < early; write++) {
            scene.call(0).await();
        }
        scene.runMillis(5000);
        scene.cluster.node(INDEXER).resume();
        scene.runMillis(5000);

        http.await("PUT /shop/_doc/new?refresh=true", "{}");
        assertThat(http.await("GET /shop/_search", "").at("/hits/hits").findValuesAsString("_id"))
                .containsExactlyInAnyOrder("first", "new");
    }

    /** What has the lost write, while the indexer is down and the log grows past it. */
    enum Ahead {
        FILES,
        SNAPSHOT,
        BOTH
    }

    @ParameterizedTest
    @EnumSource
    void anIndexerThatStartsAheadOfTheLogSkipsNoWrite(Ahead ahead) {
        Scene scene = scene(1);
        Http http = new Http(scene.cluster, "shopper");
        http.await("PUT /shop/_doc/first", "{}");
        if (ahead == Ahead.FILES) {
            scene.cluster.bucket().refuse(call -> call.key().contains(SnapshotPointers.PREFIX));
        }
        Wires.Rule silence = silenceTheService(scene);
        Wires.Rule progress = scene.world
                .wires()
                .drop(message -> message.request() instanceof MetadataProtocol.CommitCommand commit
                        && commit.command() instanceof ConsumerCommand.Pass);
        Map<String, byte[]> lost = writeAndLoseWithItsWitnesses(scene, () -> {
            http.await("PUT /shop/_doc/lost", "{}");
            scene.world.runFor(Duration.ofMinutes(ahead == Ahead.FILES ? 2 : 6));
            kill(scene, List.of(INDEXER));
        });
        lost.keySet().removeIf(key -> !key.contains(SnapshotPointers.PREFIX));
        assertThat(lost.isEmpty()).as("there is no snapshot").isEqualTo(ahead == Ahead.FILES);
        scene.cluster.bucket().objects().putAll(lost);
        silence.lift();
        progress.lift();
        scene.cluster.names(Role.WRITER, Role.OBJECT_LOG).forEach(scene.cluster::reboot);
        scene.runMillis(5000);
        http.sendTo(scene.owner(0), "PUT /shop/_doc/new", "{}", null, answer -> {});
        scene.runMillis(1000);
        assertThat(scene.call(0).await().position()).isEqualTo(2);

        scene.cluster.start(
                INDEXER,
                ahead == Ahead.SNAPSHOT
                        ? new SimDisk(scene.world.random())
                        : scene.cluster.node(INDEXER).disk());
        http.await("POST /shop/_refresh", "");
        assertThat(http.await("GET /shop/_search", "").at("/hits/hits").findValuesAsString("_id"))
                .containsExactlyInAnyOrder("first", "new");
    }

    @Test
    void noPositionIsGivenAgainWhenTheMembersHaveNotHeardFromTheService() {
        Scene scene = scene(0);
        scene.call(0).await();
        Wires.Rule silence = silenceTheService(scene);
        Map<String, byte[]> lost = writeAndLose(scene, () -> scene.call(0).await());
        silence.lift();
        assertWaitsUntilItIsBack(scene, lost, "notes that they were durable");
    }

    @Test
    void aWriteThatOnlyItsWriterCanNoteWaits() {
        Scene scene = scene(0);
        scene.call(0).await();
        Wires.Rule alone = scene.world.wires().drop(message -> message.request() instanceof Witness.Note);
        var sent = scene.call(0).send();
        scene.runMillis(10_000);
        assertThat(sent).isNotDone();
        assertThat(scene.cluster.condition("writer-1").waitingFor()).contains("more witnesses");

        alone.lift();
        assertThat(scene.world.await(sent).position()).isEqualTo(1);
    }

    /** Every node answers, with just what it would hold had the write never been sent. */
    @Test
    @KnownBug(id = "loss-8", failsWith = "the shard has opened short")
    void noPositionIsGivenAgainWhenEveryWitnessHasOldNotes() {
        Scene scene = scene(0);
        scene.call(0).await();
        Wires.Rule silence = silenceTheService(scene);
        Map<String, byte[]> lost =
                writeAndLoseWithItsWitnesses(scene, () -> scene.call(0).await());
        silence.lift();
        assertWaitsUntilItIsBack(scene, lost, "");
    }
}
