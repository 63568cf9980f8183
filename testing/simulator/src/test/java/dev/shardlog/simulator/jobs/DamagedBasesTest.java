package dev.shardlog.simulator.jobs;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.shardlog.cluster.Base;
import dev.shardlog.cluster.Bases;
import dev.shardlog.cluster.ClusterState;
import dev.shardlog.cluster.Command;
import dev.shardlog.cluster.Partition;
import dev.shardlog.cluster.Role;
import dev.shardlog.cluster.SnapshotPointers;
import dev.shardlog.indexer.snapshot.Snapshot;
import dev.shardlog.indexer.snapshot.SnapshotManifest;
import dev.shardlog.indexer.snapshot.Twin;
import dev.shardlog.runtime.Wire;
import dev.shardlog.simulator.SimCluster;
import dev.shardlog.testkit.SimBucket;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tools.jackson.databind.JsonNode;

/** The bucket damages a base, after cleanup has taken the log before it. */
@Tag("slow")
class DamagedBasesTest {
    private final JobScene scene = new JobScene(1, Bases.LEAST_RETENTION);

    private final SimBucket bucket = scene.cluster.bucket();

    private Base oldestAfterCleanup() {
        scene.feedFor("shop", 3);
        scene.switchTo(SimCluster.OBJECTS);
        awaitCleanup();
        return Bases.of(scene.cluster.state()).ofShard(0).getFirst();
    }

    private void awaitCleanup() {
        scene.world.runUntil(
                Duration.ofMinutes(15),
                "cleanup",
                () -> scene.cluster.state().shard(0).chain().head() > 0);
    }

    private List<String> packsOf(Base base) {
        return SnapshotManifest.decode(bucket.objects().get(base.manifest())).packKeys().stream()
                .sorted()
                .toList();
    }

    private void wreck(String key) {
        bucket.replace(key, new byte[bucket.objects().get(key).length]);
    }

    @Test
    void aRestoreNeedsNoScrubToGetPastDamagedPacks() {
        Base oldest = oldestAfterCleanup();
        Map<String, Long> ledger = scene.feedFor("shop", 1);
        bucket.refuse(call -> call.verb() == SimBucket.Verb.PUT && call.key().startsWith(SnapshotPointers.PREFIX));
        packsOf(oldest).forEach(this::wreck);
        scene.restoreAndCheck("shop", scene.now(), "copy", ledger);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void eitherCopyIsMendedFromTheOther(boolean hitsTwins) {
        Base oldest = oldestAfterCleanup();
        scene.ask("PUT /_log/settings", "{'retention':'48h'}");
        Map<String, byte[]> sound = new TreeMap<>();
        Stream.concat(Stream.of(oldest.manifest()), packsOf(oldest).stream())
                .map(key -> hitsTwins ? Twin.keyOf(key) : key)
                .forEach(key -> sound.put(key, bucket.objects().get(key)));

        sound.keySet().forEach(this::wreck);
        scene.world.runFor(Duration.ofMinutes(2));

        sound.forEach(
                (key, contents) -> assertThat(bucket.objects().get(key)).as(key).isEqualTo(contents));
    }

    @Test
    void healthTellsOfTheLossOfBothCopies() {
        Base oldest = oldestAfterCleanup();
        scene.ask("PUT /_log/settings", "{'retention':'48h'}");
        List.of(oldest.manifest(), Twin.keyOf(oldest.manifest())).forEach(bucket::lose);
        scene.world.runFor(Duration.ofMinutes(2));
        assertThat(scene.cluster.names(Role.INDEXER).stream()
                        .flatMap(name -> scene.cluster.condition(name).problems().stream()))
                .anyMatch(problem -> problem.contains("restores fail for instants before"));
    }

    @Test
    void aBaseReplacesNoLogBeforeItHasBeenReadBack() {
        SimBucket.Rule unread = bucket.hold(
                call -> call.verb() == SimBucket.Verb.GET && call.key().startsWith(SnapshotPointers.PREFIX));
        SimBucket.Rule unlisted = bucket.hold(
                call -> call.verb() == SimBucket.Verb.LIST && call.key().startsWith(SnapshotPointers.PREFIX));
        scene.feedFor("shop", 3);
        scene.switchTo(SimCluster.OBJECTS);
        scene.world.runFor(Duration.ofMinutes(8));
        assertThat(Bases.of(scene.cluster.state()).ofShard(0)).isNotEmpty();
        assertThat(scene.cluster.state().shard(0).chain().head()).isZero();

        unread.lift();
        unlisted.lift();
        awaitCleanup();
    }

    @Test
    void cleanupGoesOnIfTheBucketTakesNoTwins() {
        SimBucket.Rule refused = bucket.refuse(
                call -> call.verb() == SimBucket.Verb.PUT && call.key().endsWith(Twin.keyOf("")));
        oldestAfterCleanup();
        assertThat(refused.hits()).isPositive();
    }

    @Test
    void aTwinThatTheBucketRefusesOnceIsSoonStored() {
        SimBucket.Rule refused = bucket.refuse(
                call -> call.verb() == SimBucket.Verb.PUT && call.key().endsWith(Twin.keyOf("")));
        scene.feedFor("shop", 3);
        scene.world.runUntil(Duration.ofMinutes(15), "a twin to be refused", () -> refused.hits() > 0);
        refused.lift();
        for (int second = 0; second < 30; second++) {
            scene.world.runFor(Duration.ofSeconds(1));
            assertThat(scene.cluster.names(Role.INDEXER).stream()
                            .flatMap(name -> scene.cluster.condition(name).problems().stream()))
                    .noneMatch(problem -> problem.contains("without a second copy"));
        }
    }

    @Test
    void aSnapshotThatWasOnlyUnreadableStillCountsForRestoresAndMoves() {
        Partition partition = withASnapshot();
        ClusterState state = scene.cluster.state();
        Snapshot sound = requireNonNull(Snapshot.of(state, partition));
        Snapshot marked = new Snapshot(
                sound.uploader(),
                sound.manifest(),
                sound.positions(),
                true,
                true,
                sound.lineage(),
                sound.documents(),
                sound.renewedMillis(),
                sound.segments());
        state = state.apply(new Command.Put(
                Map.of(),
                Map.of(SnapshotPointers.keyOf(partition), Wire.encode(marked)),
                Bases.of(state).all().stream().map(Base::key).toList()));

        assertThat(Base.ofSnapshot(state, partition, 0, 0)).isNotNull();
        assertThat(scene.world.await(Snapshot.objectKeys(state, bucket.view(scene.world.start("mover")))))
                .contains(sound.manifest());
    }

    @Test
    void aLatePinOfARetiredSnapshotIsRefusedOnceItsObjectsMayGo() {
        Partition partition = withASnapshot();
        ClusterState early = scene.cluster.state();
        SimCluster.Running planner = scene.cluster.attach("planner");
        // Under this retention no other base spares the partition's objects.
        scene.ask("PUT /_log/settings", "{'retention':'1m'}");
        String folder = SnapshotPointers.keyOf(partition) + "/";
        SimBucket.Rule deleting = bucket.holdReplies(call -> call.verb() == SimBucket.Verb.DELETE
                && call.key().startsWith(folder)
                && scene.cluster.state().layout().find(partition.id()).isEmpty());
        scene.ask(
                "PUT /_log/settings",
                "{'partitions':'" + 2 * early.layout().partitions().size() + "'}");
        scene.world.runUntil(
                Duration.ofMinutes(5),
                "the split",
                () -> scene.cluster.state().layout().find(partition.id()).isEmpty());
        Map<String, Long> expected = new TreeMap<>();
        Map<String, byte[]> writes = new TreeMap<>();
        Base late = requireNonNull(Base.ofSnapshot(scene.cluster.state(), partition, 0, 0));
        late.pin(scene.cluster.state(), expected, writes);
        scene.world.runUntil(
                Duration.ofMinutes(5),
                "the sweep",
                () -> bucket.keys(late.manifest()).isEmpty());

        assertThat(deleting.hits()).isPositive();
        assertThatThrownBy(() ->
                        scene.world.await(planner.metadata().commit(new Command.Put(expected, writes, List.of()))))
                .hasMessageContaining("has changed");
    }

    private Partition withASnapshot() {
        scene.feedFor("shop", 3);
        Partition partition = scene.cluster.state().layout().partitionOf(0);
        scene.world.runUntil(
                Duration.ofMinutes(5), "a snapshot", () -> Snapshot.of(scene.cluster.state(), partition) != null);
        return partition;
    }

    @Test
    void aSweepKeepsADamagedBaseWhoseTwinIsNotServedForAWhile() {
        Base oldest = oldestAfterCleanup();
        Map<String, Long> ledger = scene.feedFor("shop", 1);
        String at = scene.now();
        Partition partition = scene.cluster.state().layout().partitionOf(0);
        scene.feedFor("shop", 3);
        scene.world.runUntil(
                Duration.ofMinutes(2),
                "the next snapshot, which a sweep follows",
                () -> !Snapshot.of(scene.cluster.state(), partition).manifest().equals(oldest.manifest()));
        bucket.damage(oldest.manifest(), 20);
        SimBucket.Rule errors = bucket.refuse(
                call -> call.verb() == SimBucket.Verb.GET && call.key().equals(Twin.keyOf(oldest.manifest())));

        scene.world.runFor(Duration.ofSeconds(15));
        assertThat(errors.hits()).as("the sweep's gets of the twin").isPositive();
        errors.lift();

        scene.restoreAndCheck("shop", at, "copy", ledger);
    }

    @Test
    void damageToTheOldestBaseCostsNoInstantOfTheRetention() {
        Base oldest = oldestAfterCleanup();
        Map<String, Long> ledger = scene.feedFor("shop", 1);
        String at = scene.now();
        scene.feedFor("shop", 1);

        bucket.damage(oldest.manifest(), 20);
        scene.world.runFor(Duration.ofSeconds(90));
        scene.ask("PUT /_log/jobs/copy", JobScene.restoring("shop", at));
        JsonNode job = scene.awaitEnd("copy");
        assertThat(job.get("state").asString())
                .as("the restore of an instant within the retention: %s", job)
                .isEqualTo("done");
        assertThat(scene.found("copy")).isEqualTo(ledger);
    }
}
