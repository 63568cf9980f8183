package dev.shardlog.indexer;

import java.io.IOException;
import java.nio.file.Path;
import java.util.Collection;
import org.apache.lucene.index.MergeScheduler;
import org.apache.lucene.store.ByteBuffersDirectory;
import org.apache.lucene.store.Directory;
import org.apache.lucene.store.FilterDirectory;
import org.apache.lucene.store.NIOFSDirectory;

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

    /** Real folders. Nothing in them is synced: they are verified on opening, and can always be rebuilt. */
    static IndexFolders under(Path root) {
        return partition -> new FilterDirectory(new NIOFSDirectory(root.resolve("partition-" + partition))) {
            @Override
            public void sync(Collection<String> names) {}

            @Override
            public void syncMetaData() {}
        };
    }
}
