package dev.shardlog.documents.mapping;

import dev.shardlog.cluster.ClusterState;
import dev.shardlog.cluster.ElapsedTime;
import dev.shardlog.cluster.ValueKey;
import dev.shardlog.runtime.Wire;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;

/**
 * Where in the log some indexes got {@linkplain PrimaryTerms terms of their own}. The resend of an earlier keyed write is answered with
 * the plain one, as its first copy was.
 *
 * @param positions by shard. Every earlier write to those indexes lies below
 */
record TermChange(List<String> indexes, long[] positions, long elapsedMillis) {
    private static final String PREFIX = ValueKey.TERM_CHANGES.text();

    /** Longer than any idempotency key. */
    private static final Duration KEPT_FOR = Duration.ofMinutes(10);

    /** By key. */
    static Map<String, TermChange> all(ClusterState state) {
        Map<String, TermChange> all = new TreeMap<>();
        state.values(PREFIX).forEach((key, stored) -> all.put(key, Wire.decode(stored.bytes(), TermChange.class)));
        return all;
    }

    /** Adds itself to a command that takes the names' turn, and removes those that no key needs. */
    void addTo(ClusterState state, Map<String, byte[]> writes, Set<String> removals) {
        all(state).forEach((key, earlier) -> {
            if (ElapsedTime.hasPassed(state, earlier.elapsedMillis, KEPT_FOR)) {
                removals.add(key);
            }
        });
        writes.put(PREFIX + state.version(), Wire.encode(this));
    }
}
