package dev.shardlog.cluster;

import dev.shardlog.loglet.Registry.Liveness;
import dev.shardlog.runtime.Failure;
import java.util.Collection;
import java.util.List;
import java.util.Optional;

/**
 * Marks a state that may be older than the archive in the bucket. Members that have all restarted cannot rule that out, since their
 * disks and those of the nodes that they heard may have gone back together. No writer or indexer joins until the two are compared, or the
 * bucket has stayed away.
 */
public final class ArchiveDoubt {
    private static final String KEY = "archive/doubt";

    private ArchiveDoubt() {}

    /** The version that raised it, or 0 if there is none. */
    public static long since(ClusterState state) {
        return state.versionOf(KEY);
    }

    /** In words for an operator. */
    public static Optional<String> reason(ClusterState state) {
        return since(state) == 0
                ? Optional.empty()
                : Optional.of("every metadata member has restarted, so no writer or indexer joins until the metadata"
                        + " has been compared with its archive in the bucket, or after 'declare-lost' of "
                        + String.join(", ", readers(state, state.members().values())));
    }

    static void raise(Draft draft) {
        if (ArchiveState.isKept(draft.before)
                && !readers(draft.before, draft.before.members().values()).isEmpty()) {
            draft.values().put(KEY, new Stored(draft.version(), new byte[0]));
        }
    }

    static void lift(Draft draft) {
        draft.values().remove(KEY);
    }

    static void requireNone(Draft draft) {
        reason(draft.before).ifPresent(why -> {
            throw Failure.retryable(why);
        });
    }

    /** An operator who gives up every way to the bucket gives up the comparison. */
    static void noteLoss(Draft draft) {
        if (since(draft.before) > 0
                && readers(draft.before, draft.members().values()).isEmpty()) {
            lift(draft);
        }
    }

    /** Those that are not lost of the first bucket's services, or of the indexers if it has none. */
    private static List<String> readers(ClusterState state, Collection<Member> members) {
        List<Member> users = members.stream()
                .filter(node -> ArchiveState.isKeptBy(node) && !state.isLeaving(node.name()))
                .toList();
        boolean hasServices = users.stream().anyMatch(node -> node.role() == Role.OBJECT_LOG);
        return users.stream()
                .filter(node -> hasServices == (node.role() == Role.OBJECT_LOG))
                .filter(node -> node.liveness() != Liveness.LOST)
                .map(Member::name)
                .toList();
    }
}
