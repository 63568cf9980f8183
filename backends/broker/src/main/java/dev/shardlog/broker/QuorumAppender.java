package dev.shardlog.broker;

import static dev.shardlog.runtime.Invariants.require;

import dev.shardlog.loglet.Block;
import dev.shardlog.loglet.Loglet;
import dev.shardlog.loglet.SegmentId;
import dev.shardlog.runtime.Failure;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The writing end of one segment. What two brokers have synced is durable; with fewer than two left it is broken. */
final class QuorumAppender implements Loglet.Appender {
    private final SegmentId segment;
    private final Loglet.Listener listener;
    private final Consumer<QuorumAppender> onUnsent;
    private final List<Block> unsent = new ArrayList<>();

    /** A link that is lost becomes null. Its tail still counts. */
    private final @Nullable BrokerLink[] links;

    private final long[] tails;
    private final long[] storedTails = new long[Placements.COPIES];
    private long stored;
    private long next;
    private long durable;
    private boolean closed;
    private boolean silent;
    private boolean lacksCopy;

    /** Calls {@code onUnsent} when there comes to be something to flush. */
    QuorumAppender(
            SegmentId segment, List<BrokerLink> links, Loglet.Listener listener, Consumer<QuorumAppender> onUnsent) {
        require(
                links.size() >= Placements.QUORUM && links.size() <= Placements.COPIES,
                "a segment has two or three brokers");
        this.segment = segment;
        this.listener = listener;
        this.onUnsent = onUnsent;
        this.links = links.toArray(new BrokerLink[Placements.COPIES]);
        this.tails = new long[Placements.COPIES];
        links.forEach(link -> link.attach(this));
    }

    @Override
    public void append(Block block) {
        require(block.offset() == next, "a segment's offsets are dense");
        next = block.nextOffset();
        if (!silent) {
            requestFlush();
            unsent.add(block);
        }
    }

    @Override
    public long progressNs() {
        return median(answeredNs(links[0]), answeredNs(links[1]), answeredNs(links[2]));
    }

    @Override
    public boolean lacksCopy() {
        return lacksCopy;
    }

    /** A broker answers in turn, so as long as it answers at all, a long wait is a long queue. */
    @Override
    public boolean isQueued() {
        return true;
    }

    private static long answeredNs(@Nullable BrokerLink link) {
        return link == null ? Long.MIN_VALUE : link.answeredNs();
    }

    /** What two of the three have reached. */
    private static long median(long first, long second, long third) {
        return Math.max(Math.min(first, second), Math.min(Math.max(first, second), third));
    }

    @Override
    public void close() {
        if (!closed) {
            requestFlush();
            closed = true;
            fallSilent();
        }
    }

    SegmentId segment() {
        return segment;
    }

    List<Block> unsent() {
        return unsent;
    }

    boolean isClosed() {
        return closed;
    }

    boolean hasConfirmed(long tail) {
        return durable >= tail;
    }

    void forEachLink(Consumer<BrokerLink> action) {
        for (BrokerLink link : links) {
            if (link != null) {
                action.accept(link);
            }
        }
    }

    void synced(BrokerLink link, long tail) {
        int index = indexOf(link);
        if (index >= 0 && !silent) {
            tails[index] = tail;
            storedTails[index] = Math.max(storedTails[index], tail);
            long median = median(tails[0], tails[1], tails[2]);
            if (median > durable) {
                durable = median;
                listener.durable(median);
            }
        }
    }

    /** The broker has synced the blocks, and is syncing their receipts. */
    void stored(BrokerLink link, long tail) {
        int index = indexOf(link);
        if (index >= 0 && !silent) {
            storedTails[index] = tail;
            long median = median(storedTails[0], storedTails[1], storedTails[2]);
            if (median > Math.max(stored, durable)) {
                stored = median;
                listener.stored(median);
            }
        }
    }

    void lose(BrokerLink link, Failure cause) {
        int index = indexOf(link);
        if (index < 0 || silent) {
            return;
        }
        links[index] = null;
        lacksCopy = true;
        link.detach(this);
        if (Arrays.stream(links).filter(Objects::nonNull).count() < Placements.QUORUM) {
            fallSilent();
            listener.broken(cause);
        }
    }

    private void requestFlush() {
        if (unsent.isEmpty()) {
            onUnsent.accept(this);
        }
    }

    private void fallSilent() {
        silent = true;
        forEachLink(link -> link.detach(this));
    }

    private int indexOf(BrokerLink link) {
        for (int index = 0; index < links.length; index++) {
            if (link.equals(links[index])) {
                return index;
            }
        }
        return -1;
    }
}
