package dev.shardlog.cluster;

import static java.util.Objects.requireNonNull;

import dev.shardlog.log.Segment;
import java.util.ArrayDeque;
import java.util.Collections;
import java.util.Comparator;
import java.util.Deque;
import java.util.List;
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
     * After a full stop the first writer to join adopts every shard, and would have to take them all over while it is cold. So each
     * later one takes its part of those that have been passed on unopened. A shard's first heir is left to finish.
     */
    static void shareUnopened(Draft draft, String writer) {
        if (draft.replaysOldLog() || !draft.settings.expected().containsKey(writer)) {
            return;
        }
        Map<String, Integer> counts = new TreeMap<>();
        Map<String, Deque<Integer>> unopened = new TreeMap<>();
        for (Shard shard : draft.shards()) {
            counts.merge(shard.owner(), 1, Integer::sum);
            Segment open = shard.chain().open();
            if (open != null && shard.chain().epoch() - open.id().epoch() > 1) {
                unopened.computeIfAbsent(shard.owner(), _ -> new ArrayDeque<>()).add(shard.number());
            }
        }
        int own = counts.getOrDefault(writer, 0);
        unopened.remove(writer);
        while (!unopened.isEmpty()) {
            String giver = Collections.max(unopened.keySet(), Comparator.comparing(counts::get));
            Deque<Integer> spare = requireNonNull(unopened.get(giver));
            if (counts.merge(giver, -1, Integer::sum) < ++own) {
                return;
            }
            // Takeovers begin with the lowest number.
            draft.changeShard(spare.removeLast(), shard -> shard.ownedBy(writer));
            if (spare.isEmpty()) {
                unopened.remove(giver);
            }
        }
    }

    /**
     * Spreads the shards that have no running owner over the running writers with the fewest. One that is leaving keeps its shards
     * until the metadata leader has found a writer that could take each over, and gets more only while no other runs.
     */
    static void adoptOrphans(Draft draft) {
        List<String> running = draft.members().values().stream()
                .filter(member -> member.role() == Role.WRITER && member.up())
                .map(Member::name)
                .toList();
        List<String> staying =
                running.stream().filter(draft.settings.expected()::containsKey).toList();
        NavigableMap<String, Integer> counts = new TreeMap<>();
        (staying.isEmpty() && !draft.replaysOldLog() ? running : staying).forEach(name -> counts.put(name, 0));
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
