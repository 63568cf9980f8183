package dev.shardlog.writer.pacing;

/** One stage of one copy, such as applying: how fast it goes through one writer's writes, and how many of them wait for it. */
final class Stage {
    /**
     * All times are in seconds.
     *
     * @param responseS about how far back its speed is measured, and in what time an excess of backlog is worked off
     * @param aimS the backlog that a flood may keep, as the time that the stage needs for it
     * @param proofS for how long a backlog must have been too large, since the speed is known only once there has been one
     */
    record Kind(double responseS, double aimS, double proofS) {}

    /** Gets and changes of numbers wait for it. */
    static final Kind APPLYING = new Kind(0.5, 1.2, 0.1);

    /** It moves by whole segments. Its aim is well under the lag at which a copy leaves searches to others. */
    static final Kind INDEXING = new Kind(2, 1.5, 1.5);

    /** A burst may leave this much work. */
    private static final double TOLERATED_S = 2.5;

    private static final double LEAST_TOLERATED_WRITES = 200;

    /** A stage that is mostly idle could go faster, but how much is a guess. */
    private static final double LEAST_BUSY_SHARE = 0.1;

    /** A halt of a second must not make a small backlog look like a long one. */
    private static final double LONG_MEMORY_S = 3;

    /** Writes for each second of being busy, from sums that fade. */
    private static final class Speed {
        double writes;
        double busyS;
        double elapsedS;

        void add(long done, double busyShare, double stepS, double memoryS) {
            double kept = StrictMath.exp(-stepS / memoryS);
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

    Stage(Kind kind) {
        this.kind = kind;
    }

    /** @param counts whether slower feeds would shorten this backlog */
    void update(long done, long waiting, double busyShare, boolean counts, double stepS) {
        boolean wasSwamped = room() < 0;
        recent.add(done, busyShare, stepS, kind.responseS());
        lasting.add(done, busyShare, stepS, LONG_MEMORY_S);
        backlog = waiting;
        swampedS = wasSwamped && counts && room() < 0 ? swampedS + stepS : 0;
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
        return Math.min(kind.aimS() * speed(), mostWrites);
    }

    /** The writes a second that bring the backlog to its aim. While a large one drains it is half the speed, so no feed stands still. */
    double rate(double mostAimWrites) {
        return Math.clamp(
                speed() + (aim(mostAimWrites) - (double) backlog) / kind.responseS(), speed() / 2, speed() * 3 / 2);
    }
}
