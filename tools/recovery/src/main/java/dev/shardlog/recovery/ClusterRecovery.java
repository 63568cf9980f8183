package dev.shardlog.recovery;

import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.shardlog.archive.Archive;
import dev.shardlog.bucket.Bucket;
import dev.shardlog.bucket.MoveMarks;
import dev.shardlog.cluster.ClusterState;
import dev.shardlog.cluster.Command;
import dev.shardlog.cluster.Eras;
import dev.shardlog.cluster.Member;
import dev.shardlog.cluster.Role;
import dev.shardlog.cluster.Seen;
import dev.shardlog.cluster.TimelineJump;
import dev.shardlog.cluster.Voters;
import dev.shardlog.cluster.backends.AcceptedLosses;
import dev.shardlog.cluster.backends.KnownEnds;
import dev.shardlog.documents.mapping.RecoveredNames;
import dev.shardlog.metadata.MemberDisks;
import dev.shardlog.protocol.ProducerId;
import dev.shardlog.runtime.Done;
import dev.shardlog.runtime.Futures;
import dev.shardlog.runtime.Loop;
import dev.shardlog.runtime.Worker;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * One run of {@code recover}.
 *
 * <ol>
 *   <li>It looks at all that is left, and may refuse. Nothing has changed then.
 *   <li>It claims the next timeline, which ends the old one's archive.
 *   <li>It looks again, since that archive may have grown until the claim.
 *   <li>It stores the new timeline's first state in the archive, and then on the members' disks.
 * </ol>
 *
 * A run that follows a crash needs to know nothing of it: it takes the newest state, which may be that run's, into another timeline.
 */
public final class ClusterRecovery {
    /** Finds out what is left of a node. */
    public interface Inspection {
        /** @param joined its last run, if the metadata knows one */
        CompletableFuture<NodeReport> of(String name, @Nullable Member joined);
    }

    /**
     * @param version the one that was found
     * @param source where, in words
     * @param gap whether some shard will skip positions, perhaps for a loss that an earlier run accepted
     * @param losses what may be missing, as lines for the operator
     */
    public record Result(long version, String source, int timeline, boolean gap, List<String> losses) {}

    private final Loop loop;
    private final Worker worker;
    private final Archive archive;
    private final MoveMarks moves;
    private final MemberDisks disks;
    private final MemberFolders folders;
    private final Map<String, Role> configured;
    private final Inspection inspection;
    private final Declarations declared;
    private final Map<String, NodeReport> reports = new TreeMap<>();

    /** @param configured the nodes whose configurations are at hand, which include the members of {@code disks} */
    public ClusterRecovery(
            Loop loop,
            Bucket bucket,
            MemberDisks disks,
            MemberFolders folders,
            Map<String, Role> configured,
            Inspection inspection,
            Declarations declared) {
        this.loop = loop;
        this.worker = loop.worker("member-disks");
        this.archive = new Archive(loop, bucket);
        this.moves = new MoveMarks(loop, bucket);
        this.disks = disks;
        this.folders = folders;
        this.configured = configured;
        this.inspection = inspection;
        this.declared = declared;
    }

    /** @param nowMicros the date for the cluster's history */
    public CompletableFuture<Result> run(long nowMicros) {
        return assess().thenCompose(first -> archive.latestTimeline().thenCompose(latest -> {
            int timeline = Math.max(latest, latestSeenTimeline(first.state())) + 1;
            TimelineJump.requireRoomFor(timeline);
            return archive.claimUpTo(timeline)
                    .thenCompose(claimed -> assess())
                    .thenCompose(last -> begin(timeline, last, nowMicros));
        }));
    }

    /** The bucket may be an old copy, which lacks the claims of earlier recoveries. */
    private int latestSeenTimeline(ClusterState found) {
        return TimelineJump.timelineOf(
                seenByNodes().stream().mapToLong(Seen::version).reduce(found.version(), Math::max));
    }

    private CompletableFuture<Assessment> assess() {
        return moves.wasLeft()
                .thenCompose(left -> archive.read().thenCompose(archived -> gather(archived.orElse(null), left)))
                .thenApply(assessment -> {
                    var _ = folders.seating(assessment.state(), 0);
                    assessment.requireSafe();
                    return assessment;
                });
    }

    /** A state names nodes, and what those have seen may prove a later state committed, which may name more. */
    private CompletableFuture<Assessment> gather(Archive.@Nullable Reading archived, boolean left) {
        Set<Seen> seen = seenByNodes();
        return worker.run(() -> disks.read(state -> seen.contains(Eras.seen(state))))
                .thenCompose(onDisks -> {
                    Sources sources = new Sources(archived == null ? null : archived.state(), onDisks);
                    Sources.Source best = sources.best();
                    NavigableMap<String, Role> roles = rolesIn(best.state());
                    List<CompletableFuture<Void>> inspected = roles.keySet().stream()
                            .filter(name -> !reports.containsKey(name))
                            .map(name -> inspection
                                    .of(name, best.state().members().get(name))
                                    .thenAccept(report -> reports.put(name, report)))
                            .toList();
                    Voters voters = folders.mayVoteIn(best.state());
                    return inspected.isEmpty()
                            ? completedFuture(new Assessment(
                                    best.state(),
                                    best.name(),
                                    roles,
                                    voters,
                                    reports,
                                    archived != null && archived.whole() && sources.archiveReaches(reports.values()),
                                    left,
                                    sources.isLast(best.state(), voters, seen),
                                    declared))
                            : Futures.all(inspected).thenCompose(done -> gather(archived, left));
                });
    }

    private NavigableMap<String, Role> rolesIn(ClusterState state) {
        NavigableMap<String, Role> roles = new TreeMap<>(configured);
        roles.putAll(state.settings().expected());
        state.members().values().forEach(member -> roles.put(member.name(), member.role()));
        roles.keySet().removeIf(state::hasLeft);
        return roles;
    }

    private Set<Seen> seenByNodes() {
        return nodesDisks().map(NodeReport.Stored::seen).collect(Collectors.toSet());
    }

    private Stream<NodeReport.Stored> nodesDisks() {
        return reports.values().stream().map(NodeReport::disk).filter(Objects::nonNull);
    }

    private CompletableFuture<Result> begin(int timeline, Assessment assessment, long nowMicros) {
        ClusterState found = assessment.state();
        Map<String, Role> nodes = new TreeMap<>(configured);
        nodes.keySet().removeIf(name -> folders.isOfRemoved(name, found));
        TimelineJump jump = new TimelineJump(
                found, timeline, loop.random().nextLong(), assessment.shardsNeedingGap(), nodes, declared.givenUp());
        String event = "recovered version " + found.version() + " from " + assessment.source()
                + (assessment.shardsNeedingGap().isEmpty() ? "" : ", and accepted a loss");
        Command names = RecoveredNames.command(
                jump, new ProducerId(nowMicros, loop.random().nextLong()), assessment.lostDrops(), assessment.damage());
        KnownEnds ends = nodesDisks().map(NodeReport.Stored::ends).reduce(KnownEnds.NONE, KnownEnds::max);
        ClusterState first = jump.firstState(
                new Command.Signed("recover", nowMicros, new Command.Noted(event, names)),
                ends.gatherInto(found),
                declared.acceptsLoss() ? AcceptedLosses.inRecoveryOf(found) : Command.Put.NOTHING,
                folders.seating(found, jump.firstTerm()).orElse(Command.Put.NOTHING));
        boolean gap = first.shards().stream()
                .anyMatch(
                        shard -> Objects.requireNonNull(shard.chain().rebuild()).acceptsLoss());
        return archive.putImage(first)
                .thenCompose(stored -> assessment.left() ? moves.arrive(first.version()) : Done.now())
                .thenCompose(stored -> worker.run(() -> {
                    disks.write(first, jump.firstTerm());
                    return Done.DONE;
                }))
                .thenApply(written ->
                        new Result(found.version(), assessment.source(), timeline, gap, assessment.losses()));
    }
}
