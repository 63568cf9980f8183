package dev.shardlog.indexer.segments;

/** Compares positions of a partition's shards, slot by slot. */
public final class Positions {
    private Positions() {}

    public static boolean reach(long[] positions, long[] floors) {
        for (int slot = 0; slot < positions.length; slot++) {
            if (positions[slot] < floors[slot]) {
                return false;
            }
        }
        return true;
    }
}
