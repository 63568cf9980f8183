package dev.shardlog.index.files;

import static dev.shardlog.index.files.WriteBack.PIECE_BYTES;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.Map;
import org.apache.lucene.store.Directory;
import org.apache.lucene.store.IOContext;
import org.apache.lucene.store.IndexOutput;
import org.apache.lucene.store.NIOFSDirectory;
import org.apache.lucene.store.OutputStreamIndexOutput;
import org.apache.lucene.util.IOUtils;
import org.jspecify.annotations.Nullable;

/** A real folder. It writes, syncs and frees large files in pieces, so that others' syncs on the disk never wait long. */
public final class DiskFolder extends NIOFSDirectory {
    /** Lucene writes 8 KiB at a time. Larger writes get larger pages of the system's cache, which cost less to use. */
    private static final int WRITE_BYTES = 128 << 10;

    private static final long SHRUNK_FROM_BYTES = 4L * PIECE_BYTES;

    private static final ScopedValue<Boolean> UNREAD = ScopedValue.newInstance();

    private final WriteBack writeBack;

    public DiskFolder(Path path) throws IOException {
        this(path, WriteBack.OF_THIS_PROCESS);
    }

    DiskFolder(Path path, WriteBack writeBack) throws IOException {
        super(path);
        this.writeBack = writeBack;
    }

    @Override
    public IndexOutput createOutput(String name, IOContext context) throws IOException {
        Path path = directory.resolve(name);
        return new OutputStreamIndexOutput(path.toString(), name, new SteadyOutput(path, writeBack), WRITE_BYTES);
    }

    @Override
    public void rename(String source, String target) throws IOException {
        super.rename(source, target);
        writeBack.rename(directory.resolve(source), directory.resolve(target));
    }

    /**
     * Deletes a file that nobody has open, through any folders that lie over this one. A disk that is told of freed blocks does
     * nothing else meanwhile, for a tenth of a second if the file is large. So these are freed in pieces.
     */
    public static void deleteUnread(Directory folder, String name) {
        ScopedValue.where(UNREAD, true).run(() -> IOUtils.deleteFilesIgnoringExceptions(folder, name));
    }

    @Override
    public void deleteFile(String name) throws IOException {
        try (FileChannel file = UNREAD.isBound() ? openToShrink(directory.resolve(name)) : null) {
            super.deleteFile(name);
            writeBack.forget(directory.resolve(name));
            if (file != null) {
                for (long pieces = (file.size() - 1) / PIECE_BYTES; pieces > 0; pieces--) {
                    file.truncate(pieces * PIECE_BYTES);
                }
            }
        }
    }

    /** Null if it is small, has another name, or cannot be opened. */
    private static @Nullable FileChannel openToShrink(Path path) {
        try {
            Map<String, Object> facts = Files.readAttributes(path, "unix:nlink,size", LinkOption.NOFOLLOW_LINKS);
            return facts.get("nlink") instanceof Integer links
                            && links == 1
                            && facts.get("size") instanceof Long size
                            && size > SHRUNK_FROM_BYTES
                    ? FileChannel.open(path, StandardOpenOption.WRITE)
                    : null;
        } catch (IOException | UnsupportedOperationException deletedAtOnce) {
            return null;
        }
    }

    @Override
    protected void fsync(String name) throws IOException {
        Path path = directory.resolve(name);
        writeBack.forget(path);
        long length = Files.size(path);
        for (long from = 0; from + PIECE_BYTES < length; from += PIECE_BYTES) {
            writeBack.send(path, from, PIECE_BYTES);
        }
        super.fsync(name);
    }
}
