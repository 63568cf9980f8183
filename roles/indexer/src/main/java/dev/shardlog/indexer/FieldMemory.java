package dev.shardlog.indexer;

import dev.shardlog.index.store.IndexStore;
import dev.shardlog.index.store.Width;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicLong;
import org.apache.lucene.util.IOConsumer;

/**
 * The heap that a node's Lucene fields may take, which grows with fields times segments and not with documents. A batch is
 * indexed only if its fields fit. While one does not, every replica {@linkplain IndexStore#nextCompaction compacts}. If that is not
 * enough, its widest indexes are {@linkplain IndexStore#setAside set aside} until there is room. It lives on the loop.
 */
final class FieldMemory {
    static final String NO_ROOM = "it waits for memory: the indexes have too many fields for this heap";

    /** Measured with references of 8 bytes, as the indexer's collector has them. */
    private static final long BYTES_IN_SEGMENT = 1_500;

    private static final long BYTES_WHILE_WRITTEN = 3_000;

    /** A batch that takes of the spare room leaves so many times as much, so a narrower one fits after it. */
    private static final long NARROWER = 8;

    private final long mergeBytes;
    private final long segmentBytes;
    private final List<Share> shares = new CopyOnWriteArrayList<>();

    /** Those of the stores that are being opened. */
    private final AtomicLong openingFields = new AtomicLong();

    /** Some is kept for a merge, since only a merge makes room. */
    FieldMemory(long bytes) {
        this.mergeBytes = bytes * 3 / 10;
        this.segmentBytes = bytes - mergeBytes;
    }

    /** Wide merges take turns, so each has all of this. */
    long mostFieldsInMerge() {
        return mergeBytes / BYTES_WHILE_WRITTEN;
    }

    static long bytesWhileWritten(long fields) {
        return fields * BYTES_WHILE_WRITTEN;
    }

    long bytesInSegments() {
        return fieldsInSegments() * BYTES_IN_SEGMENT;
    }

    /** Each segment's are counted apart. */
    long fieldsInSegments() {
        return shares.stream()
                .mapToLong(share -> share.store.fieldsInSegments())
                .sum();
    }

    /** Whether some batch waits, or segments that other copies have built take more than this node's own and a merge's result could. */
    boolean isShort() {
        return shares.stream().anyMatch(share -> share.refusals > 0)
                || fieldsInSegments() * BYTES_IN_SEGMENT > segmentBytes + mostFieldsInMerge() * BYTES_IN_SEGMENT;
    }

    long freeFields() {
        return Math.max(0, segmentBytes / BYTES_IN_SEGMENT - fieldsInSegments());
    }

    /** Whether they take enough to squeeze the heap's other users. */
    boolean isLarge() {
        return bytesInSegments() > segmentBytes / 4;
    }

    boolean hasSetAside() {
        return shares.stream().anyMatch(share -> !share.store.setAside().isEmpty());
    }

    /** Whether nothing is written or can be merged, so that waiting makes no room. */
    boolean isSettled() {
        return shares.stream().allMatch(share -> share.reservedBytes == 0 && share.store.isCompact());
    }

    /**
     * The widest batch that fits. However wide, it fits a node that has few. Half of the spare room is only for narrow indexes,
     * since many small batches of a wide one would use it all up.
     *
     * @param searchable whether none of its indexes is set aside
     */
    Width room(boolean searchable) {
        long taken = bytesInSegments()
                + shares.stream().mapToLong(share -> share.reservedBytes).sum();
        if (taken <= segmentBytes / 4) {
            return new Width(Long.MAX_VALUE, 0);
        }
        long free = segmentBytes - taken;
        // A batch may borrow the room of merges that have nothing to do, until it is a segment.
        long usual = free / (isSettled() ? BYTES_IN_SEGMENT : BYTES_WHILE_WRITTEN);
        long spare = mergeBytes / 4;
        long small = searchable ? (free + spare / 2) / (NARROWER * BYTES_WHILE_WRITTEN) : 0;
        return new Width(Math.max(0, Math.max(usual, small)), (free + spare) / (NARROWER * BYTES_WHILE_WRITTEN));
    }

    Share shareOf(IndexStore store) {
        Share share = new Share(store);
        shares.add(share);
        return share;
    }

    /** The fields of a store that is being opened from the files of others. Any thread may call. */
    final class Opening implements IOConsumer<Integer> {
        private final AtomicLong held = new AtomicLong();
        private volatile boolean refused;

        /** The limit is above that at which a copy stops taking segments, so the partitions of a peer with the same heap fit. */
        @Override
        public void accept(Integer fields) throws IOException {
            held.addAndGet(fields);
            long all = openingFields.addAndGet(fields) + fieldsInSegments();
            if (all * BYTES_IN_SEGMENT > segmentBytes + mergeBytes * 2 / 3) {
                refused = true;
                throw new IOException(NO_ROOM);
            }
        }

        /** Ends an attempt, and returns whether it had no room. A store that has opened is counted by its {@link Share}. */
        boolean end() {
            openingFields.addAndGet(-held.getAndSet(0));
            boolean was = refused;
            refused = false;
            return was;
        }
    }

    /** One replica's part. */
    final class Share {
        private final IndexStore store;
        private long reservedBytes;
        private long wantedBytes;
        private int refusals;

        private Share(IndexStore store) {
            this.store = store;
        }

        /** Takes room for a batch until {@link #release}, if there is any. */
        boolean reserve(Refresh refresh) {
            long fields = refresh.width().inBatch();
            long bytes = fields * BYTES_WHILE_WRITTEN;
            // Only a much narrower batch overtakes one that has waited longer.
            boolean inTurn =
                    shares.stream().noneMatch(other -> other.refusals > refusals + 1 && other.wantedBytes <= 2 * bytes);
            boolean fits = fields == 0 || (inTurn && refresh.width().fits(room(!refresh.hasAny(store.setAside()))));
            wantedBytes = bytes;
            reservedBytes = fits ? bytes : 0;
            refusals = fits ? 0 : refusals + 1;
            return fits;
        }

        void release() {
            reservedBytes = 0;
        }

        /** How often the batch that waits has found no room. */
        int refusals() {
            return refusals;
        }

        void close() {
            shares.remove(this);
        }
    }
}
