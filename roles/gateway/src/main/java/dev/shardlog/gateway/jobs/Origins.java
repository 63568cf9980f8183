package dev.shardlog.gateway.jobs;

import dev.shardlog.cluster.Base;
import dev.shardlog.cluster.Bases;
import dev.shardlog.cluster.ClusterState;
import dev.shardlog.cluster.ElapsedTime;
import dev.shardlog.cluster.IdleTimes;
import dev.shardlog.documents.jobs.Job;
import dev.shardlog.runtime.Failure;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.stream.Gatherers;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Chooses what each shard is replayed from: the base that is nearest to its stop, or else the start of the log. */
final class Origins {
    /** @param base null for the start of the log */
    record Origin(@Nullable Base base, NavigableMap<Integer, Long> stops) {
        long positionOf(int shard) {
            return base == null ? 0 : base.positionOf(shard);
        }

        /** At most so many, which have each of its shards once. */
        Stream<Origin> split(int parts) {
            return stops.keySet().stream()
                    .gather(Gatherers.windowFixed(Math.ceilDiv(stops.size(), parts)))
                    .map(shards -> new Origin(
                            base, new TreeMap<>(stops.subMap(shards.getFirst(), true, shards.getLast(), true))));
        }
    }

    private final ClusterState state;
    private final Bases stored;
    private final Map<Integer, List<Base>> byShard = new HashMap<>();

    Origins(ClusterState state, Collection<Base> bases) {
        this.state = state;
        this.stored = Bases.of(state);
        bases.forEach(base -> base.shards()
                .forEach(shard -> byShard.computeIfAbsent(shard, first -> new ArrayList<>())
                        .add(base)));
    }

    /** The bases, and the present snapshots, which can become bases. */
    static Origins withSnapshots(ClusterState state, long nowMicros) {
        List<Base> all = new ArrayList<>(Bases.of(state).all());
        state.layout().partitions().stream()
                .flatMap(partition ->
                        Stream.ofNullable(Base.ofSnapshot(state, partition, ElapsedTime.millis(state), nowMicros)))
                .filter(snapshot -> state.versionOf(snapshot.key()) == 0)
                .forEach(all::add);
        return new Origins(state, all);
    }

    /** Whether writes that cleanup has taken from a shard may have come after an instant. No record shows that, only a base's date. */
    boolean mayHavePassed(int shard, long stop, long atMicros) {
        return stop > 0
                && stop <= state.shard(shard).chain().head()
                && basesOf(shard).noneMatch(base -> base.positionOf(shard) >= stop && base.pinnedMicros() <= atMicros);
    }

    List<Origin> of(Collection<Integer> shards, Job.Order order) {
        return of(shards, order.stops(), order.alias() == null ? order.atMicros() : Long.MAX_VALUE);
    }

    /** The shards in groups that share an origin. Fails as invalid if some shard has none. */
    List<Origin> of(Collection<Integer> shards, long[] stops, long atMicros) {
        Map<String, Origin> groups = new TreeMap<>();
        for (int shard : shards) {
            Base nearest = baseOf(shard, stops[shard], atMicros);
            String group =
                    nearest == null ? "log/" + state.layout().partitionOf(shard).id() : nearest.manifest();
            groups.computeIfAbsent(group, first -> new Origin(nearest, new TreeMap<>()))
                    .stops()
                    .put(shard, stops[shard]);
        }
        return List.copyOf(groups.values());
    }

    /** Null for the start of the log. */
    private @Nullable Base baseOf(int shard, long stop, long atMicros) {
        long head = state.shard(shard).chain().head();
        List<Base> usable = basesOf(shard)
                .filter(base -> base.positionOf(shard) >= head && base.positionOf(shard) <= stop)
                .toList();
        List<Base> unswept = usable.stream()
                .filter(base -> !mayLackDeletions(base, shard, stop, atMicros))
                .toList();
        Base nearest = unswept.stream()
                .reduce((older, newer) -> newer.positionOf(shard) >= older.positionOf(shard) ? newer : older)
                .orElse(null);
        // The writes that only a snapshot has matter more than remembered deletions.
        if (unswept.size() < usable.size()
                && !stored.leads(shard, nearest == null ? 0 : nearest.positionOf(shard), stop)) {
            nearest = usable.stream()
                    .filter(base -> !unswept.contains(base))
                    .findFirst()
                    .orElseThrow();
        }
        if (nearest == null && head > 0) {
            throw Failure.invalid("shard " + shard + " has no sound snapshot from before that time");
        }
        requireNoGapPassed(shard, nearest == null ? 0 : nearest.positionOf(shard), stop);
        return nearest;
    }

    /** A base that could not be opened may have the only copy of a gap's writes, and then nothing earlier can stand in for it. */
    private void requireNoGapPassed(int shard, long from, long stop) {
        if (stored.ofShard(shard).stream()
                .mapToLong(base -> base.positionOf(shard))
                .anyMatch(passed -> from < passed && passed <= stop && !stored.leads(shard, from, passed))) {
            throw Failure.invalid("shard " + shard + " has no sound snapshot with the writes of its gap");
        }
    }

    /**
     * An idle shard forgets its deletions with no change of position, so a base from after an instant may lack some that were
     * remembered then.
     */
    private boolean mayLackDeletions(Base base, int shard, long stop, long atMicros) {
        return base.positionOf(shard) == stop
                && base.pinnedMicros() > atMicros
                && IdleTimes.of(state, shard)
                        .filter(idle ->
                                idle.position() > stop || (idle.position() == stop && idle.forgottenMicros() != 0))
                        .isPresent();
    }

    private Stream<Base> basesOf(int shard) {
        return byShard.getOrDefault(shard, List.of()).stream();
    }
}
