package dev.shardlog.indexer.replica;

import dev.shardlog.index.store.IndexFiles;
import dev.shardlog.index.store.StoredSegment;
import dev.shardlog.runtime.Loop;
import dev.shardlog.runtime.Worker;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import org.apache.lucene.util.IOUtils;
import org.jspecify.annotations.Nullable;

/**
 * Checks a replica's segments against their checksums, one after another, for as long as it is open. So damage to bytes
 * that are cached, or that nothing reads, is mended while other copies are sound. It ends the replica, which is rebuilt.
 */
public final class SegmentScrubber {
    private static final long BYTES_PER_MILLISECOND = 2 << 10;
    private static final Duration LEAST_PAUSE = Duration.ofSeconds(1);

    private final Loop loop;
    private final Worker worker;

    /** Null once it has stopped. A rest can take minutes, and must not keep a closed replica on the heap. */
    private @Nullable Replica open;

    /** The segments that this pass has not reached. Only the worker uses it. */
    private final Deque<String> unchecked = new ArrayDeque<>();

    public SegmentScrubber(Loop loop, Worker worker, Replica replica) {
        this.loop = loop;
        this.worker = worker;
        this.open = replica;
    }

    public void start() {
        restAfter(0);
    }

    private void restAfter(long bytes) {
        loop.schedule(LEAST_PAUSE.plusMillis(bytes / BYTES_PER_MILLISECOND), () -> {
            Replica replica = open;
            if (replica != null) {
                loop.when(replica.run(worker, () -> checkNext(replica)), this::restAfter, ended -> {});
            }
        });
    }

    public void stop() {
        open = null;
    }

    /** Returns how many bytes it has read. */
    private long checkNext(Replica replica) throws IOException {
        if (replica.store().isDown()) {
            throw new IOException("the partition is closed");
        }
        List<StoredSegment> segments = replica.store().segments();
        try {
            if (unchecked.isEmpty()) {
                segments.forEach(segment -> unchecked.add(segment.id()));
            }
            for (String id = unchecked.poll(); id != null; id = unchecked.poll()) {
                for (StoredSegment segment : segments) {
                    if (segment.id().equals(id)) {
                        for (IndexFiles.Identity file : segment.files()) {
                            replica.store().folder().verify(file.name());
                        }
                        return segment.bytes();
                    }
                }
            }
            return 0;
        } finally {
            IOUtils.applyToAll(segments, StoredSegment::release);
        }
    }
}
