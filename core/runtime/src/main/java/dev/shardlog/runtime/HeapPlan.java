package dev.shardlog.runtime;

import java.util.Map;
import java.util.TreeMap;

/**
 * How a process divides its heap. Each share is the most that one use may take. Most uses give way to others in a
 * {@link HeapPool}, so their shares overlap. What does not give way is listed by the plan of a {@link Writer} or an
 * {@link Indexer}, and has to add up.
 */
public record HeapPlan(long heapBytes) {
    public static final HeapPlan OF_THIS_PROCESS =
            new HeapPlan(Runtime.getRuntime().maxMemory());

    /** Caches, changes and batches keep one part in this many of their shares, however full the pool. */
    public static final int PART_KEPT = 16;

    /** While the pool brims, connections keep one part in this many of their share. */
    public static final int PART_KEPT_BY_CONNECTIONS = 8;

    /** With less, the largest request does not fit beside the floors. */
    private static final long LEAST_HEAP_BYTES = 256 << 20;

    private static final long HEAP_STEP_BYTES = 64 << 20;

    /** A value of the metadata, such as a field of a mapping, as it is stored and as it is decoded. */
    private static final long BYTES_IN_METADATA = 400;

    /** An idle node has room for so many. */
    private static final int FREE_IN_METADATA = 10_000;

    /** Throws a {@link Failure} if a writer or an indexer cannot work with this {@code -Xmx}. */
    public static void requireLeastHeap(long heapBytes) {
        if (heapBytes < LEAST_HEAP_BYTES) {
            throw Failure.invalid(
                    "its heap is " + (heapBytes >> 20) + " MiB, and a writer or an indexer needs at least "
                            + (LEAST_HEAP_BYTES >> 20) + " MiB; raise heap_percent or -Xmx");
        }
    }

    /** What metadata of so many values takes beyond {@link #idleBytes}. */
    public static long bytesOfMetadata(long values) {
        return Math.max(0, BYTES_IN_METADATA * (values - FREE_IN_METADATA));
    }

    /** What a node with no data holds. */
    public long idleBytes() {
        return Math.min(heapBytes / 10, 32 << 20);
    }

    /** With an idle node, it fits the old generation of the serial collector, which is two thirds of the heap. */
    public long poolBytes() {
        return heapBytes / 3 * 2 - idleBytes();
    }

    /** For all the searches and gets of a gateway, and again for those of an indexer. Writes and jobs take parts of it. */
    public long searchBytes() {
        return heapBytes / 6;
    }

    /** For the bodies of HTTP requests, and again for unsent answers. */
    public long httpBytes() {
        return heapBytes / 8;
    }

    public long bulkBodyBytes() {
        return heapBytes / 10;
    }

    public long bulkActionBytes() {
        return heapBytes / 4;
    }

    /** For one listener's connections. It has room for the largest frame of a client, however small the heap. */
    public long connectionBytes() {
        return Math.max(48 << 20, heapBytes / 8);
    }

    /** For what one loop has yet to send to other nodes. */
    public long backlogBytes() {
        return Math.min(256 << 20, heapBytes / 2);
    }

    /** For the reads of one backend. */
    public long backendReadBytes() {
        return heapBytes / 8;
    }

    public long analyzerBytes() {
        return Math.max(64 << 20, heapBytes / 8);
    }

    /** For the objects that an object log or an object store has in hand. */
    public long objectBytes() {
        return heapBytes / 3;
    }

    /** The plan of a role that has a pool. */
    public sealed interface Pooled {
        HeapPlan common();

        /** What mappings may take when all else is full. They cannot be given up, so the cluster makes no more than fit. */
        long mappingBytes();

        /** What is held, by use, once all has given way to the data that cannot. */
        Map<String, Long> besideMostData();

        /** What is held, by use, when requests have overdrawn the pool as far as they may. */
        Map<String, Long> besideMostRequests();

        /** How many values of the metadata fit {@link #mappingBytes}. */
        default long mostValues() {
            return FREE_IN_METADATA + mappingBytes() / BYTES_IN_METADATA;
        }

        /** The same role's plan. */
        Pooled withHeap(long heapBytes);

        /** The {@code -Xmx} that holds so many values of the metadata, although some collectors keep a part of it. */
        default long leastHeapFor(long values) {
            long heapBytes = LEAST_HEAP_BYTES;
            while (withHeap(heapBytes - heapBytes / 25).mostValues() < values) {
                heapBytes += HEAP_STEP_BYTES;
            }
            return heapBytes;
        }

        /** Throws a {@link Failure} unless both sums fit the heap. */
        default void requireFit() {
            requireFit(besideMostData());
            requireFit(besideMostRequests());
        }

        private void requireFit(Map<String, Long> uses) {
            if (sum(uses) > common().heapBytes()) {
                throw Failure.invalid("its heap of " + common().heapBytes() + " bytes cannot hold "
                        + new TreeMap<>(uses) + "; raise heap_percent or -Xmx");
            }
        }
    }

    private static long sum(Map<String, Long> uses) {
        return uses.values().stream().mapToLong(Long::longValue).sum();
    }

    private long floorOfRequestsBytes() {
        return new HeapPool(poolBytes()).keptForRequestsBytes() + connectionBytes() / PART_KEPT_BY_CONNECTIONS;
    }

    /** A writer's own uses are never refused for the pool's sake, since that would refuse writes. */
    public record Writer(HeapPlan common) implements Pooled {
        /** The largest request and the rest of the node do not shrink with the heap. */
        private static final long FIXED_BYTES = 192 << 20;

        @Override
        public Writer withHeap(long heapBytes) {
            return new Writer(new HeapPlan(heapBytes));
        }

        public long unreleasedBytes() {
            return Math.min(96 << 20, common.heapBytes / 10);
        }

        public long cacheBytes() {
            return Math.min(64 << 20, common.heapBytes / 16);
        }

        /** For the tables of producers and idempotency keys. */
        public long tableBytes() {
            return Math.clamp(common.heapBytes - FIXED_BYTES, common.heapBytes / 4, common.heapBytes / 2);
        }

        /** The part of the tables that idempotency keys may take. */
        public long keyBytes() {
            return common.heapBytes / 4;
        }

        /** What the others leave. That is least where the tables have just reached half of the heap, and no smaller heap gets more. */
        @Override
        public long mappingBytes() {
            Writer tightest = new Writer(new HeapPlan(Math.max(common.heapBytes, 2 * FIXED_BYTES)));
            return Math.max(0, Math.min(leftBytes(), tightest.leftBytes()));
        }

        private long leftBytes() {
            return common.heapBytes - sum(besidesMappings());
        }

        private Map<String, Long> besidesMappings() {
            return Map.of(
                    "an idle node", common.idleBytes(),
                    "overdrawn tables", tableBytes() * 34 / 32,
                    "the cache", cacheBytes(),
                    "unsaved writes", unsavedBytes(),
                    "requests", common.floorOfRequestsBytes());
        }

        /** With those that wait for their pace. */
        private long unsavedBytes() {
            return unreleasedBytes() * 5 / 4;
        }

        @Override
        public Map<String, Long> besideMostData() {
            Map<String, Long> uses = new TreeMap<>(besidesMappings());
            uses.put("mappings", mappingBytes());
            return uses;
        }

        @Override
        public Map<String, Long> besideMostRequests() {
            return Map.of(
                    "an idle node", common.idleBytes(),
                    "the pool", common.poolBytes() + new HeapPool(common.poolBytes()).overdraftBytes(),
                    "unsaved writes", unsavedBytes());
        }
    }

    /** @param aimBytes the size that the collector tries to keep the heap under */
    public record Indexer(HeapPlan common, long aimBytes) implements Pooled {
        /** A merge can be made this many times narrower. */
        public static final int NARROWER = 8;

        /** The part of {@link #fieldBytes} that is kept for a merge. */
        public static long mergeBytesIn(long fieldBytes) {
            return fieldBytes * 3 / 10;
        }

        /** What narrow batches may add to {@link #fieldBytes}. */
        public static long spareBytesBeside(long mergeBytes) {
            return mergeBytes / 4;
        }

        @Override
        public Indexer withHeap(long heapBytes) {
            return new Indexer(new HeapPlan(heapBytes), heapBytes);
        }

        /** For each of: pages not yet applied, pending documents, those being indexed, and packs being downloaded. */
        public long bufferBytes() {
            return Math.min(common.heapBytes / 24, 256 << 20);
        }

        /** For all that can be evicted and made again. It has only what is free in the pool. */
        public long cacheBytes() {
            return aimBytes / 4;
        }

        /** For Lucene's fields, their merges, and the mappings. */
        public long fieldBytes() {
            return common.heapBytes * 7 / 10 - common.idleBytes();
        }

        public long changedBytes() {
            return common.heapBytes * 3 / 10;
        }

        /** Beside full segments, mappings have what merges can give up. */
        @Override
        public long mappingBytes() {
            return mergeBytesIn(fieldBytes()) - narrowestMergeBytes();
        }

        private long narrowestMergeBytes() {
            return mergeBytesIn(fieldBytes()) / NARROWER;
        }

        /** Pages of the log, outcomes, the feed of changes and skipped writes, none of which asks the pool. */
        private long unaskedBytes() {
            return bufferBytes() * (3 + 2 + 2 + 2) / 4;
        }

        @Override
        public Map<String, Long> besideMostData() {
            long mergeBytes = mergeBytesIn(fieldBytes());
            return Map.of(
                    "an idle node",
                    common.idleBytes(),
                    "buffers",
                    unaskedBytes() + bufferBytes() / 4,
                    "caches",
                    cacheBytes() / PART_KEPT,
                    "changes",
                    changedBytes() / PART_KEPT,
                    "segments' fields",
                    fieldBytes() - mergeBytes + spareBytesBeside(mergeBytes),
                    "a merge",
                    narrowestMergeBytes(),
                    "mappings",
                    mappingBytes(),
                    "requests",
                    common.floorOfRequestsBytes());
        }

        @Override
        public Map<String, Long> besideMostRequests() {
            return Map.of(
                    "an idle node", common.idleBytes(),
                    "buffers", unaskedBytes(),
                    "the pool", common.poolBytes() + new HeapPool(common.poolBytes()).brimBytes());
        }
    }
}
