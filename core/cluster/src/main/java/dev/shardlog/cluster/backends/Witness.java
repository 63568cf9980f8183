package dev.shardlog.cluster.backends;

import dev.shardlog.cluster.ClusterState;
import dev.shardlog.cluster.Member;
import dev.shardlog.cluster.Role;
import dev.shardlog.cluster.Voters;
import dev.shardlog.loglet.Registry.Liveness;
import dev.shardlog.runtime.Compact;
import dev.shardlog.runtime.Request;
import dev.shardlog.runtime.Since;
import dev.shardlog.runtime.WireName;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;

/**
 * A node whose disk notes how far shards' logs are durable, before their writers release that much. Old disks, and a bucket without its
 * newest objects, look as if the last writes had never been sent, so only such a note can tell a takeover that it has found too little.
 */
public interface Witness {
    /** Below this level, a disk that an earlier release has used cannot be told from an emptied one. */
    int LEVEL_OF_EMPTIED = 6;

    /** Asks the node of this name to {@link #note} some {@link DurableEnds}. */
    @Compact
    @WireName("witness.note")
    record Note(String witness, byte[] ends) implements Request<Synced>, Request.ForSideLoop {}

    /** The note is on the witness's disk. */
    @Compact
    record Synced() {}

    /** Asks it what it has been told of some shards. */
    @WireName("witness.ask")
    record Ask(String witness, List<Integer> shards) implements Request<Noted> {}

    /**
     * Some {@link DurableEnds}.
     *
     * @param isEmptied whether it may have lost notes with an earlier disk
     */
    record Noted(
            byte[] ends,
            @Since(value = LEVEL_OF_EMPTIED, hint = true) boolean isEmptied) {}

    /** Completes once these {@link DurableEnds} are synced. */
    CompletableFuture<?> note(byte[] ends);

    /** The nodes that may be told. No broker is, since its note would be lost with the copy that it speaks of. */
    static List<Member> allIn(ClusterState state) {
        return state.members().values().stream()
                .filter(node -> node.role() != Role.BROKER && node.liveness() != Liveness.LOST)
                .toList();
    }

    /** The witnesses of which a majority counts. A spare is not among them, since it has none of the notes from before it joined. */
    static List<Member> votersIn(ClusterState state) {
        return Voters.of(state).names().stream()
                .flatMap(name -> Stream.ofNullable(state.members().get(name)))
                .filter(node -> node.liveness() != Liveness.LOST)
                .toList();
    }

    /** Whether those that have answered include one of every majority of the voters, or all that are up. */
    static boolean hasHeardEnough(List<Member> voters, Set<String> answered) {
        List<Member> silent =
                voters.stream().filter(node -> !answered.contains(node.name())).toList();
        return silent.stream().noneMatch(Member::up) || 2 * silent.size() <= voters.size();
    }

    /** How many of some nodes are metadata members. */
    static long membersAmong(List<Member> nodes) {
        return nodes.stream().filter(node -> node.role() == Role.METADATA).count();
    }
}
