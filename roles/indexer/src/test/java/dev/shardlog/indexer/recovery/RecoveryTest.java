package dev.shardlog.indexer.recovery;

import static org.assertj.core.api.Assertions.assertThat;

import dev.shardlog.indexer.MemoryFolders;
import dev.shardlog.indexer.Model;
import dev.shardlog.indexer.Rig;
import dev.shardlog.indexer.segments.SegmentMessages;
import dev.shardlog.indexer.snapshot.Snapshot;
import dev.shardlog.indexer.snapshot.SnapshotManifest;
import dev.shardlog.protocol.Write;
import dev.shardlog.reader.AskProgress;
import dev.shardlog.testkit.SimBucket;
import java.io.IOException;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.lucene.store.Directory;
import org.apache.lucene.store.FilterDirectory;
import org.apache.lucene.store.IOContext;
import org.apache.lucene.store.IndexInput;
import org.apache.lucene.store.IndexOutput;
import org.junit.jupiter.api.Named;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** An indexer rebuilds while anything sound exists, and a snapshot is kept sound while a replica is. */
class RecoveryTest {
    private static final String FIRST = "indexer-1";

    /** Its snapshot is of two uploads, the later of which reuses the earlier one's objects. */
    private static Rig filled(int indexers) {
        return filled(new Rig(1, 1, indexers).apart());
    }

    private static Rig filled(Rig rig) {
        rig.startAll();
        rig.create("shop", Model.PROPERTIES);
        for (int upload = 0; upload < 2; upload++) {
            add(rig, 100);
        }
        rig.world.runFor(Duration.ofSeconds(15));
        return rig;
    }

    private static void add(Rig rig, int documents) {
        IntStream.range(0, documents)
                .forEach(n -> rig.append(
                        Write.upsert("shop", "p" + rig.log.getFirst().size(), "{\"title\":\"oak " + n + "\"}")));
        rig.awaitCleanup();
    }

    private static Snapshot snapshot(Rig rig) {
        return Snapshot.of(rig.state, rig.state.layout().partitions().getFirst());
    }

    private static String oldestPack(Rig rig) {
        return rig.bucket.objects().firstKey();
    }

    static Stream<Named<Consumer<Rig>>> harms() {
        return Stream.of(
                Named.of("a flipped bit", rig -> rig.bucket.objects().get(oldestPack(rig))[100] ^= 1),
                Named.of("a lost pack", rig -> rig.bucket.objects().remove(oldestPack(rig))),
                Named.of(
                        "a lost manifest",
                        rig -> rig.bucket.objects().remove(snapshot(rig).manifest())),
                Named.of("another snapshot's manifest", rig -> {
                    byte[] older = rig.bucket.objects().get(snapshot(rig).manifest());
                    add(rig, 1);
                    rig.bucket.objects().put(snapshot(rig).manifest(), older);
                    rig.bucket.refuse(call -> call.verb() == SimBucket.Verb.DELETE);
                }),
                Named.of("a pack that the store cannot read", rig -> {
                    String pack = oldestPack(rig);
                    rig.bucket.refuse(call ->
                            call.verb() == SimBucket.Verb.GET && call.key().equals(pack));
                }));
    }

    private static void awaitProblem(Rig rig, String indexer, String words) {
        rig.world.runUntil(
                Duration.ofMinutes(3),
                "health to say " + words,
                () -> rig.conditions.get(indexer).problems().toString().contains(words));
    }

    private static void assertMended(Rig rig) {
        rig.world.runUntil(
                Duration.ofMinutes(2),
                "health to be green",
                () -> !snapshot(rig).damaged()
                        && rig.conditions.values().stream()
                                .allMatch(
                                        node -> node.ready() && node.problems().isEmpty()));
        rig.assertAgreesWithModel("shop");
    }

    private static void assertSnapshotAloneSuffices(Rig rig) {
        rig.keepsWholeLog = false;
        Set.copyOf(rig.nodes.keySet()).forEach(name -> rig.restart(name, new MemoryFolders()));
        assertMended(rig);
    }

    @ParameterizedTest
    @MethodSource("harms")
    void aPeerReplacesABadSnapshot(Consumer<Rig> harm) {
        Rig rig = filled(2);
        List<Integer> sound =
                rig.bucket.objects().values().stream().map(Arrays::hashCode).toList();
        harm.accept(rig);
        boolean intact = rig.bucket.objects().values().stream()
                .map(Arrays::hashCode)
                .toList()
                .equals(sound);
        rig.restart("indexer-2", new MemoryFolders());
        awaitProblem(rig, FIRST, "snapshot of partition 0 " + (intact ? "could not be read" : "is damaged"));
        assertMended(rig);
        assertSnapshotAloneSuffices(rig);
    }

    @Test
    void oldSnapshotsThatCannotBeDeletedAreReported() {
        Rig rig = filled(1);
        SimBucket.Rule refusal = rig.bucket.refuse(call -> call.verb() == SimBucket.Verb.DELETE);
        add(rig, 1);
        awaitProblem(rig, FIRST, "cleanup cannot delete old snapshots");
        refusal.lift();
        assertMended(rig);
    }

    @ParameterizedTest
    @ValueSource(strings = {FIRST, "indexer-2"})
    void aBadSnapshotIsSoonReplacedThoughTheEmptiedReplicaStartsFromAPeer(String emptied) {
        Rig rig = filled(new Rig(1, 1, 2));
        String pack = oldestPack(rig);
        rig.bucket.objects().get(pack)[100] ^= 1;
        rig.restart(emptied, new MemoryFolders());
        rig.world.runUntil(
                Duration.ofSeconds(25),
                "the pack to go",
                () -> !rig.bucket.objects().containsKey(pack));
        assertMended(rig);
        assertSnapshotAloneSuffices(rig);
    }

    @ParameterizedTest
    @MethodSource("harms")
    void theOnlyReplicaRebuildsFromAWholeLog(Consumer<Rig> harm) {
        Rig rig = filled(1);
        rig.keepsWholeLog = true;
        harm.accept(rig);
        rig.restart(FIRST, new MemoryFolders());
        assertMended(rig);
        rig.world.runFor(Duration.ofSeconds(10));
        assertSnapshotAloneSuffices(rig);
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void cleanupWaitsAgainWhileOnlyTheLogCanRebuildTheReplica(boolean damaged) {
        Rig rig = filled(1);
        rig.keepsWholeLog = true;
        assertThat(rig.state.needed(0)).isEqualTo(200);
        if (damaged) {
            rig.bucket.objects().remove(oldestPack(rig));
            rig.cutFromLog.add(FIRST);
        }
        SimBucket.Rule outage = rig.bucket.refuse(call -> !damaged);
        rig.restart(FIRST, new MemoryFolders());
        rig.world.runUntil(Duration.ofMinutes(1), "cleanup to wait", () -> rig.state.needed(0) == 0);

        outage.lift();
        rig.cutFromLog.clear();
        assertMended(rig);
        rig.awaitCleanup();
    }

    @Test
    void theLogServesWhenBothReplicasAreEmptyOrTheStoreIsDown() {
        Rig rig = filled(2);
        rig.keepsWholeLog = true;
        SimBucket.Rule outage = rig.bucket.refuse(call -> true);
        List.of(FIRST, "indexer-2").forEach(name -> rig.restart(name, new MemoryFolders()));
        rig.awaitReady();
        rig.assertAgreesWithModel("shop");
        assertThat(snapshot(rig).damaged()).isFalse();
        outage.lift();
        rig.bucket.objects().remove(oldestPack(rig));
        List.of(FIRST, "indexer-2").forEach(name -> rig.restart(name, new MemoryFolders()));
        assertMended(rig);
    }

    @Test
    void withNothingSoundItWaitsSaysWhyAndOpensOnceTheObjectIsBack() {
        Rig rig = filled(1);
        Map.Entry<String, byte[]> lost = rig.bucket.objects().pollFirstEntry();
        rig.restart(FIRST, new MemoryFolders());
        rig.world.runFor(Duration.ofMinutes(1));
        assertThat(rig.conditions.get(FIRST).waitingFor())
                .contains("no object " + lost.getKey(), "the log cannot be read from its start");
        rig.bucket.objects().put(lost.getKey(), lost.getValue());
        assertMended(rig);
    }

    @Test
    void anUploadDoesNotReuseALostObject() {
        Rig rig = filled(1);
        rig.bucket.objects().remove(oldestPack(rig));
        add(rig, 1);
        assertSnapshotAloneSuffices(rig);
    }

    @Test
    void anObjectThatIsLostDuringAnUploadPermitsNoTrim() {
        Rig rig = filled(1);
        SimBucket.Rule slow = rig.bucket.holdReplies(call -> call.verb() == SimBucket.Verb.PUT);
        rig.append(Write.upsert("shop", "last", "{}"));
        rig.world.runUntil(Duration.ofSeconds(30), "an upload", () -> slow.hits() > 0);
        rig.bucket.objects().remove(oldestPack(rig));
        slow.lift();
        rig.awaitCleanup();
        assertSnapshotAloneSuffices(rig);
    }

    @Test
    void theScrubFindsRotInASnapshotThatNobodyReads() {
        Rig rig = filled(2);
        rig.bucket.objects().get(oldestPack(rig))[100] ^= 1;
        awaitProblem(rig, FIRST, "is damaged");
        assertMended(rig);
        assertSnapshotAloneSuffices(rig);
    }

    @Test
    void theScrubBlamesNoSnapshotForWhatWasSweptWhileItRead() {
        Rig rig = filled(1);
        String filler = "{\"title\":\"" + "x".repeat(100_000) + "\"}";
        for (int round = 0; round < 25; round++) {
            IntStream.range(0, 60).forEach(n -> rig.append(Write.upsert("shop", "big" + n, filler)));
            rig.world.runUntil(Duration.ofMinutes(1), "cleanup", () -> {
                assertThat(snapshot(rig).damaged()).isFalse();
                return rig.state.needed(0) == rig.log.getFirst().size();
            });
        }
    }

    @ParameterizedTest
    @ValueSource(ints = {-400, 400})
    void aWrongClockDeletesNothingThatASnapshotNeeds(int days) {
        Rig rig = filled(2);
        rig.nodes.get(snapshot(rig).uploader()).skewClock(Duration.ofDays(days));
        add(rig, 1);
        rig.world.runFor(Duration.ofMinutes(3));
        assertThat(rig.bucket.keys(""))
                .containsAll(SnapshotManifest.decode(
                                rig.bucket.objects().get(snapshot(rig).manifest()))
                        .packKeys());
        assertSnapshotAloneSuffices(rig);
    }

    @ParameterizedTest
    @ValueSource(strings = {".docs", ".cfs", ".cfe", ".si", ".segments_1", "changes-"})
    void swappedFilesAreReplaced(String kind) throws IOException {
        Rig rig = filled(1);
        rig.append(Write.set("shop", "p1", "{\"n\":1}"));
        rig.append(Write.set("shop", "p101", "{\"n\":2}"));
        rig.awaitCleanup();
        MemoryFolders disk = rig.disks.get(FIRST).copy(rig.world.random(), 0);
        Directory folder = disk.open(0);
        List<String> pair =
                Stream.of(folder.listAll()).filter(name -> name.contains(kind)).toList();
        folder.rename(pair.get(0), "aside");
        folder.rename(pair.get(1), pair.get(0));
        folder.rename("aside", pair.get(1));
        rig.restart(FIRST, disk);
        assertMended(rig);
    }

    @Test
    void aFileWithAnUnreadableSectorIsReplaced() {
        Rig rig = filled(1);
        AtomicBoolean bad = new AtomicBoolean(true);
        MemoryFolders disk = rig.disks.get(FIRST).copy(rig.world.random(), 0);
        String unreadable = disk.contents.keySet().stream()
                .filter(name -> name.endsWith(".si"))
                .findFirst()
                .orElseThrow();
        disk.folders.put(0, new FilterDirectory(disk.open(0)) {
            @Override
            public IndexInput openInput(String name, IOContext context) throws IOException {
                if (bad.get() && name.equals(unreadable)) {
                    throw new IOException("Input/output error");
                }
                return super.openInput(name, context);
            }

            @Override
            public void deleteFile(String name) throws IOException {
                bad.compareAndSet(name.equals(unreadable), false);
                super.deleteFile(name);
            }
        });
        rig.restart(FIRST, disk);
        assertMended(rig);
        assertThat(bad).isFalse();
    }

    @Test
    void aFullDiskIsNamedAndCostsNeitherTheFilesNorTheSnapshot() {
        Rig rig = filled(1);
        AtomicBoolean full = new AtomicBoolean(true);
        MemoryFolders disk = rig.disks.get(FIRST).copy(rig.world.random(), 0);
        disk.folders.put(0, new FilterDirectory(disk.open(0)) {
            @Override
            public IndexOutput createOutput(String name, IOContext context) throws IOException {
                if (full.get()) {
                    throw new IOException("No space left on device");
                }
                return super.createOutput(name, context);
            }
        });
        // The local files are now the only sound copy.
        rig.bucket.objects().remove(oldestPack(rig));
        rig.restart(FIRST, disk);
        rig.append(Write.upsert("shop", "last", "{}"));
        awaitProblem(rig, FIRST, "No space left");
        rig.world.runFor(Duration.ofSeconds(30));
        full.set(false);
        assertMended(rig);
    }

    /** The first indexer's disk, on which no file opens while {@code failing} is set. */
    private static MemoryFolders failingDisk(Rig rig, AtomicBoolean failing, long freeBytes) {
        MemoryFolders disk = rig.disks.get(FIRST).copy(rig.world.random(), 0);
        disk.freeBytes = freeBytes;
        disk.folders.put(0, new FilterDirectory(disk.open(0)) {
            @Override
            public IndexInput openInput(String name, IOContext context) throws IOException {
                if (failing.get()) {
                    throw new IOException("Zu viele offene Dateien");
                }
                return super.openInput(name, context);
            }
        });
        return disk;
    }

    private static void assertFilesOutlastErrors(Rig rig, long freeBytes) throws IOException {
        AtomicBoolean failing = new AtomicBoolean(true);
        MemoryFolders disk = failingDisk(rig, failing, freeBytes);
        String[] files = disk.open(0).listAll();
        rig.restart(FIRST, disk);
        rig.world.runFor(Duration.ofMinutes(1));
        assertThat(disk.open(0).listAll()).contains(files);
        assertThat(rig.conditions.get(FIRST).waitingFor()).contains("Zu viele offene Dateien");
        failing.set(false);
        assertMended(rig);
    }

    @ParameterizedTest
    @MethodSource("harms")
    void passingErrorsDoNotCostTheLastCopy(Consumer<Rig> harm) throws IOException {
        Rig rig = filled(1);
        harm.accept(rig);
        assertFilesOutlastErrors(rig, Long.MAX_VALUE);
    }

    @Test
    void passingErrorsDoNotCostTheLastCopyOnADiskWithNoRoomForASecond() throws IOException {
        Rig rig = filled(1);
        rig.bucket.objects().remove(oldestPack(rig));
        assertFilesOutlastErrors(rig, 0);
    }

    @Test
    void passingErrorsDoNotCostTheLastCopyWhenTheLogStartsAtZeroButHasAHole() throws IOException {
        Rig rig = filled(1);
        rig.keepsWholeLog = true;
        rig.unreadablePosition = 150;
        rig.bucket.objects().remove(snapshot(rig).manifest());
        assertFilesOutlastErrors(rig, Long.MAX_VALUE);
    }

    @Test
    void passingErrorsDoNotCostTheLastCopyWhenAPeerDiesWhileItLendsItsFiles() throws IOException {
        Rig rig = filled(new Rig(1, 1, 2));
        rig.bucket.objects().remove(snapshot(rig).manifest());
        rig.tamper = (from, answer) -> {
            if (answer instanceof SegmentMessages.Loan) {
                rig.nodes.get("indexer-2").kill();
            }
        };
        AtomicBoolean failing = new AtomicBoolean(true);
        MemoryFolders disk = failingDisk(rig, failing, Long.MAX_VALUE);
        String[] files = disk.open(0).listAll();
        rig.restart(FIRST, disk);
        rig.world.runFor(Duration.ofMinutes(1));
        assertThat(disk.open(0).listAll()).contains(files);
    }

    @Test
    void damagedFilesMakeRoomForASoundSnapshot() {
        Rig rig = filled(1);
        MemoryFolders disk = rig.disks.get(FIRST).copy(rig.world.random(), 1);
        disk.freeBytes = 0;
        rig.restart(FIRST, disk);
        assertMended(rig);
    }

    /** Otherwise no feed is slowed, and the backlog that it has to catch up on grows meanwhile. */
    @Test
    void anEmptiedIndexerTellsWritersOfItsProgressWhileItBorrowsFiles() {
        Rig rig = filled(new Rig(1, 1, 2));
        rig.bucket.objects().remove(snapshot(rig).manifest());
        AtomicBoolean borrows = new AtomicBoolean();
        rig.tamper = (from, answer) -> {
            if (answer instanceof SegmentMessages.Loan && !borrows.getAndSet(true)) {
                rig.world
                        .wires()
                        .setExtraDelay(
                                message -> Duration.ofMillis(message.from().equals(from) ? 300 : 0));
            }
        };
        rig.restart(FIRST, new MemoryFolders());
        rig.world.runUntil(Duration.ofMinutes(1), "a loan", borrows::get);

        AskProgress.Report report = rig.world.await(rig.world
                .start("writer")
                .network()
                .call(rig.nodes.get(FIRST).address(), new AskProgress(List.of(0)), Duration.ofSeconds(2)));

        assertThat(report.opening()).as("the shards that it reports").containsExactly(0);
    }
}
