package dev.shardlog.log;

import dev.shardlog.protocol.Append.Verdict;

/** Waits to hear what became of the entries of one request. */
public interface Waiter {
    /** Called once for each entry offered. The position and timestamp mean something only if it is logged. */
    void answer(int entry, Verdict verdict, long position, long timestamp);

    default void refuse(int entry, Verdict verdict) {
        answer(entry, verdict, 0, 0);
    }
}
