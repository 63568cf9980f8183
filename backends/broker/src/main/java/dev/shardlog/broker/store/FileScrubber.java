package dev.shardlog.broker.store;

import dev.shardlog.runtime.Disk;
import dev.shardlog.runtime.Loop;
import dev.shardlog.runtime.Worker;
import java.io.IOException;
import java.time.Duration;
import java.util.Map;

/**
 * Reads every file from end to end, round and round, at a limited rate and past the page cache. It only marks a bad
 * file: the {@link Salvager} then learns which blocks are lost.
 */
final class FileScrubber {
    private static final int STEP_BYTES = 1 << 20;

    /** Where a step stopped, and whether all that it read was sound. */
    private record Step(int next, boolean sound) {}

    private final Loop loop;
    private final Disk disk;
    private final ExtentIndex catalog;
    private final StorageTuning tuning;
    private final Worker worker;
    private final PageReader in;
    private long fileId;

    FileScrubber(Loop loop, Disk disk, ExtentIndex catalog, StorageTuning tuning) {
        this.loop = loop;
        this.disk = disk;
        this.catalog = catalog;
        this.tuning = tuning;
        this.worker = loop.worker("scrub");
        this.in = new PageReader(tuning.ioBytes());
    }

    /** Starts at a random file, so that frequent restarts leave none unchecked. */
    void start() {
        fileId = loop.random().nextLong();
        nextFile();
    }

    private void nextFile() {
        Map.Entry<Long, DataFile> next = catalog.files().higherEntry(fileId);
        if (next == null) {
            fileId = Long.MIN_VALUE;
            loop.schedule(tuning.settle(), this::nextFile);
        } else {
            fileId = next.getKey();
            DataFile file = next.getValue();
            int framesEnd = file.framesEnd;
            loop.execute(() -> step(file, FileFrames.FIRST_AT, framesEnd));
        }
    }

    private void step(DataFile file, int from, int framesEnd) {
        if (!file.isSound() || file.extents.isEmpty()) {
            nextFile();
            return;
        }
        long id = file.id;
        boolean indexed = file.extents.getFirst().runs == null;
        long mask = file.extents.getFirst().mask;
        file.pins++;
        loop.when(
                worker.run(() -> check(id, mask, from, framesEnd, indexed)),
                step -> {
                    file.pins--;
                    if (!step.sound()) {
                        catalog.markDamaged(file);
                    }
                    Duration rest = Duration.ofSeconds(step.next() - from).dividedBy(tuning.scrubBytesPerSecond());
                    loop.schedule(
                            rest, step.next() < framesEnd ? () -> step(file, step.next(), framesEnd) : this::nextFile);
                },
                loop::fail);
    }

    private Step check(long id, long mask, int from, int framesEnd, boolean indexed) throws IOException {
        try (Disk.File file = disk.openDirect(DataFile.nameOf(id))) {
            long unreadableBefore = in.unreadableLoads();
            int position = from;
            boolean sound = true;
            while (sound && position < Math.min(framesEnd, from + STEP_BYTES)) {
                int next = FileFrames.check(in, file, id, mask, position, framesEnd);
                sound = next >= 0;
                position = Math.max(position, next);
            }
            sound = sound && (position < framesEnd || !indexed || indexIsSound(file, id));
            return new Step(position, sound && in.unreadableLoads() == unreadableBefore);
        }
    }

    private boolean indexIsSound(Disk.File file, long id) throws IOException {
        FileIndex index = FileIndex.read(in, file, id);
        if (index == null) {
            return false;
        }
        for (Extent extent : index.extents()) {
            if (FileIndex.runsOf(in, file, extent) == null) {
                return false;
            }
        }
        return true;
    }
}
