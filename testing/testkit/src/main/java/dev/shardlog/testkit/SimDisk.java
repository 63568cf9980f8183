package dev.shardlog.testkit;

import static java.util.Objects.requireNonNull;

import dev.shardlog.runtime.Disk;
import dev.shardlog.runtime.Failure;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.NoSuchFileException;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.random.RandomGenerator;

/** A disk in memory that loses and tears whatever was not synced, and can fill up, fail, flip bits and be rolled back. */
public final class SimDisk implements Disk {
    /** Thrown from inside a disk call to end the process there. */
    static final class PowerLoss extends RuntimeException {}

    private static final int SECTOR_BYTES = 64;

    /** A file's bytes as the process sees them, and as they were last synced. */
    private static final class Contents {
        byte[] seen = {};
        int size;
        byte[] synced = {};
        int syncedSize;
        int dirtyFrom = Integer.MAX_VALUE;
        int dirtyTo;

        void touch(int from, int to) {
            seen = to > seen.length ? Arrays.copyOf(seen, Math.max(to, 2 * seen.length)) : seen;
            dirtyFrom = Math.min(dirtyFrom, from);
            dirtyTo = Math.max(dirtyTo, to);
        }

        void sync() {
            synced = synced.length < seen.length ? Arrays.copyOf(synced, seen.length) : synced;
            if (dirtyFrom < dirtyTo) {
                System.arraycopy(seen, dirtyFrom, synced, dirtyFrom, dirtyTo - dirtyFrom);
            }
            syncedSize = size;
            dirtyFrom = Integer.MAX_VALUE;
            dirtyTo = 0;
        }

        /** What a power loss leaves: each unsynced sector has survived with the given chance. */
        Contents after(RandomGenerator random, double survival) {
            Contents left = new Contents();
            left.size = random.nextDouble() < survival ? size : syncedSize;
            left.seen = Arrays.copyOf(synced, left.size);
            int limit = Math.min(dirtyTo, left.size);
            for (long at = dirtyFrom; at < limit; at += SECTOR_BYTES) {
                if (random.nextDouble() < survival) {
                    System.arraycopy(seen, (int) at, left.seen, (int) at, (int) Math.min(SECTOR_BYTES, limit - at));
                }
            }
            left.touch(0, left.size);
            left.sync();
            return left;
        }
    }

    private final RandomGenerator random;
    private NavigableMap<String, Contents> files = new TreeMap<>();
    private NavigableMap<String, Contents> syncedFolder = new TreeMap<>();
    private long capacity = Long.MAX_VALUE;
    private long maxDelayNs = 1_000_000;
    private int changesUntilPowerLoss = -1;
    private boolean syncFails;
    private long bytesRead;

    public SimDisk(RandomGenerator random) {
        this.random = random;
    }

    /** Drops or tears what was not synced. The process that used the disk must be dead. */
    public void losePower() {
        double survival = random.nextInt(3) / 2.0;
        NavigableMap<String, Contents> names = random.nextDouble() < survival ? files : syncedFolder;
        files = new TreeMap<>();
        names.forEach((name, contents) -> files.put(name, contents.after(random, survival)));
        syncedFolder = new TreeMap<>(files);
        changesUntilPowerLoss = -1;
    }

    /** Loses power, and kills the process, in place of a later write, sync, rename or delete. */
    public void losePowerAfter(int changes) {
        changesUntilPowerLoss = changes;
    }

    /** A crash-consistent copy, with which a node can later restart. */
    public SimDisk copy() {
        SimDisk copy = new SimDisk(random);
        copy.files = files;
        copy.syncedFolder = syncedFolder;
        copy.losePower();
        return copy;
    }

    public void flipBit(String name, long offset) {
        Contents contents = requireNonNull(files.get(name));
        contents.seen[(int) offset] ^= 1;
        if (offset < contents.syncedSize) {
            contents.synced[(int) offset] ^= 1;
        }
    }

    public void setCapacity(long bytes) {
        capacity = bytes;
    }

    /** Sets the longest that a worker's task takes. */
    public void setMaxDelay(Duration delay) {
        maxDelayNs = delay.toNanos();
    }

    public void failNextSync() {
        syncFails = true;
    }

    public long bytesRead() {
        return bytesRead;
    }

    public long usedBytes() {
        return files.values().stream().mapToLong(contents -> contents.size).sum();
    }

    long drawDelayNs() {
        return 1 + random.nextLong(maxDelayNs);
    }

    @Override
    public List<String> list() {
        return List.copyOf(files.keySet());
    }

    @Override
    public File open(String name) {
        return new OpenFile(files.computeIfAbsent(name, absent -> new Contents()));
    }

    @Override
    public void rename(String from, String to) throws IOException {
        change();
        Contents contents = files.remove(from);
        if (contents == null) {
            throw new NoSuchFileException(from);
        }
        files.put(to, contents);
    }

    @Override
    public void delete(String name) {
        change();
        files.remove(name);
    }

    @Override
    public void syncFolder() {
        change();
        syncedFolder = new TreeMap<>(files);
    }

    @Override
    public long freeBytes() {
        return Math.max(0, capacity - usedBytes());
    }

    private void change() {
        if (changesUntilPowerLoss >= 0 && changesUntilPowerLoss-- == 0) {
            losePower();
            throw new PowerLoss();
        }
    }

    private final class OpenFile implements File {
        private final Contents contents;

        OpenFile(Contents contents) {
            this.contents = contents;
        }

        @Override
        public long size() {
            return contents.size;
        }

        @Override
        public void read(long offset, ByteBuffer into) {
            if (offset < contents.size) {
                int length = (int) Math.min(into.remaining(), contents.size - offset);
                into.put(contents.seen, (int) offset, length);
                bytesRead += length;
            }
        }

        @Override
        public void write(long offset, ByteBuffer from) {
            change();
            int end = Math.toIntExact(offset + from.remaining());
            if (capacity != Long.MAX_VALUE && end - contents.size > freeBytes()) {
                throw new Failure(Failure.Kind.OVERLOADED, "the disk is full");
            }
            contents.touch((int) offset, end);
            from.get(contents.seen, (int) offset, from.remaining());
            contents.size = Math.max(contents.size, end);
        }

        @Override
        public void truncate(long size) {
            change();
            if (size < contents.size) {
                contents.touch((int) size, contents.size);
                Arrays.fill(contents.seen, (int) size, contents.size, (byte) 0);
                contents.size = (int) size;
            }
        }

        @Override
        public void sync() throws IOException {
            change();
            if (syncFails) {
                syncFails = false;
                throw new IOException("fsync failed");
            }
            contents.sync();
        }

        @Override
        public void close() {}
    }
}
