package dev.shardlog.reader;

import java.time.Duration;
import java.util.concurrent.CompletableFuture;

/** Where a node that follows shards reads them for itself. */
public interface TailSource {
    /** As {@link LogReader#read}, for a page that need not name its segment. */
    CompletableFuture<Page> read(int shard, long from, int maxBytes, Duration wait);

    /** Brings the shard's next poll forward, because someone waits for a write that is known to be there. */
    void hurry(int shard);
}
