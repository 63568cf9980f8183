package dev.shardlog.cluster.client;

import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.shardlog.cluster.CheckedState;
import dev.shardlog.cluster.ClusterState;
import dev.shardlog.cluster.Release;
import dev.shardlog.cluster.feed.MetadataProtocol.Delta;
import dev.shardlog.cluster.feed.Patch;
import dev.shardlog.cluster.feed.RecentPatches;
import dev.shardlog.runtime.Loop;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;

/** A node's copy of the {@link ClusterState}, which only moves forward, and those who wait for it to move. */
final class StateCopy {
    private static final int RELAYED_PATCHES = 256;

    private final Loop loop;
    private final Release release;
    private final RecentPatches recent;
    private final DifferenceReport difference;
    private final List<Runnable> listeners = new ArrayList<>();
    private final NavigableMap<Long, CompletableFuture<ClusterState>> awaited = new TreeMap<>();
    private volatile CheckedState checked = CheckedState.UNCREATED;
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

    /** Returns false if the copy needs a whole state: the patches do not reach back to it, or it has proved wrong. */
    boolean apply(Delta delta) {
        CheckedState next = checked;
        for (Patch patch : delta.patches()) {
            if (!differs && patch.version() == next.version() + 1) {
                release.requireKnown(patch.format());
                CheckedState patched = patch.applyTo(next);
                differs = patched.checksum() != patch.checksum();
                if (differs) {
                    difference.found(patch.version());
                } else {
                    next = patched;
                    recent.add(patch);
                }
            }
        }
        if (next.version() > checked.version()) {
            advance(next);
        }
        long firstOffered = delta.patches().isEmpty()
                ? Long.MAX_VALUE
                : delta.patches().getFirst().version();
        return delta.version() <= next.version() || (!differs && firstOffered <= next.version() + 1);
    }

    void install(CheckedState whole) {
        if (whole.version() > checked.version()) {
            differs = false;
            recent.skipTo(whole.version());
            advance(whole);
        }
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
