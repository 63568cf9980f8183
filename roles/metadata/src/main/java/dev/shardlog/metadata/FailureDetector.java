package dev.shardlog.metadata;

import static java.util.stream.Collectors.counting;
import static java.util.stream.Collectors.groupingBy;

import dev.shardlog.cluster.Member;
import dev.shardlog.cluster.MemberCommand;
import dev.shardlog.cluster.Role;
import dev.shardlog.cluster.feed.MetadataProtocol.Knock;
import dev.shardlog.cluster.feed.MetadataProtocol.NodeHeartbeat;
import dev.shardlog.loglet.Registry.Liveness;
import dev.shardlog.metadata.Heartbeats.Watch;
import dev.shardlog.runtime.Condition;
import dev.shardlog.runtime.Failure;
import dev.shardlog.runtime.Loop;
import dev.shardlog.runtime.Network;
import dev.shardlog.runtime.PauseWatch;
import dev.shardlog.runtime.Timings;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;

/**
 * The leader's judgement of which nodes run, from the {@link Heartbeats} that a majority of the members has had. A wrong verdict
 * is safe but moves shards, which adds load and so more silence. It is therefore slower whenever the silence has a likelier cause
 * than death. It is quicker when the node's machine refuses connections to its port, which no load on a running process brings
 * about.
 */
final class FailureDetector {
    /** The first may be only an old connection that broke. */
    private static final int REFUSALS_OF_THE_DEAD = 2;

    /** A silence is unusual once it is this many times the node's longest recent one. */
    private static final int UNUSUAL = 3;

    private final Loop loop;
    private final Network network;
    private final Timings timings;
    private final Consensus consensus;
    private final Feed feed;
    private final Heartbeats heartbeats;
    private final Consumer<Member> beforeDown;
    private final Set<String> judging = new HashSet<>();
    private final Set<String> knocking = new HashSet<>();

    /** The run of each node that was last judged by its refusals. If it lives, they come from a firewall or the like. */
    private final Map<String, Long> refusedRuns = new HashMap<>();

    private final PauseWatch pauses;

    FailureDetector(
            Loop loop,
            Network network,
            Consensus consensus,
            Feed feed,
            Heartbeats heartbeats,
            Consumer<Member> beforeDown) {
        this.beforeDown = beforeDown;
        this.loop = loop;
        this.network = network;
        this.timings = loop.timings();
        this.consensus = consensus;
        this.feed = feed;
        this.heartbeats = heartbeats;
        this.pauses = new PauseWatch(loop);
        loop.every(timings.heartbeat().dividedBy(4), this::check);
    }

    void heard(NodeHeartbeat beat) {
        Member member = heartbeats.take(beat);
        if (member != null && consensus.leads()) {
            welcomeBack(member);
        }
    }

    /** What the nodes that are up have said last. */
    Map<String, Condition> conditions() {
        Map<String, Condition> conditions = new TreeMap<>();
        for (Member member : feed.state().members().values()) {
            Condition heard = heartbeats.of(member).condition();
            if (member.up() && heard != null) {
                Duration silence =
                        Duration.ofNanos(loop.awakeNs() - heartbeats.of(member).heardNs());
                conditions.put(member.name(), pauses.passOn(heard.olderBy(silence.toMillis())));
            }
        }
        return conditions;
    }

    /** Followers watch too, so that they know who has only just joined when they come to lead. */
    private void check() {
        pauses.tick();
        List<String> overdue = feed.state().members().values().stream()
                .filter(member -> member.liveness() != Liveness.LOST && isSilentFor(member, timings.overdueHeartbeat()))
                .map(Member::name)
                .toList();
        if (consensus.leads() && !overdue.isEmpty()) {
            heartbeats.askOthers(overdue, this::judgeAll);
            judgeAll();
        }
    }

    private boolean isSilentFor(Member member, Duration period) {
        return loop.hasBeenAwake(heartbeats.of(member).heardNs(), period);
    }

    private void judgeAll() {
        if (!consensus.leads()) {
            return;
        }
        boolean widespread = isSilenceWidespread();
        boolean areWritersCold = heartbeats.areNearlyAllWritersCold();
        for (Member member : feed.state().members().values()) {
            if (!member.up()) {
                welcomeBack(member);
            } else if (isSilentFor(member, timings.overdueHeartbeat())) {
                Watch watch = heartbeats.of(member);
                long silenceNs = heartbeats.agreedSilenceNs(watch);
                if (silenceNs
                        > allowedSilenceNs(member, watch, widespread || (areWritersCold && isColdWriter(member)))) {
                    judge(member, Liveness.DOWN);
                } else if (silenceNs > timings.overdueHeartbeat().toNanos()
                        && refusedRuns.getOrDefault(member.name(), 0L) != member.incarnation()
                        && knocking.add(member.name())) {
                    knock(member, REFUSALS_OF_THE_DEAD);
                }
            }
        }
    }

    private boolean isColdWriter(Member member) {
        return member.role() == Role.WRITER && heartbeats.isCold(member);
    }

    private void welcomeBack(Member member) {
        if (member.liveness() == Liveness.DOWN
                && heartbeats.of(member).condition() != null
                && !isSilentFor(member, timings.overdueHeartbeat())) {
            judge(member, Liveness.UP);
        }
    }

    private long allowedSilenceNs(Member member, Watch watch, boolean hasLikelierCause) {
        if (hasLikelierCause) {
            return timings.patientSilence().toNanos();
        }
        if (!hasSettled(member)) {
            return (hasShardsForAnother(member) ? timings.nodeSilence() : timings.patientSilence()).toNanos();
        }
        // Writes wait for as long as a writer is silent. Those who call the other roles go elsewhere without a verdict.
        // But a takeover needs one on the service that held the shard, which a lost zone takes along with the writer.
        boolean urgent =
                member.role() == Role.WRITER || (member.role() == Role.OBJECT_LOG && hasLostWriter(member.zone()));
        return Math.clamp(
                UNUSUAL * watch.longestGapNs(),
                (urgent ? timings.steadySilence() : timings.nodeSilence()).toNanos(),
                timings.nodeSilence().toNanos());
    }

    private boolean hasSettled(Member member) {
        return loop.hasBeenAwake(heartbeats.of(member).upSinceNs(), timings.settling());
    }

    /** A writer that has restarted keeps its shards. Their writes need not wait for a cold one if a warm one is there. */
    private boolean hasShardsForAnother(Member member) {
        return member.role() == Role.WRITER
                && feed.state().members(Role.WRITER).stream().anyMatch(other -> other.up() && hasSettled(other))
                && feed.state().shards().stream()
                        .anyMatch(shard -> shard.owner().equals(member.name()));
    }

    private boolean hasLostWriter(String zone) {
        List<Member> writers = feed.state().members(Role.WRITER).stream()
                .filter(writer -> writer.zone().equals(zone))
                .toList();
        return !writers.isEmpty() && writers.stream().noneMatch(Member::up);
    }

    /** Whether so many nodes are quiet that load is the likely cause. A zone of which three quarters are is more likely lost, and is left out. */
    private boolean isSilenceWidespread() {
        List<Member> up =
                feed.state().members().values().stream().filter(Member::up).toList();
        List<Member> quiet = up.stream()
                .filter(member -> isSilentFor(member, timings.steadySilence().dividedBy(2)))
                .toList();
        Map<String, Long> sizes = up.stream().collect(groupingBy(Member::zone, counting()));
        long lostZone = quiet.stream().collect(groupingBy(Member::zone, counting())).entrySet().stream()
                .filter(zone -> {
                    long size = sizes.getOrDefault(zone.getKey(), 0L);
                    return 4 * zone.getValue() >= 3 * size && size > 1 && size < up.size();
                })
                .mapToLong(Map.Entry::getValue)
                .max()
                .orElse(0);
        return quiet.size() - lostZone > Math.max(2, (up.size() - lostZone) / 3);
    }

    /** A node that is slow, paused or cut off lets the call time out. One that fails it sooner is not listening. */
    private void knock(Member member, int refusalsLeft) {
        long startNs = loop.nowNs();
        long heardNs = heartbeats.of(member).heardNs();
        Duration timeout = timings.steadySilence();
        loop.when(
                network.call(member.address(), new Knock(), timeout),
                done -> knocking.remove(member.name()),
                failure -> {
                    boolean refused = failure.kind() == Failure.Kind.UNKNOWN
                            && !loop.hasElapsed(startNs, timeout)
                            && member.equals(feed.state().members().get(member.name()))
                            && heartbeats.of(member).heardNs() - heardNs
                                    < timings.heartbeat().toNanos() / 2;
                    if (refused && refusalsLeft > 1) {
                        knock(member, refusalsLeft - 1);
                        return;
                    }
                    knocking.remove(member.name());
                    if (refused) {
                        refusedRuns.put(member.name(), member.incarnation());
                        judge(member, Liveness.DOWN);
                    }
                });
    }

    private void judge(Member member, Liveness verdict) {
        if (judging.add(member.name())) {
            if (verdict == Liveness.DOWN) {
                beforeDown.accept(member);
            }
            loop.detach(consensus
                    .commit(new MemberCommand.Judge(member.name(), member.incarnation(), verdict), null)
                    .whenComplete((applied, error) -> judging.remove(member.name())));
        }
    }
}
