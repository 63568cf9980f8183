package dev.shardlog.cluster;

import dev.shardlog.log.IdleTime;
import dev.shardlog.runtime.Wire;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;

/**
 * The {@link IdleTime} that was last recorded of each shard. Each names its batch, so one that is outdated misleads nobody. From level 5
 * only a shard's owner records one, so every later owner goes on from it, and replicas may forget what has expired by then.
 */
public final class IdleTimes {
    static final int OWNED_LEVEL = 5;

    private static final String PREFIX = ValueKey.IDLE_TIMES.text();

    /** What the owner in one epoch has found. */
    public record OfShard(int shard, int epoch, IdleTime idle) {}

    private IdleTimes() {}

    public static Optional<IdleTime> of(ClusterState state, int shard) {
        return Optional.ofNullable(state.values().get(PREFIX + shard))
                .map(stored -> Wire.decode(stored.bytes(), IdleTime.class));
    }

    /** The same, once a recovery would find it too. */
    public static Optional<IdleTime> lasting(ClusterState state, int shard) {
        return of(state, shard)
                .filter(idle ->
                        !ArchiveState.isKept(state) || ArchiveState.of(state).covers(state.versionOf(PREFIX + shard)));
    }

    public static boolean areOwnedIn(ClusterState state) {
        return state.format() >= OWNED_LEVEL;
    }

    public static Command record(ClusterState state, List<OfShard> found) {
        if (areOwnedIn(state)) {
            return new ChainCommand.RecordIdle(found);
        }
        Map<String, byte[]> writes = new TreeMap<>();
        found.forEach(each -> writes.put(PREFIX + each.shard, Wire.encode(each.idle, state.format())));
        return new Command.Put(Map.of(), writes, List.of());
    }

    /** It passes over one from a deposed owner, and one that a later one has overtaken. */
    static void store(Draft draft, OfShard found) {
        IdleTime idle = found.idle;
        boolean isOvertaken = of(draft.before, found.shard)
                .filter(last ->
                        idle.followsSameBatch(last) ? last.micros() > idle.micros() : last.position() > idle.position())
                .isPresent();
        if (draft.before.shard(found.shard).chain().epoch() == found.epoch && !isOvertaken) {
            draft.values().put(PREFIX + found.shard, new Stored(draft.version(), Wire.encode(idle)));
        }
    }
}
