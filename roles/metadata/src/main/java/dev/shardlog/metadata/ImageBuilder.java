package dev.shardlog.metadata;

import dev.shardlog.cluster.Release;
import dev.shardlog.cluster.feed.Patch;
import dev.shardlog.cluster.feed.StatePieces;
import dev.shardlog.metadata.Image.Entry;
import dev.shardlog.metadata.Image.Snapshot;
import dev.shardlog.runtime.Failure;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** An {@link Image} that takes {@link Change}s, both as they are made and as they are read back. */
final class ImageBuilder {
    private final List<Entry> entries;
    private final Release release;
    private StatePieces parts;
    private Image.@Nullable Seat seat;
    private Snapshot snapshot;
    private int term;

    ImageBuilder(Image start, Release release) {
        this.release = release;
        this.parts = new StatePieces(release);
        this.seat = start.seat();
        this.entries = new ArrayList<>(start.entries());
        this.snapshot = start.snapshot();
        this.term = start.term();
    }

    Image image() {
        return new Image(term, seat, snapshot, List.copyOf(entries));
    }

    int term() {
        return term;
    }

    Image.Tip tip() {
        return Image.tipOf(snapshot, entries);
    }

    List<Entry> entriesAfter(long index) {
        return List.copyOf(entries.subList(countThrough(index), entries.size()));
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
            case Change.Fold(long through) -> fold(snapshot.after(entries.subList(0, countThrough(through))));
            case Change.Part(Patch piece) -> parts.add(piece);
            case Change.Install(long index, int lastTerm, Sessions sessions) -> {
                install(new Snapshot(index, lastTerm, new ReplicatedState(parts.finish(), sessions)));
                parts = new StatePieces(release);
            }
            case Change.Sit(Image.Seat taken) -> seat = taken;
        }
    }

    void install(Snapshot installed) {
        snapshot = installed;
        entries.clear();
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
        Patch patch = entry.decision().patch();
        if (patch != null) {
            release.requireKnown(patch.format());
        }
        entries.add(entry);
    }

    private int countThrough(long index) {
        return Math.clamp(index - snapshot.index(), 0, entries.size());
    }
}
