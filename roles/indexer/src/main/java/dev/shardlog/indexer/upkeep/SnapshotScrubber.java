package dev.shardlog.indexer.upkeep;

import dev.shardlog.cluster.ClusterState;
import dev.shardlog.cluster.Partition;
import dev.shardlog.indexer.recovery.Recovery;
import dev.shardlog.indexer.resources.IndexerContext;
import dev.shardlog.indexer.snapshot.PackReader;
import dev.shardlog.indexer.snapshot.Snapshot;
import dev.shardlog.indexer.snapshot.SnapshotManifest;
import dev.shardlog.indexer.snapshot.SnapshotObjects;
import dev.shardlog.runtime.Done;
import dev.shardlog.runtime.Failure;
import dev.shardlog.runtime.Loop;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Reads a partition's snapshot from the bucket, over and over and slowly, so that damage is found while a replica can still
 * replace it. Of the replicas that are up, the first does this.
 */
public final class SnapshotScrubber {
    private static final long BYTES_PER_MILLISECOND = 256;
    private static final Duration REST = Duration.ofMinutes(1);

    private final IndexerContext around;
    private final Loop loop;
    private final Partition partition;
    private final SnapshotObjects objects;
    private boolean wanted;
    private boolean running;
    private boolean outOfTurn;

    public SnapshotScrubber(IndexerContext around, Partition partition) {
        this.around = around;
        this.loop = around.loop();
        this.partition = partition;
        this.objects = new SnapshotObjects(around, partition);
    }

    public void start() {
        wanted = true;
        if (!running) {
            running = true;
            rest();
        }
    }

    public void stop() {
        wanted = false;
    }

    /** One pass now, whoever's turn it is. */
    public void passOnce() {
        if (!outOfTurn) {
            outOfTurn = true;
            loop.after(pass(), () -> outOfTurn = false);
        }
    }

    private void rest() {
        running = wanted;
        if (running) {
            loop.schedule(REST, () -> loop.after(outOfTurn ? Done.now() : pass(), this::rest));
        }
    }

    private CompletableFuture<Done> pass() {
        Snapshot snapshot = toScrub();
        return snapshot == null ? Done.now() : manifestOf(snapshot).thenCompose(manifest -> check(manifest.files()));
    }

    private @Nullable Snapshot toScrub() {
        ClusterState state = around.metadata().state();
        Snapshot snapshot = Snapshot.of(state, partition);
        boolean first = Recovery.replicasUp(state, partition).stream().limit(1).anyMatch(around.name()::equals);
        return wanted && (first || outOfTurn) && snapshot != null && !snapshot.damaged() ? snapshot : null;
    }

    private CompletableFuture<SnapshotManifest> manifestOf(Snapshot snapshot) {
        return objects.manifestOf(snapshot).exceptionally(error -> {
            Failure failure = Failure.of(error);
            if (failure.kind() == Failure.Kind.GONE) {
                snapshot.markDamaged(around, partition, failure);
            }
            throw failure;
        });
    }

    private CompletableFuture<Done> check(List<SnapshotManifest.Entry> files) {
        PackReader reader = new PackReader(objects, around.chores(), files, (file, bytes, offset, length) -> {});
        return readOn(reader).exceptionallyCompose(error -> goOnAfter(Failure.of(error), reader.unread()));
    }

    private CompletableFuture<Done> readOn(PackReader reader) {
        return reader.isDone() || toScrub() == null
                ? Done.now()
                : reader.readPack()
                        .thenCompose(bytes -> loop.sleep(Duration.ofMillis(bytes / BYTES_PER_MILLISECOND)))
                        .thenCompose(rested -> readOn(reader));
    }

    /** A pass outlasts many snapshots, so a file that is gone counts only if the newest one still needs it. */
    private CompletableFuture<Done> goOnAfter(Failure failure, List<SnapshotManifest.Entry> unread) {
        Snapshot newest = toScrub();
        if (newest == null) {
            return Done.now();
        }
        if (failure.kind() != Failure.Kind.GONE) {
            return loop.sleep(REST).thenCompose(rested -> check(unread));
        }
        return manifestOf(newest).thenCompose(manifest -> {
            if (manifest.files().contains(unread.getFirst())) {
                newest.markDamaged(around, partition, failure);
                return Done.now();
            }
            return check(unread.stream().filter(manifest.files()::contains).toList());
        });
    }
}
