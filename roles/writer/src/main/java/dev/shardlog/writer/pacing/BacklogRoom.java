package dev.shardlog.writer.pacing;

/**
 * How many more writes a writer's limited shards of one partition may take together. They share their copies, so a shard's own rate
 * shows only what it was given. With windows of their own, some would dwindle to nothing, and one that turns hot would not grow.
 */
public final class BacklogRoom {
    private long writes;

    /** Small changes may take this much more, which feeds then have to make up for. */
    private long overdraft;

    /** Begins a new count, to which each limited shard is then {@link #add}ed. */
    void clear() {
        writes = 0;
        overdraft = 0;
    }

    /** @param next the position after all that the shard has taken or promised */
    void add(ShardPace pace, long next) {
        writes += pace.room(next);
        overdraft += pace.overdraft();
    }

    /** Whether an entry of any size may come. */
    boolean admits(boolean small) {
        return writes + (small ? overdraft : 0) > 0;
    }

    void take(int count) {
        writes -= count;
    }
}
