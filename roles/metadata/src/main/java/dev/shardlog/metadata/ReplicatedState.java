package dev.shardlog.metadata;

import dev.shardlog.cluster.CheckedState;
import dev.shardlog.cluster.ClusterState;
import dev.shardlog.cluster.feed.Patch;
import dev.shardlog.runtime.Failure;

/** All that the members replicate: the cluster's state, which every node follows, and the sessions, which stay here. */
record ReplicatedState(CheckedState checked, Sessions sessions) {
    static final ReplicatedState EMPTY = new ReplicatedState(CheckedState.UNCREATED, Sessions.NONE);

    ClusterState state() {
        return checked.state();
    }

    ReplicatedState after(Decision decision) {
        Patch patch = decision.patch();
        if (patch != null && patch.version() != checked.version() + 1) {
            throw Failure.invalid("version " + patch.version() + " of the metadata follows " + checked.version());
        }
        return after(decision, patch == null ? checked : patch.applyTo(checked));
    }

    /** For a caller that has applied the patch already. */
    ReplicatedState after(Decision decision, CheckedState patched) {
        Sessions.Receipt receipt = decision.receipt();
        return new ReplicatedState(patched, receipt == null ? sessions : sessions.with(receipt, checked.version()));
    }
}
