package dev.shardlog.metadata;

import dev.shardlog.cluster.BackendSpec;
import dev.shardlog.cluster.Member;
import dev.shardlog.cluster.Role;
import dev.shardlog.cluster.status.DryAppend;
import dev.shardlog.cluster.status.Preflight;
import dev.shardlog.runtime.Loop;
import dev.shardlog.runtime.Network;
import dev.shardlog.runtime.Request;
import dev.shardlog.runtime.Timings;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.TimeUnit;

/**
 * Has writers try an append when the leader needs to know whose fault a stuck shard is. Their own traffic would not do: a
 * writer may have none, and its figures may be from before an outage.
 */
final class AppendTries {
    enum Outcome {
        PASSED,
        FAILED,
        UNKNOWN
    }

    private record Link(String writer, String backend, boolean dry) {}

    private static final class Tries {
        final long firstWantedNs;
        long wantedNs;
        long endedNs;
        boolean underWay;
        long failedNs;
        Outcome outcome = Outcome.UNKNOWN;

        Tries(long nowNs, Duration calm) {
            firstWantedNs = nowNs;
            endedNs = nowNs - calm.toNanos();
            failedNs = endedNs;
        }
    }

    private final Loop loop;
    private final Network network;
    private final Timings timings;
    private final Map<Link, Tries> links = new HashMap<>();

    AppendTries(Loop loop, Network network) {
        this.loop = loop;
        this.network = network;
        this.timings = loop.timings();
    }

    /**
     * How the last try ended. A pass counts only while it is fresh. It begins tries, so that a later call may tell.
     *
     * @param dry whether it is a {@link DryAppend}, which says nothing of a bucket
     */
    Outcome of(Member writer, BackendSpec backend, boolean dry) {
        Link link = new Link(writer.name(), backend.name(), dry);
        Tries tries = links.get(link);
        if (tries == null || loop.hasElapsed(tries.wantedNs, timings.linkSilence())) {
            tries = new Tries(loop.nowNs(), timings.settling());
            links.put(link, tries);
        }
        tries.wantedNs = loop.nowNs();
        long gapNs = Math.clamp(
                (loop.nowNs() - tries.firstWantedNs) / 4,
                timings.knockGap().toNanos(),
                timings.settling().toNanos());
        if (!tries.underWay && loop.hasElapsed(tries.endedNs, Duration.ofNanos(gapNs))) {
            begin(tries, writer, backend, dry);
        }
        // After an outage, writers get through one by one, so being first proves nothing.
        boolean counts = !loop.hasElapsed(tries.endedNs, timings.linkSilence())
                && loop.hasElapsed(tries.failedNs, timings.settling());
        return tries.outcome == Outcome.PASSED && !counts ? Outcome.UNKNOWN : tries.outcome;
    }

    private void begin(Tries tries, Member writer, BackendSpec backend, boolean dry) {
        Duration limit = timings.backendSilence();
        int millis = (int) limit.toMillis();
        Request<Preflight.Passed> trial =
                dry ? new DryAppend(backend.name(), millis) : new Preflight(backend.name(), millis);
        tries.underWay = true;
        loop.when(
                network.call(writer.address(), trial, limit.multipliedBy(2)),
                passed -> end(tries, dry || proves(passed, tries, backend) ? Outcome.PASSED : Outcome.UNKNOWN),
                failure -> end(tries, Outcome.FAILED));
    }

    /**
     * In a brownout a takeover costs more than the wait, so a slow append counts only once the shard has waited for long. An
     * append that stores nothing waits for a broker's disk, but not for a bucket.
     */
    private boolean proves(Preflight.Passed passed, Tries tries, BackendSpec backend) {
        long limitNs = Math.max(timings.slowAppend().toNanos(), loop.nowNs() - tries.firstWantedNs) / 2;
        return passed.appendMicros() == 0
                ? backend.servedBy() == Role.BROKER
                : TimeUnit.MICROSECONDS.toNanos(passed.appendMicros()) <= limitNs;
    }

    private void end(Tries tries, Outcome outcome) {
        tries.underWay = false;
        tries.endedNs = loop.nowNs();
        tries.failedNs = outcome == Outcome.FAILED ? tries.endedNs : tries.failedNs;
        tries.outcome = outcome;
    }
}
