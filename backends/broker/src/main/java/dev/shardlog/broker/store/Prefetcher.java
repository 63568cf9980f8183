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
 */
final class Prefetcher {
    private static final int BYTES_PER_SEEK = 32 << 10;

    /** How long demand for a file adds up, and so how long it is assumed to stay in the cache. */
    private static final Duration REMEMBER_FOR = Duration.ofSeconds(30);

    private static final class Demand {
        long seeks;
        boolean met;
        CompletableFuture<Done> loaded = Done.now();
    }

    private final Loop loop;
    private final Disk disk;
    private final Worker worker;
    private final PageReader in;
    private final Map<Long, Demand> demands = new HashMap<>();

    Prefetcher(Loop loop, Disk disk, StorageTuning tuning) {
        this.loop = loop;
        this.disk = disk;
        this.worker = loop.worker("prefetch");
        this.in = new PageReader(tuning.ioBytes());
    }

    /** Completes when the want is best read. The file must stay pinned until then. */
    CompletableFuture<Done> prepare(DataFile file, Gather.Want want) {
        if (file.open || file.grouped) {
            return Done.now();
        }
        long id = file.id;
        int framesEnd = file.framesEnd;
        Demand demand = demands.computeIfAbsent(id, unwanted -> {
            loop.schedule(REMEMBER_FOR, () -> demands.remove(id));
            return new Demand();
        });
        Extent extent = want.extent();
        demand.seeks += Math.ceilDiv(extent.runCount * (want.to() - want.from()), extent.to - extent.from);
        if (!demand.met && demand.seeks * BYTES_PER_SEEK >= framesEnd) {
            demand.met = true;
            demand.loaded = worker.run(() -> {
                in.skim(disk, id, 0, framesEnd);
                return Done.DONE;
            });
        }
        return demand.loaded;
    }
}
