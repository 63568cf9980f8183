package dev.shardlog.metadata;

import dev.shardlog.cluster.Member;
import dev.shardlog.cluster.MemberCommand;
import dev.shardlog.cluster.Membership;
import dev.shardlog.cluster.MetadataProtocol.Knock;
import dev.shardlog.cluster.MetadataProtocol.NodeHeartbeat;
import dev.shardlog.loglet.Registry.Liveness;
import dev.shardlog.runtime.Condition;
import dev.shardlog.runtime.Failure;
import dev.shardlog.runtime.Loop;
import dev.shardlog.runtime.Network;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * The leader's judgement of which nodes run. A wrong verdict is safe but moves shards, which adds load and so more
 * silence. It is therefore slower whenever the silence has a likelier cause than death. It is quicker when the
 * node's machine refuses connections to its port, which no load on a running process brings about.
 */
final class FailureDetector {
    private static final Duration TICK = Duration.ofMillis(50);
    private static final long SILENCE_NS = Duration.ofMillis(700).toNanos();
    private static final long PATIENT_SILENCE_NS = Duration.ofMillis(2500).toNanos();

    /** How long nodes get to find a new leader, before their silence starts to count. */
    private static final long NEW_LEADER_NS = Duration.ofMillis(300).toNanos();

    /** How long a node that has just joined, or just come back, gets the longer limit. */
    private static final long SETTLING_NS = Duration.ofSeconds(5).toNanos();

    private static final long KNOCK_AFTER_NS = Membership.HEARTBEAT.toNanos() * 3 / 2;
    private static final Duration KNOCK_TIMEOUT = Duration.ofMillis(500);
    /** The first may be only an old connection that broke. */
    private static final int REFUSALS_OF_THE_DEAD = 2;

    /** What is known of one run of a node. */
    private static final class Watch {
        final long incarnation;
        long upSinceNs;
        long silentSinceNs;

        @Nullable
        Condition heard;

        boolean judging;
        boolean knocking;
        int refusals;
        /** It has outlived its refusals, so they come from something on the way, such as a firewall. */
        boolean walledOff;

        Watch(long incarnation, long nowNs) {
            this.incarnation = incarnation;
            this.upSinceNs = nowNs;
            this.silentSinceNs = nowNs;
        }
    }

    private final Loop loop;
    private final Network network;
    private final Consensus consensus;
    private final Feed feed;
    private final Map<String, Watch> watches = new HashMap<>();
    private int ledTerm;

    FailureDetector(Loop loop, Network network, Consensus consensus, Feed feed) {
        this.loop = loop;
        this.network = network;
        this.consensus = consensus;
        this.feed = feed;
        loop.every(TICK, this::check);
    }

    void heard(NodeHeartbeat beat) {
        noticeNewTerm();
        Member member = feed.state().members().get(beat.name());
        if (member != null && member.incarnation() == beat.incarnation()) {
            Watch watch = watch(member);
            watch.silentSinceNs = loop.awakeNs();
            watch.heard = beat.condition();
            watch.walledOff |= watch.refusals >= REFUSALS_OF_THE_DEAD;
            watch.refusals = 0;
            if (member.liveness() == Liveness.DOWN) {
                judge(member, Liveness.UP);
            }
        }
    }

    /** What the nodes that are up have said to this leader. */
    Map<String, Condition> conditions() {
        noticeNewTerm();
        Map<String, Condition> conditions = new TreeMap<>();
        for (Member member : feed.state().members().values()) {
            Condition heard = watch(member).heard;
            if (member.up() && heard != null) {
                conditions.put(member.name(), heard);
            }
        }
        return conditions;
    }

    /** Followers watch too, so that they know who has only just joined when they come to lead. */
    private void check() {
        noticeNewTerm();
        long nowNs = loop.awakeNs();
        List<Member> up = new ArrayList<>();
        List<Member> quiet = new ArrayList<>();
        for (Member member : feed.state().members().values()) {
            Watch watch = watch(member);
            if (member.up()) {
                up.add(member);
                if (nowNs - watch.silentSinceNs > SILENCE_NS / 2) {
                    quiet.add(member);
                }
            } else {
                watch.upSinceNs = nowNs;
            }
        }
        if (!consensus.leads()) {
            return;
        }
        boolean widespread = quiet.size() > Math.max(2, up.size() / 3) && !isOneWholeZone(quiet, up);
        for (Member member : up) {
            Watch watch = watch(member);
            boolean patient = widespread || nowNs - watch.upSinceNs < SETTLING_NS;
            long silenceNs = nowNs - watch.silentSinceNs;
            if (silenceNs > (patient ? PATIENT_SILENCE_NS : SILENCE_NS)) {
                judge(member, Liveness.DOWN);
            } else if (silenceNs > KNOCK_AFTER_NS && !watch.knocking && !watch.walledOff) {
                knock(member, watch);
            }
        }
    }

    /** Then the likeliest cause is the loss of that zone, and not load or the leader's own network. */
    private static boolean isOneWholeZone(List<Member> quiet, List<Member> up) {
        String zone = quiet.getFirst().zone();
        return quiet.size() < up.size()
                && quiet.equals(
                        up.stream().filter(member -> member.zone().equals(zone)).toList());
    }

    /** A node that is slow, paused or cut off lets the call time out. One that fails it sooner is not listening. */
    private void knock(Member member, Watch watch) {
        long startNs = loop.nowNs();
        long silentSinceNs = watch.silentSinceNs;
        watch.knocking = true;
        loop.when(
                network.call(member.address(), new Knock(), KNOCK_TIMEOUT), done -> watch.knocking = false, failure -> {
                    watch.knocking = false;
                    boolean refused = failure.kind() == Failure.Kind.UNKNOWN
                            && !loop.hasElapsed(startNs, KNOCK_TIMEOUT)
                            && watch.silentSinceNs == silentSinceNs;
                    watch.refusals = refused ? watch.refusals + 1 : 0;
                    if (watch.refusals >= REFUSALS_OF_THE_DEAD) {
                        judge(member, Liveness.DOWN);
                    } else if (refused) {
                        knock(member, watch);
                    }
                });
    }

    private void noticeNewTerm() {
        if (consensus.leads() && consensus.term() != ledTerm) {
            ledTerm = consensus.term();
            for (Watch watch : watches.values()) {
                watch.silentSinceNs = loop.awakeNs() + NEW_LEADER_NS;
                watch.heard = null;
            }
        }
    }

    private Watch watch(Member member) {
        Watch watch = watches.get(member.name());
        if (watch == null || watch.incarnation != member.incarnation()) {
            watch = new Watch(member.incarnation(), loop.awakeNs());
            watches.put(member.name(), watch);
        }
        return watch;
    }

    private void judge(Member member, Liveness verdict) {
        Watch watch = watch(member);
        if (!watch.judging) {
            watch.judging = true;
            loop.detach(consensus
                    .commit(new MemberCommand.Judge(member.name(), member.incarnation(), verdict), null)
                    .whenComplete((applied, error) -> watch.judging = false));
        }
    }
}
