package dev.shardlog.metadata;

import dev.shardlog.cluster.ClusterState;
import dev.shardlog.cluster.Member;
import dev.shardlog.cluster.Role;
import dev.shardlog.cluster.feed.MetadataProtocol.Seen;
import dev.shardlog.cluster.feed.MetadataProtocol.Testimony;
import dev.shardlog.loglet.Registry.Liveness;
import dev.shardlog.runtime.Address;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.BinaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * What the cluster's nodes have told a {@link Gate} about the versions that they have seen. Nodes see only what is committed, so
 * one that has seen more than a log holds proves that log old. And a command that no node has seen has had no effect.
 */
final class Witnesses {
    private static final int MAX_NAMED = 8;

    /** Who has to be heard before a log is taken. One that has seen more objects in any case. */
    enum Need {
        ANY_NODE,
        /**
         * Half of them, and all that were up on other hosts: any that answer first may have been down for as long as the
         * disk is old.
         */
        OTHER_HOSTS,
        /** And at least half of all. */
        EVERY_RUNNING_NODE
    }

    private final Address member;
    private final Map<String, Seen> seen = new TreeMap<>();
    private final Set<String> contradicting;
    private final Set<String> heard = new HashSet<>();
    private final Set<String> lost = new HashSet<>();

    /** @param contradicting the nodes that have already proved this member's log old */
    Witnesses(Address member, Set<String> contradicting) {
        this.member = member;
        this.contradicting = Set.copyOf(contradicting);
    }

    /** @param isFinal whether no earlier store can still commit, so that the node will see no more */
    void hear(Testimony testimony, boolean isFinal) {
        seen.merge(testimony.name(), testimony.seen(), BinaryOperator.maxBy(Comparator.comparingLong(Seen::version)));
        if (isFinal) {
            heard.add(testimony.name());
        }
    }

    /**
     * What to wait for because nodes have seen what a log lacks; or null.
     *
     * @param checksums of its latest versions
     */
    @Nullable
    String objection(ClusterState state, Map<Long, Long> checksums) {
        Set<String> ahead = new TreeSet<>(contradicting);
        seen.forEach((node, its) -> {
            if (its.version() > state.version()
                    || checksums.getOrDefault(its.version(), its.checksum()) != its.checksum()) {
                ahead.add(node);
            }
        });
        return ahead.isEmpty()
                ? null
                : "a newer disk: the metadata here lacks commands that have been seen by " + some(List.copyOf(ahead));
    }

    /** Goes on without a node's word. Returns false, and does not, unless it is one that has said nothing. */
    boolean declareLost(String name, ClusterState state) {
        if (!seen.containsKey(name) && nodesOf(state).stream().map(Member::name).anyMatch(name::equals)) {
            lost.add(name);
        }
        return lost.contains(name) && !seen.containsKey(name);
    }

    /** Whether each node that was up has spoken. */
    boolean haveAllSpoken(ClusterState state) {
        return nodesOf(state).stream().filter(Member::up).map(Member::name).allMatch(seen::containsKey);
    }

    private List<Member> nodesOf(ClusterState state) {
        return state.members().values().stream()
                .filter(node -> node.role() != Role.METADATA && node.liveness() != Liveness.LOST)
                .filter(node -> !lost.contains(node.name()))
                .toList();
    }

    /** Who is still to be heard; or null. */
    @Nullable
    String missing(ClusterState state, Need need) {
        List<Member> nodes = nodesOf(state);
        if (nodes.isEmpty()) {
            // The cluster is new, or this is the disk that it was created with.
            List<String> expected = state.settings().expected().entrySet().stream()
                    .filter(node -> node.getValue() != Role.METADATA)
                    .map(Map.Entry::getKey)
                    .toList();
            return expected.isEmpty() || expected.stream().anyMatch(heard::contains) ? null : "any other node";
        }
        if (need != Need.EVERY_RUNNING_NODE && nodes.stream().anyMatch(Witnesses::storesData)) {
            // The other roles may start on a new disk each time. Then they have not forgotten by a fault, and prove
            // nothing.
            nodes = nodes.stream()
                    .filter(node -> storesData(node)
                            || !heard.contains(node.name())
                            || seen.getOrDefault(node.name(), Seen.NOTHING).version() > 0)
                    .toList();
        }
        if (need == Need.ANY_NODE) {
            return nodes.stream().map(Member::name).anyMatch(heard::contains) ? null : "any other node";
        }
        // Those on this member's host may share its disk, and be just as old.
        List<Member> apart = nodes.stream()
                .filter(node -> !node.address().host().equals(member.host()))
                .toList();
        List<Member> voters = apart.isEmpty() ? nodes : apart;
        List<Member> silent =
                nodes.stream().filter(node -> !heard.contains(node.name())).toList();
        List<String> running = silent.stream()
                .filter(node -> node.up() && (need == Need.EVERY_RUNNING_NODE || apart.contains(node)))
                .map(Member::name)
                .toList();
        if (!running.isEmpty()) {
            return some(running);
        }
        silent = silent.stream().filter(voters::contains).toList();
        int lacking = silent.size() - voters.size() / 2;
        return lacking > 0
                ? lacking + " of " + some(silent.stream().map(Member::name).toList())
                : null;
    }

    private static boolean storesData(Member node) {
        return node.role() == Role.BROKER || node.role() == Role.INDEXER || node.role() == Role.OBJECT_STORE;
    }

    private static String some(List<String> names) {
        return names.size() <= MAX_NAMED
                ? String.join(", ", names)
                : String.join(", ", names.subList(0, MAX_NAMED)) + " and " + (names.size() - MAX_NAMED) + " more";
    }
}
