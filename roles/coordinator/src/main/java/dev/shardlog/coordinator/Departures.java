package dev.shardlog.coordinator;

import dev.shardlog.cluster.ClusterState;
import dev.shardlog.cluster.Command;
import dev.shardlog.cluster.Member;
import dev.shardlog.cluster.Role;
import dev.shardlog.cluster.Shard;
import dev.shardlog.log.Segment;
import dev.shardlog.loglet.Registry.Liveness;
import dev.shardlog.runtime.Condition;
import java.util.Map;
import java.util.Optional;

/** Lets a dismissed node go once nothing depends on it. */
final class Departures {
    private Departures() {}

    static Optional<Command> plan(ClusterState state, Map<String, Condition> conditions) {
        return state.members().values().stream()
                .filter(member -> state.isLeaving(member.name()) && !isNeeded(member, state, conditions))
                .findFirst()
                .map(member -> new Command.Judge(member.name(), member.incarnation(), Liveness.LOST));
    }

    private static boolean isNeeded(Member member, ClusterState state, Map<String, Condition> conditions) {
        for (Shard shard : state.shards()) {
            Segment open = shard.chain().open();
            if (shard.owner().equals(member.name())
                    || shard.replicas().contains(member.name())
                    || (open != null && open.placement().names(member.name()))) {
                return true;
            }
        }
        // A broker may hold the only other copy of something until its peers say that they are whole. One that is down
        // may only have paused, and giving up on it is for an operator to declare.
        return member.role() == Role.BROKER
                && state.isInUse(member.backend())
                && state.members(Role.BROKER).stream()
                        .filter(peer -> peer.backend().equals(member.backend()) && !state.isLeaving(peer.name()))
                        .filter(peer -> peer.liveness() != Liveness.LOST)
                        .anyMatch(peer -> !peer.up()
                                || !conditions
                                        .getOrDefault(peer.name(), Condition.STARTING)
                                        .ready());
    }
}
