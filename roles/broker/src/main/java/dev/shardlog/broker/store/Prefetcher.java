package dev.shardlog.broker.store;

import dev.shardlog.runtime.Disk;
import dev.shardlog.runtime.Done;
import dev.shardlog.runtime.Loop;
import dev.shardlog.runtime.Worker;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.time.Duration;

/**
 * Reads a whole journal file into the page cache, once scattered reads of it have cost about as much as that does. A
 * reader of one shard then never pays for the others, and readers of many shards get the disk's sequential speed.
 */
final class Prefetcher {
    private static final int BYTES_PER_SEEK = 32 << 10;
    private static final int MAX_WAITING = 16;

    /** How long a prefetched file is assumed to stay in the cache. */
    private static final Duration CACHED_FOR = Duration.ofSeconds(30);

    private final Loop loop;
    private final Disk disk;
    private final Worker worker;
    private final ByteBuffer scratch;
    private int waiting;

    Prefetcher(Loop loop, Disk disk, StoreTuning tuning) {
        this.loop = loop;
        this.disk = disk;
        this.worker = loop.worker("prefetch");
        this.scratch = PageWriter.alignedBuffer(tuning.ioBytes());
    }

    /** Notes that about so many separate places of a file are about to be read. */
    void count(DataFile file, long seeks) {
        if (file.open || file.grouped || file.prefetched) {
            return;
        }
        file.seeks += seeks;
        if (file.seeks * BYTES_PER_SEEK >= file.framesEnd && waiting < MAX_WAITING) {
            prefetch(file);
        }
    }

    private void prefetch(DataFile file) {
        waiting++;
        file.pins++;
        file.prefetched = true;
        file.seeks = 0;
        long id = file.id;
        int framesEnd = file.framesEnd;
        loop.when(
                worker.run(() -> readThrough(id, framesEnd)),
                done -> {
                    waiting--;
                    file.pins--;
                    loop.schedule(CACHED_FOR, () -> file.prefetched = false);
                },
                loop::fail);
    }

    private Done readThrough(long id, int framesEnd) throws IOException {
        try (Disk.File file = disk.open(DataFile.nameOf(id))) {
            for (long at = 0; at < framesEnd; at += scratch.capacity()) {
                file.read(at, scratch.clear());
            }
        }
        return Done.DONE;
    }
}
