package dev.shardlog.cluster;

import dev.shardlog.loglet.Placement.Holder;
import dev.shardlog.loglet.Registry.Liveness;
import dev.shardlog.runtime.Wire;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/**
 * An operator's word that a broker's disk is lost, which outlasts the broker's next join. The broker withdraws the runs whose
 * disk it has after all, and all once they hold no open segment.
 *
 * @param runs those of the broker to which segments were written that had not ended by that join
 */
public record LostDisk(List<Long> runs) {
    private static final String PREFIX = ValueKey.LOST_DISKS.text();

    /** It has no runs unless one stands. */
    public static LostDisk of(ClusterState state, String broker) {
        return Optional.ofNullable(state.values().get(PREFIX + broker))
                .map(stored -> Wire.decode(stored.bytes(), LostDisk.class))
                .orElseGet(() -> new LostDisk(List.of()));
    }

    /** What has to be committed before another run replaces this one. A rebuild has its own record of lost brokers. */
    public static Optional<Command> record(ClusterState state, Member known) {
        if (known.role() != Role.BROKER || known.liveness() != Liveness.LOST) {
            return Optional.empty();
        }
        List<Long> runs = state.shards().stream()
                .filter(shard -> !shard.chain().isRebuilding())
                .flatMap(shard -> shard.chain().unended().stream())
                .flatMap(segment -> segment.placement().holders().stream())
                .filter(holder -> holder.name().equals(known.name()) && holder.incarnation() != 0)
                .map(Holder::incarnation)
                .distinct()
                .toList();
        return runs.isEmpty()
                ? Optional.empty()
                : Optional.of(Command.Put.replacing(state, PREFIX + known.name(), Wire.encode(new LostDisk(runs))));
    }

    public static Command withdrawal(ClusterState state, String broker, List<Long> stillLost) {
        String key = PREFIX + broker;
        if (!stillLost.isEmpty()) {
            return Command.Put.replacing(state, key, Wire.encode(new LostDisk(stillLost)));
        }
        return new Command.Put(Map.of(key, state.versionOf(key)), Map.of(), List.of(key));
    }
}
