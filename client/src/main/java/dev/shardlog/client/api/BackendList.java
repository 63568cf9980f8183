package dev.shardlog.client.api;

import java.util.List;
import org.jspecify.annotations.Nullable;

/** The answer of {@code GET /_log/backends}. */
public record BackendList(List<BackendView> backends) {
    /**
     * One backend.
     *
     * @param bytes the size of its ended segments, leaving out those that a takeover ended
     * @param drainingTo where its history is being moved, if it is
     */
    public record BackendView(
            String name,
            String servedBy,
            boolean excluded,
            int segments,
            long bytes,
            @Nullable String drainingTo) {}

    /** The body of {@code PUT /_log/backends/NAME/_drain}. */
    public record DrainOrder(String to, long bytesPerSecond) {}
}
