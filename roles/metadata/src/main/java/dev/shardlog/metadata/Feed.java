package dev.shardlog.metadata;

import dev.shardlog.cluster.ClusterState;
import dev.shardlog.cluster.Command;
import dev.shardlog.cluster.MetadataProtocol.Delta;
import dev.shardlog.cluster.RecentCommands;
import dev.shardlog.runtime.Loop;
import java.util.concurrent.CompletableFuture;

/** This member's applied state, with the latest commands that led to it. */
final class Feed {
    private final RecentCommands recent;
    private ClusterState state = ClusterState.UNCREATED;

    Feed(Loop loop, int capacity) {
        this.recent = new RecentCommands(loop, capacity);
    }

    ClusterState state() {
        return state;
    }

    Applied apply(Command command) {
        Applied applied = Applied.of(state, command);
        if (applied.refusal() == null) {
            state = applied.state();
            recent.add(command);
        }
        return applied;
    }

    void install(ClusterState snapshot) {
        state = snapshot;
        recent.skipTo(snapshot.version());
    }

    Delta since(long version) {
        return recent.since(version);
    }

    CompletableFuture<Delta> poll(long version) {
        return recent.poll(version);
    }
}
