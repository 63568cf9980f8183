package dev.shardlog.runtime;

import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongConsumer;

/**
 * The heap that several users have together, each of whom has a limit of its own too. A share's floor is kept for it, so none
 * can be starved. What is on the heap already is counted even if that overdraws the pool, and the others then get only their
 * floors. Caches have what is free. Any thread may call.
 *
 * <p>All users have one overdraft, so that it fits the heap. In parts of the capacity:
 *
 * <pre>
 * up to 5/4   a request that is alone of its kind may begin
 * past 4/3    it is <b>brimming</b>: what can be given up is, and the node's own large jobs wait for requests to end
 * </pre>
 */
public final class HeapPool {
    /** Caches hear of a change of one part in this many. */
    private static final int STEPS = 64;

    private final long capacityBytes;
    private final AtomicLong freeBytes;
    private final AtomicLong requestBytes = new AtomicLong();
    private volatile long lentBytes;
    private volatile LongConsumer caches = free -> {};

    public HeapPool(long capacityBytes) {
        this.capacityBytes = capacityBytes;
        this.freeBytes = new AtomicLong(capacityBytes);
    }

    /** For users whose own limits are enough. */
    public static HeapPool unlimited() {
        return new HeapPool(Long.MAX_VALUE);
    }

    /** Negative while it is overdrawn. */
    public long freeBytes() {
        return freeBytes.get();
    }

    /** Whether so much more may be taken by a request that would else never run. */
    public boolean mayOverdraw(long moreBytes) {
        return freeBytes.get() - moreBytes >= -overdraftBytes();
    }

    long overdraftBytes() {
        return capacityBytes / 4;
    }

    /** The most that it holds without {@linkplain #isBrimming brimming}, beyond its capacity. */
    public long brimBytes() {
        return capacityBytes / 3;
    }

    public boolean isBrimming() {
        return freeBytes.get() < -brimBytes();
    }

    /** What requests may hold together while it brims. That is more than their floors. */
    public long keptForRequestsBytes() {
        return capacityBytes / 8;
    }

    /** Whether a job that is already counted has to wait for requests to end. No new ones keep it waiting. */
    public boolean isOverfilledByRequests() {
        return isBrimming() && requestBytes.get() > keptForRequestsBytes();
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
        return new Share(floorBytes, false);
    }

    /** For what asks before it takes, and soon gives back. */
    public Share shareOfRequests(long floorBytes) {
        return new Share(floorBytes, true);
    }

    /** One user's part, for one thread at a time. */
    public final class Share {
        private final boolean ofRequests;
        private long floorBytes;
        private long heldBytes;

        private Share(long floorBytes, boolean ofRequests) {
            this.ofRequests = ofRequests;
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
            if (ofRequests) {
                requestBytes.addAndGet(bytes - heldBytes);
            }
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
