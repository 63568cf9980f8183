package dev.shardlog.host;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import dev.shardlog.runtime.Disk;
import dev.shardlog.runtime.Failure;
import dev.shardlog.runtime.Invariants;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.ClosedChannelException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.OpenOption;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.attribute.BasicFileAttributes;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A real {@link Disk}: the files directly in one folder. */
public final class FolderDisk implements Disk {
    /** The JDK copies a heap buffer through a direct one of the same size, and keeps that one for each thread. */
    private static final int TRANSFER_BYTES = 1 << 20;

    /** It is supported, but naming its class draws a compiler warning that cannot be turned off. */
    private static final OpenOption DIRECT = extendedOption("DIRECT");

    private final Path folder;
    private final boolean allowsDirect;

    /** Creates the folder, durably, if it is absent. */
    public FolderDisk(Path folder) throws IOException {
        this.folder = folder.toAbsolutePath();
        createDurably(this.folder);
        // The JDK demands alignment to the file system's block size, which is far larger on ZFS and on network disks.
        this.allowsDirect = DIRECT_ALIGNMENT % Files.getFileStore(this.folder).getBlockSize() == 0;
    }

    @Override
    public List<String> list() throws IOException {
        return names().stream()
                .filter(name -> Files.isRegularFile(path(name)))
                .sorted()
                .toList();
    }

    @Override
    public List<String> names() throws IOException {
        try (Stream<Path> paths = Files.list(folder)) {
            return paths.map(path -> path.getFileName().toString()).toList();
        }
    }

    @Override
    public @Nullable Status status(String name) throws IOException {
        try {
            BasicFileAttributes found = Files.readAttributes(path(name), BasicFileAttributes.class);
            return found.fileKey() == null ? null : new Status(found.fileKey(), found.size());
        } catch (NoSuchFileException absent) {
            return null;
        }
    }

    @Override
    public File open(String name) throws IOException {
        try {
            return new OpenFile(name, FileChannel.open(path(name), CREATE, READ, WRITE), 1);
        } catch (IOException error) {
            throw unlessFull(error);
        }
    }

    @Override
    public File openDirect(String name) throws IOException {
        if (!allowsDirect) {
            return open(name);
        }
        try {
            return new OpenFile(name, FileChannel.open(path(name), CREATE, READ, WRITE, DIRECT), DIRECT_ALIGNMENT);
        } catch (IOException | UnsupportedOperationException refused) {
            // Some file systems, such as an older tmpfs, refuse the option. Any other trouble recurs without it.
            return open(name);
        }
    }

    @Override
    public void rename(String from, String to) throws IOException {
        Files.move(path(from), path(to), StandardCopyOption.ATOMIC_MOVE);
    }

    @Override
    public void delete(String name) throws IOException {
        Files.deleteIfExists(path(name));
    }

    @Override
    public void syncFolder() throws IOException {
        sync(folder);
    }

    @Override
    public long freeBytes() {
        return folder.toFile().getUsableSpace();
    }

    private Path path(String name) {
        Invariants.require(name.indexOf('/') < 0, "a disk is one flat folder");
        return folder.resolve(name);
    }

    /** The JDK reports a full disk only in the system's words, which depend on the locale, so the space counts too. */
    private IOException unlessFull(IOException error) {
        if (String.valueOf(error.getMessage()).contains("No space left")
                || (Files.isDirectory(folder) && freeBytes() < TRANSFER_BYTES)) {
            throw new Failure(Failure.Kind.OVERLOADED, "the disk of " + folder + " is full");
        }
        return error;
    }

    private static OpenOption extendedOption(String name) {
        try {
            return (OpenOption) Class.forName("com.sun.nio.file.ExtendedOpenOption")
                    .getField(name)
                    .get(null);
        } catch (ReflectiveOperationException missing) {
            throw new LinkageError("this JDK lacks the module jdk.unsupported", missing);
        }
    }

    /** Creates a folder, given by its absolute path, and its parents, so that they survive a power loss. */
    public static void createDurably(Path folder) throws IOException {
        Path parent = folder.getParent();
        if (parent != null && !Files.isDirectory(folder)) {
            createDurably(parent);
            Files.createDirectories(folder);
            sync(parent);
        }
    }

    /** Makes the names in a folder durable. */
    public static void sync(Path folder) throws IOException {
        try (FileChannel channel = FileChannel.open(folder, READ)) {
            channel.force(true);
        }
    }

    /** Not private, so that a test can give it a channel that fails. */
    final class OpenFile implements File {
        private final String name;
        private final FileChannel channel;
        private final int alignment;

        OpenFile(String name, FileChannel channel, int alignment) {
            this.name = name;
            this.alignment = alignment;
            this.channel = channel;
        }

        @Override
        public long size() throws IOException {
            return channel.size();
        }

        @Override
        public void read(long offset, ByteBuffer into) throws IOException {
            // A direct read stops between two pages, or at the end of the file.
            for (long at = offset; into.hasRemaining() && (at - offset) % alignment == 0; ) {
                int read = readPart(at, nextPart(into));
                if (read < 0) {
                    return;
                }
                into.position(into.position() + read);
                at += read;
            }
        }

        private int readPart(long offset, ByteBuffer into) throws ClosedChannelException {
            try {
                return channel.read(into, offset);
            } catch (ClosedChannelException notTheDisk) {
                throw notTheDisk;
            } catch (IOException error) {
                throw Failure.unknown(path(name) + " is damaged near byte " + offset + ": " + error.getMessage());
            }
        }

        @Override
        public void write(long offset, ByteBuffer from) throws IOException {
            try {
                for (long at = offset; from.hasRemaining(); ) {
                    int written = channel.write(nextPart(from), at);
                    from.position(from.position() + written);
                    at += written;
                }
            } catch (IOException error) {
                throw unlessFull(error);
            }
        }

        @Override
        public void truncate(long size) throws IOException {
            channel.truncate(size);
        }

        /** This is fdatasync, which covers the size but spares a journal commit for the time of change. */
        @Override
        public void sync() throws IOException {
            channel.force(false);
        }

        @Override
        public void close() throws IOException {
            channel.close();
        }

        private static ByteBuffer nextPart(ByteBuffer buffer) {
            return buffer.slice(buffer.position(), Math.min(buffer.remaining(), TRANSFER_BYTES));
        }
    }
}
