package dev.shardlog.metadata;

import dev.shardlog.cluster.ClusterState;
import dev.shardlog.cluster.Command;
import dev.shardlog.metadata.Image.Entry;
import dev.shardlog.metadata.Image.Snapshot;
import dev.shardlog.runtime.Failure;
import java.util.ArrayList;
import java.util.List;

/** An {@link Image} that takes {@link Change}s, both as they are made and as they are read back. */
final class ImageBuilder {
    private final List<Entry> entries;
    private Snapshot snapshot;
    private int term;

    ImageBuilder(Image start) {
        this.entries = new ArrayList<>(start.entries());
        this.snapshot = start.snapshot();
        this.term = start.term();
    }

    Image image() {
        return new Image(term, snapshot, List.copyOf(entries));
    }

    int term() {
        return term;
    }

    /** Whether the log holds the last entry that this snapshot covers. */
    boolean leadsTo(Snapshot later) {
        int count = countThrough(later.index());
        return count > 0
                && entries.get(count - 1).index() == later.index()
                && entries.get(count - 1).term() == later.term();
    }

    void apply(Change change) {
        switch (change) {
            case Change.Term(int next) -> term = next;
            case Change.Append(List<Entry> added) -> added.forEach(this::append);
            case Change.Truncate(long from) ->
                entries.subList(countThrough(from - 1), entries.size()).clear();
            case Change.Fold(long through) -> fold(replayThrough(through));
            case Change.Install(Snapshot installed) -> {
                snapshot = installed;
                entries.clear();
            }
        }
    }

    /** The same as {@link Change.Fold}, for a caller that has the resulting snapshot already. */
    void fold(Snapshot later) {
        entries.subList(0, countThrough(later.index())).clear();
        snapshot = later;
    }

    private void append(Entry entry) {
        if (entry.index() != snapshot.index() + entries.size() + 1) {
            throw Failure.invalid("the metadata log has a gap before entry " + entry.index());
        }
        entries.add(entry);
    }

    private Snapshot replayThrough(long index) {
        Snapshot replayed = snapshot;
        for (Entry entry : entries.subList(0, countThrough(index))) {
            Command command = entry.command();
            ClusterState state = command == null
                    ? replayed.state()
                    : Applied.of(replayed.state(), command).state();
            replayed = new Snapshot(entry.index(), entry.term(), state);
        }
        return replayed;
    }

    private int countThrough(long index) {
        return Math.clamp(index - snapshot.index(), 0, entries.size());
    }
}
