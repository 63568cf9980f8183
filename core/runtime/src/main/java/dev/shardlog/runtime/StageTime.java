package dev.shardlog.runtime;

import java.util.Map;

/** Adds up the time that work spends in one stage of its way. Two reports give the mean between them. */
public final class StageTime {
    /** Ends the name of the figure that has a stage's total time. */
    public static final String MICROS = "_stage_micros";

    /** Ends the name of the figure that says how often it was passed. */
    public static final String PASSES = "_stage_passes";

    private final String name;
    private long totalNs;
    private long passes;

    public StageTime(String name) {
        this.name = name;
    }

    public void add(long tookNs) {
        totalNs += tookNs;
        passes++;
    }

    /** A stage that was never passed adds nothing to a heartbeat. */
    public void report(Map<String, Long> figures) {
        if (passes > 0) {
            figures.put(name + MICROS, totalNs / 1000);
            figures.put(name + PASSES, passes);
        }
    }
}
