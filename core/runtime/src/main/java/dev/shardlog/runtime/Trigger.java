package dev.shardlog.runtime;

import java.time.Duration;
import org.jspecify.annotations.Nullable;

/** Runs a task once on the loop, however often it is asked for before then. This is how batches form. */
public final class Trigger {
    private final Loop loop;
    private final long minGapNs;
    private final Runnable task;
    private int requests;
    private int servedLast;
    private long earliestNs;
    private Loop.@Nullable Timer delayed;

    /** Runs are at least {@code minGap} apart, so a lone request is served at once and a stream is batched. */
    public Trigger(Loop loop, Duration minGap, Runnable task) {
        this.loop = loop;
        this.minGapNs = minGap.toNanos();
        this.task = task;
        this.earliestNs = loop.nowNs();
    }

    public void request() {
        requestAfter(Duration.ZERO);
    }

    /** A run that is not asked for yet comes no sooner than this. */
    public void requestAfter(Duration delay) {
        if (requests++ > 0) {
            return;
        }
        long waitNs = Math.max(earliestNs - loop.nowNs(), delay.toNanos());
        if (waitNs > 0) {
            delayed = loop.schedule(Duration.ofNanos(waitNs), this::run);
        } else {
            loop.execute(this::run);
        }
    }

    /** Lets the next run go without waiting for the gap. */
    public void hurry() {
        earliestNs = loop.nowNs();
        if (delayed != null) {
            delayed.cancel();
            delayed = null;
            loop.execute(this::run);
        }
    }

    /** Hurries if the last run served a single request. A caller that waits for each answer gains nothing from the gap. */
    public void hurryIfLone() {
        if (servedLast == 1) {
            hurry();
        }
    }

    /** Called from the task, makes the gap before the next run this long instead. */
    public void restFor(Duration gap) {
        earliestNs = loop.nowNs() + gap.toNanos();
    }

    private void run() {
        delayed = null;
        servedLast = requests;
        requests = 0;
        earliestNs = loop.nowNs() + minGapNs;
        task.run();
    }
}
