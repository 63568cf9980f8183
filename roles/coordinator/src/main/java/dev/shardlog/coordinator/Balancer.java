package dev.shardlog.coordinator;

import dev.shardlog.cluster.ClusterState;
import dev.shardlog.cluster.Command;
import dev.shardlog.cluster.Member;
import dev.shardlog.cluster.MemberCommand;
import dev.shardlog.cluster.Role;
import dev.shardlog.cluster.Shard;
import dev.shardlog.cluster.status.TakeoverOutlook;
import dev.shardlog.runtime.Condition;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.BiPredicate;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.ToLongFunction;
import java.util.stream.Collectors;

/** Keeps hot shards on different writers, and evens out the writers' weights, which {@link Heat} gives. */
final class Balancer {
    /** Writes wait while their shard is taken over, and a writer's takeovers share its loop. */
    private static final int TAKEOVERS_AT_ONCE = 32;

    /** A {@link Condition#NEWCOMER} has cold code. It takes over one at a time, and one more for each so many that it has open. */
    private static final int OPEN_PER_TAKEOVER = 4;

    /** One writer's shards, as the plan so far leaves them. */
    private static final class Hand {
        final String writer;
        final int[] weights;
        final Deque<Shard> movableHot = new ArrayDeque<>();
        final Deque<Shard> movableCool = new ArrayDeque<>();
        long hot;
        long weight;
        /** How many more shards it may have. */
        long room;

        Hand(String writer, int[] weights, long mostShards) {
            this.room = mostShards;
            this.writer = writer;
            this.weights = weights;
        }

        void take(Shard shard, boolean movable) {
            count(shard, 1);
            if (movable) {
                (weights[shard.number()] > 1 ? movableHot : movableCool).addLast(shard);
            }
        }

        void count(Shard shard, long sign) {
            room -= sign;
            hot += weights[shard.number()] > 1 ? sign : 0;
            weight += sign * weights[shard.number()];
        }
    }

    private Balancer() {}

    static boolean isEven(ClusterState state) {
        return isEven(state, Map.of());
    }

    /** Whether it is as even as the writers' {@link Condition#MOST_SHARDS} allow. */
    static boolean isEven(ClusterState state, Map<String, Condition> conditions) {
        return moves(state, conditions, writer -> true, (shard, heir) -> true).isEmpty();
    }

    /** Only writers that the metadata leader has marked as {@link Condition#FIT} take part. */
    static Optional<Command> plan(
            ClusterState state, Map<String, Condition> conditions, Predicate<Member> readsBucket) {
        List<MemberCommand.Assign.Move> moves = moves(
                state,
                conditions,
                writer -> figure(conditions, writer, Condition.FIT, 0) == 1,
                new TakeoverOutlook(state, node -> conditions.getOrDefault(node, Condition.STARTING), readsBucket)
                        ::isQuick);
        List<MemberCommand.Assign.Move> due = paced(state, conditions, moves);
        return due.isEmpty() ? Optional.empty() : Optional.of(new MemberCommand.Assign(due));
    }

    private static long figure(Map<String, Condition> conditions, String writer, String name, long unsaid) {
        return conditions.getOrDefault(writer, Condition.STARTING).figures().getOrDefault(name, unsaid);
    }

    /** A shard that has never been written to has nothing to take over, and does not count. */
    private static List<MemberCommand.Assign.Move> paced(
            ClusterState state, Map<String, Condition> conditions, List<MemberCommand.Assign.Move> moves) {
        Map<String, Integer> takeovers = new HashMap<>();
        Map<String, Integer> open = new HashMap<>();
        state.shards().stream()
                .filter(shard -> shard.chain().open() != null)
                .forEach(shard -> (shard.isOpen() ? open : takeovers).merge(shard.owner(), 1, Integer::sum));
        List<MemberCommand.Assign.Move> due = new ArrayList<>();
        for (MemberCommand.Assign.Move move : moves) {
            int atOnce = figure(conditions, move.to(), Condition.NEWCOMER, 0) == 0
                    ? TAKEOVERS_AT_ONCE
                    : Math.min(TAKEOVERS_AT_ONCE, 1 + open.getOrDefault(move.to(), 0) / OPEN_PER_TAKEOVER);
            if (state.shard(move.shard()).chain().open() == null
                    || takeovers.merge(move.to(), 1, Integer::sum) <= atOnce) {
                due.add(move);
            }
        }
        return due;
    }

    /**
     * A move is a takeover, which needs the shard's backend. So a shard in the middle of a switch stays where it is: its
     * present writer may be the only one that can get it out of a dead backend.
     */
    private static List<MemberCommand.Assign.Move> moves(
            ClusterState state,
            Map<String, Condition> conditions,
            Predicate<String> trusted,
            BiPredicate<Shard, String> canTake) {
        int[] weights = Heat.weights(state);
        Map<String, Hand> hands = new TreeMap<>();
        state.members(Role.WRITER).stream()
                .filter(writer -> writer.up() && !state.isHandingOver(writer.name()) && trusted.test(writer.name()))
                .map(Member::name)
                .forEach(writer -> hands.put(
                        writer,
                        new Hand(
                                writer,
                                weights,
                                figure(conditions, writer, Condition.MOST_SHARDS, Integer.MAX_VALUE))));
        for (Shard shard : state.shards()) {
            Hand owner = hands.get(shard.owner());
            if (owner != null) {
                owner.take(shard, isMovable(shard));
            }
        }
        List<MemberCommand.Assign.Move> moves = new ArrayList<>();
        Homes homes = new Homes(state);
        // Hot shards move only to part from each other. The rest then make room around them.
        level(hands.values(), hand -> hand.movableHot, hand -> hand.hot, homes, canTake, moves);
        level(hands.values(), hand -> hand.movableCool, hand -> hand.weight, homes, canTake, moves);
        boolean isNew = state.shards().stream().allMatch(shard -> shard.chain().open() == null);
        return isNew && !moves.isEmpty() && homes.are(hands.keySet()) ? homeward(state, homes, canTake) : moves;
    }

    /** Writers join a new cluster one by one, which scatters the shards. Until one is written to, gathering them costs nothing. */
    private static List<MemberCommand.Assign.Move> homeward(
            ClusterState state, Homes homes, BiPredicate<Shard, String> canTake) {
        return state.shards().stream()
                .filter(shard -> !shard.owner().equals(homes.of(shard)) && canTake.test(shard, homes.of(shard)))
                .map(shard -> new MemberCommand.Assign.Move(
                        shard.number(), shard.chain().epoch(), homes.of(shard)))
                .toList();
    }

    /** Each move adds 1 to the measure of the writer with the least, so it ends, and no move is ever undone. */
    private static void level(
            Collection<Hand> hands,
            Function<Hand, Deque<Shard>> movable,
            ToLongFunction<Hand> measure,
            Homes homes,
            BiPredicate<Shard, String> canTake,
            List<MemberCommand.Assign.Move> moves) {
        Comparator<Hand> order = Comparator.comparingLong(measure).thenComparingLong(hand -> hand.weight);
        while (true) {
            Hand most = hands.stream()
                    .filter(hand -> !movable.apply(hand).isEmpty())
                    .max(order)
                    .orElse(null);
            if (most == null) {
                return;
            }
            List<Hand> lighter = hands.stream()
                    .filter(hand -> hand.room > 0 && measure.applyAsLong(most) - measure.applyAsLong(hand) > 1)
                    .sorted(order)
                    .toList();
            if (lighter.isEmpty()) {
                return;
            }
            Shard moved = choose(movable.apply(most), most, lighter, homes);
            lighter.stream()
                    .sorted(Comparator.comparing(heir -> !heir.writer.equals(homes.of(moved))))
                    .filter(heir -> canTake.test(moved, heir.writer))
                    .findFirst()
                    .ifPresent(heir -> {
                        most.count(moved, -1);
                        heir.take(moved, false);
                        moves.add(new MemberCommand.Assign.Move(
                                moved.number(), moved.chain().epoch(), heir.writer));
                    });
        }
    }

    /** Takes out the last shard that can go home, or else the last that is not at home, or else the last. */
    private static Shard choose(Deque<Shard> movable, Hand giver, List<Hand> lighter, Homes homes) {
        if (homes.of(movable.getLast()).isEmpty()) {
            return movable.removeLast();
        }
        Set<String> heirs = lighter.stream().map(hand -> hand.writer).collect(Collectors.toSet());
        Shard chosen = Collections.min(
                movable.reversed(),
                Comparator.comparingInt(
                        shard -> heirs.contains(homes.of(shard)) ? 0 : giver.writer.equals(homes.of(shard)) ? 2 : 1));
        movable.removeIf(shard -> shard.number() == chosen.number());
        return chosen;
    }

    private static boolean isMovable(Shard shard) {
        return shard.chain().open() == null || shard.settledOn(shard.target());
    }
}
