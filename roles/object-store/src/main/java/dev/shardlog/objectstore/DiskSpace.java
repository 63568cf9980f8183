package dev.shardlog.objectstore;

import dev.shardlog.runtime.Disk;
import dev.shardlog.runtime.Failure;
import dev.shardlog.runtime.Loop;
import dev.shardlog.runtime.Worker;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Shares out the last of a disk so that whatever frees it still fits. From the first to be refused to the last:
 *
 * <ol>
 *   <li>The log's uploads stop a tenth short of the reserve, since cleanup may need a snapshot or a pack first.
 *   <li>Other objects stop at the reserve.
 *   <li>A copy that an object cannot do without, or an upload that cleanup waits for, may use half of the reserve.
 *   <li>The inventory may use three quarters.
 *   <li>Tombstones may use all. If another program has taken it, a spare file makes way for them.
 * </ol>
 */
final class DiskSpace {
    static final String SPARE_FILE = "spare";
    private static final String FULL = "full";
    private static final int MAX_SPARE_BYTES = 2 << 20;
    private static final int HEADROOM_DIVISOR = 10;
    /** About what the two headers of a file take. */
    private static final int HEADERS_BYTES = 350;

    private static final Duration MEASURE_EVERY = Duration.ofSeconds(1);

    /** Writes to the disk, and leaves nothing behind if that is full. */
    interface Write<T> {
        T run() throws IOException;
    }

    private final Loop loop;
    private final Disk disk;
    private final long reserveBytes;
    private final Worker worker;
    private long freeBytes;
    private long files;
    private long logBytes;
    private long otherBytes;

    /** The sum of the last two and of their headers, for the workers. */
    private volatile long storedBytes;

    private volatile boolean hasSpare;

    /** The last object that found no room, until it would fit. */
    private @Nullable KeyVersion refused;

    /** It blocks. */
    DiskSpace(Loop loop, Disk disk, long reserveBytes) throws IOException {
        this.loop = loop;
        this.disk = disk;
        this.reserveBytes = reserveBytes;
        this.worker = loop.worker("store-space");
        this.freeBytes = disk.freeBytes();
        loop.schedule(MEASURE_EVERY, this::measure);
    }

    /** Whether an object was refused for lack of room. */
    static boolean isRefusal(Failure failure) {
        return failure.label().equals(FULL);
    }

    static Failure refusal() {
        return new Failure(Failure.Kind.OVERLOADED, "the object store's disk is full").as(FULL);
    }

    /** Counts an object's file in, with a sign of 1, or out, with -1. */
    void count(KeyVersion entry, long sign) {
        long bytes = sign * Math.max(0, entry.size());
        if (entry.key().startsWith("/log/", entry.key().indexOf('/'))) {
            logBytes += bytes;
        } else {
            otherBytes += bytes;
        }
        files += entry.live() ? sign : 0;
        storedBytes = logBytes + otherBytes + files * HEADERS_BYTES;
    }

    /** The bytes of objects whose key is {@code CLUSTER/log/...}. */
    long logBytes() {
        return logBytes;
    }

    long otherBytes() {
        return otherBytes;
    }

    /** What the log may still fill, as last measured. Large puts are refused a little early, so that stretch is left out. */
    long usableBytes() {
        return isFull() ? 0 : Math.max(0, freeBytes - reserveBytes - headroomBytes(freeBytes) - reserveBytes / 4);
    }

    boolean isFull() {
        return refused != null;
    }

    /** Whether it is no use to fetch an object, since it would be refused. */
    boolean wouldRefuse(KeyVersion entry, boolean vital) {
        return isFull() && !fits(entry, vital, freeBytes);
    }

    /** Writes an object if there is room for it. It blocks. */
    <T> T ration(KeyVersion entry, boolean vital, Write<T> write) throws IOException {
        try {
            if (fits(entry, vital, disk.freeBytes())) {
                return write.run();
            }
        } catch (Failure failure) {
            if (failure.kind() != Failure.Kind.OVERLOADED) {
                throw failure;
            }
        }
        loop.execute(() -> refused = entry);
        throw refusal();
    }

    /** It blocks. */
    void checkRoomForInventory(int bytes) throws IOException {
        if (disk.freeBytes() - bytes < reserveBytes / 4) {
            throw refusal();
        }
    }

    /** Writes tombstones, at the cost of the spare file if need be. It blocks, on the janitor's thread. */
    <T> T insist(Write<T> write, FileCleaner janitor) throws IOException {
        try {
            return write.run();
        } catch (Failure full) {
            janitor.delete(List.of(SPARE_FILE));
            disk.syncFolder();
            hasSpare = false;
            return write.run();
        }
    }

    private boolean fits(KeyVersion entry, boolean vital, long free) {
        long keptBytes = vital ? reserveBytes / 2 : reserveBytes + (entry.isUpload() ? headroomBytes(free) : 0);
        return free - entry.size() >= keptBytes;
    }

    private long headroomBytes(long free) {
        return Math.max(0, free / HEADROOM_DIVISOR + (storedBytes - reserveBytes) / HEADROOM_DIVISOR);
    }

    private void measure() {
        loop.after(
                worker.run(this::keepSpare).thenAccept(free -> {
                    freeBytes = free;
                    if (refused != null && fits(refused, false, free)) {
                        refused = null;
                    }
                }),
                () -> loop.schedule(MEASURE_EVERY, this::measure));
    }

    /** Returns the free bytes. */
    private long keepSpare() throws IOException {
        if (!hasSpare && disk.freeBytes() >= reserveBytes) {
            hasSpare = true;
            try (Disk.File spare = disk.open(SPARE_FILE)) {
                if (!ObjectFile.hasMagic(spare)) {
                    spare.write(0, ByteBuffer.allocate((int) Math.min(MAX_SPARE_BYTES, reserveBytes / 2)));
                    spare.sync();
                }
            } catch (Failure full) {
                hasSpare = false;
            }
        }
        return disk.freeBytes();
    }
}
