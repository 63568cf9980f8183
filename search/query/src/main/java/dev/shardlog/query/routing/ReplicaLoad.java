package dev.shardlog.query.routing;

import dev.shardlog.query.messages.Load;
import dev.shardlog.query.messages.StandingQueue;
import dev.shardlog.runtime.Failure;
import dev.shardlog.runtime.Loop;
import java.time.Duration;

/** What one gateway has lately seen of one replica. Old news fades, so a replica that is avoided is tried again. */
final class ReplicaLoad {
    private static final double BACKLOG_FADES_NS = Duration.ofMillis(150).toNanos();
    private static final float MOST_BACKLOG = 8;
    private static final long OVERLOAD_LASTS_NS = Duration.ofSeconds(3).toNanos();

    private static final Duration RECENT = Duration.ofMillis(250);
    private static final double LATENCY_FADES_NS = Duration.ofSeconds(3).toNanos();

    /** About how many recent answers the latency covers. */
    private static final int MEMORY = 4;

    private final Loop loop;
    private Load reported = Load.IDLE;
    private long reportedNs;
    private double latencyNs;
    private long answeredNs;
    private int unanswered;
    private long lastAskedNs;

    /** The later of its last answer, and the first request after it had none. */
    private long heardNs;

    ReplicaLoad(Loop loop) {
        this.loop = loop;
        this.reportedNs = loop.nowNs();
        this.answeredNs = reportedNs;
    }

    void asked() {
        lastAskedNs = loop.nowNs();
        if (unanswered++ == 0) {
            heardNs = loop.nowNs();
        }
    }

    void failed(Failure failure) {
        unanswered--;
        heardNs = loop.nowNs();
        if (Load.isRefusal(failure)) {
            report(new Load(MOST_BACKLOG, true, false));
        } else if (Load.isColdDrop(failure)) {
            report(new Load(MOST_BACKLOG, false, true));
        }
    }

    void answered(long askedNs) {
        long nowNs = loop.nowNs();
        double before = latencyNs(nowNs);
        unanswered--;
        latencyNs = before + (nowNs - askedNs - before) / MEMORY;
        answeredNs = nowNs;
        heardNs = nowNs;
    }

    void report(Load load) {
        reported = new Load(Math.min(load.backlog(), MOST_BACKLOG), load.standing(), load.cold());
        reportedNs = loop.nowNs();
    }

    double backlog(long nowNs) {
        return Math.max(0, reported.backlog() - (nowNs - reportedNs) / BACKLOG_FADES_NS);
    }

    /** Whether it has lately said that it is behind only for being cold. */
    boolean isCold(long nowNs) {
        return reported.cold() && backlog(nowNs) > 1;
    }

    /** As it was reported, if that was an overload. News that has merely faded must not let a flood in. */
    double standingBacklog(long nowNs) {
        return reported.standing() && nowNs - reportedNs < OVERLOAD_LASTS_NS ? reported.backlog() : 0;
    }

    /** Whether news of its backlog may be held up by that backlog. */
    boolean isSilent(long nowNs) {
        return unanswered > 0 && nowNs - heardNs > StandingQueue.HEALTHY_WAIT.toNanos();
    }

    /** Whether a recent request is unanswered. Older ones may have been lost, and say little about the next. */
    boolean isBeingTried() {
        return unanswered > 0 && !loop.hasElapsed(lastAskedNs, RECENT);
    }

    int unanswered() {
        return unanswered;
    }

    /** How long it takes to answer, or has left our requests without any answer. */
    double slownessNs(long nowNs) {
        return Math.max(latencyNs(nowNs), unanswered == 0 ? 0 : (double) (nowNs - heardNs));
    }

    /** A guess at how long one more request would take. */
    double expectedNs(long nowNs) {
        return latencyNs(nowNs) * (1 + unanswered);
    }

    private double latencyNs(long nowNs) {
        return latencyNs / (1 + (nowNs - answeredNs) / LATENCY_FADES_NS);
    }
}
