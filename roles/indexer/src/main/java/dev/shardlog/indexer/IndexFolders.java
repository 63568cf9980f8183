package dev.shardlog.indexer;

import dev.shardlog.index.files.DeferringFolder;
import dev.shardlog.index.files.DiskFolder;
import java.io.IOException;
import java.nio.file.Path;
import org.apache.lucene.index.MergeScheduler;
import org.apache.lucene.store.ByteBuffersDirectory;
import org.apache.lucene.store.Directory;

/** Where an indexer keeps Lucene's files. */
public interface IndexFolders {
    /** Opens one partition's folder, creating it if it is absent. */
    Directory open(int partition) throws IOException;

    default MergeScheduler newMergeScheduler() {
        return new Merges();
    }

    /** Folders that are empty each time they are opened, and go with the last reference to them. */
    static IndexFolders inMemory() {
        return partition -> new ByteBuffersDirectory();
    }

    /** Real folders. */
    static IndexFolders under(Path root) {
        return partition -> new DeferringFolder(new DiskFolder(root.resolve("partition-" + partition)));
    }
}
