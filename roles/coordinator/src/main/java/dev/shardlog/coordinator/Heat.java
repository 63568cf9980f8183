package dev.shardlog.coordinator;

import dev.shardlog.cluster.ClusterState;
import dev.shardlog.cluster.Command;
import dev.shardlog.cluster.Stored;
import dev.shardlog.cluster.ValueKey;
import dev.shardlog.runtime.Wire;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.IntSummaryStatistics;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/**
 * Weighs shards by how fast their tails move. A shard weighs 1 unless it is hot, and then as much as that many median
 * shards. The weights live in the metadata, so that every coordinator, and a restarted one, balances to the same end.
 * They change late and seldom, because each change costs takeovers.
 */
final class Heat {
    static final Duration PERIOD = Duration.ofSeconds(5);

    private static final String KEY = ValueKey.SHARD_WEIGHTS.text();
    private static final int HOT_WEIGHT = 4;
    private static final int PERIODS_TO_HEAT = 2;
    private static final int PERIODS_TO_COOL = 12;

    /** On a quiet cluster, a shard may have many times the median's writes and still cost its writer nothing. */
    private static final double LEAST_MEDIAN_PER_S = 250;

    /** For each recent period, the newest last, every shard's rate over the median. */
    private final List<int[]> periods = new ArrayList<>();

    private Map<Integer, Long> lastTails = Map.of();
    private long lastNs;

    /** By shard. */
    static int[] weights(ClusterState state) {
        Stored stored = state.values().get(KEY);
        if (stored != null) {
            return Wire.decode(stored.bytes(), int[].class);
        }
        int[] even = new int[state.shards().size()];
        Arrays.fill(even, 1);
        return even;
    }

    /** Takes the tails once a period. One that is missing means trouble somewhere, which is no time to judge load. */
    void measure(Map<Integer, Long> tails, int shards, long nowNs) {
        if (shards > 0 && tails.size() == shards && lastTails.size() == shards) {
            double seconds = (nowNs - lastNs) / 1e9;
            double[] rates = new double[shards];
            Arrays.setAll(
                    rates, shard -> (tails.getOrDefault(shard, 0L) - lastTails.getOrDefault(shard, 0L)) / seconds);
            double median =
                    Math.max(LEAST_MEDIAN_PER_S, Arrays.stream(rates).sorted().toArray()[(shards - 1) / 2]);
            periods.add(
                    Arrays.stream(rates).mapToInt(rate -> (int) (rate / median)).toArray());
            if (periods.size() > PERIODS_TO_COOL) {
                periods.removeFirst();
            }
        } else {
            periods.clear();
        }
        lastTails = tails;
        lastNs = nowNs;
    }

    Optional<Command> plan(ClusterState state) {
        int[] known = weights(state);
        int[] next = new int[known.length];
        Arrays.setAll(next, shard -> weigh(shard, known[shard]));
        return Arrays.equals(known, next)
                ? Optional.empty()
                : Optional.of(Command.Put.replacing(state, KEY, Wire.encode(next)));
    }

    /** A weight changes only once it has been wrong by a factor of two in every one of several periods. */
    private int weigh(int shard, int known) {
        int weight = known;
        if (periods.size() >= PERIODS_TO_HEAT && latest(PERIODS_TO_HEAT, shard).getMin() >= 2L * known) {
            weight = (int) latest(PERIODS_TO_HEAT, shard).getAverage();
        } else if (periods.size() >= PERIODS_TO_COOL
                && latest(PERIODS_TO_COOL, shard).getMax() < known / 2) {
            weight = latest(PERIODS_TO_COOL, shard).getMax();
        }
        return weight < HOT_WEIGHT ? 1 : weight;
    }

    private IntSummaryStatistics latest(int count, int shard) {
        return periods.reversed().stream()
                .limit(count)
                .mapToInt(period -> period[shard])
                .summaryStatistics();
    }
}
