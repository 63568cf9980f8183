package dev.shardlog.objectlog.read;

import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.shardlog.loglet.Block;
import dev.shardlog.loglet.SegmentId;
import dev.shardlog.objectlog.batch.RecentRuns;
import dev.shardlog.objectlog.format.Extents.Extent;
import dev.shardlog.objectlog.format.RunSalvage;
import dev.shardlog.objectlog.format.StoredObject;
import dev.shardlog.objectlog.service.BucketQueue;
import dev.shardlog.objectlog.service.ServiceContext;
import dev.shardlog.objectlog.service.ServiceMessages.ReadUploads;
import dev.shardlog.objectlog.service.Stragglers;
import dev.shardlog.runtime.Failure;
import dev.shardlog.runtime.Loop;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Gets the blocks of extents. New objects and old ones have separate caches, so that a reader that catches up never
 * evicts what a takeover needs.
 *
 * <p>One lagging shard is cheapest to read in ranges, and many are cheapest from whole objects. So a shared object is read in
 * ranges until they have cost as much as reading it whole, which is never more than twice the better choice. Windows and
 * packs are always read in ranges.
 *
 * <p>The requests of takeovers have their own queue, so they never queue behind readers that catch up.
 */
public final class Fetcher {
    /** The bytes that cost about as much to move as one more request does. */
    private static final int REQUEST_COST_BYTES = 128 << 10;

    private static final int MAX_EXTENTS = 256;

    /** Reads get shorter as the requests that wait for their queue come near this many. */
    private static final int MAX_QUEUED = 2048;

    private static final int URGENT_WIDTH = 384;

    private final Loop loop;
    private final ServiceContext context;
    private final BucketQueue store;
    private final BucketQueue urgent;
    private final Stragglers stragglers;
    private final RecentRuns recentRuns;
    private final ObjectCache recent;
    private final ObjectCache old;
    private final Map<String, CompletableFuture<Optional<byte[]>>> loading = new HashMap<>();
    private final Deque<Runnable> queuedLoads = new ArrayDeque<>();
    private final long maxLoadingBytes;
    private long loadingBytes;

    public Fetcher(ServiceContext context, BucketQueue store) {
        this.loop = context.loop();
        this.context = context;
        this.recentRuns = new RecentRuns(context.tuning().windowBytes() * 9 / 4);
        this.store = store;
        this.stragglers = new Stragglers(loop);
        this.urgent = new BucketQueue(
                loop, context.bucket(), URGENT_WIDTH, loop.timings().storeRead());
        this.maxLoadingBytes = context.tuning().shareBytes();
        this.recent = new ObjectCache(loop, context.tuning().shareBytes());
        this.old = new ObjectCache(loop, context.tuning().shareBytes());
    }

    /** Checks that bytes are exactly an extent's blocks, or throws a {@link Failure} of kind {@code UNKNOWN}. */
    public static List<Block> blocks(SegmentId segment, Extent extent, byte[] array, int at) {
        List<Block> blocks = new ArrayList<>();
        int limit = (int) Math.min(array.length, (long) at + extent.bytes());
        int position = at;
        for (long offset = extent.offset();
                offset < extent.next();
                offset = blocks.getLast().nextOffset()) {
            Block block = Block.parse(array, position, limit);
            if (block == null || block.offset() != offset || !block.segment().equals(segment)) {
                throw Failure.unknown(
                        "offset " + offset + " of segment " + segment + " is damaged in " + extent.object().key);
            }
            blocks.add(block);
            position += block.size();
        }
        return blocks;
    }

    public void remember(StoredObject object, byte[] contents) {
        recent.put(object.key, contents);
    }

    public RecentRuns recentRuns() {
        return recentRuns;
    }

    /** How many extents a read may ask for now. */
    int extentsAllowed(ReadUploads read) {
        return read.urgent() ? MAX_EXTENTS : Math.clamp((MAX_QUEUED - store.queued()) / 8, 1, MAX_EXTENTS);
    }

    /** Of a shared object or a window. Empty if the object is gone. */
    CompletableFuture<Optional<List<Block>>> fetchShared(ReadUploads read, Extent extent) {
        StoredObject object = extent.object();
        Optional<byte[]> inMemory = recentRuns.get(read.segment(), extent);
        if (inMemory.isPresent()) {
            return context.copy(extent.bytes(), () -> inMemory.map(bytes -> blocks(read.segment(), extent, bytes, 0)));
        }
        CompletableFuture<Optional<byte[]>> whole = held(object.key);
        if (whole == null) {
            object.rentBytes += REQUEST_COST_BYTES + extent.bytes();
            if (object.isWindow() || object.rentBytes <= object.bytes) {
                return fetchRange(read, extent);
            }
            object.rentBytes = 0;
            whole = load(object, read.urgent());
        }
        // The copy keeps a waiting read from holding on to whole objects.
        return whole.thenCompose(contents -> context.copy(
                        extent.bytes(),
                        () -> contents.map(all -> blocks(read.segment(), extent, slice(all, extent), 0))))
                .whenComplete((blocks, error) -> {
                    if (error != null) {
                        old.remove(object.key);
                    }
                });
    }

    /** A range that is longer than the read is kept, since a reader with small pages comes back for the rest. */
    CompletableFuture<Optional<List<Block>>> fetchRange(ReadUploads read, Extent extent) {
        String name = extent.object().key + "@" + extent.at() + "+" + extent.bytes();
        byte[] kept = old.get(name);
        return (kept != null
                        ? completedFuture(Optional.of(kept))
                        : get(read.urgent(), queue -> queue.get(extent.object().key, extent.at(), extent.bytes())))
                .thenCompose(range -> context.copy(
                                extent.bytes(), () -> range.map(bytes -> blocks(read.segment(), extent, bytes, 0)))
                        .thenApply(blocks -> {
                            if (kept == null && range.isPresent() && extent.bytes() > read.maxBytes()) {
                                old.offer(name, range.get());
                            }
                            return blocks;
                        }));
    }

    private CompletableFuture<Optional<byte[]>> get(
            boolean isUrgent, Function<BucketQueue, CompletableFuture<Optional<byte[]>>> call) {
        return isUrgent ? stragglers.twiceIfLast(() -> call.apply(urgent)) : call.apply(store);
    }

    /** What is sound in one copy of a run. A copy that is gone has nothing. */
    public CompletableFuture<RunSalvage> salvage(SegmentId segment, Extent copy, Map<Long, RunSalvage.Step> known) {
        return store.get(copy.object().key, copy.at(), copy.bytes())
                .thenApply(range -> range.map(bytes -> RunSalvage.of(segment, copy, bytes, known))
                        .orElseGet(() -> new RunSalvage(List.of(), copy.next())));
    }

    private static byte[] slice(byte[] object, Extent extent) {
        return Arrays.copyOfRange(object, Math.min(extent.at(), object.length), extent.at() + extent.bytes());
    }

    private @Nullable CompletableFuture<Optional<byte[]>> held(String key) {
        byte[] cached = recent.get(key);
        cached = cached == null ? old.get(key) : cached;
        return cached == null ? loading.get(key) : completedFuture(Optional.of(cached));
    }

    /** Loads wait their turn, since a few small reads can each ask for hundreds of large objects. */
    @SuppressWarnings("FutureReturnValueIgnored") // The map's copy of the future is not the one that reports.
    private CompletableFuture<Optional<byte[]>> load(StoredObject object, boolean isUrgent) {
        CompletableFuture<Optional<byte[]>> whole = new CompletableFuture<>();
        loading.put(object.key, whole);
        Runnable start = () -> {
            loadingBytes += object.bytes;
            loop.when(get(isUrgent, queue -> queue.get(object.key)), whole::complete, whole::completeExceptionally);
        };
        if (isUrgent) {
            queuedLoads.addFirst(start);
        } else {
            queuedLoads.addLast(start);
        }
        CompletableFuture<Optional<byte[]>> kept = whole.whenComplete((contents, error) -> {
            loading.remove(object.key);
            loadingBytes -= object.bytes;
            if (error == null) {
                contents.ifPresent(all -> old.put(object.key, all));
            }
            startLoads();
        });
        startLoads();
        return kept;
    }

    private void startLoads() {
        while (loadingBytes < maxLoadingBytes && !queuedLoads.isEmpty()) {
            queuedLoads.remove().run();
        }
    }
}
