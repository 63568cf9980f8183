package dev.shardlog.host;

import com.sun.management.UnixOperatingSystemMXBean;
import dev.shardlog.runtime.HeapPlan;
import dev.shardlog.runtime.HeapPool;
import io.netty.channel.Channel;
import io.netty.handler.ssl.SslHandler;
import java.lang.management.ManagementFactory;
import java.time.Duration;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.SequencedSet;
import java.util.Set;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Bounds the connections of one listener, and the bytes that they hold of requests which are not yet being answered. At
 * either bound it closes connections: those that hold much, then those that have shown no token, then the longest idle. One
 * whose request is being answered, and that holds little, is never closed. It lives on the listener's loop.
 */
final class ConnectionLimit {
    /** What a connection costs by itself. TLS triples that. */
    static final int SEAT_BYTES = 16 << 10;

    /** More than an ordinary request needs. */
    private static final int HEAVY_BYTES = 128 << 10;

    /** How long a connection that holds much has to finish, before it goes ahead of newer ones. */
    private static final Duration HEAVY_GRACE = Duration.ofSeconds(10);

    /** Those that so many turns accept may be about to show a token, and do not go before idle ones. */
    private static final int NEWCOMERS_TURNS = 4;

    private static final double CROWDED = 0.75;

    /** What a connection is to its listener. */
    enum Use {
        STRANGER,
        IDLE,
        BUSY
    }

    /** One connection's place. */
    final class Seat {
        private final Channel channel;
        private final long ownBytes;
        private long bytes;
        private long heavySinceNs;
        private boolean left;

        private Seat(Channel channel) {
            this.channel = channel;
            this.ownBytes = channel.pipeline().get(SslHandler.class) == null ? SEAT_BYTES : 3 * SEAT_BYTES;
        }

        /** Says what the connection holds now. This may close connections, this one too. */
        void update(Use use, long heldBytes) {
            if (left) {
                return;
            }
            totalBytes += ownBytes + heldBytes - bytes;
            unlistAsBusy();
            bytes = ownBytes + heldBytes;
            if (use == Use.BUSY) {
                busy.add(this);
                busyBytes += bytes;
            }
            idle.remove(this);
            list(idle, use == Use.IDLE);
            list(strangers, use == Use.STRANGER);
            heavySinceNs = heavy.contains(this) ? heavySinceNs : clockNs.getAsLong();
            list(heavy, heldBytes > HEAVY_BYTES);
            inPool.hold(totalBytes);
            while (totalBytes > mostBytes() && closeOne(heavy.isEmpty() ? leastNeeded() : heavyToClose())) {}
        }

        private void unlistAsBusy() {
            busyBytes -= busy.remove(this) ? bytes : 0;
        }

        /** Whether requests in progress, which are never closed, leave little room for other connections. */
        boolean isCrowded() {
            return busyBytes >= CROWDED * mostBytes() || busy.size() >= CROWDED * mostSeats;
        }

        private void list(SequencedSet<Seat> list, boolean belongs) {
            if (belongs) {
                list.add(this);
            } else {
                list.remove(this);
            }
        }

        /** The connection has closed, or is a node's, which no client may crowd out. */
        void leave() {
            if (!left) {
                left = true;
                count--;
                totalBytes -= bytes;
                inPool.hold(totalBytes);
                unlistAsBusy();
                idle.remove(this);
                strangers.remove(this);
                heavy.remove(this);
            }
        }
    }

    private final LongSupplier limit;
    private final long limitBytes;
    private final LongSupplier clockNs;
    private final SequencedSet<Seat> heavy = new LinkedHashSet<>();
    private final SequencedSet<Seat> strangers = new LinkedHashSet<>();
    private final SequencedSet<Seat> idle = new LinkedHashSet<>();
    private final Set<Seat> busy = new HashSet<>();
    private HeapPool pool = HeapPool.unlimited();
    private HeapPool.Share inPool = pool.share(0);
    private long busyBytes;
    private long mostSeats;
    private int count;
    private long totalBytes;

    ConnectionLimit(LongSupplier limit, long limitBytes, LongSupplier clockNs) {
        this.clockNs = clockNs;
        this.limit = limit;
        this.limitBytes = limitBytes;
    }

    /** Takes its share of the heap, and this part of the files that the process may open. */
    static ConnectionLimit within(EventLoop loop, double partOfFiles) {
        var system = (UnixOperatingSystemMXBean) ManagementFactory.getOperatingSystemMXBean();
        return new ConnectionLimit(
                () -> (long) (partOfFiles * system.getMaxFileDescriptorCount()),
                HeapPlan.OF_THIS_PROCESS.connectionBytes(),
                loop::nowNs);
    }

    /** Call it before the first connection. */
    ConnectionLimit countedIn(HeapPool shared) {
        pool = shared;
        inPool = shared.share(0);
        return this;
    }

    private long mostBytes() {
        return pool.isBrimming() ? limitBytes / HeapPlan.PART_KEPT_BY_CONNECTIONS : limitBytes;
    }

    /** Seats a new connection as a stranger. If nobody else can make room, it is closed. */
    Seat take(Channel channel) {
        Seat seat = new Seat(channel);
        count++;
        channel.closeFuture().addListener(closed -> seat.leave());
        seat.update(Use.STRANGER, 0);
        mostSeats = limit.getAsLong();
        while (count > mostSeats && closeOne(leastNeeded())) {}
        return seat;
    }

    /** The newest, so that senders of large requests who start together do not all cut each other off just before the end. */
    private Seat heavyToClose() {
        return clockNs.getAsLong() - heavy.getFirst().heavySinceNs > HEAVY_GRACE.toNanos()
                ? heavy.getFirst()
                : heavy.getLast();
    }

    private @Nullable Seat leastNeeded() {
        SequencedSet<Seat> from =
                strangers.size() > NEWCOMERS_TURNS * Acceptor.perTurn(count) || idle.isEmpty() ? strangers : idle;
        return from.isEmpty() ? null : from.getFirst();
    }

    /** Goes past TLS, whose farewell would wait for a client that reads nothing. */
    @SuppressWarnings("FutureReturnValueIgnored") // Handlers learn of the close through channelInactive.
    private static boolean closeOne(@Nullable Seat seat) {
        if (seat != null) {
            seat.leave();
            seat.channel.pipeline().firstContext().close();
        }
        return seat != null;
    }
}
