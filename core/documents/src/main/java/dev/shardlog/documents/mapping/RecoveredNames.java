package dev.shardlog.documents.mapping;

import dev.shardlog.cluster.ClusterState;
import dev.shardlog.cluster.Command;
import dev.shardlog.cluster.TimelineJump;
import dev.shardlog.protocol.ProducerId;
import dev.shardlog.runtime.Wire;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** What a recovery of the metadata changes of the names. */
public final class RecoveredNames {
    private RecoveredNames() {}

    /**
     * Clients may know later aliases, so their version jumps. The log may have first writes whose index was not archived.
     * A shard whose drop lay in a gap would stay in the deleted
     * generation, so each name's last drop is then logged again.
     */
    public static Command.Put command(TimelineJump jump, ProducerId dropper) {
        ClusterState found = jump.found();
        Map<String, byte[]> writes = new TreeMap<>();
        writes.put(AliasHistory.VERSION, Wire.encode(AliasHistory.storedVersion(found) + jump.step()));
        writes.put(Creations.COMPLETE, Wire.encode(false));
        for (String name : Names.all(found)) {
            if (!jump.gaps().isEmpty() && Names.of(found, name).generation() > 0) {
                writes.put(Names.CLEARING + name, Wire.encode(dropper));
            }
        }
        return new Command.Put(Map.of(), writes, List.of());
    }
}
