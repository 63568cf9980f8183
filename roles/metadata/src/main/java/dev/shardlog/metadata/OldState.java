package dev.shardlog.metadata;

import com.fasterxml.jackson.annotation.JsonSetter;
import com.fasterxml.jackson.annotation.Nulls;
import dev.shardlog.cluster.BackendSpec;
import dev.shardlog.cluster.ClusterState;
import dev.shardlog.cluster.HistoryEvent;
import dev.shardlog.cluster.Member;
import dev.shardlog.cluster.OldLayout;
import dev.shardlog.cluster.Partition;
import dev.shardlog.cluster.Plan;
import dev.shardlog.cluster.Release;
import dev.shardlog.cluster.Settings;
import dev.shardlog.cluster.Shard;
import dev.shardlog.cluster.Stored;
import dev.shardlog.cluster.Subscription;
import dev.shardlog.log.Chain;
import java.util.List;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.stream.Collectors;

/** The metadata as 0.2.0 and earlier stored it, when each shard named its partition and its replicas. */
record OldState(
        long version,
        Settings settings,
        NavigableMap<String, BackendSpec> backends,
        NavigableMap<String, Member> members,
        List<OldShard> shards,
        ClusterState.Order order,
        NavigableMap<String, Subscription> consumers,
        NavigableSet<Long> fences,
        NavigableMap<String, Stored> values,
        @JsonSetter(nulls = Nulls.AS_EMPTY) List<Plan> plans,
        @JsonSetter(nulls = Nulls.AS_EMPTY) List<HistoryEvent> history) {
    record OldShard(
            int number,
            String owner,
            String desired,
            long order,
            String target,
            Chain chain,
            int partition,
            List<String> replicas) {
        Shard migrate() {
            return new Shard(number, owner, desired, order, target, chain);
        }
    }

    ClusterState migrate() {
        List<Partition> partitions =
                shards.stream().collect(Collectors.groupingBy(OldShard::partition)).values().stream()
                        .map(share -> new Partition(
                                share.getFirst().partition(),
                                share.stream().map(OldShard::number).toList(),
                                share.getFirst().replicas()))
                        .toList();
        return new ClusterState(
                version,
                Release.FIRST_FORMAT,
                OldLayout.migrate(settings),
                backends,
                members,
                shards.stream().map(OldShard::migrate).toList(),
                OldLayout.of(partitions, shards.size()),
                order,
                consumers,
                fences,
                values,
                plans,
                history);
    }
}
