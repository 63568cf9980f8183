package dev.shardlog.broker.store;

import dev.shardlog.runtime.Disk;
import dev.shardlog.runtime.Loop;
import dev.shardlog.runtime.Worker;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Watches the disk's free space, and frees the files that hold nothing. Such a file waits a little as a spare, because
 * overwriting one is faster than growing a new one, and deleting many at once stalls every sync on the disk.
 */
final class Space {
    /** @param strangers those whose names turned out to hold something else, and were left
     * @param rescued whether a data file has turned up among the empty ones */
    private record Swept(List<DataFile> strangers, boolean rescued, long freeBytes) {}

    private final Loop loop;
    private final Disk disk;
    private final ExtentIndex catalog;
    private final StorageTuning tuning;
    private final Worker worker;
    private final EmptyFiles empties;
    private final ReserveFile reserve;
    private long wantedNs;
    private long refilledNs;
    private long deletableBytes;
    private long freeBytes;
    private long reserveBytes;
    private boolean full;
    private boolean busy;

    Space(Loop loop, Disk disk, ExtentIndex catalog, EmptyFiles empties, StorageTuning tuning) {
        this.empties = empties;
        this.loop = loop;
        this.disk = disk;
        this.catalog = catalog;
        this.tuning = tuning;
        this.reserveBytes = tuning.reserveBytes();
        this.worker = loop.worker("space");
        this.reserve = new ReserveFile(loop, disk, catalog, empties, worker, tuning);
        this.wantedNs = loop.nowNs();
        this.refilledNs = loop.nowNs();
    }

    EmptyFiles empties() {
        return empties;
    }

    boolean isFull() {
        return full;
    }

    /** What new writes may still fill; 0 while they are refused. */
    long usableBytes() {
        return full ? 0 : Math.max(1, freeBytes - reserveBytes);
    }

    /** Takes a measurement. Leaving the full state needs a margin, so that it does not flap. */
    void measured(long bytes) {
        freeBytes = bytes;
        full = freeBytes < reserveBytes + (full ? reserveBytes / 4 : 0);
    }

    void grow(DataFile file, long sizeBytes) {
        measured(freeBytes - (sizeBytes - file.sizeBytes));
        file.sizeBytes = sizeBytes;
    }

    void ranOut() {
        measured(0);
    }

    /** Hands over the oldest spare, if there is one. */
    @Nullable
    DataFile takeSpare() {
        wantedNs = loop.nowNs();
        return catalog.files().values().stream()
                .filter(this::isSpare)
                .min(Comparator.comparingLong(file -> file.shrunkNs))
                .map(this::forget)
                .orElse(null);
    }

    /** Hands over the {@link ReserveFile}, or else a spare. */
    @Nullable
    DataFile takeReserve() {
        DataFile file = reserve.file();
        return file != null && file.isUnused() ? forget(file) : takeSpare();
    }

    boolean isReserve(DataFile file) {
        return file.equals(reserve.file());
    }

    void tend() {
        reserve.tend(!full);
        // Freeing the dead part of a file takes room for a copy of the rest, and merged files are large.
        int largestBytes = catalog.files().values().stream()
                .mapToInt(file -> file.grouped ? file.framesEnd : 0)
                .max()
                .orElse(0);
        reserveBytes = tuning.reserveBytes() + Math.max(0, largestBytes - tuning.fileBytes());
        if (busy) {
            return;
        }
        List<DataFile> due = dueForDeletion().stream().map(this::forget).toList();
        List<Identity> identities = due.stream().map(DataFile::identity).toList();
        long unusedId = loop.random().nextLong();
        busy = true;
        CompletableFuture<Swept> swept = worker.run(() -> {
            List<DataFile> strangers = new ArrayList<>();
            for (int file = 0; file < due.size(); file++) {
                if (!empties.free(identities.get(file))) {
                    strangers.add(due.get(file));
                }
            }
            return new Swept(strangers, empties.rescueNext(unusedId), disk.freeBytes());
        });
        loop.when(
                swept,
                result -> {
                    busy = false;
                    result.strangers().forEach(file -> catalog.adopt(file.id, file.sizeBytes));
                    if (result.rescued()) {
                        catalog.adopt(unusedId, 0);
                    }
                    measured(result.freeBytes());
                },
                failure -> busy = false);
    }

    /** A merged file counts as no more than a journal file, so that terabytes still go within hours. */
    private List<DataFile> dueForDeletion() {
        List<DataFile> due = new ArrayList<>();
        long nowNs = loop.nowNs();
        deletableBytes = Math.min(
                tuning.deleteBytesPerSecond() / 4,
                deletableBytes + (long) ((nowNs - refilledNs) / 1e9 * tuning.deleteBytesPerSecond()));
        refilledNs = nowNs;
        for (DataFile file : catalog.files().values()) {
            boolean unwanted = isSpare(file) ? full || isStale(file) : file.isUnused() && !isReserve(file);
            if (unwanted && full) {
                due.add(file);
            } else if (unwanted && deletableBytes > 0) {
                due.add(file);
                deletableBytes -= Math.min(file.sizeBytes, tuning.fileBytes());
            }
        }
        return due;
    }

    /** Files die in bursts, so while the journal keeps asking for them, they wait longer. */
    private boolean isStale(DataFile spare) {
        boolean wanted = !loop.hasElapsed(wantedNs, tuning.settle());
        return loop.hasElapsed(spare.shrunkNs, tuning.settle().multipliedBy(wanted ? 4 : 1));
    }

    private boolean isSpare(DataFile file) {
        return file.isUnused()
                && !isReserve(file)
                && file.isSound()
                && file.sizeBytes >= tuning.fileBytes() / 2
                && file.sizeBytes <= 2L * tuning.fileBytes();
    }

    private DataFile forget(DataFile file) {
        catalog.files().remove(file.id);
        return file;
    }
}
