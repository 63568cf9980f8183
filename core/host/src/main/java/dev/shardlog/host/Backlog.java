package dev.shardlog.host;

import static java.util.Objects.requireNonNull;

import dev.shardlog.runtime.HeapPool;
import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Bounds the bytes that wait to be sent. One stalled peer may hold a fixed amount, and all of them together a larger
 * one. Neither bound touches a peer that keeps up, and small messages such as seals have some room beyond both.
 * That room adds up over hundreds of callers, so at a ceiling the one with the most unsent answers is disconnected.
 *
 * <p>It counts in the process's pool. Once that is overdrawn, answers wait only for callers that keep up, and while it brims the
 * ceiling is lower. Requests are never refused for the pool's sake, since appends and seals are among them.
 */
final class Backlog {
    static final int PEER_BYTES = 32 << 20;

    private static final int TOTAL_BYTES = 128 << 20;
    private static final int KEEPING_UP_BYTES = 4 << 20;
    static final int SMALL_MESSAGE_BYTES = 8 << 10;
    private static final int SMALL_RESERVE_BYTES = 2 << 20;

    /** While the pool brims, the ceiling is this many times lower. */
    private static final int PART_KEPT = 4;

    /** The pool is told in such steps, so that a message that goes out at once does not touch it. */
    private static final int STEP_BYTES = 1 << 20;

    private final long ceilingBytes;

    /** The shares that hold something, and can be given up. */
    private final Set<Share> evictable = new LinkedHashSet<>();

    private long totalBytes;
    private HeapPool pool = HeapPool.unlimited();
    private HeapPool.Share inPool = pool.share(0);
    private long countedBytes;

    Backlog(long ceilingBytes) {
        this.ceilingBytes = ceilingBytes;
    }

    void countIn(HeapPool shared) {
        pool = shared;
        inPool = shared.share(0);
        inPool.hold(countedBytes);
    }

    /** The part of the backlog that waits for one peer. */
    final class Share {
        private final @Nullable Runnable disconnect;
        private long bytes;
        private long smallBytes;
        private boolean evicted;

        private Share(@Nullable Runnable disconnect) {
            this.disconnect = disconnect;
        }

        /** Counts a message in, if there is room for it. */
        boolean admit(int size) {
            if (totalBytes + size > ceilingBytes / PART_KEPT) {
                makeRoom(size);
            }
            boolean room = !evicted
                    && (bytes < KEEPING_UP_BYTES
                            || mayFallBehind(size)
                            || (size <= SMALL_MESSAGE_BYTES && smallBytes < SMALL_RESERVE_BYTES));
            if (room) {
                count(size, 1);
            }
            return room;
        }

        private boolean mayFallBehind(int size) {
            return bytes < PEER_BYTES && totalBytes < TOTAL_BYTES && (disconnect == null || pool.mayOverdraw(size));
        }

        void remove(int size) {
            if (!evicted) {
                count(size, -1);
            }
        }

        private void count(long size, int sign) {
            bytes += sign * size;
            totalBytes += sign * size;
            long stepped = totalBytes - totalBytes % STEP_BYTES;
            if (stepped != countedBytes) {
                countedBytes = stepped;
                inPool.hold(stepped);
            }
            smallBytes += size <= SMALL_MESSAGE_BYTES ? sign * size : 0;
            // A small message that goes out at once is the common case, and is not worth listing.
            if (disconnect != null && bytes > SMALL_MESSAGE_BYTES) {
                evictable.add(this);
            } else if (!evictable.isEmpty()) {
                evictable.remove(this);
            }
        }

        private void evict() {
            count(bytes, -1);
            evicted = true;
            requireNonNull(disconnect).run();
        }
    }

    /** For requests, whose callers bound them by their timeouts. */
    Share share() {
        return new Share(null);
    }

    /** For answers. {@code disconnect} must drop all that the share holds. */
    Share share(Runnable disconnect) {
        return new Share(disconnect);
    }

    private void makeRoom(int size) {
        while (totalBytes + size > (pool.isBrimming() ? ceilingBytes / PART_KEPT : ceilingBytes)
                && !evictable.isEmpty()) {
            Collections.max(evictable, Comparator.comparingLong(share -> share.bytes))
                    .evict();
        }
    }
}
