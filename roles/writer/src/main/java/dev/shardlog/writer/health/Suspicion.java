package dev.shardlog.writer.health;

import dev.shardlog.runtime.Loop;
import java.time.Duration;

/** What probes have shown of a backend since its shards were told to leave it. */
final class Suspicion {
    /** So many probes that are in time make up for one that is not. */
    private static final int SLOW_WEIGHT = 3;

    private static final int MOST_DOUBT = 4 * SLOW_WEIGHT;

    private final Loop loop;
    private final boolean mayBeHiccup;
    private final long sinceNs;
    private long inTimeNs;
    private int doubt = 2 * SLOW_WEIGHT;

    /** @param mayBeHiccup whether knocks were late too, so that a node may only have been short of CPU */
    Suspicion(Loop loop, boolean mayBeHiccup) {
        this.loop = loop;
        this.mayBeHiccup = mayBeHiccup;
        this.sinceNs = loop.awakeNs();
        this.inTimeNs = sinceNs;
    }

    /**
     * Notes an answered probe, and returns whether the probation goes on. One that comes near the limit passes unless
     * several have lately been over it, since half the probes of a brownout can be in time.
     */
    boolean passes(Duration took, Duration limit) {
        if (took.compareTo(limit) >= 0) {
            doubt = Math.min(MOST_DOUBT, doubt + SLOW_WEIGHT);
            return false;
        }
        inTimeNs = loop.awakeNs();
        doubt = Math.max(0, doubt - 1);
        return doubt <= SLOW_WEIGHT || took.compareTo(limit.dividedBy(2)) <= 0;
    }

    /** Whether no hiccup explains the verdict, or no probe has been in time for so long. */
    boolean isConfirmed(Duration patience, Jitter jitter) {
        return !mayBeHiccup
                || loop.hasBeenAwake(inTimeNs, patience)
                || (loop.hasBeenAwake(sinceNs, patience) && !jitter.wasLateSince(sinceNs - patience.toNanos()));
    }
}
