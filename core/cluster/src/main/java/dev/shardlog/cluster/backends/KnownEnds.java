package dev.shardlog.cluster.backends;

import dev.shardlog.cluster.ClusterState;
import dev.shardlog.cluster.Command;
import dev.shardlog.cluster.Role;
import dev.shardlog.cluster.Shard;
import dev.shardlog.cluster.Stored;
import dev.shardlog.cluster.ValueKey;
import dev.shardlog.log.Segment;
import dev.shardlog.loglet.SegmentId;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/**
 * How far each shard's log is known to reach. Every node keeps these on its disk, a recovery gathers them into its first state, and a
 * rebuild that finds less waits. So they stand in for the lost metadata as a witness against brokers' old disks.
 *
 * @param positions by shard, one past a write that was durable; or 0
 */
public record KnownEnds(List<Long> positions) {
    public static final KnownEnds NONE = new KnownEnds(List.of());

    private static final String KEY = ValueKey.RECOVERED_ENDS.text();

    /** What a state's chains and recorded tails prove. */
    public static KnownEnds shownBy(ClusterState state) {
        Map<SegmentId, Long> tails = StoredTails.recordedIn(state);
        return new KnownEnds(
                state.shards().stream().map(shard -> endOf(shard, tails, state)).toList());
    }

    /** A service's tail proves nothing, since it is recorded before the service has made sure that it is not fenced. */
    private static long endOf(Shard shard, Map<SegmentId, Long> tails, ClusterState state) {
        for (Segment segment : shard.chain().segments().reversed()) {
            long end = segment.endPosition()
                    .orElseGet(() -> state.backend(segment.backend()).servedBy() == Role.BROKER
                            ? segment.positionAfter(tails.getOrDefault(segment.id(), 0L))
                            : 0);
            if (end > segment.start()) {
                return end;
            }
        }
        return 0;
    }

    /** What the nodes' disks told the latest recovery. */
    public static KnownEnds gatheredIn(ClusterState state) {
        Stored stored = state.values().get(KEY);
        return stored == null ? NONE : decode(ByteBuffer.wrap(stored.bytes()));
    }

    /** Adds these to the ends that earlier recoveries of a state have gathered. */
    public Command gatherInto(ClusterState found) {
        return Command.Put.replacing(found, KEY, max(gatheredIn(found)).encode());
    }

    public long of(int shard) {
        return shard < positions.size() ? positions.get(shard) : 0;
    }

    public KnownEnds max(KnownEnds other) {
        return new KnownEnds(IntStream.range(0, Math.max(positions.size(), other.positions.size()))
                .mapToObj(shard -> Math.max(of(shard), other.of(shard)))
                .toList());
    }

    public byte[] encode() {
        ByteBuffer out = ByteBuffer.allocate(Long.BYTES * positions.size());
        positions.forEach(out::putLong);
        return out.array();
    }

    public static KnownEnds decode(ByteBuffer in) {
        return new KnownEnds(LongStream.generate(in::getLong)
                .limit(in.remaining() / Long.BYTES)
                .boxed()
                .toList());
    }
}
