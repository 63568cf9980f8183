package dev.shardlog.metadata;

import dev.shardlog.cluster.Member;
import dev.shardlog.cluster.Role;
import dev.shardlog.cluster.Seen;
import dev.shardlog.cluster.feed.MetadataProtocol.NodeHeartbeat;
import dev.shardlog.runtime.Address;
import dev.shardlog.runtime.Condition;
import dev.shardlog.runtime.Loop;
import dev.shardlog.runtime.Network;
import dev.shardlog.runtime.Request;
import dev.shardlog.runtime.WireName;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * When each node was last heard, by this member or by another. Nodes send their heartbeats to every member, so a new leader
 * already knows who has gone quiet, and one that is cut off from a node learns from its followers that it runs. All times are
 * those of {@link Loop#awakeNs}.
 */
final class Heartbeats {
    /** From the leader to a follower, about the nodes that it has not heard lately. Each is answered with its last heartbeat. */
    @WireName("metadata.ask-heard")
    record AskHeard(List<String> names) implements Request<List<NodeHeartbeat>> {}

    /** What is known of one run of a node. */
    static final class Watch {
        private final long incarnation;
        /** Whether it has restarted or been added, and so did not start along with the cluster. */
        private final boolean isLate;

        private final long firstSeenNs;
        private long heardNs;
        private long upSinceNs;
        private long longestGapNs;
        private long longestGapAtNs;
        private @Nullable Condition condition;

        private Watch(long incarnation, boolean isLate, long nowNs) {
            this.incarnation = incarnation;
            this.isLate = isLate;
            this.firstSeenNs = nowNs;
            this.heardNs = nowNs;
            this.upSinceNs = nowNs;
        }

        /** Before its first heartbeat, when this member learned of it. */
        long heardNs() {
            return heardNs;
        }

        long upSinceNs() {
            return upSinceNs;
        }

        /** The longest recent silence that it has come back from. */
        long longestGapNs() {
            return longestGapNs;
        }

        /** Null until it is heard. */
        @Nullable
        Condition condition() {
            return condition;
        }
    }

    private static final int NEWCOMER_FACTOR = 3;

    private final Loop loop;
    private final long beganNs;
    private final Network network;
    private final Feed feed;
    private final List<Address> others;
    private final Map<String, Watch> watches = new HashMap<>();
    private final Set<Address> asking = new HashSet<>();

    /** When the question was sent that each of the others answered last. */
    private final Map<Address, Long> answeredForNs = new HashMap<>();

    Heartbeats(Loop loop, Network network, Feed feed, List<Address> others) {
        this.loop = loop;
        this.beganNs = loop.awakeNs();
        this.network = network;
        this.feed = feed;
        this.others = others;
    }

    Watch of(Member member) {
        Watch watch = watches.get(member.name());
        if (watch == null || watch.incarnation != member.incarnation()) {
            watch = new Watch(
                    member.incarnation(),
                    watch != null || loop.hasBeenAwake(beganNs, loop.timings().coldRun()),
                    loop.awakeNs());
            watches.put(member.name(), watch);
        }
        if (!member.up()) {
            watch.upSinceNs = loop.awakeNs();
        }
        return watch;
    }

    /** Whether a node has restarted or been added so lately that it may still be loading and compiling code, and opening connections. */
    boolean isCold(Member member) {
        return hasComeWithin(member, loop.timings().coldRun());
    }

    /** It may get its first shards only once it no longer counts as cold, so this lasts longer. */
    boolean isNewcomer(Member member) {
        return hasComeWithin(member, loop.timings().coldRun().multipliedBy(NEWCOMER_FACTOR));
    }

    private boolean hasComeWithin(Member member, Duration period) {
        Watch watch = of(member);
        return watch.isLate && !loop.hasBeenAwake(watch.firstSeenNs, period);
    }

    /** That is so after a full stop. A writer that stalls then has no heir that would do better. */
    boolean areNearlyAllWritersCold() {
        List<Member> up =
                feed.state().members(Role.WRITER).stream().filter(Member::up).toList();
        return 4 * up.stream().filter(this::isCold).count() > 3L * up.size();
    }

    /** Returns the member whose present run sent it, if any. */
    @Nullable
    Member take(NodeHeartbeat beat) {
        Member member = feed.state().members().get(beat.name());
        if (member == null || member.incarnation() != beat.incarnation()) {
            return null;
        }
        Watch watch = of(member);
        long atNs = loop.awakeNs() - beat.ageNs();
        if (atNs >= watch.heardNs || watch.condition == null) {
            long gapNs = atNs - watch.heardNs;
            if (gapNs >= watch.longestGapNs
                    || loop.hasBeenAwake(watch.longestGapAtNs, loop.timings().unsteadyFor())) {
                watch.longestGapNs = gapNs;
                watch.longestGapAtNs = loop.awakeNs();
            }
            watch.heardNs = atNs;
            watch.condition = beat.condition();
        }
        return member;
    }

    List<NodeHeartbeat> answer(AskHeard question) {
        List<NodeHeartbeat> heard = new ArrayList<>();
        for (String name : question.names()) {
            Watch watch = watches.get(name);
            if (watch != null && watch.condition != null) {
                heard.add(new NodeHeartbeat(
                        name, watch.incarnation, watch.condition, loop.awakeNs() - watch.heardNs, Seen.NOTHING));
            }
        }
        return heard;
    }

    /** Asks the other members about these nodes, and runs {@code then} after each answer. */
    void askOthers(List<String> names, Runnable then) {
        long askedNs = loop.awakeNs();
        for (Address other : others) {
            if (asking.add(other)) {
                loop.when(
                        network.call(other, new AskHeard(names), loop.timings().election())
                                .whenComplete((heard, error) -> asking.remove(other)),
                        heard -> {
                            heard.forEach(this::take);
                            answeredForNs.put(other, askedNs);
                            then.run();
                        },
                        lost -> {});
            }
        }
    }

    /** For how long a majority of the members, this one included, is known not to have heard a node. */
    long agreedSilenceNs(Watch watch) {
        int needed = (others.size() + 1) / 2;
        long untilNs = needed == 0
                ? loop.awakeNs()
                : answeredForNs.values().stream()
                        .sorted(Comparator.reverseOrder())
                        .skip(needed - 1L)
                        .findFirst()
                        .orElse(watch.heardNs);
        return untilNs - watch.heardNs;
    }
}
