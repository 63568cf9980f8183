package dev.shardlog.indexer.apply;

import dev.shardlog.indexer.segments.Frontier;

/**
 * How a store stands after a round of applying.
 *
 * @param passFrom by slot, where a pass goes on: at the frontier, or at a write that an outage has deferred
 * @param full whether writes have to wait for a segment
 * @param installing whether another round would install more
 * @param installed whether this one has finished with a segment
 */
public record Standing(
        long[] searchable,
        Frontier frontier,
        long[] passFrom,
        long pendingBytes,
        long unfrozenBytes,
        long changedBytes,
        long changedRowBytes,
        boolean full,
        boolean installing,
        boolean installed,
        Congestion.Level congestion) {}
