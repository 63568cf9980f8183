package dev.shardlog.cluster.status;

import dev.shardlog.cluster.ClusterState;
import dev.shardlog.cluster.Member;
import dev.shardlog.cluster.Partition;
import dev.shardlog.runtime.Condition;
import java.util.Map;
import java.util.Optional;

/** What the indexers that are up last said of their copies. */
public record CopyReports(ClusterState state, Map<String, Condition> conditions) {
    public boolean isUp(String indexer) {
        Member member = state.members().get(indexer);
        return member != null && member.up();
    }

    public Optional<Condition.Copy> of(Partition partition, String indexer) {
        return conditions.getOrDefault(indexer, Condition.STARTING).copies().stream()
                .filter(copy -> copy.partition() == partition.id() && isUp(indexer))
                .findFirst();
    }

    /** The size of its largest copy. */
    public long bytesOf(Partition partition) {
        return partition.holders().stream()
                .flatMap(name -> of(partition, name).stream())
                .mapToLong(Condition.Copy::bytes)
                .max()
                .orElse(0);
    }

    /** No limit if it has not said. */
    public long freeBytes(String indexer) {
        return figure(indexer, Condition.FREE_BYTES, Long.MAX_VALUE);
    }

    /** About the Lucene fields of its widest copy. Documents are spread evenly, so an indexer's partitions are alike. */
    public long fieldsOf(Partition partition) {
        return partition.holders().stream()
                .mapToLong(name ->
                        figure(name, Condition.SEGMENT_FIELDS, 0) / Math.max(1, figure(name, Condition.PARTITIONS, 1)))
                .max()
                .orElse(0);
    }

    /** No limit if it has not said. */
    public long freeFields(String indexer) {
        return figure(indexer, Condition.FREE_FIELDS, Long.MAX_VALUE);
    }

    /** -1 if it has not said. */
    public long loopDelayMillis(String indexer) {
        return isUp(indexer) ? figure(indexer, Condition.LOOP_DELAY_MILLIS, -1) : -1;
    }

    private long figure(String indexer, String name, long unsaid) {
        return conditions.getOrDefault(indexer, Condition.STARTING).figures().getOrDefault(name, unsaid);
    }

    public boolean hasCaughtUp(Partition partition, String indexer) {
        return of(partition, indexer).filter(Condition.Copy::caughtUp).isPresent();
    }

    /** Whether another copy may be given up for this one. */
    public boolean canStandIn(Partition partition, String indexer) {
        return of(partition, indexer)
                .filter(copy -> copy.caughtUp() && copy.durable())
                .isPresent();
    }
}
