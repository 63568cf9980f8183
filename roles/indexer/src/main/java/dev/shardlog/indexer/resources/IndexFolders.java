package dev.shardlog.indexer.resources;

import dev.shardlog.index.store.IndexFiles;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Set;
import org.apache.lucene.store.ByteBuffersDirectory;
import org.apache.lucene.store.Directory;

/** Where an indexer keeps Lucene's files. */
public interface IndexFolders {
    /** Opens one partition's folder, creating it if it is absent. */
    Directory open(int partition) throws IOException;

    /** The partitions that have a folder. */
    default Set<Integer> list() throws IOException {
        return Set.of();
    }

    /** Deletes a partition's folder, which nothing has open. */
    default void delete(int partition) throws IOException {
        IndexFiles.keepOnly(open(partition), Set.of());
    }

    /** How much more the folders can hold. */
    default long freeBytes() throws IOException {
        return Long.MAX_VALUE;
    }

    /** Folders that are empty each time they are opened, and go with the last reference to them. */
    static IndexFolders inMemory() {
        return partition -> new ByteBuffersDirectory();
    }

    /** Real folders. */
    static IndexFolders under(Path root) {
        return new DiskFolders(root);
    }
}
