package dev.shardlog.cluster;

import java.util.Collections;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;

/** Gives shards to writers. It runs inside the state machine, so a takeover needs no coordinator. */
final class Ownership {
    private Ownership() {}

    /** A new run of a writer has no memory of its segments, so it takes over from its own last run. */
    static void restart(Draft draft, String writer) {
        draft.shards().replaceAll(shard -> shard.owner().equals(writer) ? shard.ownedBy(writer) : shard);
    }

    /**
     * Spreads the shards that have no running owner over the running writers with the fewest. One that is leaving keeps its shards
     * until the metadata leader has found a writer that could take each over.
     */
    static void adoptOrphans(Draft draft) {
        NavigableMap<String, Integer> counts = new TreeMap<>();
        for (Member member : draft.members().values()) {
            if (member.role() == Role.WRITER
                    && member.up()
                    && draft.settings.expected().containsKey(member.name())) {
                counts.put(member.name(), 0);
            }
        }
        if (counts.isEmpty()) {
            return;
        }
        draft.shards().forEach(shard -> counts.computeIfPresent(shard.owner(), (name, count) -> count + 1));
        draft.shards().replaceAll(shard -> {
            Member owner = draft.members().get(shard.owner());
            if (counts.containsKey(shard.owner()) || (owner != null && owner.up() && !draft.replaysOldLog())) {
                return shard;
            }
            String lightest = Collections.min(counts.entrySet(), Map.Entry.comparingByValue())
                    .getKey();
            counts.merge(lightest, 1, Integer::sum);
            return shard.ownedBy(lightest);
        });
    }
}
