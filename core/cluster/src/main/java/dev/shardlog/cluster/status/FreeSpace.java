package dev.shardlog.cluster.status;

import dev.shardlog.cluster.BundledStore;
import dev.shardlog.cluster.ClusterState;
import dev.shardlog.cluster.Member;
import dev.shardlog.cluster.Role;
import dev.shardlog.runtime.Condition;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** The free disk space of a backend, from the heartbeats of the nodes that store it. An outside bucket has no such nodes. */
public record FreeSpace(Map<String, Long> byNode) {
    private static final int COPIES = 3;
    private static final int LOW_PART = 8;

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

    /** Of these reports, the figures of the brokers' and bundled stores' disks that are full or {@linkplain #isLow low}. */
    public static Map<String, Condition> lowDisks(ClusterState state, Map<String, Condition> conditions) {
        Map<String, Condition> low = new TreeMap<>();
        for (Member member : state.members().values()) {
            Condition told = conditions.getOrDefault(member.name(), Condition.STARTING);
            if (member.role() != Role.INDEXER
                    && (isLow(told) || Objects.equals(told.figures().get(Condition.FREE_BYTES), 0L))) {
                Map<String, Long> figures = new TreeMap<>(told.figures());
                figures.keySet()
                        .retainAll(Set.of(Condition.FREE_BYTES, Condition.STORED_BYTES, Condition.SNAPSHOT_BYTES));
                low.put(member.name(), new Condition("", figures));
            }
        }
        return low;
    }

    /** Whether less than an eighth of a node's room is free. */
    public static boolean isLow(Condition node) {
        Long free = node.figures().get(Condition.FREE_BYTES);
        long used = node.figures().getOrDefault(Condition.STORED_BYTES, 0L)
                + node.figures().getOrDefault(Condition.SNAPSHOT_BYTES, 0L);
        return free != null && free < (free + used) / LOW_PART;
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
