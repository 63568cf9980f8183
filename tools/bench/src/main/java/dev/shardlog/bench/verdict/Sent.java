package dev.shardlog.bench.verdict;

import org.jspecify.annotations.Nullable;

/** One batch's writes to one shard, from when they are sent until their place has been judged. */
public final class Sent {
    static final long UNACKED = -1;

    final long[] hashes;
    /** The end of what the shard had acknowledged when these were sent. */
    final long floor;

    long position = UNACKED;

    /** Neighbours from the same producer, until their order has been compared. */
    @Nullable
    Sent previous;

    @Nullable
    Sent next;

    Sent(long[] hashes, long floor) {
        this.hashes = hashes;
        this.floor = floor;
    }

    public int count() {
        return hashes.length;
    }
}
