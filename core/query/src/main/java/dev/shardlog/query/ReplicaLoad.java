package dev.shardlog.query;

import dev.shardlog.runtime.Loop;
import java.time.Duration;

/** What one gateway has lately seen of one replica. Old news fades, so a replica that is avoided is tried again. */
final class ReplicaLoad {
    private static final double BACKLOG_FADES_NS = Duration.ofMillis(150).toNanos();
    private static final double MOST_BACKLOG = 8;
    private static final double LATENCY_FADES_NS = Duration.ofMillis(500).toNanos();

    /** About how many recent answers the latency covers. */
    private static final int MEMORY = 8;

    private final Loop loop;
    private Load reported = Load.IDLE;
    private long reportedNs;
    private double latencyNs;
    private long answeredNs;
    private int unanswered;

    ReplicaLoad(Loop loop) {
        this.loop = loop;
        this.reportedNs = loop.nowNs();
        this.answeredNs = reportedNs;
    }

    void asked() {
        unanswered++;
    }

    void failed() {
        unanswered--;
    }

    void answered(long askedNs) {
        long nowNs = loop.nowNs();
        double before = latencyNs(nowNs);
        unanswered--;
        latencyNs = before + (nowNs - askedNs - before) / MEMORY;
        answeredNs = nowNs;
    }

    void report(Load load) {
        reported = load;
        reportedNs = loop.nowNs();
    }

    Load load(long nowNs) {
        double backlog = Math.min(reported.backlog(), MOST_BACKLOG) - (nowNs - reportedNs) / BACKLOG_FADES_NS;
        return backlog <= 0 ? Load.IDLE : new Load((float) backlog, reported.standing());
    }

    int unanswered() {
        return unanswered;
    }

    /** A guess at how long one more request would take. */
    double expectedNs(long nowNs) {
        return latencyNs(nowNs) * (1 + unanswered);
    }

    private double latencyNs(long nowNs) {
        return latencyNs / (1 + (nowNs - answeredNs) / LATENCY_FADES_NS);
    }
}
