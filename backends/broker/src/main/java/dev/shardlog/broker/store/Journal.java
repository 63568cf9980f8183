package dev.shardlog.broker.store;

import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.shardlog.loglet.Block;
import dev.shardlog.runtime.Burst;
import dev.shardlog.runtime.Disk;
import dev.shardlog.runtime.Done;
import dev.shardlog.runtime.Failure;
import dev.shardlog.runtime.Loop;
import dev.shardlog.runtime.Trigger;
import dev.shardlog.runtime.Worker;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Group-commits the blocks of all segments to one file at a time, and enters them in the catalog once synced. */
final class Journal {
    /** Bounds a commit, so that a backlog is confirmed step by step, and a scan needs little memory. */
    private static final int FRAME_BYTES = 8 << 20;

    private record Entry(byte[] joined, List<Block> blocks, CompletableFuture<Done> synced) {}

    private record Current(DataFile file, Disk.File handle, ExtentBuilder extents) {}

    private record Opened(long id, Disk.File handle, long sizeBytes) {}

    private final Loop loop;
    private final Disk disk;
    private final ExtentIndex catalog;
    private final Space space;
    private final boolean inReserve;
    private final StorageTuning tuning;
    private final Worker committer;
    private final PageWriter commitOut;
    private final Worker closer;
    private final PageWriter closeOut;
    private final Burst burst;
    private final Trigger commit;
    private final Supplier<Duration> overdue;
    private final Deque<Entry> queue = new ArrayDeque<>();
    private @Nullable Current current;
    private @Nullable CompletableFuture<Opened> successor;
    private long queuedBytes;
    private boolean busy;
    private long commits;
    private long committedNs;

    /**
     * @param overdue how long dead blocks may stay in its file
     * @param inReserve whether it overwrites the {@link ReserveFile}
     */
    Journal(
            Loop loop,
            Disk disk,
            ExtentIndex catalog,
            Space space,
            StorageTuning tuning,
            Supplier<Duration> overdue,
            boolean inReserve) {
        this.overdue = overdue;
        this.inReserve = inReserve;
        this.loop = loop;
        this.disk = disk;
        this.catalog = catalog;
        this.space = space;
        this.tuning = tuning;
        this.committer = loop.worker("journal");
        this.commitOut = new PageWriter(tuning.ioBytes());
        this.closer = loop.worker("journal-close");
        this.closeOut = new PageWriter(tuning.ioBytes());
        this.commit = new Trigger(loop, tuning.commitGap(), this::commit);
        this.burst = new Burst(commit);
    }

    long queuedBytes() {
        return queuedBytes;
    }

    long commits() {
        return commits;
    }

    CompletableFuture<Done> write(byte[] joined, List<Block> blocks) {
        Entry entry = new Entry(joined, blocks, new CompletableFuture<>());
        queue.add(entry);
        queuedBytes += cost(entry);
        burst.add(entry.synced(), busy);
        return entry.synced();
    }

    /** Closes the file early if that lets space be freed or damage be mended. */
    void tend() {
        if (current != null && !busy) {
            closeIfDue(current);
        } else if (current == null && !busy && successor != null && successor.isDone()) {
            // Once current, a successor that no append comes for is closed and freed like any file.
            loop.detach(file());
        }
    }

    /** Even an empty entry takes room, so that the queue is bounded in length too. */
    private static int cost(Entry entry) {
        return entry.joined().length + 128;
    }

    private void commit() {
        List<Entry> batch = new ArrayList<>();
        int bytes = 0;
        while (!queue.isEmpty() && bytes < FRAME_BYTES) {
            bytes += queue.element().joined().length;
            batch.add(queue.remove());
        }
        busy = true;
        CompletableFuture<Done> synced = bytes == 0 ? Done.now() : file().thenCompose(to -> writeFrame(to, batch));
        loop.when(synced, done -> finish(batch, answer -> answer.complete(done)), diskFull -> {
            space.ranOut();
            finish(batch, answer -> answer.completeExceptionally(diskFull));
        });
    }

    private void finish(List<Entry> batch, Consumer<CompletableFuture<Done>> tell) {
        for (Entry entry : batch) {
            queuedBytes -= cost(entry);
            tell.accept(entry.synced());
        }
        busy = false;
        tend();
        if (!queue.isEmpty()) {
            commit.request();
        }
    }

    private CompletableFuture<Done> writeFrame(Current to, List<Entry> batch) {
        DataFile file = to.file();
        long id = file.id;
        int position = file.framesEnd;
        List<byte[]> parts = batch.stream().map(Entry::joined).toList();
        return committer
                .run(() -> {
                    int next = FileFrames.write(commitOut, to.handle(), id, position, parts);
                    to.handle().sync();
                    return next;
                })
                .thenApply(next -> {
                    int at = position + FileFrames.HEADER_BYTES;
                    for (Entry entry : batch) {
                        for (Block block : entry.blocks()) {
                            to.extents().add(block, at);
                            at += block.size();
                        }
                    }
                    commits++;
                    committedNs = loop.nowNs();
                    file.framesEnd = next;
                    space.grow(file, Math.max(file.sizeBytes, next));
                    if (!inReserve && successor == null && next >= tuning.fileBytes() / 2) {
                        successor = openOn(closer, closeOut);
                    }
                    return Done.DONE;
                });
    }

    /**
     * The first file is opened on demand, so an idle broker can free all of its space. A successor is opened ahead,
     * because syncing the folder waits for whatever else the file system is doing, and all brokers get there together.
     */
    private CompletableFuture<Current> file() {
        if (current != null) {
            return completedFuture(current);
        }
        CompletableFuture<Opened> opening = successor == null ? openOn(committer, commitOut) : successor;
        successor = null;
        return opening.thenApply(opened -> {
            long id = opened.id();
            DataFile file = catalog.add(new FileIndex(id, FileFrames.FIRST_AT, false, List.of()), opened.sizeBytes());
            file.open = true;
            current = new Current(file, opened.handle(), new ExtentBuilder(id, catalog::add));
            return current;
        });
    }

    private CompletableFuture<Opened> openOn(Worker worker, PageWriter out) {
        long id = loop.random().nextLong();
        catalog.beingWritten().add(id);
        DataFile spare = inReserve ? space.takeReserve() : space.takeSpare();
        Identity expected = new Identity(DataFile.nameOf(id), spare == null ? id : spare.idInHeader, false);
        return recycle(worker, spare, id)
                .thenCompose(done -> worker.run(() -> {
                    if (spare == null) {
                        space.empties().reuseAs(expected.name());
                    }
                    return open(out, id, expected);
                }))
                .thenCompose(
                        opened -> opened.map(CompletableFuture::completedFuture).orElseGet(() -> {
                            catalog.beingWritten().remove(id);
                            catalog.adopt(id, 0);
                            return openOn(worker, out);
                        }))
                .whenComplete((opened, diskFull) -> {
                    if (diskFull != null) {
                        catalog.beingWritten().remove(id);
                    }
                });
    }

    /** Gives a spare the name of {@code id}, unless its own name holds something else. */
    private CompletableFuture<Done> recycle(Worker worker, @Nullable DataFile spare, long id) {
        if (spare == null) {
            return Done.now();
        }
        Identity identity = spare.identity();
        return worker.run(() -> {
                    boolean isSpare = identity.isOn(disk);
                    if (isSpare) {
                        disk.rename(identity.name(), DataFile.nameOf(id));
                    }
                    return isSpare;
                })
                .thenApply(renamed -> {
                    if (!renamed) {
                        catalog.adopt(spare.id, spare.sizeBytes);
                    }
                    return Done.DONE;
                });
    }

    /** Gives nothing, and leaves the file, if the name has come to hold another. */
    private Optional<Opened> open(PageWriter out, long id, Identity expected) throws IOException {
        Disk.File handle = disk.openDirect(expected.name());
        if (!expected.isIn(handle)) {
            handle.close();
            return Optional.empty();
        }
        try {
            disk.syncFolder();
            FileIndex.begin(out, handle, id);
        } catch (Failure diskFull) {
            handle.close();
            if (space.empties().free(expected) || space.empties().free(new Identity(expected.name(), id, false))) {
                throw diskFull;
            }
            return Optional.empty();
        }
        return Optional.of(new Opened(id, handle, handle.size()));
    }

    /** With few further writes or none, nothing would soon overwrite the dead blocks in a reused file, or in its successor. */
    private boolean idlesOverOldBytes(DataFile file) {
        return (loop.hasElapsed(committedNs, tuning.settle()) || loop.hasElapsed(file.bornNs, overdue.get()))
                && (file.sizeBytes > file.framesEnd
                        || (successor != null
                                && successor.state() == Future.State.SUCCESS
                                && successor.resultNow().sizeBytes() > FileFrames.FIRST_AT));
    }

    /** A successor is closed only after this file. */
    private boolean isAwaited(DataFile file) {
        Set<Long> awaited = catalog.awaited();
        return !awaited.isEmpty()
                && (awaited.contains(file.id)
                        || (successor != null
                                && successor.state() == Future.State.SUCCESS
                                && awaited.contains(successor.resultNow().id())));
    }

    private void closeIfDue(Current closing) {
        DataFile file = closing.file();
        if (inReserve && space.isFull() && file.isSound() && file.framesEnd < file.sizeBytes) {
            // Closing would give the rest of its room to whatever has filled the disk.
            return;
        }
        boolean holdsSpace = loop.hasElapsed(file.bornNs, tuning.settle())
                && (file.isWasteful()
                        || file.extents.isEmpty()
                        || file.hasHeldDeadBlocks(loop, overdue.get())
                        || file.sizeBytes > 2L * file.framesEnd
                        || idlesOverOldBytes(file));
        if (file.framesEnd < tuning.fileBytes() && file.isSound() && !holdsSpace && !isAwaited(file)) {
            return;
        }
        current = null;
        catalog.awaited().remove(file.id);
        FileIndex index = new FileIndex(file.id, file.framesEnd, false, List.copyOf(file.extents));
        CompletableFuture<Long> closed = closer.run(() -> {
            try (Disk.File handle = closing.handle()) {
                index.write(closeOut, handle);
                return handle.size();
            }
        });
        loop.when(
                closed.whenComplete(
                        (sizeBytes, diskFull) -> catalog.beingWritten().remove(file.id)),
                sizeBytes -> {
                    index.releaseRuns();
                    space.grow(file, sizeBytes);
                    file.open = false;
                },
                diskFull -> file.open = false);
    }
}
