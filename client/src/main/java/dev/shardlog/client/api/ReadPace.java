package dev.shardlog.client.api;

import java.time.Duration;

/**
 * How long a client's reads usually take, and whether a slow or refused one may go to a second node. A node that has just started answers,
 * but late. Any thread may call.
 */
final class ReadPace {
    private static final long LEAST_SLOW_NS = Duration.ofMillis(100).toNanos();
    private static final int SLOW_TIMES = 8;

    /** About how many recent reads the usual time covers. */
    private static final int MEMORY = 64;

    /** Some searches are slow wherever they go, so after a burst only one read in this many is repeated. */
    private static final int READS_PER_HEDGE = 20;

    private static final int READS_PER_VAIN_RETRY = 500;
    private static final int MOST_RETRY_CREDIT = 256 * READS_PER_VAIN_RETRY;

    private static final int BURST = 32;

    private long usualNs;

    /** Earned by reads that ended, so a client's first reads are never repeated for being slow. */
    private int credit;

    /** Spent by reads that a second node refused too. If the whole cluster is overloaded, asking again only adds to that. */
    private int retryCredit = MOST_RETRY_CREDIT;

    synchronized void ended(long tookNs) {
        usualNs += (tookNs - usualNs) / MEMORY;
        credit = Math.min(credit + 1, BURST * READS_PER_HEDGE);
        retryCredit = Math.min(retryCredit + 1, MOST_RETRY_CREDIT);
    }

    /** Pays for asking another node after a refusal, if it allows that. */
    synchronized boolean allowsRetry() {
        boolean allowed = retryCredit >= READS_PER_VAIN_RETRY;
        retryCredit -= allowed ? READS_PER_VAIN_RETRY : 0;
        return allowed;
    }

    /** Pays it back, with enough for retries to grow again where nearly all help. */
    synchronized void retryHelped() {
        retryCredit = Math.min(retryCredit + READS_PER_VAIN_RETRY * 5 / 4, MOST_RETRY_CREDIT);
    }

    /** Pays for the hedge, if it allows one. */
    synchronized boolean allowsHedge(long waitedNs) {
        boolean allowed = waitedNs > Math.max(LEAST_SLOW_NS, SLOW_TIMES * usualNs) && credit >= READS_PER_HEDGE;
        credit -= allowed ? READS_PER_HEDGE : 0;
        return allowed;
    }
}
