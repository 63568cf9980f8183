package dev.shardlog.client.api;

import java.util.List;

/**
 * The search index's part of {@link Status}.
 *
 * @param partitions those that are searched; none in a plain log
 * @param next those that are being built to replace them all
 * @param pending how many copies have yet to catch up or to leave
 * @param change what is under way, in words for an operator; empty if nothing is
 */
public record LayoutView(List<PartitionView> partitions, List<PartitionView> next, long pending, String change) {
    public static final String SERVING = "serving";
    public static final String JOINING = "joining";
    public static final String LEAVING = "leaving";
    public static final String BUILDING = "building";

    /** Whether sums over the partitions, such as the rejected writes, leave one out. */
    public boolean isPartial() {
        return partitions.stream().anyMatch(PartitionView::unreported);
    }

    /**
     * Its sizes are those of its largest copy.
     *
     * @param unreported whether no copy that has caught up has reported, so that they are unknown, and given as 0
     */
    public record PartitionView(
            int id, List<Integer> shards, long documents, long bytes, List<ReplicaView> replicas, boolean unreported) {
        public long ready() {
            return replicas.stream().filter(ReplicaView::caughtUp).count();
        }
    }

    /** @param state {@link #SERVING}, {@link #JOINING}, {@link #LEAVING} or {@link #BUILDING} */
    public record ReplicaView(String indexer, String zone, String state, boolean caughtUp) {}
}
