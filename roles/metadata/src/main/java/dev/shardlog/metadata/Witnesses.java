package dev.shardlog.metadata;

import dev.shardlog.cluster.ClusterState;
import dev.shardlog.cluster.Eras;
import dev.shardlog.cluster.Member;
import dev.shardlog.cluster.Role;
import dev.shardlog.cluster.Seen;
import dev.shardlog.cluster.Testimony;
import dev.shardlog.loglet.Registry.Liveness;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.BinaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * What the cluster's nodes have told a {@link Gate} about the versions that they have seen. Nodes see only what is committed, so
 * one that has seen more than a log holds proves that log old. And a command that no node has seen has had no effect.
 */
final class Witnesses {
    private static final int MAX_NAMED = 8;
    private static final String NEWER_DISK =
            "a newer disk, or 'shardlog recover': the metadata here lacks commands that have been seen by ";

    /** Who has to be heard before a log is taken. One that has seen more objects in any case. */
    enum Need {
        ANY_NODE,
        /** And at least half of all. */
        EVERY_RUNNING_NODE,
        /** Those that were down too: any that answer first may be as old as the disk. */
        EVERY_NODE
    }

    private final Map<String, Seen> seen = new TreeMap<>();

    private final Set<String> heard = new HashSet<>();
    private final Set<String> lost = new HashSet<>();

    /** @param isFinal whether no earlier store can still commit, so that the node will see no more */
    void hear(Testimony testimony, boolean isFinal) {
        seen.merge(testimony.name(), testimony.seen(), BinaryOperator.maxBy(Comparator.comparingLong(Seen::version)));
        if (isFinal) {
            heard.add(testimony.name());
        }
    }

    /** The furthest point that each node has told of so far. */
    List<Seen> told() {
        return List.copyOf(seen.values());
    }

    /** What to wait for because nodes have seen what a state lacks; or null. */
    @Nullable
    String objection(ClusterState state) {
        List<String> ahead = seen.entrySet().stream()
                .filter(node -> !Eras.includes(state, node.getValue()))
                .map(Map.Entry::getKey)
                .toList();
        return ahead.isEmpty() ? null : NEWER_DISK + some(ahead);
    }

    /** What a disputed store waits for. */
    static String newerDisk(Testimony dispute) {
        return NEWER_DISK + dispute.name();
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
        if (need == Need.ANY_NODE) {
            boolean someStoreData = nodes.stream().anyMatch(node -> node.role().storesData());
            return nodes.stream().anyMatch(node -> heard.contains(node.name()) && (!someStoreData || remembers(node)))
                    ? null
                    : "any other node";
        }
        List<Member> silent =
                nodes.stream().filter(node -> !heard.contains(node.name())).toList();

        List<String> required = silent.stream()
                .filter(node -> node.up() || need == Need.EVERY_NODE)
                .map(Member::name)
                .toList();
        if (!required.isEmpty()) {
            return some(required);
        }
        int lacking = silent.size() - nodes.size() / 2;
        return lacking > 0
                ? lacking + " of " + some(silent.stream().map(Member::name).toList())
                : null;
    }

    /** The other roles may start on a new disk each time. Then they have not forgotten by a fault, and prove nothing. */
    private boolean remembers(Member node) {
        return node.role().storesData()
                || seen.getOrDefault(node.name(), Seen.NOTHING).version() > 0;
    }

    private static String some(List<String> names) {
        return names.size() <= MAX_NAMED
                ? String.join(", ", names)
                : String.join(", ", names.subList(0, MAX_NAMED)) + " and " + (names.size() - MAX_NAMED) + " more";
    }
}
