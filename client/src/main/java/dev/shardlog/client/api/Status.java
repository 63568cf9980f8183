package dev.shardlog.client.api;

import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The answer of {@code GET /_cluster/status}.
 *
 * @param confirmed false if the metadata store did not answer, so that this is one node's last view of it
 * @param backends how many shards are on each backend
 * @param moving the shards that are on their way to their desired backend
 * @param unwritable the shards that take no writes now
 * @param unsearchable the shards that answer no queries now
 * @param rejectedWrites how many acknowledged writes that the log still holds were not applied
 * @param mirror null while there is none
 * @param at when it was made, in microseconds of the cluster's time
 */
public record Status(
        String cluster,
        Health health,
        boolean confirmed,
        long orderVersion,
        int shards,
        Map<String, Integer> backends,
        List<Integer> moving,
        List<Integer> unwritable,
        List<Integer> unsearchable,
        long rejectedWrites,
        Switching switching,
        LayoutView layout,
        List<NodeView> nodes,
        List<ConsumerList.ConsumerView> consumers,
        @Nullable MirrorView mirror,
        long at) {
    /**
     * One node.
     *
     * @param liveness {@code up}, {@code down}, {@code lost}, or {@code absent} if it has never joined
     * @param release that of its latest run, such as 0.7.0; empty if that was earlier
     * @param format the highest format level that this release knows
     * @param http the base URL of a writer or an indexer; otherwise empty
     * @param shards how many shards it owns or holds a replica of
     * @param waitingFor why it is not caught up; empty when it is
     * @param figures its own measurements, such as {@code stored_bytes}
     */
    public record NodeView(
            String name,
            String role,
            String zone,
            String liveness,
            String release,
            int format,
            String http,
            int shards,
            String waitingFor,
            Map<String, Long> figures) {}
}
