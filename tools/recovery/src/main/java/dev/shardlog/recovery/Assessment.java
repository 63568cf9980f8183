package dev.shardlog.recovery;

import static java.util.Objects.requireNonNull;

import dev.shardlog.cluster.ClusterState;
import dev.shardlog.cluster.Member;
import dev.shardlog.cluster.Recoveries;
import dev.shardlog.cluster.Role;
import dev.shardlog.cluster.Shard;
import dev.shardlog.cluster.Voters;
import dev.shardlog.cluster.backends.LostWrites;
import dev.shardlog.cluster.backends.Shortfall;
import dev.shardlog.cluster.backends.WitnessQuorums;
import dev.shardlog.documents.mapping.RecoveredNames.Damage;
import dev.shardlog.documents.mapping.RecoveredNames.LostDrops;
import dev.shardlog.log.Segment;
import dev.shardlog.loglet.Registry.Liveness;
import dev.shardlog.recovery.NodeReport.Activity;
import dev.shardlog.runtime.Failure;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.function.Predicate;

/**
 * Whether a cluster may go on from a state, and what it may lose by that.
 *
 * @param source where the state was found, in words
 * @param roles those of every node that is known
 * @param voters the members that may vote in the state
 * @param reports one for each of those
 * @param archived whether the bucket has the archive as far as this state knows it
 * @param left whether the cluster has moved from that bucket to another
 * @param last whether the members' disks show that no state came after it
 */
record Assessment(
        ClusterState state,
        String source,
        NavigableMap<String, Role> roles,
        Voters voters,
        Map<String, NodeReport> reports,
        boolean archived,
        boolean left,
        boolean last,
        Declarations declared) {

    /** Throws if the old cluster may still work, if starting a broker could avoid a loss, or if a loss has not been accepted. */
    void requireSafe() {
        refuse(
                declared.givenUp().stream()
                        .filter(name ->
                                !roles.containsKey(name) && !state.members().containsKey(name))
                        .toList(),
                "the cluster has no node named %s");
        requireStopped();
        refuse(
                missingBrokers().stream()
                        .filter(name -> reportOf(name).disk() == null && !declared.givesUp(name) && !wasLost(name))
                        .toList(),
                "%s may have acknowledged writes that no other broker has. Start them, or name them with --lost");
        if (!ownLosses().isEmpty() && !declared.acceptsLoss()) {
            throw unaccepted("Bring those disks back if you can. To go on without them");
        }
        refuse(
                declared.acceptsLoss() ? List.of() : emptiedWitnesses(),
                "the disks of %s are empty, so nothing would show it if the last writes were gone. If no broker's disk is a"
                        + " backup, and the bucket has lost nothing, name those nodes with --lost. Otherwise give --accept-loss");
        // Without whole metadata the cluster cannot start, so only a rebuild can show that the writes are back.
        if (last
                && !declared.acceptsLoss()
                && state.shards().stream()
                        .anyMatch(shard -> fallsShort(shard) && !shard.chain().isRebuilding())) {
            throw unaccepted("Bring that back if you can, and start the cluster. To go on without it");
        }
    }

    private Failure unaccepted(String advice) {
        return Failure.conflict("acknowledged writes may be missing.\n" + String.join("\n", losses()) + "\n" + advice
                + ", repeat this with --accept-loss");
    }

    /** The bundled stores are the bucket, so they run. */
    private void requireStopped() {
        refuse(
                nodes(name -> roles.get(name) != Role.OBJECT_STORE
                        && (reportOf(name).activity() == Activity.RUNNING
                                || (reportOf(name).activity() == Activity.LISTENING && !declared.givesUp(name)))),
                "the old cluster is still running: stop %s first");
        List<String> members = Voters.membersIn(state);
        List<String> silent = members.stream()
                .filter(name -> reportOf(name).activity() == Activity.SILENT && !declared.givesUp(name))
                .toList();
        long silentVotes = silent.stream().filter(voters.names()::contains).count()
                + Math.max(0, voters.seats() - voters.names().size());
        // A state that may not be the last may lack a seating that has made voters of spares.
        if (silentVotes >= voters.majority() || (!last && 2 * silent.size() > Voters.seatsFor(members.size()))) {
            refuse(
                    silent,
                    "the old cluster may still be running, since %s cannot be reached. Name them with --lost if they"
                            + " are certainly off. Otherwise revoke the old keys to the bucket, and name them with --cut-off");
        }
    }

    /** The shards that may have given positions which no survivor knows of. */
    Set<Integer> shardsNeedingGap() {
        boolean all = !archived
                || left
                || acceptsUnseenLoss()
                || !declared.cutOff().isEmpty()
                || !missingBrokers().isEmpty()
                || !emptiedWitnesses().isEmpty()
                || !witnessesOfLostDebt().isEmpty();
        return Set.copyOf(all ? state.shardNumbers() : givenUpShards());
    }

    Damage damage() {
        if (!archived || left) {
            return Damage.LOG_AND_SNAPSHOTS;
        }
        return missingBrokers().isEmpty() && givenUpShards().isEmpty() ? Damage.NONE : Damage.LOG;
    }

    /** Where the log may have a drop that the state knows nothing of. One that was logged on a debt lies on brokers, or in an added object log. Only the rebuilds show whether the brokers' copy in the bucket counts. */
    LostDrops lostDrops() {
        boolean brokersRemain =
                !nodes(name -> roles.get(name) == Role.BROKER && hasDisk(name)).isEmpty();
        long objectLogs = state.backends().values().stream()
                .filter(backend -> backend.servedBy() == Role.OBJECT_LOG)
                .count();
        boolean hasAddedLog = objectLogs > 1
                || !nodes(name -> roles.get(name) == Role.OBJECT_LOG
                                && !state.members().containsKey(name))
                        .isEmpty();
        boolean writersRemain = nodes(name -> roles.get(name) == Role.WRITER && !wasLost(name) && !hasNotes(name))
                .isEmpty();
        boolean mayLackDebt = !witnessesOfLostDebt().isEmpty() || (!last && !writersRemain);
        if (!archived || left || (mayLackDebt && (brokersRemain || hasAddedLog))) {
            return LostDrops.ANYWHERE;
        }
        return mayLackDebt ? LostDrops.ON_UNKNOWN_NODES : LostDrops.NOWHERE;
    }

    private boolean hasNotes(String name) {
        NodeReport.Stored disk = reportOf(name).disk();
        return disk != null && disk.seen().version() > 0;
    }

    /**
     * An old copy of a broker's disk looks like that of a broker which was down, and the lost metadata may have been the only witness.
     * So an operator who accepts a loss gets a gap, unless the metadata is whole.
     */
    private boolean acceptsUnseenLoss() {
        return declared.acceptsLoss() && !(last && hasRun());
    }

    /** False for the state that a recovery has only just made. */
    private boolean hasRun() {
        return Recoveries.of(state).jumps().stream().noneMatch(jump -> jump.to() == state.version());
    }

    /** Those that wait for missing writes, or that the cluster could not rebuild after an earlier recovery, if the operator now accepts their loss. */
    private List<Integer> givenUpShards() {
        return state.shards().stream()
                .filter(shard -> declared.acceptsLoss()
                        && (fallsShort(shard) || (hasRun() && shard.chain().isRebuilding())))
                .map(Shard::number)
                .toList();
    }

    private boolean fallsShort(Shard shard) {
        return Shortfall.of(state, shard.number()).isPresent();
    }

    /** What was acknowledged and may be missing, as lines for the operator. Empty if nothing is. */
    List<String> losses() {
        List<String> lines = new ArrayList<>();
        for (int shard : state.shardNumbers()) {
            // A rebuild's words ask for the very option that has been given.
            boolean isAnswered =
                    declared.acceptsLoss() && state.shard(shard).chain().isRebuilding();
            Shortfall.of(state, shard)
                    .filter(found -> !isAnswered)
                    .ifPresent(found -> lines.add("Shard " + shard
                            + " may lack acknowledged writes. It has been waiting for: " + found.waitsFor() + "."));
        }
        LostWrites.of(state).describe().forEach(loss -> lines.add("Before this recovery, " + loss + "."));
        lines.addAll(ownLosses());
        return lines;
    }

    /** Those that this recovery would make final. */
    private List<String> ownLosses() {
        List<String> lines = new ArrayList<>();
        if (left) {
            lines.add("The cluster has left this bucket by 'move-bucket', so all that came after the move is missing."
                    + " If the new bucket still exists, name it in the members' node.yaml, and recover from there.");
        }
        List<String> missing = missingBrokers();
        if (!missing.isEmpty()) {
            lines.add("The disks of " + String.join(", ", missing)
                    + " are missing. So are the writes that only they had, as far as the bucket has no copy of them:");
            state.shards().forEach(shard -> {
                List<String> ranges = rangesOnlyOn(missing, shard);
                if (!ranges.isEmpty()) {
                    lines.add("  shard " + shard.number() + ": positions " + String.join(", ", ranges));
                }
            });
            lines.add("  any shard: its last writes, if it had just moved to the brokers");
        }
        if (!declared.cutOff().isEmpty()) {
            lines.add("Writes that the nodes which are cut off have acknowledged, or will, may be missing.");
        }
        if (!givenUpShards().isEmpty()) {
            lines.add("Shards " + givenUpShards() + " go on without whatever they have been waiting for.");
        }
        if (!archived) {
            lines.add("The bucket lacks the end of the metadata's archive, so any write, index, field, alias or token"
                    + " from after version " + state.version() + " may be missing.");
        }
        List<String> ahead = witnessesOfLostDebt();
        if (!ahead.isEmpty()) {
            lines.add(
                    "Indexes, fields, aliases, tokens, consumers, settings, brokers or object logs changed after version "
                            + state.version()
                            + " while the archive could not be written, as " + ahead.getFirst()
                            + " has noted. Those changes are missing, and writes that relied on them may get other outcomes."
                            + " Writes on brokers or an object log that were added then may be missing too.");
        }
        return lines;
    }

    /** Added brokers or an added object log may have acknowledged writes on that debt, where no rebuild will look. */
    private List<String> witnessesOfLostDebt() {
        return nodes(name -> {
            NodeReport.Stored disk = reportOf(name).disk();
            return disk != null && disk.needed() > state.version();
        });
    }

    /** Empty unless more than one is missing, since an acknowledged write is on two. */
    private List<String> missingBrokers() {
        List<String> missing = nodes(name -> roles.get(name) == Role.BROKER && !hasDisk(name));
        return missing.size() > 1 ? missing : List.of();
    }

    /** Empty unless only they and members may have noted some write. The rebuilds ask the nodes whose disks could not be looked at. */
    private List<String> emptiedWitnesses() {
        WitnessQuorums quorums = new WitnessQuorums(state);
        Predicate<Member> isEmptied = node -> roles.containsKey(node.name())
                && WitnessQuorums.countsIfEmptied(node)
                && reportOf(node.name()).disk() != null
                && !hasNotes(node.name());
        Predicate<Member> isOwed = isEmptied.and(node -> !declared.givesUp(node.name()));
        return quorums.isAmong(isOwed)
                ? quorums.namesAmong(isOwed.and(node -> node.role() != Role.METADATA))
                : List.of();
    }

    private boolean hasDisk(String name) {
        NodeReport.Stored disk = reportOf(name).disk();
        return disk != null && disk.used() && !declared.givesUp(name);
    }

    private boolean wasLost(String name) {
        Member member = state.members().get(name);
        return member != null && member.liveness() == Liveness.LOST;
    }

    /** Those of segments with two holders among the missing, since the third may lack any part. */
    private static List<String> rangesOnlyOn(List<String> missing, Shard shard) {
        List<String> ranges = new ArrayList<>();
        long from = -1;
        for (Segment segment : shard.chain().segments()) {
            boolean exposed =
                    missing.stream().filter(segment.placement()::names).count() > 1;
            if (exposed && from < 0) {
                from = segment.start();
            } else if (!exposed && from >= 0) {
                if (segment.start() > from) {
                    ranges.add(from + " to " + (segment.start() - 1));
                }
                from = -1;
            }
        }
        if (from >= 0) {
            ranges.add(from + " and later");
        }
        return ranges;
    }

    private NodeReport reportOf(String name) {
        return requireNonNull(reports.get(name));
    }

    private List<String> nodes(Predicate<String> wanted) {
        return roles.keySet().stream().filter(wanted).toList();
    }

    private static void refuse(List<String> culprits, String why) {
        if (!culprits.isEmpty()) {
            throw Failure.conflict(why.replace("%s", String.join(", ", culprits)));
        }
    }
}
