package dev.shardlog.cluster;

import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.shardlog.cluster.MetadataProtocol.Delta;
import dev.shardlog.runtime.Failure;
import dev.shardlog.runtime.Loop;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;

/** A node's copy of the {@link ClusterState}, which only moves forward, and those who wait for it to move. */
final class StateCopy {
    private static final int RELAYED_COMMANDS = 256;

    private final Loop loop;
    private final RecentCommands recent;
    private final List<Runnable> listeners = new ArrayList<>();
    private final NavigableMap<Long, CompletableFuture<ClusterState>> awaited = new TreeMap<>();
    private volatile ClusterState state = ClusterState.UNCREATED;

    StateCopy(Loop loop) {
        this.loop = loop;
        this.recent = new RecentCommands(loop, RELAYED_COMMANDS);
    }

    /** Any thread may call. */
    ClusterState state() {
        return state;
    }

    RecentCommands recent() {
        return recent;
    }

    void onChange(Runnable listener) {
        listeners.add(listener);
    }

    CompletableFuture<ClusterState> reaching(long version) {
        return version <= state.version()
                ? completedFuture(state)
                : awaited.computeIfAbsent(version, absent -> new CompletableFuture<>());
    }

    /** Returns whether the copy is now at the delta's version. It is not if the commands do not reach back to it. */
    boolean apply(Delta delta) {
        long lacking = delta.version() - state.version();
        List<Command> commands = delta.commands();
        if (lacking <= 0 || lacking > commands.size()) {
            return lacking <= 0;
        }
        ClusterState next = state;
        try {
            for (Command command : commands.subList(commands.size() - (int) lacking, commands.size())) {
                next = next.apply(command);
                recent.add(command);
            }
        } catch (Failure refusal) {
            loop.fail(new IllegalStateException("this copy of the metadata refuses a committed command", refusal));
            throw refusal;
        }
        advance(next);
        return true;
    }

    void install(ClusterState whole) {
        if (whole.version() > state.version()) {
            recent.skipTo(whole.version());
            advance(whole);
        }
    }

    private void advance(ClusterState next) {
        state = next;
        try {
            List.copyOf(listeners).forEach(Runnable::run);
        } catch (RuntimeException unexpected) {
            loop.fail(unexpected);
        }
        while (!awaited.isEmpty() && awaited.firstKey() <= next.version()) {
            awaited.pollFirstEntry().getValue().complete(state);
        }
    }
}
