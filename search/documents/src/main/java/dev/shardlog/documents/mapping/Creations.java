package dev.shardlog.documents.mapping;

import dev.shardlog.cluster.ClusterState;
import dev.shardlog.cluster.Command;
import dev.shardlog.cluster.Stored;
import dev.shardlog.cluster.ValueKey;
import dev.shardlog.runtime.Failure;
import dev.shardlog.runtime.Wire;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The indexes that first writes can create in one state. A writer commits an index before it logs a write to it, so the metadata alone
 * says which exist. The exceptions are writes that were logged up to 0.4.0, or while the cluster had no room: an indexer may still
 * create their index when it applies them.
 *
 * <pre>
 * indexes-complete    true once all such writes have been applied, and false again when the last free index is taken
 * </pre>
 */
public final class Creations {
    public static final String COMPLETE = ValueKey.INDEXES_COMPLETE.text();

    private final ClusterState state;
    private final boolean hasRoom;
    private final boolean hasRoomForNames;

    public Creations(ClusterState state) {
        this.state = state;
        this.hasRoom = !Capacity.of(state).lacks(Shortages.Kind.INDEXES);
        this.hasRoomForNames = state.values(Names.NAMES).size() < Names.MAX_NAMES;
    }

    /** Whether this valid name has no index, and can get one. */
    public boolean canCreate(String name) {
        return hasRoom
                && !Names.isIndex(state, name)
                && !Names.isAlias(state, name)
                && (hasRoomForNames || state.values().containsKey(Names.NAMES + name));
    }

    /** Creates those of the indexes that are still missing, and fit. Null if there is none. */
    public Command.@Nullable Put command(List<String> scopes) {
        Growth growth = new Growth(state);
        for (String scope : scopes) {
            String name = Names.nameOf(scope);
            if (canCreate(name)
                    && growth.canCreate()
                    && !growth.isLarge()
                    && scope.equals(Names.presentScope(state, name))) {
                try {
                    var _ = growth.create(scope);
                } catch (Failure refused) {
                    // Its template no longer fits. Its writes are turned away, and a request to create it is told why.
                }
            }
        }
        return growth.isEmpty() ? null : growth.command();
    }

    /** Whether this state has the index of every write that was acknowledged before it was read. */
    public static boolean areComplete(ClusterState state) {
        Stored stored = state.values().get(COMPLETE);
        return stored != null && Wire.decode(stored.bytes(), Boolean.class);
    }

    /**
     * Whether every write that is logged without its index lies below its shard's tail. Room comes back only with a deletion, and each
     * writer logs the drop of that behind the last such write.
     */
    public static boolean mayComplete(ClusterState state) {
        return !state.layout().isEmpty() && state.values(Names.CLEARING).isEmpty() && new Creations(state).hasRoom;
    }

    /** Commit it once the tails after a state that {@link #mayComplete} have been applied. It conflicts if the cluster has been full since. */
    public static Command.Put complete(ClusterState state) {
        return new Command.Put(
                Map.of(COMPLETE, state.versionOf(COMPLETE)), Map.of(COMPLETE, Wire.encode(true)), List.of());
    }
}
