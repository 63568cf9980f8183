package dev.shardlog.indexer.search;

import dev.shardlog.query.messages.Load;
import dev.shardlog.query.messages.StandingQueue;
import dev.shardlog.runtime.Loop;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Collection;
import java.util.Deque;

/** The searches of one token on one indexer, and what they have cost. */
final class SearchQueue {
    /** Searches that are quicker than this hold up nobody, however much quicker the others are. */
    private static final long COSTLY_NS = Duration.ofMillis(10).toNanos();

    private static final int COSTLY_TIMES = 4;

    /** About how many recent searches the mean cost covers. */
    private static final int MEMORY = 32;

    /** Where searches are slow, a queue of this many for each worker is no overload. */
    private static final int HEALTHY_PER_WORKER = 3;

    private static final double LONGEST_HEALTHY_NS = Duration.ofMillis(500).toNanos();

    /** Searches that come this many times as fast as it has lately served them are a surge. */
    private static final double SURGE_TIMES = 1.5;

    /** The share of that rate which is remembered a second later. */
    private static final double USUAL_KEPT = 0.95;

    /** Even the usual searches come in bursts of so many nanoseconds' worth. */
    private static final long BURST_NS = Duration.ofMillis(100).toNanos();

    /** Once a search has waited this long, those behind it are in danger of being dropped. */
    private static final Duration LONGEST_PASSING_WAIT = Duration.ofMillis(1100);

    final Deque<SearchTask<?>> waiting = new ArrayDeque<>();

    /** The time of workers that it has had. The queue with the least goes next. */
    double servedNs;

    int running;

    /** Whether it must keep out of the others' way. */
    boolean costly;

    private final Loop loop;
    private final StandingQueue overload;
    private double meanNs;
    private int measured;

    /** The searches that have begun lately. */
    private double recent;

    /** The highest rate that it has lately served without a backlog. */
    private double usualPerS;

    private long arrivedNs;

    /** The longest time between two searches, since the last fading and in the period before. A pause sends those of its time at once. */
    private long gapNs;

    private long earlierGapNs;

    SearchQueue(Loop loop) {
        this.loop = loop;
        this.overload = new StandingQueue(loop);
        this.arrivedNs = loop.nowNs();
    }

    void add(SearchTask<?> search) {
        gapNs = Math.max(gapNs, search.sinceNs - arrivedNs);
        arrivedNs = search.sinceNs;
        waiting.addLast(search);
    }

    /** Whether its backlog comes from a pause or a slow spell, and not from more searches, and has yet made none late. */
    boolean mayPass() {
        long waitedNs = waiting.isEmpty() ? 0 : loop.nowNs() - waiting.getFirst().sinceNs;
        double cameInS = (double) (waitedNs + Math.max(gapNs, earlierGapNs) + BURST_NS) / 1e9;
        return !overload.hasLatelyStood()
                && waitedNs < LONGEST_PASSING_WAIT.toNanos()
                && waiting.size() < SURGE_TIMES * usualPerS * cameInS;
    }

    /** Charges the mean at once, or a queue of slow searches would take every worker before it paid for one. */
    double begin() {
        running++;
        recent++;
        servedNs += meanNs;
        return meanNs;
    }

    void settle(double chargedNs, long tookNs) {
        servedNs += tookNs - chargedNs;
        measured = Math.min(measured + 1, MEMORY);
        // One stall must not make a short queue look like an overload.
        double sampleNs =
                measured == 1 ? (double) tookNs : Math.min((double) tookNs, COSTLY_TIMES * meanNs + COSTLY_NS);
        meanNs += (sampleNs - meanNs) / measured;
    }

    /** @param cold whether a backlog says nothing about an overload yet */
    Load load(boolean cold) {
        return cold ? new Load((float) backlog(), false) : overload.update(backlog(), mayPass());
    }

    private double backlog() {
        return waitNs()
                / Math.clamp(
                        HEALTHY_PER_WORKER * meanNs, (double) StandingQueue.HEALTHY_WAIT.toNanos(), LONGEST_HEALTHY_NS);
    }

    /** How long a new search would wait, at the present pace. */
    double waitNs() {
        return waiting.size() * meanNs / Math.max(1, running);
    }

    boolean isIdle() {
        return running == 0 && waiting.isEmpty();
    }

    /** Call it each second. Halves the count of recent searches, and returns whether there is nothing left to remember. */
    boolean fade() {
        recent /= 2;
        usualPerS = Math.max(USUAL_KEPT * usualPerS, backlog() > 1 || overload.hasLatelyStood() ? 0 : recent);
        earlierGapNs = gapNs;
        gapNs = 0;
        return isIdle() && recent < 0.01;
    }

    /**
     * It is costly if other tokens send much cheaper searches, or none of its own has ended yet. A stray search does not
     * count: the others must send a quarter as many at least.
     */
    void compareWith(Collection<SearchQueue> all) {
        double cheaper = 0;
        for (SearchQueue other : all) {
            boolean isCheaper = other.measured > 0 && (measured == 0 || meanNs > COSTLY_TIMES * other.meanNs);
            cheaper += isCheaper ? other.recent : 0;
        }
        costly = (measured == 0 || meanNs > COSTLY_NS) && cheaper > Math.max(1, recent / 4);
    }
}
