package dev.shardlog.objectstore;

import java.util.BitSet;
import java.util.Comparator;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** What clients did to one key, and a search for an order that explains it (after Wing and Gong). */
final class History {
    static final int ABSENT = -1;
    /** The end of a write whose outcome is unknown. It may take effect at any later time, or never. */
    static final long NEVER = Long.MAX_VALUE;

    /** Stands for every value that nobody read. */
    private static final int UNSEEN = -2;

    /** A read or a write of a value, which is unique to one put, or else {@link #ABSENT}. */
    record Op(boolean writes, int value, long start, long end) {}

    private record State(BitSet placed, int value) {}

    private History() {}

    static boolean isLinearizable(List<Op> history) {
        Set<Integer> seen = new HashSet<>(List.of(ABSENT));
        history.stream().filter(op -> !op.writes()).forEach(read -> seen.add(read.value()));
        List<Op> ops = history.stream()
                .map(op -> seen.contains(op.value()) ? op : new Op(true, UNSEEN, op.start(), op.end()))
                .filter(op -> op.value() != UNSEEN || op.end() != NEVER)
                .sorted(Comparator.comparingLong(Op::end))
                .toList();
        return search(ops, new State(new BitSet(), ABSENT), new HashSet<>());
    }

    private static boolean search(List<Op> ops, State state, Set<State> tried) {
        int first = state.placed().nextClearBit(0);
        if (first == ops.size() || ops.get(first).end() == NEVER) {
            return true;
        }
        // Of the writes of one value, the one that must end first can stand in for the others.
        Map<Integer, Integer> writes = new LinkedHashMap<>();
        boolean stillToBeRead = false;
        for (int at = first; at < ops.size(); at = state.placed().nextClearBit(at + 1)) {
            Op op = ops.get(at);
            boolean ready = op.start() <= ops.get(first).end();
            if (op.writes() && ready) {
                writes.putIfAbsent(op.value(), at);
            } else if (!op.writes() && op.value() == state.value()) {
                if (ready) {
                    return place(ops, state, at, tried); // Placing a read that fits never does harm.
                }
                stillToBeRead = op.value() != ABSENT;
            }
        }
        return !stillToBeRead && writes.values().stream().anyMatch(at -> place(ops, state, at, tried));
    }

    private static boolean place(List<Op> ops, State state, int at, Set<State> tried) {
        State next = new State((BitSet) state.placed().clone(), ops.get(at).value());
        next.placed().set(at);
        return tried.add(next) && search(ops, next, tried);
    }
}
