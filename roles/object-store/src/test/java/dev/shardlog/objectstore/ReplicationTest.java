package dev.shardlog.objectstore;

import static dev.shardlog.objectstore.BucketContract.failureOf;
import static dev.shardlog.objectstore.SimStore.name;
import static org.assertj.core.api.Assertions.assertThat;

import dev.shardlog.bucket.Holders;
import dev.shardlog.objectstore.StoreMessages.StoreWrite;
import dev.shardlog.runtime.Bytes;
import dev.shardlog.runtime.Failure;
import dev.shardlog.testkit.SimDisk;
import dev.shardlog.testkit.Wires;
import dev.shardlog.testkit.World;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicReference;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** Each test forces one way in which three copies could go wrong. */
@Tag("slow")
class ReplicationTest {
    private final SimStore store = new SimStore(1, 3);
    private final World world = store.world;

    private Optional<Integer> get(int node, String key) {
        return world.await(store.get(node, key));
    }

    private Wires.Rule dropWritesTo(int node) {
        return world.wires()
                .drop(sent -> sent.request() instanceof StoreWrite && sent.to().equals(name(node)));
    }

    private void flipLastBit(int node) {
        String file = store.objectFiles(node).getFirst();
        try (var open = store.disk(node).open(file)) {
            store.disk(node).flipBit(file, open.size() - 1);
        } catch (IOException impossible) {
            throw new AssertionError(impossible);
        }
    }

    @Test
    void oneDeadNodeCostsNoTime() {
        store.hosts[2].kill();
        long startNs = world.nowNs();
        world.await(store.put(0, "a", 10));
        assertThat(get(1, "a")).contains(10);
        assertThat(Duration.ofNanos(world.nowNs() - startNs)).isLessThan(Duration.ofMillis(20));
    }

    @Test
    void deletedKeysDoNotPileUpInMemoryWhileANodeIsDown() {
        store.hosts[2].kill();
        int deleted = 20_000;
        for (int from = 0; from < deleted; from += 1000) {
            world.await(store.delete(
                    0,
                    IntStream.range(from, from + 1000)
                            .mapToObj(key -> "k" + key)
                            .toList()));
        }
        world.runFor(Duration.ofMinutes(5));
        assertThat(store.nodes[0].local().size()).as("the keys in memory").isLessThan(deleted / 2);
    }

    @Test
    void largeReadsTakeTurnsAndASmallOneWaitsForNone() {
        SimStore wide = new SimStore(1, 4);
        int asked = IntStream.range(0, 4)
                .filter(node -> !Holders.include(node, 4, "large"))
                .findFirst()
                .orElseThrow();
        wide.world.await(wide.put(0, "large", 8 << 20));
        wide.world.await(wide.put(0, "small", 10));
        wide.settle();
        Wires.Rule fetches = wide.world
                .wires()
                .hold(sent -> !sent.answer()
                        && sent.request() instanceof StoreMessages.StoreFetch fetch
                        && fetch.entry().key().equals("large"));
        var reads = IntStream.range(0, 12)
                .mapToObj(read -> wide.get(asked, "large"))
                .toList();
        assertThat(wide.world.await(wide.get(asked, "small"))).contains(10);
        wide.world.runFor(Duration.ofMillis(20));
        assertThat(fetches.hits()).isBetween(1, 4);

        fetches.lift();
        reads.forEach(read -> assertThat(wide.world.await(read)).contains(8 << 20));
    }

    @Test
    void aPutOnOneDiskIsNotAcknowledgedAndIsShownOnlyOnceItIsOnTwo() {
        dropWritesTo(1);
        store.hosts[2].kill();
        assertThat(failureOf(() -> world.await(store.put(0, "a", 10))).kind()).isEqualTo(Failure.Kind.UNKNOWN);
        assertThat(store.copies("a")).isEqualTo(1);
        assertThat(world.await(store.list(0, "")).entries()).hasSize(1);
        assertThat(store.copies("a")).isEqualTo(2);
    }

    @Test
    @Tag("trap-7")
    void aWipedNodeDoesNotSayAbsentWhileTheOtherCopyIsOutOfReach() {
        store.hosts[2].pause();
        dropWritesTo(2);
        world.await(store.put(0, "a", 10));
        Wires.Rule cutOff = world.wires().isolate(name(0));
        store.hosts[2].resume();
        store.restart(1, store.emptyDisk());
        world.runFor(Duration.ofSeconds(10));
        assertThat(store.copies("a")).isEqualTo(1);
        for (int attempt = 0; attempt < 2; attempt++) { // The first learns the wiped node's new token.
            assertThat(failureOf(() -> get(2, "a")).isTransient()).isTrue();
        }
        assertThat(store.nodes[1].waitingFor()).contains(name(0));
        cutOff.lift();
        store.settle();
        assertThat(store.copies("a")).isEqualTo(3);
    }

    @Test
    void aVoteFromBeforeAWipeDoesNotMakeAQuorumWithALateOne() {
        store.disk(0).setCapacity(0);
        Wires.Rule late = world.wires()
                .hold(sent -> sent.request() instanceof StoreWrite && sent.to().equals(name(2)));
        CompletableFuture<KeyVersion> put = store.put(0, "a", 10);
        world.runFor(Duration.ofMillis(20));
        assertThat(store.nodes[1].local().get("a")).isNotNull();
        store.restart(1, store.emptyDisk());
        store.awaitWhole();
        assertThat(store.copies("a")).isZero();
        dropWritesTo(1);
        late.lift();
        assertThat(late.hits()).isPositive();
        assertThat(failureOf(() -> world.await(put)).isTransient()).isTrue();
    }

    @Test
    void aDeleteDoesNotComeBackFromAnOldDiskAfterItsTombstoneHasGone() {
        world.await(store.put(0, "a", 10));
        store.settle();
        SimDisk old = store.disk(1).copy();
        world.await(store.delete(0, List.of("a")));
        store.settle();
        assertThat(store.objectFiles(0)).isEmpty();
        store.restart(0, store.disk(0));
        store.restart(1, old);
        store.restart(2, store.disk(2));
        assertThat(store.copies("a")).isEqualTo(1);
        store.settle();
        assertThat(get(1, "a")).isEmpty();
        assertThat(store.objectFiles(1)).isEmpty();
    }

    @Test
    void aNodeIsNotWholeUntilWhatItsOldDiskBroughtBackIsGoneForGood() {
        world.await(store.put(0, "a", 10));
        world.await(store.put(0, "z", 10));
        store.settle();
        SimDisk old = store.disk(1).copy();
        world.await(store.delete(0, List.of("a", "z")));
        for (String key : List.of("b", "c", "d", "e", "f")) { // Puts "z" on a later page than "a".
            world.await(store.put(0, key, 10));
        }
        store.settle();
        store.restart(1, old);
        store.awaitWhole();
        store.hosts[1].kill();
        store.disk(1).losePower();
        assertThat(store.objectFiles(1)).hasSize(5);
    }

    @Test
    void aNodeThatHoldsAnOlderTombstoneStillWitnessesADelete() {
        world.await(store.delete(0, List.of("a")));
        world.runFor(Duration.ofMillis(20));
        SimDisk withTombstone = store.disk(0).copy();
        world.await(store.put(0, "a", 10));
        store.settle();
        SimDisk withObject = store.disk(1).copy();
        world.await(store.delete(0, List.of("a")));
        store.settle();
        store.restart(0, withTombstone);
        store.awaitWhole();
        assertThat(store.nodes[0].local().get("a").live()).isFalse();
        store.restart(1, withObject);
        store.settle();
        assertThat(get(2, "a")).isEmpty();
    }

    @Test
    void aThirdCopyThatArrivesAfterTheDeleteAndItsTombstoneIsRefused() {
        assertThat(get(0, "a")).isEmpty(); // Node 0 learns every token.
        world.runFor(Duration.ofMillis(10));
        Wires.Rule late = world.wires()
                .hold(sent -> sent.request() instanceof StoreWrite && sent.to().equals(name(2)));
        world.await(store.put(0, "a", 10));
        late.stopMatching();
        world.await(store.delete(0, List.of("a")));
        store.settle();
        assertThat(store.copies("a")).isZero();
        assertThat(late.hits()).isPositive();
        late.lift();
        store.settle();
        assertThat(get(2, "a")).isEmpty();
    }

    @Test
    void aPutThatIsSentAgainIsWrittenOnceUnlessItWasDeleted() {
        CompletableFuture<KeyVersion> first = store.put(0, "a", 10);
        assertThat(world.await(store.put(0, "a", 10))).isEqualTo(first.join());
        store.settle();
        assertThat(world.await(store.put(1, "a", 10))).isEqualTo(first.join());
        Wires.Rule missed = dropWritesTo(1);
        world.await(store.delete(0, List.of("a")));
        missed.lift();
        assertThat(store.nodes[1].local().get("a")).isEqualTo(first.join());
        world.await(store.put(1, "a", 10));
        assertThat(get(0, "a")).contains(10);
    }

    @Test
    void otherContentsWithTheSameSizeAndChecksumAreStillWritten() {
        Quorums quorums = store.nodes[0].quorums();
        int checksum = Bytes.crc32c(endingInItsChecksum(1), 0, 8);
        world.await(quorums.put("settled", endingInItsChecksum(1), checksum));
        store.settle();
        CompletableFuture<KeyVersion> inFlight = quorums.put("racing", endingInItsChecksum(1), checksum);
        for (String key : List.of("racing", "settled")) {
            world.await(quorums.put(key, endingInItsChecksum(2), checksum));
            assertThat(world.await(quorums.get(key, size -> new Quorums.Range(0, size))))
                    .hasValueSatisfying(part -> assertThat(part.bytes()).isEqualTo(endingInItsChecksum(2)));
        }
        assertThat(inFlight).isCompleted();
    }

    /** All files that end in their own CRC have the same CRC, so such collisions are not rare. */
    private static byte[] endingInItsChecksum(int value) {
        ByteBuffer file = ByteBuffer.allocate(8).order(ByteOrder.LITTLE_ENDIAN).putInt(value);
        return file.putInt(Bytes.crc32c(file.array(), 0, 4)).array();
    }

    @Test
    void aFileThatVanishesIsRestoredAndNotTakenForADelete() {
        world.await(store.put(0, "a", 10));
        store.settle();
        store.disk(0).delete(store.objectFiles(0).getFirst());
        for (int node = 0; node < 3; node++) {
            store.restart(node, store.disk(node));
        }
        store.settle();
        assertThat(store.copies("a")).isEqualTo(3);
    }

    @Test
    void twoEmptyDisksAreALoudErrorAndNotAnEmptyBucket() {
        store.restart(0, store.emptyDisk());
        store.restart(1, store.emptyDisk());
        world.runFor(Duration.ofSeconds(10));
        assertThat(failureOf(() -> get(2, "a")).isTransient()).isTrue();
        assertThat(store.nodes[0].waitingFor()).contains("empty disk");
    }

    @Test
    void emptyDisksBecomeABucketOnAnOperatorsWordWhichDoesNotOutliveThem() {
        for (int node = 0; node < 3; node++) {
            store.restart(node, store.emptyDisk());
        }
        world.runFor(Duration.ofSeconds(10));
        assertThat(store.nodes).allMatch(node -> node.waitingFor().contains("empty disk"));

        for (StoreNode node : store.nodes) {
            var _ = node.create();
            world.runFor(Duration.ofSeconds(2));
            assertThat(node.create()).isCompleted();
        }
        store.settle();
        world.await(store.put(0, "a", 10));

        store.restart(0, store.emptyDisk());
        store.restart(1, store.emptyDisk());
        world.runFor(Duration.ofSeconds(10));
        assertThat(store.nodes[0].waitingFor()).contains("empty disk");
    }

    @Test
    void aDamagedCopyIsNeverServedAndTheScrubReplacesIt() {
        world.await(store.put(0, "a", 100_000));
        store.settle();
        flipLastBit(0);
        flipLastBit(1);
        assertThat(get(0, "a")).contains(100_000);
        store.settle();
        flipLastBit(2); // Nothing reads this one but the scrub.
        store.disk(1).flipBit(store.objectFiles(1).getFirst(), 20);
        store.settle();
        for (int node = 0; node < 3; node++) {
            assertThat(store.objectFiles(node)).hasSize(1);
            world.await(store.nodes[node].local().verify("a"));
        }
    }

    @Test
    void threeDamagedCopiesAreUnknownAndNotAbsent() {
        world.await(store.put(0, "a", 10));
        store.settle();
        List.of(0, 1, 2).forEach(this::flipLastBit);
        assertThat(failureOf(() -> get(0, "a")).isTransient()).isTrue();
        assertThat(store.nodes[0].waitingFor()).contains("'a'");
    }

    @Test
    void twoUnreadableHeadersDoNotOutvoteTheLastCopy() {
        world.await(store.put(0, "a", 10));
        store.settle();
        store.flipHeaders(0, store.objectFiles(0).getFirst());
        store.flipHeaders(1, store.objectFiles(1).getFirst());
        for (int node = 0; node < 3; node++) {
            store.restart(node, store.disk(node));
        }
        store.settle();
        assertThat(store.copies("a")).isEqualTo(3);
        assertThat(store.objectFiles(0)).hasSize(1);
    }

    @Test
    void aLoneProcessWithAnUnreadableFileOrAnEmptyDiskDoesNotServe() {
        SimStore lone = new SimStore(1, 1);
        lone.world.await(lone.put(0, "a", 10));
        lone.flipHeaders(0, lone.objectFiles(0).getFirst());
        for (SimDisk disk : List.of(lone.disk(0), lone.emptyDisk())) {
            lone.restart(0, disk);
            lone.world.runFor(Duration.ofSeconds(5));
            assertThat(failureOf(() -> lone.world.await(lone.get(0, "a"))).isTransient())
                    .isTrue();
            assertThat(lone.nodes[0].waitingFor()).contains("restore");
        }
    }

    @Test
    @Tag("trap-37")
    void fullDisksRefusePutsAndStillDelete() {
        for (int node = 0; node < 3; node++) {
            store.disk(node).setCapacity(20_000);
        }
        world.await(store.put(0, "a", 10_000));
        assertThat(failureOf(() -> world.await(store.put(0, "b", 10_000)))).hasMessageContaining("full");
        world.runFor(Duration.ofSeconds(2));
        assertThat(store.nodes[0].trouble()).isEqualTo("free disk space");
        world.await(store.delete(0, List.of("a")));
        store.settle();
        world.runFor(Duration.ofSeconds(2));
        assertThat(store.nodes[0].trouble()).isEmpty();
        world.await(store.put(0, "b", 10_000));
    }

    @Test
    void theLogsUploadsDoNotWaitBehindLargeObjects() {
        Wires.Rule bulk = world.wires()
                .hold(sent -> sent.request() instanceof StoreWrite write
                        && write.entries().getFirst().bulk());
        List<CompletableFuture<KeyVersion>> large =
                List.of(store.put(0, "c/snapshots/1", 300_000), store.put(0, "c/snapshots/2", 300_000));
        world.await(store.put(0, "c/log/shared/1/o-1", 300_000));
        assertThat(bulk.hits()).as("the two copies of one large object").isEqualTo(2);
        bulk.lift();
        large.forEach(world::await);
    }

    @Test
    void aFailedFsyncStopsTheNode() {
        AtomicReference<Throwable> cause = new AtomicReference<>();
        store.hosts[1].onFatal(cause::set);
        store.disk(1).failNextSync();
        world.await(store.put(0, "a", 10));
        world.runFor(Duration.ofMillis(10));
        assertThat(cause.get()).hasMessageContaining("fsync");
    }

    @Test
    void aNodeThatTwoAddressesLeadToCountsOnce() {
        store.hosts[1].kill();
        store.hosts[2].kill();
        world.wires().redirect(name(1), name(0));
        for (int attempt = 0; attempt < 3; attempt++) { // The first learns the token of whoever answers.
            assertThat(failureOf(() -> world.await(store.put(0, "a", 10))).isTransient())
                    .isTrue();
            world.runFor(Duration.ofSeconds(2));
        }
    }

    @Test
    void aLargeObjectGetsThroughANarrowLinkBetweenNodes() {
        world.wires().drop(sent -> sent.request() instanceof StoreMessages.StoreFetch);
        CompletableFuture<KeyVersion> put = new CompletableFuture<>();
        for (int attempt = 0; attempt < 3 && put.state() != Future.State.SUCCESS; attempt++) {
            Wires.Rule narrow = world.wires().hold(sent -> sent.request() instanceof StoreWrite);
            put = store.put(0, "large" + attempt, 1 << 20);
            world.runFor(Duration.ofSeconds(8));
            narrow.lift();
            world.runFor(Duration.ofSeconds(1));
        }
        assertThat(put).isCompleted();
    }
}
