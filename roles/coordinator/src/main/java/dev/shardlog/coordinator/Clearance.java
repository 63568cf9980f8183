package dev.shardlog.coordinator;

import dev.shardlog.cluster.ClusterState;
import dev.shardlog.cluster.Command;
import dev.shardlog.cluster.OrderCommand;
import dev.shardlog.cluster.Shard;
import java.util.List;
import java.util.Optional;
import java.util.Set;

/** Tells writers to move the shards that an order sends elsewhere, unless a plan holds them for a later wave. */
final class Clearance {
    private Clearance() {}

    static Optional<Command> plan(ClusterState state) {
        Set<Integer> held = state.held();
        List<Integer> due = state.shards().stream()
                .filter(shard -> !shard.target().equals(shard.desired()) && !held.contains(shard.number()))
                .map(Shard::number)
                .toList();
        return due.isEmpty()
                ? Optional.empty()
                : Optional.of(new OrderCommand.Clear(state.order().version(), due));
    }
}
