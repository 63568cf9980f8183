package dev.shardlog.log;

import dev.shardlog.protocol.Entry;
import dev.shardlog.protocol.LogRecord;

/** Hears from a {@link ShardLog}, on its loop. */
public interface LogOwner {
    /** Entries are staged, and {@link ShardLog#flush} should be called soon. */
    void staged(ShardLog log);

    /** All below this position is stored. It is released once it is durable, and the owner has called {@link ShardLog#witnessed}. */
    void needsWitness(ShardLog log, long position);

    /** Called in order of position, before the batch's writes are acknowledged. */
    void released(ShardLog log, Batch batch);

    /** There is a {@link ShardLog#proposal} or a {@link ShardLog#newCheckpoint} to commit, or the segment has broken. */
    void needsAttention(ShardLog log);

    /** The log has become writable ahead of its first link. */
    void opened(ShardLog log);

    /** Whether there is memory to remember a new entry. If so, it is logged. */
    boolean mayRemember(Entry entry, boolean isProducerKnown);

    /** Whether there is memory to send a checkpoint of this size with a batch. If so, it is sent. */
    boolean mayCheckpoint(int bytes);

    /** Whether enough of these servers still run, as far as is known. */
    default boolean isRunning(Destination place) {
        return true;
    }

    /** The cluster's time. */
    long nowMicros();

    /** The {@link LogRecord#orderMicros} of what is logged now. All shards' is raised to the given time, if it was behind. */
    default long orderMicros(long atLeastMicros) {
        return Math.max(atLeastMicros, nowMicros());
    }

    /** The {@link LogRecord#rules} of what is logged now. */
    int rules();

    /** The cluster's level, which says what may be stored. */
    int format();
}
