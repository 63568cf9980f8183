package dev.shardlog.gateway.operate;

import dev.shardlog.client.api.Sizes;
import dev.shardlog.cluster.BundledStore;
import dev.shardlog.cluster.ClusterState;
import dev.shardlog.cluster.Holdback;
import dev.shardlog.cluster.Member;
import dev.shardlog.cluster.Role;
import dev.shardlog.runtime.Condition;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** The disk space of a backend, from the heartbeats of the nodes that store it. An outside bucket has no such nodes. */
final class Room {
    private static final int COPIES = 3;

    private final ClusterState state;
    private final String backend;
    private final Map<String, Long> freeBytes = new TreeMap<>();

    Room(ClusterState state, Map<String, Condition> conditions, String backend) {
        this.state = state;
        this.backend = backend;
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
                freeBytes.put(member.name(), free);
            }
        }
    }

    /** About how much more log fits. Three nodes each hold all of it, so then the fullest one decides. */
    @Nullable
    Long freeBytes() {
        if (freeBytes.isEmpty()) {
            return null;
        }
        return freeBytes.size() <= COPIES
                ? Collections.min(freeBytes.values())
                : freeBytes.values().stream().mapToLong(free -> free / COPIES).sum();
    }

    /** Whether too few disks have room for a write to be acknowledged. */
    boolean refusesWrites() {
        return freeBytes.size() - full().size() < Math.min(2, freeBytes.size());
    }

    /** Names the full disks, and what keeps cleanup from emptying them. */
    Optional<String> complaint(long nowMicros) {
        if (full().isEmpty()) {
            return Optional.empty();
        }
        return Optional.of("backend '" + backend + "' has no disk space on " + String.join(", ", full()) + "; "
                + Holdback.worst(state, backend, nowMicros)
                        .map(worst -> "consumer '" + worst.consumer() + "' holds back " + Sizes.of(worst.overdueBytes())
                                + " there whose retention has passed")
                        .orElse("no consumer holds back cleanup there"));
    }

    private List<String> full() {
        return freeBytes.keySet().stream()
                .filter(node -> Objects.equals(freeBytes.get(node), 0L))
                .toList();
    }
}
