package dev.shardlog.writer;

/**
 * Bounds how fast the rate of one writer's writes may rise. A {@link ShardPace} sees a flood only in its backlog, and by then the
 * log would have taken seconds of the replicas' work. See journal/pacing-feeds.md.
 */
final class SlowStart {
    /** What an idle writer takes at once, and then each second. */
    private static final double FIRST_WRITES = 1000;

    private static final double FIRST_WRITES_PER_SECOND = 3000;

    /** On top of that, it takes this many times its recent rate. */
    private static final double HEADROOM = 1.3;

    private static final double RECENT_SECONDS = 1;

    /** What a stall has kept back may follow at once, up to so many seconds of the usual rate. */
    private static final double SAVED_SECONDS = 4;

    private static final double USUAL_SECONDS = 5;

    /** An entry of any size is taken while there is room for one write, and holds up the next for at most this long. */
    private static final double MOST_OWED_SECONDS = 0.1;

    private double room = FIRST_WRITES;
    private double recentPerSecond;
    private double usualPerSecond;
    private long advancedNs;

    void advanceTo(long nowNs) {
        double seconds = (double) (nowNs - advancedNs) / 1e9;
        advancedNs = nowNs;
        double perSecond = FIRST_WRITES_PER_SECOND + HEADROOM * Math.max(recentPerSecond, usualPerSecond);
        recentPerSecond *= StrictMath.exp(-seconds / RECENT_SECONDS);
        usualPerSecond *= StrictMath.exp(-seconds / USUAL_SECONDS);
        room = Math.min(
                Math.max(room, -MOST_OWED_SECONDS * perSecond) + seconds * perSecond,
                FIRST_WRITES + SAVED_SECONDS * usualPerSecond);
    }

    boolean hasRoomFor(long writes) {
        return room >= (double) writes;
    }

    void take(int writes) {
        room -= writes;
        recentPerSecond += writes / RECENT_SECONDS;
        usualPerSecond += writes / USUAL_SECONDS;
    }
}
