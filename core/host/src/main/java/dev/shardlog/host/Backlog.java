package dev.shardlog.host;

import static java.util.Objects.requireNonNull;

import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Bounds the bytes that wait to be sent. One stalled peer may hold a fixed amount, and all of them together a larger
 * one. Neither bound touches a peer that keeps up, and small messages such as seals have some room beyond both.
 * That room adds up over hundreds of callers, so at a ceiling the one with the most unsent answers is disconnected.
 */
final class Backlog {
    static final int PEER_BYTES = 32 << 20;

    private static final int TOTAL_BYTES = 128 << 20;
    private static final int KEEPING_UP_BYTES = 4 << 20;
    static final int SMALL_MESSAGE_BYTES = 8 << 10;
    private static final int SMALL_RESERVE_BYTES = 2 << 20;

    private final long ceilingBytes;

    /** The shares that hold something, and can be given up. */
    private final Set<Share> evictable = new LinkedHashSet<>();

    private long totalBytes;

    Backlog() {
        this(Math.min(2L * TOTAL_BYTES, Runtime.getRuntime().maxMemory() / 2));
    }

    Backlog(long ceilingBytes) {
        this.ceilingBytes = ceilingBytes;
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
            if (totalBytes + size > ceilingBytes) {
                makeRoom(size);
            }
            boolean room = !evicted
                    && (bytes < (totalBytes < TOTAL_BYTES ? PEER_BYTES : KEEPING_UP_BYTES)
                            || (size <= SMALL_MESSAGE_BYTES && smallBytes < SMALL_RESERVE_BYTES));
            if (room) {
                count(size, 1);
            }
            return room;
        }

        void remove(int size) {
            if (!evicted) {
                count(size, -1);
            }
        }

        private void count(long size, int sign) {
            bytes += sign * size;
            totalBytes += sign * size;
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
        while (totalBytes + size > ceilingBytes && !evictable.isEmpty()) {
            Collections.max(evictable, Comparator.comparingLong(share -> share.bytes))
                    .evict();
        }
    }
}
