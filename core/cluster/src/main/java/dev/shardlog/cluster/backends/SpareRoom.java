package dev.shardlog.cluster.backends;

import dev.shardlog.cluster.BundledStore;
import dev.shardlog.cluster.ClusterState;
import dev.shardlog.cluster.LogArchive;
import dev.shardlog.cluster.Metadata;
import dev.shardlog.cluster.status.FreeSpace;
import dev.shardlog.runtime.Condition;
import dev.shardlog.runtime.Loop;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Predicate;

/** Keeps spare copies from filling a bundled store, which snapshots, the metadata's archive and a fallback need too. */
public final class SpareRoom {
    private static final Duration MEASURE_EVERY = Duration.ofSeconds(10);

    private List<String> cramped = List.of();
    private boolean full;

    public SpareRoom(Loop loop, Metadata metadata, Predicate<ClusterState> makesCopies) {
        loop.every(MEASURE_EVERY, () -> {
            ClusterState state = metadata.state();
            if (makesCopies.test(state)
                    && state.backends().containsKey(LogArchive.BACKEND)
                    && BundledStore.holds(state, LogArchive.BACKEND)) {
                loop.detach(metadata.lowDisks().thenAccept(conditions -> {
                    cramped = crampedStores(state, conditions);
                    full = FreeSpace.of(state, conditions, LogArchive.BACKEND)
                            .byNode()
                            .containsValue(0L);
                }));
            } else {
                cramped = List.of();
                full = false;
            }
        });
    }

    static List<String> crampedStores(ClusterState state, Map<String, Condition> conditions) {
        return FreeSpace.of(state, conditions, LogArchive.BACKEND).byNode().keySet().stream()
                .filter(store -> FreeSpace.isLow(conditions.getOrDefault(store, Condition.STARTING)))
                .toList();
    }

    public boolean isEnough() {
        return cramped.isEmpty();
    }

    /** A drain out of the store only replaces a segment there by its spare copy, so it may use whatever the log may. */
    Optional<String> lackingForDrain(ClusterState state, String target) {
        return !full && state.drainingInto(target).stream().anyMatch(source -> BundledStore.holds(state, source))
                ? Optional.empty()
                : lacking();
    }

    Optional<String> lacking() {
        return cramped.isEmpty()
                ? Optional.empty()
                : Optional.of("the brokers' log is not copied to the bucket, since less than an eighth is free on "
                        + String.join(", ", cramped) + "; add space, shorten the retention, or set archive=off");
    }
}
