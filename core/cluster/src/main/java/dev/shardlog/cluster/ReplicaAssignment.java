package dev.shardlog.cluster;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;

/** Gives shards to indexers, and keeps each indexer's hold on cleanup in step with what it has been given. */
final class ReplicaAssignment {
    /** Enough to keep several cores indexing, and few enough that a search visits few Lucene segments. */
    private static final int PARTITIONS_PER_SET = 4;

    /** Past this many sets, indexers are small and every search pays for each partition. Two still let the fleet double. */
    private static final int MANY_SETS = 8;

    private static final int PARTITIONS_PER_SET_OF_MANY = 2;

    private ReplicaAssignment() {}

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
        bySet.forEach((set, shards) -> {
            int count =
                    Math.min(bySet.size() > MANY_SETS ? PARTITIONS_PER_SET_OF_MANY : PARTITIONS_PER_SET, shards.size());
            for (int part = 0; part < count; part++) {
                place(draft, shards.subList(part * shards.size() / count, (part + 1) * shards.size() / count), set);
            }
        });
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

    /** Makes these the replicas of one partition's shards. A newcomer holds back cleanup from the head. */
    static void place(Draft draft, List<Integer> partition, List<String> replicas) {
        Set<String> concerned = new TreeSet<>(replicas);
        concerned.addAll(draft.shards().get(partition.getFirst()).replicas());
        for (String indexer : concerned) {
            Subscription known = draft.consumers().get(indexer);
            NavigableMap<Integer, Long> positions = known == null ? new TreeMap<>() : new TreeMap<>(known.positions());
            for (int shard : partition) {
                if (replicas.contains(indexer)) {
                    positions.putIfAbsent(
                            shard, draft.shards().get(shard).chain().head());
                } else {
                    positions.remove(shard);
                }
            }
            draft.consumers()
                    .compute(indexer, (name, old) -> positions.isEmpty() ? null : new Subscription(0, true, positions));
        }
        partition.forEach(shard ->
                draft.shards().set(shard, draft.shards().get(shard).heldBy(partition.getFirst(), replicas)));
    }
}
