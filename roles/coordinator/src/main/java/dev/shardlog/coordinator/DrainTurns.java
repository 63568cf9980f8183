package dev.shardlog.coordinator;

import dev.shardlog.cluster.ClusterState;
import dev.shardlog.cluster.Member;
import dev.shardlog.cluster.Role;
import dev.shardlog.runtime.Condition;
import dev.shardlog.runtime.Loop;
import java.time.Duration;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.Map;
import java.util.OptionalLong;

/**
 * Picks the coordinator that drains. Two at once are safe, but would keep cancelling each other's copies. So it is the first of
 * those with the lowest place. One whose copies only fail goes to the back, since it may be the only one that is cut off.
 */
final class DrainTurns {
    private static final String PLACE = "drain_place";
    private static final Duration PATIENCE = Duration.ofMinutes(1);

    /** A copy that has lasted for this long is getting on, and the next coordinator would have to begin it again. */
    private static final Duration LONG_COPY = Duration.ofSeconds(30);

    private final Loop loop;
    private final String name;
    private final Map<String, Long> othersPlaces = new HashMap<>();
    private long place;
    private OptionalLong failingSinceNs = OptionalLong.empty();

    DrainTurns(Loop loop, String name) {
        this.loop = loop;
        this.name = name;
    }

    void hear(Map<String, Condition> conditions) {
        othersPlaces.clear();
        conditions.forEach((node, said) -> othersPlaces.put(node, said.figures().getOrDefault(PLACE, 0L)));
    }

    Map<String, Long> figures() {
        return place == 0 ? Map.of() : Map.of(PLACE, place);
    }

    boolean isMine(ClusterState state) {
        return state.members(Role.COORDINATOR).stream()
                .filter(Member::up)
                .map(Member::name)
                .min(Comparator.comparingLong(node -> node.equals(name) ? place : othersPlaces.getOrDefault(node, 0L)))
                .filter(name::equals)
                .isPresent();
    }

    /** A copy was adopted, or none is being tried. */
    void forgetFailures() {
        failingSinceNs = OptionalLong.empty();
    }

    /** @param othersBegunNs when each copy began that is still under way */
    void failed(Collection<Long> othersBegunNs) {
        if (failingSinceNs.isEmpty() || othersBegunNs.stream().anyMatch(atNs -> loop.hasElapsed(atNs, LONG_COPY))) {
            failingSinceNs = OptionalLong.of(loop.nowNs());
        } else if (loop.hasElapsed(failingSinceNs.getAsLong(), PATIENCE)) {
            place = 1 + othersPlaces.values().stream().reduce(place, Math::max);
            forgetFailures();
        }
    }
}
