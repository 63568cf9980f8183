package dev.shardlog.indexer.resources;

import dev.shardlog.documents.mapping.Names;
import dev.shardlog.index.files.PageCache;
import dev.shardlog.index.store.IndexStore;
import dev.shardlog.index.store.SegmentJob;
import dev.shardlog.indexer.apply.RecentSources;
import dev.shardlog.indexer.apply.Standing;
import dev.shardlog.protocol.Limits;
import dev.shardlog.runtime.HeapPlan;
import dev.shardlog.runtime.HeapPool;
import dev.shardlog.runtime.Loop;
import dev.shardlog.runtime.MemoryQueue;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.function.LongConsumer;
import java.util.stream.Stream;

/**
 * Keeps all that an indexer holds within one {@link HeapPool}, which searches and its gateway's requests share. No wait is for
 * memory that only the waiter could free. It lives on the loop.
 *
 * <pre>
 * caches              have what is free, and shrink at once
 * kept rows           have what is free beyond all that caches may take, and shrink first
 * pending documents   applying waits, unless a replica has very few
 * refreshes           get smaller, and take turns
 * merges, reliefs     free memory, so they wait only while another job has overdrawn the pool
 * changes             have what fields leave of a part of the pool. Those over that are indexed again, or merged
 * any large job       while the pool brims, it is counted, and begins once the large requests have ended
 * recent sources      are forgotten while the pool brims
 * all else            is counted, and has a bound of its own
 * </pre>
 */
public final class IndexerMemory {
    /** What changes and fields may have together. Neither is soon freed, and the rest has room for the largest request. */
    private static final double LASTING = 0.45;

    private static final Duration WAIT_TO_REPORT = Duration.ofSeconds(10);

    private record Job(Part part, long bytes, Runnable start) {}

    private record Cache(int weight, LongConsumer resize) {}

    private final Loop loop;
    private final IndexerTuning tuning;
    private final long leastBatchBytes;
    private final HeapPool pool;
    private final FieldMemory fields;
    private final RecentSources sources;
    private final HeapPool.Share common;
    private final MemoryQueue packs;
    private final MemoryQueue replayedSlices;
    private final MemoryQueue replayedReads;
    private final PageCache keptRows = new PageCache(0);
    private final List<Cache> caches = new ArrayList<>();
    private final List<Part> parts = new ArrayList<>();
    private final Deque<Job> waiting = new ArrayDeque<>();
    private final Deque<Job> waitingMerges = new ArrayDeque<>();

    /** They have their turn and are counted, so that no new request takes their room. */
    private final Deque<Job> awaitingRequests = new ArrayDeque<>();

    /** The share of their own budgets that the replicas have for changes. */
    private double scale = 1;

    /** What pending documents leave free for the next merge. They could not give it back, since their refresh may wait for that merge. */
    private long keptForMergeBytes;

    public IndexerMemory(Loop loop, IndexerTuning tuning, FieldMemory fields, RecentSources sources) {
        this.loop = loop;
        this.tuning = tuning;
        this.leastBatchBytes = Math.min(4 << 20, tuning.poolBytes() / HeapPlan.PART_KEPT);
        this.pool = new HeapPool(tuning.poolBytes());
        this.fields = fields;
        this.sources = sources;
        this.common = pool.share(0);
        this.packs = MemoryQueue.withoutFloor(loop, tuning.bufferBytes(), pool);
        this.replayedReads =
                MemoryQueue.withoutFloor(loop, 2 * Math.max(Limits.REQUEST_BYTES, tuning.bufferBytes()), pool);
        this.replayedSlices = MemoryQueue.withoutFloor(loop, tuning.bufferBytes(), pool);
    }

    /** The room for reads of the log by replays of changes. Any may get the largest block. */
    public MemoryQueue replayedReads() {
        return replayedReads;
    }

    /** The room for slices of the log that wait to be applied, in all replays of changes together. */
    public MemoryQueue replayedSlices() {
        return replayedSlices;
    }

    /** The room for snapshots' packs that are being read from the bucket, by all partitions together. */
    public MemoryQueue packs() {
        return packs;
    }

    public HeapPool pool() {
        return pool;
    }

    /**
     * Gives a share to something that can be evicted and made again, and tells it its budget whenever that changes, on any thread.
     * All such caches divide {@link IndexerTuning#cacheBytes} by their weights, so one more takes nothing from other uses.
     */
    public void lendTo(int weight, LongConsumer resize) {
        if (caches.isEmpty()) {
            var _ = pool.share(leastCacheBytes());
        }
        caches.add(new Cache(weight, resize));
        List<Cache> all = List.copyOf(caches);
        int weights = all.stream().mapToInt(Cache::weight).sum();
        long least = leastCacheBytes();
        pool.lendTo(free -> {
            long bytes = least + Math.clamp(free, 0, tuning.cacheBytes() - least);
            all.forEach(cache -> cache.resize().accept(bytes * cache.weight() / weights));
            keptRows.resize(Math.clamp(free - tuning.cacheBytes(), 0, tuning.keptRowBytes()));
        });
    }

    private long leastCacheBytes() {
        return tuning.cacheBytes() / HeapPlan.PART_KEPT;
    }

    /** Counts anew, sets the stores' budgets, and starts the jobs whose turn it is. Call it often. */
    public void balance() {
        if (pool.isBrimming()) {
            sources.keepAtMost(0);
        }
        long fieldBytes = fields.heldBytes() + fields.lateMappingBytes();
        common.hold(fieldBytes + sources.bytes());
        keptForMergeBytes = Math.max(0, fields.bytesOfWidestMerge() - mergingBytes());
        // While the layout changes, the partitions' own budgets add up to more than the node's.
        long wanted = parts.stream().mapToLong(part -> part.ownChangedBytes).sum();
        double room = Math.max(
                (double) tuning.changedBytes() / HeapPlan.PART_KEPT, LASTING * tuning.poolBytes() - fieldBytes);
        scale = Math.min(1, room / wanted);
        long batchBytes = Math.max(leastBatchBytes, pool.freeBytes() / 2);
        parts.forEach(part -> part.store.jobs().limit(part.mostChangedBytes(), batchBytes));
        while (!awaitingRequests.isEmpty() && !pool.isOverfilledByRequests()) {
            awaitingRequests.removeFirst().start().run();
        }
        while (!waitingMerges.isEmpty() && mayMerge(waitingMerges.getFirst())) {
            Job next = waitingMerges.removeFirst();
            next.part().countMerge(next.bytes());
            startCounted(next);
        }
        while (!waiting.isEmpty() && mayStart(waiting.getFirst())) {
            Job next = waiting.removeFirst();
            next.part().begin(next);
        }
    }

    private void startCounted(Job job) {
        if (!isSmall(job.bytes()) && pool.isOverfilledByRequests()) {
            awaitingRequests.add(job);
        } else {
            job.start().run();
        }
    }

    /** One that does not fit runs alone, or beside small merges. */
    private boolean mayMerge(Job merge) {
        return pool.freeBytes() >= merge.bytes()
                || (!isRefreshing() && (mergingBytes() == 0 || isSmall(mergingBytes() + merge.bytes())));
    }

    private boolean isRefreshing() {
        return parts.stream().anyMatch(part -> part.batchBytes > 0);
    }

    private long mergingBytes() {
        return parts.stream().mapToLong(part -> part.mergingBytes).sum();
    }

    private boolean isSmall(long bytes) {
        return bytes <= 2 * leastBatchBytes;
    }

    /** One that does not fit runs alone or beside small merges, and if it is large, only once the changes have made way. */
    private boolean mayStart(Job batch) {
        return batch.bytes() <= pool.freeBytes()
                || (!isRefreshing()
                        && isSmall(mergingBytes())
                        && (isSmall(batch.bytes())
                                || parts.stream().allMatch(part -> part.changedRowBytes <= part.mostChangedBytes())));
    }

    /** @param bufferBytes the partition's share of {@link IndexerTuning#bufferBytes} */
    public Part partOf(IndexStore store, long bufferBytes) {
        Part part = new Part(store, bufferBytes);
        parts.add(part);
        store.jobs().keepRowsIn(keptRows);
        return part;
    }

    /** One replica's. */
    public final class Part {
        private final IndexStore store;
        private final long ownChangedBytes;
        private final long leastPendingBytes;
        private final HeapPool.Share pending;
        private final HeapPool.Share counted = pool.share(0);
        private final HeapPool.Share jobs = pool.share(0);
        private long pendingBytes;
        private long batchBytes;
        private long mergingBytes;
        private long changedRowBytes;
        private long movedAwakeNs = loop.awakeNs();

        private Part(IndexStore store, long bufferBytes) {
            this.store = store;
            this.ownChangedBytes = tuning.changedBytes(bufferBytes);
            this.leastPendingBytes = bufferBytes / 4;
            this.pending = pool.share(leastPendingBytes);
        }

        private long mostChangedBytes() {
            return (long) (scale * ownChangedBytes);
        }

        /** @param otherBytes its pages of the log, and its outcomes */
        public void update(Standing standing, long otherBytes) {
            pendingBytes = standing.pendingBytes();
            pending.hold(pendingBytes);
            counted.hold(standing.changedBytes() + otherBytes);
            changedRowBytes = standing.changedRowBytes();
            if (!isWaiting()) {
                movedAwakeNs = loop.awakeNs();
            }
        }

        public long mostPendingBytes() {
            return Math.max(leastPendingBytes, pending.limit() - keptForMergeBytes);
        }

        /** Whether applying has to wait, until a refresh or another user of the pool has made room. */
        public boolean isFull() {
            return pendingBytes >= mostPendingBytes();
        }

        private boolean isWaiting() {
            return isFull()
                    || Stream.concat(waiting.stream(), awaitingRequests.stream())
                            .anyMatch(batch -> batch.part().equals(this));
        }

        /** What fills the memory that it has long waited for; empty if it has not. */
        public String lack() {
            List<String> aside =
                    store.setAside().stream().map(Names::nameOf).sorted().toList();
            if (!aside.isEmpty()) {
                return "the indexes have too many fields for this heap, so [" + aside.getFirst() + "]"
                        + (aside.size() > 1 ? " and " + (aside.size() - 1) + " more" : "") + " cannot be searched here";
            }
            return hasWaitedLong() ? "other partitions and requests fill the heap" : "";
        }

        /** Whether it has long been held up. Call it often. */
        boolean hasWaitedLong() {
            if (!isWaiting()) {
                movedAwakeNs = loop.awakeNs();
            }
            return loop.hasBeenAwake(movedAwakeNs, WAIT_TO_REPORT);
        }

        /** Starts a refresh in its turn, which lasts until {@link #endBatch}. */
        public void awaitTurn(List<SegmentJob> refresh, Runnable start) {
            long bytes = refresh.stream()
                    .mapToLong(job -> job.heapBytes() + FieldMemory.bytesOfBatch(job.fields()))
                    .sum();
            waiting.add(new Job(this, bytes, start));
            balance();
        }

        private void begin(Job batch) {
            batchBytes = batch.bytes();
            jobs.add(batchBytes);
            startCounted(batch);
        }

        public void endBatch() {
            jobs.add(-batchBytes);
            batchBytes = 0;
            balance();
        }

        /** Starts a merge or a relief in its turn, which lasts until {@link #endMerge}. */
        public void awaitMerge(SegmentJob job, Runnable start) {
            waitingMerges.add(new Job(this, bytesOf(job), start));
            balance();
        }

        public void endMerge(SegmentJob job) {
            countMerge(-bytesOf(job));
            balance();
        }

        private long bytesOf(SegmentJob merge) {
            return merge.heapBytes() + fields.bytesOfMerge(merge);
        }

        private void countMerge(long bytes) {
            mergingBytes += bytes;
            jobs.add(bytes);
        }

        /** What ends later gives back nothing more. */
        public void close() {
            parts.remove(this);
            waiting.removeIf(batch -> batch.part().equals(this));
            waitingMerges.removeIf(merge -> merge.part().equals(this));
            awaitingRequests.removeIf(job -> job.part().equals(this));
            List.of(pending, counted, jobs).forEach(HeapPool.Share::close);
        }
    }
}
