package dev.shardlog.node.faults;

import dev.shardlog.runtime.Disk;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.BooleanSupplier;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A real disk that can lose power. Writes go straight through, so killing the process loses nothing. It keeps what each
 * unsynced write replaced, and a hard link to each file that an unsynced rename or delete removed.
 */
final class FragileDisk implements Disk {
    private static final int SECTOR_BYTES = 512;
    /** Beyond these, the oldest changes count as written back, as a kernel would have done. */
    private static final long MOST_UNDO_BYTES_PER_FILE = 64 << 20;

    private static final int MOST_FOLDER_CHANGES = 16;

    private interface Undo {
        void run() throws IOException;
    }

    /** A change to the folder. {@code spare} is the link that keeps a removed file. */
    private record FolderChange(Undo undo, Path spare) {}

    /** What a write or a truncation replaced. The bytes past {@code old} were beyond the end of the file. */
    private record Change(long number, long offset, int length, byte[] old) {}

    private static final class Unsynced {
        final Deque<Change> changes = new ArrayDeque<>();
        long bytes;
        long syncedSize;
    }

    private final Disk real;
    private final Path folder;
    private final Path spares;
    private final RandomGenerator random;
    private final BooleanSupplier fragile;
    private final Map<String, Unsynced> files = new TreeMap<>();
    private final Deque<FolderChange> folderChanges = new ArrayDeque<>();
    private long changes;
    private boolean off;

    FragileDisk(Disk real, Path folder, RandomGenerator random, BooleanSupplier fragile) throws IOException {
        this.fragile = fragile;
        this.real = real;
        this.folder = folder;
        this.random = random;
        this.spares = Files.createDirectories(folder.resolveSibling(folder.getFileName() + "-unsynced"));
        try (Stream<Path> left = Files.list(spares)) {
            for (Path spare : left.toList()) {
                Files.delete(spare);
            }
        }
    }

    /** Damages what was not synced. Every later call, and every sync under way, blocks for ever. */
    synchronized void losePower() throws IOException {
        if (off) {
            return;
        }
        off = true;
        for (Map.Entry<String, Unsynced> file : files.entrySet()) {
            if (!file.getValue().changes.isEmpty()) {
                damage(file.getKey(), file.getValue());
            }
        }
        for (int undone = random.nextInt(folderChanges.size() + 1); undone > 0; undone--) {
            folderChanges.removeLast().undo().run();
        }
    }

    @Override
    public synchronized List<String> list() throws IOException {
        awaitPower();
        return real.list();
    }

    @Override
    public @Nullable Status status(String name) throws IOException {
        return real.status(name);
    }

    @Override
    public File open(String name) throws IOException {
        return open(name, false);
    }

    @Override
    public File openDirect(String name) throws IOException {
        return open(name, true);
    }

    private synchronized File open(String name, boolean direct) throws IOException {
        awaitPower();
        boolean created = !Files.exists(folder.resolve(name));
        File plain = real.open(name);
        File file = direct ? real.openDirect(name) : plain;
        if (created) {
            remember(() -> real.delete(name), spare());
        }
        return new FragileFile(file, plain, files.computeIfAbsent(name, absent -> new Unsynced()));
    }

    @Override
    public synchronized void rename(String from, String to) throws IOException {
        awaitPower();
        Path spare = keep(to);
        real.rename(from, to);
        files.remove(to);
        Optional.ofNullable(files.remove(from)).ifPresent(moved -> files.put(to, moved));
        remember(
                () -> {
                    real.rename(to, from);
                    restore(spare, to);
                },
                spare);
    }

    @Override
    public synchronized void delete(String name) throws IOException {
        awaitPower();
        Path spare = keep(name);
        real.delete(name);
        files.remove(name);
        remember(() -> restore(spare, name), spare);
    }

    @Override
    public void syncFolder() throws IOException {
        List<FolderChange> covered;
        synchronized (this) {
            covered = List.copyOf(folderChanges);
        }
        real.syncFolder();
        synchronized (this) {
            awaitPower();
            folderChanges.removeAll(covered);
        }
        for (FolderChange change : covered) {
            Files.deleteIfExists(change.spare());
        }
    }

    @Override
    public long freeBytes() throws IOException {
        return real.freeBytes();
    }

    /** Newest first, each change is lost whole, torn by sectors, or kept. Half the time the growth is lost as well. */
    private void damage(String name, Unsynced unsynced) throws IOException {
        try (File file = real.open(name)) {
            for (Change change : unsynced.changes.reversed()) {
                int fate = random.nextInt(4);
                byte[] old = Arrays.copyOf(change.old(), change.length());
                for (int at = 0; fate > 0 && at < old.length; ) {
                    int length = (int) Math.min(old.length - at, SECTOR_BYTES - (change.offset() + at) % SECTOR_BYTES);
                    if (fate > 1 || random.nextBoolean()) {
                        file.write(change.offset() + at, ByteBuffer.wrap(old, at, length));
                    }
                    at += length;
                }
            }
            if (random.nextBoolean() && file.size() > unsynced.syncedSize) {
                file.truncate(unsynced.syncedSize);
            }
        }
    }

    private Path spare() {
        return spares.resolve(Long.toString(++changes));
    }

    private Path keep(String name) throws IOException {
        Path spare = spare();
        return fragile.getAsBoolean() && Files.exists(folder.resolve(name))
                ? Files.createLink(spare, folder.resolve(name))
                : spare;
    }

    private void restore(Path spare, String name) throws IOException {
        if (Files.exists(spare)) {
            Files.move(spare, folder.resolve(name));
        }
    }

    private void remember(Undo undo, Path spare) throws IOException {
        folderChanges.addLast(new FolderChange(undo, spare));
        if (folderChanges.size() > MOST_FOLDER_CHANGES) {
            Files.deleteIfExists(folderChanges.removeFirst().spare());
        }
    }

    private synchronized void awaitPower() throws IOException {
        try {
            while (off) {
                wait();
            }
        } catch (InterruptedException stopped) {
            throw new InterruptedIOException("the power is off");
        }
    }

    private final class FragileFile implements File {
        private final File file;
        /** The same file, opened so that it can be read at any alignment. */
        private final File plain;

        private final Unsynced unsynced;

        FragileFile(File file, File plain, Unsynced unsynced) {
            this.plain = plain;
            this.file = file;
            this.unsynced = unsynced;
        }

        @Override
        public long size() throws IOException {
            long size = file.size();
            awaitPower();
            return size;
        }

        @Override
        public void read(long offset, ByteBuffer into) throws IOException {
            file.read(offset, into);
            awaitPower();
        }

        @Override
        public void write(long offset, ByteBuffer from) throws IOException {
            if (!fragile.getAsBoolean()) {
                file.write(offset, from);
                return;
            }
            synchronized (FragileDisk.this) {
                note(offset, from.remaining());
                file.write(offset, from);
            }
        }

        @Override
        public void truncate(long size) throws IOException {
            synchronized (FragileDisk.this) {
                note(size, (int) Math.clamp(file.size() - size, 0, MOST_UNDO_BYTES_PER_FILE));
                file.truncate(size);
            }
        }

        @Override
        public void sync() throws IOException {
            long covered;
            long size;
            synchronized (FragileDisk.this) {
                covered = changes;
                size = file.size();
            }
            file.sync();
            synchronized (FragileDisk.this) {
                awaitPower();
                while (!unsynced.changes.isEmpty()
                        && unsynced.changes.getFirst().number() <= covered) {
                    unsynced.bytes -= unsynced.changes.removeFirst().old().length;
                    unsynced.syncedSize = size;
                }
            }
        }

        @Override
        public void close() throws IOException {
            file.close();
            plain.close();
        }

        private void note(long offset, int length) throws IOException {
            awaitPower();
            long size = file.size();
            if (unsynced.changes.isEmpty()) {
                unsynced.syncedSize = size;
            }
            byte[] old = new byte[Math.clamp(size - offset, 0, length)];
            plain.read(offset, ByteBuffer.wrap(old));
            unsynced.changes.addLast(new Change(++changes, offset, length, old));
            unsynced.bytes += old.length;
            while (unsynced.bytes > MOST_UNDO_BYTES_PER_FILE) {
                unsynced.bytes -= unsynced.changes.removeFirst().old().length;
            }
        }
    }
}
