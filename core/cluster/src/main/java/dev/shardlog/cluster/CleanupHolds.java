package dev.shardlog.cluster;

import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;

/** Keeps each indexer's hold on the log's cleanup in step with the partitions that it is given. */
final class CleanupHolds {
    private CleanupHolds() {}

    /**
     * Makes this the layout. An indexer that gains a partition holds its shards from the head, even if it had passed that
     * for another partition. Its hold gets a new generation, which fences what it passed before it knew.
     */
    static void adopt(Draft draft, Layout layout) {
        Map<String, List<Partition>> before = byHolder(draft.layout);
        Map<String, List<Partition>> after = byHolder(layout);
        before.keySet().stream().filter(name -> !after.containsKey(name)).forEach(draft.consumers()::remove);
        after.forEach((name, partitions) -> hold(draft, name, before.getOrDefault(name, List.of()), partitions));
        draft.layout = layout;
    }

    /**
     * An indexer holds these of its shards from the head again. Its hold gets a new generation, so that no pass which is
     * still on its way undoes that.
     */
    static void rewind(Draft draft, String indexer, Subscription hold, Collection<Integer> shards) {
        NavigableMap<Integer, Long> needed = new TreeMap<>(hold.positions());
        shards.forEach(shard -> needed.computeIfPresent(
                shard,
                (same, passed) ->
                        Math.min(passed, draft.before.shard(shard).chain().head())));
        long generation = draft.replaysOldLog() ? hold.generation() : draft.version();
        draft.consumers().put(indexer, new Subscription(generation, hold.indexer(), needed, hold.owner()));
    }

    /** A new run may have an old or empty disk, so what earlier runs passed no longer counts. */
    static void restart(Draft draft, String indexer) {
        Subscription hold = draft.before.consumers().get(indexer);
        if (hold != null && hold.indexer() && !draft.replaysOldLog()) {
            rewind(draft, indexer, hold, hold.positions().keySet());
        }
    }

    private static void hold(Draft draft, String indexer, List<Partition> before, List<Partition> after) {
        Subscription known = draft.consumers().get(indexer);
        Map<Integer, Long> passed = known == null ? Map.of() : known.positions();
        long generation = known == null ? 0 : known.generation();
        NavigableMap<Integer, Long> positions = new TreeMap<>();
        for (Partition partition : after) {
            boolean gained = before.stream().noneMatch(old -> old.id() == partition.id());
            if (gained && draft.before.isCreated() && !draft.replaysOldLog()) {
                generation = draft.version();
            }
            for (int shard : partition.shards()) {
                long head = draft.shards().get(shard).chain().head();
                positions.merge(shard, gained ? head : passed.getOrDefault(shard, head), Math::min);
            }
        }
        draft.consumers().put(indexer, new Subscription(generation, true, positions));
    }

    private static Map<String, List<Partition>> byHolder(Layout layout) {
        Map<String, List<Partition>> held = new TreeMap<>();
        layout.all()
                .forEach(partition -> partition
                        .holders()
                        .forEach(name -> held.computeIfAbsent(name, unseen -> new ArrayList<>())
                                .add(partition)));
        return held;
    }
}
