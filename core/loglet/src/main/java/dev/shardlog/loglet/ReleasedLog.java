package dev.shardlog.loglet;

import java.util.List;

/** The part of another backend's log that a backend should keep a spare copy of: see {@link Backend#spares}. */
public interface ReleasedLog {
    /** @param length every offset below it is durable, and is part of the log whatever happens next */
    record Part(SegmentId id, long length, Loglet loglet) {}

    /** Whether a copy is wanted now. */
    boolean isWanted();

    /** Whether one has ever been, so that there may be something to clean up. */
    boolean hasBeenWanted();

    int shards();

    /** Oldest first. */
    List<Part> partsOf(int shard);
}
