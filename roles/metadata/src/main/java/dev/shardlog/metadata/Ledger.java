package dev.shardlog.metadata;

import dev.shardlog.cluster.CheckedState;
import dev.shardlog.cluster.ClusterState;
import dev.shardlog.cluster.Patch;
import dev.shardlog.runtime.Failure;

/** All that the members replicate: the cluster's state, which every node follows, and the sessions, which stay here. */
record Ledger(CheckedState checked, Sessions sessions) {
    static final Ledger EMPTY = new Ledger(CheckedState.UNCREATED, Sessions.NONE);

    ClusterState state() {
        return checked.state();
    }

    Ledger after(Decision decision) {
        Patch patch = decision.patch();
        if (patch != null && patch.version() != checked.version() + 1) {
            throw Failure.invalid("version " + patch.version() + " of the metadata follows " + checked.version());
        }
        return after(decision, patch == null ? checked : patch.applyTo(checked));
    }

    /** For a caller that has applied the patch already. */
    Ledger after(Decision decision, CheckedState patched) {
        Sessions.Receipt receipt = decision.receipt();
        return new Ledger(patched, receipt == null ? sessions : sessions.with(receipt, checked.version()));
    }
}
