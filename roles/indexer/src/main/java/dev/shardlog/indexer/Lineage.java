package dev.shardlog.indexer;

import dev.shardlog.index.store.IndexStore;
import dev.shardlog.indexer.segments.Positions;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Where a replica's files stand against the partition's snapshot. Replicas of 0.2.0 could differ, so files that descend from
 * that release are equal only if they have one {@linkplain IndexStore#lineage lineage}. The first snapshot after the upgrade
 * chooses it, unless a replica has more documents at its positions, and files that were built from the whole log outrank any other.
 */
enum Lineage {
    SETTLED,
    /** The replica should upload soon, for the others to follow. */
    LEADS,
    /** It has to apply more before it can be compared. */
    BEHIND,
    /** The replica has to be rebuilt from the snapshot. */
    FOLLOWS;

    static Lineage of(IndexStore store, @Nullable Snapshot snapshot) {
        boolean fromLog = store.lineage().equals(IndexStore.FROM_LOG);
        if (snapshot == null) {
            return fromLog ? SETTLED : LEADS;
        }
        if (store.lineage().equals(snapshot.lineage())) {
            return SETTLED;
        }
        if (fromLog || snapshot.lineage() == null || snapshot.damaged()) {
            return LEADS;
        }
        if (snapshot.lineage().equals(IndexStore.FROM_LOG)) {
            return FOLLOWS;
        }
        IndexStore.Tally own = store.tally();
        if (!Positions.reach(own.positions(), snapshot.positions())) {
            return BEHIND;
        }
        // Counts compare only at the same positions, which replicas share if nothing is being written.
        return Arrays.equals(own.positions(), snapshot.positions()) && own.documents() > snapshot.documents()
                ? LEADS
                : FOLLOWS;
    }
}
