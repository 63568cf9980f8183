package dev.shardlog.objectstore;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.shardlog.objectstore.StoreMessages.Span;
import dev.shardlog.objectstore.StoreMessages.StoreWrite;
import dev.shardlog.runtime.Bytes;
import dev.shardlog.runtime.Failure;
import dev.shardlog.testkit.SimDisk;
import dev.shardlog.testkit.Wires;
import dev.shardlog.testkit.World;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A full store can always start, catch up and delete. */
@Tag("slow")
class FullStoreTest {
    private final SimStore store = new SimStore(1, 3);
    private final World world = store.world;

    private static List<String> keys(SimStore store) {
        return store.world.await(store.nodes[0].quorums().list(new Span("", "", 1000))).entries().stream()
                .map(KeyVersion::key)
                .toList();
    }

    /** Uploaders go on until the disks are full, and a little longer. No message is lost, and no disk is harmed. */
    @ParameterizedTest
    @ValueSource(ints = {0, 5000})
    void aFullStoreCanStillDeleteAfterARestart(int disksApartBytes) {
        for (long seed = 1; seed <= 20; seed++) {
            SimStore full = new SimStore(seed, 3);
            for (int node = 0; node < 3; node++) {
                full.disk(node).setCapacity(200_000 + node * disksApartBytes);
            }
            full.world.await(full.put(0, "acknowledged", 10_000));
            for (int number = 0; number < 300; number++) {
                full.hosts[number % 3].detach(
                        full.put(number % 3, "o-" + number, full.world.random().nextInt(500, 4000)));
                full.world.runFor(Duration.ofMillis(1));
            }
            full.world.runFor(Duration.ofSeconds(10));
            assertThat(full.world.await(full.get(0, "acknowledged"))).contains(10_000);
            assertThat(keys(full)).contains("acknowledged");

            full.powerCycle();
            full.world.await(full.delete(0, List.of("o-0", "o-1", "o-2")));
            assertThat(full.world.await(full.get(0, "acknowledged"))).contains(10_000);

            for (String key : keys(full)) {
                full.world.await(full.delete(0, List.of(key)));
            }
            full.settle();
            assertThat(full.objectFiles(0)).as("seed %d", seed).isEmpty();
        }
    }

    @Test
    void disksThatAnotherProgramHasFilledToTheLastByteStillStartAndDelete() {
        world.await(store.put(0, "a", 10_000));
        store.settle();
        for (int node = 0; node < 3; node++) {
            SimDisk disk = store.disk(node);
            disk.setCapacity(disk.usedBytes());
        }
        store.powerCycle();
        world.await(store.delete(0, List.of("a")));
        store.settle();
        assertThat(store.objectFiles(0)).isEmpty();
    }

    @Test
    void disksThatTakeNoByteAtAllStillStartAndServeReads() {
        world.await(store.put(0, "a", 10));
        store.settle();
        IntStream.range(0, 3).forEach(node -> store.disk(node).setCapacity(0));
        store.powerCycle();
        assertThat(world.await(store.get(0, "a"))).contains(10);
    }

    /** It would count as a second empty disk if another were replaced now. */
    @Test
    void anEmptyDiskIsNotWholeUntilItHasRecordedItsCatchUp() {
        SimDisk tiny = store.emptyDisk();
        tiny.setCapacity(100);
        store.restart(0, tiny);
        world.runFor(Duration.ofSeconds(5));
        assertThat(store.nodes[0].waitingFor()).contains("disk space");

        tiny.setCapacity(Long.MAX_VALUE);
        store.awaitWhole();
    }

    @Test
    void anEntryWithoutItsObjectIsNoSecondCopy() {
        store.disk(1).setCapacity(10_000);
        store.disk(2).setCapacity(10_000);
        Wires.Rule late = world.wires().hold(sent -> sent.request() instanceof StoreWrite);
        CompletableFuture<KeyVersion> put = store.put(0, "a", 50_000);
        world.runFor(Duration.ofMillis(50));
        assertThat(keys(store)).containsExactly("a");
        world.runFor(Duration.ofMillis(50));
        assertThat(store.copies("a")).isEqualTo(3);
        late.lift();

        assertThatThrownBy(() -> world.await(put)).hasMessageContaining("full");
        assertThatThrownBy(() -> world.await(store.get(0, "a"))).hasMessageContaining("full");
        assertThatThrownBy(() -> world.await(store.put(0, "a", 50_000))).hasMessageContaining("full");

        store.disk(1).setCapacity(Long.MAX_VALUE);
        store.disk(2).setCapacity(Long.MAX_VALUE);
        store.settle();
        assertThat(world.await(store.get(0, "a"))).contains(50_000);
    }

    @Test
    void aBucketThatTheLogHasFilledTakesTheSnapshotThatCleanupNeeds() {
        IntStream.range(0, 3).forEach(node -> store.disk(node).setCapacity(1_000_000));
        assertThatThrownBy(() -> IntStream.range(0, 1000)
                        .forEach(number -> world.await(store.put(0, "c/log/shared/1/o-" + number, 5000))))
                .isInstanceOf(Failure.class)
                .hasMessageContaining("full");
        world.runFor(Duration.ofSeconds(2));
        assertThat(store.nodes[0].local().space().usableBytes()).isZero();
        assertThat(store.nodes[0].local().space().logBytes()).isGreaterThan(800_000);

        world.await(store.put(0, "c/snapshots/1", 80_000));
    }

    @Test
    void anUploadThatCleanupWaitsForMayUseTheReserve() {
        for (int node = 0; node < 3; node++) {
            store.disk(node).setCapacity(store.disk(node).usedBytes() + SimStore.TUNING.reserveBytes());
        }
        byte[] contents = BucketContract.bytes(100);
        int checksum = Bytes.crc32c(contents, 0, contents.length);
        Quorums quorums = store.nodes[0].quorums();
        assertThatThrownBy(() -> world.await(quorums.put("c/log/shared/1", contents, checksum)))
                .hasMessageContaining("full");

        world.await(quorums.put("c/log/shared/2", contents, checksum, true));
        assertThat(world.await(store.get(1, "c/log/shared/2"))).contains(100);
    }
}
