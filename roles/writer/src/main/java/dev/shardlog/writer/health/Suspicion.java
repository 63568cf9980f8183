package dev.shardlog.writer.health;

import dev.shardlog.cluster.Traffic;
import dev.shardlog.runtime.Loop;
import java.time.Duration;

/** What probes have shown of a backend since its shards were told to leave it. */
final class Suspicion {
    /** So many probes that are in time make up for one that is not. */
    private static final int SLOW_WEIGHT = 3;

    private static final int MOST_DOUBT = 4 * SLOW_WEIGHT;

    private final Loop loop;
    private final long sinceNs;
    private final Duration leftAt;
    private long answeredNs;
    /** The same, by the clock that goes on in a pause. */
    private long heardNs;
    /** The wait of the latest probe, or else of the shards. Zero if that probe passed. */
    private Duration failedWait;

    private int doubt = 2 * SLOW_WEIGHT;

    /**
     * @param leftAt the wait at which the shards leave
     * @param silence for how long the backend counts as silent already
     */
    Suspicion(Loop loop, Duration leftAt, Duration silence) {
        this.loop = loop;
        this.sinceNs = loop.awakeNs();
        this.leftAt = leftAt;
        this.answeredNs = sinceNs - silence.toNanos();
        this.heardNs = loop.nowNs() - silence.toNanos();
        this.failedWait = leftAt;
    }

    /**
     * Notes an answered probe, and returns whether the probation goes on. One that comes near the limit passes unless
     * several have lately been over it, since half the probes of a brownout can be in time.
     */
    boolean passes(Duration took, Duration limit) {
        boolean isInTime = took.compareTo(limit) < 0;
        doubt = isInTime ? Math.max(0, doubt - 1) : Math.min(MOST_DOUBT, doubt + SLOW_WEIGHT);
        boolean passes = isInTime && (doubt <= SLOW_WEIGHT || took.compareTo(limit.dividedBy(2)) <= 0);
        answered();
        failedWait = passes ? Duration.ZERO : took;
        return passes;
    }

    /** Notes an answer, to a probe or to a shard that is still there. */
    void answered() {
        answeredNs = loop.awakeNs();
        heardNs = loop.nowNs();
    }

    boolean wasLastHeardBefore(Duration ago) {
        return loop.hasElapsed(heardNs, ago);
    }

    boolean hasLasted(Duration period) {
        return loop.hasBeenAwake(sinceNs, period);
    }

    /** For how long nothing has been answered. */
    Duration silence() {
        return Duration.ofNanos(loop.awakeNs() - answeredNs);
    }

    /** The wait that speaks against the backend now, or zero. The one that shards left for does so for a whole period. */
    Duration failedWait() {
        return failedWait.isZero() && !hasLasted(Traffic.PERIOD) ? leftAt : failedWait;
    }
}
