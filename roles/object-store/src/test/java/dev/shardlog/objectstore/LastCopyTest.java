package dev.shardlog.objectstore;

import static dev.shardlog.objectstore.SimStore.name;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.shardlog.objectstore.StoreMessages.StoreSalvage;
import dev.shardlog.runtime.Bytes;
import dev.shardlog.runtime.Failure;
import dev.shardlog.testkit.SimDisk;
import dev.shardlog.testkit.Wires;
import dev.shardlog.testkit.World;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Damage that meets a put or a delete which the inventories have yet to record, or have forgotten. */
class LastCopyTest {
    private static final int IN_HEADER = 20;

    private SimStore store = new SimStore(1, 3);
    private World world = store.world;

    private String fileOf(int node, String key) {
        return store.nodes[node].local().fileOf(key);
    }

    /** Gives one node a newer entry of "a", as a put does that reaches no other. */
    private void putOnOneNode(int node, byte[] contents) {
        LocalObjects local = store.nodes[node].local();
        int checksum = Bytes.crc32c(contents, 0, contents.length);
        KeyVersion entry = new KeyVersion(
                "a",
                store.nodes[0].local().get("a").version() + 5,
                contents.length,
                checksum,
                KeyVersion.crc32(contents),
                0);
        world.await(local.add(List.of(entry), contents, false));
    }

    @Test
    void aNewObjectIsFoundUnderTheNameOfAListedOne() {
        store = new SimStore(1, 1);
        world = store.world;
        world.await(store.put(0, "listed", 100));
        store.settle();
        world.await(store.put(0, "new", 200));
        store.disk(0).swapFiles(fileOf(0, "listed"), fileOf(0, "new"));
        store.powerCycle();

        assertThat(world.await(store.get(0, "new"))).contains(200);
        assertThat(world.await(store.get(0, "listed"))).contains(100);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aNewObjectWithNoSoundHeaderIsUnknownAndNotAbsent(boolean otherDiskIsLost) {
        world.await(store.put(0, "old", 100));
        store.settle();
        store.hosts[2].kill();
        world.await(store.put(0, "a", 1000));
        String damaged = fileOf(0, "a");
        store.flipHeaders(0, damaged);
        store.flipHeaders(1, fileOf(1, "a"));
        if (otherDiskIsLost) {
            store.restart(1, store.emptyDisk());
        }
        store.powerCycle();
        assertThatThrownBy(() -> world.await(store.get(2, "a"))).isInstanceOf(Failure.class);
        assertThat(store.nodes[0].waitingFor()).contains(damaged);

        store.flipHeaders(0, damaged);
        store.powerCycle();
        assertThat(world.await(store.get(2, "a"))).contains(1000);
    }

    @Test
    void aNewObjectWithNoSoundHeaderIsNotTakenForAbsentBesideAnOldDisk() {
        world.await(store.put(0, "old", 100));
        store.settle();
        SimDisk old = store.disk(1).copy();
        store.hosts[2].kill();
        world.await(store.put(0, "a", 1000));
        String damaged = fileOf(0, "a");
        store.flipHeaders(0, damaged);
        store.restart(1, old);
        store.powerCycle();

        assertThatThrownBy(() -> world.await(store.get(2, "a"))).isInstanceOf(Failure.class);
        assertThat(store.nodes[0].waitingFor()).contains(damaged);

        store.flipHeaders(0, damaged);
        store.powerCycle();
        assertThat(world.await(store.get(2, "a"))).contains(1000);
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3})
    void aNewObjectWithNoSoundHeaderIsNotTakenForAbsentBesideAnOldDiskAndLostRoots(int roots) {
        world.await(store.put(0, "old", 100));
        store.settle();
        SimDisk old = store.disk(1).copy();
        store.hosts[2].kill();
        world.await(store.put(0, "a", 1000));
        store.flipHeaders(0, fileOf(0, "a"));
        store.restart(1, old);
        for (int node = 3 - roots; node < 3; node++) {
            store.disk(node).loseFile(InventoryFiles.ROOT);
        }
        store.powerCycle();

        String answer =
                world.await(store.get(2, "a").handle((found, error) -> error == null ? found.toString() : "refused"));
        assertThat(answer).as("the get of an acknowledged put").isEqualTo("refused");
    }

    @Test
    void aDamagedHeaderOfAnUnacknowledgedPutStopsNothingWhileTheOtherNodesRun() {
        world.await(store.put(0, "a", 100));
        store.settle();
        putOnOneNode(0, BucketContract.bytes(200));
        store.flipHeaders(0, fileOf(0, "a"));
        store.restart(0, store.disk(0));
        store.settle();
        assertThat(world.await(store.get(0, "a"))).contains(100);
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 4, 11, 15, IN_HEADER})
    void oneDamagedHeaderOfAnUnacknowledgedPutStopsNothingAfterAPowerLoss(int at) {
        world.await(store.put(0, "a", 100));
        store.settle();
        putOnOneNode(0, BucketContract.bytes(200));
        store.disk(0).flipBit(fileOf(0, "a"), at);
        store.powerCycle();
        assertThat(store.nodes[0].waitingFor()).doesNotContain("delete them");
        store.settle();
        assertThat(world.await(store.get(0, "a"))).contains(200);
    }

    /** The disks are the same as if the put had been acknowledged, and its second disk had come back old. */
    @Test
    void afterAPowerLossAnUnacknowledgedPutsDamagedHeaderStopsTheStoreUntilItIsDeleted() {
        world.await(store.put(0, "a", 100));
        store.settle();
        putOnOneNode(0, BucketContract.bytes(200));
        String damaged = fileOf(0, "a");
        store.flipHeaders(0, damaged);
        store.powerCycle();
        assertThat(store.nodes[0].waitingFor()).contains(damaged, "delete them");

        store.disk(0).loseFile(damaged);
        store.restart(0, store.disk(0));
        store.settle();
        assertThat(world.await(store.get(0, "a"))).contains(100);
    }

    @Test
    void aNewObjectWithOneSoundHeaderOutlivesALostDisk() {
        world.await(store.put(0, "old", 100));
        store.settle();
        world.await(store.put(0, "a", 1000));
        world.runUntil(Duration.ofSeconds(1), "three copies", () -> store.copies("a") == 3);
        store.flipHeaders(0, fileOf(0, "a"));
        store.restart(1, store.emptyDisk());
        store.powerCycle();
        assertThat(world.await(store.get(0, "a"))).contains(1000);
    }

    @Test
    void fullDisksKeepAnObjectUntilTheyHaveTheSecondPutOfIt() {
        world.await(store.put(0, "a", 50_000));
        store.settle();
        for (int node = 1; node < 3; node++) {
            store.disk(node).setCapacity(store.disk(node).usedBytes() + 10_000);
        }
        putOnOneNode(0, BucketContract.bytes(50_000));
        world.runUntil(
                Duration.ofSeconds(10),
                "both to know of it",
                () -> store.nodes[1].local().damaged().contains("a")
                        && store.nodes[2].local().damaged().contains("a"));
        store.hosts[0].kill();
        world.runFor(Duration.ofSeconds(10));

        store.restart(0, store.emptyDisk());
        store.powerCycle();
        store.disk(1).setCapacity(Long.MAX_VALUE);
        store.disk(2).setCapacity(Long.MAX_VALUE);
        store.settle();
        assertThat(world.await(store.get(0, "a"))).contains(50_000);
        assertThat(store.objectFiles(1)).hasSize(1);
    }

    @Test
    void theSpareFileDoesNotMakeWayWithAnObjectInIt() {
        store = new SimStore(1, 1);
        world = store.world;
        world.await(store.put(0, "a", 100));
        world.await(store.put(0, "b", 100));
        store.settle();
        SimDisk disk = store.disk(0);
        disk.swapFiles(fileOf(0, "a"), DiskSpace.SPARE_FILE);
        disk.setCapacity(disk.usedBytes());
        store.hosts[0].detach(store.delete(0, List.of("b")));
        world.runFor(Duration.ofSeconds(1));
        store.powerCycle();
        assertThat(world.await(store.get(0, "a"))).contains(100);
    }

    @Test
    void versionsDoNotStartAgainWhenEveryRootIsLost() {
        for (int size = 1; size <= 20; size++) {
            world.await(store.put(0, "a", size));
        }
        store.settle();
        SimDisk old = store.disk(2).copy();
        world.await(store.delete(0, List.of("a")));
        store.settle();
        Arrays.stream(store.hosts).forEach(host -> host.disk().loseFile(InventoryFiles.ROOT));
        store.powerCycle();
        world.await(store.put(0, "a", 100));
        store.settle();

        store.restart(2, old);
        store.powerCycle();
        assertThat(world.await(store.get(0, "a"))).contains(100);
    }

    /** Whatever ends with its own CRC32C has the same CRC32C. */
    private static byte[] withFixedChecksum(int fill) {
        byte[] bytes = new byte[100_000];
        Arrays.fill(bytes, (byte) fill);
        int end = bytes.length - Integer.BYTES;
        ByteBuffer.wrap(bytes).order(ByteOrder.LITTLE_ENDIAN).putInt(end, Bytes.crc32c(bytes, 0, end));
        return bytes;
    }

    @Test
    void anEarlierPutWithTheSameChecksumDoesNotPassForADamagedOne() {
        byte[] earlier = withFixedChecksum(1);
        byte[] later = withFixedChecksum(2);
        int checksum = Bytes.crc32c(earlier, 0, earlier.length);
        world.await(store.nodes[0].quorums().put("a", earlier, checksum));
        store.settle();
        store.disk(2).setCapacity(store.disk(2).usedBytes());
        world.await(store.nodes[0].quorums().put("a", later, checksum));
        store.disk(0).flipBit(fileOf(0, "a"), 10_000);
        store.disk(1).flipBit(fileOf(1, "a"), 90_000);

        Wires.Rule last = world.wires()
                .hold(sent ->
                        sent.request() instanceof StoreSalvage && !sent.to().equals(name(2)));
        CompletableFuture<byte[]> read = store.nodes[2]
                .quorums()
                .get("a", size -> new Quorums.Range(0, size))
                .thenApply(found -> found.orElseThrow().bytes());
        world.runFor(Duration.ofMillis(50));
        last.lift();
        assertThat(Arrays.mismatch(world.await(read), later)).isEqualTo(-1);
    }

    @Test
    void anEarlierPutWithTheSameChecksumDoesNotPassForOneOfWhichNothingIsLeft() {
        byte[] earlier = withFixedChecksum(1);
        int checksum = Bytes.crc32c(earlier, 0, earlier.length);
        world.await(store.nodes[0].quorums().put("a", earlier, checksum));
        store.settle();
        store.disk(2).setCapacity(store.disk(2).usedBytes());
        world.await(store.nodes[0].quorums().put("a", withFixedChecksum(2), checksum));
        store.disk(0).loseFile(fileOf(0, "a"));
        store.disk(1).loseFile(fileOf(1, "a"));

        assertThatThrownBy(() -> world.await(store.nodes[0].quorums().get("a", size -> new Quorums.Range(0, size))))
                .hasMessageContaining("no node has a sound copy");
    }

    @ParameterizedTest
    @ValueSource(strings = {"store.draft", "found-1.object", DiskSpace.SPARE_FILE})
    void anObjectOutlivesANameThatItGetsJustAfterAStart(String name) {
        store = new SimStore(1, 1);
        world = store.world;
        world.await(store.put(0, "a", 100));
        store.settle();
        String file = fileOf(0, "a");
        SimDisk disk = store.disk(0);
        store.restart(0, disk);
        world.runFor(Duration.ofMillis(20));
        disk.open(name);
        disk.swapFiles(file, name);
        world.runFor(Duration.ofSeconds(5));
        store.powerCycle();
        assertThat(world.await(store.get(0, "a"))).contains(100);
    }
}
