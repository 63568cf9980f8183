package dev.shardlog.loglet;

import java.util.Optional;

/** A node's handle on one backend. It lives on the node's loop. */
public interface Backend {
    /**
     * Where a shard's new segment belongs now, or empty if the backend cannot take appends. A writer asks several times
     * a second and moves the shard when the answer changes, so the answer is cheap, and stable while servers and
     * owners are.
     */
    Optional<Placement> place(int shard);

    Loglet loglet(SegmentId segment, Placement placement);
}
