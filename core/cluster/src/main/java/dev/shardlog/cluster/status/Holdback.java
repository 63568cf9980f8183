package dev.shardlog.cluster.status;

import static java.util.Objects.requireNonNull;

import dev.shardlog.cluster.ClusterState;
import dev.shardlog.cluster.SegmentAges;
import dev.shardlog.log.Segment;
import dev.shardlog.loglet.SegmentId;
import java.util.Comparator;
import java.util.Map;
import java.util.Optional;
import java.util.function.Predicate;

/**
 * The ended segments that one consumer keeps cleanup from. Sizes are of one copy.
 *
 * @param overdueBytes the part whose retention has passed, which only consumers keep
 * @param partial whether it also keeps writes in segments whose size a takeover did not learn
 */
public record Holdback(String consumer, long bytes, long overdueBytes, boolean partial) {
    public static Holdback of(ClusterState state, String consumer, Predicate<String> onBackend) {
        SegmentAges ages = SegmentAges.of(state);
        long bytes = 0;
        long overdueBytes = 0;
        boolean partial = false;
        for (Map.Entry<Integer, Long> position :
                requireNonNull(state.consumers().get(consumer)).positions().entrySet()) {
            SegmentId firstRetained = ages.firstRetained(position.getKey());
            for (Segment segment :
                    state.shard(position.getKey()).chain().segments().reversed()) {
                Segment.End end = segment.end();
                if (end != null && segment.positionAfter(end.length()) <= position.getValue()) {
                    break;
                }
                if (end != null && onBackend.test(segment.backend())) {
                    bytes += end.bytes();
                    partial |= segment.lacksSize();
                    overdueBytes += segment.id().compareTo(firstRetained) < 0 ? end.bytes() : 0;
                }
            }
        }
        return new Holdback(consumer, bytes, overdueBytes, partial);
    }

    /** The consumer that keeps the most on a backend past its retention, if any keeps anything. */
    public static Optional<Holdback> worst(ClusterState state, String backend) {
        return state.consumers().keySet().stream()
                .map(consumer -> of(state, consumer, backend::equals))
                .filter(holdback -> holdback.overdueBytes() > 0)
                .max(Comparator.comparingLong(Holdback::overdueBytes));
    }
}
