package dev.shardlog.coordinator;

import dev.shardlog.cluster.ClusterState;
import dev.shardlog.cluster.Command;
import dev.shardlog.cluster.Member;
import dev.shardlog.cluster.Role;
import dev.shardlog.cluster.Shard;
import dev.shardlog.runtime.Loop;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Predicate;

/** Moves shards from the writers with the most to those with the fewest. */
final class Balancer {
    /** A writer that went silent gets shards again only after this long without doing so, or they would bounce. */
    private static final Duration PROBATION = Duration.ofSeconds(3);

    private final Loop loop;
    private final Map<String, Long> lastSeenDownNs = new HashMap<>();

    Balancer(Loop loop) {
        this.loop = loop;
    }

    static boolean isEven(ClusterState state) {
        return moves(state, writer -> true).isEmpty();
    }

    Optional<Command> plan(ClusterState state) {
        for (Member writer : state.members(Role.WRITER)) {
            if (!writer.up()) {
                lastSeenDownNs.put(writer.name(), loop.nowNs());
            }
        }
        lastSeenDownNs.values().removeIf(downNs -> loop.hasElapsed(downNs, PROBATION));
        List<Command.Assign.Move> moves = moves(state, writer -> !lastSeenDownNs.containsKey(writer));
        return moves.isEmpty() ? Optional.empty() : Optional.of(new Command.Assign(moves));
    }

    /**
     * A move is a takeover, which needs the shard's backend. So a shard in the middle of a switch stays where it is: its
     * present writer may be the only one that can get it out of a dead backend.
     */
    private static List<Command.Assign.Move> moves(ClusterState state, Predicate<String> trusted) {
        Map<String, ArrayDeque<Shard>> owned = new TreeMap<>();
        state.members(Role.WRITER).stream()
                .filter(writer -> writer.up() && !state.isLeaving(writer.name()) && trusted.test(writer.name()))
                .forEach(writer -> owned.put(writer.name(), new ArrayDeque<>()));
        for (Shard shard : state.shards()) {
            ArrayDeque<Shard> ofOwner = owned.get(shard.owner());
            if (ofOwner != null && isMovable(shard)) {
                ofOwner.addLast(shard);
            } else if (ofOwner != null) {
                ofOwner.addFirst(shard);
            }
        }
        List<Command.Assign.Move> moves = new ArrayList<>();
        Comparator<Map.Entry<String, ArrayDeque<Shard>>> byCount =
                Comparator.comparingInt(writer -> writer.getValue().size());
        while (owned.size() > 1) {
            var most = Collections.max(owned.entrySet(), byCount);
            var fewest = Collections.min(owned.entrySet(), byCount);
            if (most.getValue().size() - fewest.getValue().size() <= 1
                    || !isMovable(most.getValue().getLast())) {
                break;
            }
            Shard moved = most.getValue().removeLast();
            fewest.getValue().addFirst(moved);
            moves.add(new Command.Assign.Move(moved.number(), moved.chain().epoch(), fewest.getKey()));
        }
        return moves;
    }

    private static boolean isMovable(Shard shard) {
        return shard.chain().open() == null || shard.settledOn(shard.desired());
    }
}
