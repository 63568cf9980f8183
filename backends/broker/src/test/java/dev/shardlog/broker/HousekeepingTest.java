package dev.shardlog.broker;

import static dev.shardlog.broker.Scene.SEGMENT;
import static dev.shardlog.broker.store.StorageTuning.SMALL;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;

import dev.shardlog.broker.store.StorageTuning;
import dev.shardlog.loglet.SegmentId;
import dev.shardlog.testkit.Rot;
import dev.shardlog.testkit.SimDisk;
import dev.shardlog.testkit.TestAppender;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A holds the last copy, and its own housekeeping must not destroy it. */
class HousekeepingTest {
    private static final SegmentId DOOMED = new SegmentId(1, 1, 0);

    /** A scrubber that takes hours for a round, as on a large disk. */
    private static final StorageTuning UNSCRUBBED = new StorageTuning(
            SMALL.fileBytes(),
            SMALL.ioBytes(),
            SMALL.queueBytes(),
            SMALL.reserveBytes(),
            SMALL.commitGap(),
            SMALL.settle(),
            SMALL.regroupAfter(),
            1,
            SMALL.deleteBytesPerSecond(),
            SMALL.busyFiles());

    private final Scene scene =
            new Scene(1, 3, new BrokerTuning(UNSCRUBBED, BrokerTuning.SMALL.refillBytesPerSecond()));
    private final SimDisk disk = scene.brokers.disk("A");

    private void loseTheOthers() {
        List.of("B", "C").forEach(name -> scene.brokers.node(name).kill());
    }

    private List<String> files(String suffix) {
        return disk.filesWithData().stream()
                .filter(name -> name.endsWith(suffix))
                .toList();
    }

    private String fileOf(TestAppender writer) {
        return scene.placesOf("A", writer.sentBelow(1).getFirst()).getFirst().file();
    }

    /** Names a file that becomes a spare when {@link #DOOMED} is trimmed. */
    private String makeSpare() {
        return fileOf(scene.written(DOOMED, 1, SMALL.fileBytes()));
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aFileThatSwapsNamesWithASpareIsNeitherDeletedNorReused(boolean journalWantsFiles) {
        TestAppender kept = scene.written(SEGMENT, 1, SMALL.fileBytes());
        scene.registry.end(SEGMENT, 1);
        scene.runMillis(8000);
        String spare = makeSpare();
        TestAppender later = scene.open(new SegmentId(2, 1, 0));
        loseTheOthers();

        disk.setCapacity(journalWantsFiles ? Long.MAX_VALUE : 0);
        scene.runMillis(600);
        scene.registry.trim(DOOMED);
        scene.runMillis(journalWantsFiles ? 300 : 0);
        disk.swapFiles(fileOf(kept), spare);
        if (journalWantsFiles) {
            later.append(1, SMALL.fileBytes());
        }

        scene.runMillis(15_000);
        scene.assertHolds("A", kept, 1);
    }

    @Test
    void aFileThatTakesASparesNameBetweenItsCheckAndItsDeletionIsKept() {
        TestAppender kept = scene.written(SEGMENT, 1, SMALL.fileBytes());
        scene.registry.end(SEGMENT, 1);
        scene.runMillis(8000);
        String spare = makeSpare();
        loseTheOthers();
        disk.setCapacity(0);
        scene.runMillis(600);
        scene.registry.trim(DOOMED);
        disk.swapBeforeDeleting(spare, fileOf(kept));
        scene.runMillis(15_000);

        assertThatCode(() -> fileOf(kept))
                .as("the search for the block on the disk")
                .doesNotThrowAnyException();
        scene.assertHolds("A", kept, 1);
    }

    @Test
    void freedFilesAreUsedAgain() {
        List<Integer> counts = new ArrayList<>();
        for (int round = 0; round < 6; round++) {
            SegmentId segment = new SegmentId(1, 1, round);
            scene.written(segment, 4, SMALL.fileBytes());
            scene.registry.end(segment, 4);
            scene.runMillis(8000);
            scene.registry.trim(segment);
            scene.runMillis(8000);
            assertThat(files(".blocks")).isEmpty();
            counts.add(disk.list().size());
        }
        assertThat(counts.getLast()).isLessThanOrEqualTo(counts.getFirst() + 1);
    }

    @Test
    void aFewDeadBlocksAmongManyLivingOnesLeaveTheDisk() {
        scene.registry.setRetention(Duration.ofMinutes(4));
        scene.written(DOOMED, 1, 100);
        TestAppender kept = scene.written(SEGMENT, 1, SMALL.fileBytes() / 4);
        scene.registry.trim(DOOMED);

        scene.runMillis(70_000);
        assertThat(Rot.soundBlocks(disk)).extracting(Rot.Key::segment).containsOnly(SEGMENT);
        scene.assertHolds("A", kept, 1);
    }

    @Test
    void deadBlocksLeaveTheJournalsNextFileOnceWritesStop() {
        makeSpare();
        scene.runMillis(600);
        scene.registry.trim(DOOMED);
        scene.runMillis(300);
        TestAppender kept = scene.written(SEGMENT, 1, SMALL.fileBytes() * 3 / 4);

        scene.runMillis(8000);
        assertThat(Rot.soundBlocks(disk)).extracting(Rot.Key::segment).containsOnly(SEGMENT);
        scene.assertHolds("A", kept, 1);
    }

    @Test
    void aFileThatTakesTheNameOfTheNextJournalFileIsNotOverwritten() {
        TestAppender kept = scene.written(SEGMENT, 1, SMALL.fileBytes());
        scene.registry.end(SEGMENT, 1);
        scene.runMillis(8000);
        String spare = makeSpare();
        TestAppender later = scene.open(new SegmentId(2, 1, 0));
        loseTheOthers();
        scene.runMillis(600);
        scene.registry.trim(DOOMED);
        scene.runMillis(300);
        byte[] contents = disk.peek(spare);

        later.append(1, SMALL.fileBytes());
        scene.await("the spare has a new name", () -> !disk.list().contains(spare));
        String next = disk.list().stream()
                .filter(name -> Arrays.equals(disk.peek(name), contents))
                .findFirst()
                .orElseThrow();
        disk.swapFiles(fileOf(kept), next);
        later.append(1, SMALL.fileBytes());

        scene.runMillis(15_000);
        scene.assertHolds("A", kept, 1);
        scene.assertHolds("A", later, 2);
    }

    @Test
    void theOpenFileKeepsWhatIsWrittenToItUnderASparesName() {
        // The scrubber begins with this block, and then rests.
        TestAppender first = scene.written(new SegmentId(2, 1, 0), 1, 40);
        scene.runMillis(2000);
        String spare = makeSpare();
        TestAppender kept = scene.written(1);
        scene.brokers.node("C").kill();
        scene.registry.trim(first.segment());
        scene.registry.trim(DOOMED);
        disk.swapFiles(fileOf(kept), spare);
        for (int block = 1; block < 12; block++) {
            scene.runMillis(block < 2 ? 800 : 100);
            scene.appendExceptTo(kept, "");
        }
        loseTheOthers();

        scene.runMillis(15_000);
        scene.assertHolds("A", kept, 12);
    }

    /** A file of several pages, whose rewrite has begun. */
    private TestAppender beingRewritten() {
        TestAppender kept = scene.written(SEGMENT, 30, 2500);
        scene.registry.end(SEGMENT, 30);
        loseTheOthers();
        scene.await("a rewrite", () -> !files(".draft").isEmpty());
        return kept;
    }

    @Test
    void theSourceOfARewriteThatLostAWriteIsKept() {
        TestAppender kept = beingRewritten();
        disk.overwrite(files(".draft").getFirst(), 3 * SimDisk.SECTOR_BYTES, new byte[SimDisk.SECTOR_BYTES]);

        scene.runMillis(15_000);
        scene.assertHolds("A", kept, 30);
        assertThat(files(".draft")).isEmpty();
    }

    @Test
    void aFileThatSwapsNamesWithADraftIsKept() {
        TestAppender kept = beingRewritten();
        String source = files(".blocks").stream()
                .max(Comparator.comparingInt(name -> disk.peek(name).length))
                .orElseThrow();
        String draft = files(".draft").getFirst();
        disk.overwrite(draft, 3 * SimDisk.SECTOR_BYTES, new byte[SimDisk.SECTOR_BYTES]);
        disk.swapFiles(source, draft);

        scene.runMillis(15_000);
        scene.assertHolds("A", kept, 30);
    }
}
