package dev.shardlog.host;

import dev.shardlog.runtime.HeapPool;
import dev.shardlog.runtime.Loop;
import dev.shardlog.runtime.Trigger;
import java.time.Duration;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.BooleanSupplier;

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
            watch.request();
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

    /** The same, however far the pool is overdrawn. */
    private static final int PART_ALWAYS_KEPT = 16;

    private static final int SMALL_BYTES = 64 << 10;
    private static final Duration WATCH_PERIOD = Duration.ofSeconds(1);

    private final Loop loop;
    private final long limitBytes;
    private final HeapPool pool;
    private final HeapPool.Share inPool;
    private final Trigger watch;
    private final Set<Share> awaitingClients = new LinkedHashSet<>();
    private long heldBytes;

    HttpMemory(Loop loop, HttpServer.Limits limits) {
        this.loop = loop;
        this.limitBytes = limits.heldBytes();
        this.pool = limits.pool();
        this.inPool = pool.shareOfRequests(0);
        this.watch = new Trigger(loop, WATCH_PERIOD, this::relievePool);
    }

    /** The node's own jobs may be waiting for what slow clients hold. */
    private void relievePool() {
        evictUntil(() -> !pool.isBrimming());
        if (!awaitingClients.isEmpty()) {
            watch.request();
        }
    }

    /** Whether that many more bytes fit, after evicting overdue shares as needed. While nothing is held, the limit is the pool's. */
    boolean makeRoom(long bytes) {
        evictUntil(() -> fits(bytes));
        return fits(bytes);
    }

    private void evictUntil(BooleanSupplier enough) {
        if (!enough.getAsBoolean()) {
            for (Share share : List.copyOf(awaitingClients)) {
                if (!enough.getAsBoolean() && loop.nowNs() - share.overdueAtNs >= 0) {
                    share.release();
                    share.eviction.run();
                }
            }
        }
    }

    /** Counts the bytes, whether or not they fit. */
    Share hold(long bytes) {
        heldBytes += bytes;
        inPool.hold(heldBytes);
        return new Share(bytes);
    }

    private boolean fits(long bytes) {
        long all = heldBytes + bytes;
        if (bytes == 0 || all <= limitBytes / PART_ALWAYS_KEPT) {
            return true;
        }
        if (heldBytes > 0 && all > limitBytes) {
            return false;
        }
        if (bytes <= SMALL_BYTES) {
            return !pool.isBrimming();
        }
        return (heldBytes == 0 || all <= limitBytes / PART_KEPT) ? pool.mayOverdraw(bytes) : inPool.hasRoomFor(bytes);
    }
}
