package dev.shardlog.host;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import dev.shardlog.runtime.Disk;
import dev.shardlog.runtime.Failure;
import dev.shardlog.runtime.Invariants;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.OpenOption;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.List;
import java.util.stream.Stream;

/** A real {@link Disk}: the files directly in one folder. */
public final class FolderDisk implements Disk {
    /** The JDK copies a heap buffer through a direct one of the same size, and keeps that one for each thread. */
    private static final int TRANSFER_BYTES = 1 << 20;

    private static final OpenOption DIRECT = directOption();

    private final Path folder;
    private final boolean alignsDirectIo;

    /** Creates the folder, durably, if it is absent. */
    public FolderDisk(Path folder) throws IOException {
        this.folder = folder.toAbsolutePath();
        createDurably(this.folder);
        this.alignsDirectIo = DIRECT_ALIGNMENT % Files.getFileStore(this.folder).getBlockSize() == 0;
    }

    @Override
    public List<String> list() throws IOException {
        try (Stream<Path> paths = Files.list(folder)) {
            return paths.filter(Files::isRegularFile)
                    .map(path -> path.getFileName().toString())
                    .sorted()
                    .toList();
        }
    }

    @Override
    public File open(String name) throws IOException {
        try {
            return new OpenFile(FileChannel.open(path(name), CREATE, READ, WRITE), false);
        } catch (IOException error) {
            throw unlessFull(error);
        }
    }

    @Override
    public File openDirect(String name) throws IOException {
        if (!alignsDirectIo) {
            return open(name);
        }
        try {
            return new OpenFile(FileChannel.open(path(name), CREATE, READ, WRITE, DIRECT), true);
        } catch (IOException | UnsupportedOperationException notOnThisFileSystem) {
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

    /** Naming this exported class in source draws a compiler warning that cannot be suppressed. */
    private static OpenOption directOption() {
        try {
            return (OpenOption) Class.forName("com.sun.nio.file.ExtendedOpenOption").getField("DIRECT").get(null);
        } catch (ReflectiveOperationException absent) {
            throw new LinkageError("this JDK lacks the module jdk.unsupported", absent);
        }
    }

    private static void createDurably(Path folder) throws IOException {
        Path parent = folder.getParent();
        if (parent != null && !Files.isDirectory(folder)) {
            createDurably(parent);
            Files.createDirectories(folder);
            sync(parent);
        }
    }

    private static void sync(Path folder) throws IOException {
        try (FileChannel channel = FileChannel.open(folder, READ)) {
            channel.force(true);
        }
    }

    private final class OpenFile implements File {
        private final FileChannel channel;
        private final boolean direct;

        OpenFile(FileChannel channel, boolean direct) {
            this.channel = channel;
            this.direct = direct;
        }

        @Override
        public long size() throws IOException {
            return channel.size();
        }

        @Override
        public void read(long offset, ByteBuffer into) throws IOException {
            for (long at = offset; into.hasRemaining(); ) {
                int read = channel.read(nextPart(into), at);
                if (read < 0) {
                    return;
                }
                into.position(into.position() + read);
                at += read;
                if (direct && read % DIRECT_ALIGNMENT != 0) {
                    return; // Only the file's end cuts a page short, and a read from there would not be aligned.
                }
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
            return buffer.slice(
                    buffer.position(),
                    buffer.isDirect() ? buffer.remaining() : Math.min(buffer.remaining(), TRANSFER_BYTES));
        }
    }
}
