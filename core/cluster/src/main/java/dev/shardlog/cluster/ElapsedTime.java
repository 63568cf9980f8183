package dev.shardlog.cluster;

import dev.shardlog.runtime.Wire;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;

/**
 * For how long the cluster has run. Coordinators count it by their monotonic clocks, so no date moves it, and it stands still
 * while they or the metadata are down. Between two states it never grows by more than the time that passed.
 */
public final class ElapsedTime {
    /** How often an idle cluster commits it. */
    public static final Duration PERIOD = Duration.ofMinutes(1);

    /** The most that one commit adds, and so the most by which a reading may lag. */
    private static final long LONGEST_STEP_MILLIS = 2 * PERIOD.toMillis();

    private static final String KEY = ValueKey.ELAPSED.text();

    private long seenVersion = -1;
    private long seenNs;

    /** As of its last commit. Store this with whatever is to age. */
    public static long millis(ClusterState state) {
        Stored stored = state.values().get(KEY);
        return stored == null ? 0 : Wire.decode(stored.bytes(), Long.class);
    }

    /** Whether {@code age} has surely passed since {@link #millis} was {@code sinceMillis}. It may say so three minutes late. */
    public static boolean hasPassed(ClusterState state, long sinceMillis, Duration age) {
        return millis(state) - sinceMillis - LONGEST_STEP_MILLIS >= age.toMillis();
    }

    /**
     * What is committed, plus the time since this counter first saw that commit. Any number of nodes may count at once, since
     * only one of them can {@link #advance} from each commit.
     */
    public long count(ClusterState state, long nowNs) {
        if (seenVersion != state.versionOf(KEY)) {
            seenVersion = state.versionOf(KEY);
            seenNs = nowNs;
        }
        return millis(state) + Math.min(TimeUnit.NANOSECONDS.toMillis(nowNs - seenNs), LONGEST_STEP_MILLIS);
    }

    /** Commits a {@link #count}, with values that are stamped by it. */
    static Command.Put advance(ClusterState state, long toMillis, Map<String, byte[]> writes, List<String> removals) {
        Map<String, byte[]> all = new TreeMap<>(writes);
        all.put(KEY, Wire.encode(toMillis));
        return new Command.Put(Map.of(KEY, state.versionOf(KEY)), all, removals);
    }
}
