package dev.shardlog.index.files;

import java.io.IOException;
import java.nio.file.Path;
import java.util.Collection;
import org.apache.lucene.store.IOContext;
import org.apache.lucene.store.IndexOutput;
import org.apache.lucene.store.NIOFSDirectory;
import org.apache.lucene.store.OutputStreamIndexOutput;

/** A real folder. Nothing in it need survive a loss of power: it is verified on opening, and can always be rebuilt. */
public final class DiskFolder extends NIOFSDirectory {
    /** Lucene writes 8 KiB at a time. Larger writes get larger pages of the system's cache, which cost less to use. */
    private static final int WRITE_BYTES = 128 << 10;

    public DiskFolder(Path path) throws IOException {
        super(path);
    }

    @Override
    public IndexOutput createOutput(String name, IOContext context) throws IOException {
        Path path = directory.resolve(name);
        return new OutputStreamIndexOutput(path.toString(), name, new SteadyOutput(path), WRITE_BYTES);
    }

    @Override
    public void sync(Collection<String> names) {}

    @Override
    public void syncMetaData() {}
}
