package dev.shardlog.broker.store;

import dev.shardlog.runtime.Disk;
import dev.shardlog.runtime.Failure;
import dev.shardlog.runtime.Loop;
import dev.shardlog.runtime.Worker;
import java.io.IOException;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * An empty data file that holds room for the checkpoints which cleanup waits for. Another program can take a disk's free space,
 * but not this, since it is overwritten in place. It is kept while the broker has so many blocks that freeing them would
 * make up the reserve, and leave as much again for writes.
 */
final class ReserveFile {
    private static final int MOST_BYTES = 8 << 20;

    private final Loop loop;
    private final Disk disk;
    private final ExtentIndex catalog;
    private final EmptyFiles empties;
    private final Worker worker;
    private final PageWriter out;
    private final int bytes;
    private final long worthFreeingBytes;
    private @Nullable DataFile kept;
    private boolean making;

    ReserveFile(Loop loop, Disk disk, ExtentIndex catalog, EmptyFiles empties, Worker worker, StorageTuning tuning) {
        this.empties = empties;
        this.loop = loop;
        this.disk = disk;
        this.catalog = catalog;
        this.worker = worker;
        this.out = new PageWriter(tuning.ioBytes());
        this.worthFreeingBytes = 2 * tuning.reserveBytes();
        this.bytes = PageWriter.roundUp(Math.clamp(tuning.reserveBytes(), FileFrames.FIRST_AT, MOST_BYTES));
    }

    @Nullable
    DataFile file() {
        return kept != null && kept.isSound() && kept.equals(catalog.files().get(kept.id)) ? kept : null;
    }

    void tend(boolean hasRoom) {
        if (!isWanted()) {
            kept = null;
        } else if (file() == null) {
            kept = catalog.files().values().stream()
                    .filter(file -> file.isUnused() && file.isSound() && file.sizeBytes == bytes)
                    .findFirst()
                    .orElse(null);
            if (kept == null && hasRoom && !making) {
                make();
            }
        }
    }

    private boolean isWanted() {
        long liveBytes = 0;
        for (DataFile file : catalog.files().values()) {
            liveBytes += file.liveBytes();
            if (liveBytes > worthFreeingBytes) {
                return true;
            }
        }
        return false;
    }

    private void make() {
        FileIndex empty = new FileIndex(loop.random().nextLong(), FileFrames.FIRST_AT, false, List.of());
        making = true;
        catalog.beingWritten().add(empty.id());
        loop.after(worker.run(() -> write(empty)).thenAccept(sizeBytes -> kept = catalog.add(empty, sizeBytes)), () -> {
            making = false;
            catalog.beingWritten().remove(empty.id());
        });
    }

    /** Returns its size. */
    private long write(FileIndex empty) throws IOException {
        String draft = DataFile.draftNameOf(empty.id());
        long sizeBytes;
        empties.reuseAs(draft);
        try (Disk.File file = disk.openDirect(draft)) {
            empty.write(out, file);
            out.start(file, (int) file.size());
            byte[] zeros = new byte[PageWriter.PAGE_BYTES];
            while (out.position() < bytes) {
                out.put(zeros);
            }
            sizeBytes = out.finish();
            file.sync();
        } catch (Failure diskFull) {
            empties.free(new Identity(draft, empty.id(), true));
            throw diskFull;
        }
        disk.rename(draft, DataFile.nameOf(empty.id()));
        disk.syncFolder();
        return sizeBytes;
    }
}
