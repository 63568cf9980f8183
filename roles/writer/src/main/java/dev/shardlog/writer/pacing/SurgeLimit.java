package dev.shardlog.writer.pacing;

/**
 * The rate at which one writer lets feeds into one partition, when they send far more than is usual. A price is applied behind
 * all that was logged before it, so the excess must wait in front of the log. The usual load always passes, with a quarter
 * more. The rest passes while the copies apply it promptly. See journal/surges.md.
 *
 * <pre>
 * learning  there is no limit, since it has seen no steady load
 * watching  a token bucket takes the usual load and its bursts
 * limiting  the bucket ran out. The rate follows the copies' delay, until nothing has had to wait for a while
 * </pre>
 *
 * Loads are in bytes, with {@link #WRITE_BYTES} more for each write.
 */
final class SurgeLimit {
    /** A write costs its copies as much as this much text. */
    static final int WRITE_BYTES = 512;

    /** Only seconds with writes count. */
    private static final int LEARNING_SECONDS = 5;

    private static final int LONGEST_STALL_SECONDS = 12;
    private static final double RECENT_S = 1;
    private static final double USUAL_FADES_S = 10;
    private static final double LONGEST_SILENCE_S = 30;

    /** A heavy load that falls to this share has ended, or its senders gather a backlog, which is no surge. */
    private static final double STALLED_SHARE = 0.5;

    private static final double HEAVY_RATE = 1 << 20;

    /** A partition with so much usual load needs all its speed to work off a backlog, and a short delay costs some of that. */
    private static final double BUSY_RATE = 8 << 20;

    /** So its feeds may pass a new limit by this much of the usual load. Only what goes on after that is a flood. */
    private static final double BUSY_CREDIT_S = 8;

    /** These three are in terms of the usual load. */
    private static final double FIRST_FACTOR = 1.5;

    private static final double LEAST_FACTOR = 1.25;
    private static final double USUAL_BURST_S = 2;

    /** These three are for a whole partition, on top of its usual load. The burst is about 15 ms of applying. */
    private static final double FREE_BURST = 1 << 20;

    private static final double FIRST_RATE = 8 << 20;
    private static final double LEAST_RATE = 2 << 20;

    private static final double LIMITED_BURST_S = 0.01;

    /** The delay that it aims at is this, and twice the usual one. */
    private static final double TARGET_S = 0.025;

    /** With no delay at all, the rate grows by a factor of e in this time. */
    private static final double GROWTH_S = 0.5;

    private static final double DELAY_MEMORY_S = 2;

    /** A delay that lasts this long at about the least rate is not the surge's doing, and counts as usual. That slowly fades. */
    private static final double IN_VAIN_S = 2;

    private static final double DELAY_FADES_S = 30;

    /** A shorter wait only evens out a burst, and does not renew the limit. */
    private static final double NOTABLE_WAIT_S = 0.025;

    private static final double CALM_S = 2;

    /** With no report for this long, the copies have a fault, which slower feeds would not mend. */
    private static final double UNGUIDED_S = 1.2;

    private double share = 1;
    private int secondsToLearn = LEARNING_SECONDS;
    private boolean limiting;
    private double tokens;
    private double credit;
    private double rate;

    /** The share of the rate that is given now. The rate itself moves slowly, and alone it would overshoot. */
    private double throttle = 1;

    private double taken;
    private double takenSinceNeeded;
    private double recentRate;
    private double usualRate;
    private double recentDelayS;
    private double usualDelayS;
    private long refilledNs;
    private long updatedNs;
    private long countedSecondNs;
    private long takenNs;
    private long heardNs;
    private long neededNs;
    private long aboveFloorNs;

    SurgeLimit(long nowNs) {
        refilledNs = nowNs;
        updatedNs = nowNs;
        countedSecondNs = nowNs;
        takenNs = nowNs;
        heardNs = nowNs;
    }

    boolean isLimiting() {
        return limiting;
    }

    /** Whether a feed's entry of any size may be logged now. */
    boolean hasRoom(long nowNs) {
        refill(nowNs);
        return !limiting || tokens > 0 || credit > 0;
    }

    /** Counts what is logged. */
    void take(long load, boolean fromFeed, long nowNs) {
        refill(nowNs);
        taken += (double) load;
        takenSinceNeeded += (double) load;
        takenNs = nowNs;
        if (limiting && fromFeed && tokens <= 0 && credit > 0) {
            credit -= (double) load;
            // The delay that follows is the surge's doing, and takes about this long to work off.
            aboveFloorNs = nowNs + (long) (BUSY_CREDIT_S * 1e9);
            takenSinceNeeded = 0;
            neededNs = nowNs;
        } else if (secondsToLearn == 0 && (fromFeed || !limiting)) {
            tokens -= (double) load;
        }
        if (tokens < 0 && !limiting) {
            limiting = true;
            rate = firstRate();
            credit = usualRate > share * BUSY_RATE ? BUSY_CREDIT_S * usualRate : 0;
            throttle = 1;
            takenSinceNeeded = 0;
            neededNs = nowNs;
            aboveFloorNs = nowNs;
            heardNs = nowNs;
        }
    }

    /** Hears how long an entry has waited for room, whether it got any or not. */
    void waited(long waitNs, long nowNs) {
        if (seconds(waitNs) > NOTABLE_WAIT_S) {
            takenSinceNeeded = 0;
            neededNs = nowNs;
        }
    }

    /**
     * @param delayNs how long the oldest write that a copy has not applied has been in the log
     * @param wanted whether entries are waiting
     */
    void hear(long delayNs, boolean wanted, long nowNs) {
        refill(nowNs);
        double stepS = Math.min(GROWTH_S / 2, seconds(nowNs - heardNs));
        heardNs = nowNs;
        recentDelayS += (seconds(delayNs) - recentDelayS) * (1 - fade(stepS, DELAY_MEMORY_S));
        if (!limiting) {
            usualDelayS = recentDelayS;
            return;
        }
        double slack = Math.max(-1, 1 - seconds(delayNs) / (TARGET_S + 2 * usualDelayS));
        throttle = Math.min(1, 1 + slack);
        if (wanted || slack < 0) {
            rate = Math.max(leastRate(), rate * StrictMath.exp(slack * stepS / GROWTH_S));
        }
        usualDelayS *= fade(stepS, DELAY_FADES_S);
        if (rate > leastRate() + share * LEAST_RATE) {
            aboveFloorNs = Math.max(aboveFloorNs, nowNs);
        } else if (seconds(nowNs - aboveFloorNs) > IN_VAIN_S) {
            usualDelayS = recentDelayS;
            aboveFloorNs = nowNs;
        }
    }

    /**
     * Call it a few times a second.
     *
     * @param ownedShare this writer's share of the partition's shards
     */
    void update(double ownedShare, long nowNs) {
        double stepS = seconds(Math.max(1, nowNs - updatedNs));
        updatedNs = nowNs;
        // A flood must not become usual while it empties the bucket.
        double mostLearnt = limiting || secondsToLearn > 0 ? Double.MAX_VALUE : firstRate();
        recentRate += (Math.min(mostLearnt, taken / stepS) - recentRate) * (1 - fade(stepS, RECENT_S));
        if (taken > 0 && seconds(nowNs - countedSecondNs) >= 1) {
            secondsToLearn = Math.max(0, secondsToLearn - 1);
            countedSecondNs = nowNs;
        }
        taken = 0;
        boolean unguided = limiting && seconds(takenNs - heardNs) > UNGUIDED_S;
        boolean ends = unguided || (limiting && seconds(nowNs - neededNs) > CALM_S);
        limiting &= !ends;
        if (ends) {
            recentRate = takenSinceNeeded / CALM_S;
        }
        if (limiting) {
            usualRate *= ownedShare / share;
        } else if (recentRate < STALLED_SHARE * usualRate && usualRate > share * HEAVY_RATE) {
            learnAnew(LONGEST_STALL_SECONDS);
        } else if (unguided || ownedShare > share || seconds(nowNs - takenNs) > LONGEST_SILENCE_S) {
            learnAnew(LEARNING_SECONDS);
        } else {
            usualRate = Math.max(recentRate, usualRate * fade(stepS, USUAL_FADES_S));
        }
        share = ownedShare;
        if (ends || secondsToLearn > 0) {
            tokens = burst();
        }
    }

    private void learnAnew(int seconds) {
        secondsToLearn = Math.max(secondsToLearn, seconds);
        recentRate = 0;
        usualRate = 0;
    }

    private void refill(long nowNs) {
        double perSecond = limiting ? Math.max(leastRate(), throttle * rate) : firstRate();
        tokens = Math.min(burst(), tokens + perSecond * seconds(nowNs - refilledNs));
        refilledNs = nowNs;
    }

    private double burst() {
        return limiting ? rate * LIMITED_BURST_S : usualRate * USUAL_BURST_S + share * FREE_BURST;
    }

    private double firstRate() {
        return FIRST_FACTOR * usualRate + share * FIRST_RATE;
    }

    private double leastRate() {
        return LEAST_FACTOR * usualRate + share * LEAST_RATE;
    }

    private static double fade(double elapsedS, double memoryS) {
        return StrictMath.exp(-elapsedS / memoryS);
    }

    private static double seconds(long ns) {
        return (double) ns / 1e9;
    }
}
