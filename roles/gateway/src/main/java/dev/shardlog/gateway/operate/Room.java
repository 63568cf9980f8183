package dev.shardlog.gateway.operate;

import dev.shardlog.client.api.Sizes;
import dev.shardlog.cluster.ClusterState;
import dev.shardlog.cluster.status.FreeSpace;
import dev.shardlog.cluster.status.Holdback;
import dev.shardlog.runtime.Condition;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** What a backend's {@link FreeSpace} means for writes. */
final class Room {

    private final ClusterState state;
    private final String backend;
    private final FreeSpace space;

    Room(ClusterState state, Map<String, Condition> conditions, String backend) {
        this.state = state;
        this.backend = backend;
        this.space = FreeSpace.of(state, conditions, backend);
    }

    @Nullable
    Long freeBytes() {
        return space.bytes();
    }

    /** Whether too few disks have room for a write to be acknowledged. */
    boolean refusesWrites() {
        return space.byNode().size() - full().size()
                < Math.min(2, space.byNode().size());
    }

    /** Names the full disks, and what keeps cleanup from emptying them. */
    Optional<String> complaint() {
        if (full().isEmpty()) {
            return Optional.empty();
        }
        return Optional.of("backend '" + backend + "' has no disk space on " + String.join(", ", full()) + "; "
                + Holdback.worst(state, backend)
                        .map(worst -> "consumer '" + worst.consumer() + "' holds back " + Sizes.of(worst.overdueBytes())
                                + " there whose retention has passed")
                        .orElse("no consumer holds back cleanup there"));
    }

    private List<String> full() {
        return space.byNode().keySet().stream()
                .filter(node -> Objects.equals(space.byNode().get(node), 0L))
                .toList();
    }
}
