package dev.shardlog.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Random;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

final class LayoutTest {
    private static NavigableMap<String, String> fleet(int indexers) {
        NavigableMap<String, String> zones = new TreeMap<>();
        IntStream.range(0, indexers).forEach(nth -> zones.put("indexer-" + nth, "zone-" + nth % 3));
        return zones;
    }

    private static Layout created(int writers, NavigableMap<String, String> zones, int replicas) {
        return created(writers, zones, new TreeMap<>(), replicas);
    }

    private static NavigableMap<String, String> hosts(int indexers, int machines) {
        NavigableMap<String, String> hosts = new TreeMap<>();
        IntStream.range(0, indexers).forEach(nth -> hosts.put("indexer-" + nth, "host-" + nth % machines));
        return hosts;
    }

    private static Layout created(
            int writers, NavigableMap<String, String> zones, NavigableMap<String, String> hosts, int replicas) {
        NavigableMap<String, Role> expected = new TreeMap<>();
        zones.keySet().forEach(name -> expected.put(name, Role.INDEXER));
        IntStream.range(0, writers).forEach(nth -> expected.put("writer-" + nth, Role.WRITER));
        return ClusterState.UNCREATED
                .apply(new Command.Create(
                        new Settings("test", 256, replicas, 0, expected), List.of(), "brokers", zones, hosts, 0))
                .layout();
    }

    private static List<Partition> placed(List<Partition> partitions, int replicas, Map<String, String> zones) {
        List<List<String>> holders = ReplicaPlacement.choose(partitions, replicas, zones, Set.of());
        return IntStream.range(0, partitions.size())
                .mapToObj(nth -> new Partition(nth, partitions.get(nth).shards(), holders.get(nth)))
                .toList();
    }

    private static List<String> copies(List<Partition> partitions) {
        return partitions.stream().flatMap(each -> each.replicas().stream()).toList();
    }

    @ParameterizedTest
    @CsvSource({
        // writers, indexers, replicas set, partitions, replicas
        "2, 1, 0, 1, 1",
        "2, 2, 0, 1, 2",
        "4, 4, 0, 2, 2",
        "6, 6, 0, 2, 3",
        "6, 9, 0, 3, 3",
        "16, 12, 0, 4, 3",
        "6, 30, 0, 3, 10",
        "4, 24, 0, 2, 12",
        "40, 120, 0, 8, 15",
        "40, 120, 2, 60, 2",
        "2, 3, 2, 3, 2",
        "2, 2, 5, 1, 2"
    })
    void aNewClusterLoadsItsIndexersAndZonesEvenly(int writers, int indexers, int set, int partitions, int replicas) {
        NavigableMap<String, String> zones = fleet(indexers);
        Layout layout = created(writers, zones, set);

        assertThat(layout.partitions()).hasSize(partitions).allSatisfy(partition -> {
            List<String> where = partition.replicas().stream().map(zones::get).toList();
            assertThat(where).hasSize(replicas);
            assertThat(where).allMatch(zone -> Collections.frequency(where, zone) <= Math.ceilDiv(replicas, 3));
        });
        List<String> copies = copies(layout.partitions());
        assertThat(zones.keySet())
                .allMatch(name -> Collections.frequency(copies, name) == partitions * replicas / indexers);
    }

    @ParameterizedTest
    @CsvSource({
        // writers, indexers, machines, partitions, replicas
        "40, 39, 39, 13, 3",
        "40, 117, 39, 13, 3",
        "40, 78, 78, 13, 6",
        "6, 12, 3, 3, 2",
        "2, 9, 3, 1, 3"
    })
    void aMachineHasOneCopyOfAPartitionAtMostHoweverManyIndexersItRuns(
            int writers, int indexers, int machines, int partitions, int replicas) {
        NavigableMap<String, String> hosts = hosts(indexers, machines);
        List<Partition> placed =
                created(writers, fleet(indexers), hosts, Settings.AUTO).partitions();

        assertThat(placed)
                .hasSize(partitions)
                .allSatisfy(
                        partition -> assertThat(partition.replicas().stream().map(hosts::get))
                                .hasSize(replicas)
                                .doesNotHaveDuplicates());
        assertThat(copies(placed)).doesNotHaveDuplicates();
        assertThat(copies(placed).stream().map(hosts::get).distinct()).hasSize(machines);
        for (Set<String> down : List.of(Set.<String>of(), Set.of("indexer-0"), Set.of("indexer-8"))) {
            assertThat(MachinePlacement.choose(placed, Settings.AUTO, fleet(indexers), hosts, down))
                    .isEqualTo(placed.stream().map(Partition::replicas).toList());
        }
    }

    @Test
    void copiesThatShareAMachineAreGivenUpOnlyWhileAllIndexersRun() {
        List<Partition> before = created(2, fleet(9), Settings.AUTO).partitions();

        assertThat(MachinePlacement.choose(before, Settings.AUTO, fleet(9), hosts(9, 3), Set.of("indexer-4"))
                        .getFirst())
                .hasSize(9);
        assertThat(MachinePlacement.choose(before, Settings.AUTO, fleet(9), hosts(9, 3), Set.of()))
                .containsExactly(List.of("indexer-0", "indexer-1", "indexer-2"));
        assertThat(MachinePlacement.choose(before, Settings.AUTO, fleet(9), hosts(9, 1), Set.of())
                        .getFirst())
                .hasSize(9);
    }

    @Test
    void manyIndexersInOneZoneMakeMorePartitionsAndFewerCopies() {
        NavigableMap<String, String> zones = fleet(24);
        zones.replaceAll((name, zone) -> "only");

        assertThat(created(4, zones, Settings.AUTO).partitions())
                .hasSize(6)
                .allSatisfy(partition -> assertThat(partition.replicas()).hasSize(4));
    }

    @Test
    void addedIndexersBecomeReplicasAndNoCopyMoves() {
        List<Partition> before = created(6, fleet(9), Settings.AUTO).partitions();
        List<Partition> after = placed(before, Settings.AUTO, fleet(45));

        assertThat(after)
                .allSatisfy(partition -> assertThat(partition.replicas())
                        .hasSize(15)
                        .containsAll(before.get(partition.id()).replicas()));
        assertThat(copies(after)).containsExactlyInAnyOrderElementsOf(fleet(45).keySet());
    }

    @Test
    void anyFleetEndsWithEveryIndexerUsedAndZonesApartAndThenStaysPut() {
        for (int seed = 0; seed < 500; seed++) {
            Random random = new Random(seed);
            int zoneCount = 1 + random.nextInt(4);
            int replicas = random.nextInt(4);
            NavigableMap<String, String> zones = new TreeMap<>();
            List<Partition> partitions =
                    Layout.divide(IntStream.range(0, 64).boxed().toList(), 1 + random.nextInt(8), 0);
            for (int round = 0; round < 5; round++) {
                zones.keySet().removeIf(name -> random.nextInt(4) == 0);
                for (int added = random.nextInt(6); added >= 0; added--) {
                    zones.put("indexer-" + round + "-" + added, "zone-" + random.nextInt(zoneCount));
                }
                partitions = placed(partitions, replicas, zones);

                String what = "seed " + seed + ", " + replicas + " replicas in " + zones + ": " + partitions;
                assertThat(placed(partitions, replicas, zones)).as(what).isEqualTo(partitions);
                for (String down : zones.keySet()) {
                    assertThat(ReplicaPlacement.choose(partitions, replicas, zones, Set.of(down)))
                            .as("while %s is down; %s", down, what)
                            .isEqualTo(
                                    partitions.stream().map(Partition::replicas).toList());
                }
                Settings settings = new Settings("test", 64, replicas, 0, new TreeMap<>());
                if (partitions.size() >= PartitionCount.least(settings, zones)) {
                    assertThat(copies(partitions)).as(what).containsAll(zones.keySet());
                }
                if (replicas != 1 && Set.copyOf(zones.values()).size() > 1) {
                    assertThat(partitions)
                            .as(what)
                            .allMatch(each -> each.replicas().stream()
                                            .map(zones::get)
                                            .distinct()
                                            .count()
                                    > 1);
                }
            }
        }
    }
}
