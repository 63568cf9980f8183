package dev.shardlog.cluster;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;

/**
 * The layout as 0.2.0 and earlier made it, for reading what they stored. A partition's id was its lowest shard. It keeps
 * that id, and so its files and its snapshots, until the coordinator replaces it.
 */
public final class OldLayout {
    private static final int PARTITIONS_PER_SET = 4;
    private static final int MANY_SETS = 8;
    private static final int PARTITIONS_PER_SET_OF_MANY = 2;
    private static final int DEFAULT_REPLICAS = 2;

    private OldLayout() {}

    /** Those releases stored their default like any other number, and it now stands for this one's. */
    public static Settings migrate(Settings old) {
        return old.replicas() == DEFAULT_REPLICAS ? old.arranging(Settings.AUTO, Settings.AUTO) : old;
    }

    public static Layout of(List<Partition> partitions, int shards) {
        List<Partition> held = partitions.stream()
                .filter(partition -> !partition.replicas().isEmpty())
                .sorted(Comparator.comparingInt(Partition::id))
                .toList();
        return held.isEmpty() ? Layout.NONE : new Layout(1, held, List.of(), shards, true);
    }

    /** Whether these may still be an old release's partitions, whose replicas could differ. */
    public static boolean isUnchanged(ClusterState state) {
        Layout layout = state.layout();
        return layout.unusedId() == state.shards().size()
                && layout.partitions().stream()
                        .allMatch(partition ->
                                partition.id() == partition.shards().getFirst());
    }

    /** Deals out a new cluster's shards, and divides those with the same replicas into partitions. */
    static void deal(Draft draft, Map<String, String> zones) {
        List<String> indexers = acrossZones(draft.settings.expected(Role.INDEXER), zones);
        int copies = Math.min(draft.settings.replicas(), indexers.size());
        Map<List<String>, List<Integer>> bySet = new LinkedHashMap<>();
        for (int shard = 0; shard < draft.shards().size(); shard++) {
            List<String> set = new ArrayList<>();
            for (int copy = 0; copy < copies; copy++) {
                set.add(indexers.get((shard * copies + copy) % indexers.size()));
            }
            bySet.computeIfAbsent(set.stream().sorted().toList(), unseen -> new ArrayList<>())
                    .add(shard);
        }
        List<Partition> partitions = new ArrayList<>();
        bySet.forEach((set, shards) -> {
            int count =
                    Math.min(bySet.size() > MANY_SETS ? PARTITIONS_PER_SET_OF_MANY : PARTITIONS_PER_SET, shards.size());
            for (int part = 0; part < count; part++) {
                List<Integer> share =
                        List.copyOf(shards.subList(part * shards.size() / count, (part + 1) * shards.size() / count));
                partitions.add(new Partition(share.getFirst(), share, set));
            }
        });
        CleanupHolds.adopt(draft, of(partitions, draft.shards().size()));
        draft.settings = migrate(draft.settings);
    }

    /** Neighbours in this order share shards, so zones take turns in it, the one with the most left going first. */
    private static List<String> acrossZones(List<String> indexers, Map<String, String> zones) {
        Map<String, Deque<String>> left = new TreeMap<>();
        indexers.forEach(name -> left.computeIfAbsent(zones.getOrDefault(name, ""), zone -> new ArrayDeque<>())
                .add(name));
        List<String> order = new ArrayList<>();
        String last = "";
        while (!left.isEmpty()) {
            String before = last;
            var next = Collections.max(
                    left.entrySet(),
                    Comparator.comparing((Map.Entry<String, Deque<String>> zone) ->
                                    !zone.getKey().equals(before))
                            .thenComparingInt(zone -> zone.getValue().size()));
            last = next.getKey();
            order.add(next.getValue().removeFirst());
            left.values().removeIf(Deque::isEmpty);
        }
        return order;
    }

    /** The order of the replicas said which was the newest, which nothing needs now. */
    static void replicate(Draft draft, int id, List<String> from, List<String> to) {
        Partition old = draft.layout.find(id).orElse(new Partition(id, List.of(id), List.of()));
        if (Set.copyOf(old.replicas()).equals(Set.copyOf(from))) {
            List<Partition> partitions = new ArrayList<>(draft.layout.partitions());
            partitions.remove(old);
            partitions.add(new Partition(id, old.shards(), to));
            CleanupHolds.adopt(draft, of(partitions, draft.shards().size()));
        }
    }
}
