package dev.shardlog.documents.writes;

import dev.shardlog.cluster.ClusterState;
import dev.shardlog.documents.mapping.Mapping;
import dev.shardlog.documents.mapping.Mappings;
import dev.shardlog.documents.mapping.OverlookedFields;
import java.util.HashMap;
import java.util.Map;

/** The versions that one mapping has had, oldest first. Each is a copy of its fields, so a few are kept for the next records. For one thread. */
final class MappingVersions {
    /** Enough for a few bisections. */
    private static final int MOST_KEPT = 48;

    private final ClusterState state;
    private final Mapping latest;
    private final long[] versions;
    private final Map<Integer, Mapping> kept = new HashMap<>();

    MappingVersions(ClusterState state, Mapping latest) {
        this.state = state;
        this.latest = latest;
        this.versions = Mappings.versionsOf(state, latest.index());
    }

    int count() {
        return versions.length;
    }

    Mapping get(int place) {
        if (kept.size() == MOST_KEPT && !kept.containsKey(place)) {
            kept.clear();
        }
        long version = versions[place];
        return kept.computeIfAbsent(
                place,
                absent -> OverlookedFields.unnoticedIn(
                                Mappings.typedAsOf(state, Mappings.asOf(state, latest, version), version))
                        .withoutStrictTop());
    }
}
