package dev.shardlog.broker.store;

import dev.shardlog.loglet.Block;
import dev.shardlog.loglet.SegmentId;
import dev.shardlog.runtime.Condition;
import dev.shardlog.runtime.Disk;
import dev.shardlog.runtime.Done;
import dev.shardlog.runtime.Failure;
import dev.shardlog.runtime.Loop;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A broker's disk: any set of blocks of any segments, written in any order, and freed when their segments die. */
public final class BlockStore {
    /** A takeover makes several reads this small in a row while writes wait. Larger ones are a reader catching up. */
    public static final int SMALL_READ_BYTES = 256 << 10;

    private static final Duration TEND_EVERY = Duration.ofMillis(250);

    private final StorageTuning tuning;
    private final ExtentIndex catalog;
    private final Space space;
    private final Journal journal;
    private final Reads reads;
    private final boolean beganDamaged;
    private final Supplier<Journal> openReserve;
    /** Null until the disk first has no room for a checkpoint. */
    private @Nullable Journal reserve;

    private record Folder(List<Startup.Found> files, EmptyFiles empties, long freeBytes) {}

    private BlockStore(
            Loop loop,
            Disk disk,
            StorageTuning tuning,
            Predicate<SegmentId> dead,
            Supplier<Duration> overdue,
            Folder folder) {
        this.tuning = tuning;
        this.catalog = new ExtentIndex(loop);
        this.space = new Space(loop, disk, catalog, folder.empties(), tuning);
        this.journal = new Journal(loop, disk, catalog, space, tuning, overdue, false);
        this.openReserve = () -> new Journal(loop, disk, catalog, space, tuning, overdue, true);
        this.reads = new Reads(loop, disk, catalog, tuning);
        space.measured(folder.freeBytes());
        for (Startup.Found found : folder.files()) {
            DataFile file = catalog.add(found.index(), found.sizeBytes());
            FileScan scan = found.scan();
            if (scan != null) {
                catalog.keep(file, scan);
                if (scan.verdict() == FileScan.Verdict.DAMAGED) {
                    catalog.markRotten(file);
                }
            }
        }
        this.beganDamaged = folder.files().stream()
                .map(Startup.Found::scan)
                .anyMatch(scan -> scan != null && scan.mayHaveLostBlocks());
        Salvager salvager = new Salvager(loop, disk, catalog, tuning);
        Regrouper regrouper = new Regrouper(loop, disk, catalog, space, tuning);
        new FileScrubber(loop, disk, catalog, tuning).start();
        loop.every(TEND_EVERY, () -> {
            catalog.dropSegments(dead);
            journal.tend();
            if (reserve != null) {
                reserve.tend();
            }
            space.tend();
            salvager.tend();
            regrouper.tend(overdue.get());
        });
    }

    /** Opens whatever the folder holds. Only {@code dead} ever causes a block to be deleted.
     *
     * @param overdue after how long a file is rewritten for dead blocks, however few they are
     */
    public static CompletableFuture<BlockStore> open(
            Loop loop, Disk disk, StorageTuning tuning, Predicate<SegmentId> dead, Supplier<Duration> overdue) {
        EmptyFiles empties = new EmptyFiles(disk);
        return Startup.load(loop, disk, empties, tuning.ioBytes())
                .thenCompose(
                        files -> loop.worker("startup-space").run(() -> new Folder(files, empties, disk.freeBytes())))
                .thenApply(folder -> new BlockStore(loop, disk, tuning, dead, overdue, folder));
    }

    /**
     * Throws a {@link Failure} of kind {@code OVERLOADED} unless a write may be queued now. An urgent one has a larger
     * queue, and may use the disk's reserve.
     */
    public void requireRoom(boolean urgent) {
        if (space.isFull() && !urgent) {
            throw new Failure(Failure.Kind.OVERLOADED, "the broker's disk is full");
        }
        if (journal.queuedBytes() >= (urgent ? 2L : 1L) * tuning.queueBytes()) {
            throw new Failure(Failure.Kind.OVERLOADED, "the broker's disk is behind");
        }
    }

    /** Completes once these blocks, which {@code joined} consists of, are synced, and after every earlier write. */
    public CompletableFuture<Done> write(byte[] joined, List<Block> blocks) {
        reads.noteAppend(joined.length);
        return journal.write(joined, blocks);
    }

    /** As {@link #write}, for a checkpoint that cleanup waits for. It has room even on a disk with no free space. */
    public CompletableFuture<Done> writeInReserve(byte[] joined, List<Block> blocks) {
        return write(joined, blocks).exceptionallyCompose(diskFull -> {
            var _ = Failure.of(diskFull);
            reserve = reserve == null ? openReserve.get() : reserve;
            return reserve.write(joined, blocks);
        });
    }

    /** Gives consecutive, checked blocks, joined, from the one that covers {@code offset}; or fails as unknown. */
    public CompletableFuture<byte[]> read(SegmentId segment, long offset, long limit, int maxBytes) {
        return reads.read(segment, offset, limit, maxBytes, false);
    }

    /** As {@link #read}, for a takeover. It waits behind no other reader of large blocks. */
    public CompletableFuture<byte[]> readUrgently(SegmentId segment, long offset, long limit, int maxBytes) {
        return reads.read(segment, offset, limit, maxBytes, true);
    }

    /** A shard's segments of which something is held or damaged, in order. */
    public Stream<SegmentId> segmentsOf(int shard) {
        return catalog.segments().stream().filter(id -> id.shard() == shard).sorted();
    }

    /** The offsets that are synced, and not known to be damaged. */
    public OffsetSet held(SegmentId segment) {
        return catalog.held(segment);
    }

    /** The offsets that this disk is known to have held, and has lost. */
    public OffsetSet damaged(SegmentId segment) {
        return catalog.damaged(segment);
    }

    /** Whether the start found damage that may have taken blocks, in a file that had no index to say which. */
    boolean beganDamaged() {
        return beganDamaged;
    }

    /** Lets the damaged files that have been scanned be rewritten. Call it only while no block is lacking. */
    public void releaseSalvaged() {
        catalog.releaseSalvaged();
    }

    /** The number of damaged files whose contents are not yet known to be held elsewhere on this disk. */
    public long unmendedFiles() {
        return catalog.sum(file -> file.rotten && file.mustBeKept() ? 1 : 0);
    }

    /** Takes in a file that has turned up, by scanning it. */
    void adopt(long id) {
        catalog.adopt(id, 0);
    }

    void expect(SegmentId segment, OffsetSet offsets) {
        catalog.expect(segment, offsets);
    }

    OffsetSet heldOrDamaged(SegmentId segment) {
        return catalog.heldOrDamaged(segment);
    }

    boolean isEmpty() {
        return catalog.sum(file -> file.extents.size()) == 0;
    }

    public OffsetSet missingBelow(SegmentId segment, long length) {
        return catalog.missingBelow(segment, length);
    }

    /** Rises whenever offsets that were held are lost to damage. Nothing else takes any from a living segment. */
    public long lossesToDamage() {
        return catalog.lossesToDamage();
    }

    public boolean isFull() {
        return space.isFull();
    }

    public Map<String, Long> figures() {
        Map<String, Long> figures = new TreeMap<>();
        figures.put(Condition.STORED_BYTES, catalog.sum(file -> file.sizeBytes));
        figures.put(Condition.FREE_BYTES, space.usableBytes());
        figures.put("journal_commits", journal.commits());
        figures.put("damaged_files_found", catalog.damageFound());
        return figures;
    }
}
