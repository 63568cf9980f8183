package dev.shardlog.indexer.snapshot;

import dev.shardlog.index.store.IndexStore;
import dev.shardlog.indexer.segments.Positions;
import org.jspecify.annotations.Nullable;

/**
 * Where a replica's files stand against the partition's snapshot. Replicas of 0.2.0 could differ, so files that descend from
 * that release are equal only if they have one {@linkplain IndexStore#lineage lineage}. The first snapshot after the upgrade
 * chooses it. A replica with another adds to that snapshot what only it has, and leads if that is anything. Files that were built from the whole log outrank any other.
 */
public enum Lineage {
    SETTLED,
    /** The replica should upload soon, for the others to follow. */
    LEADS,
    /** It has to apply more before it can be compared. */
    BEHIND,
    /** The replica has to be rebuilt from the snapshot, and from what its own files have beyond that. */
    DIFFERS,
    /** The replica has to be rebuilt from the snapshot. */
    FOLLOWS;

    public static Lineage of(IndexStore store, @Nullable Snapshot snapshot) {
        boolean fromLog = store.lineage().equals(IndexStore.FROM_LOG);
        if (snapshot == null) {
            return fromLog ? SETTLED : LEADS;
        }
        if (store.lineage().equals(snapshot.lineage())) {
            return SETTLED;
        }
        if (fromLog || snapshot.lineage() == null || snapshot.damaged() || store.improvesOn(snapshot.lineage())) {
            return LEADS;
        }
        if (snapshot.lineage().equals(IndexStore.FROM_LOG)) {
            return FOLLOWS;
        }
        return Positions.reach(store.tally().positions(), snapshot.positions()) ? DIFFERS : BEHIND;
    }
}
