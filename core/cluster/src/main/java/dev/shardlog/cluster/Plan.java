package dev.shardlog.cluster;

import static java.util.Objects.requireNonNull;

import java.util.List;
import java.util.Locale;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;

/**
 * One order on its way. A shard belongs to it for as long as {@link Shard#order} names it, so a later order simply takes
 * shards away.
 *
 * <pre>
 * RUNNING ⇄ PAUSED      RUNNING → DONE      any → ROLLED_BACK
 * </pre>
 *
 * @param order the version of the order
 * @param origins where each of the order's shards came from; see {@link #wayBack}
 * @param waves the shards that had to move, in the groups in which they do
 * @param released how many waves may move
 * @param step counts its changes, so that a command made for an earlier one does nothing
 * @param undoneBy the version of the order that rolled it back; 0 until then
 * @param reason why it paused or rolled back by itself; otherwise empty
 * @param holdLifted whether it was resumed from its hold while its first wave had fallen back
 * @param ownOrigins false if a release before 0.4.0 made the origins, which it took from any earlier order with the same target
 */
public record Plan(
        long order,
        String to,
        Pacing pacing,
        NavigableMap<Integer, String> origins,
        List<List<Integer>> waves,
        int released,
        Phase phase,
        long step,
        long undoneBy,
        String reason,
        boolean holdLifted,
        boolean ownOrigins) {
    public enum Phase {
        RUNNING,
        PAUSED,
        DONE,
        ROLLED_BACK;

        public String label() {
            return name().toLowerCase(Locale.ROOT);
        }
    }

    public boolean isActive() {
        return phase == Phase.RUNNING || phase == Phase.PAUSED;
    }

    public boolean isGuarding() {
        return isActive() && pacing.isGuarded();
    }

    /** The other backends that a rollback would send shards to. */
    public Set<String> sources() {
        Set<String> sources = new TreeSet<>(wayBack().values());
        sources.remove(to);
        return sources;
    }

    /** Those of its shards that no later order has taken. */
    public List<Shard> shards(ClusterState state) {
        long latest = phase == Phase.ROLLED_BACK ? undoneBy : order;
        return origins.keySet().stream()
                .map(state::shard)
                .filter(shard -> shard.order() == latest)
                .toList();
    }

    /** Where a rollback sends each of its shards. One that was in no wave was on the target already. */
    public NavigableMap<Integer, String> wayBack() {
        if (ownOrigins || phase == Phase.ROLLED_BACK) {
            return origins;
        }
        NavigableMap<Integer, String> found = new TreeMap<>();
        origins.keySet().forEach(number -> found.put(number, to));
        waves.forEach(wave -> wave.forEach(number -> found.put(number, requireNonNull(origins.get(number)))));
        return found;
    }

    /** The shards that must stay where they are for now. */
    public Set<Integer> held(ClusterState state) {
        Set<Integer> held = new TreeSet<>();
        for (List<Integer> wave : waves.subList(phase == Phase.PAUSED ? 0 : released, waves.size())) {
            for (int number : wave) {
                Shard shard = state.shard(number);
                if (shard.order() == order && !shard.target().equals(to)) {
                    held.add(number);
                }
            }
        }
        return held;
    }

    /** Whether every shard that may move has done so. */
    public boolean hasCaughtUp(ClusterState state) {
        Set<Integer> held = held(state);
        return shards(state).stream().allMatch(shard -> shard.hasArrived() || held.contains(shard.number()));
    }

    /** Whether this is the same plan at a later step, and nothing else has changed. */
    public boolean wasRepeatedSince(Plan earlier) {
        return order == earlier.order && step > earlier.step && phase == earlier.phase && released == earlier.released;
    }

    /** Whether its order named just these shards, and this target. */
    boolean moves(List<Integer> numbers, String backend) {
        return to.equals(backend) && origins.keySet().equals(Set.copyOf(numbers));
    }

    /** Whether it has paused by itself after its first wave. */
    boolean isHolding() {
        return phase == Phase.PAUSED && !reason.isEmpty();
    }

    Plan withoutHold() {
        return new Plan(order, to, pacing, origins, waves, released, phase, step, undoneBy, reason, true, ownOrigins);
    }

    Plan next(int nowReleased, Phase now, String why) {
        return new Plan(
                order, to, pacing, origins, waves, nowReleased, now, step + 1, undoneBy, why, holdLifted, ownOrigins);
    }

    Plan undone(long byOrder, NavigableMap<Integer, String> sentTo, String why) {
        return new Plan(
                order,
                to,
                pacing,
                sentTo,
                waves,
                released,
                Phase.ROLLED_BACK,
                step + 1,
                byOrder,
                why,
                holdLifted,
                ownOrigins);
    }
}
