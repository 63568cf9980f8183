package dev.shardlog.cluster;

import dev.shardlog.loglet.Registry.Liveness;
import dev.shardlog.runtime.Failure;
import java.util.List;
import java.util.Optional;

/**
 * Marks a state that may be older than the archive in the bucket. Members of which most have restarted cannot rule that out, since their
 * disks and those of the nodes that they heard may have gone back together. No writer or indexer joins until the two are compared, however
 * long the bucket is away, or an operator gives that up.
 */
public final class ArchiveDoubt {
    private static final String KEY = ValueKey.ARCHIVE_DOUBT.text();

    private ArchiveDoubt() {}

    /** The version that raised it, or 0 if there is none. */
    public static long since(ClusterState state) {
        return state.versionOf(KEY);
    }

    /** In words for an operator. */
    public static Optional<String> reason(ClusterState state) {
        if (since(state) == 0) {
            return Optional.empty();
        }
        return hasNoReaderYet(state)
                ? Optional.of(
                        "the cluster is new, or runs on its first files, so no writer or indexer joins until the metadata"
                                + " has been compared with its archive in the bucket; start "
                                + String.join(" or ", readers(state)))
                : Optional.of(
                        "most metadata members have restarted, or the cluster is new, so no writer or indexer joins until the metadata"
                                + " has been compared with its archive in the bucket. If the bucket will not answer soon, and no disk is a backup, stop and 'declare-lost' "
                                + String.join(", ", readers(state)));
    }

    /** Whether some node could compare. That the state knows of no archive proves nothing, since it may be from before the first object. */
    public static boolean canBeSettled(ClusterState state) {
        return !readers(state).isEmpty();
    }

    static void raise(Draft draft, boolean isOnCopy) {
        if (canBeSettled(draft.before)) {
            draft.values().put(KEY, new Stored(draft.version(), new byte[isOnCopy ? 1 : 0]));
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

    /** An operator who gives up every node that it waits for gives up the comparison. */
    static void noteLoss(Draft draft) {
        if (since(draft.before) > 0) {
            List<String> readers = readers(draft.before);
            if (readers.stream()
                    .map(draft.members()::get)
                    .allMatch(node -> node != null && node.liveness() == Liveness.LOST)) {
                lift(draft);
            }
        }
    }

    private static boolean hasNoReaderYet(ClusterState state) {
        return state.members().values().stream().noneMatch(ArchiveState::isKeptBy);
    }

    /**
     * The first bucket's services that are not lost, or such indexers if there is none. A state that none has joined may be a new
     * cluster's, or the files that an old one began with, so it waits for the services that it expects.
     */
    private static List<String> readers(ClusterState state) {
        if (hasNoReaderYet(state)) {
            return state.settings().expected(Role.OBJECT_LOG);
        }
        List<Member> users = state.members().values().stream()
                .filter(node -> ArchiveState.isKeptBy(node) && !state.isLeaving(node.name()))
                .filter(node -> node.liveness() != Liveness.LOST)
                .toList();
        boolean hasServices = users.stream().anyMatch(node -> node.role() == Role.OBJECT_LOG);
        return users.stream()
                .filter(node -> hasServices == (node.role() == Role.OBJECT_LOG))
                .map(Member::name)
                .toList();
    }
}
