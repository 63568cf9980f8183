package dev.shardlog.writer;

import dev.shardlog.cluster.ClusterState;
import dev.shardlog.cluster.Stored;
import dev.shardlog.documents.mapping.Names;
import dev.shardlog.documents.writes.Drops;
import dev.shardlog.log.ShardLog;
import dev.shardlog.protocol.Append.Verdict;
import dev.shardlog.protocol.Entry;
import dev.shardlog.protocol.Write;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * The drops that some shard may still lack. A write that was logged ahead of its shard's drop would be deleted with the old
 * generation, so the writer logs that drop itself. The copy from the node that finishes the deletion is then a resend.
 */
final class DueDrops {
    /** By scope, and then by shard. They are made when first needed. */
    private final Map<String, List<Write>> drops = new HashMap<>();

    private ClusterState state = ClusterState.UNCREATED;
    private boolean empty = true;

    void follow(ClusterState latest) {
        state = latest;
        empty = latest.values(Names.CLEARING).isEmpty();
        drops.keySet().removeIf(scope -> !Names.isClearing(latest, Names.nameOf(scope)));
    }

    boolean isEmpty() {
        return empty;
    }

    /** Returns whether a write to this name that the log takes next will belong to the name's present generation. */
    boolean stage(String name, ShardLog log) {
        Stored clearing = state.values().get(Names.CLEARING + name);
        if (clearing == null) {
            return true;
        }
        int ended = Names.of(state, name).generation() - 1;
        Write drop = drops.computeIfAbsent(
                        Names.scope(name, ended),
                        scope -> Drops.of(name, ended, state.shards().size()))
                .get(log.shard());
        Entry entry = Entry.of(log.shard(), List.of(drop));
        entry.number(Drops.producerOf(name, clearing), 1, 0);
        if (log.holds(entry)) {
            return true;
        }
        // A refusal comes at once. Silence means that the drop has its position, and is not durable yet.
        List<Verdict> verdicts = new ArrayList<>();
        log.offer(entry, (place, verdict, position, timestamp) -> verdicts.add(verdict), 0, null);
        return verdicts.stream().allMatch(Verdict.LOGGED::equals);
    }
}
