package dev.shardlog.bench.verdict;

import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Holds one shard's acknowledgements against its log. Any thread may call. */
public final class Ledger {
    private static final int MOST_UNMET = 1_000_000;

    private final int shard;
    private final long base;
    private final Verdict verdict;
    private final Slots slots;
    /** The content of writes that were sent and never acknowledged. Each may be in the log once. */
    private final Map<Long, Integer> inDoubt = new HashMap<>();

    private volatile long ackedEnd;
    private long sentWrites;
    private long ackedWrites;
    private long abandonedWrites;
    private long readWrites;

    /** Positions below {@code base} were written before this run. */
    public Ledger(int shard, long base, Verdict verdict) {
        this.shard = shard;
        this.base = base;
        this.verdict = verdict;
        this.slots = new Slots(base);
        this.ackedEnd = base;
    }

    public long base() {
        return base;
    }

    /** The position after the highest one acknowledged. */
    public long ackedEnd() {
        return ackedEnd;
    }

    /** How many writes have been sent, and so the most of this run's that the log can hold. */
    public synchronized long sentWrites() {
        return sentWrites;
    }

    /** Notes writes that are about to be sent, after the same producer's {@code previous} ones. */
    public synchronized Sent sending(long[] hashes, @Nullable Sent previous) {
        Sent sent = new Sent(hashes, ackedEnd);
        sent.previous = previous;
        if (previous != null) {
            previous.next = sent;
        }
        sentWrites += hashes.length;
        return sent;
    }

    /** Takes the acknowledgement of the first of the writes. The others follow it. */
    public synchronized void acked(Sent sent, long position, long timestamp) {
        sent.position = position;

        ackedWrites += sent.count();
        if (position < sent.floor) {
            verdict.broken(
                    Promise.REAL_TIME_ORDER_HOLDS,
                    at(position) + " went to a write sent after " + (sent.floor - 1) + " was acknowledged");
        }
        compare(sent.previous, sent);
        compare(sent, sent.next);
        for (int i = 0; i < sent.count(); i++) {
            meet(position + i, Slots.ACKED, Slots.fingerprint(sent.hashes[i], timestamp));
        }
        ackedEnd = Math.max(ackedEnd, position + sent.count());
    }

    /** Notes that these writes will never be acknowledged. */
    public synchronized void abandoned(Sent sent) {
        abandonedWrites += sent.count();
        for (long hash : sent.hashes) {
            inDoubt.merge(Slots.content(hash), 1, Integer::sum);
        }
    }

    /** Takes a record of the log. */
    public synchronized void read(long position, long timestamp, long hash) {
        readWrites++;
        meet(position, Slots.READ, Slots.fingerprint(hash, timestamp));
    }

    /** Takes a record that another user of a shared cluster wrote. */
    public synchronized void readForeign(long position) {

        meet(position, Slots.READ, 0);
        meet(position, Slots.ACKED, 0);
    }

    /** Judges what has not met, once all writes have ended and the log has been read to its tail. */
    public synchronized void close() {
        close(true);
    }

    /** Judges a log that could be read only in part. What lies beyond is neither counted as checked nor called lost. */
    public synchronized void closeUnfinished() {
        close(false);
    }

    private void close(boolean wasReadWhole) {
        verdict.tested(
                Promise.ACKNOWLEDGED_WRITES_ARE_SAVED, wasReadWhole ? ackedWrites : Math.min(ackedWrites, readWrites));
        verdict.tested(Promise.NOTHING_IS_DOUBLED_OR_INVENTED, wasReadWhole ? sentWrites : readWrites);
        verdict.tested(Promise.PRODUCER_ORDER_HOLDS, ackedWrites);
        verdict.tested(Promise.REAL_TIME_ORDER_HOLDS, ackedWrites);
        boolean allHaveEnded = wasReadWhole || ackedWrites + abandonedWrites >= sentWrites;
        slots.unmet(MOST_UNMET).forEach((position, slot) -> {
            if (Slots.state(slot) == Slots.ACKED) {
                if (wasReadWhole) {
                    verdict.broken(
                            Promise.ACKNOWLEDGED_WRITES_ARE_SAVED, at(position) + " was acknowledged, but never read");
                }
            } else if (allHaveEnded && inDoubt.merge(Slots.content(slot), -1, Integer::sum) < 0) {
                verdict.broken(
                        Promise.NOTHING_IS_DOUBLED_OR_INVENTED,
                        at(position) + " holds a write that is elsewhere in the log too, or was never sent");
            }
        });
    }

    private void compare(@Nullable Sent earlier, @Nullable Sent later) {
        if (earlier == null || later == null || earlier.position == Sent.UNACKED || later.position == Sent.UNACKED) {
            return;
        }
        if (later.position < earlier.position + earlier.count()) {
            verdict.broken(
                    Promise.PRODUCER_ORDER_HOLDS,
                    at(later.position) + " overtook its producer's earlier write at " + earlier.position);
        }
        earlier.next = null;
        later.previous = null;
    }

    private void meet(long position, int side, long fingerprint) {
        long before = slots.offer(position, side, fingerprint);
        if ((Slots.state(before) & side) != 0) {
            verdict.broken(Promise.ACKNOWLEDGED_WRITES_ARE_SAVED, at(position) + " was given to two writes");
        } else if (Slots.state(before) != Slots.EMPTY && !Slots.matches(before, fingerprint)) {
            String what = Slots.content(before) == Slots.content(fingerprint) ? "timestamp" : "write";
            verdict.broken(
                    Promise.ACKNOWLEDGED_WRITES_ARE_SAVED,
                    at(position) + " holds another " + what + " than was acknowledged");
        }
    }

    private String at(long position) {
        return "position " + position + " of shard " + shard;
    }
}
