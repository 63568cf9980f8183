package dev.shardlog.coordinator;

import dev.shardlog.cluster.BundledStore;
import dev.shardlog.cluster.ClusterState;
import dev.shardlog.cluster.LogArchive;
import dev.shardlog.cluster.status.FreeSpace;
import dev.shardlog.runtime.Condition;
import dev.shardlog.runtime.Loop;
import java.time.Duration;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/** Shares out the bundled store's room among a drain's spare copies. Too many at once would fill it before any was whole. */
final class StoreRoom {
    /** By then the stores' heartbeats show what a copy has taken. */
    private static final Duration REPORTED_AFTER = Duration.ofSeconds(7);

    private final Loop loop;
    private long freeBytes = Long.MAX_VALUE;
    private long reservedBytes;

    StoreRoom(Loop loop) {
        this.loop = loop;
    }

    void hear(ClusterState state, Map<String, Condition> conditions) {
        Long free = state.backends().containsKey(LogArchive.BACKEND) && BundledStore.holds(state, LogArchive.BACKEND)
                ? FreeSpace.of(state, conditions, LogArchive.BACKEND).bytes()
                : null;
        freeBytes = Objects.requireNonNullElse(free, Long.MAX_VALUE);
    }

    boolean fits(long bytes) {
        return bytes == 0 || bytes <= freeBytes - reservedBytes;
    }

    /** What a copy that does not fit waits for, in words for an operator, unless that may be only its turn. */
    Optional<String> lacking(long bytes) {
        return reservedBytes > 0
                ? Optional.empty()
                : Optional.of(
                        "%d MiB of room in the bundled store for a drain's copy; add space, shorten the retention, or set archive=off"
                                .formatted(Math.ceilDiv(bytes, 1 << 20)));
    }

    <T> CompletableFuture<T> reserve(long bytes, CompletableFuture<T> copy) {
        reservedBytes += bytes;
        return copy.whenComplete((result, error) -> loop.schedule(REPORTED_AFTER, () -> reservedBytes -= bytes));
    }
}
