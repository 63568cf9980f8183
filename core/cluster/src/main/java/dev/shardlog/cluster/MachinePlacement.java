package dev.shardlog.cluster;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;

/**
 * Places copies by machines, where the cluster chooses their number. A second copy on a machine would bring no cores and no
 * safety, and would apply every write again. So {@link ReplicaPlacement} chooses machines, and then each copy gets an indexer there.
 */
public final class MachinePlacement {
    /** By indexer. A machine goes by the name of its first indexer. */
    private final Map<String, String> machines = new TreeMap<>();

    private final Map<String, List<String>> indexers = new HashMap<>();
    private final Map<String, Integer> loads = new HashMap<>();
    private final Set<String> down;

    private MachinePlacement(
            List<Partition> partitions, Map<String, String> zones, Map<String, String> hosts, Set<String> down) {
        this.down = down;
        Map<List<String>, String> firstByPlace = new HashMap<>();
        new TreeMap<>(zones).forEach((name, zone) -> {
            String host = hosts.get(name);
            if (host != null
                    || partitions.stream().anyMatch(each -> each.staying().contains(name))) {
                String machine = host == null ? name : firstByPlace.computeIfAbsent(List.of(zone, host), _ -> name);
                machines.put(name, machine);
                indexers.computeIfAbsent(machine, _ -> new ArrayList<>()).add(name);
            }
        });
    }

    /**
     * As {@link ReplicaPlacement#choose}. Indexers that are all on one host stand for machines themselves.
     *
     * @param hosts the host of each indexer whose address is known
     */
    public static List<List<String>> choose(
            List<Partition> partitions,
            int replicas,
            Map<String, String> zones,
            Map<String, String> hosts,
            Set<String> down) {
        if (replicas != Settings.AUTO || Set.copyOf(hosts.values()).size() <= 1) {
            return ReplicaPlacement.choose(partitions, replicas, zones, down);
        }
        return new MachinePlacement(partitions, zones, hosts, down).choose(partitions, zones);
    }

    private List<List<String>> choose(List<Partition> partitions, Map<String, String> zones) {
        Map<String, String> machineZones = new TreeMap<>(zones);
        machineZones.keySet().retainAll(indexers.keySet());
        List<List<String>> chosen = ReplicaPlacement.choose(
                partitions.stream()
                        .map(each -> new Partition(each.id(), each.shards(), machinesOf(each.staying())))
                        .toList(),
                Settings.AUTO,
                machineZones,
                Set.copyOf(machinesOf(List.copyOf(down))));
        Map<String, Long> copies = chosen.stream()
                .flatMap(List::stream)
                .collect(Collectors.groupingBy(name -> name, Collectors.counting()));
        List<List<String>> holders = new ArrayList<>();
        for (int nth = 0; nth < partitions.size(); nth++) {
            holders.add(kept(partitions.get(nth), chosen.get(nth), copies));
        }
        for (int nth = 0; nth < partitions.size(); nth++) {
            List<String> own = holders.get(nth);
            for (String machine : chosen.get(nth)) {
                if (!machinesOf(own).contains(machine)) {
                    add(own, idlestOn(machine));
                }
            }
        }
        return holders.stream().map(own -> own.stream().sorted().toList()).toList();
    }

    /** A copy stays with its indexer, unless that has more than its share of the machine's. While any is down, all stay. */
    private List<String> kept(Partition partition, List<String> chosen, Map<String, Long> copies) {
        List<String> kept = new ArrayList<>();
        for (String name : partition.staying()) {
            String machine = machines.get(name);
            if (machine != null && chosen.contains(machine)) {
                long share = Math.ceilDiv(
                        copies.getOrDefault(machine, 0L), indexersOn(machine).size());
                if (!down.isEmpty() || (load(name) < share && !machinesOf(kept).contains(machine))) {
                    add(kept, name);
                }
            }
        }
        return kept;
    }

    private String idlestOn(String machine) {
        return Collections.min(
                indexersOn(machine),
                Comparator.<String, Boolean>comparing(down::contains).thenComparingInt(this::load));
    }

    private void add(List<String> holders, String name) {
        holders.add(name);
        loads.merge(name, 1, Integer::sum);
    }

    private int load(String name) {
        return loads.getOrDefault(name, 0);
    }

    private List<String> indexersOn(String machine) {
        return requireNonNull(indexers.get(machine));
    }

    private List<String> machinesOf(List<String> names) {
        return names.stream()
                .filter(machines::containsKey)
                .map(name -> requireNonNull(machines.get(name)))
                .distinct()
                .toList();
    }
}
