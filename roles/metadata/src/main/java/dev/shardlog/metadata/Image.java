package dev.shardlog.metadata;

import dev.shardlog.cluster.CheckedState;
import dev.shardlog.cluster.ClusterState;
import dev.shardlog.cluster.Command;
import dev.shardlog.cluster.feed.Patch;
import dev.shardlog.runtime.Address;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * All that a member must remember. It holds no vote, because a member that starts gives up its vote in {@code term}.
 *
 * @param seat null until the member has first passed its gate
 * @param entries those that follow the snapshot, committed or not
 */
record Image(int term, @Nullable Seat seat, Snapshot snapshot, List<Entry> entries) {
    static final Image EMPTY = new Image(0, new Snapshot(0, 0, ReplicatedState.EMPTY), List.of());

    /** The members that this one last ran with, and its own address among them. */
    record Seat(List<Address> members, Address self) {
        boolean isAmong(List<Address> listed) {
            return Set.copyOf(members).equals(Set.copyOf(listed));
        }
    }

    /** An entry of the Raft log. */
    record Entry(long index, int term, Decision decision) {}

    /** The ledger after the entry at {@code index}, which is committed. */
    record Snapshot(long index, int term, ReplicatedState ledger) {
        Snapshot(long index, int term, ClusterState state) {
            this(index, term, new ReplicatedState(CheckedState.of(state), Sessions.NONE));
        }

        Snapshot after(List<Entry> later) {
            Snapshot replayed = this;
            for (Entry entry : later) {
                replayed = new Snapshot(entry.index(), entry.term(), replayed.ledger.after(entry.decision()));
            }
            return replayed;
        }
    }

    /** Where a log ends. The greater of two is the more up to date, as in Raft's election rule. */
    record Tip(int term, long index) implements Comparable<Tip> {
        @Override
        public int compareTo(Tip other) {
            return term != other.term ? Integer.compare(term, other.term) : Long.compare(index, other.index);
        }
    }

    Image(int term, Snapshot snapshot, List<Entry> entries) {
        this(term, null, snapshot, entries);
    }

    static Image created(Command.Create create) {
        Patch first = Patch.between(CheckedState.UNCREATED, ClusterState.UNCREATED.apply(create))
                .patch();
        return new Image(1, EMPTY.snapshot, List.of(new Entry(1, 1, new Decision(first, null))));
    }

    Tip tip() {
        return tipOf(snapshot, entries);
    }

    static Tip tipOf(Snapshot snapshot, List<Entry> entries) {
        return entries.isEmpty()
                ? new Tip(snapshot.term, snapshot.index)
                : new Tip(entries.getLast().term, entries.getLast().index);
    }

    /** The state after every entry, committed or not. That is a replay, which takes seconds if the state is large. */
    ClusterState latest() {
        return snapshot.after(entries).ledger().state();
    }

    /** That of {@link #latest}, with no replay. */
    long latestVersion() {
        for (Entry entry : entries.reversed()) {
            Patch patch = entry.decision().patch();
            if (patch != null) {
                return patch.version();
            }
        }
        return snapshot.ledger().state().version();
    }

    /** With no log, but the same term and seat. */
    Image emptied() {
        return new Image(term, seat, EMPTY.snapshot, List.of());
    }

    Image takenBy(Seat taker, int leastTerm) {
        return new Image(Math.max(term, leastTerm), taker, snapshot, entries);
    }
}
