package dev.shardlog.broker.store;

import dev.shardlog.runtime.Disk;
import dev.shardlog.runtime.Done;
import dev.shardlog.runtime.Loop;
import dev.shardlog.runtime.Worker;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/**
 * Reads a whole journal file into the page cache, once scattered reads of it would cost about as much as that does. A
 * reader of a few shards then never pays for the others, and readers of many get the disk's sequential speed.
 *
 * <p>At full speed it would fill the disk's queue, and every sync would wait behind it. So beside appends it keeps to a
 * pace, which is still several times theirs, so that a reader catches up. And it goes from the end of the file, since the
 * system would else read megabytes ahead, whatever the pace.
 */
final class Prefetcher {
    private static final int BYTES_PER_SEEK = 32 << 10;

    /** How long demand for a file adds up, and so how long it is assumed to stay in the cache. */
    private static final Duration REMEMBER_FOR = Duration.ofSeconds(30);

    private static final long LEAST_BYTES_PER_SECOND = 200 << 20;
    private static final int TIMES_APPENDS = 4;
    private static final Duration REST = Duration.ofMillis(2);

    private static final class Demand {
        long seeks;
        boolean met;
        CompletableFuture<Done> loaded = Done.now();
    }

    /** One file, on its way into the cache. */
    private final class Load {
        final CompletableFuture<Done> ended = new CompletableFuture<>();

        private final long id;
        private final int end;
        private final long startNs = loop.nowNs();
        private final long appendedBefore = appendedBytes;
        private int loadedBytes;

        Load(DataFile file) {
            this.id = file.id;
            this.end = file.framesEnd;
        }

        void proceed() {
            if (loadedBytes == end) {
                ended.complete(Done.DONE);
            } else if (isAhead()) {
                loop.schedule(REST, this::proceed);
            } else {
                int to = end - loadedBytes;
                int from = Math.max(0, to - stepBytes);
                loadedBytes = end - from;
                CompletableFuture<Done> step = worker.run(() -> {
                    in.skim(disk, id, from, to);
                    return Done.DONE;
                });
                loop.when(step, skimmed -> proceed(), ended::completeExceptionally);
            }
        }

        private boolean isAhead() {
            long appended = appendedBytes - appendedBefore;
            double seconds = (loop.nowNs() - startNs) / 1e9;
            return appended > 0
                    && loadedBytes > TIMES_APPENDS * appended
                    && loadedBytes > LEAST_BYTES_PER_SECOND * seconds;
        }
    }

    private final Loop loop;
    private final Disk disk;
    private final Worker worker;
    private final PageReader in;
    private final Map<Long, Demand> demands = new HashMap<>();
    private final int stepBytes;
    private long appendedBytes;

    Prefetcher(Loop loop, Disk disk, StorageTuning tuning) {
        this.loop = loop;
        this.disk = disk;
        this.worker = loop.worker("prefetch");
        this.in = new PageReader(tuning.ioBytes());
        this.stepBytes = tuning.ioBytes();
    }

    void noteAppend(int bytes) {
        appendedBytes += bytes;
    }

    /** Completes when the want is best read. The file must stay pinned until then. */
    CompletableFuture<Done> prepare(DataFile file, Gather.Want want) {
        if (file.open || file.grouped) {
            return Done.now();
        }
        long id = file.id;
        Demand demand = demands.computeIfAbsent(id, unwanted -> {
            loop.schedule(REMEMBER_FOR, () -> demands.remove(id));
            return new Demand();
        });
        Extent extent = want.extent();
        demand.seeks += Math.ceilDiv(extent.runCount * (want.to() - want.from()), extent.to - extent.from);
        if (!demand.met && demand.seeks * BYTES_PER_SEEK >= file.framesEnd) {
            demand.met = true;
            Load load = new Load(file);
            demand.loaded = load.ended;
            load.proceed();
        }
        return demand.loaded;
    }
}
