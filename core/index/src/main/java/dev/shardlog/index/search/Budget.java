package dev.shardlog.index.search;

import dev.shardlog.runtime.Failure;
import java.util.concurrent.atomic.AtomicLong;

/** What the aggregations of one search may use on one indexer. Any thread may call. */
final class Budget {
    private static final long MAX_HELD_BYTES = 128 << 20;

    /** A step is visiting a document or reading a value. Counting them bounds the time without a clock. */
    private static final long MAX_STEPS = 200_000_000;

    private final AtomicLong heldBytes = new AtomicLong();
    private final AtomicLong steps = new AtomicLong();

    void spend(long work) {
        if (steps.addAndGet(work) > MAX_STEPS) {
            throw Failure.invalid("the aggregations read over " + MAX_STEPS
                    + " documents and values on one indexer, which is the limit");
        }
    }

    /** A negative number gives some back. */
    void hold(long bytes) {
        if (heldBytes.addAndGet(bytes) > MAX_HELD_BYTES) {
            throw Failure.invalid(
                    "the aggregations need over " + (MAX_HELD_BYTES >> 20)
                            + " MiB on one indexer, which is the limit; narrow the query, or group by a field with fewer values");
        }
    }

    long heldBytes() {
        return heldBytes.get();
    }
}
