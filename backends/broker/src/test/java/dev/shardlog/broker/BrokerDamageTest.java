package dev.shardlog.broker;

import static dev.shardlog.broker.Scene.SEGMENT;
import static dev.shardlog.broker.Scene.between;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.shardlog.broker.store.OffsetSet;
import dev.shardlog.loglet.Block;
import dev.shardlog.loglet.Registry.Liveness;
import dev.shardlog.runtime.Disk;
import dev.shardlog.testkit.KnownBug;
import dev.shardlog.testkit.SimDisk;
import dev.shardlog.testkit.StorageFault;
import dev.shardlog.testkit.TestAppender;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Damage costs nothing while one sound copy of each block exists, and is never taken for absence. */
class BrokerDamageTest {
    private final Scene scene = new Scene();

    /** Ten blocks that were confirmed one at a time by A and B, while C was down. */
    private TestAppender writtenWithoutC() {
        scene.brokers.node("C").kill();
        scene.registry.judge("C", Liveness.DOWN);
        scene.runMillis(10);
        TestAppender writer = scene.written(1);
        IntStream.range(1, 10).forEach(block -> scene.appendExceptTo(writer, ""));
        return writer;
    }

    /** Blocks that share frames and runs, in a segment that has ended and in files that are closed. */
    private TestAppender endedInClosedFiles() {
        TestAppender writer = scene.written(SEGMENT, 30, 500);
        scene.registry.end(SEGMENT, 30);
        scene.runMillis(8000);
        scene.brokers.names().forEach(name -> scene.brokers.node(name).kill());
        return writer;
    }

    private void restartWithEmptyDisk(String empty) {
        scene.brokers
                .names()
                .forEach(name -> scene.brokers.restart(
                        name, name.equals(empty) ? scene.brokers.emptyDisk() : scene.brokers.disk(name)));
    }

    private void assertTakeoverWaitsFor(String... words) {
        scene.runMillis(3000);
        assertThatThrownBy(() -> scene.world.await(scene.loglet("S", SEGMENT).findTail()))
                .hasMessageContainingAll(words);
    }

    private void assertAllHold(TestAppender writer, long length) {
        scene.runMillis(10_000);
        scene.awaitGreen();
        for (String name : scene.brokers.names()) {
            scene.assertHolds(name, writer, length);
            assertThat(scene.registry.condition(name).problems()).isEmpty();
        }
    }

    private static Block block(TestAppender writer, int offset) {
        return writer.sentBelow(offset + 1).getLast();
    }

    private List<String> files(String broker, String suffix) {
        return scene.brokers.disk(broker).filesWithData().stream()
                .filter(name -> name.contains(suffix))
                .toList();
    }

    @ParameterizedTest
    @ValueSource(ints = {4, 9})
    void aTakeoverWaitsWhenABlockIsDamagedOnOneBrokerAndTheOtherIsEmpty(int offset) {
        TestAppender writer = writtenWithoutC();
        scene.runMillis(100);
        scene.damage("A", block(writer, offset));
        restartWithEmptyDisk("B");

        assertTakeoverWaitsFor("a sound copy of offset " + offset, "A had it", "B came back with an empty disk");
        scene.brokers.losePowerAndRestart();
        assertTakeoverWaitsFor("a sound copy of offset " + offset);
    }

    /** The power fails the moment that the block is confirmed, at any point of the receipts' turns. */
    @ParameterizedTest
    @EnumSource(mode = EnumSource.Mode.EXCLUDE, names = "SWAPPED_FILES")
    void aTakeoverWaitsForADamagedBlockThatWasConfirmedJustBeforeAPowerLoss(StorageFault fault) {
        for (int millis = 0; millis < 3000; millis += 230) {
            Scene trial = new Scene(millis, 3);
            trial.brokers.node("C").kill();
            trial.registry.judge("C", Liveness.DOWN);
            trial.runMillis(10);
            TestAppender writer = trial.written(1);
            trial.runMillis(millis);
            writer.appendBlocks(1);
            trial.await("confirmation", writer::allDurable);
            trial.brokers.names().forEach(name -> trial.brokers.node(name).kill());
            SimDisk disk = trial.brokers.disk("A");
            disk.losePower();
            String other = disk.filesWithData().getLast();
            for (Scene.Place place : trial.placesOf("A", block(writer, 1))) {
                fault.strike(disk, place.file(), place.at(), other, trial.world.random());
            }
            trial.brokers.restart("B", trial.brokers.emptyDisk());
            trial.brokers.losePowerAndRestart();
            trial.runMillis(3000);

            assertThatThrownBy(
                            () -> trial.world.await(trial.loglet("S", SEGMENT).findTail()))
                    .hasMessageContaining("A had it");
        }
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1, 2, 3})
    void aWriteThatAPowerLossInterruptsBesideOneLostDiskHoldsNoTakeover(int diskCalls) {
        for (int seed = 0; seed < 10; seed++) {
            Scene trial = new Scene(seed, 3);
            TestAppender writer = trial.written(3);
            trial.brokers.disk("A").losePowerAfter(diskCalls);
            trial.appendExceptTo(writer, "C");
            trial.client("W").kill();
            assertThat(writer.durable()).isEqualTo(3);
            trial.brokers.restart("B", trial.brokers.emptyDisk());
            trial.brokers.losePowerAndRestart();

            assertThat(trial.recover("S")).isBetween(3L, 4L);
        }
    }

    @Test
    void aHoleBesideDamageIsNoticedWithoutReceipts() {
        TestAppender writer = writtenWithoutC();
        scene.damage("A", block(writer, 4));
        files("A", "receipts").forEach(scene.brokers.disk("A")::loseFile);
        restartWithEmptyDisk("B");

        assertTakeoverWaitsFor("a sound copy of offset 4", "A has damage there");
        scene.brokers.losePowerAndRestart();
        assertTakeoverWaitsFor("a sound copy of offset 4", "A has damage there");
    }

    /** The byte is in a frame header's checksum, file id, position or length. */
    @ParameterizedTest
    @ValueSource(ints = {1, 6, 14, 19})
    void damageThatHasTakenNoBlockDoesNotMakeAHoleALoss(int at) {
        TestAppender writer = writtenWithoutC();
        scene.appendExceptTo(writer, "A").stopMatching();
        scene.appendExceptTo(writer, "");
        scene.client("W").kill();
        assertThat(writer.durable()).isEqualTo(10);
        Scene.Place place = scene.placesOf("A", block(writer, 4)).getFirst();
        scene.brokers.disk("A").flipBit(place.file(), place.at() - 20 + at);
        files("A", "receipts").forEach(scene.brokers.disk("A")::loseFile);
        restartWithEmptyDisk("B");
        scene.runMillis(3000);

        assertThat(scene.world.await(scene.loglet("S", SEGMENT).findTail())).isEqualTo(10);
        scene.assertReadable(writer, 10);
    }

    /** The brokers answer just as they do when the damaged block was never confirmed. */
    @Test
    void aDamagedCopyBesideAnOldDiskHoldsATakeoverAndNamesTheWayOut() {
        TestAppender writer = scene.written(3);
        SimDisk old = scene.brokers.disk("B").copy();
        scene.appendExceptTo(writer, "C");
        scene.runMillis(2500);
        scene.client("W").kill();
        assertThat(writer.durable()).isEqualTo(4);
        scene.damage("A", block(writer, 3));
        scene.brokers.losePowerAndRestart();
        scene.brokers.restart("B", old);

        assertTakeoverWaitsFor("A had it", "latest disks", "start A on an empty data folder");
    }

    @Test
    void aMissingFileAndAnOldDiskDoNotCutTheLog() {
        SimDisk old = scene.brokers.disk("B").copy();
        writtenWithoutC();
        scene.runMillis(100);
        files("A", ".blocks").forEach(scene.brokers.disk("A")::loseFile);
        restartWithEmptyDisk("");
        scene.brokers.restart("B", old);

        assertTakeoverWaitsFor("a sound copy of offset 0", "A had it", "B has restarted");
    }

    @Test
    void aTakeoverWaitsWhileEveryHolderIsEmptyAndGoesOnWhenTheDisksAreBack() {
        TestAppender writer = scene.written(5);
        List<String> names = scene.brokers.names();
        List<SimDisk> disks = names.stream().map(scene.brokers::disk).toList();
        names.forEach(name -> scene.brokers.restart(name, scene.brokers.emptyDisk()));
        assertTakeoverWaitsFor("a sound copy of offset 0", "C came back with an empty disk");
        scene.brokers.losePowerAndRestart();
        assertTakeoverWaitsFor("a sound copy of offset 0");

        scene.brokers.restart("A", disks.get(0));
        scene.brokers.restart("B", disks.get(1));
        assertThat(scene.recover("S")).isEqualTo(5);
        scene.assertReadable(writer, 5);
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 2500, 20_000})
    void aFolderThatIsEmptiedUnderItsBrokerIsNotTakenForASoundOne(int millisUntilItDies) {
        writtenWithoutC();
        scene.runMillis(3000);
        scene.brokers.node("B").kill();
        scene.brokers.disk("A").list().forEach(scene.brokers.disk("A")::loseFile);
        scene.runMillis(millisUntilItDies);
        restartWithEmptyDisk("B");

        assertTakeoverWaitsFor("a sound copy of offset 0");
    }

    @Test
    void anEmptiedFolderWithANewFileButNoReceiptsYetIsNotTakenForASoundOne() {
        TestAppender writer = writtenWithoutC();
        SimDisk disk = scene.brokers.disk("A");
        disk.list().forEach(disk::loseFile);
        for (int block = 0; block < 100; block++) {
            writer.append(1, 2000);
            scene.await("confirmation", writer::allDurable);
        }
        scene.brokers.node("A").kill();
        assertThat(disk.list()).anyMatch(name -> name.endsWith(".blocks")).doesNotContain("receipts-a", "receipts-b");
        restartWithEmptyDisk("B");

        assertTakeoverWaitsFor("a sound copy of offset 0");
    }

    @Test
    void anEmptiedFolderIsNotTakenForSoundIfItsBrokerDiesAsItRewritesItsReceipts() {
        writtenWithoutC();
        SimDisk disk = scene.brokers.disk("A");
        disk.list().forEach(disk::loseFile);
        scene.await(
                "a list",
                () -> disk.list().contains("receipts-a") || disk.list().contains("receipts-b"));
        restartWithEmptyDisk("B");

        assertTakeoverWaitsFor("a sound copy of offset 0");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void anEmptyDiskStillCountsAsEmptyWhereverItsFirstRunIsCutShort(boolean losesPower) {
        writtenWithoutC();
        scene.brokers.node("B").kill();
        for (int step = 0; step < 30; step++) {
            SimDisk disk = scene.brokers.emptyDisk();
            disk.losePowerAfter(losesPower ? step : -1);
            scene.brokers.restart("A", disk);
            scene.runMillis(losesPower ? 2500 : (long) Math.pow(1.3, step));
            disk.losePowerAfter(-1);
            scene.brokers.restart("A", disk);

            assertThat(scene.holding("A", SEGMENT).runsSinceEmpty())
                    .as("step " + step)
                    .isNotEmpty();
        }
    }

    @Test
    void aNewDiskIsNotTakenForAnEmptiedOneOnceItsBrokerHasBeenReady() {
        scene.runMillis(20);
        scene.written(1);
        scene.brokers.losePowerAndRestart();
        assertThat(scene.holding("A", SEGMENT).runsSinceEmpty()).isEmpty();
    }

    @Test
    void aDamagedHeaderOfTheLastFrameHidesNoBlock() {
        TestAppender writer = writtenWithoutC();
        Scene.Place last = scene.placesOf("A", block(writer, 9)).getFirst();
        scene.brokers.disk("A").flipBit(last.file(), last.at() - 1);
        restartWithEmptyDisk("B");

        assertThat(scene.recover("S")).isEqualTo(10);
        scene.assertReadable(writer, 10);
    }

    /** The byte is in a block's size, or in its payload. */
    @ParameterizedTest
    @ValueSource(ints = {6, 100})
    void onlyTheBlockThatIsDamagedIsLostOfThoseThatLieTogether(int at) {
        TestAppender writer = endedInClosedFiles();
        for (String name : List.of("A", "B")) {
            scene.placesOf(name, block(writer, name.equals("A") ? 10 : 12))
                    .forEach(place -> scene.brokers.disk(name).flipBit(place.file(), place.at() + at));
        }
        restartWithEmptyDisk("C");
        assertAllHold(writer, 30);
    }

    @Test
    void aDamagedRunListCostsNoBlock() {
        TestAppender writer = endedInClosedFiles();
        for (String file : files("A", ".blocks")) {
            int framesEnd = ByteBuffer.wrap(scene.brokers.disk("A").peek(file)).getInt(20);
            scene.brokers.disk("A").flipBit(file, framesEnd + 5);
        }
        scene.damage("B", block(writer, 15));
        restartWithEmptyDisk("C");
        assertAllHold(writer, 30);
    }

    @Test
    void unreadableSectorsOnTwoBrokersAreMended() {
        TestAppender writer = endedInClosedFiles();
        for (String name : List.of("A", "B")) {
            Scene.Place place = scene.placesOf(name, block(writer, name.equals("A") ? 2 : 27))
                    .getFirst();
            scene.brokers.disk(name).makeUnreadable(place.file(), place.at());
            scene.brokers.disk(name).makeUnreadable(place.file(), 0);
        }
        restartWithEmptyDisk("C");
        assertAllHold(writer, 30);
        assertThat(scene.figure("A", "damaged_files_found")).isEqualTo(1);
    }

    @Test
    void aFileThatCannotBeReadIsKeptAndTriedAgain() throws Exception {
        TestAppender writer = endedInClosedFiles();
        SimDisk disk = scene.brokers.disk("A");
        String file = files("A", ".blocks").getFirst();
        byte[] contents = disk.peek(file);
        IntStream.range(0, contents.length / Disk.SECTOR_BYTES)
                .forEach(sector -> disk.makeUnreadable(file, (long) sector * Disk.SECTOR_BYTES));
        files("B", ".blocks").forEach(scene.brokers.disk("B")::loseFile);
        restartWithEmptyDisk("C");
        scene.runMillis(20_000);
        assertThat(scene.registry.condition("A").problems())
                .containsExactly(
                        "its disk has 1 damaged files that are not mended yet",
                        "no broker has a sound copy of offsets 0-29 of segment 0-1-0");

        assertThat(disk.list()).contains(file);
        disk.open(file).write(0, ByteBuffer.wrap(contents));
        assertAllHold(writer, 30);
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void filesThatHaveSwappedNamesCostNoBlock(boolean whileRunning) {
        TestAppender writer = scene.open(SEGMENT);
        for (int block = 0; block < 30; block++) {
            writer.append(1, 10_000);
            scene.runMillis(3);
        }
        scene.registry.end(SEGMENT, 30);
        scene.runMillis(100);
        scene.brokers
                .disk("A")
                .swapFiles(
                        scene.placesOf("A", block(writer, 0)).getFirst().file(),
                        whileRunning
                                ? scene.placesOf("A", block(writer, 15))
                                        .getFirst()
                                        .file()
                                : "receipts-a");
        if (!whileRunning) {
            scene.brokers.losePowerAndRestart("A");
        }
        scene.brokers.restart("B", scene.brokers.emptyDisk());
        scene.brokers.restart("C", scene.brokers.emptyDisk());
        assertAllHold(writer, 30);
    }

    @ParameterizedTest
    @ValueSource(strings = {"receipts-a", "receipts-log-a", "receipts-a.draft", "0000000000000001.blocks.draft"})
    void blocksUnderANameThatIsOverwrittenOrDeletedAreRescued(String name) {
        TestAppender writer = endedInClosedFiles();
        SimDisk disk = scene.brokers.disk("A");
        String file = scene.placesOf("A", block(writer, 0)).getFirst().file();
        if (name.startsWith("receipts")) {
            disk.overwrite(file, 0, new byte[Disk.SECTOR_BYTES]);
        }
        disk.open(name);
        disk.swapFiles(file, name);
        files("B", ".blocks").forEach(scene.brokers.disk("B")::loseFile);
        restartWithEmptyDisk("C");
        assertAllHold(writer, 30);
    }

    @ParameterizedTest
    @CsvSource({"300, 8", "256, 4096", "300, 4096", "300, 8192"})
    void damageAtTheStartOfALogOfReceiptsCostsNoLaterOne(int blocks, int zeroedBytes) {
        TestAppender writer = scene.written(blocks);
        scene.brokers.names().forEach(name -> scene.brokers.node(name).kill());
        files("A", "receipts-log").forEach(log -> scene.brokers.disk("A").overwrite(log, 0, new byte[zeroedBytes]));
        scene.damage("A", block(writer, blocks - 1));
        scene.brokers.losePowerAndRestart("A");

        assertThat(scene.holding("A", SEGMENT).damaged()).isEqualTo(OffsetSet.of(blocks - 1, blocks));
    }

    @Test
    void aListAndALogOfReceiptsThatHaveSwappedNamesStopNoBroker() {
        TestAppender writer = scene.written(1);
        scene.brokers.disk("A").swapFiles("receipts-a", "receipts-log-a");
        scene.brokers.losePowerAndRestart();

        assertThat(scene.recover("S")).isEqualTo(1);
        scene.assertReadable(writer, 1);
    }

    @Test
    void aBlockWithNoSoundCopyIsNamedAndThoseBehindItAreStillCopied() {
        TestAppender writer = endedInClosedFiles();
        scene.damage("A", block(writer, 10));
        scene.damage("B", block(writer, 10));
        restartWithEmptyDisk("C");
        scene.runMillis(20_000);

        for (String name : scene.brokers.names()) {
            assertThat(scene.holding(name, SEGMENT).held())
                    .isEqualTo(OffsetSet.of(0, 30).minus(OffsetSet.of(10, 11)));
            assertThat(scene.registry.condition(name).problems())
                    .contains("no broker has a sound copy of offset 10 of segment 0-1-0");
        }
    }

    @Test
    void aRewriteThatTheDiskDropsGivesUpNothing() {
        TestAppender writer = scene.written(SEGMENT, 30, 500);
        scene.registry.end(SEGMENT, 30);
        scene.brokers.losePowerAndRestart("A");
        scene.wires.drop(between("A", "BC"));
        scene.runMillis(2500);
        List<String> before = files("A", ".blocks");
        scene.brokers.disk("A").loseNextWrite();
        scene.runMillis(20_000);

        assertThat(files("A", ".blocks")).doesNotContainAnyElementsOf(before);
        scene.assertHolds("A", writer, 30);
    }

    /** The file's id unmasks its blocks, and is taken only from these three places. */
    @Test
    void blocksOutliveTheirFilesNameHeaderAndFirstFrame() {
        TestAppender writer = writtenWithoutC();
        scene.client("W").kill();
        scene.brokers.node("A").kill();
        scene.brokers.node("B").kill();
        SimDisk disk = scene.brokers.disk("A");
        String file = scene.placesOf("A", block(writer, 9)).getFirst().file();
        assertThat(scene.placesOf("A", block(writer, 9)).getFirst().at()).isGreaterThan(8192);
        disk.overwrite(file, 0, new byte[8192]);
        disk.swapFiles(file, "receipts-a");
        scene.brokers.restart("A", disk);
        scene.runMillis(3000);

        assertThat(scene.holding("A", SEGMENT).held().contains(9))
                .as("the sound blocks are found")
                .isTrue();
    }

    @Test
    @KnownBug(id = "hang-10", failsWith = "A had it, and has lost it to damage")
    void damageToTheOnlyCopyOfAnUnconfirmedBlockDoesNotHoldATakeover() {
        TestAppender writer = scene.written(3);
        scene.appendExceptTo(writer, "BC");
        scene.runMillis(2500);
        scene.client("W").kill();
        assertThat(writer.durable()).isEqualTo(3);
        scene.damage("A", block(writer, 3));
        scene.brokers.losePowerAndRestart();
        scene.runMillis(3000);

        assertThat(scene.world.await(scene.loglet("S", SEGMENT).findTail())).isEqualTo(3);
    }
}
