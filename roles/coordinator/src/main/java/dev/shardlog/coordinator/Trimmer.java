package dev.shardlog.coordinator;

import dev.shardlog.cluster.ChainCommand;
import dev.shardlog.cluster.ClusterState;
import dev.shardlog.cluster.Command;
import dev.shardlog.cluster.Metadata;
import dev.shardlog.cluster.Shard;
import dev.shardlog.cluster.SnapshotPointers;
import dev.shardlog.log.Chain;
import dev.shardlog.log.Segment;
import dev.shardlog.loglet.SegmentId;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Drops the segments whose retention has passed and which no consumer needs.
 *
 * <p>Earlier releases dated a segment's end by its writer's own clock. A date is <em>wrong</em> if it lies ahead of now,
 * or before an earlier segment's. Such a segment ended no later than those that follow it, and no later than when it was
 * first seen here, so it expires with the first of those.
 */
final class Trimmer {
    /** More than two nodes' views of the cluster's time differ. */
    private static final long SLACK_MICROS = TimeUnit.SECONDS.toMicros(5);

    private Map<SegmentId, Long> firstSeenMicros = Map.of();

    /** The clock only sets how eager this is. The state machine checks the grounds again when it applies the trim. */
    Optional<Command> plan(ClusterState state, Metadata clock) {
        long nowMicros = clock.nowMicros();
        long expiredMicros = Math.min(
                state.settings().expiredMicros(nowMicros),
                clock.unsteppedMicrosAgo(Duration.ofMillis(state.settings().retentionMillis())));
        List<Chain> chains = state.shards().stream().map(Shard::chain).toList();
        Set<Integer> uncovered = SnapshotPointers.uncovered(state);
        List<SegmentId> keep = firstKept(chains, expiredMicros, nowMicros).stream()
                .filter(id -> !uncovered.contains(id.shard()))
                .filter(id -> {
                    Chain chain = chains.get(id.shard());
                    return chain.trim(id, state.needed(id.shard())).segments().size()
                            < chain.segments().size();
                })
                .toList();
        return keep.isEmpty()
                ? Optional.empty()
                : Optional.of(new ChainCommand.Trim(keep, state.settings().retentionMillis()));
    }

    /** The oldest segment to keep of each chain in which something has expired. */
    List<SegmentId> firstKept(List<Chain> chains, long expiredMicros, long nowMicros) {
        Map<SegmentId, Long> misdated = new HashMap<>();
        List<SegmentId> kept = new ArrayList<>();
        for (Chain chain : chains) {
            Optional.ofNullable(firstKept(chain, expiredMicros, nowMicros, misdated))
                    .ifPresent(kept::add);
        }
        firstSeenMicros = misdated;
        return kept;
    }

    /** Null if nothing has expired. It adds the wrong dates that it meets to {@code misdated}. */
    private @Nullable SegmentId firstKept(
            Chain chain, long expiredMicros, long nowMicros, Map<SegmentId, Long> misdated) {
        SegmentId kept = null;
        long latestMicros = 0;
        boolean followsExpired = false;
        for (Segment segment : chain.segments()) {
            Segment.End end = segment.end();
            boolean isBehind = end != null && end.atMicros() < latestMicros - SLACK_MICROS;
            // Only the segment before it shows that a date lies behind, so that one must stay as long.
            if (followsExpired && !isBehind) {
                kept = segment.id();
            }
            if (end == null) {
                break;
            }
            if (isBehind || end.atMicros() > nowMicros + SLACK_MICROS) {
                long seenMicros = firstSeenMicros.getOrDefault(segment.id(), nowMicros);
                misdated.put(segment.id(), seenMicros);
                followsExpired = seenMicros <= expiredMicros;
            } else if (end.atMicros() <= expiredMicros) {
                latestMicros = Math.max(latestMicros, end.atMicros());
                followsExpired = true;
            } else {
                break;
            }
        }
        return kept;
    }
}
