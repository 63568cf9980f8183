package dev.shardlog.indexer.recovery;

import dev.shardlog.index.files.CheckedFolder;
import dev.shardlog.index.files.PageCache;
import dev.shardlog.index.files.StagingFolder;
import java.io.IOException;
import org.apache.lucene.store.Directory;

/**
 * A partition's folder while other files are fetched into it. Its own may be the last sound copy, so they stay until the others
 * have opened.
 *
 * @param files reads and writes through {@code staging}
 */
record Replacement(StagingFolder staging, CheckedFolder files) {
    static Replacement in(Directory disk, PageCache pages) throws IOException {
        StagingFolder staging = new StagingFolder(disk);
        return new Replacement(staging, new CheckedFolder(staging, pages));
    }
}
