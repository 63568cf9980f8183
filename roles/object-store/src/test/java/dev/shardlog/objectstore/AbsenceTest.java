package dev.shardlog.objectstore;

import static dev.shardlog.objectstore.SimStore.name;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.shardlog.bucket.Holders;
import dev.shardlog.objectstore.StoreMessages.StoreScan;
import dev.shardlog.objectstore.StoreMessages.StoreWrite;
import dev.shardlog.testkit.KnownBug;
import dev.shardlog.testkit.SimDisk;
import dev.shardlog.testkit.Wires;
import dev.shardlog.testkit.World;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A node is away for so long that the others let their tombstones go, and then comes back with what it had. */
class AbsenceTest {
    private static final Duration LONG = SimStore.TUNING.absence().plusSeconds(30);

    private final SimStore store = new SimStore(1, 3);
    private final World world = store.world;

    private Optional<Integer> get(int node, String key) {
        return world.await(store.get(node, key));
    }

    private Wires.Rule deleteWhileNodeTwoIsCutOff() {
        world.await(store.put(0, "deleted", 10));
        world.await(store.put(0, "kept", 20));
        store.settle();
        Wires.Rule cutOff = world.wires().isolate(name(2));
        world.await(store.delete(0, List.of("deleted")));
        world.runFor(LONG);
        assertThat(store.copies("deleted"))
                .as("entries: only the absent node's")
                .isEqualTo(1);
        return cutOff;
    }

    @Test
    void aReturningNodesDeletedObjectsAreNotReadEvenBeforeItHasComparedItself() {
        Wires.Rule cutOff = deleteWhileNodeTwoIsCutOff();
        Wires.Rule scans = world.wires().drop(sent -> sent.request() instanceof StoreScan);
        cutOff.lift();
        store.hosts[1].pause();
        assertThat(get(2, "deleted")).isEmpty();
        assertThat(world.await(store.list(2, "")).entries())
                .extracting(KeyVersion::key)
                .containsExactly("kept");

        store.hosts[1].resume();
        scans.lift();
        store.settle();
        assertThat(store.copies("deleted")).isZero();
        assertThat(store.copies("kept")).isEqualTo(3);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void anAbsentNodesDeletedObjectsDoNotReturnBesideAnOldDisk(boolean powerFails) {
        world.await(store.put(0, "deleted", 10));
        store.settle();
        SimDisk old = store.disk(1).copy();
        Wires.Rule cutOff = deleteWhileNodeTwoIsCutOff();
        store.restart(1, old);
        cutOff.lift();
        if (powerFails) {
            store.powerCycle();
        }
        store.settle();
        assertThat(store.copies("deleted")).isZero();
        assertThat(get(1, "kept")).contains(20);
    }

    private Wires.Rule cutOffNodeTwoWithAPutThatOnlyItHas() {
        world.await(store.put(0, "a", 10));
        store.settle();
        Wires.Rule writes = world.wires().drop(sent -> sent.request() instanceof StoreWrite);
        store.hosts[2].detach(store.put(2, "a", 20));
        world.runFor(Duration.ofMillis(50));
        Wires.Rule cutOff = world.wires().isolate(name(2));
        writes.lift();
        for (int put = 0; put < 3; put++) { // These take the horizon past its version.
            world.await(store.put(0, "b" + put, 1));
        }
        world.runFor(LONG);
        assertThat(store.nodes[0].local().horizon())
                .isGreaterThan(store.nodes[2].local().get("a").version());
        return cutOff;
    }

    @Test
    void anUnacknowledgedPutThatOnlyItHasDoesNotCostTheObjectBeforeIt() {
        cutOffNodeTwoWithAPutThatOnlyItHas().lift();
        store.settle();
        assertThat(get(0, "a")).isPresent();
        assertThat(store.copies("a")).isEqualTo(3);
    }

    @Test
    void anUnacknowledgedPutOnANodeThatStaysLeftOutFailsNoRead() {
        Wires.Rule cutOff = cutOffNodeTwoWithAPutThatOnlyItHas();
        world.wires().drop(sent -> sent.request() instanceof StoreScan);
        cutOff.lift();
        assertThat(get(2, "a")).contains(10);
        assertThat(world.await(store.list(2, "")).entries().getFirst().size()).isEqualTo(10);
    }

    @Test
    void listingsGoOnWhenANodeDiesJustAsAnotherReturnsWithAnUnacknowledgedPut() {
        Wires.Rule cutOff = cutOffNodeTwoWithAPutThatOnlyItHas();
        store.hosts[1].kill();
        cutOff.lift();
        world.runFor(LONG.multipliedBy(2));
        var listing = store.list(0, "");
        world.runFor(Duration.ofSeconds(30));
        assertThat(listing).as("a listing with one node dead").isCompleted();
        assertThat(listing.join().entries()).extracting(KeyVersion::key).containsExactly("a", "b0", "b1", "b2");

        var undecided = store.get(0, "a");
        world.runFor(Duration.ofSeconds(30));
        assertThat(undecided).as("the dead node may have shown either object").isCompletedExceptionally();
        world.await(store.delete(0, List.of("a")));
        assertThat(world.await(store.list(2, "")).entries())
                .extracting(KeyVersion::key)
                .containsExactly("b0", "b1", "b2");
    }

    @Test
    @KnownBug(id = "hang-863", failsWith = "a get with one node dead")
    void soDoesAGetOfThatKey() {
        Wires.Rule cutOff = cutOffNodeTwoWithAPutThatOnlyItHas();
        store.hosts[1].kill();
        cutOff.lift();
        world.runFor(LONG.multipliedBy(2));
        assertThat(get(0, "b0")).contains(1);
        var get = store.get(0, "a");
        world.runFor(Duration.ofSeconds(30));
        assertThat(get).as("a get with one node dead").isCompleted();
    }

    /** One that restarts behind such a link never catches up. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void tombstonesAlsoGoWhileOneLinkIsCut(boolean restarts) {
        world.await(store.put(0, "deleted", 10));
        store.settle();
        Wires.Rule cut = world.wires()
                .drop(sent -> !sent.from().equals(name(1)) && !sent.to().equals(name(1)));
        if (restarts) {
            store.restart(2, store.disk(2));
        }
        world.runFor(LONG);
        world.await(store.put(0, "kept", 20));
        world.await(store.delete(0, List.of("deleted", "absent")));
        world.runFor(LONG);
        for (int node = 0; node < (restarts ? 2 : 3); node++) {
            assertThat(store.nodes[node].local().size())
                    .as("the keys of node %d", node)
                    .isEqualTo(1);
        }

        cut.lift();
        store.settle();
        assertThat(store.copies("deleted")).isZero();
        assertThat(store.copies("kept")).isEqualTo(3);
    }

    @Test
    void deletesThatOutrunThePassesAreRefusedUnlessTheyFreeAnObject() {
        world.await(store.put(0, "a", 10));
        store.settle();
        world.wires().skipEncoding();
        world.wires().drop(sent -> sent.request() instanceof StoreScan);
        assertThatThrownBy(() -> {
                    for (int from = 0; from <= SimStore.TUNING.mostTombstones(); from += 1000) {
                        world.await(store.delete(
                                0,
                                IntStream.range(from, from + 1000)
                                        .mapToObj(key -> "k" + key)
                                        .toList()));
                    }
                })
                .hasMessageContaining("too many deletes");

        world.await(store.delete(0, List.of("a")));
        assertThat(get(0, "a")).isEmpty();
    }

    @Test
    void withTwoAwayNewKeysAreRefusedBeforeTheirTombstonesFillTheHeap() {
        StoreTuning usual = SimStore.TUNING;
        int most = 50;
        SimStore five = new SimStore(
                1,
                5,
                new StoreTuning(
                        usual.pageEntries(),
                        usual.passPause(),
                        usual.absence(),
                        usual.scrubBytesPerSecond(),
                        usual.reserveBytes(),
                        most));
        List<String> keys = IntStream.range(0, 100 * most)
                .mapToObj(key -> "k" + key)
                .filter(key -> !Holders.include(3, 5, key) && !Holders.include(4, 5, key))
                .toList();
        five.hosts[3].kill();
        five.hosts[4].kill();
        assertThatThrownBy(() -> keys.forEach(key -> {
                    five.world.await(five.put(0, key, 1));
                    five.world.await(five.delete(0, List.of(key)));
                }))
                .hasMessageContaining("too many deletes");
        assertThat(five.nodes[0].local().size()).isLessThanOrEqualTo(most);

        five.restart(3, five.disk(3));
        five.restart(4, five.disk(4));
        five.settle();
        assertThat(five.nodes[0].local().size()).isZero();
        five.world.await(five.put(0, keys.getLast(), 1));
    }

    private void assertTombstonesGoOnNodeZero() {
        world.await(store.delete(0, List.of("a", "b")));
        world.runFor(LONG.multipliedBy(2));
        assertThat(store.nodes[0].local().size()).as("the keys in memory").isZero();
    }

    @Test
    void tombstonesGoWhileOneDiskHangs() {
        store.disk(2).setMaxDelay(Duration.ofDays(1));
        assertTombstonesGoOnNodeZero();
    }

    @Test
    void tombstonesGoWhenANodeDiesJustAsAnAbsentOneReturns() {
        Wires.Rule cutOff = deleteWhileNodeTwoIsCutOff();
        world.await(store.delete(0, List.of("kept")));
        store.hosts[1].kill();
        cutOff.lift();
        world.runFor(Duration.ofSeconds(10));
        assertTombstonesGoOnNodeZero();
        assertThat(get(2, "deleted")).isEmpty();
    }
}
