package dev.shardlog.objectstore;

import dev.shardlog.runtime.Disk;
import dev.shardlog.runtime.Done;
import dev.shardlog.runtime.Loop;
import dev.shardlog.runtime.Trigger;
import dev.shardlog.runtime.Worker;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The one thread that deletes files and writes the inventory. It looks into a file before the file goes, since a
 * misplaced one may be the last copy of another object.
 */
final class FileCleaner {
    private static final Logger LOG = LoggerFactory.getLogger(FileCleaner.class);

    private final Loop loop;
    private final Disk disk;
    private final DiskSpace space;
    private final Worker worker;
    private final Consumer<ObjectFile> rescued;
    private final Trigger tidy;
    private final RandomGenerator nonces;
    private List<HeldFile> unused = new ArrayList<>();

    /** {@code rescued} is given each sound file that was misplaced, on the loop and under a name of its own. */
    FileCleaner(Loop loop, Disk disk, DiskSpace space, Consumer<ObjectFile> rescued) {
        this.loop = loop;
        this.disk = disk;
        this.space = space;
        this.rescued = rescued;
        this.nonces = new SplittableRandom(loop.random().nextLong());
        this.worker = loop.worker("store-tidy");
        this.tidy = new Trigger(loop, Duration.ofMillis(50), () -> loop.detach(removeUnused()));
    }

    <T> CompletableFuture<T> run(Callable<T> task) {
        return worker.run(task);
    }

    /** Writes a file of the inventory if there is room, and returns its checksum. It blocks. */
    int replace(String name, byte[] encoded) throws IOException {
        space.checkRoomForInventory(encoded.length);
        rescue(name, List.of());
        rescue(name + ObjectFile.DRAFT, List.of());
        return InventoryFiles.replace(disk, name, encoded);
    }

    /** Ends one use of a file. After the last, the file soon goes. */
    void release(HeldFile file) {
        file.release();
        if (!file.isUsed()) {
            unused.add(file);
            tidy.request();
        }
    }

    CompletableFuture<Done> removeUnused() {
        List<HeldFile> files = unused;
        unused = new ArrayList<>();
        return remove(files);
    }

    /** Durably deletes these files now. */
    CompletableFuture<Done> remove(List<HeldFile> files) {
        return worker.run(() -> {
            for (HeldFile file : files) {
                rescue(file.name(), file.entries());
                disk.delete(file.name());
            }
            disk.syncFolder();
            return Done.DONE;
        });
    }

    /** Deletes files that should hold no object. It blocks. */
    Done delete(List<String> names) throws IOException {
        for (String name : names) {
            rescue(name, List.of());
            disk.delete(name);
        }
        return Done.DONE;
    }

    /** Moves a file out of harm's way if it is sound and holds other entries than it should. It blocks. */
    private void rescue(String name, List<KeyVersion> expected) throws IOException {
        ObjectFile moved = moveIfMisplaced(name, expected);
        if (moved != null) {
            loop.execute(() -> rescued.accept(moved));
        }
    }

    /** Returns the file under its new name, or null if it was left. It blocks. */
    @Nullable
    ObjectFile moveIfMisplaced(String name, List<KeyVersion> expected) throws IOException {
        ObjectFile file = ObjectFile.open(disk, name);
        List<KeyVersion> entries = file == null ? List.of() : file.header().entries();
        if (file == null || entries.isEmpty() || entries.equals(expected) || !file.isSound(disk)) {
            return null;
        }
        LOG.warn("{} is misplaced: it holds '{}'", name, entries.getFirst().key());
        String proper = ObjectFile.nameFor(entries.getFirst(), nonces.nextLong());
        disk.rename(name, proper);
        disk.syncFolder();
        return new ObjectFile(proper, file.header(), file.bodyAt());
    }
}
