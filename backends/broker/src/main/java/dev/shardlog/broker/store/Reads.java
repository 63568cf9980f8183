package dev.shardlog.broker.store;

import static java.util.concurrent.CompletableFuture.failedFuture;

import dev.shardlog.loglet.Block;
import dev.shardlog.loglet.SegmentId;
import dev.shardlog.runtime.Disk;
import dev.shardlog.runtime.Done;
import dev.shardlog.runtime.Failure;
import dev.shardlog.runtime.Futures;
import dev.shardlog.runtime.Loop;
import dev.shardlog.runtime.Trigger;
import dev.shardlog.runtime.Worker;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Serves reads on workers of their own. Reads that wait together are gathered together. */
final class Reads {
    private static final int SLOTS = 5;

    private static final int MAX_WAITING = 4096;
    private static final int MAX_WAITING_OVERSIZED = 16;
    private static final int MAX_READ_BYTES = 4 << 20;
    private static final int BATCH_BYTES = 8 << 20;
    private static final int MAX_EXTENTS = 32;

    /** What a slot holds at most. A read that needs more by itself has a slot alone, and only one does at a time. */
    private static final int SLOT_BYTES = BATCH_BYTES + MAX_READ_BYTES;

    /** @param neededBytes what it was found to take, or at first what it asks for */
    private record Read(
            SegmentId segment,
            long offset,
            long limit,
            int maxBytes,
            boolean urgent,
            long neededBytes,
            long queuedNs,
            CompletableFuture<byte[]> answer) {
        Read needing(long bytes) {
            return new Read(segment, offset, limit, maxBytes, urgent, bytes, queuedNs, answer);
        }

        boolean isOversized() {
            return neededBytes > SLOT_BYTES;
        }

        /** Such reads go first, one slot is kept for them, and they wait for no prefetch. */
        boolean isSmall() {
            return maxBytes <= BlockStore.SMALL_READ_BYTES;
        }
    }

    private record Slot(Worker worker, Gather gather) {}

    private record Answer(byte[] joined, List<Gather.Damage> damage, long neededBytes) {}

    private final Loop loop;
    private final ExtentIndex catalog;
    private final Deque<Slot> idle = new ArrayDeque<>();
    private final Deque<Read> waiting = new ArrayDeque<>();
    private final Deque<Read> waitingSmall = new ArrayDeque<>();
    private final Deque<Read> waitingOversized = new ArrayDeque<>();
    private final Trigger dispatch;
    private final Prefetcher prefetcher;
    private boolean readingOversized;

    Reads(Loop loop, Disk disk, ExtentIndex catalog, StorageTuning tuning) {
        this.loop = loop;
        this.catalog = catalog;
        this.prefetcher = new Prefetcher(loop, disk, tuning);
        this.dispatch = new Trigger(loop, Duration.ZERO, this::dispatch);
        for (int slot = 0; slot < SLOTS; slot++) {
            idle.add(new Slot(loop.worker("read-" + slot), new Gather(disk, tuning.ioBytes())));
        }
    }

    void noteAppend(int bytes) {
        prefetcher.noteAppend(bytes);
    }

    CompletableFuture<byte[]> read(SegmentId segment, long offset, long limit, int maxBytes, boolean urgent) {
        if (waiting.size() + waitingSmall.size() + waitingOversized.size() >= MAX_WAITING) {
            return failedFuture(new Failure(Failure.Kind.OVERLOADED, "too many reads are waiting"));
        }
        int bytes = Math.clamp(maxBytes, 1, MAX_READ_BYTES);
        Read read = new Read(segment, offset, limit, bytes, urgent, bytes, loop.nowNs(), new CompletableFuture<>());
        queueOf(read).add(read);
        dispatch.request();
        return read.answer();
    }

    private Deque<Read> queueOf(Read read) {
        return read.isOversized() ? waitingOversized : read.isSmall() ? waitingSmall : waiting;
    }

    private void dispatch() {
        dispatch(waitingOversized, 0);
        dispatch(waitingSmall, 0);
        dispatch(waiting, 1);
    }

    private void dispatch(Deque<Read> queue, int slotsToSpare) {
        // Their readers have given up.
        while (!queue.isEmpty()
                && loop.hasElapsed(queue.element().queuedNs(), loop.timings().brokerRead())) {
            queue.remove()
                    .answer()
                    .completeExceptionally(new Failure(Failure.Kind.OVERLOADED, "a read waited too long"));
        }
        while (idle.size() > slotsToSpare
                && !queue.isEmpty()
                && !(readingOversized && queue.element().isOversized())) {
            List<Read> reads = new ArrayList<>();
            List<Gather.Job> jobs = new ArrayList<>();
            int share = Math.ceilDiv(queue.size(), idle.size() - slotsToSpare);
            for (long bytes = 0; !queue.isEmpty() && reads.size() < share && bytes < BATCH_BYTES; ) {
                Read read = queue.remove();
                reads.add(read);
                jobs.add(plan(read));
                bytes += read.neededBytes();
            }
            start(idle.remove(), reads, jobs);
        }
    }

    /** Follows the segment from extent to extent, until there is surely enough or a block is missing. */
    private Gather.Job plan(Read read) {
        List<Gather.Want> wants = new ArrayList<>();
        long offset = read.offset();
        long bytes = 0;
        while (offset < read.limit() && bytes < read.maxBytes() && wants.size() < MAX_EXTENTS) {
            Extent extent = covering(read.segment(), offset);
            if (extent == null) {
                break;
            }
            long to = Math.min(read.limit(), extent.intact().reachFrom(offset));
            wants.add(new Gather.Want(
                    extent.snapshot(), offset, to, catalog.file(extent.file).isBeingOverwritten()));
            bytes += extent.from == offset ? extent.blockBytes : 0;
            offset = to;
        }
        return new Gather.Job(wants, read.maxBytes());
    }

    private @Nullable Extent covering(SegmentId segment, long offset) {
        for (Extent extent : catalog.extents(segment).reversed()) {
            if (extent.from <= offset && offset < extent.to && !extent.damaged.contains(offset)) {
                return extent;
            }
        }
        return null;
    }

    private void start(Slot slot, List<Read> reads, List<Gather.Job> jobs) {
        List<Gather.Want> wants =
                jobs.stream().flatMap(job -> job.wants().stream()).toList();
        List<DataFile> pinned = wants.stream().map(this::fileOf).toList();
        for (DataFile file : pinned) {
            file.pins++;
            file.readNs = loop.nowNs();
        }
        boolean oversized = reads.getFirst().isOversized();
        readingOversized |= oversized;
        CompletableFuture<?> prepared = reads.getFirst().isSmall()
                ? Done.now()
                : Futures.all(wants.stream()
                        .map(want -> prefetcher.prepare(fileOf(want), want))
                        .toList());
        CompletableFuture<List<Answer>> gathered =
                prepared.thenCompose(ready -> slot.worker().run(() -> {
                    List<Gather.Result> results = slot.gather().run(jobs, oversized ? Long.MAX_VALUE : SLOT_BYTES);
                    return IntStream.range(0, reads.size())
                            .mapToObj(index -> answer(reads.get(index), results.get(index)))
                            .toList();
                }));
        loop.when(
                gathered,
                answers -> {
                    answers.forEach(answer -> answer.damage().forEach(catalog::markDamaged));
                    pinned.forEach(file -> file.pins--);
                    idle.addFirst(slot);
                    readingOversized &= !oversized;
                    List<Read> leftOut = new ArrayList<>();
                    for (int index = 0; index < reads.size(); index++) {
                        Answer answer = answers.get(index);
                        if (answer.neededBytes() > 0) {
                            leftOut.add(reads.get(index).needing(answer.neededBytes()));
                        } else {
                            deliver(reads.get(index), answer.joined());
                        }
                    }
                    requeue(leftOut);
                    dispatch.request();
                },
                loop::fail);
    }

    /** They keep their turns. The queue of oversized reads is short, so that it ends before their readers give up. */
    private void requeue(List<Read> leftOut) {
        for (Read read : leftOut.reversed()) {
            if (!read.isOversized() || read.urgent()) {
                queueOf(read).addFirst(read);
            } else if (waitingOversized.size() < MAX_WAITING_OVERSIZED) {
                waitingOversized.addLast(read);
            } else {
                read.answer()
                        .completeExceptionally(
                                new Failure(Failure.Kind.OVERLOADED, "too many reads of large writes are waiting"));
            }
        }
    }

    private DataFile fileOf(Gather.Want want) {
        return catalog.file(want.extent().file);
    }

    /** Keeps the blocks up to the first hole, so that damage is never skipped. */
    private static Answer answer(Read read, Gather.Result result) {
        long offset = read.offset();
        int bytes = 0;
        int count = 0;
        for (Block block : result.blocks()) {
            if (block.offset() > offset || bytes >= read.maxBytes()) {
                break;
            }
            offset = block.nextOffset();
            bytes += block.size();
            count++;
        }
        return new Answer(Block.join(result.blocks().subList(0, count)), result.damage(), result.neededBytes());
    }

    private static void deliver(Read read, byte[] joined) {
        if (joined.length > 0) {
            read.answer().complete(joined);
        } else {
            read.answer()
                    .completeExceptionally(Failure.unknown(
                            "no sound copy of offset " + read.offset() + " of segment " + read.segment()));
        }
    }
}
