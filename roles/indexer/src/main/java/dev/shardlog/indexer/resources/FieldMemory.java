package dev.shardlog.indexer.resources;

import dev.shardlog.index.store.DueJobs;
import dev.shardlog.index.store.IndexStore;
import dev.shardlog.index.store.SegmentJob;
import dev.shardlog.index.store.StoreOptions;
import dev.shardlog.index.store.Width;
import dev.shardlog.runtime.HeapPlan;
import java.io.IOException;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.ToLongFunction;

/**
 * The heap that a node's Lucene fields may take, which grows with fields times segments and not with documents. Every way to more of
 * them asks first: a batch, a merge, a peer's segment, and the files that are opened. While a batch does not fit, every replica
 * {@linkplain DueJobs#nextCompaction compacts}. If that is not enough, its widest indexes are {@linkplain IndexStore#setAside set aside}
 * until there is room. It lives on the loop.
 */
public final class FieldMemory {
    public static final String NO_ROOM = "it waits for memory: the indexes have too many fields for this heap";

    /** Measured with references of 8 bytes, as the indexer's collector has them. */
    private static final long BYTES_IN_SEGMENT = 1_500;

    private static final long BYTES_WHILE_WRITTEN = 3_000;

    /** A batch first becomes a segment in memory, and is written from that. */
    private static final long BYTES_IN_BATCH = 5_000;

    /** A batch that takes of the spare room leaves so many times as much, so a narrower one fits after it. */
    private static final long NARROWER = HeapPlan.Indexer.NARROWER;

    /** Each small segment narrows the limit on merges, so one that is planned may pass it by one part in this many. */
    private static final long PART_TOO_WIDE = 32;

    /** So wide a batch fits any heap that an indexer starts with. */
    private static final long LEAST_WIDTH = 8_000;

    private final long mergeBytes;
    private final long segmentBytes;
    private final List<Share> shares = new CopyOnWriteArrayList<>();

    /** Those of the stores that are being opened, and of the segments that are being transferred. */
    private final AtomicLong comingFields = new AtomicLong();

    /** The part of {@link #allMappingBytes} that has come off the segments' room. */
    private volatile long mappingBytes;

    private volatile long allMappingBytes;

    /** Some is kept for a merge, since only a merge makes room. */
    public FieldMemory(long bytes) {
        this.mergeBytes = HeapPlan.Indexer.mergeBytesIn(bytes);
        this.segmentBytes = bytes - mergeBytes;
    }

    /** Mappings take of the segments' room while that is free, up to half of it. */
    public void noteMetadata(int values) {
        synchronized (comingFields) {
            allMappingBytes = HeapPlan.bytesOfMetadata(values);
            mappingBytes = Math.min(wantedMappingBytes(), mappingBytes + Math.max(0, segmentBytes - takenBytes()));
        }
    }

    private long wantedMappingBytes() {
        return Math.min(allMappingBytes, segmentBytes / 2);
    }

    /** Those of mappings that found no room beside the segments. */
    long lateMappingBytes() {
        return Math.max(0, allMappingBytes - mappingBytes);
    }

    /** Merges take turns, so one may have all of this. */
    public long mostFieldsInMerge() {
        return mergeBytes / BYTES_WHILE_WRITTEN;
    }

    /** What narrow batches may add to full segments. */
    private long spareBytes() {
        return HeapPlan.Indexer.spareBytesBeside(mergeBytes);
    }

    /** The most that segments, mappings and a wide merge take together. */
    public long mostBytes() {
        return segmentBytes + spareBytes() + mergeBytes;
    }

    /**
     * Merges get narrower by what has found no other room: late mappings, and the inputs of earlier merges. An input stays for as
     * long as it shows a document that changed meanwhile.
     */
    public long mostFieldsInMergeNow() {
        return Math.clamp(mostBytes() - lastingBytes() - lateMappingBytes(), mergeBytes / NARROWER, mergeBytes)
                / BYTES_WHILE_WRITTEN;
    }

    /** The most that a merge of the present segments could take. */
    long bytesOfWidestMerge() {
        return Math.min(mostFieldsInMergeNow(), sum(share -> share.store.installedFields())) * BYTES_WHILE_WRITTEN;
    }

    static long bytesOfBatch(long fields) {
        return fields * BYTES_IN_BATCH;
    }

    /** A job that has more is a compaction, which writes each field only once, or a relief, which then runs alone. */
    long bytesOfMerge(SegmentJob job) {
        return Math.min(
                mergeBytes, job.fields() * (job.fieldsByIndex().isEmpty() ? BYTES_WHILE_WRITTEN : BYTES_IN_BATCH));
    }

    private long sum(ToLongFunction<Share> ofOne) {
        long sum = 0;
        for (Share share : shares) {
            sum += ofOne.applyAsLong(share);
        }
        return sum;
    }

    /** Whether or not the segments are searched. */
    private long bytesInSegments() {
        return (sum(share -> share.store.openFields()) + comingFields.get()) * BYTES_IN_SEGMENT;
    }

    /** All but what is being written. */
    long heldBytes() {
        return bytesInSegments() + mappingBytes;
    }

    /** What only a merge or a deletion frees. */
    private long lastingBytes() {
        return sum(share -> share.store.installedFields()) * BYTES_IN_SEGMENT + mappingBytes;
    }

    /** All but the room that is kept for merges. */
    private long takenBytes() {
        return heldBytes()
                + sum(share -> share.reservedBytes)
                + Math.max(0, sum(share -> share.mergingBytes) - mergeBytes);
    }

    /** Each segment's are counted apart. */
    public long fieldsInSegments() {
        return sum(share -> share.store.fieldsInSegments());
    }

    /** Whether some batch waits, or segments take more than batches and a merge's result could. */
    public boolean isShort() {
        return shares.stream().anyMatch(share -> share.refusals > 0)
                || lastingBytes() > segmentBytes + spareBytes()
                || heldBytes() > segmentBytes + mergeBytes / 2;
    }

    /** Whether it has to choose its own segments, since a peer's may not fit. */
    public boolean isCramped() {
        return isShort() || hasSetAside() || lastingBytes() > segmentBytes - segmentBytes / 16;
    }

    public long freeFields() {
        return Math.max(0, segmentBytes - lastingBytes()) / BYTES_IN_SEGMENT;
    }

    /** Whether they take enough to squeeze the heap's other users. */
    public boolean isLarge() {
        return heldBytes() > segmentBytes / 4;
    }

    public boolean isMerging() {
        return sum(share -> share.mergingBytes) > 0;
    }

    public boolean hasSetAside() {
        return shares.stream().anyMatch(share -> !share.store.setAside().isEmpty());
    }

    /** Whether nothing is written, on its way or can be merged, so that waiting makes no room. */
    public boolean isSettled() {
        return heldBytes() == lastingBytes()
                && shares.stream()
                        .allMatch(share -> share.reservedBytes + share.mergingBytes == 0
                                && share.store.jobs().isCompact());
    }

    /**
     * The widest batch that fits. Half of the spare room is only for narrow indexes,
     * since many small batches of a wide one would use it all up.
     *
     * @param searchable whether none of its indexes is set aside
     */
    public Width room(boolean searchable) {
        long taken = takenBytes();
        long free = segmentBytes - taken;
        // A batch may borrow the room of merges that have nothing to do, until it is a segment.
        long borrowing = (free + Math.max(0, mergeBytes - sum(share -> share.mergingBytes))) / BYTES_IN_BATCH;
        if (taken <= segmentBytes / 4) {
            return new Width(Math.max(LEAST_WIDTH, borrowing), 0);
        }
        long usual = isSettled() ? Math.min(free / BYTES_IN_SEGMENT, borrowing) : free / BYTES_IN_BATCH;
        long spare = spareBytes();
        long small = searchable ? (free + spare / 2) / (NARROWER * BYTES_WHILE_WRITTEN) : 0;
        return new Width(Math.max(0, Math.max(usual, small)), (free + spare) / (NARROWER * BYTES_WHILE_WRITTEN));
    }

    /** Takes room for a peer's segment until {@link #endExpecting}, if there is any. */
    public boolean expect(int fields) {
        boolean fits = takenBytes() + fields * BYTES_IN_SEGMENT <= segmentBytes;
        comingFields.addAndGet(fits ? fields : 0);
        return fits;
    }

    public void endExpecting(int fields) {
        comingFields.addAndGet(-fields);
    }

    public Share shareOf(IndexStore store) {
        Share share = new Share(store);
        shares.add(share);
        return share;
    }

    /** The fields of a store that is being opened. Any thread may call. */
    public final class Opening implements StoreOptions.FieldRoom {
        private final AtomicLong held = new AtomicLong();
        private volatile boolean refused;

        /** For the files of others. The limit is above what a copy keeps, so the partitions of a peer with the same heap fit. */
        @Override
        public long admit(long fields) throws IOException {
            synchronized (comingFields) {
                if (bytesInSegments() + fields * BYTES_IN_SEGMENT > mostOpenedBytes()) {
                    refused = true;
                    throw new IOException(NO_ROOM);
                }
                return hold(fields);
            }
        }

        /** For its own files beside a snapshot of the same documents, for which it leaves at least as much. */
        public long admitCompared(long fields) {
            synchronized (comingFields) {
                return hold(Math.clamp((mostOpenedBytes() - bytesInSegments()) / 2 / BYTES_IN_SEGMENT, 0, fields));
            }
        }

        private long mostOpenedBytes() {
            return segmentBytes + mergeBytes * 2 / 3;
        }

        /**
         * For its own, which no waiting would make narrower. Mappings make way as far as merges can for them. If a larger heap wrote
         * the files, it leaves room for other partitions.
         */
        public long admitOwn(long fields) {
            synchronized (comingFields) {
                long free = segmentBytes - heldBytes();
                long beyond = Math.min(mergeBytes / 3, mergeBytes - mergeBytes / NARROWER - wantedMappingBytes());
                return hold(
                        bytesInSegments() + fields * BYTES_IN_SEGMENT <= segmentBytes + beyond
                                ? fields
                                : Math.min(fields, Math.max(free / 2, mergeBytes / 64) / BYTES_IN_SEGMENT));
            }
        }

        private long hold(long fields) {
            held.addAndGet(fields);
            comingFields.addAndGet(fields);
            mappingBytes = Math.clamp(segmentBytes - bytesInSegments(), 0, mappingBytes);
            return fields;
        }

        /** Ends an attempt, and returns whether it had no room. A store that has opened is counted by its {@link Share}. */
        public boolean end() {
            comingFields.addAndGet(-held.getAndSet(0));
            boolean was = refused;
            refused = false;
            return was;
        }
    }

    /** One replica's part. */
    public final class Share {
        private final IndexStore store;
        private final IdentityHashMap<SegmentJob, Map<String, IndexStore.Size>> waitingMerges = new IdentityHashMap<>();
        private long reservedBytes;
        private long mergingBytes;
        private long wantedBytes;
        private int refusals;

        private Share(IndexStore store) {
            this.store = store;
        }

        /** Takes room for a batch until {@link #release}, if there is any. */
        public boolean reserve(Refresh refresh) {
            long fields = refresh.width().inBatch();
            long bytes = bytesOfBatch(fields);
            // Only a much narrower batch overtakes one that has waited longer.
            boolean inTurn =
                    shares.stream().noneMatch(other -> other.refusals > refusals + 1 && other.wantedBytes <= 2 * bytes);
            boolean fits = fields == 0 || (inTurn && refresh.width().fits(room(!refresh.hasAny(store.setAside()))));
            wantedBytes = bytes;
            reservedBytes = fits ? bytes : 0;
            refusals = fits ? 0 : refusals + 1;
            return fits;
        }

        public void release() {
            reservedBytes = 0;
        }

        /**
         * Takes room for a merge or a relief until {@link #endMerge}, if there is any. However full the node, narrow ones fit beside
         * the widest.
         *
         * @param viewed the store's segments when the job was planned, which a merge holds until it ends
         * @param patient whether to wait for narrower merges to make room, if the node has filled since this one was planned
         */
        public boolean beginMerge(SegmentJob job, Map<String, IndexStore.Size> viewed, boolean patient) {
            waitingMerges.put(job, job.fieldsByIndex().isEmpty() ? viewed : Map.of());
            long lasting = lastingBytes();
            long bytes = bytesOfMerge(job);
            long busy = heldBytes() - lasting + sum(share -> share.reservedBytes + share.mergingBytes);
            boolean fits = busy + bytes <= Math.max(0, segmentBytes - lasting) + mergeBytes + mergeBytes / NARROWER
                    && (!patient
                            || bytes <= mergeBytes / NARROWER
                            || lasting + lateMappingBytes() + busy + bytes <= segmentBytes + mergeBytes);
            if (fits) {
                waitingMerges.remove(job);
            }
            mergingBytes += fits ? bytesOfMerge(job) : 0;
            return fits;
        }

        /** Forgets a merge that has not begun, if the node has filled so much since that it would now be planned narrower. */
        public boolean dropIfTooWide(SegmentJob merge) {
            long most = mostFieldsInMergeNow();
            boolean tooWide = merge.fields() > most + most / PART_TOO_WIDE;
            if (tooWide) {
                waitingMerges.remove(merge);
            }
            return tooWide;
        }

        public boolean hasWaitingMerge() {
            return !waitingMerges.isEmpty();
        }

        /** Forgets a merge that has not begun, if it holds segments that have left the store. No waiting frees those. */
        public boolean dropIfStale(SegmentJob merge) {
            Set<String> viewed = waitingMerges.getOrDefault(merge, Map.of()).keySet();
            boolean stale = !store.segmentSizes().keySet().containsAll(viewed);
            if (stale) {
                waitingMerges.remove(merge);
            }
            return stale;
        }

        public void endMerge(SegmentJob job) {
            mergingBytes -= bytesOfMerge(job);
        }

        /** How often the batch that waits has found no room. */
        public int refusals() {
            return refusals;
        }

        public void close() {
            shares.remove(this);
        }
    }
}
