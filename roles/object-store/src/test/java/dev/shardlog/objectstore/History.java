package dev.shardlog.objectstore;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/** What clients did to one key, and a search for an order that explains it (after Wing and Gong). */
final class History {
    static final int ABSENT = -1;
    /** The end of a write whose outcome is unknown. It may take effect at any later time, or never. */
    static final long NEVER = Long.MAX_VALUE;

    /** A read or a write of a value, which is unique to one put, or else {@link #ABSENT}. */
    record Op(boolean writes, int value, long start, long end) {}

    private record State(BitSet placed, int value) {}

    private History() {}

    static boolean isLinearizable(List<Op> history) {
        List<Op> ops = new ArrayList<>(history);
        ops.removeIf(op -> op.end() == NEVER
                && op.value() != ABSENT
                && history.stream().noneMatch(read -> !read.writes() && read.value() == op.value()));
        ops.sort(Comparator.comparingLong(Op::start));
        return search(ops, new State(new BitSet(), ABSENT), new HashSet<>());
    }

    private static boolean search(List<Op> ops, State state, Set<State> tried) {
        long deadline = NEVER;
        for (int at = state.placed().nextClearBit(0);
                at < ops.size();
                at = state.placed().nextClearBit(at + 1)) {
            deadline = Math.min(deadline, ops.get(at).end());
        }
        if (deadline == NEVER) {
            return true;
        }
        boolean triedUnknownDelete = state.value() == ABSENT;
        for (int at = 0; at < ops.size() && ops.get(at).start() <= deadline; at++) {
            Op op = ops.get(at);
            if (state.placed().get(at) || (!op.writes() && op.value() != state.value())) {
                continue;
            }
            if (op.end() == NEVER && op.value() == ABSENT) {
                if (triedUnknownDelete) {
                    continue; // They are interchangeable.
                }
                triedUnknownDelete = true;
            }
            State next = new State((BitSet) state.placed().clone(), op.value());
            next.placed().set(at);
            if (tried.add(next) && search(ops, next, tried)) {
                return true;
            }
            if (!op.writes()) {
                return false; // Placing a read that fits never does harm.
            }
        }
        return false;
    }
}
