package dev.shardlog.objectlog;

import java.time.Duration;

/**
 * Whether one service answers this node. It counts ticks rather than time, so that a pause of this node is not blamed
 * on the service, and it forgives slowly, so that shards do not move to and fro.
 */
final class Reachability {
    static final Duration TICK = Duration.ofMillis(150);

    private static final int TICKS_UNTIL_SILENT = 5;
    private static final int PULSES_UNTIL_BACK = 20;

    /** One refusal may be a connection that broke. The next shows that no new one can be made. */
    private static final int REFUSALS_UNTIL_SILENT = 2;

    private int quietTicks;
    private int refusals;
    private int pulsesOwed;
    private boolean stalled;

    boolean isSilent() {
        return pulsesOwed > 0;
    }

    /** Whether it answers and can reach the store. */
    boolean isWell() {
        return !isSilent() && !stalled;
    }

    /** Notes that another probe is being sent, and returns whether too many have gone unanswered. */
    boolean probed() {
        boolean unanswered = quietTicks >= TICKS_UNTIL_SILENT;
        if (unanswered) {
            pulsesOwed = PULSES_UNTIL_BACK;
        } else {
            quietTicks++;
        }
        return unanswered;
    }

    /** Notes that a probe failed before its time was up, and returns whether the service's process must be gone. */
    boolean refused() {
        refusals = Math.min(REFUSALS_UNTIL_SILENT, refusals + 1);
        boolean gone = refusals == REFUSALS_UNTIL_SILENT;
        if (gone) {
            pulsesOwed = PULSES_UNTIL_BACK;
        }
        return gone;
    }

    /** Notes that a call failed, so that a probe should follow. */
    void doubt() {
        quietTicks = Math.max(quietTicks, 1);
    }

    /** Whether a probe is still to be answered, or the service is to be watched until it is well. */
    boolean needsProbing() {
        return quietTicks > 0 || !isWell();
    }

    void heard() {
        quietTicks = 0;
        refusals = 0;
    }

    void heard(ServiceMessages.Pulse pulse) {
        heard();
        stalled = pulse.stalled();
        pulsesOwed = Math.max(0, pulsesOwed - 1);
    }
}
