package dev.shardlog.cluster;

import dev.shardlog.log.RebuildMark;
import java.util.List;
import java.util.Map;

/**
 * Keeps log off a broker that a recovery could overlook. One that is added to a running cluster waits until
 *
 * <ul>
 *   <li>its first join is archived, so that a recovery asks it; or
 *   <li>two archived brokers have a {@linkplain ArchiveState#debt debt} for that join on their disks. A recovery then finds the
 *       debt or misses both disks, and either makes it demand that a loss be accepted.
 * </ul>
 *
 * The brokers that a cluster is created with wait for nothing, since every state names them.
 */
public final class AddedBrokers {
    /** Each key ends with a broker's name. Its version is that of the broker's first join. */
    private static final String JOINED = ValueKey.JOINED_BROKERS.text();

    /** Each key ends with the names of an added broker and of one that has noted the debt for it. */
    private static final String NOTED = ValueKey.NOTED_BROKERS.text();

    private static final byte[] EMPTY = new byte[0];

    private AddedBrokers() {}

    /** Those that may hold no log yet. */
    public static List<String> waiting(ClusterState state) {
        Map<String, Stored> joined = state.values(JOINED);
        if (joined.isEmpty() || !ArchiveState.isKept(state)) {
            return List.of();
        }
        ArchiveState archive = ArchiveState.of(state);
        return joined.keySet().stream()
                .map(key -> key.substring(JOINED.length()))
                .filter(name -> !archive.covers(joinedAt(state, name))
                        && state.values(notesOf(name)).size() < RebuildMark.WRITE_QUORUM)
                .toList();
    }

    /** The version of a broker's first join, or 0 if every archived state names it. */
    public static long joinedAt(ClusterState state, String broker) {
        return state.versionOf(JOINED + broker);
    }

    /** Those that wait for this node to note a debt. Only the disk of an archived broker counts. */
    public static List<String> waitingFor(ClusterState state, String witness) {
        Member self = state.members().get(witness);
        return self == null || self.role() != Role.BROKER
                ? List.of()
                : waiting(state).stream()
                        .filter(name -> ArchiveState.of(state).covers(joinedAt(state, witness))
                                && state.versionOf(notesOf(name) + witness) == 0)
                        .toList();
    }

    /** Reports that the witness has synced a debt which is no older than the added broker's join. */
    public static Command noted(String added, String witness) {
        return new Command.Put(Map.of(), Map.of(notesOf(added) + witness, EMPTY), List.of());
    }

    static void add(Draft draft, String broker) {
        if (ArchiveState.isKept(draft.before)) {
            draft.values().put(JOINED + broker, new Stored(draft.version(), EMPTY));
        }
    }

    private static String notesOf(String added) {
        return NOTED + added + "/";
    }
}
