package dev.shardlog.broker.store;

import dev.shardlog.loglet.Block;
import dev.shardlog.loglet.SegmentId;
import dev.shardlog.runtime.Bytes;
import dev.shardlog.runtime.Disk;
import dev.shardlog.runtime.Done;
import dev.shardlog.runtime.KeptFile;
import dev.shardlog.runtime.Loop;
import dev.shardlog.runtime.Trigger;
import dev.shardlog.runtime.Worker;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;

/**
 * The receipts that are newer than the lists of {@link ReceiptFiles}: one for each block, synced after the block and before
 * its answer. Within the block's own sync nothing could tell a write that was torn from one that lost a sector later.
 *
 * <pre>
 * 0     4       8       12       16     24   32
 * | crc | shard | epoch | number | from | to |      again and again
 * </pre>
 *
 * Two files take turns, and each is overwritten from its start. What is left of an earlier turn is still true.
 */
final class ReceiptLog {
    static final List<String> NAMES = List.of("receipts-log-a", "receipts-log-b");

    private static final int RECEIPT_BYTES = 32;

    private static final Duration SLOW_SYNC = Duration.ofMillis(1);

    /** A busy loop makes every commit look slow. One counts if it took this many times as long as it had waited for the loop. */
    private static final int SLOW_TURNS = 8;

    private record Entry(List<Block> blocks, CompletableFuture<Done> synced) {}

    private final Loop loop;
    private final Disk disk;
    private final BlockStore store;
    private final Worker worker;
    private final Trigger commit;

    /** They belong to the worker. */
    private final List<KeptFile> files;

    private final List<Entry> queue = new ArrayList<>();
    private long turns;

    /** Until the first turn, receipts go after whatever an earlier run has left. */
    private long position = Long.MAX_VALUE;

    private int turnsDue;
    private long adds;
    private boolean busy;
    private long unusedId;
    private long dueNs;
    private long beganNs;
    private boolean isDiskSlow;

    ReceiptLog(Loop loop, Disk disk, BlockStore store) {
        this.loop = loop;
        this.disk = disk;
        this.store = store;
        this.worker = loop.worker("receipt-log");
        this.files = NAMES.stream().map(name -> new KeptFile(disk, name)).toList();
        this.commit = new Trigger(loop, Duration.ZERO, this::commit);
        this.beganNs = loop.nowNs();
        this.dueNs = beganNs;
        this.unusedId = loop.random().nextLong();
    }

    /** Completes once these blocks' receipts are synced, and after every earlier call. */
    CompletableFuture<Done> add(List<Block> blocks) {
        Entry entry = new Entry(blocks, new CompletableFuture<>());
        queue.add(entry);
        adds++;
        proceed();
        return entry.synced();
    }

    /**
     * Call it as a list is made, and run the result once that is durable. The receipts from before the last turn are then given
     * up; and so are the later ones, if there is nothing to remember.
     */
    Runnable whenListed(boolean isEmpty) {
        long listedTurns = turns;
        long listedAdds = adds;
        return () -> {
            if (turns == listedTurns) {
                turnsDue = isEmpty && adds == listedAdds ? NAMES.size() : 1;
                proceed();
            }
        };
    }

    /** Whether the last commit took long because of the disk. */
    boolean isDiskSlow() {
        return isDiskSlow;
    }

    private void proceed() {
        if (!busy && (turnsDue > 0 || !queue.isEmpty())) {
            dueNs = dueNs > beganNs ? dueNs : loop.nowNs();
            commit.request();
        }
    }

    private void commit() {
        List<Entry> batch = List.copyOf(queue);
        queue.clear();
        busy = true;
        beganNs = loop.nowNs();
        long keptBytes = turnsDue > 0 ? position : Long.MAX_VALUE;
        if (turnsDue > 0) {
            turnsDue--;
            turns++;
            position = 0;
        }
        loop.when(
                write(encode(batch), keptBytes),
                done -> finish(() -> batch.forEach(entry -> entry.synced().complete(done))),
                diskFull -> finish(() -> batch.forEach(entry -> entry.synced().completeExceptionally(diskFull))));
    }

    private void finish(Runnable tell) {
        isDiskSlow = loop.nowNs() - beganNs > Math.max(SLOW_SYNC.toNanos(), SLOW_TURNS * (beganNs - dueNs));
        tell.run();
        busy = false;
        proceed();
    }

    private CompletableFuture<Done> write(byte[] receipts, long keptBytes) {
        int turn = (int) (turns % NAMES.size());
        String name = NAMES.get(turn);
        KeptFile kept = files.get(turn);
        long from = position;
        long id = unusedId;
        return worker.run(() -> {
                    if (!isMidTurn(from)) {
                        markIfALogIsMissing();
                    } else if (kept.isAsLeft()) {
                        return put(kept, from, receipts);
                    }
                    return ReceiptFiles.rescueBlocks(disk, name, id) ? -1 : store(kept, from, receipts, keptBytes);
                })
                .thenCompose(next -> {
                    if (next < 0) {
                        store.adopt(id);
                        unusedId = loop.random().nextLong();
                        return write(receipts, keptBytes);
                    }
                    position = next;
                    return Done.now();
                });
    }

    private static boolean isMidTurn(long position) {
        return position > 0 && position < Long.MAX_VALUE;
    }

    /** Opening a log makes it again, and a folder that was emptied would then look like one that lacks only its lists. */
    private void markIfALogIsMissing() throws IOException {
        if (!disk.names().containsAll(NAMES)) {
            EmptyMark.EMPTIED.set(disk);
        }
    }

    /** Returns the position that follows. A file keeps its size while about that much is used, as growing slows a sync. */
    private long store(KeptFile kept, long from, byte[] receipts, long keptBytes) throws IOException {
        Disk.File file = kept.reopen();
        if (file.size() == 0 && isMidTurn(from)) {
            EmptyMark.EMPTIED.set(disk);
        } else if (file.size() == 0) {
            // It may have vanished just before it was opened.
            markIfALogIsMissing();
        }
        if (file.size() / 2 > keptBytes) {
            file.truncate(keptBytes);
        }
        return put(kept, Math.min(from, Math.ceilDiv(file.size(), Disk.SECTOR_BYTES) * Disk.SECTOR_BYTES), receipts);
    }

    private static long put(KeptFile kept, long at, byte[] receipts) throws IOException {
        if (receipts.length > 0) {
            kept.store(at, receipts);
        }
        return at + receipts.length;
    }

    private static byte[] encode(List<Entry> batch) {
        ByteBuffer out = ByteBuffer.allocate(RECEIPT_BYTES
                * batch.stream().mapToInt(entry -> entry.blocks().size()).sum());
        for (Entry entry : batch) {
            for (Block block : entry.blocks()) {
                int at = out.position();
                SegmentId segment = block.segment();
                out.putInt(0).putInt(segment.shard()).putInt(segment.epoch()).putInt(segment.number());
                out.putLong(block.offset()).putLong(block.nextOffset());
                out.putInt(at, checkOf(out.array(), at));
            }
        }
        return out.array();
    }

    /** The CRC-32C is inverted, so that a list and a log that have swapped names do not pass for each other. */
    private static int checkOf(byte[] bytes, int at) {
        return ~Bytes.crc32c(bytes, at + Bytes.CRC_BYTES, RECEIPT_BYTES - Bytes.CRC_BYTES);
    }

    /** What the sound receipts say, under whichever of the receipts' names they lie. */
    static Map<SegmentId, OffsetSet> load(Disk disk) throws IOException {
        Map<SegmentId, OffsetSet> found = new TreeMap<>();
        for (String name : ReceiptFiles.namesOn(disk)) {
            try (Disk.File file = disk.open(name)) {
                for (long page = 0; page < file.size(); page += Disk.SECTOR_BYTES) {
                    ByteBuffer in = ByteBuffer.allocate(Disk.SECTOR_BYTES);
                    file.salvage(page, in);
                    for (int at = 0; at < in.capacity(); at += RECEIPT_BYTES) {
                        if (in.getInt(at) == checkOf(in.array(), at)) {
                            in.position(at + Bytes.CRC_BYTES);
                            SegmentId segment = new SegmentId(in.getInt(), in.getInt(), in.getInt());
                            found.merge(segment, OffsetSet.of(in.getLong(), in.getLong()), OffsetSet::plus);
                        }
                    }
                }
            }
        }
        return found;
    }

    /**
     * Whether a file has a sound receipt where a data file has no user's bytes: up to the start of its first frame, or at the
     * end of a page that is not whole.
     */
    static boolean isIn(Disk.File file) throws IOException {
        long size = file.size();
        return hasReceipt(file, 0, FileFrames.FIRST_AT + RECEIPT_BYTES)
                || (size > RECEIPT_BYTES
                        && size % PageWriter.PAGE_BYTES != 0
                        && hasReceipt(file, size - RECEIPT_BYTES, RECEIPT_BYTES));
    }

    private static boolean hasReceipt(Disk.File file, long from, int length) throws IOException {
        byte[] bytes = new byte[length];
        file.salvage(from, ByteBuffer.wrap(bytes));
        return IntStream.iterate(0, at -> at < length, at -> at + RECEIPT_BYTES)
                .anyMatch(at -> Bytes.getInt(bytes, at) == checkOf(bytes, at));
    }
}
