package dev.shardlog.writer.takeover;

import dev.shardlog.cluster.ArchiveState;
import dev.shardlog.cluster.ClusterState;
import dev.shardlog.cluster.Metadata;
import dev.shardlog.cluster.Role;
import dev.shardlog.log.Segment;
import dev.shardlog.log.ShardLog;
import java.util.HashMap;
import java.util.Map;
import java.util.function.ObjLongConsumer;

/**
 * Holds back the releases of an heir that begins on brokers, until the archive has its first link. A rebuild then knows where the
 * writes of its deposed predecessor end, even if every disk is lost.
 */
public final class ArchivedStarts {
    private static final class Start {
        final ShardLog log;
        long version = Long.MAX_VALUE;
        long position;
        boolean isKnown;

        Start(ShardLog log) {
            this.log = log;
        }
    }

    private final Metadata metadata;
    private final ObjLongConsumer<ShardLog> next;
    private final Map<Integer, Start> starts = new HashMap<>();

    public ArchivedStarts(Metadata metadata, ObjLongConsumer<ShardLog> next) {
        this.metadata = metadata;
        this.next = next;
        metadata.onChange(() -> starts.values().stream().filter(start -> !start.isKnown).toList().forEach(this::judge));
    }

    /** Passes a durable position on, now or later. */
    public void add(ShardLog log, long position) {
        Start start = starts.compute(log.shard(), (_, known) -> known != null && known.log.equals(log) ? known : new Start(log));
        start.position = position;
        judge(start);
    }

    private void judge(Start start) {
        ClusterState state = metadata.state();
        Segment open = state.shard(start.log.shard()).chain().open();
        if (!start.isKnown && open != null && open.id().epoch() == start.log.epoch()) {
            start.version = Math.min(start.version, state.version());
            start.isKnown = state.shard(start.log.shard()).chain().segments().size() == 1
                    || state.backend(open.backend()).servedBy() != Role.BROKER
                    || !ArchiveState.isKept(state)
                    || ArchiveState.of(state).covers(start.version);
        }
        if (start.isKnown) {
            next.accept(start.log, start.position);
        }
    }
}
