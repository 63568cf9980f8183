package dev.shardlog.documents.mapping;

import dev.shardlog.cluster.ClusterState;
import dev.shardlog.cluster.Command;
import dev.shardlog.cluster.TimelineJump;
import dev.shardlog.protocol.ProducerId;
import dev.shardlog.runtime.Wire;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * What a recovery of the metadata changes of the names.
 *
 * <pre>
 * deletions-in-doubt    empty; there while the log may have drops whose deletion the metadata lacks
 * </pre>
 */
public final class RecoveredNames {
    private static final String IN_DOUBT = "deletions-in-doubt";

    private RecoveredNames() {}

    /**
     * Clients may know later aliases, so their version jumps. The log may have first writes whose index was not archived.
     * A shard whose drop lay in a gap would stay in the deleted
     * generation, so each name's last drop is then logged again.
     */
    public static Command.Put command(TimelineJump jump, ProducerId dropper, boolean mayLackDeletion) {
        ClusterState found = jump.found();
        Map<String, byte[]> writes = new TreeMap<>();
        writes.put(AliasHistory.VERSION, Wire.encode(AliasHistory.storedVersion(found) + jump.step()));
        writes.put(Creations.COMPLETE, Wire.encode(false));
        for (String name : Names.all(found)) {
            if (!jump.gaps().isEmpty() && Names.of(found, name).generation() > 0) {
                writes.put(Names.CLEARING + name, Wire.encode(dropper));
            }
        }
        if (mayLackDeletion) {
            writes.put(IN_DOUBT, new byte[0]);
        }
        return new Command.Put(Map.of(), writes, List.of());
    }

    /**
     * Whether no write may be logged yet. An indexer that meets a lost deletion's drop finishes it in every shard, which would take
     * what the shards without the drop had acknowledged since the recovery.
     */
    public static boolean holdWrites(ClusterState state) {
        return state.values().containsKey(IN_DOUBT) && !state.layout().isEmpty();
    }

    /** Commit it once the tails after a state that {@linkplain #holdWrites holds writes} have been applied. */
    public static Command.Put release() {
        return new Command.Put(Map.of(), Map.of(), List.of(IN_DOUBT));
    }
}
