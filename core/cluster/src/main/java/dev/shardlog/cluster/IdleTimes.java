package dev.shardlog.cluster;

import dev.shardlog.log.IdleTime;
import dev.shardlog.runtime.Wire;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;

/** The {@link IdleTime} that was last recorded of each shard. Each names its batch, so one that is late or outdated misleads nobody. */
public final class IdleTimes {
    private static final String PREFIX = ValueKey.IDLE_TIMES.text();

    private IdleTimes() {}

    public static Optional<IdleTime> of(ClusterState state, int shard) {
        return Optional.ofNullable(state.values().get(PREFIX + shard))
                .map(stored -> Wire.decode(stored.bytes(), IdleTime.class));
    }

    public static Command record(Map<Integer, IdleTime> byShard) {
        Map<String, byte[]> writes = new TreeMap<>();
        byShard.forEach((shard, idle) -> writes.put(PREFIX + shard, Wire.encode(idle)));
        return new Command.Put(Map.of(), writes, List.of());
    }
}
