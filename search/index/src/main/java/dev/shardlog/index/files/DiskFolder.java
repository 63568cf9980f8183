package dev.shardlog.index.files;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.Collection;
import org.apache.lucene.store.IOContext;
import org.apache.lucene.store.IndexOutput;
import org.apache.lucene.store.NIOFSDirectory;
import org.apache.lucene.store.OutputStreamIndexOutput;

/** A real folder. Nothing in it is synced: it is verified on opening, and can always be rebuilt. */
public final class DiskFolder extends NIOFSDirectory {
    /** The file of sources holds most of the bytes. */
    private static final String LARGE_FILE = ".docs";

    /** Lucene writes 8 KiB at a time. Larger writes get larger pages of the system's cache, which cost less to use. */
    private static final int LARGE_WRITE_BYTES = 128 << 10;

    public DiskFolder(Path path) throws IOException {
        super(path);
    }

    @Override
    public IndexOutput createOutput(String name, IOContext context) throws IOException {
        if (!name.endsWith(LARGE_FILE)) {
            return super.createOutput(name, context);
        }
        Path path = directory.resolve(name);
        return new OutputStreamIndexOutput(
                path.toString(), name, Files.newOutputStream(path, StandardOpenOption.CREATE_NEW), LARGE_WRITE_BYTES);
    }

    @Override
    public void sync(Collection<String> names) {}

    @Override
    public void syncMetaData() {}
}
