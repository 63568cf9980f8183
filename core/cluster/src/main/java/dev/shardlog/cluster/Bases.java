package dev.shardlog.cluster;

import dev.shardlog.log.Chain;
import dev.shardlog.log.Gap;
import dev.shardlog.runtime.Wire;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The {@link Base}s, and the log that has to be kept from them on. Each shard keeps the furthest base that is older than the
 * retention and has been read back, and all after it.
 * So every instant of the retention has a base before it. Bases age by {@link ElapsedTime}.
 *
 * <pre>
 * bases/MANIFEST    a {@link Base}
 * log-holds/NAME    a position for each shard, which a job still needs. Its bases and its log stay, whatever their age
 * log-holds-turn    empty; rewritten with each new hold, so that an expiry which has not seen it conflicts
 * </pre>
 */
public final class Bases {
    /** A shorter retention is chosen for eager cleanup, which bases would delay by a large share. */
    public static final Duration LEAST_RETENTION = Duration.ofMinutes(2);

    static final String PREFIX = ValueKey.BASES.text();
    private static final String HOLDS = ValueKey.LOG_HOLDS.text();
    private static final String TURN = ValueKey.LOG_HOLDS_TURN.text();
    private static final Duration USUAL_PERIOD = Duration.ofHours(1);
    private static final int FEWEST_IN_RETENTION = 8;
    private static final int MOST_IN_RETENTION = 64;

    /** Oldest first, and of two that are as old, the one that is behind. */
    private static final Comparator<Base> AGE =
            Comparator.comparingLong(Base::pinnedMillis).thenComparing(Base::manifest);

    private final ClusterState state;
    private final long nowMillis;
    private final List<Base> all;
    private final List<long[]> holds;
    private final MirrorProgress.Hold ofMirror;
    private final Map<Integer, List<Base>> byShard = new HashMap<>();

    /** @param nowMillis the elapsed time */
    public Bases(ClusterState state, long nowMillis) {
        this.state = state;
        this.nowMillis = nowMillis;
        this.all = decode(state.values(PREFIX)).stream().sorted(AGE).toList();
        this.holds = state.values(HOLDS).values().stream()
                .map(stored -> Wire.decode(stored.bytes(), long[].class))
                .toList();
        this.ofMirror = MirrorProgress.holdIn(state);
        all.forEach(base -> base.shards()
                .forEach(shard -> byShard.computeIfAbsent(shard, first -> new ArrayList<>())
                        .add(base)));
    }

    /** As of the last commit of the elapsed time. */
    public static Bases of(ClusterState state) {
        return new Bases(state, ElapsedTime.millis(state));
    }

    /** Whether new bases are made. A plain log has no snapshots to make them of. */
    public static boolean areKept(ClusterState state) {
        return !state.layout().isEmpty() && state.settings().retentionMillis() >= LEAST_RETENTION.toMillis();
    }

    /** Those of one partition as they are stored, which is cheap to ask. */
    public static NavigableMap<String, Stored> storedOf(ClusterState state, int partition) {
        return state.values(PREFIX + SnapshotPointers.PREFIX + partition + "/");
    }

    public static List<Base> decode(Map<String, Stored> stored) {
        return stored.values().stream()
                .map(each -> Wire.decode(each.bytes(), Base.class))
                .toList();
    }

    public static boolean isAnyHeld(ClusterState state) {
        return !state.values(HOLDS).isEmpty();
    }

    /** The names of the jobs that have not ended. */
    public static List<String> holders(ClusterState state) {
        return state.values(HOLDS).keySet().stream()
                .map(key -> key.substring(HOLDS.length()))
                .toList();
    }

    public static String holdKey(String name) {
        return HOLDS + name;
    }

    /** Adds to a command that the bases and the log which lead to these positions stay, until {@link #holdKey} is removed. */
    public static void hold(String name, long[] positions, Map<String, byte[]> writes) {
        writes.put(holdKey(name), Wire.encode(positions));
        writes.put(TURN, new byte[0]);
    }

    public List<Base> all() {
        return all;
    }

    /** Oldest first. */
    public List<Base> ofShard(int shard) {
        return byShard.getOrDefault(shard, List.of());
    }

    /**
     * Whether replaying a shard from one position to another gives what its replicas had there. They crossed each gap from their
     * snapshot, which may have had some of its writes. Such a snapshot becomes a base, so a replay may cross where none lies on its way.
     */
    public boolean leads(int shard, long from, long to) {
        Chain chain = state.shard(shard).chain();
        if (from < chain.head() || from > to) {
            return false;
        }
        List<Gap> gaps = chain.gaps();
        List<Gap> crossed = gaps.stream()
                .filter(gap -> from < to && from < gap.to() && gap.from() < to)
                .toList();
        if (crossed.isEmpty()) {
            return true;
        }
        Gap last = crossed.getLast();
        long snapshot = SnapshotPointers.positionOf(
                state, state.layout().partitionOf(shard).id(), shard);
        List<Long> starts = Stream.concat(
                        Stream.of(snapshot), ofShard(shard).stream().map(base -> base.positionOf(shard)))
                .toList();
        long firstLost = crossed.getFirst().from();
        return last.to() <= to
                && wasAtTail(last, last.equals(gaps.getLast()))
                && (areKept(state) || from == snapshot)
                && (from <= firstLost || starts.contains(from))
                && starts.stream().noneMatch(start -> Math.max(from, firstLost) < start && start < last.to());
    }

    /** A snapshot beyond a hole within the log may have its writes or not. None lay beyond positions that were skipped at the tail. */
    private static boolean wasAtTail(Gap gap, boolean isLast) {
        long width = gap.to() - gap.from();
        return width % Gap.AFTER_LOST_BROKERS == 0 || (isLast && width > Gap.AFTER_LOST_BROKERS);
    }

    /** The first position of a shard that a restore, a job or the mirror may read. */
    public long needed(int shard) {
        long needed = Long.MAX_VALUE;
        if (areKept(state)) {
            Base oldest = furthestExpired(shard);
            needed = oldest == null ? 0 : oldest.positionOf(shard);
        }
        for (long[] hold : holds) {
            needed = Math.min(needed, hold[shard]);
        }
        return Math.min(needed, ofMirror.positionOf(shard));
    }

    /** A new partition's first base can be behind its parent's last, although it is younger. */
    private @Nullable Base furthestExpired(int shard) {
        return ofShard(shard).stream()
                .filter(base -> isExpired(base) && !base.unchecked())
                .max(Comparator.<Base>comparingLong(base -> base.positionOf(shard))
                        .thenComparing(AGE))
                .orElse(null);
    }

    private boolean isExpired(Base base) {
        return nowMillis - base.pinnedMillis() >= state.settings().retentionMillis();
    }

    /** Makes bases of the snapshots that are due, and removes the bases that nothing needs. Empty if there are neither. */
    public Optional<Command.Put> upkeep(long nowMicros) {
        Map<String, Long> expected = new TreeMap<>(Map.of(TURN, state.versionOf(TURN)));
        Map<String, byte[]> writes = new TreeMap<>();
        for (Partition partition : areKept(state) ? state.layout().partitions() : List.<Partition>of()) {
            Base next = isDue(partition) ? Base.ofSnapshot(state, partition, nowMillis, nowMicros) : null;
            if (next != null && state.versionOf(next.key()) == 0) {
                next.pin(state, expected, writes);
            }
        }
        List<String> needless = needless();
        if (writes.isEmpty() && needless.isEmpty()) {
            return Optional.empty();
        }
        Command.Put time = new SegmentAges(state, nowMillis).commit();
        expected.putAll(time.expected());
        writes.putAll(time.writes());
        return Optional.of(new Command.Put(
                expected,
                writes,
                Stream.concat(needless.stream(), time.removals().stream()).toList()));
    }

    private boolean isDue(Partition partition) {
        long retentionMillis = state.settings().retentionMillis();
        long periodMillis = Math.clamp(
                USUAL_PERIOD.toMillis(), retentionMillis / MOST_IN_RETENTION, retentionMillis / FEWEST_IN_RETENTION);
        return ofShard(partition.shards().getFirst()).stream()
                .noneMatch(
                        base -> base.partition() == partition.id() && nowMillis - base.pinnedMillis() < periodMillis);
    }

    private List<String> needless() {
        Set<String> kept = new HashSet<>();
        byShard.forEach((shard, bases) -> {
            Base oldest = furthestExpired(shard);
            long held = holds.stream().mapToLong(hold -> hold[shard]).min().orElse(Long.MAX_VALUE);
            bases.stream()
                    .filter(base -> base.positionOf(shard) >= held
                            || (areKept(state) && (oldest == null || AGE.compare(base, oldest) >= 0)))
                    .forEach(base -> kept.add(base.manifest()));
        });
        return all.stream()
                .filter(base -> !kept.contains(base.manifest()))
                .map(Base::key)
                .toList();
    }
}
