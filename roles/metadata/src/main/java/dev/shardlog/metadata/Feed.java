package dev.shardlog.metadata;

import dev.shardlog.cluster.ClusterState;
import dev.shardlog.cluster.feed.MetadataProtocol.Delta;
import dev.shardlog.cluster.feed.Patch;
import dev.shardlog.cluster.feed.RecentPatches;
import dev.shardlog.runtime.Loop;
import java.util.concurrent.CompletableFuture;

/** What this member has applied, with the latest patches that led to it. */
final class Feed {
    private final RecentPatches recent;
    private ReplicatedState ledger = ReplicatedState.EMPTY;

    Feed(Loop loop, int capacity) {
        this.recent = new RecentPatches(loop, capacity);
    }

    ReplicatedState ledger() {
        return ledger;
    }

    ClusterState state() {
        return ledger.state();
    }

    /** Returns whether the result is the one that the leader had. */
    boolean apply(Decision decision) {
        ledger = ledger.after(decision);
        Patch patch = decision.patch();
        if (patch != null) {
            recent.add(patch);
        }
        return patch == null || patch.checksum() == ledger.checked().checksum();
    }

    void install(ReplicatedState snapshot) {
        ledger = snapshot;
        recent.skipTo(snapshot.state().version());
    }

    Delta since(long version) {
        return recent.since(version);
    }

    CompletableFuture<Delta> poll(long version) {
        return recent.poll(version);
    }
}
