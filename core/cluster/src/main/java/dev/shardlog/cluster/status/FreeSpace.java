package dev.shardlog.cluster.status;

import dev.shardlog.cluster.BundledStore;
import dev.shardlog.cluster.ClusterState;
import dev.shardlog.cluster.Member;
import dev.shardlog.cluster.Role;
import dev.shardlog.runtime.Condition;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** The free disk space of a backend, from the heartbeats of the nodes that store it. An outside bucket has no such nodes. */
public record FreeSpace(Map<String, Long> byNode) {
    private static final int COPIES = 3;

    /** A drain leaves this part of its size free, for the shards that write to its target. */
    private static final int DRAIN_MARGIN_PARTS = 4;

    public static FreeSpace of(ClusterState state, Map<String, Condition> conditions, String backend) {
        Map<String, Long> byNode = new TreeMap<>();
        boolean inStore = BundledStore.holds(state, backend);
        for (Member member : state.members().values()) {
            Long free = conditions
                    .getOrDefault(member.name(), Condition.STARTING)
                    .figures()
                    .get(Condition.FREE_BYTES);
            if (free != null
                    && member.up()
                    && (inStore
                            ? member.role() == Role.OBJECT_STORE
                            : member.backend().equals(backend))) {
                byNode.put(member.name(), free);
            }
        }
        return new FreeSpace(byNode);
    }

    /** The room that a backend lacks for all that its drains have yet to bring, in words for an operator. */
    public static Optional<String> lackingForDrains(
            ClusterState state, Map<String, Condition> conditions, String backend) {
        Long free = of(state, conditions, backend).bytes();
        long coming = state.drainingInto(backend).stream()
                .mapToLong(state::endedBytesOn)
                .sum();
        long needed = coming + coming / DRAIN_MARGIN_PARTS;
        return free == null || needed <= free
                ? Optional.empty()
                : Optional.of("%d MiB of room on '%s', which has %d"
                        .formatted(Math.ceilDiv(needed, 1 << 20), backend, free >> 20));
    }

    /** The nodes that have less than half the room of each of three others. */
    public Set<String> cramped() {
        return byNode.keySet().stream()
                .filter(node -> byNode.values().stream()
                                .filter(other -> other / 2 > byNode.getOrDefault(node, 0L))
                                .count()
                        >= COPIES)
                .collect(Collectors.toSet());
    }

    /** About how much more log fits. A node holds one copy at most, so a large one does not make up for two that are small. */
    public @Nullable Long bytes() {
        if (byNode.isEmpty()) {
            return null;
        }
        List<Long> largestFirst =
                byNode.values().stream().sorted(Comparator.reverseOrder()).toList();
        int copies = Math.min(COPIES, largestFirst.size());
        // However much the largest nodes take, the others must hold the remaining copies.
        return IntStream.range(0, copies)
                .mapToLong(large -> (long) (largestFirst.stream()
                                .skip(large)
                                .mapToDouble(free -> free)
                                .sum()
                        / (copies - large)))
                .min()
                .orElseThrow();
    }
}
