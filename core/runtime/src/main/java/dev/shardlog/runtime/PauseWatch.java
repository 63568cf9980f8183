package dev.shardlog.runtime;

import java.time.Duration;

/** Tells whether a node has just stood still for long, so that the reports which it holds or is handed may be from before. */
public final class PauseWatch {
    /** A pause this long counts, and for as long afterwards. */
    private static final Duration LONG = Duration.ofSeconds(3);

    private final Loop loop;
    private long tickedNs;
    private long wokeNs;

    public PauseWatch(Loop loop) {
        this.loop = loop;
        this.tickedNs = loop.nowNs();
        this.wokeNs = tickedNs - LONG.toNanos();
    }

    /** Call it several times a second. */
    public void tick() {
        wokeNs = loop.hasElapsed(tickedNs, LONG) ? loop.nowNs() : wokeNs;
        tickedNs = loop.nowNs();
    }

    /** The report, with its ages marked as lower bounds if it may be that old. */
    public Condition passOn(Condition report) {
        return loop.hasElapsed(tickedNs, LONG) || !loop.hasElapsed(wokeNs, LONG) ? report.withUnsureAges() : report;
    }
}
