package dev.shardlog.log;

import static dev.shardlog.runtime.Invariants.require;

import dev.shardlog.protocol.Append.Verdict;
import dev.shardlog.protocol.Entry;
import java.time.Duration;
import java.time.temporal.ChronoUnit;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Supplier;

/**
 * A shard's entries on their way to being acknowledged. An entry is <em>staged</em> when it gets its position,
 * <em>pending</em> once its batch has gone to the backend, and <em>released</em> when it and all before it are durable
 * and witnessed.
 */
final class WriteQueue {
    private final List<Entry> staged = new ArrayList<>();
    private final ArrayDeque<Batch> pending = new ArrayDeque<>();
    private final ArrayDeque<Receipt> unreleased = new ArrayDeque<>();
    private int stagedBytes;
    private long pendingBytes;
    private long released;
    private long flushed;
    private long next;

    WriteQueue(long start) {
        released = start;
        flushed = start;
        next = start;
    }

    void stage(Entry entry, Receipt receipt) {
        unreleased.addLast(receipt);
        staged.add(entry);
        stagedBytes += entry.size();
        next += entry.count();
    }

    /** All that was staged has gone to the backend in this batch. */
    void sent(Batch batch) {
        pending.addLast(batch);
        pendingBytes += batch.block().size();
        flushed = next;
        staged.clear();
        stagedBytes = 0;
    }

    /** Shows each batch below {@code durable} to {@code first}, and then acknowledges their writes. */
    void release(long durable, Consumer<Batch> first) {
        while (released < durable) {
            Batch batch = pending.removeFirst();
            pendingBytes -= batch.block().size();
            released = batch.next();
            first.accept(batch);
        }
        require(released == durable, "a durable tail lies at the edge of a batch, and never below a released one");
        while (!unreleased.isEmpty() && unreleased.getFirst().position < released) {
            unreleased.removeFirst().released();
        }
    }

    /** Gives a new segment the pending batches from its start on. */
    void carryPending(OpenSegment into) {
        for (Batch batch : pending) {
            if (batch.position() >= into.segment.start()) {
                into.carry(batch);
            }
        }
    }

    /** Sends those who wait to the next owner. */
    void abandon() {
        unreleased.forEach(receipt -> receipt.tell(Verdict.MOVED));
    }

    List<Entry> staged() {
        return staged;
    }

    /** The age of the oldest pending batch. */
    Duration lag(Supplier<Now> clock) {
        return pending.isEmpty()
                ? Duration.ZERO
                : Duration.of(clock.get().runningMicros() - pending.getFirst().runningMicros(), ChronoUnit.MICROS);
    }

    int stagedBytes() {
        return stagedBytes;
    }

    long pendingBytes() {
        return pendingBytes;
    }

    long pendingBytesFrom(long position) {
        return pending.stream()
                .filter(batch -> batch.position() >= position)
                .mapToLong(batch -> batch.block().size())
                .sum();
    }

    /** The first position not released. */
    long released() {
        return released;
    }

    /** The first position not sent to the backend. */
    long flushed() {
        return flushed;
    }

    /** The position that the next entry gets. */
    long next() {
        return next;
    }
}
