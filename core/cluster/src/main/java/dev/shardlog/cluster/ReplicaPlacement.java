package dev.shardlog.cluster;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;

/**
 * Chooses the indexers of each partition. It starts from those that it has, and moves a copy only to lower a cost. In
 * falling order of cost: a partition that lies in one zone, uneven indexers, uneven zones, and a move.
 */
public final class ReplicaPlacement {
    /** What the cluster chooses at least, as far as it has indexers. */
    static final int LEAST_REPLICAS = 2;

    private static final long ONE_ZONE_COST = 1L << 48;
    private static final long LOAD_COST = 1L << 24;
    private static final long ZONE_COST = 1L << 4;
    private static final long DOWN_COST = 1L << 56;

    /** One partition's indexers, while they are chosen. */
    private final class Copies {
        final Set<String> before;
        final Set<String> holders = new TreeSet<>();
        final Map<String, Integer> inZone = new HashMap<>();
        int wanted;

        Copies(Partition partition) {
            before = Set.copyOf(partition.staying());
            partition.staying().stream().filter(zones::containsKey).forEach(this::add);
        }

        void add(String name) {
            holders.add(name);
            inZone.merge(zoneOf(name), 1, Integer::sum);
            loads.merge(name, 1, Integer::sum);
        }

        void remove(String name) {
            holders.remove(name);
            inZone.merge(zoneOf(name), -1, Integer::sum);
            loads.merge(name, -1, Integer::sum);
        }

        /** What a copy on an indexer costs, beside all the others. */
        long cost(String name) {
            int itself = holders.contains(name) ? 1 : 0;
            int neighbours = inZone.getOrDefault(zoneOf(name), 0) - itself;
            return (down.contains(name) ? DOWN_COST : 0)
                    + (neighbours > 0 && neighbours >= wanted - 1 ? ONE_ZONE_COST : 0)
                    + LOAD_COST * (loads.getOrDefault(name, 0) - itself)
                    + ZONE_COST * neighbours
                    + (before.contains(name) ? 0 : 1);
        }

        String cheapest() {
            return zones.keySet().stream()
                    .filter(name -> !holders.contains(name))
                    .min(Comparator.comparingLong(this::cost))
                    .orElseThrow();
        }
    }

    private final NavigableMap<String, String> zones;
    private final Set<String> down;
    private final Map<String, Integer> loads = new HashMap<>();
    private final List<Copies> all = new ArrayList<>();

    private ReplicaPlacement(Map<String, String> zones, Set<String> down) {
        this.zones = new TreeMap<>(zones);
        this.down = down;
    }

    /**
     * Returns the indexers of each partition, in the same order.
     *
     * @param replicas a number, or {@link Settings#AUTO} for as many as it takes to use every indexer
     * @param zones the zone of each indexer that may hold copies; at least one
     * @param down those of them that are expected back. While there are any, only the copies that must move do
     */
    public static List<List<String>> choose(
            List<Partition> partitions, int replicas, Map<String, String> zones, Set<String> down) {
        ReplicaPlacement placement = new ReplicaPlacement(zones, down);
        partitions.forEach(partition -> placement.all.add(placement.new Copies(partition)));
        placement.count(replicas);
        if (down.isEmpty() || replicas != Settings.AUTO) {
            placement.trim();
        }
        placement.fill();
        if (down.isEmpty()) {
            placement.improve();
        }
        if (replicas == Settings.AUTO) {
            placement.useIdle();
        }
        return placement.all.stream().map(copies -> List.copyOf(copies.holders)).toList();
    }

    /** Indexers that do not divide evenly go to the partitions that have the most already. */
    private void count(int replicas) {
        int least = Math.min(replicas == Settings.AUTO ? LEAST_REPLICAS : replicas, zones.size());
        int total = Math.max(least * all.size(), replicas == Settings.AUTO ? zones.size() : 0);
        List<Copies> mostFirst = all.stream()
                .sorted(Comparator.comparingInt(copies -> -copies.holders.size()))
                .toList();
        for (int nth = 0; nth < all.size(); nth++) {
            mostFirst.get(nth).wanted = total / all.size() + (nth < total % all.size() ? 1 : 0);
        }
    }

    private void trim() {
        for (Copies copies : all) {
            while (copies.holders.size() > copies.wanted) {
                copies.remove(Collections.max(copies.holders, Comparator.comparingLong(copies::cost)));
            }
        }
    }

    private void fill() {
        for (Copies copies : all) {
            while (copies.holders.size() < copies.wanted) {
                copies.add(copies.cheapest());
            }
        }
    }

    /** Every step lowers the total cost, so this ends. */
    private void improve() {
        boolean moved = true;
        while (moved) {
            moved = false;
            for (Copies copies : all) {
                for (String name : List.copyOf(copies.holders)) {
                    moved |= move(copies, name);
                }
            }
            for (int nth = 0; !moved && nth < all.size(); nth++) {
                Copies copies = all.get(nth);
                moved = isUneven(copies) && List.copyOf(copies.holders).stream().anyMatch(name -> swap(copies, name));
            }
        }
    }

    private boolean move(Copies copies, String name) {
        copies.remove(name);
        String cheapest = copies.cheapest();
        boolean better = copies.cost(cheapest) < copies.cost(name);
        copies.add(better ? cheapest : name);
        return better;
    }

    private boolean isUneven(Copies copies) {
        int most = Collections.max(copies.inZone.values());
        return zones.values().stream().anyMatch(zone -> copies.inZone.getOrDefault(zone, 0) < most - 1);
    }

    /** Exchanges indexers with another partition, which mends zones and leaves the loads as they are. */
    private boolean swap(Copies copies, String mine) {
        for (Copies other : all) {
            for (String theirs : List.copyOf(other.holders)) {
                if (!copies.holders.contains(theirs) && !other.holders.contains(mine)) {
                    copies.remove(mine);
                    other.remove(theirs);
                    boolean better = copies.cost(theirs) + other.cost(mine) < copies.cost(mine) + other.cost(theirs);
                    copies.add(better ? theirs : mine);
                    other.add(better ? mine : theirs);
                    if (better) {
                        return true;
                    }
                }
            }
        }
        return false;
    }

    /** A zone with most of the indexers has some to spare, since no partition may lie in it alone. */
    private void useIdle() {
        for (String name : zones.keySet()) {
            if (loads.getOrDefault(name, 0) == 0) {
                Collections.min(
                                all,
                                Comparator.comparing((Copies copies) -> !copies.before.contains(name))
                                        .thenComparingInt(copies -> copies.holders.size()))
                        .add(name);
            }
        }
    }

    private String zoneOf(String name) {
        return requireNonNull(zones.get(name));
    }
}
