package dev.shardlog.coordinator;

import dev.shardlog.cluster.ClusterState;
import dev.shardlog.cluster.Command;
import dev.shardlog.cluster.Member;
import dev.shardlog.cluster.MemberCommand;
import dev.shardlog.cluster.Role;
import dev.shardlog.cluster.Shard;
import dev.shardlog.log.Segment;
import dev.shardlog.loglet.Registry.Liveness;
import dev.shardlog.runtime.Condition;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;

/** Lets a dismissed node go once nothing depends on it. */
final class Departures {
    /** For each broker that is leaving, a state in which all of its segments had ended. */
    private final Map<String, ClusterState> lastUsed = new TreeMap<>();

    Optional<Command> plan(ClusterState state, Map<String, Condition> conditions) {
        lastUsed.entrySet()
                .removeIf(
                        used -> !state.isLeaving(used.getKey()) || isUsedSince(used.getKey(), used.getValue(), state));
        return state.members().values().stream()
                .filter(member -> state.isLeaving(member.name()) && !isNeeded(member, state, conditions))
                .findFirst()
                .map(member -> new MemberCommand.Judge(member.name(), member.incarnation(), Liveness.LOST));
    }

    private boolean isNeeded(Member member, ClusterState state, Map<String, Condition> conditions) {
        for (Shard shard : state.shards()) {
            Segment open = shard.chain().open();
            if (shard.owner().equals(member.name())
                    || shard.replicas().contains(member.name())
                    || (open != null && open.placement().names(member.name()))) {
                return true;
            }
        }
        if (member.role() != Role.BROKER || !state.isInUse(member.backend())) {
            return false;
        }
        // It may hold the only other copy of something, until its peers are whole as of the end of its last segment.
        // One that is down may only have paused, and giving up on it is for an operator to declare.
        long version = lastUsed.computeIfAbsent(member.name(), name -> state).version();
        return state.members(Role.BROKER).stream()
                .filter(peer -> peer.backend().equals(member.backend()) && !state.isLeaving(peer.name()))
                .filter(peer -> peer.liveness() != Liveness.LOST)
                .anyMatch(peer ->
                        !peer.up() || !isWhole(conditions.getOrDefault(peer.name(), Condition.STARTING), version));
    }

    private static boolean isWhole(Condition condition, long version) {
        return condition.ready() && condition.figures().getOrDefault(Condition.WHOLE_AS_OF_VERSION, 0L) >= version;
    }

    /** A writer with a stale view can still put a segment on a broker that is leaving. */
    private static boolean isUsedSince(String broker, ClusterState earlier, ClusterState state) {
        return state.shards().stream().anyMatch(shard -> {
            Segment last = earlier.shard(shard.number()).chain().open();
            return shard.chain().segments().reversed().stream()
                    .takeWhile(segment -> last == null || segment.id().compareTo(last.id()) > 0)
                    .anyMatch(segment -> segment.placement().names(broker));
        });
    }
}
