package dev.shardlog.client;

import dev.shardlog.client.Submission.Part;
import dev.shardlog.protocol.Entry;
import dev.shardlog.protocol.Write;
import dev.shardlog.runtime.Failure;
import java.util.List;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/**
 * One entry of a queue, and the calls that wait for it. Until it is first sent, later calls join it. So a backlog is held,
 * sent, logged and answered in large pieces, and costs less for each write than a load that keeps up.
 */
final class PendingEntry {
    private static final int JOINED_BYTES = 32 << 10;

    /** It changes only when a shard that has forgotten the producer cannot take this one. */
    long sequence;

    final long queuedNs;
    /** Whether it needs no more sending. An audit keeps it unsettled after its first answer. */
    boolean settled;

    /** The last version of the aliases by which it was refused as stale. */
    long staleAt = -1;

    /** How often its queue has taken it back to send it again. Refusals from earlier rounds are old news. */
    int round;

    /** Why its last attempt failed. */
    @Nullable
    Failure setback;

    private final Part first;
    private Part last;
    private Entry entry;
    private int bytes;
    private boolean open = true;
    private boolean acknowledged;
    /** How many copies have been sent, and not turned away before they had a position. */
    private int copiesAbroad;

    private long position;
    private long timestamp;

    PendingEntry(Part part, long sequence, long queuedNs) {
        this.sequence = sequence;
        this.queuedNs = queuedNs;
        this.first = part;
        this.last = part;
        this.entry = part.takeEntry();
        this.bytes = part.bytes;
    }

    /** Returns whether the part could join. */
    boolean join(Part part) {
        if (!open || bytes + part.bytes > JOINED_BYTES) {
            return false;
        }
        entry = entry.followedBy(part.takeEntry());
        bytes = entry.size();
        last.next = part;
        last = part;
        return true;
    }

    /** What is sent. From now on nothing joins it, since a resend has to be the same. */
    Entry entry() {
        if (open && first.next != null) {
            entry = entry.checksummed();
        }
        open = false;
        return entry;
    }

    int bytes() {
        return bytes;
    }

    /** The number of the last call that it has writes of. */
    long lastCall() {
        return last.submission().number;
    }

    void sent() {
        copiesAbroad++;
    }

    void turnedAway() {
        copiesAbroad--;
    }

    /** Whether a copy that has had no ack may be in the log, or may still get there. */
    boolean mayLand() {
        return !acknowledged && copiesAbroad > 0;
    }

    /** Hands each call its writes. The entry is not sent again. */
    void dissolve(BiConsumer<Part, List<Write>> taker) {
        settled = true;
        List<Write> writes = entry.writes();
        int from = 0;
        for (Part part = first; part != null; part = part.next) {
            taker.accept(part, writes.subList(from, from + part.count));
            from += part.count;
        }
    }

    boolean isAcknowledged() {
        return acknowledged;
    }

    /** The complaint, if it has been acknowledged in another place. */
    @Nullable
    Failure contradiction(long againAt, long againTimestamp) {
        return !acknowledged || (againAt == position && againTimestamp == timestamp)
                ? null
                : Failure.conflict("a resend got position " + againAt + " at " + againTimestamp + " after " + position
                        + " at " + timestamp);
    }

    void acknowledge(long firstPosition, long loggedAt) {
        acknowledged = true;
        position = firstPosition;
        timestamp = loggedAt;
        long next = firstPosition;
        for (Part part = first; part != null; part = part.next) {
            part.acknowledge(next, loggedAt);
            next += part.count;
        }
    }

    void fail(Failure cause) {
        for (Part part = first; part != null; part = part.next) {
            part.fail(cause);
        }
    }
}
