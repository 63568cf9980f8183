package dev.shardlog.cluster.client;

import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.shardlog.cluster.CheckedState;
import dev.shardlog.cluster.ClusterState;
import dev.shardlog.cluster.Eras;
import dev.shardlog.cluster.Release;
import dev.shardlog.cluster.Seen;
import dev.shardlog.cluster.feed.MetadataProtocol.Delta;
import dev.shardlog.cluster.feed.Patch;
import dev.shardlog.cluster.feed.RecentPatches;
import dev.shardlog.runtime.Failure;
import dev.shardlog.runtime.Loop;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;

/** A node's copy of the {@link ClusterState}, which only moves forward along one history, and those who wait for it to move. */
final class StateCopy {
    /** As many as a member keeps, and so may send at once. With fewer, a burst sends the relay's nodes to the members. */
    private static final int RELAYED_PATCHES = 1024;

    private final Loop loop;
    private final Release release;
    private final RecentPatches recent;
    private final DifferenceReport difference;
    private final List<Runnable> listeners = new ArrayList<>();
    private final NavigableMap<Long, CompletableFuture<ClusterState>> awaited = new TreeMap<>();
    private volatile CheckedState checked = CheckedState.UNCREATED;
    private volatile Seen byEarlierRuns = Seen.NOTHING;
    private boolean differs;

    StateCopy(Loop loop, Release release) {
        this.loop = loop;
        this.release = release;
        this.recent = new RecentPatches(loop, RELAYED_PATCHES);
        this.difference = new DifferenceReport(loop);
    }

    /** Any thread may call. */
    ClusterState state() {
        return checked.state();
    }

    /** Any thread may call. */
    CheckedState checked() {
        return checked;
    }

    /** The furthest point that this node has been at. Any thread may call. */
    Seen seen() {
        ClusterState state = state();
        return state.isCreated() ? Eras.seen(state) : byEarlierRuns;
    }

    /** Keeps the copy empty until a state comes that includes this point. */
    void startFrom(Seen earlier) {
        byEarlierRuns = earlier;
    }

    RecentPatches recent() {
        return recent;
    }

    List<String> problems() {
        return difference.problems();
    }

    void onChange(Runnable listener) {
        listeners.add(listener);
    }

    CompletableFuture<ClusterState> reaching(long version) {
        return version <= checked.version()
                ? completedFuture(state())
                : awaited.computeIfAbsent(version, absent -> new CompletableFuture<>());
    }

    /** Returns false if the copy needs a whole state: the patches do not reach back to it, it has proved wrong, or they lack what it has seen. */
    boolean apply(Delta delta) {
        CheckedState next = checked;
        List<Patch> applied = new ArrayList<>();
        for (Patch patch : delta.patches()) {
            if (!differs && patch.version() == next.version() + 1) {
                release.requireKnown(patch.format());
                CheckedState patched = patch.applyTo(next);
                differs = patched.checksum() != patch.checksum();
                if (differs) {
                    difference.found(patch.version());
                } else {
                    next = patched;
                    applied.add(patch);
                }
            }
        }
        if (next.version() > checked.version()) {
            if (!mayAdvanceTo(next)) {
                return false;
            }
            applied.forEach(recent::add);
            advance(next);
        }
        long firstOffered = delta.patches().isEmpty()
                ? Long.MAX_VALUE
                : delta.patches().getFirst().version();
        return delta.version() <= next.version() || (!differs && firstOffered <= next.version() + 1);
    }

    /** Ignores a state that is no later than this copy, or that lacks what this node has seen. */
    void install(CheckedState whole) {
        if (whole.version() > checked.version() && mayAdvanceTo(whole)) {
            differs = false;
            recent.skipTo(whole.version());
            advance(whole);
        }
    }

    private boolean mayAdvanceTo(CheckedState next) {
        Seen seen = seen();
        if (!Eras.includes(next.state(), seen)) {
            return false;
        }
        if (state().isCreated() && !Eras.descendsFrom(next.state(), seen)) {
            // Its memory holds owners, mappings and caches that the new history never had.
            loop.fail(Failure.conflict("the metadata was recovered while this node ran; start the node again"));
            return false;
        }
        return true;
    }

    private void advance(CheckedState next) {
        checked = next;
        try {
            List.copyOf(listeners).forEach(Runnable::run);
        } catch (RuntimeException unexpected) {
            loop.fail(unexpected);
        }
        while (!awaited.isEmpty() && awaited.firstKey() <= next.version()) {
            awaited.pollFirstEntry().getValue().complete(state());
        }
    }
}
