package dev.shardlog.indexer.replay;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.shardlog.cluster.Base;
import dev.shardlog.cluster.ClusterState;
import dev.shardlog.cluster.Partition;
import dev.shardlog.documents.writes.Document;
import dev.shardlog.index.files.CheckedFolder;
import dev.shardlog.index.store.StoreOptions;
import dev.shardlog.indexer.log.LogSource;
import dev.shardlog.indexer.recovery.Recovery;
import dev.shardlog.indexer.resources.FieldMemory;
import dev.shardlog.indexer.resources.IndexerContext;
import dev.shardlog.indexer.snapshot.Download;
import dev.shardlog.indexer.snapshot.SnapshotManifest;
import dev.shardlog.indexer.snapshot.SnapshotObjects;
import dev.shardlog.query.messages.ReplayMessages;
import dev.shardlog.query.messages.ReplayMessages.Page;
import dev.shardlog.query.messages.ReplayMessages.Source;
import dev.shardlog.runtime.Done;
import dev.shardlog.runtime.Failure;
import dev.shardlog.runtime.HeapPool;
import dev.shardlog.runtime.Loop;
import dev.shardlog.runtime.Worker;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Downloads a base, and then takes one shard after another: it applies the log up to the shard's stop, and reads its documents
 * into pages. It is one page ahead of its reader. It lives on the loop, and only the worker touches the {@link ReplayedIndex}.
 */
final class Replay {
    private static final int PAGE_BYTES = 512 << 10;
    private static final int PAGE_DOCUMENTS = 4096;
    private static final int SLICE_BYTES = 1 << 20;
    private static final Duration LONGEST_PAGE = Duration.ofSeconds(1);
    private static final Duration RETRY_PAUSE = Duration.ofMillis(200);

    /** The share of the indexer's buffers that it takes. */
    private static final int BUFFER_PARTS = 4;

    final ReplayMessages.Task task;
    private final IndexerContext around;
    private final Loop loop;
    private final Worker worker;
    private final HeapPool.Share memory;
    private final FieldMemory.Opening fields;
    private final ReplayedIndex index;
    private final Deque<Integer> shardsLeft;
    private final Map<Integer, Long> positions = new HashMap<>();
    private int number = -1;
    private CompletableFuture<Page> current = completedFuture(Page.PENDING);
    private CompletableFuture<Page> next;
    private @Nullable CompletableFuture<LogSource.Slice> readAhead;
    private long readAheadFrom;
    private volatile boolean closed;

    Replay(IndexerContext around, Worker worker, ReplayMessages.Task task) {
        this.task = task;
        this.around = around;
        this.loop = around.loop();
        this.worker = worker;
        this.memory = around.memory().pool().share(0);
        this.fields = around.fields().new Opening();
        this.index = new ReplayedIndex(task.scope());
        this.shardsLeft = new ArrayDeque<>(task.stops().keySet());
        Base base = task.base();
        shardsLeft.forEach(shard -> positions.put(shard, base == null ? 0 : base.positionOf(shard)));
        this.next = persist(around.metadata()::sync).thenCompose(this::open).thenCompose(opened -> new Draft().fill());
    }

    CompletableFuture<Page> page(int wanted) {
        if (wanted == number + 1 && current.isDone()) {
            number++;
            current = next;
            next = current.thenCompose(given -> new Draft().fill());
            loop.detach(next);
        } else if (wanted != number) {
            throw new Failure(Failure.Kind.NOT_FOUND, "the replay is at page " + number + ", not " + wanted);
        }
        return current;
    }

    /** Whether it has failed, or given its last page. */
    boolean isOver() {
        return current.isCompletedExceptionally()
                || (current.isDone()
                        && current.join().finished().contains(task.stops().lastKey()));
    }

    void close() {
        closed = true;
        loop.after(worker.run(index::close), () -> {
            memory.close();
            var _ = fields.end();
        });
    }

    private CompletableFuture<Done> open(ClusterState state) {
        Base base = task.base();
        List<Integer> shards = base == null ? List.copyOf(shardsLeft) : base.shards();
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
                    around.folders().delete(Replays.FOLDER);
                    return new CheckedFolder(around.folders().open(Replays.FOLDER), around.pages());
                })
                .thenCompose(folder -> download(folder)
                        .thenCompose(downloaded -> onFiles(() -> index.open(folder, options, base, state))));
    }

    private CompletableFuture<Done> download(CheckedFolder folder) {
        Base base = task.base();
        if (base == null) {
            return Done.now();
        }
        SnapshotObjects objects =
                new SnapshotObjects(around, new Partition(base.partition(), base.shards(), List.of()));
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

    /** A page that is being filled. */
    private final class Draft {
        private final CompletableFuture<Page> page = new CompletableFuture<>();
        private final List<Source> documents = new ArrayList<>();
        private final List<Integer> finished = new ArrayList<>();
        private final long startNs = loop.nowNs();
        private long bytes;
        private long replayed;

        CompletableFuture<Page> fill() {
            if (shardsLeft.isEmpty() || isFull() || loop.hasElapsed(startNs, LONGEST_PAGE)) {
                page.complete(new Page(true, documents, finished, replayed));
            } else {
                int shard = shardsLeft.getFirst();
                long from = requireNonNull(positions.get(shard));
                long stop = requireNonNull(task.stops().get(shard));
                loop.when(
                        from < stop ? replay(shard, from, stop) : read(shard),
                        stepped -> loop.detach(fill()),
                        page::completeExceptionally);
            }
            return page;
        }

        private boolean isFull() {
            return bytes >= PAGE_BYTES || documents.size() >= PAGE_DOCUMENTS;
        }

        private CompletableFuture<Done> replay(int shard, long from, long stop) {
            CompletableFuture<LogSource.Slice> reading =
                    readAhead != null && readAheadFrom == from ? readAhead : slice(shard, from);
            return reading.thenCompose(slice -> {
                        readAheadFrom = slice.next();
                        readAhead = slice.next() < stop ? slice(shard, slice.next()) : null;
                        ClusterState state = around.metadata().state();
                        return onFiles(() -> index.apply(state, shard, from, slice, stop))
                                .thenApply(reached -> {
                                    replayed += slice.isGap() ? 0 : reached - from;
                                    positions.put(shard, reached);
                                    return reached < Math.min(stop, slice.next());
                                });
                    })
                    .thenCompose(waits -> waits ? loop.sleep(RETRY_PAUSE) : Done.now());
        }

        private CompletableFuture<Done> read(int shard) {
            readAhead = null;
            return onFiles(() -> {
                        while (!isFull()) {
                            if (!index.giveNext(shard, this::add)) {
                                return true;
                            }
                        }
                        return false;
                    })
                    .thenApply(ended -> {
                        if (ended) {
                            finished.add(shardsLeft.removeFirst());
                        }
                        return Done.DONE;
                    });
        }

        private void add(Document document) {
            documents.add(new Source(document.id(), document.source()));
            bytes += document.id().length() + document.source().length;
        }
    }

    private CompletableFuture<LogSource.Slice> slice(int shard, long from) {
        return persist(() -> around.log().readPast(shard, from, SLICE_BYTES));
    }

    private <T> CompletableFuture<T> persist(Supplier<CompletableFuture<T>> attempt) {
        return loop.retry(RETRY_PAUSE, () -> !closed, attempt);
    }

    /** Trouble with this node's files says nothing against the base, so the reader starts over, perhaps elsewhere. */
    private <T> CompletableFuture<T> onFiles(Callable<T> task) {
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
