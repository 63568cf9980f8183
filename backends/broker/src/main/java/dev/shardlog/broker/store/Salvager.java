package dev.shardlog.broker.store;

import dev.shardlog.runtime.Disk;
import dev.shardlog.runtime.Done;
import dev.shardlog.runtime.Loop;
import dev.shardlog.runtime.Worker;
import java.time.Duration;
import java.util.Set;
import java.util.concurrent.CompletableFuture;

/**
 * Scans each file in which a check has failed, so that only the blocks that are really bad count as lost. It never
 * changes a file.
 */
final class Salvager {
    private static final int STEP_BYTES = 16 << 20;

    private final Loop loop;
    private final Disk disk;
    private final ExtentIndex catalog;
    private final Duration retryAfter;
    private final Worker worker;
    private final PageReader in;
    private boolean busy;

    Salvager(Loop loop, Disk disk, ExtentIndex catalog, StorageTuning tuning) {
        this.loop = loop;
        this.disk = disk;
        this.catalog = catalog;
        this.retryAfter = tuning.settle().multipliedBy(3);
        this.worker = loop.worker("salvage");
        this.in = new PageReader(tuning.ioBytes());
    }

    void tend() {
        if (!busy) {
            catalog.files().values().stream().filter(this::isDue).findFirst().ifPresent(this::salvage);
        }
    }

    /** A read that has failed may succeed later, which matters for as long as no peer has supplied the blocks. */
    private boolean isDue(DataFile file) {
        return !file.open
                && !file.rewriting
                && (file.state == DataFile.State.SUSPECT
                        || (file.scannedEarly && !catalog.beingWritten().contains(file.idInHeader))
                        || (file.state == DataFile.State.SALVAGED
                                && file.hasUnreadable
                                && loop.hasElapsed(file.scannedNs, retryAfter)));
    }

    private void salvage(DataFile file) {
        busy = true;
        file.pins++;
        file.state = DataFile.State.SUSPECT;
        FileScan scan = new FileScan(in, file.id, Set.copyOf(catalog.files().keySet()));
        Set<Long> growing = Set.copyOf(catalog.beingWritten());
        loop.when(
                run(scan, DataFile.nameOf(file.id)),
                done -> {
                    file.pins--;
                    catalog.salvaged(file, scan);
                    file.scannedEarly = growing.contains(file.idInHeader);
                    if (file.scannedEarly && catalog.beingWritten().contains(file.idInHeader)) {
                        catalog.awaited().add(file.idInHeader);
                    }
                    busy = false;
                    tend();
                },
                diskFull -> {
                    file.pins--;
                    busy = false;
                });
    }

    private CompletableFuture<Done> run(FileScan scan, String name) {
        return worker.run(() -> {
                    try (Disk.File file = disk.open(name)) {
                        return scan.step(file, STEP_BYTES);
                    }
                })
                .thenCompose(more -> more ? run(scan, name) : Done.now());
    }
}
