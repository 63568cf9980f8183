package dev.shardlog.indexer;

import static java.util.Objects.requireNonNull;

import dev.shardlog.cluster.ClusterState;
import dev.shardlog.index.files.CheckedFolder;
import dev.shardlog.index.store.IndexFiles;
import dev.shardlog.index.store.IndexStore;
import dev.shardlog.query.Partition;
import dev.shardlog.runtime.Done;
import dev.shardlog.runtime.Failure;
import dev.shardlog.runtime.Loop;
import java.io.IOException;
import java.time.Duration;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import org.apache.lucene.index.IndexNotFoundException;
import org.apache.lucene.store.Directory;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One partition on one indexer, for the life of the node. It keeps a {@link Replica} open: from the local files if
 * they verify and the log still reaches back to them, and otherwise from the snapshot.
 */
final class HostedPartition {
    private static final Logger LOG = LoggerFactory.getLogger(HostedPartition.class);
    private static final Duration RETRY_PAUSE = Duration.ofMillis(500);

    private record Opened(IndexStore store, Applier applier) {}

    private final IndexerContext around;
    private final Partition partition;
    private final long bufferBytes;
    private final Replica.Lanes lanes;
    private final Snapshots snapshots;
    private @Nullable Directory folder;
    private @Nullable Replica replica;
    private String opening = "opening its files";
    private boolean held = true;

    /** Whether nothing is open, or opening, or closing. */
    private boolean idle;

    HostedPartition(IndexerContext around, Partition partition, long bufferBytes) {
        this.around = around;
        this.partition = partition;
        this.bufferBytes = bufferBytes;
        this.lanes = new Replica.Lanes(
                around.loop().worker("apply-" + partition.id()), around.loop().worker("index-" + partition.id()));
        this.snapshots = new Snapshots(around, partition);
        open(true);
    }

    /** Says whether the partition still lists this node. One that no longer does is closed, and its files are deleted. */
    void hold(boolean listed) {
        held = listed;
        if (listed && idle) {
            idle = false;
            open(true);
        } else if (!listed && replica != null) {
            close("no longer one of its replicas", false);
        }
    }

    private void open(boolean tryLocal) {
        if (!held) {
            around.loop().detach(onFiles(() -> deleteFiles(folder())).whenComplete((done, error) -> idle = true));
            return;
        }
        // The sync also brings the type of every field that the files can hold.
        CompletableFuture<Opened> opened = around.metadata()
                .sync()
                .thenCompose(state -> onFiles(() -> new CheckedFolder(folder(), around.pages()))
                        .thenCompose(files -> onFiles(() -> tryLocal && verifies(files, state))
                                .thenCompose(usable -> usable ? Done.now() : rebuild(files, state))
                                .thenCompose(ready -> onFiles(() -> openStore(files, state)))));
        around.loop()
                .when(
                        opened,
                        parts -> {
                            replica = new Replica(
                                    around,
                                    partition,
                                    lanes,
                                    parts.store(),
                                    parts.applier(),
                                    bufferBytes,
                                    this::reopen);
                            new SegmentScrubber(around.loop(), around.chores(), replica).start();
                        },
                        failure -> {
                            opening = "opening its files: " + failure.getMessage();
                            around.loop().schedule(RETRY_PAUSE, () -> open(tryLocal));
                        });
    }

    private boolean verifies(CheckedFolder files, ClusterState state) {
        try {
            IndexStore.verify(files, state.settings().id(), partition);
            return true;
        } catch (IndexNotFoundException empty) {
            return false;
        } catch (IOException | IllegalArgumentException damaged) {
            LOG.warn("partition {} will be rebuilt: {}", partition.id(), damaged.toString());
            return false;
        }
    }

    private CompletableFuture<Done> rebuild(CheckedFolder files, ClusterState state) {
        Snapshot snapshot = Snapshot.of(state, partition);
        if (snapshot == null) {
            // With no snapshot, no indexer has let cleanup pass position 0.
            return onFiles(() -> deleteFiles(files));
        }
        opening = "downloading its snapshot";
        return new Download(around.bucket(), this::onFiles, files).run(snapshot).exceptionally(error -> {
            Failure failure = Failure.of(error);
            if (failure.kind() == Failure.Kind.GONE && !snapshot.damaged()) {
                // This conflicts, as it should, if the snapshot has merely been replaced.
                around.loop()
                        .detach(around.metadata()
                                .commit(snapshot.asDamaged()
                                        .replacing(partition, Snapshot.versionOf(state, partition))));
            }
            throw failure;
        });
    }

    private static Done deleteFiles(Directory files) throws IOException {
        IndexFiles.keepOnly(files, Set.of());
        return Done.DONE;
    }

    private Opened openStore(CheckedFolder files, ClusterState state) throws IOException {
        IndexStore store = null;
        try {
            store = new IndexStore(
                    files, state.settings().id(), partition, around.folders().newMergeScheduler(), bufferBytes);
            return new Opened(store, new Applier(partition, store, around.mappings(), bufferBytes));
        } catch (IOException | RuntimeException trouble) {
            // An open writer would keep its lock, and every later attempt would fail on that.
            if (store != null) {
                store.close();
            }
            IOException damage = files.damage();
            if (damage != null) {
                throw damage;
            }
            throw trouble;
        }
    }

    /** Only for the index lane. */
    private Directory folder() throws IOException {
        if (folder == null) {
            folder = around.folders().open(partition.id());
        }
        return folder;
    }

    private <T> CompletableFuture<T> onFiles(Callable<T> task) {
        return lanes.index().run(() -> {
            try {
                return task.call();
            } catch (IOException trouble) {
                throw Failure.retryable(trouble.toString());
            }
        });
    }

    private void reopen(String reason, boolean tooOld) {
        LOG.warn("opening partition {} again: {}", partition.id(), reason);
        close("opening its files again: " + reason, tooOld);
    }

    private void close(String why, boolean tooOld) {
        Replica ended = requireNonNull(replica);
        replica = null;
        opening = why;
        Loop loop = around.loop();
        loop.detach(ended.close().thenCompose(closed -> loop.sleep(RETRY_PAUSE)).thenRun(() -> open(!tooOld)));
    }

    void tick() {
        if (replica != null) {
            replica.tick();
        }
        if (replica != null) {
            snapshots.tick(replica);
        }
    }

    /** Throws a transient failure while there is none. */
    Replica replica() {
        if (replica == null) {
            throw Failure.retryable(around.name() + " is " + opening);
        }
        return replica;
    }

    /** Like {@link #replica}, for a search. */
    Replica searchable(boolean evenIfLagging) {
        Lag lag = replica().lag();
        if (!lag.hasCaughtUp() || (lag.isLagging() && !evenIfLagging)) {
            throw Failure.retryable(around.name() + " is " + waitingFor());
        }
        return replica();
    }

    /** Empty when the replica is up to date. */
    String waitingFor() {
        if (replica == null) {
            return opening;
        }
        Lag lag = replica.lag();
        return lag.hasCaughtUp() && !lag.isLagging() ? "" : "catching up with the log of shards " + partition.shards();
    }

    boolean isBehind() {
        return replica != null && replica.lag().isBehind();
    }

    boolean isServing() {
        return replica != null && replica.lag().hasCaughtUp();
    }

    long lagMillis() {
        return replica == null ? 0 : replica.lag().millis();
    }

    long failedWrites() {
        return replica == null ? 0 : replica.failedWrites();
    }

    /** By shard, the positions that both the local files and the snapshot in this state cover. */
    Map<Integer, Long> covered(ClusterState state) {
        Map<Integer, Long> covered = new TreeMap<>();
        Snapshot snapshot = Snapshot.of(state, partition);
        if (replica != null && snapshot != null) {
            for (int slot = 0; slot < partition.shards().size(); slot++) {
                covered.put(
                        partition.shards().get(slot), Math.min(snapshot.positions()[slot], replica.committed()[slot]));
            }
        }
        return covered;
    }
}
