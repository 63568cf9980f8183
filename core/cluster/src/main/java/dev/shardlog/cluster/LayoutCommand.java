package dev.shardlog.cluster;

import dev.shardlog.runtime.Failure;
import dev.shardlog.runtime.WireName;
import java.util.List;

/** A change to the {@link Layout}. */
public sealed interface LayoutCommand extends Command {
    /** The coordinator replaces the layout, unless it is no longer at the version that this one was made from. */
    @WireName("Rearrange")
    record Rearrange(Layout layout) implements LayoutCommand {
        @Override
        public void applyTo(Draft draft) {
            if (layout.version() != draft.layout.version()) {
                throw Failure.conflict("the layout has changed");
            }
            requireWhole(layout.partitions(), draft.before);
            if (!layout.next().isEmpty()) {
                requireWhole(layout.next(), draft.before);
            }
            layout.partitions().forEach(partition -> requireSnapshotIfReplacing(partition, draft.before));
            CleanupHolds.adopt(draft, layout.successor());
        }

        /** The reports that the coordinator went by may be older than the news of damage. */
        private static void requireSnapshotIfReplacing(Partition partition, ClusterState state) {
            boolean keepsEveryCopy = state.layout().partitions().stream()
                    .anyMatch(old ->
                            old.id() == partition.id() && partition.replicas().containsAll(old.replicas()));
            if (!keepsEveryCopy && SnapshotPointers.isDamaged(state, partition)) {
                throw Failure.conflict(
                        "no copy goes while the snapshot of partition " + partition.id() + " is damaged");
            }
        }

        private static void requireWhole(List<Partition> partitions, ClusterState state) {
            List<Integer> shards = partitions.stream()
                    .filter(partition -> !partition.replicas().isEmpty())
                    .flatMap(partition -> partition.shards().stream())
                    .sorted()
                    .toList();
            if (!shards.equals(state.shardNumbers())) {
                throw Failure.invalid("a layout must have each shard in one partition that has a replica");
            }
        }
    }
}
