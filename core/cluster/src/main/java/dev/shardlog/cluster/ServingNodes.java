package dev.shardlog.cluster;

import static java.util.stream.Collectors.toSet;

import dev.shardlog.loglet.Registry.Liveness;
import dev.shardlog.runtime.Address;
import dev.shardlog.runtime.Failure;
import dev.shardlog.runtime.Wire;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/**
 * The writers and indexers of a cluster with search. Only they answer clients, so the newest of their states has every change that
 * a client can know of, and reads can go by it while the metadata has no majority. {@code testing/model/outage.pml} checks this.
 *
 * <p>That holds only if a node that asks all on its list cannot overlook another. So one that is added, or has a new address, is
 * first <i>announced</i>: it is listed as down. It joins only once a node that has joined before has seen that. One that restarts at
 * its address gives a {@link RestartNotice}.
 */
public final class ServingNodes {
    /** The incarnations that the latest recovery found. */
    private static final String ENDED = ValueKey.ENDED_RUNS.text();

    private ServingNodes() {}

    /** In a plain log nothing goes by their states. */
    public static boolean standIn(ClusterState state) {
        return state.isCreated() && !state.layout().isEmpty() && Eras.dispute(state) == null;
    }

    /** All that may answer a client, whether or not they are up, or have ever joined. */
    public static List<String> names(ClusterState state) {
        return Stream.concat(
                        state.members().values().stream()
                                .filter(member -> serves(member.role()) && !state.hasLeft(member.name()))
                                .map(Member::name),
                        state.settings().expected().entrySet().stream()
                                .filter(node -> serves(node.getValue()))
                                .map(Map.Entry::getKey))
                .distinct()
                .toList();
    }

    /** Those whose word lets an announced node join. With none, it needs nobody's. */
    public static List<Member> sponsors(ClusterState state) {
        Stored stored = state.values().get(ENDED);
        Set<Long> ended = stored == null
                ? Set.of()
                : LongStream.of(Wire.decode(stored.bytes(), long[].class))
                        .boxed()
                        .collect(toSet());
        return state.members().values().stream()
                .filter(member -> serves(member.role()) && !isAnnounced(member) && member.liveness() != Liveness.LOST)
                .filter(member -> !ended.contains(member.incarnation()))
                .toList();
    }

    /** A recovery has made sure that the old cluster is stopped or cut off, so nobody need wait for its nodes. */
    static void endRuns(Draft draft) {
        long[] runs = draft.before.members().values().stream()
                .filter(member -> serves(member.role()))
                .mapToLong(Member::incarnation)
                .toArray();
        draft.values().put(ENDED, new Stored(draft.version(), Wire.encode(runs)));
    }

    /**
     * An announcement takes its node off the sponsors, although the run at its old address may only be cut off. If all did that,
     * they would join beside old runs that go on confirming each other's state. So the last sponsor stays, unless its address has been taken.
     */
    static void requireSponsorStays(ClusterState state, Member announced) {
        List<Member> sponsors = sponsors(state);
        if (sponsors.size() != 1 || !sponsors.getFirst().name().equals(announced.name())) {
            return;
        }
        List<Member> others = state.members().values().stream()
                .filter(other -> !other.name().equals(announced.name()) && other.liveness() != Liveness.LOST)
                .toList();
        Address old = sponsors.getFirst().address();
        if (others.stream().anyMatch(ServingNodes::isAnnounced)
                && others.stream()
                        .noneMatch(other -> other.address().equals(old) && (other.up() || isAnnounced(other)))) {
            throw Failure.conflict(
                    "the writers and indexers may still run at their old addresses. If they do not, run 'declare-lost "
                            + announced.name() + "'");
        }
    }

    /** Whether some node may not know that one of this name runs at this address. Those that the cluster was created with are awaited. */
    public static boolean isStranger(ClusterState state, Member node) {
        Member known = state.members().get(node.name());
        return standIn(state)
                && serves(node.role())
                && (known == null
                        ? !state.settings().expected().containsKey(node.name())
                        : !known.address().equals(node.address()));
    }

    /** No run draws a negative incarnation. */
    public static Member announcing(Member node) {
        return node.with(-node.incarnation(), Liveness.DOWN);
    }

    public static boolean isAnnounced(Member member) {
        return member.incarnation() < 0;
    }

    public static boolean serves(Role role) {
        return role == Role.WRITER || role == Role.INDEXER;
    }
}
