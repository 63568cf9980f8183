package dev.shardlog.query.routing;

import dev.shardlog.cluster.ClusterState;
import dev.shardlog.cluster.Member;
import dev.shardlog.cluster.StoppingNodes;
import dev.shardlog.query.messages.Load;
import dev.shardlog.runtime.Failure;
import dev.shardlog.runtime.Loop;
import java.lang.ref.WeakReference;
import java.time.Duration;
import org.jspecify.annotations.Nullable;

/** What one gateway has lately seen of one replica. Old news fades, so a replica that is avoided is tried again. */
final class ReplicaLoad {
    private static final double BACKLOG_FADES_NS = Duration.ofMillis(150).toNanos();
    private static final float MOST_BACKLOG = 8;
    private static final long OVERLOAD_LASTS_NS = Duration.ofSeconds(3).toNanos();

    private static final Duration RECENT = Duration.ofMillis(250);
    private static final double LATENCY_FADES_NS = Duration.ofSeconds(3).toNanos();

    /** About how many recent answers the latency covers. */
    private static final int MEMORY = 4;

    /** What a state of the metadata says of it. */
    record Listing(@Nullable Member member, boolean stopping) {
        boolean isUp() {
            return member != null && member.up();
        }

        String zone() {
            return member == null ? "" : member.zone();
        }
    }

    final String name;
    private final Loop loop;
    private Listing listing = new Listing(null, false);
    private WeakReference<@Nullable ClusterState> listedIn = new WeakReference<>(null);
    private Load reported = Load.IDLE;
    private long reportedNs;
    private double latencyNs;
    private long answeredNs;
    private int unanswered;
    private long lastAskedNs;

    /** The later of its last answer, and the first request after it had none. */
    private long heardNs;

    ReplicaLoad(Loop loop, String name) {
        this.name = name;
        this.loop = loop;
        this.reportedNs = loop.nowNs();
        this.answeredNs = reportedNs;
    }

    /** Each search asks this of every replica, so it is looked up once for each state. */
    Listing listing(ClusterState state) {
        if (!listedIn.refersTo(state)) {
            listedIn = new WeakReference<>(state);
            listing = new Listing(state.members().get(name), StoppingNodes.includes(state, name));
        }
        return listing;
    }

    void asked() {
        lastAskedNs = loop.nowNs();
        if (unanswered++ == 0) {
            heardNs = loop.nowNs();
        }
    }

    void failed(long askedNs, Failure failure) {
        if (Load.isCancelled(failure)) {
            // It would have taken at least as long.
            answered(Math.min(askedNs, loop.nowNs() - (long) latencyNs(loop.nowNs())));
            return;
        }
        unanswered--;
        heardNs = loop.nowNs();
        if (Load.isRefusal(failure)) {
            report(new Load(MOST_BACKLOG, true));
        } else if (Load.isColdDrop(failure)) {
            report(new Load(MOST_BACKLOG, false));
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
        reported = new Load(Math.min(load.backlog(), MOST_BACKLOG), load.standing());
        reportedNs = loop.nowNs();
    }

    double backlog(long nowNs) {
        return Math.max(0, reported.backlog() - (nowNs - reportedNs) / BACKLOG_FADES_NS);
    }

    /** As it was reported, if that was an overload. News that has merely faded must not let a flood in. */
    double standingBacklog(long nowNs) {
        return reported.standing() && nowNs - reportedNs < OVERLOAD_LASTS_NS ? reported.backlog() : 0;
    }

    /** For how long it has left our requests without any answer. */
    long silenceNs(long nowNs) {
        return unanswered == 0 ? 0 : nowNs - heardNs;
    }

    /** Whether a recent request is unanswered. Older ones may have been lost, and say little about the next. */
    boolean isBeingTried() {
        return unanswered > 0 && !loop.hasElapsed(lastAskedNs, RECENT);
    }

    boolean hasAnsweredSince(long sinceNs) {
        return answeredNs > sinceNs;
    }

    /** By its last report, however old. */
    double lastBacklog() {
        return reported.backlog();
    }

    int unanswered() {
        return unanswered;
    }

    /** How long it takes to answer, or has left our requests without any answer. */
    double slownessNs(long nowNs) {
        return Math.max(latencyNs(nowNs), (double) silenceNs(nowNs));
    }

    private double latencyNs(long nowNs) {
        return latencyNs / (1 + (nowNs - answeredNs) / LATENCY_FADES_NS);
    }
}
