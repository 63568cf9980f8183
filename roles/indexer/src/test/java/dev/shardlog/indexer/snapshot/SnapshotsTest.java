package dev.shardlog.indexer.snapshot;

import static org.assertj.core.api.Assertions.assertThat;

import dev.shardlog.cluster.Partition;
import dev.shardlog.indexer.MemoryFolders;
import dev.shardlog.indexer.Model;
import dev.shardlog.indexer.Rig;
import dev.shardlog.protocol.Write;
import dev.shardlog.testkit.SimBucket;
import java.io.IOException;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import org.apache.lucene.store.Directory;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@Tag("slow")
class SnapshotsTest {
    private static final List<String> BOTH = List.of("indexer-1", "indexer-2");

    private static Rig started(long seed, int shards) {
        Rig rig = new Rig(seed, shards, 2).apart().startAll();
        rig.create("shop", Model.PROPERTIES);
        return rig;
    }

    private static void write(Rig rig, int writes) {
        for (int i = 0; i < writes; i++) {
            rig.append(Model.randomWrite("shop", rig.world.random(), 80));
        }
    }

    @Test
    @Tag("trap-34")
    void everyReplicaLosesItsDiskAfterCleanupAndNothingIsLost() {
        Rig rig = started(1, 3);
        write(rig, 500);
        rig.awaitCleanup();
        write(rig, 100);
        BOTH.forEach(name -> rig.restart(name, new MemoryFolders()));
        rig.assertAgreesWithModel("shop");
        assertThat(rig.goneReads).isZero();
    }

    @Test
    @Tag("trap-34")
    void aDeadStoreHoldsBackCleanupButNotIndexing() {
        Rig rig = started(1, 1);
        SimBucket.Rule outage = rig.bucket.hold(call -> call.key().endsWith("manifest"));
        write(rig, 200);
        rig.world.runFor(Duration.ofSeconds(90));
        write(rig, 200);
        rig.assertAgreesWithModel("shop");
        assertThat(outage.hits()).isPositive();
        assertThat(rig.state.needed(0)).isZero();
        outage.lift();
        rig.awaitCleanup();
        assertOnlyLiveObjectsRemain(rig);
    }

    @Test
    void anOutageOfTheMetadataCostsEachReplicaOneUpload() {
        Rig rig = started(1, 1);
        write(rig, 200);
        rig.awaitCleanup();
        assertOnlyLiveObjectsRemain(rig);
        rig.cutFromMetadata.addAll(BOTH);
        write(rig, 200);
        rig.world.runFor(Duration.ofMinutes(3));
        assertThat(rig.bucket.keys(""))
                .filteredOn(key -> key.endsWith("manifest"))
                .hasSize(1 + BOTH.size());

        rig.cutFromMetadata.clear();
        rig.awaitCleanup();
        assertOnlyLiveObjectsRemain(rig);
        BOTH.forEach(name -> rig.restart(name, new MemoryFolders()));
        rig.assertAgreesWithModel("shop");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void uploadsThatFailLeaveTheirRoomToTheNext(boolean deletesFailToo) {
        Rig rig = started(1, 1);
        SimBucket.Rule refusal = rig.bucket.refuse(call -> call.verb() == SimBucket.Verb.DELETE
                ? deletesFailToo
                : call.key().endsWith("manifest"));
        write(rig, 200);
        rig.world.runUntil(Duration.ofMinutes(1), "an upload", () -> refusal.hits() > 0);
        rig.bucket.setCapacity(3 * rig.bucket.storedBytes());
        rig.world.runFor(Duration.ofMinutes(1));
        refusal.lift();
        rig.awaitCleanup();
        assertOnlyLiveObjectsRemain(rig);
    }

    @Test
    void manifestsThatHaveSwappedPlacesCountAsDamage() {
        Rig rig = started(1, 2);
        write(rig, 200);
        rig.awaitCleanup();
        List<String> keys = rig.state
                .layout()
                .all()
                .map(partition -> Snapshot.of(rig.state, partition).manifest())
                .toList();
        Map<String, byte[]> objects = rig.bucket.objects();
        objects.put(keys.getFirst(), objects.put(keys.getLast(), objects.get(keys.getFirst())));
        Set<String> swapped = Set.copyOf(objects.keySet());

        rig.world.runFor(Duration.ofSeconds(12));
        assertThat(rig.bucket.keys("")).as("what the sweep has left").containsAll(swapped);
        rig.world.runFor(Duration.ofMinutes(2));
        BOTH.forEach(name -> rig.restart(name, new MemoryFolders()));
        rig.assertAgreesWithModel("shop");
    }

    @Test
    void anEarlierManifestOfTheSamePartitionCountsAsDamage() {
        Rig rig = started(1, 1);
        Partition partition = rig.state.layout().partitions().getFirst();
        write(rig, 200);
        rig.awaitCleanup();
        byte[] earlier =
                rig.bucket.objects().get(Snapshot.of(rig.state, partition).manifest());
        write(rig, 200);
        rig.awaitCleanup();
        rig.bucket.objects().put(Snapshot.of(rig.state, partition).manifest(), earlier);

        rig.world.runFor(Duration.ofMinutes(2));
        BOTH.forEach(name -> rig.restart(name, new MemoryFolders()));
        rig.assertAgreesWithModel("shop");
    }

    @Test
    void anEarlierManifestThatNamesNoKeyCountsAsDamage() {
        Rig rig = started(1, 1);
        Partition partition = rig.state.layout().partitions().getFirst();
        write(rig, 200);
        rig.awaitCleanup();
        SnapshotManifest earlier = SnapshotManifest.decode(
                rig.bucket.objects().get(Snapshot.of(rig.state, partition).manifest()));
        write(rig, 200);
        rig.awaitCleanup();
        String last = Snapshot.of(rig.state, partition).manifest();
        rig.bucket.objects().put(last, new SnapshotManifest(earlier.files()).encode());

        rig.world.runFor(Duration.ofMinutes(2));
        assertThat(Snapshot.of(rig.state, partition).manifest())
                .as("the snapshot with another's manifest")
                .isNotEqualTo(last);
    }

    @Test
    void aSlowUploadHoldsNoFileThatItIsDoneWith() throws IOException {
        Rig rig = started(1, 1);
        write(rig, 200);
        SimBucket.Rule slow = rig.bucket.hold(call -> call.key().endsWith("manifest"));
        rig.world.runUntil(Duration.ofMinutes(1), "an upload", () -> slow.hits() > 0);
        write(rig, 200);
        rig.world.runFor(Duration.ofSeconds(4));

        for (String name : BOTH) {
            assertThat(rig.disks.get(name).open(0).listAll())
                    .filteredOn(file -> file.startsWith("checkpoint-"))
                    .hasSize(1);
        }
        slow.lift();
        rig.awaitCleanup();
        rig.assertAgreesWithModel("shop");
    }

    @Test
    void aBitThatFlipsInAnIdleIndexIsFoundAndMended() {
        Rig rig = started(1, 1);
        write(rig, 200);
        rig.awaitCleanup();
        damage(rig.disks.get("indexer-2").contents, ".cfs", bytes -> bytes[bytes.length / 2] ^= 1);
        assertIsRebuilt(rig, "indexer-2");
    }

    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3, 4, 5, 6})
    void damageThatMakesLuceneThrowEndsTheReplicaAndNotTheNode(long seed) {
        Rig rig = started(seed, 1);
        write(rig, 200);
        rig.awaitCleanup();
        damage(rig.disks.get("indexer-2").contents, ".cfs", bytes -> {
            for (int at = (int) seed; at < bytes.length; at += 7) {
                bytes[at] ^= 0x10;
            }
        });
        write(rig, 200);
        assertIsRebuilt(rig, "indexer-2");
    }

    private static void assertIsRebuilt(Rig rig, String indexer) {
        rig.world.runUntil(
                Duration.ofMinutes(1),
                "the damage to be named",
                () -> rig.conditions.get(indexer).waitingFor().contains("opening its files again"));
        rig.awaitReady();
        rig.assertAgreesWithModel("shop");
    }

    @Test
    void noSnapshotIsBuiltOnFilesThatWereDamagedAfterTheirOwnUpload() {
        Rig rig = started(1, 1);
        write(rig, 200);
        rig.awaitCleanup();
        Partition partition = rig.state.layout().partitions().getFirst();
        long version = Snapshot.versionOf(rig.state, partition);
        String uploader = Snapshot.of(rig.state, partition).uploader();
        Map<String, byte[]> uploaded = new TreeMap<>(rig.disks.get(uploader).contents);
        SimBucket.Rule start = rig.bucket.holdReplies(
                call -> call.verb() == SimBucket.Verb.GET && call.key().endsWith("manifest"));
        rig.append(Write.upsert("shop", "one more", "{}"));
        rig.world.runUntil(Duration.ofSeconds(30), "the next upload to start", () -> start.hits() > 0);
        damage(uploaded, ".cfs", bytes -> bytes[bytes.length / 2] ^= 1);
        long puts = rig.bucket.count(SimBucket.Verb.PUT);
        start.lift();
        rig.world.runFor(Duration.ofSeconds(2));
        assertThat(rig.bucket.count(SimBucket.Verb.PUT)).isEqualTo(puts);
        assertThat(Snapshot.versionOf(rig.state, partition)).isEqualTo(version);
        rig.awaitCleanup();
        rig.assertAgreesWithModel("shop");
    }

    private static void damage(Map<String, byte[]> files, String suffix, Consumer<byte[]> harm) {
        files.forEach((name, bytes) -> {
            if (name.endsWith(suffix)) {
                harm.accept(bytes);
            }
        });
    }

    @Test
    void anOldDiskMeetsCleanupAndRebuilds() {
        Rig rig = started(1, 1);
        write(rig, 200);
        rig.awaitCleanup();
        MemoryFolders old = rig.disks.get("indexer-1").copy(rig.world.random(), 0);
        write(rig, 200);
        rig.awaitCleanup();
        rig.restart("indexer-1", old);
        rig.assertAgreesWithModel("shop");
        assertThat(rig.goneReads).isPositive();
    }

    @Test
    void onlyWhatChangedIsUploadedAndOnlyWhatIsMissingIsDownloaded() throws IOException {
        Rig rig = started(1, 1);
        for (int n = 0; n < 200; n++) {
            // Repeated words would compress to nothing.
            String title = Arrays.toString(rig.world.random().ints(200).toArray());
            rig.append(Write.upsert("shop", "big-" + n, "{\"title\":\"" + title + "\"}"));
        }
        rig.awaitCleanup();
        long whole = rig.bucket.putBytes();
        rig.append(Write.upsert("shop", "one", "{}"));
        rig.awaitCleanup();
        assertThat(rig.bucket.putBytes() - whole).isLessThan(whole / 10);

        long gets = rig.bucket.count(SimBucket.Verb.GET);
        rig.restart("indexer-2", rig.disks.get("indexer-2"));
        rig.awaitReady();
        assertThat(rig.bucket.count(SimBucket.Verb.GET)).isEqualTo(gets);

        Directory folder = rig.disks.get("indexer-1").open(0);
        for (String name : folder.listAll()) {
            if (name.startsWith("checkpoint-")) {
                folder.deleteFile(name);
            }
        }
        rig.restart("indexer-1", rig.disks.get("indexer-1"));
        rig.awaitReady();
        assertThat(rig.bucket.count(SimBucket.Verb.GET) - gets).isBetween(2L, 5L);
        rig.assertAgreesWithModel("shop");
    }

    @Test
    void aDamagedSnapshotIsNeverOpenedAndTheOtherReplicaMendsIt() {
        Rig rig = started(1, 1);
        write(rig, 200);
        rig.awaitCleanup();
        byte[] pack = rig.bucket.objects().firstEntry().getValue();
        pack[100] ^= 1;
        rig.restart("indexer-2", new MemoryFolders());
        rig.world.runUntil(
                Duration.ofSeconds(10),
                "the damage to be named",
                () -> rig.conditions.get("indexer-2").waitingFor().contains("fails its checksum"));
        rig.awaitReady();
        rig.assertAgreesWithModel("shop");
        assertOnlyLiveObjectsRemain(rig);
    }

    @Test
    @Tag("trap-26")
    void anUploadThatWasOvertakenIsNeverPublishedAndIsSweptUp() {
        Rig rig = started(1, 1);
        write(rig, 200);
        rig.awaitCleanup();
        SimBucket.Rule slow = rig.bucket.holdReplies(
                call -> call.verb() == SimBucket.Verb.PUT && call.key().endsWith("manifest"));
        write(rig, 200);
        rig.world.runUntil(Duration.ofSeconds(30), "an upload to reach its last step", () -> slow.hits() > 0);
        rig.nodes.get("indexer-1").pause();
        slow.lift();
        write(rig, 50);
        Partition partition = rig.state.layout().partitions().getFirst();
        rig.world.runUntil(
                Duration.ofMinutes(2),
                "the other replica to step in",
                () -> Snapshot.of(rig.state, partition).uploader().equals("indexer-2"));
        assertOnlyLiveObjectsRemain(rig);
        int conflicts = rig.conflicts;
        rig.nodes.get("indexer-1").resume();
        rig.awaitCleanup();
        assertThat(rig.conflicts).isGreaterThan(conflicts);
        BOTH.forEach(name -> rig.restart(name, new MemoryFolders()));
        rig.assertAgreesWithModel("shop");
    }

    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3, 4, 5, 6})
    void crashesOnAnyDiskWithAFlakyStoreLoseNothing(long seed) {
        Rig rig = started(seed, 2);
        RandomGenerator random = rig.world.random();
        rig.bucket.setSpeed(SimBucket.Speed.S3);
        rig.bucket.setErrors(0.02);
        rig.bucket.setChaos(0.02);
        MemoryFolders old = new MemoryFolders();
        for (int round = 0; round < 25; round++) {
            write(rig, 40);
            rig.world.runFor(Duration.ofMillis(random.nextInt(12_000)));
            String name = BOTH.get(random.nextInt(2));
            MemoryFolders disk = rig.disks.get(name);
            switch (random.nextInt(5)) {
                case 0 -> rig.restart(name, new MemoryFolders());
                case 1 -> rig.restart(name, disk.copy(random, 0.1));
                case 2 -> rig.restart(name, disk);
                case 3 -> rig.restart(name, old.copy(random, 0));
                default -> old = disk.copy(random, 0);
            }
        }
        assertThat(rig.cleanedUp.get(0)).isPositive();
        rig.bucket.setErrors(0);
        rig.bucket.setChaos(0);
        rig.world.runFor(Duration.ofSeconds(30));
        write(rig, 40);
        rig.awaitCleanup();
        rig.assertAgreesWithModel("shop");
        assertOnlyLiveObjectsRemain(rig);
    }

    private static void assertOnlyLiveObjectsRemain(Rig rig) {
        rig.world.runFor(Duration.ofSeconds(15));
        Set<String> live = new TreeSet<>();
        for (Partition partition : rig.state.layout().partitions()) {
            String manifest = Snapshot.of(rig.state, partition).manifest();
            live.add(manifest);
            live.addAll(
                    SnapshotManifest.decode(rig.bucket.objects().get(manifest)).packKeys());
        }
        assertThat(rig.bucket.keys("")).containsExactlyElementsOf(live);
    }
}
