package dev.shardlog.cluster;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * How an order is carried out, and what undoes it.
 *
 * @param canary how many shards go first; 0 for no canary
 * @param wave how many go in each later wave; 0 for all that are left
 * @param hold whether the plan pauses by itself once its first wave has soaked
 * @param soakMillis how long a wave must have been on the target, and calm, before the next one goes
 * @param maxP99Millis the guard on the target's p99 wait; 0 for none
 * @param maxRefusedPercent the guard on the share of the target's writes that are refused or late
 */
public record Pacing(
        int canary,
        int wave,
        boolean hold,
        long soakMillis,
        long maxP99Millis,
        @Nullable Double maxRefusedPercent) {
    public static final Pacing AT_ONCE = new Pacing(0, 0, false, 0, 0, null);

    /** A guard must see at least one whole period of each writer's {@link Traffic} after the wave has arrived. */
    public static final long LEAST_GUARDED_SOAK_MILLIS = 2 * Traffic.PERIOD.toMillis();

    public boolean isGuarded() {
        return maxP99Millis > 0 || maxRefusedPercent != null;
    }

    public boolean isSlow(Evidence.Writes writes) {
        return maxP99Millis > 0 && writes.p99Micros() / 1000 > maxP99Millis;
    }

    public boolean failsTooMany(Evidence.Writes writes) {
        return maxRefusedPercent != null
                && 100.0 * (double) writes.failed() > maxRefusedPercent * (double) writes.offered();
    }

    /** Deals shards out by owner, so that the first waves try the target from as many writers as they can. */
    List<List<Integer>> waves(List<Shard> shards) {
        Map<String, Integer> dealt = new TreeMap<>();
        Map<Integer, List<Integer>> rounds = new TreeMap<>();
        for (Shard shard : shards) {
            rounds.computeIfAbsent(dealt.merge(shard.owner(), 1, Integer::sum), round -> new ArrayList<>())
                    .add(shard.number());
        }
        List<Integer> queue = rounds.values().stream().flatMap(List::stream).toList();
        List<List<Integer>> waves = new ArrayList<>();
        for (int from = 0; from < queue.size(); from += waves.getLast().size()) {
            int size = from == 0 && canary > 0 ? canary : wave > 0 ? wave : queue.size();
            waves.add(queue.subList(from, from + Math.min(size, queue.size() - from)).stream()
                    .sorted()
                    .toList());
        }
        return List.copyOf(waves);
    }
}
