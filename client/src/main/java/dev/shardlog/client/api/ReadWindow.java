package dev.shardlog.client.api;

import dev.shardlog.runtime.Failure;
import java.time.Duration;

/**
 * How many reads of one kind a client may have under way. There is no limit until the cluster refuses some for want of time. The
 * client then refuses most of the excess itself, since a refusal that travels costs both ends a good part of what an answer does.
 * Any thread may call. See journal/bugs/hang-2010.md.
 */
final class ReadWindow {
    /** A client with no more under way than this gets every verdict from the cluster. */
    private static final int LEAST = 16;

    /** A refusal takes one place and an answer gives this much. So the cluster still refuses a few, and is never left idle. */
    private static final double PER_ANSWER = 0.1;

    /** A refusal takes this share of a large limit. Thousands may have piled up before the first one came. */
    private static final double PER_REFUSAL = 1.0 / 256;

    /** The first limit leaves room for as many again, up to this, so that a stray refusal causes no others. */
    private static final int MOST_ROOM = 128;

    /** After this, the limit ends once half of it is free. If it ended while it held a flood back, the cluster would get all of that at once. */
    private static final long OUTLASTS_REFUSALS_NS = Duration.ofSeconds(10).toNanos();

    private static final long FULL_FOR_NS = Duration.ofMillis(100).toNanos();

    private double limit = Double.POSITIVE_INFINITY;
    private int underWay;
    private long refusedNs;
    private long fullNs;

    ReadWindow(long nowNs) {
        fullNs = nowNs - FULL_FOR_NS;
    }

    static Failure refusal() {
        return new Failure(
                Failure.Kind.OVERLOADED,
                "the cluster has no time for more of this client's reads, so this one was not sent");
    }

    /** If it admits the read, {@link #end} must follow. */
    synchronized boolean admit(long nowNs) {
        if (nowNs - refusedNs > OUTLASTS_REFUSALS_NS && underWay < limit / 2) {
            limit = Double.POSITIVE_INFINITY;
        }
        boolean admitted = underWay < limit;
        underWay += admitted ? 1 : 0;
        fullNs = admitted ? fullNs : nowNs;
        return admitted;
    }

    /** Whether it has just refused a read. Asking a second node for one then only takes the place of another. */
    synchronized boolean isFull(long nowNs) {
        return nowNs - fullNs < FULL_FOR_NS;
    }

    /** @param refused whether every node that was asked had no time for it */
    synchronized void end(boolean refused, long nowNs) {
        if (refused) {
            limit = Math.min(limit, underWay + LEAST + Math.min(underWay, MOST_ROOM));
            limit = Math.max(LEAST, limit - Math.max(1, limit * PER_REFUSAL));
            refusedNs = nowNs;
        } else {
            limit += PER_ANSWER;
        }
        underWay--;
    }
}
