package dev.shardlog.objectstore;

import static dev.shardlog.objectstore.SimStore.name;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.shardlog.objectstore.StoreMessages.StoreWrite;
import dev.shardlog.runtime.Failure;
import dev.shardlog.testkit.SimDisk;
import dev.shardlog.testkit.StorageFault;
import dev.shardlog.testkit.Wires;
import dev.shardlog.testkit.World;
import java.io.IOException;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Damage is never absence, and absence is never deletion. */
class StorageFaultsTest {
    private static final int SIZE = 200_000;

    private SimStore store = new SimStore(1, 3);
    private World world = store.world;

    private void useOneNode() {
        store = new SimStore(1, 1);
        world = store.world;
    }

    private void putAndSettle(String... keys) {
        Arrays.stream(keys).forEach(key -> world.await(store.put(0, key, SIZE)));
        store.settle();
    }

    /** The file of the key that was put first. */
    private String firstFile(int node) {
        return store.objectFiles(node).getFirst();
    }

    private void expectMended(String... keys) {
        store.settle();
        for (int node = 0; node < store.nodes.length; node++) {
            for (String key : keys) {
                assertThat(world.await(store.get(node, key))).contains(SIZE);
                world.await(store.nodes[node].local().verify(key));
            }
            assertThat(store.objectFiles(node)).hasSameSizeAs(keys);
            assertThat(new Saboteur(store).unsoundFiles(node)).isEmpty();
        }
    }

    private void expectOnlyItsOwnReadsToFail(String lost, String other) {
        assertThat(world.await(store.get(0, other))).isPresent();
        assertThat(world.await(store.list(0, "")).entries())
                .extracting(KeyVersion::key)
                .containsExactlyInAnyOrder(lost, other);
        assertThatThrownBy(() -> world.await(store.get(0, lost)))
                .isInstanceOfSatisfying(
                        Failure.class,
                        failure -> assertThat(failure.isTransient()).isTrue());
        assertThat(store.nodes[0].waitingFor()).contains("'" + lost + "'");

        world.await(store.delete(0, List.of(lost)));
        store.settle();
        assertThat(store.copies(lost)).isZero();
    }

    @ParameterizedTest
    @EnumSource
    void aFaultInTwoCopiesCostsNothingWhileTheyRunOrAcrossARestart(StorageFault fault) {
        putAndSettle("a", "b");
        for (boolean restart : List.of(false, true)) {
            for (int node = 0; node < 2; node++) {
                fault.strike(store.disk(node), store.objectFiles(node), world.random());
            }
            if (restart) {
                store.powerCycle();
            }
            expectMended("a", "b");
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void theLastCopyIsKeptWhenItsFileVanishesOnTheOtherTwo(boolean withTheirInventories) {
        putAndSettle("a", "b");
        for (int node = 0; node < 2; node++) {
            store.disk(node).loseFile(firstFile(node));
            if (withTheirInventories) {
                store.disk(node).loseFile(InventoryFiles.ROOT);
            }
        }
        store.powerCycle();
        expectMended("a", "b");
        assertThat(Arrays.stream(store.nodes).map(node -> node.local().damageFound()))
                .containsExactly(1L, 1L, 0L);
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 330, 1660, 2990})
    void objectsThatWereDeletedOrReplacedJustBeforeAPowerLossAreNoDamage(int idleMillis) {
        store = new SimStore(
                1,
                3,
                new StoreTuning(4, StoreTuning.DEFAULT.passPause(), Duration.ofMinutes(1), 8 << 20, 4096, 150_000));
        world = store.world;
        putAndSettle("a", "b", "c");
        world.runFor(Duration.ofMillis(idleMillis));
        world.await(store.delete(0, List.of("a")));
        world.await(store.put(0, "b", SIZE));
        world.runFor(Duration.ofMillis(150));
        store.powerCycle();
        expectMended("b", "c");
        assertThat(Arrays.stream(store.nodes).map(node -> node.local().damageFound()))
                .containsOnly(0L);
    }

    @Test
    void disksOfAnEmptyBucketThatLoseTheirRootsAreNotEmptyDisks() {
        store.settle();
        store.disk(0).loseFile(InventoryFiles.ROOT);
        store.disk(1).loseFile(InventoryFiles.ROOT);
        store.powerCycle();
        putAndSettle("a");
        expectMended("a");
    }

    @Test
    void aFileThatOutlivedItsDeleteDoesNotBringItsObjectBack() throws IOException {
        useOneNode();
        putAndSettle("a");
        String name = firstFile(0);
        byte[] file = store.disk(0).peek(name);
        world.await(store.delete(0, List.of("a")));
        store.settle();

        store.disk(0).replace(name, file);
        store.powerCycle();
        assertThat(world.await(store.get(0, "a"))).isEmpty();
        assertThat(store.objectFiles(0)).isEmpty();
    }

    @Test
    void anOldDiskBringsNothingBackAlthoughTheOthersHaveLostFilesAndOneItsInventory() {
        putAndSettle("kept", "deleted");
        SimDisk old = store.disk(2).copy();
        world.await(store.delete(0, List.of("deleted")));
        store.settle();

        store.disk(0).loseFile(firstFile(0));
        store.disk(1).loseFile(firstFile(1));
        store.disk(1).loseFile(InventoryFiles.ROOT);
        store.restart(2, old);
        store.powerCycle();
        expectMended("kept");
        assertThat(world.await(store.get(2, "deleted"))).isEmpty();
    }

    @ParameterizedTest
    @EnumSource
    void everyNodesBookkeepingIsMendedWhileItRunsOrAcrossARestart(StorageFault fault) {
        String[] keys = IntStream.range(0, 20).mapToObj(number -> "k" + number).toArray(String[]::new);
        putAndSettle(keys);
        for (boolean restart : List.of(false, true)) {
            for (int node = 0; node < 3; node++) {
                SimDisk disk = store.disk(node);
                List<String> files = disk.list().stream()
                        .filter(name -> name.endsWith(Inventory.SUFFIX) || name.equals(InventoryFiles.ROOT))
                        .toList();
                assertThat(files).hasSize(2);
                files.forEach(file -> fault.strike(disk, List.of(file), world.random()));
                if (fault == StorageFault.SWAPPED_FILES) {
                    disk.swapFiles(files.getFirst(), files.getLast());
                }
            }
            if (restart) {
                store.powerCycle();
            }
            expectMended(keys);
        }
    }

    /** Offset 20 is in the header. The first three pairs are chunks, sectors and one byte apart. */
    @ParameterizedTest
    @CsvSource({"10000,150000", "10000,20000", "10000,10001", "20,10000", "20,30"})
    void anObjectIsPiecedTogetherFromTwoDamagedCopies(int one, int other) {
        putAndSettle("a");
        store.disk(0).flipBit(firstFile(0), one);
        store.disk(1).flipBit(firstFile(1), other);
        store.restart(2, store.emptyDisk());
        store.powerCycle();
        expectMended("a");
    }

    @Test
    void aRangeIsReadAcrossUnreadableSectorsOfAllCopiesWhileOneNodeHangs() {
        putAndSettle("a");
        store.disk(0).makeUnreadable(firstFile(0), 40_000);
        store.disk(1).makeUnreadable(firstFile(1), 50_000);
        store.hosts[2].pause();
        long startNs = world.nowNs();
        assertThat(world.await(store.nodes[0].quorums().get("a", size -> new Quorums.Range(35_000, 40_000))))
                .hasValueSatisfying(part -> assertThat(part.bytes())
                        .isEqualTo(Arrays.copyOfRange(BucketContract.bytes(SIZE), 35_000, 75_000)));
        assertThat(Duration.ofNanos(world.nowNs() - startNs)).isLessThan(Duration.ofSeconds(1));
    }

    @Test
    void aFileOnNoListAndWithoutAHeaderStillGivesItsSoundChunks() {
        putAndSettle("a");
        store.disk(0).loseFile(InventoryFiles.ROOT);
        store.disk(0).makeUnreadable(firstFile(0), 0);
        store.disk(1).flipBit(firstFile(1), 150_000);
        store.restart(2, store.emptyDisk());
        store.powerCycle();
        expectMended("a");
    }

    @ParameterizedTest
    @CsvSource({"false,false", "false,true", "true,false", "true,true"})
    void theOnlyCopyIsFoundUnderAnotherName(boolean withTheRoot, boolean restart) {
        useOneNode();
        putAndSettle("a", "b");
        store.disk(0)
                .swapFiles(
                        firstFile(0),
                        withTheRoot ? InventoryFiles.ROOT : store.objectFiles(0).getLast());
        if (restart) {
            store.powerCycle();
        }
        world.runFor(Duration.ofSeconds(5));
        expectMended("a", "b");
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 3})
    void anObjectWhoseFilesAllVanishIsNamedAndFailsOnlyItsOwnReads(int count) {
        if (count == 1) {
            useOneNode();
        }
        putAndSettle("lost", "other");
        IntStream.range(0, count).forEach(node -> store.disk(node).loseFile(firstFile(node)));
        store.powerCycle();
        expectOnlyItsOwnReadsToFail("lost", "other");
    }

    /** The power fails when a put has reached one disk only, and a bit of that copy flips. */
    private void damageLonePut(int node, Runnable put) {
        List<String> before = store.objectFiles(node);
        Wires.Rule unsent = world.wires().drop(sent -> sent.request() instanceof StoreWrite);
        put.run();
        world.runUntil(Duration.ofSeconds(1), "one copy", () -> !before.containsAll(store.objectFiles(node)));
        world.runFor(Duration.ofMillis(5));
        unsent.lift();
        store.objectFiles(node).stream()
                .filter(name -> !before.contains(name))
                .forEach(file -> store.disk(node).flipBit(file, 900));
        store.powerCycle();
    }

    @Test
    void oneFlippedBitInAnUnacknowledgedPutDoesNotStopTheStore() {
        putAndSettle("acknowledged");
        damageLonePut(0, () -> store.hosts[0].detach(store.put(0, "in-flight", 1000)));
        assertThat(world.await(store.get(1, "acknowledged"))).contains(SIZE);
        expectOnlyItsOwnReadsToFail("in-flight", "acknowledged");
    }

    @Test
    void aPutThatIsSentAgainHealsALostObject() {
        damageLonePut(0, () -> store.hosts[0].detach(store.put(0, "a", SIZE)));
        putAndSettle("a");
        expectMended("a");
    }

    @Test
    void aDamagedSecondPutOfTheSameContentsDoesNotCostTheFirst() {
        putAndSettle("a");
        KeyVersion first = store.nodes[0].local().get("a");
        KeyVersion second = new KeyVersion("a", first.version() + 1, SIZE, first.checksum(), first.crc32(), 0);
        damageLonePut(
                0,
                () -> store.hosts[0].detach(
                        store.nodes[0].local().add(List.of(second), BucketContract.bytes(SIZE), false)));
        expectMended("a");
    }

    @Test
    void aStoreThatIsCutOffSaysSoUntilItHasItsCopies() {
        Wires.Rule cutOff = world.wires().isolate(name(2));
        world.runFor(Duration.ofSeconds(7));
        world.await(store.put(0, "a", 10));
        assertThat(store.nodes[2].problems()).singleElement().asString().contains(name(0), name(1));
        assertThat(store.nodes[0].problems()).singleElement().asString().contains(name(2));

        cutOff.lift();
        world.runUntil(
                Duration.ofSeconds(10),
                "no trouble",
                () -> store.nodes[2].problems().isEmpty());
        assertThat(store.copies("a")).isEqualTo(3);
    }
}
