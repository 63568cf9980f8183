package dev.shardlog.objectlog.service;

import dev.shardlog.bucket.Bucket;
import dev.shardlog.loglet.PutPace;
import dev.shardlog.loglet.Registry;
import dev.shardlog.runtime.Loop;
import dev.shardlog.runtime.Offload;
import dev.shardlog.runtime.Presence;
import dev.shardlog.runtime.Worker;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/**
 * What every part of a service works with.
 *
 * @param copier builds and checks windows and packs, so that their bytes cost the loop nothing
 * @param offload does the same for readers
 */
public record ServiceContext(
        Loop loop,
        Bucket bucket,
        Registry registry,
        Presence presence,
        ObjectTuning tuning,
        Worker copier,
        Offload offload) {
    private static final int INLINE_COPY_BYTES = 512 << 10;
    private static final int THRIFTY_SLOWDOWN = 4;

    /** Keeps a thrifty log's waits far below those at which writers give up on it. */
    private static final long LONGEST_THRIFTY_GAP_NS = Duration.ofMillis(70).toNanos();

    public ServiceContext(Loop loop, Bucket bucket, Registry registry, Presence presence, ObjectTuning tuning) {
        this(loop, bucket, registry, presence, tuning, loop.worker("compaction"), new Offload(loop));
    }

    /** The same service, at work in another bucket. */
    public ServiceContext in(Bucket other) {
        return new ServiceContext(loop, other, registry, presence, tuning, copier, offload);
    }

    /** Copies or checks so many bytes, off the loop if that takes longer than two hops between threads. */
    public <T> CompletableFuture<T> copy(long bytes, Supplier<T> task) {
        return offload.run(bytes <= INLINE_COPY_BYTES ? 0 : bytes, task);
    }

    /** What dies before it would be packed is not worth storing again. */
    public boolean writesWindows() {
        return registry.retention().compareTo(tuning.packAfter()) > 0;
    }

    /** The time that this service takes for each of so many puts of a small object. */
    public long flushGapNs(int puts) {
        return stretched((puts == 1 ? ObjectTuning.LONE_PUT_GAP : tuning.minFlushGap()).toNanos());
    }

    /** The same for a large object. */
    private long budgetGapNs(int puts) {
        return Math.min(flushGapNs(puts), stretched(tuning.budgetGapNs()));
    }

    /** The same under this load. */
    public long budgetGapNs(int puts, double storedBytesPerS) {
        return Math.round((double) budgetGapNs(puts) / putPace().speedUp(storedBytesPerS));
    }

    /** From this size on, an object is large. */
    public int hurryBytes() {
        return tuning.hurryBytes() * (registry.isThrifty() ? THRIFTY_SLOWDOWN : 1);
    }

    public PutPace putPace() {
        return new PutPace(
                Math.round(1e9 / (double) flushGapNs(2)),
                Math.round(1e9 / (double) budgetGapNs(2)),
                hurryBytes(),
                tuning.heavyBytesPerSecond() * (registry.isThrifty() ? THRIFTY_SLOWDOWN : 1));
    }

    private long stretched(long gapNs) {
        return registry.isThrifty()
                ? Math.max(gapNs, Math.min(THRIFTY_SLOWDOWN * gapNs, LONGEST_THRIFTY_GAP_NS))
                : gapNs;
    }

    /** Whether it falls to this service to look after an incarnation's objects. */
    public boolean looksAfter(long incarnation) {
        if (incarnation == presence.incarnation()) {
            return true;
        }
        List<Registry.Server> line = RecoveryOwners.of(incarnation, registry.servers());
        return !line.isEmpty() && line.getFirst().name().equals(presence.name());
    }

    /** Whether an incarnation is up, and this service is next in line for its objects. Under a short retention those are few. */
    public boolean standsByFor(long incarnation) {
        List<Registry.Server> line = RecoveryOwners.of(incarnation, registry.servers());
        return writesWindows()
                && line.size() > 1
                && line.getFirst().incarnation() == incarnation
                && line.get(1).name().equals(presence.name());
    }

    public BucketQueue queue(int width) {
        return new BucketQueue(loop, bucket, width);
    }
}
