package dev.shardlog.client.api;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The part of {@link Status} that says where the log is and where it is going.
 *
 * @param held the shards that wait for a later wave
 * @param fallenBack the shards that are away from their backend because it does not answer their writer
 */
public record Switching(
        List<BackendView> backends, List<PlanList.PlanView> plans, List<Integer> held, List<Integer> fallenBack) {
    /**
     * One backend, and its writes in the last second. The waits are measured at the writers, and are the worst one's.
     *
     * @param shards those on it, like {@code 0-7,12}
     * @param excluded whether shards must not fall back to it
     * @param freeBytes about how much more log it can hold; null if it does not say
     */
    public record BackendView(
            String name,
            String shards,
            boolean excluded,
            @Nullable Long freeBytes,
            long writes,
            long refused,
            long p50Micros,
            long p99Micros) {}
}
