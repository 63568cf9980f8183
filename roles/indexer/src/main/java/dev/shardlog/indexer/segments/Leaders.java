package dev.shardlog.indexer.segments;

import static java.util.Comparator.comparing;

import dev.shardlog.cluster.ClusterState;
import dev.shardlog.cluster.Member;
import dev.shardlog.cluster.Partition;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/**
 * Ranks each partition's copies in one zone, the same on every node. The first are spread over the machines, and then
 * over the indexers. Whether a node is up has no say, so one failure changes the leaders of its own partitions only.
 */
final class Leaders {
    private Leaders() {}

    /** By partition id. */
    static Map<Integer, List<Member>> rank(ClusterState state, String zone) {
        Map<Integer, List<Member>> ranks = new HashMap<>();
        Map<String, Integer> onMachine = new HashMap<>();
        Map<String, Integer> onNode = new HashMap<>();
        for (Partition partition : state.layout().all().toList()) {
            List<Member> copies = new ArrayList<>(partition.holders().stream()
                    .map(state.members()::get)
                    .filter(Objects::nonNull)
                    .filter(copy -> copy.zone().equals(zone))
                    .toList());
            if (copies.isEmpty()) {
                continue;
            }
            // So the successors of a node's partitions differ too.
            Collections.rotate(copies, partition.id());
            copies.sort(comparing((Member copy) -> partition.joining().contains(copy.name()))
                    .thenComparing(copy -> onMachine.getOrDefault(copy.address().host(), 0))
                    .thenComparing(copy -> onNode.getOrDefault(copy.name(), 0)));
            onMachine.merge(copies.getFirst().address().host(), 1, Integer::sum);
            onNode.merge(copies.getFirst().name(), 1, Integer::sum);
            ranks.put(partition.id(), copies);
        }
        return ranks;
    }
}
