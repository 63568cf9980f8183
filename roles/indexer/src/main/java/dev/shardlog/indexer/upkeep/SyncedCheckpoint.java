package dev.shardlog.indexer.upkeep;

import dev.shardlog.index.store.IndexFiles;
import dev.shardlog.index.store.IndexStore;
import dev.shardlog.indexer.replica.Replica;
import dev.shardlog.indexer.resources.IndexerContext;
import dev.shardlog.runtime.Done;
import dev.shardlog.runtime.Loop;
import dev.shardlog.runtime.Worker;
import java.io.IOException;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps one recent checkpoint of a replica whole on the disk, so that a loss of power costs a short replay and no download. The
 * others are not synced, since most of their new files are gone before the disk would have to take them. Nothing waits for it.
 * See journal/synced-checkpoints.md.
 */
final class SyncedCheckpoint {
    private static final Logger LOG = LoggerFactory.getLogger(SyncedCheckpoint.class);

    /** Linux usually writes a file after this long anyway. */
    private static final Duration PERIOD = Duration.ofSeconds(30);

    private record Kept(IndexStore.Pin pin, Map<String, IndexStore.Size> segments) {}

    private final Loop loop;
    private final int partition;
    private final Worker worker;

    /** So much of the disk may be held for segments that are gone, however small the partition is. */
    private final long slackBytes;

    /** Copies that share a disk have often been opened together. */
    private final long headStartNs;

    private @Nullable IndexStore store;
    private @Nullable Kept kept;
    private long begunNs;
    private boolean wanted;
    private boolean syncing;

    SyncedCheckpoint(IndexerContext around, int partition) {
        this.loop = around.loop();
        this.partition = partition;
        this.worker = loop.worker("sync-" + partition);
        this.slackBytes = around.tuning().bufferBytes();
        this.headStartNs = new SplittableRandom((around.name() + partition).hashCode()).nextLong(PERIOD.toNanos() / 2);
    }

    void tick(Replica replica, Duration snapshotPeriod) {
        IndexStore open = replica.store();
        if (!open.equals(store)) {
            store = open;
            kept = null;
            begunNs = loop.nowNs() - headStartNs;
        }
        // A checkpoint that a snapshot has overtaken is not opened.
        wanted = snapshotPeriod.compareTo(PERIOD) > 0;
        if (kept != null && (!wanted || holdsTooMuch(kept, open))) {
            open.unpin(kept.pin());
            kept = null;
        }
    }

    private boolean holdsTooMuch(Kept old, IndexStore open) {
        Set<String> present = open.segmentSizes().keySet();
        long goneBytes = old.segments().entrySet().stream()
                .filter(segment -> !present.contains(segment.getKey()))
                .mapToLong(segment -> segment.getValue().bytes())
                .sum();
        return goneBytes > Math.max(slackBytes, open.tally().bytes() / 2);
    }

    boolean isDue(Replica replica) {
        if (!wanted || syncing || !loop.hasElapsed(begunNs, PERIOD)) {
            return false;
        }
        return kept == null
                ? Arrays.stream(replica.applied()).anyMatch(position -> position > 0)
                : !Arrays.equals(kept.pin().positions(), replica.applied())
                        || !kept.segments().equals(replica.store().segmentSizes());
    }

    /** Completes once the next is written. The last one stays until that has been synced too. */
    CompletableFuture<IndexStore.Pin> renew(Replica replica) {
        IndexStore open = replica.store();
        Map<String, IndexStore.Size> segments = open.segmentSizes();
        syncing = true;
        begunNs = loop.nowNs();
        CompletableFuture<IndexStore.Pin> written = replica.pin();
        loop.after(written.thenCompose(pin -> sync(open, new Kept(pin, segments))), () -> syncing = false);
        return written;
    }

    private CompletableFuture<Done> sync(IndexStore open, Kept next) {
        Set<IndexFiles.Identity> onDisk =
                kept == null ? Set.of() : Set.copyOf(kept.pin().files());
        List<IndexFiles.Identity> added = next.pin().files().stream()
                .filter(file -> !onDisk.contains(file))
                .toList();
        return worker.run(() -> syncs(open, added)).thenApply(whole -> {
            if (open.equals(store)) {
                // The last one goes even after a failure, since it may hold what has to be erased.
                if (kept != null) {
                    open.unpin(kept.pin());
                }
                kept = whole ? next : null;
            }
            if (!whole) {
                open.unpin(next.pin());
            }
            return Done.DONE;
        });
    }

    /** The replica goes on after a failure. If the disk has lost something, a checksum will show it. */
    private boolean syncs(IndexStore open, List<IndexFiles.Identity> files) {
        try {
            IndexFiles.sync(open.folder(), files);
            return true;
        } catch (IOException trouble) {
            if (!open.isDown()) {
                LOG.warn("cannot sync a checkpoint of partition {}: {}", partition, trouble.toString());
            }
            return false;
        }
    }
}
