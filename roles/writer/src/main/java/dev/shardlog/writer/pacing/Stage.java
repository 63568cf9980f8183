package dev.shardlog.writer.pacing;

/** One stage of one copy, such as applying: how fast it goes through one writer's writes, and how many of them wait for it. */
final class Stage {
    /**
     * All times are in seconds.
     *
     * @param responseS about how far back its speed is measured, and in what time an excess of backlog is worked off
     * @param aimS the backlog that a flood may keep, as the time that the stage needs for it
     * @param longAimS the same while that cannot be reached, as where every write is slow, however few there are
     * @param proofS for how long a backlog must have been too large, since the speed is known only once there has been one
     */
    record Kind(double responseS, double aimS, double longAimS, double proofS) {}

    /** Gets and changes of numbers wait for it. */
    static final Kind APPLYING = new Kind(0.5, 0.75, 1.5, 0.1);

    /** It moves by whole segments. Its aim is well under the lag at which a copy leaves searches to others. */
    static final Kind INDEXING = new Kind(2, 1.5, 1.5, 1.5);

    /** A burst may leave this much work. */
    private static final double TOLERATED_S = 2.5;

    private static final double LEAST_TOLERATED_WRITES = 200;

    /** A stage that is mostly idle could go faster, but how much is a guess. */
    private static final double LEAST_BUSY_SHARE = 0.1;

    /** A halt of a second must not make a small backlog look like a long one. */
    private static final double LONG_MEMORY_S = 3;

    /** Figures that differ by less than this count as equal. */
    private static final double NEAR_TIMES = 1.05;

    /** A backlog beyond its aim falls within this time, if it is the feeds that keep it long. */
    private static final double FALLS_WITHIN_S = 0.75;

    /** By how much a long aim shrinks in each second, to find out whether it is still needed. It stays while the speed rises. */
    private static final double AIM_SHRINKS = 0.05;

    /** Writes for each second of being busy, from sums that fade. */
    private static final class Speed {
        double writes;
        double busyS;
        double elapsedS;

        void add(long done, double busyShare, double stepS, double memoryS) {
            // The wait for the very first write says nothing of the speed.
            double kept = writes == 0 ? 0 : StrictMath.exp(-stepS / memoryS);
            writes = writes * kept + (double) done;
            busyS = busyS * kept + busyShare * stepS;
            elapsedS = elapsedS * kept + stepS;
        }

        double perSecond() {
            return writes == 0 ? 0 : writes / Math.max(busyS, LEAST_BUSY_SHARE * elapsedS);
        }
    }

    private final Kind kind;
    private final Speed recent = new Speed();
    private final Speed lasting = new Speed();
    private long backlog;
    private double swampedS;
    private double aimS;

    /** For how long the backlog has been beyond its aim without falling, and how much work it was at first. */
    private double stuckS;

    private double stuckAtS;

    Stage(Kind kind) {
        this.kind = kind;
        this.aimS = kind.aimS();
    }

    /**
     * @param counts whether slower feeds would shorten this backlog
     * @param limited whether feeds are. If not, time with nothing to do is a lull, which says nothing of its speed
     */
    void update(long done, long waiting, double busyShare, boolean counts, boolean limited, double stepS) {
        boolean wasSwamped = room() < 0;
        if (limited || done + backlog + waiting > 0) {
            recent.add(done, busyShare, stepS, kind.responseS());
            lasting.add(done, busyShare, stepS, LONG_MEMORY_S);
        }
        backlog = waiting;
        swampedS = wasSwamped && counts && room() < 0 ? swampedS + stepS : 0;
        adaptAim(stepS);
    }

    private void adaptAim(double stepS) {
        double delayS = backlog == 0 ? 0 : (double) backlog / speed();
        boolean stuck = delayS > NEAR_TIMES * aimS && NEAR_TIMES * delayS > stuckAtS;
        stuckS = stuck ? stuckS + stepS : 0;
        stuckAtS = stuck ? stuckAtS : delayS;
        if (stuckS > FALLS_WITHIN_S) {
            aimS = kind.longAimS();
        } else if (speed() < NEAR_TIMES * usualSpeed()) {
            aimS = Math.max(kind.aimS(), aimS - AIM_SHRINKS * stepS);
        }
    }

    /** Until feeds are limited, a backlog has no reason to fall. */
    void beginLimit() {
        aimS = kind.aimS();
        stuckAtS = Double.POSITIVE_INFINITY;
    }

    double speed() {
        return recent.perSecond();
    }

    double usualSpeed() {
        return lasting.perSecond();
    }

    double bestSpeed() {
        return Math.max(speed(), usualSpeed());
    }

    long backlog() {
        return backlog;
    }

    /** How many more writes would still be a burst. */
    double room() {
        return Math.max(LEAST_TOLERATED_WRITES, TOLERATED_S * bestSpeed()) - (double) backlog;
    }

    boolean isFlooded() {
        return swampedS >= kind.proofS();
    }

    boolean isWithinAim(double mostAimWrites) {
        return (double) backlog <= aim(mostAimWrites);
    }

    private double aim(double mostWrites) {
        return Math.min(aimS * speed(), mostWrites);
    }

    /** The writes a second that bring the backlog to its aim. While a large one drains it is half the speed, so no feed stands still. */
    double rate(double mostAimWrites) {
        return Math.clamp(
                speed() + (aim(mostAimWrites) - (double) backlog) / kind.responseS(), speed() / 2, speed() * 3 / 2);
    }
}
