package dev.shardlog.metadata;

import dev.shardlog.cluster.ClusterState;
import dev.shardlog.cluster.Command;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * All that a member must remember. It holds no vote, because a member that starts gives up its vote in {@code term}.
 *
 * @param entries those that follow the snapshot, committed or not
 */
record Image(int term, Snapshot snapshot, List<Entry> entries) {
    static final Image EMPTY = new Image(0, new Snapshot(0, 0, ClusterState.UNCREATED), List.of());

    /** An entry of the Raft log. One without a command is a barrier. */
    record Entry(long index, int term, @Nullable Command command) {}

    /** The state after the entry at {@code index}, which is committed. */
    record Snapshot(long index, int term, ClusterState state) {}

    /** Where a log ends. The greater of two is the more up to date, as in Raft's election rule. */
    record Tip(int term, long index) implements Comparable<Tip> {
        @Override
        public int compareTo(Tip other) {
            return term != other.term ? Integer.compare(term, other.term) : Long.compare(index, other.index);
        }
    }

    static Image created(Command.Create create) {
        return new Image(1, EMPTY.snapshot, List.of(new Entry(1, 1, create)));
    }

    Tip tip() {
        return entries.isEmpty()
                ? new Tip(snapshot.term, snapshot.index)
                : new Tip(entries.getLast().term, entries.getLast().index);
    }

    Image withTermAtLeast(int least) {
        return new Image(Math.max(term, least), snapshot, entries);
    }
}
