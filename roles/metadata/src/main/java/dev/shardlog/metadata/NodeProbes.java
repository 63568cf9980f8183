package dev.shardlog.metadata;

import dev.shardlog.cluster.Member;
import dev.shardlog.cluster.Role;
import dev.shardlog.cluster.status.LinkProbe;
import dev.shardlog.runtime.Loop;
import dev.shardlog.runtime.Network;
import dev.shardlog.runtime.Timings;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;

/**
 * Whether the leader can call each node. A heartbeat shows only that a node can call out, and not that its address is right,
 * or that its certificate names it. Silence counts here only while heartbeats go on, so a node that is paused or starved is
 * left to the {@link FailureDetector} and its patience.
 */
final class NodeProbes {
    /** The first may be only an old connection that broke. */
    private static final int REFUSALS = 2;

    /** Only a writer's silence keeps writes waiting, so the other roles are called this many times less often. */
    private static final int UNHURRIED = 10;

    /** About how many knocks the usual time covers. */
    private static final int MEMORY = 8;

    private static final class Dial {
        final long incarnation;
        long knockedNs;
        boolean knocked;
        boolean waiting;
        boolean everAnswered;
        long unansweredNs;
        long usualNs;
        int refusals;
        boolean everRecovered;
        long recoveredNs;
        String failure = "no answer";

        Dial(long incarnation) {
            this.incarnation = incarnation;
        }
    }

    private final Loop loop;
    private final Timings timings;
    private final Network network;
    private final Map<String, Dial> dials = new HashMap<>();

    NodeProbes(Loop loop, Network network) {
        this.loop = loop;
        this.timings = loop.timings();
        this.network = network;
    }

    /** Call every {@code tick} for each node that is up, and say whether its heartbeats are on time. */
    void watch(Member node, boolean beating, Duration tick) {
        Dial dial = dialOf(node);
        if (dial.waiting && beating) {
            dial.unansweredNs += tick.toNanos();
        }
        if (!dial.knocked || loop.hasElapsed(dial.knockedNs, gap(node, dial))) {
            knock(node, dial, beating);
        }
    }

    /** What an earlier term found is stale. */
    void clear() {
        dials.clear();
    }

    void forget(Member node) {
        dials.remove(node.name());
    }

    /**
     * Whether the node has answered, and nothing since speaks against it. When the leader's own links heal, nodes answer
     * again one by one, so the first does not count until the others have had their time.
     */
    boolean answers(Member node) {
        Dial dial = dialOf(node);
        return dial.everAnswered
                && (!dial.everRecovered || loop.hasElapsed(dial.recoveredNs, timings.linkSilence()))
                && dial.refusals == 0
                && dial.unansweredNs <= timings.overdueHeartbeat().toNanos();
    }

    /** Why the node cannot be called, once that is clear. One that {@code isStarting} is slow to take its first connections. */
    Optional<String> failure(Member node, boolean isStarting) {
        Dial dial = dialOf(node);
        Duration limit = node.role() == Role.WRITER && (dial.everAnswered || !isStarting)
                ? timings.linkSilence()
                : timings.patientSilence();
        return dial.refusals >= REFUSALS || dial.unansweredNs >= limit.toNanos()
                ? Optional.of(dial.failure)
                : Optional.empty();
    }

    /** What the node's last knocks took on average. */
    long usualNs(String node) {
        Dial dial = dials.get(node);
        return dial == null ? 0 : dial.usualNs;
    }

    boolean wasEverAnswered(Member node) {
        return dialOf(node).everAnswered;
    }

    private Duration gap(Member node, Dial dial) {
        return timings.knockGap().multipliedBy(node.role() == Role.WRITER || dial.waiting ? 1 : UNHURRIED);
    }

    private Dial dialOf(Member node) {
        Dial dial = dials.get(node.name());
        if (dial == null || dial.incarnation != node.incarnation()) {
            dial = new Dial(node.incarnation());
            dials.put(node.name(), dial);
        }
        return dial;
    }

    private void knock(Member node, Dial dial, boolean beating) {
        long startNs = loop.nowNs();
        dial.knocked = true;
        dial.knockedNs = startNs;
        dial.waiting = true;
        loop.when(
                LinkProbe.at(network, node.address(), timings.metadataCall()),
                done -> answered(dial, startNs),
                failure -> {
                    if (startNs == dial.knockedNs && beating) {
                        dial.refusals++;
                        dial.failure = failure.getMessage();
                    }
                });
    }

    private void answered(Dial dial, long startNs) {
        long tookNs = Math.min(loop.nowNs() - startNs, timings.linkSilence().toNanos());
        dial.usualNs += (tookNs - dial.usualNs) / MEMORY;
        if (dial.refusals >= REFUSALS
                || dial.unansweredNs >= timings.linkSilence().toNanos()) {
            dial.everRecovered = true;
            dial.recoveredNs = loop.nowNs();
        }
        dial.everAnswered = true;
        dial.waiting = false;
        dial.unansweredNs = 0;
        dial.refusals = 0;
        dial.failure = "no answer";
    }
}
