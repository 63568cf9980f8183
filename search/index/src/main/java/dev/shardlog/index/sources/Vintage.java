package dev.shardlog.index.sources;

/**
 * For how long a segment may have held bytes that have since been deleted. A dictionary consists of pieces of the texts
 * that it was trained on, so it counts too.
 *
 * @param sinceMillis the cluster's elapsed time at which all that it holds was still current
 * @param borrows whether it carries a dictionary of other documents than its own, which may be deleted without its knowing
 */
public record Vintage(long sinceMillis, boolean borrows) {
    public Vintage and(Vintage other) {
        return new Vintage(Math.min(sinceMillis, other.sinceMillis), borrows || other.borrows);
    }
}
