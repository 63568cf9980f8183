package dev.shardlog.indexer.upkeep;

import dev.shardlog.cluster.ClusterState;
import dev.shardlog.cluster.Role;
import dev.shardlog.cluster.backends.KnownEnds;
import dev.shardlog.indexer.segments.Positions;
import dev.shardlog.log.Segment;
import dev.shardlog.runtime.Loop;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * For how long a partition has had writes that only brokers hold: they are in no snapshot, and in no segment in a bucket. That is
 * how far back a recovery would go that found nothing but the bucket. It counts by this node's monotonic clock, so no date
 * moves it, and it starts over with the process.
 */
final class Exposure {
    private static final Duration PERIOD = Duration.ofSeconds(1);
    private static final int MOST_SAMPLES = 512;

    private record Sample(long atNs, long[] ends) {}

    private final Loop loop;
    private final List<Integer> shards;

    /** Oldest first. The first has a write that only brokers hold. */
    private List<Sample> samples = new ArrayList<>();

    /** Writes below these have no time here: they came before the first look, or were once found safe. */
    private long @Nullable [] forgotten;

    private boolean unsure = true;
    private long lookedNs;

    /** The last sample has every write that was acknowledged before this. */
    private long knewAllNs;

    Exposure(Loop loop, List<Integer> shards) {
        this.loop = loop;
        this.shards = shards;
        this.lookedNs = loop.nowNs();
        this.knewAllNs = lookedNs;
    }

    /**
     * @param covered the positions of the snapshot, if that is sound
     * @param behindMillis how long ago a write that is not applied yet may have been acknowledged
     */
    void tick(ClusterState state, long[] covered, long[] applied, long behindMillis) {
        if (forgotten == null) {
            forgotten = shards.stream().mapToLong(KnownEnds.shownBy(state)::of).toArray();
        }
        if (!loop.hasElapsed(lookedNs, PERIOD)) {
            return;
        }
        KnownEnds ends = KnownEnds.shownBy(state);
        long[] known = IntStream.range(0, applied.length)
                .mapToLong(slot -> Math.max(applied[slot], ends.of(shards.get(slot))))
                .toArray();
        samples.add(new Sample(knewAllNs, known));
        lookedNs = loop.nowNs();
        knewAllNs = lookedNs - TimeUnit.MILLISECONDS.toNanos(behindMillis);
        long[] safe = IntStream.range(0, covered.length)
                .mapToLong(slot -> firstOnBrokers(state, shards.get(slot), covered[slot]))
                .toArray();
        for (Sample sample : samples) {
            if (Positions.reach(safe, sample.ends()) && Positions.reach(sample.ends(), forgotten)) {
                forgotten = sample.ends();
            }
        }
        samples.removeIf(sample -> Positions.reach(safe, sample.ends()));
        unsure = !Positions.reach(safe, forgotten) || (samples.isEmpty() && behindMillis > 0);
        if (samples.size() > MOST_SAMPLES) {
            // Joining each two neighbours can only overstate an age.
            samples = new ArrayList<>(samples.stream()
                    .gather(Gatherers.windowFixed(2))
                    .map(two -> new Sample(two.getFirst().atNs(), two.getLast().ends()))
                    .toList());
        }
    }

    /** Whether writes from before its samples may be exposed too, as after a restart, a drain to brokers or damage to the snapshot. */
    boolean isUnsure() {
        return unsure;
    }

    long millis() {
        return samples.isEmpty()
                ? 0
                : TimeUnit.NANOSECONDS.toMillis(
                        loop.nowNs() - samples.getFirst().atNs());
    }

    private static long firstOnBrokers(ClusterState state, int shard, long from) {
        long first = Long.MAX_VALUE;
        for (Segment segment : state.shard(shard).chain().segments().reversed()) {
            long end = segment.endPosition().orElse(Long.MAX_VALUE);
            if (end <= from) {
                break;
            }
            if (end > segment.start() && state.backend(segment.backend()).servedBy() == Role.BROKER) {
                first = Math.max(from, segment.start());
            }
        }
        return first;
    }
}
