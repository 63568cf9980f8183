package dev.shardlog.indexer.replay;

import static java.util.Objects.requireNonNull;

import dev.shardlog.cluster.Base;
import dev.shardlog.cluster.ClusterState;
import dev.shardlog.cluster.Recoveries;
import dev.shardlog.documents.writes.AppliedEpochs;
import dev.shardlog.documents.writes.Notes;
import dev.shardlog.index.files.CheckedFolder;
import dev.shardlog.index.store.IndexFiles;
import dev.shardlog.index.store.IndexStore;
import dev.shardlog.index.store.ScratchStore;
import dev.shardlog.index.store.StoreOptions;
import dev.shardlog.indexer.log.LogSource;
import dev.shardlog.indexer.log.UnbrokenLog;
import dev.shardlog.indexer.recovery.Recovery;
import dev.shardlog.indexer.resources.FieldMemory;
import dev.shardlog.indexer.resources.IndexerContext;
import dev.shardlog.indexer.snapshot.Download;
import dev.shardlog.indexer.snapshot.Snapshot;
import dev.shardlog.indexer.snapshot.SnapshotManifest;
import dev.shardlog.indexer.snapshot.SnapshotObjects;
import dev.shardlog.protocol.Limits;
import dev.shardlog.runtime.Done;
import dev.shardlog.runtime.Failure;
import dev.shardlog.runtime.HeapPool;
import dev.shardlog.runtime.Loop;
import dev.shardlog.runtime.MemoryQueue;
import dev.shardlog.runtime.Worker;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A base, or nothing, in a scratch store that the log is replayed into. It lives on the loop, and only its worker touches the store. */
final class ScratchCopy {
    private static final Logger LOG = LoggerFactory.getLogger(ScratchCopy.class);
    private static final Duration RETRY_PAUSE = Duration.ofMillis(200);

    /** The share of the indexer's buffers that it takes. */
    static final int BUFFER_PARTS = 4;

    private final IndexerContext around;
    private final Loop loop;
    private final Worker worker;
    private final int folderId;
    private final HeapPool.Share memory;
    private final FieldMemory.Opening fields;
    private final Map<Integer, Notes> notes = new HashMap<>();
    private @Nullable ScratchStore store;
    private volatile boolean closed;

    ScratchCopy(IndexerContext around, Worker worker, int folderId) {
        this.around = around;
        this.loop = around.loop();
        this.worker = worker;
        this.folderId = folderId;
        this.memory = around.memory().pool().share(0);
        this.fields = around.fields().new Opening();
    }

    /** Without a base, these shards start empty. It fails with {@code GONE} if the base is of no use. */
    CompletableFuture<Done> open(@Nullable Base base, List<Integer> shards) {
        return persist(around.metadata()::sync).thenCompose(state -> open(state, base, shards));
    }

    /** For its worker, once no copy uses the folder. */
    static Done deleteFiles(IndexerContext around, int folderId) {
        try {
            around.folders().delete(folderId);
        } catch (IOException | UncheckedIOException trouble) {
            LOG.warn("cannot delete the files of a replay: {}", trouble.toString());
        }
        return Done.DONE;
    }

    ScratchStore store() {
        return requireNonNull(store);
    }

    Notes notesOf(int shard) {
        return requireNonNull(notes.get(shard));
    }

    /** @param first runs on the worker, before the store is closed */
    void close(Runnable first) {
        closed = true;
        loop.after(
                worker.run(() -> {
                    first.run();
                    if (store != null) {
                        store.close();
                    }
                    return Done.DONE;
                }),
                () -> {
                    memory.close();
                    var _ = fields.end();
                });
    }

    private CompletableFuture<Done> open(ClusterState state, @Nullable Base base, List<Integer> wanted) {
        List<Integer> shards = base == null ? wanted : base.shards();
        long bufferBytes = around.tuning().bufferBytes() / BUFFER_PARTS;
        StoreOptions options = new StoreOptions(
                state.settings().id(),
                shards,
                scope -> around.mappings().find(state, scope),
                loop.random().nextLong(),
                bufferBytes,
                around.tuning().changedBytes(bufferBytes),
                around.fields().mostFieldsInMerge(),
                Recovery.mostDocuments(state, shards),
                fields::admitOwn);
        memory.hold(2 * options.pendingBytes() + options.changedBytes());
        return onFiles(() -> {
                    around.folders().delete(folderId);
                    return new CheckedFolder(around.folders().open(folderId), around.pages());
                })
                .thenCompose(folder -> download(folder, base)
                        .thenCompose(downloaded -> onFiles(() -> openStore(folder, options, base, state))));
    }

    private CompletableFuture<Done> download(CheckedFolder folder, @Nullable Base base) {
        if (base == null) {
            return Done.now();
        }
        SnapshotObjects objects = new SnapshotObjects(around, base);
        return persist(() -> objects.manifestAt(base.manifest()))
                .thenCompose(manifest -> onFiles(() -> requireRoom(manifest))
                        .thenCompose(
                                room -> persist(() -> new Download(objects, this::onFiles, folder).add(manifest))));
    }

    /** A full disk would stop the copies that serve. */
    private Done requireRoom(SnapshotManifest manifest) throws IOException {
        long needed = 2
                * manifest.files().stream()
                        .mapToLong(entry -> entry.file().length())
                        .sum();
        if (around.folders().freeBytes() < needed) {
            throw new IOException("it needs " + Math.ceilDiv(needed, 1 << 20) + " MiB of disk");
        }
        return Done.DONE;
    }

    private Done openStore(CheckedFolder folder, StoreOptions options, @Nullable Base base, ClusterState state)
            throws IOException {
        IndexStore opened = openFiles(folder, options, base);
        store = new ScratchStore(opened);
        List<AppliedEpochs> epochs = new ArrayList<>();
        for (int slot = 0; slot < options.shards().size(); slot++) {
            int shard = options.shards().get(slot);
            Notes each = new Notes(opened.documents(), shard, opened.positions()[slot]);
            notes.put(shard, each);
            epochs.add(each.epochs());
        }
        if (base != null
                && (!Arrays.equals(opened.positions(), base.positions())
                        || Recoveries.of(state).haveLost(opened.metadataVersion())
                        || UnbrokenLog.hasLostAny(state, base.shards(), base.positions(), epochs))) {
            throw Snapshot.unusable("base " + base.manifest() + " does not fit the log");
        }
        return Done.DONE;
    }

    private static IndexStore openFiles(CheckedFolder folder, StoreOptions options, @Nullable Base base)
            throws IOException {
        try {
            if (base != null) {
                IndexFiles.verify(folder, options.clusterId(), options.shards());
            }
            return IndexStore.open(folder, options);
        } catch (IOException | RuntimeException trouble) {
            if (base == null || folder.damage() != null || !IndexFiles.isOfContent(trouble)) {
                throw trouble;
            }
            throw Snapshot.unusable("base " + base.manifest() + " does not open: " + trouble);
        }
    }

    CompletableFuture<LogSource.Slice> slice(int shard, long from, int maxBytes) {
        return persist(() -> around.log().readPast(shard, from, maxBytes));
    }

    /** For reads of many shards at once. A slice is at least a block, whatever was asked for, so it is kept only while there is room. */
    <T> CompletableFuture<T> withSlice(
            int shard, long from, int maxBytes, Function<LogSource.Slice, CompletableFuture<T>> user) {
        Supplier<CompletableFuture<LogSource.Slice>> read = () -> around.memory()
                .replayedReads()
                .inTurn(
                        Limits.REQUEST_BYTES,
                        () -> closed
                                ? CompletableFuture.failedFuture(
                                        Failure.retryable("a replay on " + around.name() + " was ended"))
                                : around.log().readPast(shard, from, maxBytes));
        return persist(() -> around.memory().replayedSlices().read(read, LogSource.Slice::bytes))
                .thenCompose(held -> {
                    MemoryQueue.Grant room = held.grant();
                    return CompletableFuture.completedFuture(held.value())
                            .thenCompose(user)
                            .whenComplete((result, error) -> room.release());
                });
    }

    private <T> CompletableFuture<T> persist(Supplier<CompletableFuture<T>> attempt) {
        return loop.retry(RETRY_PAUSE, () -> !closed, attempt);
    }

    /** Trouble with this node's files says nothing against the base, so the reader starts over, perhaps elsewhere. */
    <T> CompletableFuture<T> onFiles(Callable<T> task) {
        return worker.run(() -> {
            try {
                if (closed) {
                    throw new IOException("it was ended");
                }
                return task.call();
            } catch (Failure expected) {
                throw expected;
            } catch (IOException | RuntimeException trouble) {
                throw new Failure(Failure.Kind.NOT_FOUND, "a replay on " + around.name() + " failed: " + trouble);
            }
        });
    }
}
