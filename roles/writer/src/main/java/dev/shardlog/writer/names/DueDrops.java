package dev.shardlog.writer.names;

import dev.shardlog.cluster.ArchiveState;
import dev.shardlog.cluster.ClusterState;
import dev.shardlog.cluster.Metadata;
import dev.shardlog.cluster.Shard;
import dev.shardlog.cluster.Stored;
import dev.shardlog.cluster.ValueKey;
import dev.shardlog.cluster.client.ArchiveWaits;
import dev.shardlog.documents.mapping.DropBounds;
import dev.shardlog.documents.mapping.Names;
import dev.shardlog.documents.writes.Drops;
import dev.shardlog.log.ShardLog;
import dev.shardlog.protocol.Entry;
import dev.shardlog.protocol.LastEntries;
import dev.shardlog.protocol.ProducerId;
import dev.shardlog.protocol.Write;
import dev.shardlog.runtime.Done;
import dev.shardlog.runtime.Loop;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import org.jspecify.annotations.Nullable;

/**
 * Logs the drops of the names that are being deleted. A write that was logged ahead of its shard's drop would be deleted with the old
 * generation, so the drop is staged before the first such write, or else when a gateway asks for it.
 *
 * <p>No drop is staged until its deletion is archived, or this node's disk has the debt. A recovery that knew of neither would
 * take the name for a generation that the log has ended.
 */
final class DueDrops {
    /** How many drops one request may stage or make. Its sender asks again. */
    private static final int MOST_AT_ONCE = 4096;

    private final Loop loop;
    private final Metadata metadata;
    private final Map<String, Deletion> deletions = new TreeMap<>();
    private final ArchiveWaits archive;

    /** By the version of a change, which all its names share. */
    private final Map<Long, CompletableFuture<Done>> archivals = new HashMap<>();

    DueDrops(Loop loop, Metadata metadata) {
        this.loop = loop;
        this.metadata = metadata;
        this.archive = new ArchiveWaits(loop, metadata);
    }

    void follow(ClusterState state) {
        deletions
                .values()
                .removeIf(deletion -> state.versionOf(Names.CLEARING + deletion.name) != deletion.clearing.version());
        archivals.values().removeIf(CompletableFuture::isDone);
        deletions.values().forEach(deletion -> deletion.stagedBelow.keySet().removeIf(log -> !log.isWritable()));
        DropBounds bounds =
                state.values(Names.CLEARING).size() > deletions.size() ? DropBounds.ofLastRecovery(state) : null;
        state.values(Names.CLEARING)
                .forEach((key, clearing) -> deletions.computeIfAbsent(
                        key.substring(Names.CLEARING.length()), name -> new Deletion(state, name, clearing, bounds)));
    }

    boolean isEmpty() {
        return deletions.isEmpty();
    }

    /** Returns whether a write to this name that the log takes next will belong to the name's present generation. */
    boolean stage(String name, ShardLog log) {
        Deletion deletion = deletions.get(name);
        return deletion == null || deletion.stage(log);
    }

    /** Stages the drops that are due by a version of the metadata, and returns the logs that have released them all. */
    List<ShardLog> finish(List<ShardLog> logs, long version) {
        List<ShardLog> finished = new ArrayList<>(logs);
        int work = 0;
        for (Deletion deletion : deletions.values()) {
            if (work >= MOST_AT_ONCE) {
                return List.of();
            }
            if (deletion.clearing.version() <= version) {
                int before = deletion.stagedBelow.size();
                logs.forEach(deletion::stage);
                work += deletion.stagedBelow.size() > before ? deletion.shards : 0;
                finished.removeIf(log -> log.tail() < deletion.stagedBelow.getOrDefault(log, Long.MAX_VALUE));
            }
        }
        return finished;
    }

    /** If not, it sees to that. */
    private boolean isRecoverable(long version) {
        archivals.values().removeIf(CompletableFuture::isCompletedExceptionally);
        return archivals.computeIfAbsent(version, archive::archivedOrOwed).state() == Future.State.SUCCESS
                && (!ArchiveState.isInDebt(metadata.state())
                        || ArchiveState.of(metadata.state()).covers(version)
                        || metadata.debtOnDisk() >= version);
    }

    private final class Deletion {
        final String name;
        final Stored clearing;
        final int shards;

        /** For each log that has the drop, a position beyond it. */
        final Map<ShardLog, Long> stagedBelow = new HashMap<>();

        private final int generation;

        /** Whether a recovery has asked for it, in case a gap has taken the first. */
        private final boolean isRepeat;

        /** By shard, a position beyond the first, if the recovery knew one. */
        private final long @Nullable [] below;

        /** By shard. They are made when first needed. */
        private List<Write> drops = List.of();

        Deletion(ClusterState state, String name, Stored clearing, @Nullable DropBounds bounds) {
            this.isRepeat = state.versionOf(ValueKey.RECOVERIES.text()) == clearing.version();
            this.below = bounds != null && isRepeat && bounds.repeated().contains(name) ? bounds.below() : null;
            this.name = name;
            this.clearing = clearing;
            this.shards = state.shards().size();
            this.generation = Names.of(state, name).generation() - 1;
        }

        /** A shard may have forgotten the deletion's producer, and then gets the drop under a new one. A second drop ends nothing. */
        boolean stage(ShardLog log) {
            if (!stagedBelow.containsKey(log) && isRecoverable(clearing.version()) && hasDrop(log)) {
                stagedBelow.put(log, log.next());
            }
            return stagedBelow.containsKey(log);
        }

        private boolean hasDrop(ShardLog log) {
            ProducerId producer = Drops.producerOf(name, clearing);
            boolean isOfNoUse = false;
            if (isRepeat) {
                Shard shard = metadata.state().shard(log.shard());
                LastEntries.Last first = log.lastEntry(producer);
                if (!shard.isOpen() || shard.chain().isRebuilding() || first == null) {
                    return false; // The chain does not show all its gaps yet.
                }
                if (below != null && shard.chain().gaps().stream().allMatch(gap -> gap.from() >= below[log.shard()])) {
                    return true;
                }
                isOfNoUse = first.sequence() > 0 && shard.chain().gapAt(first.position()) != null;
            }
            return (!isOfNoUse && offer(log, producer)) || offer(log, ProducerId.issue(loop, metadata.nowMicros()));
        }

        private boolean offer(ShardLog log, ProducerId producer) {
            if (drops.isEmpty()) {
                drops = Drops.of(name, generation, shards);
            }
            Entry entry = Entry.of(log.shard(), List.of(drops.get(log.shard())));
            entry.number(producer, 1, 0);
            if (!log.holds(entry)) {
                log.offer(entry, (place, verdict, position, timestamp) -> {}, 0, null);
            }
            return log.holds(entry);
        }
    }
}
