package dev.shardlog.writer.takeover;

import dev.shardlog.cluster.ClusterState;
import dev.shardlog.cluster.Member;
import dev.shardlog.cluster.Metadata;
import dev.shardlog.cluster.Role;
import dev.shardlog.cluster.Voters;
import dev.shardlog.cluster.backends.DurableEnds;
import dev.shardlog.cluster.backends.Witness;
import dev.shardlog.cluster.backends.WitnessQuorums;
import dev.shardlog.log.ShardLog;
import dev.shardlog.runtime.Loop;
import dev.shardlog.runtime.Network;
import dev.shardlog.runtime.StageTime;
import dev.shardlog.runtime.Trigger;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Has {@link Witness}es sync how far this writer's logs are durable, and then lets the logs release that much. One round serves all
 * shards, and two may overlap. Each ends with the first of these:
 *
 * <ol>
 *   <li>Most voting members have synced, and so has this node.
 *   <li>Another of the {@link WitnessQuorums} has. The rest are told only while the first rule is late. Two of the other nodes have
 *       lasting disks, unless no further node with one answers. Bundled stores may hold the write, and lose their notes with it. So the
 *       same must hold without them, unless no other node answers.
 *   <li>All nodes have but those that one fault can silence. With more silent, writes wait: no takeover could be sure to hear of them.
 *       A zone that is cut off with the writer and its service goes on with its own witnesses.
 * </ol>
 */
public final class WitnessRounds {
    private static final int RECRUITS_AT_ONCE = 3;

    /** A round that waited for the one before would just miss each witness's next sync. More would gain little, and add messages. */
    private static final int ROUNDS_AT_ONCE = 2;

    private final Loop loop;
    private final Network network;
    private final Metadata metadata;
    private final String self;
    private final Witness own;
    private final Trigger beginning;
    private final StageTime rounds = new StageTime("witness");
    private Map<ShardLog, Long> durable = new LinkedHashMap<>();

    /** The nodes whose last note failed or took too long, with the time when they were last told. */
    private final Map<String, Long> silent = new HashMap<>();

    /** When each node was sent the first note since it last answered in time. */
    private final Map<String, Long> owing = new HashMap<>();

    /** Those that ended the last round for which the usual witnesses were late. They are told at once. */
    private Set<String> standIns = Set.of();

    private Map<String, Member> listed = Map.of();
    private List<Member> candidates = List.of();
    private List<Member> members = List.of();
    private List<Member> voters = List.of();
    private @Nullable WitnessQuorums quorums;
    private long votersVersion;
    private final List<Round> underWay = new ArrayList<>();

    public WitnessRounds(Loop loop, Network network, Metadata metadata, String self, Witness own) {
        this.loop = loop;
        this.network = network;
        this.metadata = metadata;
        this.self = self;
        this.own = own;
        this.beginning = new Trigger(loop, Duration.ZERO, this::begin);
    }

    /** Calls {@link ShardLog#witnessed} later, with this position or a higher one. */
    public void add(ShardLog log, long position) {
        durable.put(log, position);
        beginning.request();
    }

    /** In words for an operator; empty unless writes wait for witnesses that are silent. */
    public String waitingFor() {
        return underWay.stream()
                .filter(Round::isEveryOtherSilent)
                .findFirst()
                .map(round -> "more witnesses to note its writes. Start some of "
                        + String.join(", ", quorums().namesAmong(node -> !round.hasSynced(node))))
                .orElse("");
    }

    public void report(Map<String, Long> figures) {
        rounds.report(figures);
    }

    private void begin() {
        if (underWay.size() < ROUNDS_AT_ONCE && !durable.isEmpty()) {
            // What was found before a lull says nothing of how a node is now.
            Predicate<Long> isOld = ns -> loop.hasBeenAwake(ns, loop.timings().backendSilence());
            silent.values().removeIf(isOld);
            owing.values().removeIf(isOld);
            findSilent();
            Round round = new Round(durable);
            durable = LinkedHashMap.newLinkedHashMap(durable.size());
            underWay.add(round);
            round.start();
        }
    }

    private void findSilent() {
        owing.forEach((name, sinceNs) -> {
            if (loop.hasBeenAwake(sinceNs, loop.timings().witnessSilence())) {
                silent.putIfAbsent(name, sinceNs);
            }
        });
    }

    @SuppressWarnings("ReferenceEquality") // States share the map until a member changes.
    private List<Member> candidates() {
        ClusterState state = metadata.state();
        if (state.members() != listed || Voters.versionIn(state) != votersVersion) {
            listed = state.members();
            votersVersion = Voters.versionIn(state);
            candidates = Witness.allIn(state);
            members = candidates.stream()
                    .filter(node -> node.role() == Role.METADATA)
                    .toList();
            voters = Witness.votersIn(state);
            quorums = null;
        }
        return candidates;
    }

    private WitnessQuorums quorums() {
        if (quorums == null) {
            quorums = new WitnessQuorums(metadata.state());
        }
        return quorums;
    }

    private boolean isUsual(Member node) {
        return node.role() == Role.METADATA || node.name().equals(self);
    }

    private static boolean mayHoldCopy(Member node) {
        return node.role() == Role.OBJECT_STORE;
    }

    private boolean isSilent(Member node) {
        return silent.containsKey(node.name());
    }

    private final class Round {
        private final Map<ShardLog, Long> positions;
        private final byte[] ends;
        private List<Member> nodes = candidates();
        private final List<Member> members = WitnessRounds.this.members;
        private final List<Member> voters = WitnessRounds.this.voters;
        private final long beganNs = loop.awakeNs();
        /** When each node was first told. */
        private final Map<String, Long> told = new HashMap<>();

        private final Set<String> synced = new HashSet<>();
        private Loop.@Nullable Timer timer;
        private boolean over;

        Round(Map<ShardLog, Long> positions) {
            this.positions = positions;
            this.ends = DurableEnds.encode(
                    positions.entrySet(),
                    each -> each.getKey().shard(),
                    each -> new DurableEnds.End(
                            each.getKey().epoch(),
                            each.getValue(),
                            each.getKey().start()));
        }

        void start() {
            timer = loop.schedule(loop.timings().witnessHedge(), this::recruit);
            nodes.stream()
                    .filter(node -> isSilent(node) ? isDueAgain(node) : isUsual(node) || standIns.contains(node.name()))
                    .toList()
                    .forEach(this::tell);
        }

        private boolean isDueAgain(Member node) {
            return loop.hasBeenAwake(
                    silent.getOrDefault(node.name(), beganNs), loop.timings().knockGap());
        }

        private void tell(Member node) {
            String name = node.name();
            long sentNs = loop.awakeNs();
            told.putIfAbsent(name, sentNs);
            owing.putIfAbsent(name, sentNs);
            silent.replace(name, sentNs);
            CompletableFuture<?> noted = name.equals(self)
                    ? own.note(ends)
                    : network.call(
                            node.address(),
                            new Witness.Note(name, ends),
                            loop.timings().witnessCall());
            loop.when(
                    noted,
                    done -> {
                        synced.add(name);
                        if (!loop.hasBeenAwake(sentNs, loop.timings().witnessSilence())) {
                            silent.remove(name);
                            owing.remove(name);
                        }
                        judge();
                    },
                    failure -> {
                        // A call that is older says nothing of how the node is now.
                        if (!loop.hasBeenAwake(sentNs, loop.timings().witnessSilence())) {
                            silent.putIfAbsent(name, sentNs);
                            judge();
                        }
                    });
        }

        /** Tells more nodes, and the silent ones again, since a note may have been lost. */
        private void recruit() {
            timer = loop.schedule(loop.timings().witnessHedge(), this::recruit);
            nodes = candidates(); // A round that waits may be ended by a node that joins or is declared lost.
            // An answer to an earlier round does not settle what a node owes to this one.
            told.forEach((name, sentNs) -> {
                if (!synced.contains(name)) {
                    owing.putIfAbsent(name, sentNs);
                }
            });
            findSilent();
            nodes.stream()
                    .filter(node -> !synced.contains(node.name()))
                    .filter(node -> isSilent(node) ? isDueAgain(node) : !told.containsKey(node.name()))
                    .sorted(Comparator.comparingLong((Member node) -> silent.getOrDefault(node.name(), Long.MIN_VALUE))
                            .thenComparing(node -> !node.up())
                            .thenComparing(node -> !WitnessQuorums.hasLastingDisk(node))
                            .thenComparing(node -> !quorums().widens(node, this::hasSynced))
                            .thenComparing(WitnessRounds::mayHoldCopy)
                            .thenComparing(Member::role))
                    .limit(Math.max(RECRUITS_AT_ONCE, told.size() / 2))
                    .toList()
                    .forEach(this::tell);
            judge();
        }

        private void judge() {
            if (!over && (hasUsualOnes() || hasOtherQuorum() || hasAllButOneFault())) {
                finish();
            }
            if (!standIns.isEmpty()
                    && hasUsualOnes()
                    && !loop.hasBeenAwake(beganNs, loop.timings().witnessHedge())) {
                standIns = Set.of();
            }
        }

        private boolean hasUsualOnes() {
            return synced.contains(self) && 2 * syncedAmong(voters) > voters.size();
        }

        private boolean hasOtherQuorum() {
            return (hasStandIns() || isEveryOtherSilent())
                    && (quorums().isAmong(this::hasSynced) || seemsCutOffWithItsService());
        }

        private boolean hasAllButOneFault() {
            return !synced.isEmpty() && isEveryOtherSilent() && quorums().canFailTogether(node -> !hasSynced(node));
        }

        /** A cut around one zone is one fault too, and only a service of that zone can confirm a write meanwhile. The others have had their moment. */
        private boolean seemsCutOffWithItsService() {
            Set<String> inside = new HashSet<>(synced);
            positions.keySet().stream()
                    .filter(ShardLog::isWritable)
                    .forEach(log -> log.segment().placement().holders().forEach(server -> inside.add(server.name())));
            return synced.contains(self)
                    && synced.size() > 1
                    && loop.hasBeenAwake(beganNs, loop.timings().witnessHedge().multipliedBy(2))
                    && quorums().areInOnePlace(inside);
        }

        private boolean hasSynced(Member node) {
            return synced.contains(node.name());
        }

        private int syncedAmong(List<Member> some) {
            int count = 0;
            for (Member member : some) {
                count += synced.contains(member.name()) ? 1 : 0;
            }
            return count;
        }

        private boolean hasStandIns() {
            if (synced.size() == syncedAmong(members) + (synced.contains(self) ? 1 : 0)) {
                return false; // Only the usual ones have synced, so a large cluster's nodes need not be searched.
            }
            List<Member> withoutCopy =
                    nodes.stream().filter(node -> !mayHoldCopy(node)).toList();
            return hasStandInsAmong(nodes)
                    && (hasStandInsAmong(withoutCopy) || withoutCopy.stream().allMatch(this::hasSyncedOrIsSilent));
        }

        private boolean hasStandInsAmong(List<Member> candidates) {
            List<Member> others = othersSynced(candidates);
            return others.size() >= 2
                    && Witness.membersAmong(others) < others.size()
                    && (others.stream().filter(WitnessQuorums::hasLastingDisk).count() >= 2
                            || candidates.stream()
                                    .filter(WitnessQuorums::hasLastingDisk)
                                    .allMatch(this::hasSyncedOrIsSilent));
        }

        private boolean hasSyncedOrIsSilent(Member node) {
            return synced.contains(node.name()) || isSilent(node);
        }

        private List<Member> othersSynced(List<Member> candidates) {
            return candidates.stream()
                    .filter(node -> synced.contains(node.name()) && !node.name().equals(self))
                    .toList();
        }

        private boolean isEveryOtherSilent() {
            return nodes.stream().allMatch(this::hasSyncedOrIsSilent);
        }

        private void finish() {
            over = true;
            rounds.add(loop.awakeNs() - beganNs);
            underWay.remove(this);
            standIns = Set.copyOf(synced);
            if (timer != null) {
                timer.cancel();
            }
            positions.forEach(ShardLog::witnessed);
            beginning.request();
        }
    }
}
