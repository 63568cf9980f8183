package dev.shardlog.cluster;

import dev.shardlog.runtime.Condition;
import java.util.Collections;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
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

    /** About how much more log fits. Three nodes each hold all of it, so then the fullest one decides. */
    public @Nullable Long bytes() {
        if (byNode.isEmpty()) {
            return null;
        }
        return byNode.size() <= COPIES
                ? Collections.min(byNode.values())
                : (long) (byNode.values().stream().mapToDouble(free -> free).sum() / COPIES);
    }
}
