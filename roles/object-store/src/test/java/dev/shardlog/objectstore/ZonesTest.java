package dev.shardlog.objectstore;

import static org.assertj.core.api.Assertions.assertThat;

import dev.shardlog.bucket.Holders;
import dev.shardlog.objectstore.StoreMessages.StoreScan;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What a store of more than three processes has confirmed outlasts the disks of any one zone. */
class ZonesTest {
    private static final List<String> KEYS =
            IntStream.range(0, 18).mapToObj(key -> "key-" + (char) ('a' + key)).toList();

    @ParameterizedTest
    @ValueSource(strings = {"abca", "abcab", "aabb", "aaabbbccc"})
    void oneZoneConfirmsNothing(String zones) {
        SimStore store = new SimStore(1, zones, SimStore.TUNING);
        IntStream.range(0, zones.length())
                .filter(node -> zones.charAt(node) != 'a')
                .forEach(node -> store.hosts[node].kill());
        for (String key : KEYS) {
            boolean refused = store.world.await(store.put(0, key, 10).handle((entry, error) -> error != null));
            assertThat(refused).as("the refusal of %s", key).isTrue();
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"abca", "abcab", "aabb", "aaabbbccc"})
    void whatWasConfirmedWithOneNodeDeadOutlastsAZone(String zones) {
        for (int dead = 1; dead < zones.length(); dead++) {
            SimStore store = new SimStore(dead, zones, SimStore.TUNING);
            store.hosts[dead].kill();
            KEYS.forEach(key -> store.world.await(store.put(0, key, 10)));
            store.world.await(store.delete(0, KEYS.subList(0, 9)));
            store.restart(dead, store.disk(dead));
            emptyZone(store, "a");
            store.settle();
            assertHoldsTheSecondHalf(store);
        }
    }

    /** A store in one zone places keys as every store did before zones played a part. */
    @ParameterizedTest
    @ValueSource(strings = {"abca", "aaabbbccc"})
    void objectsThatWerePlacedWithoutZonesAreFoundAndCopiedToAnother(String zones) {
        SimStore store = filled("a".repeat(zones.length()));
        move(store, zones);
        store.awaitWhole();
        assertHoldsTheSecondHalf(store);

        emptyZone(store, "a");
        store.settle();
        assertHoldsTheSecondHalf(store);
    }

    @Test
    void aZoneThatIsLostBeforeItsObjectsWereCopiedStopsTheStore() {
        SimStore store = filled("aaaaaa");
        move(store, "aaabbc");
        emptyZone(store, "a");
        store.world.runFor(Duration.ofSeconds(20));
        assertThat(store.nodes[4].waitingFor()).contains("empty disk");
    }

    @Test
    void guestsChangeWhenOneNodeReturnsInAnotherZone() {
        SimStore store = filled("aaabbc");
        store.zones[1] = "c";
        store.restart(1, store.disk(1));
        store.settle();
        assertHoldsTheSecondHalf(store);
        Placement placement = new Placement(List.of(store.zones));
        for (String key : KEYS.subList(9, 18)) {
            assertThat(store.copies(key)).isEqualTo(placement.holders(key).size());
        }
        store.world.await(store.delete(0, KEYS));
        store.settle();
        assertThat(KEYS).allMatch(key -> store.copies(key) == 0);
    }

    @Test
    void aFormerGuestDeniesNothingWhenAZoneIsChangedBack() {
        SimStore store = filled("abca");
        store.world.await(store.delete(0, KEYS));
        var neverCatchesUp = store.world
                .wires()
                .drop(message -> message.request() instanceof StoreScan scan && scan.recoveringRun() != 0);
        store.zones[3] = "d";
        store.restart(3, store.disk(3));
        store.world.runFor(Duration.ofSeconds(10));
        store.hosts[3].kill();
        neverCatchesUp.lift();
        KEYS.subList(9, 18).forEach(key -> store.world.await(store.put(0, key, 10)));
        store.world.runFor(Duration.ofMinutes(2));

        store.zones[3] = "a";
        store.powerCycle();
        assertHoldsTheSecondHalf(store);
    }

    @ParameterizedTest
    @ValueSource(strings = {"aba", "aaaa", "aaab", "abcabc", "abcd"})
    void noGuestIsTakenWhereNoneHelps(String zones) {
        Placement placement = new Placement(List.of(zones.split("")));
        assertThat(KEYS).allMatch(key -> placement.holders(key).size() == Holders.COPIES);
    }

    private static SimStore filled(String zones) {
        SimStore store = new SimStore(1, zones, SimStore.TUNING);
        KEYS.forEach(key -> store.world.await(store.put(0, key, 10)));
        store.world.await(store.delete(0, KEYS.subList(0, 9)));
        store.settle();
        return store;
    }

    private static void move(SimStore store, String zones) {
        for (int node = 0; node < zones.length(); node++) {
            store.zones[node] = zones.substring(node, node + 1);
            store.restart(node, store.disk(node));
        }
    }

    private static void emptyZone(SimStore store, String zone) {
        IntStream.range(0, store.zones.length)
                .filter(node -> store.zones[node].equals(zone))
                .forEach(node -> store.restart(node, store.emptyDisk()));
    }

    private static void assertHoldsTheSecondHalf(SimStore store) {
        for (int key = 0; key < KEYS.size(); key++) {
            assertThat(store.world
                            .await(store.get(key % store.zones.length, KEYS.get(key)))
                            .isPresent())
                    .as("whether %s is there", KEYS.get(key))
                    .isEqualTo(key >= 9);
        }
    }
}
