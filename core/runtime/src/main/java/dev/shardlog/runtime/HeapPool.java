package dev.shardlog.runtime;

import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongConsumer;

/**
 * The heap that several users have together, each of whom has a limit of its own too. A share's floor is kept for it, so none
 * can be starved. What is on the heap already is counted even if that overdraws the pool, and the others then get only their
 * floors. Caches have what is free. Any thread may call.
 */
public final class HeapPool {
    /** Caches hear of a change of one part in this many. */
    private static final int STEPS = 64;

    /** What a node with no data holds. It counts only in a small heap. */
    private static final long IDLE_BYTES = 32 << 20;

    private final long capacityBytes;
    private final AtomicLong freeBytes;
    private volatile long lentBytes;
    private volatile LongConsumer caches = free -> {};

    public HeapPool(long capacityBytes) {
        this.capacityBytes = capacityBytes;
        this.freeBytes = new AtomicLong(capacityBytes);
    }

    /** With an idle node, it fits the old generation of the serial collector, which is two thirds of the heap. */
    public static long capacityIn(long heapBytes) {
        return heapBytes / 3 * 2 - idleBytesIn(heapBytes);
    }

    public static long idleBytesIn(long heapBytes) {
        return Math.min(heapBytes / 10, IDLE_BYTES);
    }

    /** For users whose own limits are enough. */
    public static HeapPool unlimited() {
        return new HeapPool(Long.MAX_VALUE);
    }

    /** Negative while it is overdrawn. */
    public long freeBytes() {
        return freeBytes.get();
    }

    /** Tells the caches how much is free, now and on the thread of each user that changes it by much. */
    public void lendTo(LongConsumer borrowers) {
        caches = borrowers;
        lend();
    }

    private synchronized void lend() {
        lentBytes = freeBytes.get();
        caches.accept(lentBytes);
    }

    private void noteChange() {
        if (Math.abs(freeBytes.get() - lentBytes) > capacityBytes / STEPS) {
            lend();
        }
    }

    public Share share(long floorBytes) {
        return new Share(floorBytes);
    }

    /** One user's part, for one thread at a time. */
    public final class Share {
        private long floorBytes;
        private long heldBytes;

        private Share(long floorBytes) {
            this.floorBytes = floorBytes;
            freeBytes.addAndGet(-floorBytes);
        }

        /** The most that it could hold now. */
        public long limit() {
            return Math.max(floorBytes, freeBytes.get() + Math.max(floorBytes, heldBytes));
        }

        /** Counts so many bytes in place of those before, whether or not they fit. */
        public void hold(long bytes) {
            long more = Math.max(floorBytes, bytes) - Math.max(floorBytes, heldBytes);
            heldBytes = bytes;
            if (more != 0) {
                freeBytes.addAndGet(-more);
                noteChange();
            }
        }

        /** Like {@link #hold}, for a difference. */
        public void add(long bytes) {
            hold(heldBytes + bytes);
        }

        public boolean hasRoomFor(long moreBytes) {
            return heldBytes + moreBytes <= limit();
        }

        /** Gives up its floor too. */
        public void close() {
            hold(0);
            freeBytes.addAndGet(floorBytes);
            floorBytes = 0;
        }
    }
}
