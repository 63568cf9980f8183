package dev.shardlog.host;

import dev.shardlog.runtime.HeapPool;
import dev.shardlog.runtime.Loop;
import java.time.Duration;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;

/**
 * A bound on the bytes that an {@link HttpServer}'s connections hold. When it is reached, clients that are slow to send
 * or to read lose their shares, so that they cannot keep others out.
 */
final class HttpMemory {
    /** What one connection holds, until it calls {@link #release}. */
    final class Share {
        private long bytes;
        private long overdueAtNs;
        private Runnable eviction = () -> {};

        private Share(long bytes) {
            this.bytes = bytes;
        }

        /** The bytes now wait for the client. If that takes over {@code grace} and room is needed, they are evicted. */
        Share awaitingClient(Duration grace, Runnable eviction) {
            this.overdueAtNs = loop.nowNs() + grace.toNanos();
            this.eviction = eviction;
            awaitingClients.add(this);
            return this;
        }

        void release() {
            awaitingClients.remove(this);
            heldBytes -= bytes;
            inPool.hold(heldBytes);
            bytes = 0;
        }
    }

    /** While the process's pool is full, it still takes one part in this many of its limit, and small requests. */
    private static final int PART_KEPT = 4;

    private static final int SMALL_BYTES = 64 << 10;

    private final Loop loop;
    private final long limitBytes;
    private final HeapPool.Share inPool;
    private final Set<Share> awaitingClients = new LinkedHashSet<>();
    private long heldBytes;

    HttpMemory(Loop loop, HttpServer.Limits limits) {
        this.loop = loop;
        this.limitBytes = limits.heldBytes();
        this.inPool = limits.pool().share(0);
    }

    /** Whether that many more bytes fit, after evicting overdue shares as needed. Anything fits while nothing is held. */
    boolean makeRoom(long bytes) {
        if (!fits(bytes)) {
            for (Share share : List.copyOf(awaitingClients)) {
                if (!fits(bytes) && loop.nowNs() - share.overdueAtNs >= 0) {
                    share.release();
                    share.eviction.run();
                }
            }
        }
        return fits(bytes);
    }

    /** Counts the bytes, whether or not they fit. */
    Share hold(long bytes) {
        heldBytes += bytes;
        inPool.hold(heldBytes);
        return new Share(bytes);
    }

    private boolean fits(long bytes) {
        long all = heldBytes + bytes;
        return bytes == 0
                || heldBytes == 0
                || (all <= limitBytes
                        && (all <= limitBytes / PART_KEPT || bytes <= SMALL_BYTES || inPool.hasRoomFor(bytes)));
    }
}
