package dev.shardlog.testkit;

import static java.util.Objects.requireNonNull;

import dev.shardlog.runtime.Disk;
import dev.shardlog.runtime.Failure;
import java.io.File;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.NoSuchFileException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * A disk in memory that loses and tears whatever was not synced, and can fill up, fail and be rolled back. It also
 * damages what was synced, in a place that the test chooses, or that a {@link StorageFault} draws.
 */
public final class SimDisk implements Disk {
    /** Thrown from inside a disk call to end the process there. */
    static final class PowerLoss extends RuntimeException {}

    private static final int TEAR_BYTES = 64;

    /** A file's bytes as the process sees them, and as they were last synced. */
    private static final class Contents {
        byte[] seen = {};
        int size;
        byte[] synced = {};
        int syncedSize;
        int dirtyFrom = Integer.MAX_VALUE;
        int dirtyTo;
        final BitSet unreadableSectors = new BitSet();

        /** Changes bytes behind the process's back, and never the size. */
        void overwrite(int offset, byte[] bytes) {
            for (int i = 0; i < bytes.length && offset + i < size; i++) {
                seen[offset + i] = bytes[i];
                if (offset + i < syncedSize) {
                    synced[offset + i] = bytes[i];
                }
            }
        }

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
            for (long at = dirtyFrom; at < limit; at += TEAR_BYTES) {
                if (random.nextDouble() < survival) {
                    System.arraycopy(seen, (int) at, left.seen, (int) at, (int) Math.min(TEAR_BYTES, limit - at));
                }
            }
            left.unreadableSectors.or(unreadableSectors);
            left.touch(0, left.size);
            left.sync();
            return left;
        }
    }

    private final RandomGenerator random;
    private NavigableMap<String, Contents> files = new TreeMap<>();
    private NavigableMap<String, Contents> syncedFolder = new TreeMap<>();
    private final IdentityHashMap<@Nullable Contents, String> swapsBeforeDeletion = new IdentityHashMap<>();
    private long capacity = Long.MAX_VALUE;
    private long maxDelayNs = 1_000_000;
    private int changesUntilPowerLoss = -1;
    private boolean syncFails;
    private boolean losesNextWrite;
    private boolean misdirectsNextWrite;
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
        Contents contents = contents(name);
        contents.seen[(int) offset] ^= 1;
        if (offset < contents.syncedSize) {
            contents.synced[(int) offset] ^= 1;
        }
    }

    /** Reads of the sector that holds this byte fail, until it is written again. */
    public void makeUnreadable(String name, long offset) {
        contents(name).unreadableSectors.set(sector(offset));
    }

    /** Puts other bytes in a file, as a write that was lost (zeros) or misdirected leaves it. The size stays. */
    public void overwrite(String name, long offset, byte[] bytes) {
        contents(name).overwrite((int) offset, bytes);
    }

    /** The next write succeeds, and so does its sync, but the old bytes stay. */
    public void loseNextWrite() {
        losesNextWrite = true;
    }

    /** As {@link #loseNextWrite}, and the bytes land on a random sector of a random file. */
    public void misdirectNextWrite() {
        misdirectsNextWrite = true;
    }

    /** The file vanishes for good. A process that has it open can still use it. */
    public void loseFile(String name) {
        files.remove(name);
        syncedFolder.remove(name);
    }

    /** Each name gets the other's contents. */
    public void swapFiles(String one, String other) {
        Map<String, Contents> swapped = Map.of(one, contents(other), other, contents(one));
        files.putAll(swapped);
        syncedFolder.putAll(swapped);
    }

    /** The two swap just before the file that has the first name now is deleted or emptied. */
    public void swapBeforeDeleting(String name, String other) {
        swapsBeforeDeletion.put(contents(name), other);
    }

    private void swapIfDue(@Nullable Contents doomed) {
        String other = swapsBeforeDeletion.remove(doomed);
        if (other != null) {
            files.keySet().stream()
                    .filter(name -> contents(name).equals(doomed))
                    .findFirst()
                    .ifPresent(name -> swapFiles(name, other));
        }
    }

    /** A file's bytes, unreadable ones too. It does not count as a read. */
    public byte[] peek(String name) {
        return Arrays.copyOf(contents(name).seen, contents(name).size);
    }

    /** What could be read of each file after any power loss, with zeros for unreadable sectors. */
    public List<byte[]> peekSynced() {
        List<byte[]> all = new ArrayList<>();
        for (Contents contents : syncedFolder.values()) {
            byte[] bytes = Arrays.copyOf(contents.synced, contents.syncedSize);
            contents.unreadableSectors.stream()
                    .map(sector -> sector * SECTOR_BYTES)
                    .filter(at -> at < bytes.length)
                    .forEach(at -> Arrays.fill(bytes, at, Math.min(at + SECTOR_BYTES, bytes.length), (byte) 0));
            all.add(bytes);
        }
        return all;
    }

    /** The names of the files that are not empty, sorted. */
    public List<String> filesWithData() {
        return files.keySet().stream().filter(name -> contents(name).size > 0).toList();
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
    public @Nullable Status status(String name) {
        Contents contents = files.get(name);
        return contents == null ? null : new Status(contents, contents.size);
    }

    @Override
    public File open(String name) {
        return new OpenFile(name, files.computeIfAbsent(name, absent -> new Contents()));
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
        swapIfDue(files.get(name));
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

    private Contents contents(String name) {
        return requireNonNull(files.get(name), name);
    }

    private static int sector(long offset) {
        return (int) (offset / SECTOR_BYTES);
    }

    private void misdirect(byte[] bytes) {
        List<String> names = filesWithData();
        if (!names.isEmpty()) {
            Contents victim = contents(names.get(random.nextInt(names.size())));
            victim.overwrite(sector(random.nextInt(victim.size)) * SECTOR_BYTES, bytes);
        }
    }

    private void change() {
        if (changesUntilPowerLoss >= 0 && changesUntilPowerLoss-- == 0) {
            losePower();
            throw new PowerLoss();
        }
    }

    private final class OpenFile implements File {
        private final String name;
        private final Contents contents;

        OpenFile(String name, Contents contents) {
            this.name = name;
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
                int bad = contents.unreadableSectors.nextSetBit(sector(offset));
                if (length > 0 && bad >= 0 && bad <= sector(offset + length - 1)) {
                    throw Failure.unknown(name + " is damaged near byte " + offset + ": input/output error");
                }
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
            if (losesNextWrite || misdirectsNextWrite) {
                byte[] astray = new byte[from.remaining()];
                from.get(astray);
                if (misdirectsNextWrite) {
                    misdirect(astray);
                }
                losesNextWrite = false;
                misdirectsNextWrite = false;
            } else if (from.hasRemaining()) {
                from.get(contents.seen, (int) offset, from.remaining());
                contents.unreadableSectors.clear(sector(offset), sector(end - 1) + 1);
            }
            contents.size = Math.max(contents.size, end);
        }

        @Override
        public void truncate(long size) {
            change();
            if (size == 0) {
                swapIfDue(contents);
            }
            if (size < contents.size) {
                contents.touch((int) size, contents.size);
                Arrays.fill(contents.seen, (int) size, contents.size, (byte) 0);
                contents.unreadableSectors.clear(sector(size + SECTOR_BYTES - 1), sector(contents.size) + 1);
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
